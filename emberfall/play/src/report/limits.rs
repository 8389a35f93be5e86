//! Whether the runner was the limit, and for want of what. A run in which it was says little about the cluster.

use serde::Serialize;

use crate::measure::{Effort, Traffic};

/// A thread that works this share of the time has none to spare.
const FULL_THREAD: f64 = 0.95;
/// A thread that was late is taken to have lacked time if it worked this share of the second.
const BUSY_THREAD: f64 = 0.8;
/// A thread that is kept from running for this share of the time is starved.
const STARVED_THREAD: f64 = 0.25;
const FULL_LINK: f64 = 0.85;
/// A network loses packets if TCP repeats this share of its segments, and more than the few that a dead node explains.
const LOSSY_NETWORK: f64 = 0.02;
const FEW_SEGMENTS: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cause {
    /// A load thread had no time to spare.
    Cpu,
    /// A load thread was kept from running.
    Machine,
    Network,
}

#[derive(Serialize)]
pub(super) struct Limit {
    pub cause: Cause,
    pub seconds: Vec<usize>,
    /// What was seen, and what to do, for people.
    pub explanation: String,
}

impl Cause {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Cpu => "CPU",
            Self::Machine => "machine",
            Self::Network => "network",
        }
    }

    fn of(effort: Effort, traffic: Traffic, has_lagged: bool) -> Option<Self> {
        let is_lossy = traffic.segments_repeated > FEW_SEGMENTS
            && traffic.segments_repeated as f64 > LOSSY_NETWORK * traffic.segments as f64;
        if effort.working >= if has_lagged { BUSY_THREAD } else { FULL_THREAD } {
            Some(Self::Cpu)
        } else if has_lagged || effort.kept_waiting >= STARVED_THREAD {
            Some(Self::Machine)
        } else if traffic.share_of_link >= FULL_LINK || is_lossy {
            Some(Self::Network)
        } else {
            None
        }
    }
}

/// From the figures for each of the run's `seconds`, and those in which events were sent late.
pub(super) fn find(seconds: usize, efforts: &[Effort], traffic: &[Traffic], lagged: &[usize]) -> Vec<Limit> {
    let effort_in = |second: usize| efforts.get(second).copied().unwrap_or_default();
    let traffic_in = |second: usize| traffic.get(second).copied().unwrap_or_default();
    let mut limits = Vec::new();
    for cause in [Cause::Cpu, Cause::Machine, Cause::Network] {
        let applies =
            |&second: &usize| Cause::of(effort_in(second), traffic_in(second), lagged.contains(&second)) == Some(cause);
        let seconds = Vec::from_iter((0..seconds).filter(applies));
        let most = |figure: &dyn Fn(usize) -> f64| seconds.iter().copied().map(figure).fold(0.0, f64::max);
        let explanation = match cause {
            Cause::Cpu => format!(
                "a load thread worked up to {:.0}% of the time; give the runner more threads or more machines",
                most(&|second| 100.0 * effort_in(second).working.min(1.0))
            ),
            Cause::Machine => format!(
                "a load thread was kept from running for up to {:.0}% of a second; give the runner free cores of its own",
                most(&|second| 100.0 * effort_in(second).kept_waiting.min(1.0))
            ),
            Cause::Network => format!(
                "the load machine moved up to {:.0} Mbit/s one way, and TCP repeated up to {:.0} segments a second; \
                 split the run over more machines",
                most(&|second| traffic_in(second).mbit_per_s),
                most(&|second| traffic_in(second).segments_repeated as f64)
            ),
        };
        if !seconds.is_empty() {
            limits.push(Limit { cause, seconds, explanation });
        }
    }
    limits
}

#[test]
fn each_second_is_put_down_to_what_was_short() {
    let effort = |working, kept_waiting| Effort { working, kept_waiting };
    let efforts = [effort(0.85, 0.0), effort(0.85, 0.0), effort(0.99, 0.0), effort(0.2, 0.05), effort(0.4, 0.5)];
    let mut traffic = [Traffic { segments: 10_000, segments_repeated: 50, ..Traffic::default() }; 8];
    traffic[5].share_of_link = 0.9;
    traffic[6].segments_repeated = 500;
    let found = find(8, &efforts, &traffic, &[1, 3]).into_iter().map(|limit| (limit.cause, limit.seconds));
    let expected = [(Cause::Cpu, vec![1, 2]), (Cause::Machine, vec![3, 4]), (Cause::Network, vec![5, 6])];
    assert_eq!(Vec::from_iter(found), expected);
}
