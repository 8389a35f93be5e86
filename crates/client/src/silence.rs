//! When to ping a node, and when to call it silent. What to do about that is the hub's decision.
//!
//! Pings are few, since thousands of clients send them, and most of all when the network is short of packets.
//!
//! A client may have links to several lanes of a node. If one falls silent while the others answer, only its lane is slow, and that
//! would get the calls again whichever way they went. So such a link is borne with, and the others are pinged as witnesses.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use loom_units::Moment;

/// Silence is counted in beats, of which the allowed silence has this many. A process that is paused misses its beats,
/// and so does not blame the node.
pub(crate) const BEATS_PER_SILENCE: u32 = 10;
/// A node that owes a reply is pinged after so many quiet beats, or after one by a hasty client on a quick link.
const BEATS_BEFORE_PING: u32 = 2;
/// A hasty client gives such a node so many beats to answer the ping, and the link's lag.
const HASTY_BEATS: u32 = 2;
/// A node answers every call within 5 s, but it may answer a call and its duplicate with one reply. So after this many quiet beats
/// without a new call, nothing more is owed.
const BEATS_TO_FORGET_CALLS: u32 = 6 * BEATS_PER_SILENCE;
/// A link is borne with for so many times the allowed silence while its node is heard on others. By then the link itself is suspect.
const SILENCES_OF_A_SLOW_LANE: u32 = 4;
/// What another link has heard counts for so many beats.
const WITNESSED_FOR: u32 = 4;
/// A client has one spell of haste in this time at most.
const HASTE_EVERY: Duration = Duration::from_secs(10);

/// Whether a client is quick to call a node silent. It is until it has done so, and for the allowed silence after that.
#[derive(Debug, Default)]
pub struct Haste {
    spell_began: Option<Moment>,
}

impl Haste {
    /// A link has been called silent.
    pub fn note_silence(&mut self, now: Moment) {
        self.spell_began = self.spell_began.filter(|&began| now - began < HASTE_EVERY).or(Some(now));
    }

    /// Whether a client that allows this much `silence` is hasty now.
    pub fn is_on(&self, now: Moment, silence: Duration) -> bool {
        self.spell_began.is_none_or(|began| !(silence..HASTE_EVERY).contains(&(now - began)))
    }
}

/// What all of a client's links to one node know together. Its clones share that.
#[derive(Clone, Debug, Default)]
pub struct Pulse(Arc<Counts>);

#[derive(Debug, Default)]
struct Counts {
    frames: AtomicU32,
    /// The beats in which a link with calls open has waited for a pong.
    doubts: AtomicU32,
}

/// One link's watch on its node. Tell it of calls and frames, and of each [beat](Self::beat) that passes without a frame.
///
/// ```
/// use loom_client::{Pulse, Vigil, VigilAction};
///
/// let mut vigil = Vigil::new(Pulse::default());
/// vigil.handle_calls(1);
/// assert_eq!(vigil.handle_beat(1, true), VigilAction::Ping);
/// ```
#[derive(Debug, Default)]
pub struct Vigil {
    pulse: Pulse,
    /// The pulse's counts at the last beat or frame.
    seen_frames: u32,
    seen_doubts: u32,
    /// For so many more beats, the node counts as heard on another link since the ping.
    witnessed_for: u32,
    /// Whether its ping was for another link's sake.
    is_witness: bool,
    frames_since_beat: u8,
    owed_replies: u32,
    beats_since_call: u32,
    beats_since_heard: u32,
    /// Counted from the beat that ended with the ping. One is enough, since TCP repeats it.
    unanswered_beats: u32,
    silences: u32,
    /// Twice the beats of the slowest recent round trip. A slow link or a busy node is given that much longer.
    lag: u32,
}

/// What a link is to do after a beat.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Nothing.
    Wait,
    /// Send a ping.
    Ping,
    /// The node has been silent for so many times the allowed silence.
    Silent(u32),
}

impl Vigil {
    /// For a link to the node that has this `pulse`.
    pub fn new(pulse: Pulse) -> Self {
        Self { seen_doubts: pulse.0.doubts.load(Ordering::Relaxed), pulse, ..Self::default() }
    }

    /// The length of a beat, for a client that allows this much `silence`.
    pub fn beat(silence: Duration) -> Duration {
        silence / BEATS_PER_SILENCE
    }

    /// So many calls have been sent.
    pub fn handle_calls(&mut self, count: u32) {
        if count > 0 {
            (self.owed_replies, self.beats_since_call) = (self.owed_replies.saturating_add(count), 0);
        }
    }

    /// Takes note of any frame. True if the node had been called silent.
    pub fn handle_frame(&mut self, replies: u32) -> bool {
        self.seen_frames = self.pulse.0.frames.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        self.seen_doubts = self.pulse.0.doubts.load(Ordering::Relaxed);
        (self.witnessed_for, self.is_witness) = (0, false);
        // A busy link is never pinged, so a long run of frames must count as a quick round trip.
        self.frames_since_beat = self.frames_since_beat.wrapping_add(1);
        if self.frames_since_beat == 0 {
            self.note_round_trip(0);
        }
        (self.owed_replies, self.beats_since_heard) = (self.owed_replies.saturating_sub(replies), 0);
        if let Some(beats) = std::mem::take(&mut self.unanswered_beats).checked_sub(1) {
            self.note_round_trip(beats);
        }
        std::mem::take(&mut self.silences) > 0
    }

    pub(crate) fn note_round_trip(&mut self, beats: u32) {
        self.lag = self.lag.saturating_sub(1).max(2 * beats.min(BEATS_PER_SILENCE));
    }

    pub(crate) fn is_owed(&self) -> bool {
        self.owed_replies > 0
    }

    /// A beat has passed without a frame. `patience` stretches the quiet before a ping.
    pub fn handle_beat(&mut self, patience: u32, is_hasty: bool) -> Action {
        (self.beats_since_heard, self.frames_since_beat) = (self.beats_since_heard + 1, 0);
        self.beats_since_call = self.beats_since_call.saturating_add(1);
        if self.beats_since_call > BEATS_TO_FORGET_CALLS {
            self.owed_replies = 0;
        }
        self.hear_other_links();
        let is_hasty = is_hasty && (self.is_owed() || self.is_witness);
        let quiet_beats = match self.is_owed() {
            true if is_hasty && self.lag == 0 => 1,
            true => BEATS_BEFORE_PING,
            false => BEATS_PER_SILENCE,
        };
        if self.unanswered_beats > 0 || self.is_witness || self.beats_since_heard >= quiet_beats * patience {
            self.unanswered_beats += 1;
            if self.is_owed() {
                self.seen_doubts = self.pulse.0.doubts.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
            }
        }
        let is_late = is_hasty && self.unanswered_beats > HASTY_BEATS + self.lag;
        let silences = ((self.unanswered_beats + BEATS_BEFORE_PING - 1) / BEATS_PER_SILENCE).max(is_late.into());
        if silences > self.silences && (self.witnessed_for == 0 || silences >= SILENCES_OF_A_SLOW_LANE) {
            self.silences = silences;
            return Action::Silent(silences);
        }
        if self.unanswered_beats == 1 { Action::Ping } else { Action::Wait }
    }

    fn hear_other_links(&mut self) {
        let Counts { frames, doubts } = &*self.pulse.0;
        let (frames, doubts) = (frames.load(Ordering::Relaxed), doubts.load(Ordering::Relaxed));
        let is_witnessed = std::mem::replace(&mut self.seen_frames, frames) != frames && self.unanswered_beats > 0;
        self.witnessed_for = if is_witnessed { WITNESSED_FOR } else { self.witnessed_for.saturating_sub(1) };
        self.is_witness |= std::mem::replace(&mut self.seen_doubts, doubts) != doubts;
    }
}

#[cfg(test)]
mod tests {
    use super::Action::{Ping, Silent, Wait};
    use super::*;

    /// What the next twenty quiet beats lead to, and which of them.
    fn course(vigil: &mut Vigil, is_hasty: bool) -> Vec<(u32, Action)> {
        (1..=20).map(|beat| (beat, vigil.handle_beat(1, is_hasty))).filter(|(_, action)| *action != Wait).collect()
    }

    #[test]
    fn a_node_that_owes_a_reply_is_pinged_at_once_and_an_idle_one_seldom() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(2);
        assert!(!vigil.handle_frame(1));
        assert_eq!(course(&mut vigil, false), [(2, Ping), (10, Silent(1)), (20, Silent(2))]);
        assert!(vigil.handle_frame(1));
        assert_eq!(course(&mut vigil, true), [(10, Ping), (18, Silent(1))]);
    }

    #[test]
    fn haste_is_tempered_by_the_round_trips_that_the_link_has_seen() {
        for (round_trip, ping, silent) in [(0, 1, 3), (1, 2, 6), (5, 2, 10)] {
            let mut vigil = Vigil::default();
            vigil.note_round_trip(round_trip);
            vigil.handle_calls(1);
            assert_eq!(course(&mut vigil, true), [(ping, Ping), (silent, Silent(1)), (ping + 18, Silent(2))]);
        }
    }

    /// The beats at which a link with a call open and an idle link to the same node are first called silent, if only the
    /// latter's pings are answered, and only for so many beats.
    fn silences_of_two_links(answers_for: u32) -> [Option<u32>; 2] {
        let pulse = Pulse::default();
        let (mut links, mut silent_at) = ([Vigil::new(pulse.clone()), Vigil::new(pulse)], [None; 2]);
        links[0].handle_calls(1);
        for (beat, link) in (1..=50).flat_map(|beat| [(beat, 0), (beat, 1)]) {
            match links[link].handle_beat(1, true) {
                Ping if link == 1 && beat <= answers_for => _ = links[link].handle_frame(0),
                Silent(_) => _ = silent_at[link].get_or_insert(beat),
                _ => {}
            }
        }
        silent_at
    }

    #[test]
    fn a_slow_lane_is_borne_with_while_its_node_answers_on_another_link() {
        assert_eq!(silences_of_two_links(50), [Some(39), None]);
        assert_eq!(silences_of_two_links(10), [Some(15), Some(13)]);
    }

    #[test]
    fn all_links_to_a_silent_node_are_left_together() {
        assert_eq!(silences_of_two_links(0), [Some(3), Some(3)]);
    }

    #[test]
    fn a_busy_link_forgets_one_slow_round_trip() {
        let mut vigil = Vigil::default();
        vigil.note_round_trip(3);
        (0..2000).for_each(|_| _ = vigil.handle_frame(0));
        vigil.handle_calls(1);
        assert_eq!(course(&mut vigil, true)[..2], [(1, Ping), (3, Silent(1))]);
    }

    #[test]
    fn patience_puts_off_the_ping() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(1);
        assert_eq!((1..).find(|_| vigil.handle_beat(4, false) != Wait), Some(8));
    }

    #[test]
    fn a_reply_that_never_comes_does_not_keep_pings_frequent() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(1);
        for _ in 0..BEATS_TO_FORGET_CALLS {
            assert_eq!(vigil.handle_beat(1, true), Ping);
            vigil.handle_frame(0);
        }
        assert_eq!(course(&mut vigil, true), [(10, Ping), (18, Silent(1))]);
    }
}
