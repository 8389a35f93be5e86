//! What a node remembers of the watchdogs' findings, its own and others'.
//!
//! A quarantine lasts for a retry window, which outlasts a client's call. But a timer, a follow-up or a view's cell stays, and would
//! stop another node after each window. So those are also *banned*, until the node is started anew from outside, as by a deploy.
//! A ban holds only for the program in which it was earned, or an old node could ban what a new one has mended.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use loom_engine::MAX_BANS;
use loom_units::Moment;
use parking_lot::Mutex;

use crate::os::clock;

/// Carries the bans across a node's restart of itself: the program, and then the fingerprints, in hexadecimal.
pub(crate) const BANS_VARIABLE: &str = "_LOOM_BANS";

/// A repeating timer keeps its fingerprint. If it stops no node for so long after a quarantine, the next stop is a new matter.
const PROBATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Quarantines {
    /// When the last one ends, or zero if there has been none.
    last_end: AtomicU64,
    /// The latest, each with its end, which may have passed.
    poisoned: Mutex<VecDeque<(u64, Moment)>>,
    banned: Mutex<VecDeque<u64>>,
    has_bans: OnceLock<()>,
}

impl Quarantines {
    pub(crate) fn poison(&self, fingerprint: u64, until: Moment) {
        push(&mut self.poisoned.lock(), (fingerprint, until));
        self.last_end.fetch_max(until.0, Relaxed);
    }

    pub(crate) fn ban(&self, fingerprint: u64) {
        push(&mut self.banned.lock(), fingerprint);
        self.has_bans.get_or_init(|| ());
    }

    /// The fingerprint is computed only while anything is poisoned.
    #[inline]
    pub(crate) fn is_poisoned(&self, fingerprint: impl FnOnce() -> u64) -> bool {
        let last_end = Moment(self.last_end.load(Relaxed));
        last_end > Moment(0) && clock::moment() < last_end && self.has(fingerprint(), |until| clock::moment() < until)
    }

    /// What else to poison when a `player`'s `call` has stopped this node. The first time that is a mark which stops nothing.
    /// The second time it is the player, who could otherwise stop one node after another with different calls.
    pub(crate) fn strike(&self, player: u64, call: u64) -> Option<u64> {
        let mark = !player;
        (!self.is_poisoned(|| call)).then(|| if self.is_poisoned(|| mark) { player } else { mark })
    }

    /// Whether it has just sat out a quarantine.
    pub(crate) fn has_lately_lapsed(&self, now: Moment, fingerprint: u64) -> bool {
        self.has(fingerprint, |until| until <= now && now < until + PROBATION)
    }

    fn has(&self, fingerprint: u64, is_wanted: impl Fn(Moment) -> bool) -> bool {
        self.poisoned.lock().iter().any(|&(its, until)| its == fingerprint && is_wanted(until))
    }

    #[inline]
    pub(crate) fn is_banned(&self, fingerprint: impl FnOnce() -> u64) -> bool {
        self.has_bans.get().map(|()| fingerprint()).is_some_and(|fingerprint| self.banned.lock().contains(&fingerprint))
    }

    /// The value of [`BANS_VARIABLE`] for the next process.
    pub(crate) fn bequest(&self) -> String {
        let banned = self.banned.lock().clone();
        let program = (!banned.is_empty()).then(program).flatten();
        program.iter().flat_map(|it| [it].into_iter().chain(&banned)).map(|number| format!("{number:x} ")).collect()
    }
}

fn push<T>(all: &mut VecDeque<T>, new: T) {
    all.drain(..all.len().saturating_sub(MAX_BANS - 1));
    all.push_back(new);
}

/// The bans that the last process has left, if this one runs the same program.
pub(crate) fn inherited(bequest: &str) -> Vec<u64> {
    let mut numbers = bequest.split_whitespace().map_while(|number| u64::from_str_radix(number, 16).ok());
    if numbers.next().is_some_and(|its| Some(its) == program()) { numbers.collect() } else { Vec::new() }
}

/// The length and checksum of the running program. The first call reads it all.
pub(crate) fn program() -> Option<u64> {
    static PROGRAM: OnceLock<Option<u64>> = OnceLock::new();
    *PROGRAM.get_or_init(|| {
        // The first still leads to the running file if a deploy has replaced it.
        let file = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?)).ok()?;
        let (length, mut checksum) = (file.metadata().ok()?.len(), crc32fast::Hasher::new());
        let mut reader = BufReader::with_capacity(64 << 10, file);
        while let bytes @ [_, ..] = reader.fill_buf().ok()? {
            checksum.update(bytes);
            let count = bytes.len();
            reader.consume(count);
        }
        Some(length << 32 | u64::from(checksum.finalize()))
    })
}

#[test]
fn a_quarantine_of_long_ago_does_not_count_towards_a_ban() {
    let (quarantines, minute) = (Quarantines::default(), |count: u64| Moment(0) + Duration::from_secs(60 * count));
    quarantines.poison(1, minute(10));
    assert_eq!([9, 11, 24 * 60].map(|count| quarantines.has_lately_lapsed(minute(count), 1)), [false, true, false]);
}

#[test]
fn only_the_same_program_inherits_bans() {
    let quarantines = Quarantines::default();
    assert!(inherited(&quarantines.bequest()).is_empty());
    quarantines.ban(1);
    quarantines.ban(u64::MAX);
    assert_eq!(inherited(&quarantines.bequest()), [1, u64::MAX]);
    assert!(inherited(&format!("{:x} 1", !program().unwrap())).is_empty());
}
