//! What is known of each event before a call of it runs.
//!
//! Every call needs its home and its retry record. What else an event needs is learnt by watching one of its runs now and then: which
//! strings among its arguments named other contexts, which were keys of maps, what it scanned, and to which rings it added.

use std::cell::RefCell;

use compact_str::CompactString;
use loom_pages::same_key;
use loom_protocol::message_pack::{Token, Tokens};
use loom_protocol::{Call, Encoding, Payload};
use smallvec::SmallVec;

use crate::arrival::kind_of;
use crate::costs::{Costs, Trigger};
use crate::message::{Failure, Rejecter};
use crate::retry_records::{KnownKeys, MAX_STRINGS};
use crate::run::{Application, Footprint};
use crate::state::layout::CHILD;
use crate::state::{Access, Slot, State, Usage};

/// One call of an event in so many is watched.
const WATCH_EVERY: u32 = 4096;
const MAX_EVENTS: usize = 1024;
/// The most pages that are fetched for one call.
pub(super) const MAX_PAGES: usize = 4;
/// The most cells that are, besides its retry record.
const MAX_ENTRIES: usize = 6;
/// The place of no plan.
const NONE: u16 = u16::MAX;

/// The first strings of a call's arguments, their names included. Those that it lacks are empty.
type Strings<'a> = [&'a [u8]; MAX_STRINGS];

pub(super) struct Plans {
    all: Vec<Plan>,
    /// The place of a plan, by the [kind](kind_of) of its event. Others of that kind follow from it.
    by_kind: Box<[u16; 256]>,
    /// The event whose next run is to be watched.
    wanted: Option<CompactString>,
}

impl Default for Plans {
    fn default() -> Self {
        Self { all: Vec::new(), by_kind: Box::new([NONE; _]), wanted: None }
    }
}

/// What one event has been seen to use. Strings are named by their places among those of its arguments.
#[derive(Default)]
pub(super) struct Plan {
    event: CompactString,
    pub(super) event_hash: u64,
    /// Loom's own events have checks of their own.
    is_authors: bool,
    next: u16,
    calls: u32,
    pub(super) keys: KnownKeys,
    /// Its place among the costs, at each kind of target.
    accounts: Vec<(Box<str>, u16)>,
    /// How many of the first strings it names.
    pub(super) strings: usize,
    pub(super) others: SmallVec<[Other; MAX_PAGES]>,
    pub(super) entries: Vec<Entry>,
}

/// A context besides the home, with the string that says which.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Other {
    /// A child of the home, by its name.
    Child(usize),
    /// Any, by its path.
    At(usize),
}

/// A cell whose key is a fixed start and then an ending.
pub(super) struct Entry {
    /// 0 for the home, and then the plan's other contexts.
    pub(super) page: usize,
    pub(super) first: [u8; 4],
    pub(super) middle: Vec<u8>,
    pub(super) ending: Ending,
    pub(super) is_written: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    /// One of the arguments' strings, as in an entry of a map or in a list of children.
    String(usize),
    /// The next slot of a ring of this size.
    RingSlot(u32),
    /// Any, since all such cells are scanned.
    Any,
}

impl Plans {
    #[inline(always)]
    pub(super) fn get(&self, place: u16) -> Option<&Plan> {
        self.all.get(usize::from(place))
    }

    #[inline(always)]
    pub(super) fn get_mut(&mut self, place: u16) -> Option<&mut Plan> {
        self.all.get_mut(usize::from(place))
    }

    #[inline(always)]
    fn place_of(&self, kind: u8, event: &str) -> u16 {
        let mut place = self.by_kind[usize::from(kind)];
        while let Some(other) = self.get(place).filter(|plan| !same_key(plan.event.as_bytes(), event.as_bytes())) {
            place = other.next;
        }
        place
    }

    /// Counts a call of this event. Returns the place of its plan, which may be none, and whether the call may go straight.
    #[inline(always)]
    pub(super) fn note_call(&mut self, kind: u8, event: &str) -> (u16, bool) {
        let (place, has_capacity) = (self.place_of(kind, event), self.all.len() < MAX_EVENTS);
        let is_wanted = match self.get_mut(place) {
            Some(plan) => {
                plan.calls = plan.calls.wrapping_add(1);
                if !plan.calls.is_multiple_of(WATCH_EVERY) {
                    return (place, plan.is_authors);
                }
                true
            }
            None => has_capacity,
        };
        if is_wanted {
            self.wanted = Some(event.into());
        }
        (place, false)
    }

    #[inline]
    pub(super) fn wants_to_watch(&self, event: &str) -> bool {
        self.wanted.as_ref().is_some_and(|wanted| wanted == event)
    }

    /// Learns from a run that was [wanted](Self::wants_to_watch). One that was rejected may have ended early, and is only better
    /// than none.
    #[cold]
    pub(super) fn learn(
        &mut self,
        state: &State,
        home: Slot,
        args: &Payload,
        footprint: &Footprint,
        result: &Result<Vec<u8>, Failure>,
    ) {
        let Some(event) = &self.wanted else { return };
        let (kind, place) = (kind_of(event), self.place_of(kind_of(event), event));
        // Loom rejects any name at all where no context is.
        let is_real = matches!(result, Err(Failure::Rejected(_, Rejecter::Method)));
        let Some(event) = self.wanted.take_if(|_| result.is_ok() || (is_real && place == NONE)) else { return };
        let plan = Plan::of(event, state, home, args, footprint);
        match self.get_mut(place) {
            Some(known) => *known = Plan { next: known.next, accounts: std::mem::take(&mut known.accounts), ..plan },
            None => {
                let next = std::mem::replace(&mut self.by_kind[usize::from(kind)], self.all.len() as u16);
                self.all.push(Plan { next, ..plan });
            }
        }
    }
}

impl Plan {
    fn of(event: CompactString, state: &State, home: Slot, args: &Payload, footprint: &Footprint) -> Self {
        let (strings, mut pages) = (strings_of(args, MAX_STRINGS), vec![home]);
        let event_hash = loom_units::stable_hash(event.as_bytes());
        let is_authors = !event.contains(['.', '$', '^']);
        let mut plan = Self { event, event_hash, is_authors, ..Self::default() };
        for (slot, access) in &footprint.observed {
            let path = &state.pages[*slot].path;
            let as_child = || {
                let (_, name) = path.last().filter(|_| path.parent().as_ref() == Some(&state.pages[home].path))?;
                place_of(&strings, name.as_bytes()).map(Other::Child)
            };
            if !pages.contains(slot)
                && pages.len() < MAX_PAGES
                && let Some(other) = as_child().or_else(|| place_of(&strings, path.as_str().as_bytes()).map(Other::At))
            {
                pages.push(*slot);
                plan.others.push(other);
            }
            let mut rings = footprint.observed_rings.iter();
            let ring = rings.find(|ring| ring.0 == *slot && access.key.starts_with(&ring.1.prefix()));
            if let Some(page) = pages.iter().position(|page| page == slot)
                && let Some(entry) = Entry::of(page, access, ring.map(|&(.., size)| size), &strings)
            {
                match plan.entries.iter_mut().find(|known| known.has_key_of(&entry)) {
                    Some(known) => known.is_written |= entry.is_written,
                    None => plan.entries.push(entry),
                }
            }
        }
        // Only a watched run looks for a resident child in its owner's list.
        plan.entries.retain(|entry| {
            let is_of_child = matches!(entry.ending, Ending::String(name) if plan.others.contains(&Other::Child(name)));
            entry.is_written || !entry.first.starts_with(CHILD) || !is_of_child
        });
        plan.entries.truncate(MAX_ENTRIES);
        // What one page's cells have in common is then fetched once.
        plan.entries.sort_by_key(|entry| entry.page);
        let in_keys = plan.entries.iter().filter_map(|entry| match entry.ending {
            Ending::String(place) => Some(place),
            _ => None,
        });
        let named = plan.others.iter().map(|&(Other::Child(place) | Other::At(place))| place).chain(in_keys);
        plan.strings = named.max().map_or(0, |last| last + 1);
        plan
    }

    /// The event's place among the costs at this kind of target, unless that can't be [opened](open_account).
    #[inline(always)]
    pub(super) fn account(&mut self, kind: &str, open: impl FnOnce() -> Option<u16>) -> Option<u16> {
        let known = self
            .accounts
            .iter()
            .find(|(its, _)| same_key(its.as_bytes(), kind.as_bytes()))
            .map(|&(_, account)| account);
        known.or_else(|| open().inspect(|&account| self.accounts.push((kind.into(), account))))
    }
}

/// None if the target is not of one of the author's kinds.
#[cold]
pub(super) fn open_account(application: &dyn Application, costs: &RefCell<Costs>, call: &Call) -> Option<u16> {
    let is_authors =
        !call.to.last().is_some_and(|(kind, _)| kind.starts_with("loom.")) && application.may_exist(&call.to);
    is_authors.then(|| costs.borrow_mut().account_of(&call.to, &call.event, Trigger::Call, || true))
}

impl Entry {
    /// What would have foreseen an access, if anything would. `ring` is the size of the ring that it is to.
    fn of(page: usize, Access { key, usage }: &Access, ring: Option<u32>, strings: &Strings<'_>) -> Option<Self> {
        let first: [u8; 4] = std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
        let rest = key.get(first.len()..).unwrap_or_default();
        let (middle, ending) = match (ring, usage) {
            (Some(size), _) => (&[][..], Ending::RingSlot(size)),
            (None, Usage::ReadAll | Usage::WriteAll) => (&[][..], Ending::Any),
            (None, _) => {
                let name = rest.iter().position(|&byte| byte == b':').filter(|_| key.starts_with(CHILD));
                let (middle, last) = rest.split_at(name.map_or(0, |colon| colon + 1));
                (middle, Ending::String(place_of(strings, last)?))
            }
        };
        Some(Self { page, first, middle: middle.into(), ending, is_written: !usage.is_read() })
    }

    /// One scan of a page stands for all, since most pages have a single leaf.
    fn has_key_of(&self, other: &Self) -> bool {
        (self.page, self.ending) == (other.page, other.ending)
            && (self.ending == Ending::Any || (self.first, &self.middle) == (other.first, &other.middle))
    }
}

fn place_of(strings: &Strings<'_>, string: &[u8]) -> Option<usize> {
    strings.iter().rposition(|&other| other == string && !string.is_empty())
}

/// The first strings of a call's arguments, as they stand there.
#[inline]
pub(super) fn strings_of(args: &Payload, count: usize) -> Strings<'_> {
    /// Arguments that matter here are short, and come early.
    const SEARCHED_BYTES: usize = 512;
    let (bytes, mut strings) = (&args.bytes[..args.bytes.len().min(SEARCHED_BYTES)], Strings::default());
    if args.encoding == Encoding::Json {
        let quoted = bytes.split(|&byte| byte == b'"').skip(1).step_by(2);
        strings[..count].iter_mut().zip(quoted).for_each(|(string, text)| *string = text);
        return strings;
    }
    let (mut tokens, mut found) = (Tokens::new(bytes), 0);
    while found < count {
        if let Some(text) = tokens.short_text() {
            strings[found] = text;
        } else {
            match tokens.read() {
                Some(Token::Text(text)) => strings[found] = text,
                Some(_) => continue,
                None => break,
            }
        }
        found += 1;
    }
    strings
}
