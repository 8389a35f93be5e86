//! When to ping a node, and when to call it silent. What to do about that is the hub's decision.
//!
//! Pings are few, since thousands of clients send them, and most of all when the network is short of packets.

/// Silence is counted in beats, of which the allowed silence has this many. A process that is paused misses its beats,
/// and so does not blame the node.
pub(crate) const BEATS_PER_SILENCE: u32 = 5;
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
        std::mem::take(&mut self.unanswered_beats) >= BEATS_PER_SILENCE
    }

    /// A beat has passed without a frame. `patience` stretches the quiet before a ping.
    pub(crate) fn handle_beat(&mut self, patience: u32) -> Action {
        self.beats_since_heard += 1;
        self.beats_since_call = self.beats_since_call.saturating_add(1);
        if self.beats_since_call > BEATS_TO_FORGET_CALLS {
            self.owed_replies = 0;
        }
        let quiet_beats = if self.owed_replies > 0 { 1 } else { BEATS_PER_SILENCE };
        if self.unanswered_beats > 0 || self.beats_since_heard >= quiet_beats * patience {
            self.unanswered_beats += 1;
        }
        match self.unanswered_beats {
            1 => Action::Ping,
            beats if beats > 0 && beats.is_multiple_of(BEATS_PER_SILENCE) => Action::Silent(beats / BEATS_PER_SILENCE),
            _ => Action::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Action::{Ping, Silent, Wait};
    use super::*;

    /// What the next ten quiet beats lead to, and which of them.
    fn course(vigil: &mut Vigil) -> Vec<(u32, Action)> {
        (1..=10).map(|beat| (beat, vigil.handle_beat(1))).filter(|(_, action)| *action != Wait).collect()
    }

    #[test]
    fn a_node_that_owes_a_reply_is_pinged_at_once_and_an_idle_one_seldom() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(2);
        assert!(!vigil.handle_frame(1));
        assert_eq!(course(&mut vigil), [(1, Ping), (5, Silent(1)), (10, Silent(2))]);
        assert!(vigil.handle_frame(1));
        assert_eq!(course(&mut vigil), [(5, Ping), (9, Silent(1))]);
    }

    #[test]
    fn patience_puts_off_the_ping() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(1);
        assert_eq!([(); 4].map(|()| vigil.handle_beat(4)), [Wait, Wait, Wait, Ping]);
    }

    #[test]
    fn a_reply_that_never_comes_does_not_keep_pings_frequent() {
        let mut vigil = Vigil::default();
        vigil.handle_calls(1);
        for _ in 0..BEATS_TO_FORGET_CALLS {
            assert_eq!(vigil.handle_beat(1), Ping);
            vigil.handle_frame(0);
        }
        assert_eq!(course(&mut vigil), [(5, Ping), (9, Silent(1))]);
    }
}
