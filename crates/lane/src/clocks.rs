//! The cluster's time, from this node's wall clock and those of the nodes that it hears from.
//!
//! Every clock is kept as an *offset* from this node's monotonic clock, which no setting of a wall clock changes. The
//! cluster's time is one such offset, and it stays as it is until most clocks say otherwise. So it is not moved by one
//! clock of three, nor by one of two, nor for some minutes by the only one.
//!
//! Where no majority settles the matter, the truth may lie with either side. The [`Uncertainty`] says how far those
//! are apart: what can't be taken back waits for the earlier, and a timer is set so that it is early by neither.
//!
//! A peer's reading is late by the time that its packet took, and never early. What other shards compare with their own dates
//! must not be late with it, so that goes by this node's clock as far as [`RoundTrips`] allow.

mod round_trips;

use std::time::Duration;

use loom_engine::Uncertainty;
use loom_gateway::network::packet::ClockQuestion;
use loom_units::{HashMap, Moment, NodeId, Now};

use self::round_trips::RoundTrips;

const REVISE_EVERY: Duration = Duration::from_millis(100);
const READINGS_LAST: Duration = Duration::from_secs(10);
const SHARE_EVERY: Duration = Duration::from_secs(1);
/// How long a node that has just started waits to hear another's clock, before it makes do with its own.
const FIRST_READING_WITHIN: Duration = Duration::from_secs(2);
/// Where late packets could explain that most clocks are behind the time, it is set back only once that has lasted this long.
const OUTVOTED_AFTER: Duration = Duration::from_secs(5);
/// A packet may be late by as long as this node has run, since the node may have been paused, and by this much more.
const MAX_TRANSIT: Duration = Duration::from_secs(60);
/// A node that hears no other believes a step of its own clock once that has lasted this long.
const STEP_BELIEVED_AFTER: Duration = Duration::from_secs(600);
/// Clocks that are closer than this agree.
const TOLERANCE: Offset = 2_000_000;
/// A smaller change of this node's own offset comes from rounding.
const JITTER: Offset = 2_000;

/// A wall clock less this node's monotonic one, in microseconds.
type Offset = i64;

fn offset(unix_ms: u64, at: Moment) -> Offset {
    // No peer's reading may make the arithmetic overflow.
    (unix_ms.min(1 << 50) * 1000) as i64 - (at.0 / 1000) as i64
}

fn unix_ms(offset: Offset, at: Moment) -> u64 {
    (offset + (at.0 / 1000) as i64).max(0) as u64 / 1000
}

pub(crate) struct Clocks {
    /// Each peer's latest, and when it came.
    readings: HashMap<NodeId, (Offset, Moment)>,
    agreed: Offset,
    /// Whether most of at least two clocks have ever agreed. Until then `agreed` is a guess, and counts for nothing.
    is_confirmed: bool,
    /// Whether this node's clock alone has moved `agreed` since most clocks last agreed.
    has_followed_own_step: bool,
    /// The time of a peer that has seen most clocks agree, and when it said so.
    testimony: Option<(Offset, Moment)>,
    /// The true time lies between these, unless most of the clocks that are heard are wrong.
    earliest: Offset,
    latest: Offset,
    /// This node's clock, if most others are not known to differ from it, or else the nearest time that they allow.
    likeliest: Offset,
    round_trips: RoundTrips,
    /// This node's clock, as it stood when a peer was last heard.
    heard_at_ms: u64,
    /// The latest time that most clocks allow.
    ceiling: Offset,
    /// Since when most clocks have been behind `agreed`, and the highest ceiling since.
    outvoted: Option<(Moment, Offset)>,
    /// Since when this node's clock, as the only one, has differed from `agreed`.
    stepped_at: Option<Moment>,
    /// The highest count of the machine's sleep, during which the monotonic clock stands still.
    sleep_count: Option<Duration>,
    /// By how much sleep explains that this node's clock is ahead of `agreed`.
    slept: Offset,
    /// Until then, readings from before the last sleep may hold `agreed` back.
    stale_until: Moment,
    is_own_clock_off: bool,
    /// Whether a revision has had another node's clock.
    has_compared: bool,
    started: Moment,
    revise_at: Moment,
    share_at: Moment,
}

impl Clocks {
    pub(crate) fn new(now: Now) -> Self {
        let own = offset(now.unix_ms, now.moment);
        Self {
            readings: HashMap::default(),
            agreed: own,
            is_confirmed: false,
            has_followed_own_step: false,
            testimony: None,
            earliest: own,
            latest: own,
            likeliest: own,
            round_trips: RoundTrips::new(now),
            heard_at_ms: now.unix_ms,
            ceiling: own,
            outvoted: None,
            stepped_at: None,
            sleep_count: None,
            slept: 0,
            stale_until: now.moment,
            is_own_clock_off: false,
            has_compared: false,
            started: now.moment,
            revise_at: now.moment,
            share_at: now.moment,
        }
    }

    /// `now` must have been read after the packet came.
    pub(crate) fn hear(&mut self, now: Now, node: NodeId, unix_ms: u64) {
        self.heard_at_ms = now.unix_ms;
        // A node that has just started, or just won an election, must not act on a wrong clock until the next revision.
        if self.readings.insert(node, (offset(unix_ms, now.moment), now.moment)).is_none() {
            self.revise_at = now.moment;
            if self.readings.len() <= 2 {
                self.share_at = now.moment;
            }
        }
    }

    /// The clocks that were lately heard, if it is time to tell the node's other lanes. Those may hear no peer.
    pub(crate) fn share(&mut self, now: Moment) -> Option<Vec<(NodeId, u64)>> {
        if now < self.share_at || self.readings.is_empty() {
            return None;
        }
        self.share_at = now + SHARE_EVERY;
        let recent = self.readings.iter().filter(|(_, (_, heard))| now - *heard <= SHARE_EVERY);
        Some(recent.map(|(&node, &(offset, _))| (node, unix_ms(offset, now))).collect())
    }

    /// The cluster's time, and the peers to tell: those whose clocks differ from it, if most clocks have confirmed it.
    /// Such a peer may have just started, and can't tell whether its own clock is wrong or this node's.
    pub(crate) fn testify(&self, now: Moment) -> (u64, Vec<NodeId>) {
        let knows = self.knows_time();
        let off = self.readings.iter().filter(|(_, (offset, _))| knows && (offset - self.agreed).abs() >= TOLERANCE);
        let mut peers = Vec::from_iter(off.map(|(&node, _)| node));
        peers.sort_unstable();
        (unix_ms(self.agreed, now), peers)
    }

    /// Takes what a peer's [`Self::testify`] gave.
    pub(crate) fn hear_testimony(&mut self, now: Moment, unix_ms: u64) {
        self.testimony = Some((offset(unix_ms, now), now));
    }

    /// A question for some peers, if most of them seem to differ from this node's clock and it is time to ask again.
    /// A clock that is behind needs the answers for the moment when it is set right.
    pub(crate) fn question(&mut self, now: Now) -> Option<(ClockQuestion, Vec<NodeId>)> {
        if (offset(now.unix_ms, now.moment) - self.earliest).abs() <= JITTER {
            return None;
        }
        self.round_trips.ask(now.moment, self.readings.iter().map(|(&node, &(_, heard))| (heard, node)))
    }

    /// The answer to a question in the packet that was heard last.
    pub(crate) fn answer(&self) -> u64 {
        self.heard_at_ms
    }

    pub(crate) fn hear_answer(&mut self, now: Moment, node: NodeId, question: ClockQuestion, unix_ms: u64) {
        self.round_trips.hear_answer(now, node, question, unix_ms);
        self.revise_at = self.revise_at.min(now);
    }

    pub(crate) fn handle_sleep_count(&mut self, count: Duration) {
        let earlier = self.sleep_count.unwrap_or(count);
        self.sleep_count = Some(earlier.max(count));
        // Less may come from reading two clocks one after the other.
        if count > earlier + REVISE_EVERY {
            let slept = (count - earlier).as_micros() as Offset;
            self.slept += slept;
            self.round_trips.handle_sleep(slept);
            self.stale_until = self.revise_at + 2 * READINGS_LAST;
        }
    }

    /// Whether the node has only just started, and has yet to hear the clock of any other.
    pub(crate) fn awaits_first_reading(&self, now: Moment) -> bool {
        self.readings.is_empty() && now - self.started < FIRST_READING_WITHIN
    }

    /// Whether the node has only just started, and its time is still that of its own clock alone.
    #[inline]
    pub(crate) fn is_unchecked(&self, now: Moment) -> bool {
        !self.has_compared && now - self.started < FIRST_READING_WITHIN
    }

    /// Returns whether it was time to.
    pub(crate) fn revise(&mut self, now: Now) -> bool {
        if now.moment < self.revise_at {
            return false;
        }
        self.revise_at = now.moment + REVISE_EVERY;
        self.readings.retain(|_, &mut (_, heard)| now.moment - heard < READINGS_LAST);
        self.testimony.take_if(|&mut (_, heard)| now.moment - heard >= READINGS_LAST);
        let own = offset(now.unix_ms, now.moment);
        self.round_trips.revise(now.moment, own, |node| self.readings.get(&node).map(|&(offset, _)| offset));
        if self.readings.is_empty() {
            self.revise_alone(now.moment, own);
        } else {
            self.revise_by_majority(now.moment, own);
        }
        self.slept = self.slept.min(own - self.agreed - JITTER).max(0);
        let is_off = (own - self.agreed).abs() >= TOLERANCE;
        if is_off && !self.is_own_clock_off {
            let ahead_ms = (own - self.agreed) / 1000;
            tracing::warn!(ahead_ms, "this machine's clock has jumped, or differs from the others': check NTP");
        }
        self.is_own_clock_off = is_off;
        true
    }

    fn revise_alone(&mut self, now: Moment, own: Offset) {
        self.outvoted = None;
        let is_after_sleep = self.slept > 0 && (0..self.slept + TOLERANCE).contains(&(own - self.agreed));
        if is_after_sleep || (own - self.agreed).abs() <= JITTER {
            self.agreed = self.agreed.max(own);
            self.stepped_at = None;
        } else if now - *self.stepped_at.get_or_insert(now) >= STEP_BELIEVED_AFTER {
            self.agreed = own;
            self.has_followed_own_step = true;
            self.stepped_at = None;
        }
        self.earliest = self.agreed.min(own);
        self.likeliest = self.earliest;
        self.latest = self.agreed.max(own);
        self.ceiling = own;
    }

    fn revise_by_majority(&mut self, now: Moment, own: Offset) {
        (self.stepped_at, self.has_compared) = (None, true);
        let mut offsets: Vec<Offset> = self.readings.values().map(|&(offset, _)| offset).collect();
        offsets.push(own);
        offsets.sort_unstable();
        // Most clocks have reached the first, and most have not passed the second.
        let (low, high) = (offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]);
        // Only this node's own reading is never late, so it stands in for one that is a little behind it.
        let own_or =
            |reading: Offset, lateness| if (reading..reading + lateness).contains(&own) { own } else { reading };
        let floor = own_or(low, TOLERANCE);
        self.ceiling = own_or(high, TOLERANCE);

        self.agreed = if self.is_confirmed { self.agreed.max(floor) } else { floor };
        let majority = offsets.len() / 2 + 1;
        if offsets.windows(majority).any(|most| most[majority - 1] - most[0] < TOLERANCE) {
            (self.is_confirmed, self.has_followed_own_step) = (true, false);
        }
        if self.agreed - self.ceiling > self.plausible_lateness(now, own) {
            self.agreed = self.ceiling;
        }
        if self.agreed <= self.ceiling {
            self.outvoted = None;
        } else {
            let (since, highest) = self.outvoted.get_or_insert((now, self.ceiling));
            *highest = self.ceiling.max(*highest);
            if now - *since >= OUTVOTED_AFTER {
                self.agreed = self.agreed.min(*highest);
                self.outvoted = None;
            }
        }
        self.earliest = low;
        let longest_transit = (now - self.started + MAX_TRANSIT).as_micros() as Offset;
        let plausible = |own: Offset| if own - low > longest_transit { low } else { own };
        self.likeliest = low.max(self.round_trips.limit(own, self.readings.len(), plausible));
        self.latest = self.agreed.max(self.likeliest).max(own_or(high, READINGS_LAST.as_micros() as Offset));
    }

    /// By how much most clocks may seem to be behind the time only because their packets are late.
    fn plausible_lateness(&self, now: Moment, own: Offset) -> Offset {
        // This node's own reading is never late. If it agrees with theirs, it would have to be wrong by just their delay.
        let is_backed_by_own = (own - self.ceiling).abs() < TOLERANCE;
        let lateness = if is_backed_by_own { READINGS_LAST } else { now - self.started + MAX_TRANSIT };
        lateness.as_micros() as Offset
    }

    /// `now`, with the cluster's time in place of this node's.
    #[inline]
    pub(crate) fn agreed(&self, now: Now) -> Now {
        Now { unix_ms: unix_ms(self.agreed, now.moment), ..now }
    }

    /// The time by which tokens expire, and that clients are told. It follows clocks that were set back at once, so
    /// that nobody is refused for a clock that is right again.
    #[inline]
    pub(crate) fn for_clients(&self, now: Moment) -> u64 {
        unix_ms(if self.agreed - self.ceiling >= TOLERANCE { self.ceiling } else { self.agreed }, now)
    }

    /// How much later than [`Self::for_clients`] it is by another node's clock, or by this one's against another's, while nothing
    /// tells which is right, or for a sleep that it has yet to make up. A token that ends within this may have expired.
    #[inline]
    pub(crate) fn dispute_ms(&self) -> u64 {
        let slept = if self.revise_at < self.stale_until { self.slept } else { 0 };
        let by_others = if self.is_confirmed || self.readings.is_empty() {
            0
        } else {
            self.testimony.map_or(self.ceiling, |(offset, _)| offset.min(self.ceiling)) - self.agreed
        };
        slept.max(by_others) as u64 / 1000
    }

    /// Whether most clocks have agreed, and this node's own has not moved the time since.
    fn knows_time(&self) -> bool {
        self.is_confirmed && !self.has_followed_own_step
    }

    /// The time, unless this node can only guess it. Its own clock is all that a cluster's only node will ever have.
    pub(crate) fn known_ms(&self, now: Moment, is_only_node: bool) -> Option<u64> {
        if self.knows_time() || is_only_node && self.latest - self.earliest < TOLERANCE {
            Some(self.for_clients(now))
        } else {
            self.testimony.map(|(offset, _)| unix_ms(offset, now))
        }
    }

    /// How far the true time may be from the cluster's.
    pub(crate) fn uncertainty(&self) -> Uncertainty {
        let whole_ms = |micros: Offset| (micros.max(0) as u64).div_ceil(1000);
        Uncertainty {
            earlier_ms: whole_ms(self.agreed - self.earliest),
            later_ms: whole_ms(self.latest - self.agreed),
            likeliest_ms: (self.likeliest - self.agreed) / 1000,
            is_guess: !self.is_confirmed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;
    const DAY: i64 = 86_400_000;

    /// Lets so many seconds pass with these errors, this node's first. Returns those of the earliest, the agreed and
    /// the latest time.
    fn pass(clocks: &mut Clocks, ms: &mut i64, seconds: i64, errors: &[i64]) -> [i64; 3] {
        let mut now = Now::default();
        for _ in 0..=seconds * 10 {
            *ms += 100;
            now = Now { moment: Moment(*ms as u64 * 1_000_000), unix_ms: (START_MS + *ms + errors[0]) as u64 };
            for (node, error) in (1..).zip(&errors[1..]) {
                clocks.hear(now, NodeId(node), (START_MS + *ms + error) as u64);
            }
            clocks.revise(now);
        }
        let (error, doubt) = (clocks.agreed(now).unix_ms as i64 - START_MS - *ms, clocks.uncertainty());
        [error - doubt.earlier_ms as i64, error, error + doubt.later_ms as i64]
    }

    /// Goes through the phases, each of so many seconds with these errors, and gives what the last one ends with.
    fn after(phases: &[(i64, &[i64])]) -> [i64; 3] {
        let mut clocks = Clocks::new(Now { moment: Moment(0), unix_ms: (START_MS + phases[0].1[0]) as u64 });
        let (mut ms, mut outcome) = (0, [0; 3]);
        for (seconds, errors) in phases {
            outcome = pass(&mut clocks, &mut ms, *seconds, errors);
        }
        outcome
    }

    /// A node whose clock has `own_error`, and whose peers' clocks have theirs. Packets take so long each way.
    #[derive(Clone, Copy, Debug)]
    struct Spell {
        ms: i64,
        own_error: i64,
        errors: [i64; 2],
        inward_ms: i64,
        outward_ms: i64,
    }

    const CALM: Spell = Spell { ms: 3000, own_error: 0, errors: [0; 2], inward_ms: 0, outward_ms: 0 };

    /// The errors of the likeliest and the latest time at each revision of the last spell.
    fn dates_through(spells: &[Spell]) -> Vec<(i64, i64)> {
        let at = |ms: i64, error: i64| Now {
            moment: Moment(ms as u64 * 1_000_000),
            unix_ms: (START_MS + ms + error) as u64,
        };
        let mut clocks = Clocks::new(at(0, spells[0].own_error));
        let (mut ms, mut dates) = (0, Vec::new());
        let mut answers: Vec<(i64, NodeId, ClockQuestion, u64)> = Vec::new();
        for spell in spells {
            dates.clear();
            for _ in 0..spell.ms / 10 {
                ms += 10;
                let now = at(ms, spell.own_error);
                for (node, error) in (1..).zip(spell.errors) {
                    clocks.hear(now, NodeId(node), at(ms, error - spell.inward_ms).unix_ms);
                }
                for (_, node, question, unix_ms) in answers.extract_if(.., |&mut (due, ..)| due <= ms) {
                    clocks.hear_answer(now.moment, node, question, unix_ms);
                }
                if !clocks.revise(now) {
                    continue;
                }
                let (error, doubt) = (clocks.agreed(now).unix_ms as i64 - START_MS - ms, clocks.uncertainty());
                dates.push((error + doubt.likeliest_ms, error + doubt.later_ms as i64));
                let Some((question, peers)) = clocks.question(now) else { continue };
                answers.extend(peers.into_iter().map(|node| {
                    let given = at(ms + spell.outward_ms, spell.errors[node.0 as usize - 1]);
                    (ms + spell.outward_ms + spell.inward_ms, node, question, given.unix_ms)
                }));
            }
        }
        dates
    }

    #[test]
    fn a_right_clock_gives_true_dates_however_late_packets_are() {
        let never = 1_000_000;
        for inward_ms in [5, 250, 3000, 30_000] {
            for outward_ms in [0, inward_ms, never] {
                for errors in [[0, 0], [0, -DAY], [0, 300], [-300, 0]] {
                    let late = Spell { ms: 70_000, errors, inward_ms, outward_ms, ..CALM };
                    for spells in [&[late][..], &[CALM, late]] {
                        let dates = dates_through(spells);
                        assert!(dates.iter().all(|&dates| dates == (0, 0)), "{spells:?}: {dates:?}");
                    }
                }
            }
        }
    }

    #[test]
    fn a_clock_that_jumps_ahead_dates_nothing_later_than_a_question_travels() {
        for own_error in [5, 300, 5000, DAY] {
            for (inward_ms, outward_ms) in [(0, 0), (250, 0), (250, 2)] {
                let dates = dates_through(&[CALM, Spell { ms: 30_000, own_error, inward_ms, outward_ms, ..CALM }]);
                assert!(dates.iter().all(|(date, _)| (0..=outward_ms).contains(date)), "{own_error}: {dates:?}");
            }
        }
    }

    #[test]
    fn a_clock_that_is_ahead_from_the_start_is_overruled_by_the_first_answers() {
        for own_error in [300, 5000, DAY] {
            let spell = Spell { own_error, ..CALM };
            let dates = dates_through(&[Spell { ms: 10, ..spell }, spell]);
            assert!(dates.iter().all(|&(date, _)| date == 0), "{own_error}: {dates:?}");
        }
    }

    #[test]
    fn a_clock_that_was_behind_gives_true_dates_as_soon_as_it_is_set_right() {
        for own_error in [-100, -300, -5000] {
            for outward_ms in [0, 250] {
                let late = Spell { inward_ms: 250, outward_ms, ..CALM };
                let dates = dates_through(&[Spell { ms: 20_000, own_error, ..late }, late]);
                assert!(dates.iter().all(|&(date, _)| date == 0), "{own_error}: {dates:?}");
            }
        }
    }

    #[test]
    fn bounds_end_when_the_peers_clocks_are_set_right() {
        let behind = Spell { errors: [-5000; 2], inward_ms: 250, ..CALM };
        let dates = dates_through(&[behind, Spell { inward_ms: 250, ..CALM }]);
        assert!(dates.iter().all(|&(date, _)| date == 0), "{dates:?}");
    }

    #[test]
    fn a_peer_counts_as_soon_as_it_is_heard() {
        let wrong = Now { moment: Moment(0), unix_ms: 9_000_000 };
        let mut clocks = Clocks::new(wrong);
        clocks.revise(wrong);
        (1..=2).for_each(|node| clocks.hear(wrong, NodeId(node), 5000));
        clocks.revise(wrong);
        assert_eq!(clocks.agreed(wrong).unix_ms, 5000);
    }

    #[test]
    fn the_truth_stays_within_the_bounds_whichever_one_clock_is_wrong() {
        for count in 2..=5 {
            for wrong in 0..count {
                for error in [-DAY, -5000, -300, 300, 5000, DAY] {
                    let (right, mut errors) = (vec![0; count], vec![0; count]);
                    errors[wrong] = error;
                    let from_the_start = after(&[(20, &errors)]);
                    let later = after(&[(1, &right), (700, &errors)]);
                    for [earliest, _, latest] in [from_the_start, later] {
                        assert!(earliest <= 0 && latest >= 0, "{errors:?}: {earliest} to {latest}");
                    }
                    assert!(later[1].abs() <= 300, "{errors:?} moved the time by {}", later[1]);
                    assert_eq!(after(&[(20, &errors), (11, &right)]), [0; 3], "{errors:?}");
                }
            }
        }
    }

    #[test]
    fn tokens_are_in_dispute_only_between_two_clocks_that_have_never_agreed() {
        let dispute = |phases: &[&[i64]]| {
            let start = Now { moment: Moment(0), unix_ms: (START_MS + phases[0][0]) as u64 };
            let (mut clocks, mut ms) = (Clocks::new(start), 0);
            for errors in phases {
                pass(&mut clocks, &mut ms, 11, errors);
            }
            clocks.dispute_ms() as i64
        };
        for error in [-DAY, DAY] {
            assert_eq!([dispute(&[&[error, 0]]), dispute(&[&[0, error]])], [DAY; 2]);
            assert_eq!(dispute(&[&[error, 0], &[error, 0, 0]]), 0);
            assert_eq!(dispute(&[&[0, 0], &[error, 0]]), 0);
            assert_eq!(dispute(&[&[0], &[error]]), 0);
        }
    }

    #[test]
    fn only_a_node_whose_time_is_confirmed_testifies_and_only_to_wrong_clocks() {
        let told = |phases: &[(i64, &[i64])]| {
            let start = Now { moment: Moment(0), unix_ms: (START_MS + phases[0].1[0]) as u64 };
            let (mut clocks, mut ms) = (Clocks::new(start), 0);
            for (seconds, errors) in phases {
                pass(&mut clocks, &mut ms, *seconds, errors);
            }
            let (time, peers) = clocks.testify(Moment(ms as u64 * 1_000_000));
            (!peers.is_empty()).then_some(time as i64 - START_MS - ms)
        };
        assert_eq!(told(&[(1, &[0, 0]), (11, &[0, DAY])]), Some(0));
        assert_eq!(told(&[(1, &[0, 0]), (11, &[0, -DAY])]), Some(0));
        assert_eq!(told(&[(1, &[0, 0]), (11, &[0, 0])]), None);
        assert_eq!(told(&[(11, &[-DAY, 0])]), None);
        assert_eq!(told(&[(1, &[0, 0]), (11, &[-DAY, 0])]), None);
        assert_eq!(told(&[(1, &[0, 0]), (700, &[-DAY]), (11, &[-DAY, 0])]), None);
    }

    #[test]
    fn a_testimony_ends_the_dispute_for_as_long_as_a_reading_lasts() {
        let (mut clocks, mut ms) = (Clocks::new(Now { moment: Moment(0), unix_ms: (START_MS + DAY) as u64 }), 0);
        clocks.hear_testimony(Moment(0), START_MS as u64);
        for (seconds, dispute) in [(1, 0), (10, DAY)] {
            pass(&mut clocks, &mut ms, seconds, &[DAY, 0]);
            assert_eq!(clocks.dispute_ms() as i64, dispute);
        }
    }

    #[test]
    fn late_packets_do_not_set_the_time_back() {
        assert_eq!(after(&[(1, &[0, 0, 0]), (4, &[0, -60_000, -60_000])]), [-60_000, 0, 0]);
    }

    #[test]
    fn packets_that_have_waited_through_a_long_pause_do_not_set_the_time_back_whatever_the_own_clock_says() {
        for own in [-DAY, 0, DAY] {
            assert_eq!(after(&[(700, &[own, 0, 0]), (4, &[own, -600_000, -600_000])])[1], 0);
        }
    }

    #[test]
    fn the_middle_of_three_clocks_that_all_differ_is_only_a_guess() {
        assert_eq!(after(&[(1, &[0, 5000, DAY]), (0, &[0, 0, DAY])]), [0; 3]);
    }

    #[test]
    fn a_majority_sets_the_time_either_way() {
        assert_eq!(after(&[(1, &[0, 0, 0]), (0, &[0, DAY, DAY])]), [DAY; 3]);
        assert_eq!(after(&[(1, &[0, 0, 0]), (6, &[0, -DAY, -DAY])]), [-DAY; 3]);
    }

    #[test]
    fn a_lone_clock_is_believed_at_once_if_sleep_explains_its_step() {
        for (slept_ms, step, expected) in [(DAY, DAY, DAY), (DAY / 2, DAY, 0), (DAY, 0, 0)] {
            let (mut clocks, mut ms) = (Clocks::new(Now { moment: Moment(0), unix_ms: START_MS as u64 }), 0);
            clocks.handle_sleep_count(Duration::from_secs(7));
            clocks.handle_sleep_count(Duration::from_secs(7) + Duration::from_millis(slept_ms as u64));
            assert_eq!(pass(&mut clocks, &mut ms, 0, &[step])[1], expected);
            assert_eq!(pass(&mut clocks, &mut ms, 5, &[step + DAY])[1], expected, "one sleep explains one step");
        }
    }

    #[test]
    fn a_lone_clock_is_believed_only_once_its_step_has_lasted() {
        assert_eq!(after(&[(1, &[0]), (590, &[DAY])]), [0, 0, DAY]);
        assert_eq!(after(&[(1, &[0]), (590, &[-DAY])]), [-DAY, 0, 0]);
        assert_eq!(after(&[(1, &[0]), (590, &[DAY]), (0, &[0])]), [0; 3]);
        assert_eq!(after(&[(1, &[0]), (601, &[DAY])]), [DAY; 3]);
    }
}
