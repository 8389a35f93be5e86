//! What a watchdog on another thread needs from the engine, and what it tells it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use loom_protocol::{Caller, Path, Role};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Shows a watchdog on another thread which handler a lane is in, so that one that never returns can be named.
#[derive(Debug, Default)]
pub struct HandlerProbe {
    /// Odd while a handler runs.
    runs: AtomicU64,
    is_loading: AtomicBool,
    /// About how many steps the run has made.
    steps: AtomicU64,
    has_aborted: AtomicBool,
    /// The place in the group of the call that is running, plus one. Zero if the identity has it.
    nth: AtomicU64,
    call: Mutex<ShownCall>,
}

/// A call of a group. Its target, subject and arguments follow each other among the group's bytes.
#[derive(Debug)]
struct Member {
    method: compact_str::CompactString,
    role: Role,
    bounds: [u32; 4],
}

#[derive(Debug, Default)]
struct ShownCall {
    /// What [`CallIdentity::write`] gives, which starts with the label.
    identity: Vec<u8>,
    label_bytes: usize,
    /// For a branch, the fingerprint of its event.
    event: Option<u64>,
    group: Vec<Member>,
    group_bytes: Vec<u8>,
}

/// What a [`HandlerProbe`] shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeSample {
    /// Differs from one run of a handler to the next.
    pub run: u64,
    /// The run is waiting for a page from the disk, which is not the handler's doing.
    pub is_loading: bool,
    /// How long Loom's own work for the run's steps may have taken so far. That is not the handler's time either.
    pub allowance: Duration,
}

/// The call that a handler runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Culprit {
    /// The same for every call with this caller, target, method and arguments, on every node and in every build.
    pub fingerprint: u64,
    /// That of the whole event, which differs if this is a call from another shard. It is the one to poison: each time
    /// the event is run again it has another time and seed, and may pass those on.
    pub event: u64,
    /// The [fingerprint](fingerprint_of_player) of its caller, if that is a player.
    pub player: Option<u64>,
    /// The method and the context.
    pub label: String,
}

/// Never part of UTF-8, so it can end a name.
const END: u8 = 0xff;
/// A slow machine takes this for a step that opens a context.
const MICROS_PER_STEP: u64 = 4;
/// The longest arguments of a call that is run as one of a group.
pub(crate) const MEMBER_BYTES: usize = 4096;
/// A probe lets go of the memory that a longer call took.
const KEPT_IDENTITY_BYTES: usize = 64 << 10;

impl HandlerProbe {
    /// The run that is under way, if any.
    pub fn look(&self) -> Option<ProbeSample> {
        let run = self.runs.load(Ordering::Acquire);
        (run % 2 == 1).then(|| ProbeSample {
            run,
            is_loading: self.is_loading.load(Ordering::Relaxed),
            allowance: Duration::from_micros(self.steps.load(Ordering::Relaxed).saturating_mul(MICROS_PER_STEP)),
        })
    }

    /// The call of this run, unless the run has ended.
    pub fn culprit(&self, run: u64) -> Option<Culprit> {
        let (shown, nth) = (self.call(), self.nth.load(Ordering::Acquire));
        if self.runs.load(Ordering::Acquire) != run {
            return None;
        }
        let member =
            (nth as usize).checked_sub(1).map(|nth| &shown.group[nth]).map(|Member { method, role, bounds }| {
                let part = |nth: usize| &shown.group_bytes[bounds[nth] as usize..bounds[nth + 1] as usize];
                let label = [method.as_bytes(), b" at ", part(0)].concat();
                let identity = [&label, &[END, *role as u8][..], part(1), &[END], part(2)].concat();
                ShownCall { identity, label_bytes: label.len(), ..ShownCall::default() }
            });
        let call = member.as_ref().unwrap_or(&shown);
        let label = String::from_utf8_lossy(&call.identity[..call.label_bytes]).into_owned();
        let fingerprint = shorten(Sha256::new_with_prefix(&call.identity));
        let caller = call.identity[call.label_bytes..].split(|&byte| byte == END).nth(1);
        let player = caller.and_then(|caller| caller.strip_prefix(&[Role::Player as u8])).map(fingerprint_of_player);
        Some(Culprit { fingerprint, event: call.event.unwrap_or(fingerprint), player, label })
    }

    /// Notes that the run which is under way has aborted. False if there is none. A signal handler may call this.
    pub fn note_abort(&self) -> bool {
        let is_running = self.look().is_some();
        self.has_aborted.store(is_running, Ordering::Release);
        is_running
    }

    /// The call whose run has aborted, if any has.
    pub fn aborted_call(&self) -> Option<Culprit> {
        self.has_aborted.load(Ordering::Acquire).then(|| self.culprit(self.look()?.run))?
    }

    /// Copies the call and does not hash it, since hardly any is ever asked for.
    pub(crate) fn enter(&self, identity: &CallIdentity<'_>, event: Option<u64>) {
        let mut call = self.call();
        call.event = event;
        call.identity.clear();
        call.identity.shrink_to(KEPT_IDENTITY_BYTES);
        call.label_bytes = identity.write(|bytes| call.identity.extend_from_slice(bytes));
        self.nth.store(0, Ordering::Release);
        self.note_steps(0);
        self.step();
    }

    /// Copies a group of calls under one lock. Longer arguments than a member may have are left out.
    #[inline]
    pub(crate) fn show_group<'a>(&self, requests: impl Iterator<Item = &'a crate::Request>) {
        let ShownCall { group, group_bytes, .. } = &mut *self.call();
        group.clear();
        group_bytes.clear();
        for crate::Request { caller, call, .. } in requests {
            let start = group_bytes.len() as u32;
            let mut add = |part: &[u8]| {
                if (1..=MEMBER_BYTES).contains(&part.len()) {
                    group_bytes.extend_from_slice(part);
                }
                group_bytes.len() as u32
            };
            let bounds =
                [start, add(call.to.as_str().as_bytes()), add(caller.subject.as_bytes()), add(&call.args.bytes)];
            group.push(Member { method: call.event.clone(), role: caller.role, bounds });
        }
    }

    /// The same as [`Self::enter`] for a call of that group.
    #[inline(always)]
    pub(crate) fn enter_nth(&self, nth: usize) {
        self.nth.store(nth as u64 + 1, Ordering::Release);
        self.note_steps(0);
        self.step();
    }

    pub(crate) fn note_steps(&self, steps: usize) {
        self.steps.store(steps as u64, Ordering::Relaxed);
    }

    pub(crate) fn leave(&self) {
        self.step();
    }

    pub(crate) fn set_loading(&self, is_loading: bool) {
        self.is_loading.store(is_loading, Ordering::Relaxed);
    }

    fn step(&self) {
        self.runs.store(self.runs.load(Ordering::Relaxed) + 1, Ordering::Release);
    }

    fn call(&self) -> MutexGuard<'_, ShownCall> {
        self.call.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What tells one call from every other.
pub(crate) struct CallIdentity<'a> {
    pub(crate) caller: &'a Caller,
    pub(crate) to: &'a Path,
    pub(crate) method: &'a str,
    pub(crate) args: &'a [u8],
}

impl CallIdentity<'_> {
    /// Writes bytes that no other call gives. Returns how many of the first are its label.
    fn write(&self, mut write: impl FnMut(&[u8])) -> usize {
        let label = [self.method, " at ", self.to.as_str()];
        for part in label {
            write(part.as_bytes());
        }
        write(&[END, self.caller.role as u8]);
        write(self.caller.subject.as_bytes());
        write(&[END]);
        write(self.args);
        label.iter().map(|part| part.len()).sum()
    }

    /// See [`Culprit::fingerprint`]. The hash is cryptographic, or a caller who can make a handler hang could choose
    /// arguments that get somebody else's call quarantined.
    pub(crate) fn fingerprint(&self) -> u64 {
        let mut hash = Sha256::new();
        self.write(|bytes| hash.update(bytes));
        shorten(hash)
    }
}

/// The fingerprint of other code of the application's than a handler, from all that it is given. No call has the same.
pub fn fingerprint_of<'a>(parts: impl Iterator<Item = &'a [u8]>) -> u64 {
    // No method's name begins so.
    let mut hash = Sha256::new_with_prefix([0xff]);
    for part in parts {
        hash.update((part.len() as u64).to_le_bytes());
        hash.update(part);
    }
    shorten(hash)
}

/// Stands for all that the player with this subject asks for.
pub fn fingerprint_of_player(subject: &[u8]) -> u64 {
    fingerprint_of([subject].into_iter())
}

fn shorten(hash: Sha256) -> u64 {
    u64::from_le_bytes(*hash.finalize().first_chunk().expect("a digest is longer than that"))
}

/// How many [bans](crate::Engine::handle_bans) are kept. The oldest are forgotten first.
pub const MAX_BANS: usize = 1024;

/// What a watchdog concluded about a call's fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quarantine {
    /// It has run for long somewhere. For a few seconds, it is answered `unavailable` instead of being run.
    Suspected,
    /// It never returned, or aborted the process. For the length of the retry window, it fails with [`Failure::Unable`](crate::Failure::Unable).
    Poisoned,
}
