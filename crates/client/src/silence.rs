//! When to ping a node, and when to call it silent. What to do about that is the hub's decision.
//!
//! Pings are few, since thousands of clients send them, and most of all when the network is short of packets.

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

/// One link's watch on its node.
#[derive(Default)]
pub(crate) struct Vigil {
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
pub(crate) enum Action {
    Wait,
    Ping,
    /// The node has been silent for so many times the allowed silence.
    Silent(u32),
}

impl Vigil {
    pub(crate) fn handle_calls(&mut self, count: u32) {
        if count > 0 {
            (self.owed_replies, self.beats_since_call) = (self.owed_replies.saturating_add(count), 0);
        }
    }

    /// Takes note of any frame. True if the node had been called silent.
    pub(crate) fn handle_frame(&mut self, replies: u32) -> bool {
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
    pub(crate) fn handle_beat(&mut self, patience: u32, is_hasty: bool) -> Action {
        self.beats_since_heard += 1;
        self.beats_since_call = self.beats_since_call.saturating_add(1);
        if self.beats_since_call > BEATS_TO_FORGET_CALLS {
            self.owed_replies = 0;
        }
        let is_hasty = is_hasty && self.is_owed();
        let quiet_beats = match self.is_owed() {
            true if is_hasty && self.lag == 0 => 1,
            true => BEATS_BEFORE_PING,
            false => BEATS_PER_SILENCE,
        };
        if self.unanswered_beats > 0 || self.beats_since_heard >= quiet_beats * patience {
            self.unanswered_beats += 1;
        }
        let is_late = is_hasty && self.unanswered_beats > HASTY_BEATS + self.lag;
        let silences = ((self.unanswered_beats + BEATS_BEFORE_PING - 1) / BEATS_PER_SILENCE).max(is_late.into());
        if silences > self.silences {
            self.silences = silences;
            return Action::Silent(silences);
        }
        if self.unanswered_beats == 1 { Action::Ping } else { Action::Wait }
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
