//! Every timeout on a call's way, derived from the two that the protocol promises.
//!
//! Each party must give up later than the one that it waits for, or it would repeat work that is still under way. So the
//! timeouts are fixed here together, and their order is asserted.

use std::time::Duration;

/// The timeouts of clients, gateways and shards. Nodes use [`Timeouts::STANDARD`], and the simulator shorter ones too.
///
/// ```
/// let timeouts = loom_protocol::Timeouts::STANDARD;
/// assert!(timeouts.silence() < timeouts.overdue());
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    answer: Duration,
    silence: Duration,
}

impl Timeouts {
    /// Those of `docs/protocol.md`.
    pub const STANDARD: Self = Self::new(Duration::from_secs(5), Duration::from_secs(1));

    /// A running node answers every call within `answer`, and a client leaves a node after so much `silence`.
    ///
    /// # Panics
    /// If the timeouts that follow from these are out of order.
    pub const fn new(answer: Duration, silence: Duration) -> Self {
        let this = Self { answer, silence };
        assert_rising(&[
            Duration::ZERO,
            this.review_period(),
            this.queue_target(),
            this.queue_limit(),
            this.longest_queued(),
            this.gateway_wait(),
            this.http_wait(),
            answer,
            this.overdue(),
            this.forgotten(),
        ]);
        assert_rising(&[this.longest_hold(), this.gateway_wait()]);
        assert_rising(&[silence, this.leader_silence(), this.client_patience(), this.gateway_wait()]);
        assert_rising(&[this.latest_sending().saturating_add(this.queue_limit()), this.gateway_wait()]);
        // A call that a gateway gave up on is declined at its second try, within the promised longest wait.
        assert_rising(&[this.gateway_wait().saturating_add(this.gateway_wait()), this.forgotten()]);
        this
    }

    /// The promise: a running node answers every call within this, if only with a retryable error.
    pub const fn answer(self) -> Duration {
        self.answer
    }

    /// The promise: a client leaves a node that has been silent for this long.
    pub const fn silence(self) -> Duration {
        self.silence
    }

    /// How often windows are worked out while a shard has a queue.
    pub const fn review_period(self) -> Duration {
        per_mille(self.answer, 5)
    }

    /// Windows narrow until a shard's queue holds this much work.
    pub const fn queue_target(self) -> Duration {
        per_mille(self.answer, 10)
    }

    /// A shard declines a call that would have to wait for longer than this.
    pub const fn queue_limit(self) -> Duration {
        per_mille(self.answer, 200)
    }

    /// It also declines a queued call once it has in fact waited for this long since it reached its gateway.
    pub const fn longest_queued(self) -> Duration {
        per_mille(self.answer, 600)
    }

    /// A gateway sends an overloaded shard no call that has waited for longer than this, since the shard gives each call
    /// [some time](Self::queue_limit) in its queue.
    pub const fn latest_sending(self) -> Duration {
        per_mille(self.answer, 550)
    }

    /// A gateway holds a [long tried](Self::long_tried) call of a silent shard for at most this long, rather than refuse it again.
    pub const fn longest_hold(self) -> Duration {
        per_mille(self.answer, 600)
    }

    /// A gateway answers with a retryable error after this long.
    pub const fn gateway_wait(self) -> Duration {
        per_mille(self.answer, 800)
    }

    /// The HTTP server does so after this long, in case the gateway's lane is stuck.
    pub const fn http_wait(self) -> Duration {
        per_mille(self.answer, 960)
    }

    /// A client takes its call for lost after this long, and a shard drops a waiting job that nobody has asked for again.
    pub const fn overdue(self) -> Duration {
        per_mille(self.answer, 1200)
    }

    /// The promise: no wait passes this. Whatever is only counted or timed for a call is forgotten then.
    pub const fn forgotten(self) -> Duration {
        per_mille(self.answer, 2000)
    }

    /// The shortest pause that comes with a call that a shard declines.
    pub fn min_pause(self) -> Duration {
        self.queue_limit() / 4
    }

    /// The longest pause that comes with a declined call.
    pub const fn longest_pause(self) -> Duration {
        self.answer
    }

    /// A call that has been tried for this long has outlasted a usual failover, so its gateway slows its client down.
    pub const fn long_tried(self) -> Duration {
        self.silence
    }

    /// A gateway sends its clients elsewhere after this long without a sign of a shard's leader. An election takes less.
    pub const fn leader_silence(self) -> Duration {
        per_mille(self.silence, 1200)
    }

    /// A client tries another node after retryable errors and nothing else for this long.
    pub const fn client_patience(self) -> Duration {
        per_mille(self.silence, 2000)
    }
}

const fn per_mille(whole: Duration, parts: u64) -> Duration {
    Duration::from_nanos(whole.as_micros() as u64 * parts)
}

const fn assert_rising(mut durations: &[Duration]) {
    while let [shorter, rest @ ..] = durations {
        if let [longer, ..] = rest {
            assert!(shorter.as_nanos() < longer.as_nanos(), "the timeouts are out of order");
        }
        durations = rest;
    }
}

#[test]
#[should_panic = "out of order"]
fn a_client_may_not_outwait_its_gateway() {
    Timeouts::new(Duration::from_secs(1), Duration::from_secs(1));
}
