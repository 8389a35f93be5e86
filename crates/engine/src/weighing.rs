//! Finds subtrees of a wanted size, for moves that go by size and not by load.
//!
//! Pages are stored in the order of their paths, so one walk over their keys adds up every subtree, and may stop as soon as it has enough.

use std::time::Duration;

use loom_protocol::Path;

use crate::Engine;
use crate::state::Scan;
use crate::state::layout::{Key, parse_page_key};

/// So many subtrees are found at most. One of less than this share of the wanted size is not worth an entry in two maps.
const MAX_PIECES: usize = 32;
const LEAST_SHARE: u64 = 256;

/// What a subtree's size is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// The bytes of its pages, before compression. Each is read for that.
    Bytes,
    /// How many contexts it has.
    Contexts,
}

/// One walk, within one term.
pub struct Weighing {
    measure: Measure,
    wanted: u64,
    scan: Option<Scan>,
    /// The subtrees that the walk is in, outermost first.
    open: Vec<Open>,
    /// The largest subtrees that fit, none within another, each with its size.
    pub pieces: Vec<(Path, u64)>,
}

struct Open {
    path: Path,
    size: u64,
    /// The pieces within it, which are taken if it can't be as a whole.
    within: Vec<(Path, u64)>,
}

impl Weighing {
    /// Looks for about so much, and at most half as much again.
    pub fn new(measure: Measure, wanted: u64) -> Self {
        Self { measure, wanted, scan: None, open: Vec::new(), pieces: Vec::new() }
    }

    fn most(&self) -> u64 {
        self.wanted + self.wanted / 2
    }

    fn found(&self) -> u64 {
        self.pieces.iter().map(|(_, size)| size).sum()
    }

    fn has_enough(&self) -> bool {
        self.found() >= self.wanted - self.wanted / 8 || self.pieces.len() == MAX_PIECES
    }

    fn take(&mut self, pieces: Vec<(Path, u64)>) {
        for piece in pieces {
            if !self.has_enough() && self.found() + piece.1 <= self.most() {
                self.pieces.push(piece);
            }
        }
    }

    fn add(&mut self, path: &Path, size: u64, may_move: &impl Fn(&Path) -> bool) {
        while self.open.last().is_some_and(|open| !open.path.contains(path)) {
            self.close(may_move);
        }
        let innermost = self.open.last().map(|open| open.path.clone());
        let entered =
            std::iter::successors(Some(path.clone()), Path::parent).take_while(|it| Some(it) != innermost.as_ref());
        let entered = Vec::from_iter(entered.map(|path| Open { path, size: 0, within: Vec::new() }));
        self.open.extend(entered.into_iter().rev());
        let most = self.most();
        for place in 0..self.open.len() {
            self.open[place].size += size;
            if self.open[place].size > most {
                let within = std::mem::take(&mut self.open[place].within);
                self.take(within);
            }
        }
    }

    fn close(&mut self, may_move: &impl Fn(&Path) -> bool) {
        let Some(Open { path, size, mut within }) = self.open.pop() else { return };
        if (self.wanted.div_ceil(LEAST_SHARE)..=self.most()).contains(&size) && !path.is_root() && may_move(&path) {
            within = vec![(path, size)];
        }
        match self.open.last_mut() {
            Some(outer) => outer.within.extend(within),
            None => self.take(within),
        }
    }
}

impl Engine {
    /// Whether it still has pages of subtrees that have left.
    pub fn is_erasing(&self) -> bool {
        !self.parts.background.strays.is_empty()
    }

    /// Goes on with a walk for about so long. Returns whether it has ended.
    pub fn weigh(&mut self, weighing: &mut Weighing, time: Duration, may_move: impl Fn(&Path) -> bool) -> bool {
        const PAGES_AT_ONCE: usize = 4096;
        let slice = self.parts.core.time_slice(time);
        for _ in (0..PAGES_AT_ONCE).take_while(|_| !slice.is_over()) {
            let state = &mut *self.parts.core.state;
            let scan = weighing.scan.get_or_insert_with(|| Scan::new(state, Key::from_slice(b"/")));
            let Some(key) = scan.next(state) else {
                (0..weighing.open.len()).for_each(|_| weighing.close(&|path| self.owns(path) && may_move(path)));
                return true;
            };
            let Some((path, chunk)) = parse_page_key(&key).filter(|(path, _)| state.map.owns(path)) else { continue };
            let size = match weighing.measure {
                Measure::Contexts => u64::from(chunk.is_none()),
                Measure::Bytes => state.page_bytes(&key) as u64,
            };
            weighing.add(&path, size, &|path| self.owns(path) && may_move(path));
            if weighing.has_enough() {
                return true;
            }
        }
        false
    }
}

#[test]
fn the_largest_subtrees_that_fit_and_may_move_are_taken() {
    let pages =
        [("/", 1), ("/a:1", 1), ("/a:1/b:1", 40), ("/a:1/b:2", 40), ("/a:1/b:3", 40), ("/a:2", 1), ("/a:2/b:1", 30)];
    let pieces = |wanted, stays: &str| {
        let (mut weighing, may_move) = (Weighing::new(Measure::Bytes, wanted), |path: &Path| path.as_str() != stays);
        pages.iter().for_each(|(path, size)| weighing.add(&path.parse().unwrap(), *size, &may_move));
        (0..weighing.open.len()).for_each(|_| weighing.close(&may_move));
        Vec::from_iter(weighing.pieces.iter().map(|(path, _)| path.as_str())).join(" ")
    };
    assert_eq!(pieces(120, ""), "/a:1");
    assert_eq!(pieces(120, "/a:1"), "/a:1/b:1 /a:1/b:2 /a:1/b:3");
    assert_eq!(pieces(70, "/a:1/b:1"), "/a:1/b:2 /a:1/b:3");
    assert_eq!(pieces(24, ""), "/a:2");
    assert_eq!(pieces(10, ""), "");
}
