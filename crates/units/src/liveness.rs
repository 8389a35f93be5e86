//! How long a peer has been silent, and what that means.
//!
//! Whoever waits for a peer keeps a [`Liveness`] of it, and acts at one of the degrees of [`Silence`]. The degrees are fixed
//! here together, since each party must give up later than the one whose remedy it waits for.
//!
//! A peer is suspected once its next word is overdue by a margin that covers a lost packet. An idle peer speaks seldom. A busy
//! one may promise to speak often, and is then suspected sooner. Three awkward cases must not pass for a failure:
//!
//! - The peer is at work but can't speak, as in a long turn. Somebody else then [excuses](Liveness::excuse) it.
//! - The observer itself stood still, and perhaps the peer with it.
//! - The peer's machine stalls now and then. Once it has broken a promise, its promises count for nothing for a while.

use std::time::Duration;

use crate::Moment;

/// How often an idle leader writes to its followers. It may leave almost two of these between messages.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// The degrees of a peer's silence, shortest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Silence {
    /// It has missed several heartbeats. A follower is not healthy, and a leader that promised to speak often is replaced.
    Late = 350,
    /// Any leader is replaced, and nothing is planned that needs the peer.
    Suspect = 500,
    /// All its followers have campaigned by now. So a leader that hears no majority for this long resigns.
    Failed = 800,
    /// A replica is out of reach, and an attempt stops waiting for a shard.
    Unreachable = 1000,
    /// Gossip tells the cluster, a move is called off, and a lane's node is not live.
    Down = 2000,
    /// Even a slow disk would have answered, or a slow election ended. Leads and subscribers go elsewhere.
    Stuck = 3000,
    /// Mirrors go elsewhere too, although they must then be copied anew.
    Hopeless = 5000,
    /// A restart takes less, so its replicas are replaced.
    Gone = 10_000,
}

impl Silence {
    /// The time after which this degree is reached.
    pub const fn after(self) -> Duration {
        Duration::from_millis(self as u64)
    }
}

/// An estimate of whether one peer is alive. The default is that of a peer which has never been heard.
#[derive(Clone, Copy, Debug, Default)]
pub struct Liveness {
    heard: Option<Moment>,
    /// Its silence up to then does not count.
    excused: Moment,
    /// Whether its last word promised another within [`Self::PROMISED_GAP`].
    has_promised: bool,
    /// The promises that it makes before this count for nothing.
    doubted_until: Moment,
    looked: Moment,
}

impl Liveness {
    /// The longest silence of a peer that has promised to speak often.
    pub const PROMISED_GAP: Duration = Duration::from_millis(50);

    /// That of a peer which has just been heard.
    pub fn heard_at(now: Moment) -> Self {
        Self { heard: Some(now), ..Self::default() }
    }

    /// The peer has spoken.
    #[inline]
    pub fn hear(&mut self, now: Moment) {
        // A peer that is still in office after a longer silence was silent only to this observer.
        if std::mem::take(&mut self.has_promised)
            && (Silence::Late.after() / 2..Silence::Suspect.after()).contains(&self.silence(now))
        {
            self.doubt_promises(now + Silence::Gone.after());
        }
        self.heard = Some(now);
    }

    /// What the peer has just said promises another word within [`Self::PROMISED_GAP`].
    #[inline]
    pub fn note_promise(&mut self) {
        self.has_promised = true;
    }

    /// The peer is likely to stall `until` then, so it is not held to its promises.
    pub fn doubt_promises(&mut self, until: Moment) {
        self.doubted_until = self.doubted_until.max(until);
    }

    /// The silence so far is not the peer's fault.
    pub fn excuse(&mut self, now: Moment) {
        (self.excused, self.has_promised) = (now, false);
    }

    /// So much of the silence is not the peer's fault, since the observer stood still and asked nothing.
    pub fn excuse_for(&mut self, now: Moment, stall: Duration) {
        self.excused = (self.silent_since() + stall).min(now);
    }

    /// The observer is running. It must look again within a [`HEARTBEAT`] for as long as the peer
    /// [is held to a promise](Self::is_held_to_promise), or the peer is released from that. Returns whether it just was.
    #[inline]
    pub fn look(&mut self, now: Moment) -> bool {
        let has_stalled = now - std::mem::replace(&mut self.looked, now) > 2 * HEARTBEAT;
        has_stalled && std::mem::take(&mut self.has_promised)
    }

    /// When it last spoke.
    pub fn heard(&self) -> Option<Moment> {
        self.heard
    }

    /// Whether the peer itself has spoken so lately. No excuse counts.
    #[inline]
    pub fn was_heard_within(&self, now: Moment, degree: Silence) -> bool {
        self.heard.is_some_and(|heard| now - heard < degree.after())
    }

    /// For how long it has been silent without an excuse.
    #[inline]
    pub fn silence(&self, now: Moment) -> Duration {
        now - self.silent_since()
    }

    /// Whether that silence has reached this degree.
    #[inline]
    pub fn is(&self, now: Moment, degree: Silence) -> bool {
        self.silence(now) >= degree.after()
    }

    /// When the silence will reach this degree.
    #[inline]
    pub fn reaches(&self, degree: Silence) -> Moment {
        self.silent_since() + degree.after()
    }

    /// Whether it has promised to speak soon, and is believed.
    #[inline]
    pub fn is_held_to_promise(&self) -> bool {
        self.has_promised && self.heard >= Some(self.doubted_until)
    }

    /// The degree at which to take the peer for dead.
    #[inline]
    pub fn fatal_degree(&self) -> Silence {
        if self.is_held_to_promise() { Silence::Late } else { Silence::Suspect }
    }

    #[inline]
    fn silent_since(&self) -> Moment {
        self.excused.max(self.heard.unwrap_or_default())
    }
}

// A busy leader has the same margin beyond its longest usual silence as an idle one.
const _: () = assert!(
    Silence::Late as u128 - Liveness::PROMISED_GAP.as_millis() == Silence::Suspect as u128 - 2 * HEARTBEAT.as_millis()
);

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment(0) + Duration::from_millis(ms)
    }

    /// The degree at which a peer is taken for dead, after it has spoken and promised at these times.
    fn after_promises(times: &[u64]) -> Silence {
        let mut liveness = Liveness::default();
        for &ms in times {
            liveness.hear(at(ms));
            liveness.note_promise();
        }
        liveness.fatal_degree()
    }

    #[test]
    fn a_peer_that_has_stalled_is_not_held_to_its_promises_for_a_while() {
        assert_eq!(after_promises(&[0, 50, 150]), Silence::Late);
        assert_eq!(after_promises(&[0, 250, 300]), Silence::Suspect);
        assert_eq!(after_promises(&[0, 250, 10_300]), Silence::Late);
    }

    #[test]
    fn an_excuse_puts_the_verdict_off_but_is_no_word_of_the_peers() {
        let mut liveness = Liveness::heard_at(at(0));
        liveness.note_promise();
        liveness.excuse(at(300));
        assert_eq!(liveness.reaches(liveness.fatal_degree()), at(800));
        assert!(!liveness.was_heard_within(at(600), Silence::Suspect));
    }
}
