//! Fetches what a group of calls will need into the processor's cache, before the first of them runs.
//!
//! A shard's pages are far larger than the cache, so a handler that fetched each one when it got there would spend most of
//! its time waiting. Here the waits of many calls overlap. Every call needs its home and its retry record. What else an
//! event needs is learnt by watching one of its runs now and then: which strings among its arguments named children of its
//! home, and which were keys of their maps. A wrong guess costs a little time, and changes nothing else.

use compact_str::CompactString;
use loom_pages::KeyHash;
use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::{Encoding, Path, Payload};
use smallvec::SmallVec;

use crate::state::layout::{FieldId, Key};
use crate::state::{Slot, State, hash, hash_as_owner};

/// One call of an event in so many is watched.
const WATCH_EVERY: u32 = 4096;
const MAX_EVENTS: usize = 64;
/// So many of the first strings of a call's arguments count, the names of the arguments included.
const MAX_STRINGS: usize = 12;
/// The most pages that are fetched for one call, and the most entries of maps.
const MAX_FETCHED: usize = 4;

type Strings<'a> = SmallVec<[&'a [u8]; MAX_STRINGS]>;

/// A call that is about to run.
pub(super) struct Upcoming<'a> {
    pub(super) home: &'a Path,
    /// The key of its client's retry records.
    pub(super) client: &'a [u8],
    pub(super) event: &'a str,
    pub(super) args: &'a Payload,
}

#[derive(Default)]
pub(super) struct Prefetcher {
    patterns: Vec<Pattern>,
    /// The event whose next run is to be watched.
    wanted: Option<CompactString>,
}

/// What one event has been seen to use. Strings are named by their places among those of its arguments.
#[derive(Default)]
struct Pattern {
    event: CompactString,
    calls: u32,
    /// How many of the first strings it names.
    strings: usize,
    children: SmallVec<[usize; MAX_FETCHED]>,
    entries: SmallVec<[Entry; MAX_FETCHED]>,
}

/// An entry of a map.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    /// 0 for the home, and then the pattern's children.
    page: usize,
    field: FieldId,
    key: usize,
}

/// A cell that is to be fetched: its page's place among the group's, and its key.
enum Wanted<'a> {
    Record(usize, &'a [u8]),
    Entry(usize, FieldId, &'a [u8]),
}

impl Prefetcher {
    /// Each step is taken for all the calls, and reads only what the step before has fetched.
    pub(super) fn prefetch<'a>(&mut self, state: &State, calls: impl Iterator<Item = Upcoming<'a>>) {
        let mut hashes = SmallVec::<[KeyHash; 64]>::new();
        let mut cells = SmallVec::<[Wanted<'a>; 64]>::new();
        for call in calls {
            let home = hashes.len();
            hashes.push(hash(call.home.as_str()));
            cells.push(Wanted::Record(home, call.client));
            let pattern = self.pattern_of(call.event);
            if let Some(pattern) = pattern.filter(|pattern| pattern.strings > 0) {
                let (strings, owner) = (strings_of(call.args, pattern.strings), hash_as_owner(call.home));
                let string = |place: usize| strings.get(place).copied().unwrap_or_default();
                for &name in &pattern.children {
                    hashes.push(owner.then(string(name)));
                }
                for entry in &pattern.entries {
                    cells.push(Wanted::Entry(home + entry.page, entry.field, string(entry.key)));
                }
            }
            for &hash in &hashes[home..] {
                state.prefetch_index(hash);
            }
        }
        let mut pages = SmallVec::<[_; 64]>::new();
        for &hash in &hashes {
            pages.push(state.prefetch_page(hash));
        }
        for page in pages.iter().flatten() {
            page.prefetch();
        }
        for cell in &cells {
            if let Wanted::Record(page, key) = *cell
                && let Some(page) = pages[page]
            {
                page.prefetch_leaf(key);
            }
        }
        for cell in &cells {
            let (Wanted::Record(page, _) | Wanted::Entry(page, ..)) = *cell;
            let Some(page) = pages[page].filter(|page| !page.is_prefetched_whole()) else { continue };
            match *cell {
                Wanted::Record(_, key) => {
                    let (&first, rest) = key.split_first_chunk().expect("a client's key is longer than that");
                    page.prefetch_cell(first, rest);
                }
                Wanted::Entry(_, field, key) => page.prefetch_cell(field.prefix(), key),
            }
        }
    }

    #[inline]
    fn pattern_of(&mut self, event: &str) -> Option<&Pattern> {
        let has_room = self.patterns.len() < MAX_EVENTS;
        let Some(pattern) = self.patterns.iter_mut().find(|pattern| pattern.event == event) else {
            if has_room {
                self.wanted = Some(event.into());
            }
            return None;
        };
        pattern.calls = pattern.calls.wrapping_add(1);
        if pattern.calls.is_multiple_of(WATCH_EVERY) {
            self.wanted = Some(event.into());
        }
        Some(pattern)
    }

    #[inline]
    pub(super) fn wants_to_watch(&self, event: &str) -> bool {
        self.wanted.as_ref().is_some_and(|wanted| wanted == event)
    }

    /// Learns from the accesses of a run that was [wanted](Self::wants_to_watch), and has finished well.
    #[cold]
    pub(super) fn learn(&mut self, state: &State, home: Slot, args: &Payload, accesses: &[(Slot, Key)]) {
        let Some(event) = self.wanted.take() else { return };
        let (strings, mut pages) = (strings_of(args, MAX_STRINGS), vec![home]);
        let place_of = |string: &[u8]| strings.iter().rposition(|&other| other == string);
        let mut pattern = Pattern { event, ..Pattern::default() };
        for (slot, key) in accesses {
            let path = &state.pages[*slot].path;
            if !pages.contains(slot)
                && pages.len() < MAX_FETCHED
                && path.parent().as_ref() == Some(&state.pages[home].path)
                && let Some(name) = path.last().and_then(|(_, name)| place_of(name.as_bytes()))
            {
                pages.push(*slot);
                pattern.children.push(name);
            }
            if let Some(page) = pages.iter().position(|page| page == slot)
                && let Some((field, key)) = FieldId::split(key)
                && let Some(key) = place_of(key).filter(|_| !key.is_empty())
                && !state.pages[*slot].cells.is_prefetched_whole()
                && pattern.entries.len() < MAX_FETCHED
                && !pattern.entries.contains(&Entry { page, field, key })
            {
                pattern.entries.push(Entry { page, field, key });
            }
        }
        let named = pattern.children.iter().copied().chain(pattern.entries.iter().map(|entry| entry.key));
        pattern.strings = named.max().map_or(0, |last| last + 1);
        self.patterns.retain(|other| other.event != pattern.event);
        self.patterns.push(pattern);
    }
}

/// The first strings of a call's arguments, as they stand there.
#[inline]
fn strings_of(args: &Payload, count: usize) -> Strings<'_> {
    /// Arguments that matter here are short, and come early.
    const SEARCHED_BYTES: usize = 512;
    let (bytes, mut strings) = (&args.bytes[..args.bytes.len().min(SEARCHED_BYTES)], Strings::new());
    if args.encoding == Encoding::Json {
        strings.extend(bytes.split(|&byte| byte == b'"').skip(1).step_by(2).take(count));
        return strings;
    }
    let mut tokens = Tokens::new(bytes);
    while strings.len() < count
        && let Some(token) = tokens.read()
    {
        if let Token::Text(text) = token {
            strings.push(text);
        }
    }
    strings
}
