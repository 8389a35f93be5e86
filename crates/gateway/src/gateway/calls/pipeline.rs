//! One client's open calls on one connection, and the gaps between them.

use std::collections::BTreeSet;
use std::time::Duration;

use loom_engine::Predecessor;
use loom_protocol::Call;
use loom_units::Moment;
use smallvec::SmallVec;

use super::open::OpenCalls;
use crate::gateway::uplink::Uplink;
use crate::gateway::windows::Windows;

/// Bounds a pipeline's open calls, and also its gaps.
pub(super) const MAX_CALLS: usize = 16_384;

/// No open call is behind a gap.
#[derive(Default)]
pub(super) struct ClientPipeline {
    /// From `first` on, the open calls by `seq`, with each one's slot. They mostly end in order, and so are seldom moved.
    calls: SmallVec<[(u64, usize); 2]>,
    first: usize,
    /// The highest call that has been answered `ok` or `rejected`.
    latest_outcome: u64,
    /// The first call that was held back for the client's window.
    held: Option<u64>,
    /// Absent until a call fails.
    setbacks: Option<Box<Setbacks>>,
}

static NO_SETBACKS: Setbacks = Setbacks {
    gaps: BTreeSet::new(),
    refused: None,
    is_closed: false,
    declined: None,
    paused_until: None,
    waiting: None,
    skipping_since: None,
    unserved_since: None,
};

/// What a client's failed calls mean for its others.
#[derive(Default)]
struct Setbacks {
    /// The calls that got a retryable error and have not come again.
    gaps: BTreeSet<u64>,
    /// The lowest and the highest call that got a refusal which the client may lack, and which another build might not give.
    refused: Option<(u64, u64)>,
    /// No further call will join, so a refusal matters only while calls are open.
    is_closed: bool,
    /// The first open call that its shard has declined, and the end of the pause that came with that. It is answered once
    /// the later ones are back from the shard too, since only then can they be declined with it.
    declined: Option<(u64, Moment)>,
    /// The end of the pause, if the first gap is that of a declined call.
    paused_until: Option<Moment>,
    /// The last of the open calls that have become gaps, and when that one had come. They have all waited at least since then.
    waiting: Option<(u64, Moment)>,
    /// Since when the client has sent later calls again, but not that of the first gap.
    skipping_since: Option<Moment>,
    /// When the first call came that has been given up for its shard's silence since the last outcome.
    unserved_since: Option<Moment>,
}

impl ClientPipeline {
    #[inline]
    fn calls(&self) -> &[(u64, usize)] {
        &self.calls.as_slice()[self.first..]
    }

    #[inline]
    fn setbacks(&self) -> &Setbacks {
        self.setbacks.as_deref().unwrap_or(&NO_SETBACKS)
    }

    /// Whether it can be forgotten.
    #[inline]
    pub(super) fn is_idle(&self) -> bool {
        self.first == self.calls.len() && self.gaps() == 0
    }

    /// Whether the call `seq` comes after all the client's others, none of which has failed.
    #[inline]
    pub(super) fn takes_as_next(&self, seq: u64) -> bool {
        self.setbacks.is_none() && self.calls().last().is_none_or(|&(last, _)| last < seq)
    }

    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.calls().len() >= MAX_CALLS
    }

    pub(super) fn slots(&self) -> impl Iterator<Item = usize> {
        self.calls().iter().map(|&(_, slot)| slot)
    }

    #[inline]
    pub(super) fn last_slot(&self) -> Option<usize> {
        self.calls().last().map(|&(_, slot)| slot)
    }

    #[inline]
    pub(super) fn paused_until(&self) -> Option<Moment> {
        self.setbacks().paused_until
    }

    pub(super) fn pause_until(&mut self, until: Moment) {
        let setbacks = self.setbacks.get_or_insert_default();
        setbacks.paused_until = setbacks.paused_until.max(Some(until));
    }

    /// The open call `seq`, which had `arrived` then, has become a gap.
    pub(super) fn note_wait(&mut self, seq: u64, arrived: Moment) {
        let waiting = &mut self.setbacks.get_or_insert_default().waiting;
        if waiting.is_none_or(|(last, _)| last < seq) {
            *waiting = Some((seq, arrived));
        }
    }

    /// The call `seq` has come. If it is new, a higher one's wait no longer says anything about the lower ones.
    #[inline]
    pub(super) fn note_arrival(&mut self, seq: u64) {
        let Setbacks { waiting, gaps, .. } = self.setbacks();
        if waiting.is_some_and(|(last, _)| seq < last) && !gaps.contains(&seq) && self.slot_of(seq).is_none() {
            self.setbacks.get_or_insert_default().waiting = None;
        }
    }

    /// How long the call that fills the gap at `seq` is known to have waited. Its `at` is only its client's word.
    pub(super) fn waited(&self, now: Moment, seq: u64) -> Duration {
        self.setbacks().waiting.filter(|&(last, _)| seq <= last).map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// Nothing more is sent from the call `seq` on.
    pub(super) fn note_declined(&mut self, seq: u64, pause_ends: Moment) {
        let declined = &mut self.setbacks.get_or_insert_default().declined;
        if declined.is_none_or(|(first, _)| seq < first) {
            *declined = Some((seq, pause_ends));
        }
    }

    /// The slot of the declined call and the end of its pause, if it can be answered now.
    #[inline]
    pub(super) fn declined_call(&self, open: &OpenCalls) -> Option<(usize, Moment)> {
        let (seq, pause_ends) = self.setbacks().declined?;
        let calls = &self.calls()[self.position(seq)..];
        // Responses mostly come in order, so the last that was sent is found soonest from the back.
        if calls.iter().rev().any(|&(_, slot)| open[slot].sent_to().is_some()) {
            return None;
        }
        Some((calls[0].1, pause_ends))
    }

    pub(super) fn note_refusal(&mut self, seq: u64, open: &OpenCalls) {
        // An answered call may be sent again, and the `ack` that covers it then comes before its second refusal.
        if self.calls().last().is_some_and(|&(last, slot)| last > seq && open[slot].request().call.ack >= seq) {
            return;
        }
        let refused = &mut self.setbacks.get_or_insert_default().refused;
        let (lowest, highest) = refused.unwrap_or((seq, seq));
        *refused = Some((lowest.min(seq), highest.max(seq)));
    }

    /// The call `seq` is acknowledged, has an outcome or has left a gap, so the refusals up to it hold nothing up any more.
    #[inline]
    fn pass_refusals(&mut self, seq: u64) {
        if let Some(setbacks) = &mut self.setbacks {
            let later = setbacks.refused.filter(|&(_, highest)| highest > seq);
            setbacks.refused = later.map(|(lowest, highest)| (lowest.max(seq), highest));
        }
    }

    #[inline]
    fn has_refusal_before(&self, seq: u64) -> bool {
        self.setbacks().refused.is_some_and(|(lowest, _)| lowest < seq)
    }

    /// The slot of the first call, if sending it again could let it overtake a refused one. The later calls fail with it, so it
    /// waits until they are back from the shard, which may be refusing them too.
    #[inline]
    pub(super) fn overtaking_call(&self, open: &OpenCalls) -> Option<usize> {
        let &(seq, slot) = self.calls().first()?;
        let are_all_back = || self.calls().iter().rev().all(|&(_, slot)| open[slot].sent_to().is_none());
        (self.has_refusal_before(seq) && open[slot].was_out_of_order() && are_all_back()).then_some(slot)
    }

    /// Where the call `seq` is, or would be.
    #[inline]
    fn position(&self, seq: u64) -> usize {
        match self.calls() {
            [] => 0,
            [(first, _), ..] if seq <= *first => 0,
            calls @ [.., (last, _)] if seq >= *last => calls.len() - usize::from(seq == *last),
            calls => calls.partition_point(|&(other, _)| other < seq),
        }
    }

    /// The slot of the call `seq`, if it is open.
    #[inline]
    pub(super) fn slot_of(&self, seq: u64) -> Option<usize> {
        self.calls().get(self.position(seq)).filter(|&&(other, _)| other == seq).map(|&(_, slot)| slot)
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, seq: u64, slot: usize) {
        if self.first > 0 && self.calls.len() == self.calls.capacity() && 4 * self.first >= self.calls.len() {
            self.calls.drain(..std::mem::take(&mut self.first));
        }
        if self.takes_as_next(seq) { self.calls.push((seq, slot)) } else { self.insert_anywhere(seq, slot) }
    }

    fn insert_anywhere(&mut self, seq: u64, slot: usize) {
        assert!(!self.has_gap_before(seq), "call {seq} would pass a gap");
        let at = self.position(seq);
        assert!(self.calls().get(at).is_none_or(|&(next, _)| next > seq), "call {seq} is open already");
        self.calls.insert(self.first + at, (seq, slot));
    }

    #[inline(always)]
    pub(super) fn remove(&mut self, seq: u64, slot: usize) {
        if self.calls.as_slice().get(self.first) != Some(&(seq, slot)) {
            self.bring_to_front(seq, slot);
        }
        self.first += 1;
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.declined.take_if(|&mut (declined, _)| declined == seq);
        }
    }

    fn bring_to_front(&mut self, seq: u64, slot: usize) {
        let at = self.position(seq);
        assert_eq!(self.calls()[at], (seq, slot), "the pipeline and the table disagree");
        self.calls[self.first..][..=at].rotate_right(1);
    }

    /// Whether it has just one call, and no setback. Nothing then holds that call back as it comes.
    #[inline]
    pub(super) fn has_lone_call(&self) -> bool {
        self.calls().len() == 1 && self.setbacks.is_none()
    }

    /// Sends the calls from `seq` on, and those that were held back, as far as they are unsent and may leave.
    pub(super) fn send_from(&mut self, seq: u64, open: &mut OpenCalls, windows: &Windows, uplink: &mut Uplink<'_>) {
        let held = self.held.take();
        // The first call may have come back behind a refusal that has been acknowledged since.
        if self.setbacks.is_some()
            && let Some(first) = self.turned_back_call(open)
        {
            self.send_run(first, open, windows, uplink);
        }
        self.send_run(seq, open, windows, uplink);
        if let Some(held) = held {
            self.send_run(held, open, windows, uplink);
        }
    }

    /// The first call, if it has come back out of order and waits for no new route.
    fn turned_back_call(&self, open: &OpenCalls) -> Option<u64> {
        let &(seq, slot) = self.calls().first()?;
        let call = &open[slot];
        (call.was_out_of_order() && call.sent_to().is_none() && !call.waits_for_look()).then_some(seq)
    }

    fn send_run(&mut self, from: u64, open: &mut OpenCalls, windows: &Windows, uplink: &mut Uplink<'_>) {
        for at in self.position(from)..self.calls().len() {
            let (seq, slot) = self.calls()[at];
            let call = &open[slot];
            if call.sent_to().is_some() || self.setbacks().declined.is_some_and(|(declined, _)| declined <= seq) {
                return;
            }
            let home = call.request().home();
            // The router learns of the root shard only at the start of a turn.
            let Some(shard) = uplink.shard_for(call.request()) else { return };
            let mut after = None;
            // The first call is answered once the others are back, and further ones would put that off.
            if self.has_refusal_before(seq) && self.turned_back_call(open).is_some_and(|first| first < seq) {
                return;
            }
            // A call that names the very one before it is applied only after that, and so can't overtake the refusal.
            let follows_closely = at > 0 && self.calls()[at - 1].0 == seq - 1;
            if self.has_refusal_before(seq) && !follows_closely {
                if at > 0 || call.was_out_of_order() {
                    return;
                }
                // The shard can still give the call's recorded outcome, or refuse it too.
                after = Some(Predecessor { seq: seq - 1, home: None, is_query: false });
            } else if at > 0 {
                let (its_seq, its_slot) = self.calls()[at - 1];
                let before = &open[its_slot];
                if !call.may_follow(before, shard) {
                    return;
                }
                // So a client that ignores its window gets no more of the shard than one that keeps it.
                if at >= windows.of_client(shard, home.as_str()).get() as usize {
                    self.held = Some(seq);
                    return;
                }
                let its_home = before.request().home();
                let home = (its_home != home).then(|| its_home.clone());
                after = Some(Predecessor { seq: its_seq, home, is_query: before.is_query() });
            }
            // Its time here could run out while the shard has it. It would then be in doubt, and could never be given up.
            if let Some(pause) = windows.pause_for_late_call(shard, home.as_str(), uplink.now(), call.arrived())
                && call.is_untaken()
                && call.request().purpose.is_event()
            {
                return self.note_declined(seq, uplink.now() + pause);
            }
            if call.is_query() {
                for &(_, later) in &self.calls()[at + 1..] {
                    if !open[later].is_query() || open[later].sent_to().is_none() {
                        break;
                    }
                    open[later].note_superseded(uplink.timing());
                }
            }
            let way = open.way_to(uplink, shard, open[slot].sort());
            open.send(uplink, slot, &way, after);
        }
    }

    /// The query `seq` is about to come before these open ones, which must then be read again. Each waits until it is the first, so
    /// further such queries don't have it sent again and again. Returns the size of their arguments.
    pub(super) fn put_back_queries_after(&self, seq: u64, open: &mut OpenCalls) -> usize {
        let mut bytes = 0;
        for &(_, slot) in &self.calls()[self.position(seq)..] {
            if !open[slot].is_query() || open[slot].sent_to().is_none() {
                break;
            }
            open[slot].note_out_of_order();
            bytes += open[slot].bytes();
        }
        bytes
    }

    /// Whether the open call before the call `seq` is a query.
    pub(super) fn has_query_before(&self, seq: u64, open: &OpenCalls) -> bool {
        self.calls()[..self.position(seq)].last().is_some_and(|&(_, slot)| open[slot].is_query())
    }

    /// The slots of the calls that may be sent once the first has ended: the second, and the one that is held back.
    #[inline]
    pub(super) fn next_slots(&self) -> (Option<usize>, Option<usize>) {
        (
            self.calls.as_slice().get(self.first.wrapping_add(1)).map(|&(_, slot)| slot),
            self.held.and_then(|held| self.slot_of(held)),
        )
    }

    #[inline]
    pub(super) fn note_outcome(&mut self, seq: u64) {
        self.latest_outcome = self.latest_outcome.max(seq);
        self.pass_refusals(seq);
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.unserved_since = None;
        }
    }

    /// A call that had `arrived` then is given up, since its shard is silent.
    pub(super) fn note_unserved(&mut self, arrived: Moment) {
        self.setbacks.get_or_insert_default().unserved_since.get_or_insert(arrived);
    }

    pub(super) fn unserved_since(&self) -> Option<Moment> {
        self.setbacks().unserved_since
    }

    /// Replies come in any order, so the latest outcome may be ahead of a call that still awaits its own.
    #[inline]
    pub(super) fn answered_up_to(&self) -> u64 {
        let awaited = [self.calls().first().map(|(seq, _)| seq), self.setbacks().gaps.first()];
        awaited.into_iter().flatten().map(|seq| seq.saturating_sub(1)).fold(self.latest_outcome, u64::min)
    }

    /// Its refusals count as one, since they too are kept for as long as the connection lasts.
    #[inline]
    pub(super) fn gaps(&self) -> usize {
        self.setbacks.as_ref().map_or(0, |it| it.gaps.len() + usize::from(it.refused.is_some() && !it.is_closed))
    }

    #[inline]
    pub(super) fn has_gap_before(&self, seq: u64) -> bool {
        self.setbacks.as_ref().is_some_and(|it| it.gaps.first().is_some_and(|&gap| gap < seq))
    }

    /// Opens a gap at `seq`. The later open calls become gaps too, and their slots are returned, for them to be refused.
    pub(super) fn open_gap(&mut self, seq: u64) -> Vec<usize> {
        let first_later = self.first + self.calls().partition_point(|&(other, _)| other <= seq);
        let Setbacks { gaps, declined, .. } = &mut **self.setbacks.get_or_insert_default();
        gaps.insert(seq);
        declined.take_if(|&mut (declined, _)| declined > seq);
        let (mut slots, mut last) = (Vec::new(), seq);
        for (later, slot) in self.calls.drain(first_later..) {
            gaps.insert(later);
            slots.push(slot);
            last = later;
        }
        // The client sends all its unanswered calls again, lowest first, so the lowest are the ones that matter.
        while gaps.len() > MAX_CALLS {
            gaps.pop_last();
        }
        // The gaps hold up no call that stays open.
        if self.calls().last().is_none_or(|&(open, _)| !self.has_refusal_before(open)) {
            self.pass_refusals(last);
        }
        slots
    }

    /// Closes the gaps that a call fills or acknowledges. Returns whether it fills one, and so is a retry.
    #[inline]
    pub(super) fn close_gaps(&mut self, call: &Call) -> bool {
        if self.gaps() == 0 {
            return false;
        }
        self.pass_refusals(call.ack);
        let gaps = &mut self.setbacks.get_or_insert_default().gaps;
        while gaps.first().is_some_and(|&gap| gap <= call.ack) {
            gaps.pop_first();
        }
        gaps.remove(&call.seq)
    }

    #[inline]
    pub(super) fn close_gap(&mut self, seq: u64) {
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.gaps.remove(&seq);
        }
    }

    /// No call will come to fill the present gaps.
    pub(super) fn close(&mut self) {
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.gaps.clear();
            setbacks.is_closed = true;
        }
    }

    /// A call has come that has no gap before it.
    #[inline]
    pub(super) fn note_in_order(&mut self) {
        if let Some(setbacks) = &mut self.setbacks {
            setbacks.skipping_since = None;
            setbacks.paused_until = None;
        }
    }

    /// Notes that a retry has come before that of the first gap. A client that keeps doing so has the first one's outcome
    /// from another connection, and will never send it. The gateway can't be sure enough of that to close the gap, but it is
    /// always safe to close the connection.
    pub(super) fn has_skipped_too_long(&mut self, now: Moment, longest: Duration) -> bool {
        let setbacks = self.setbacks.get_or_insert_default();
        let since = *setbacks.skipping_since.get_or_insert(now);
        now - since.max(setbacks.paused_until.unwrap_or(since)) > longest
    }
}
