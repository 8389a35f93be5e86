//! Bounds the dials that go unanswered, however many nodes a lane has packets for.
//!
//! A dial takes half a dozen packets, and a node may write to hundreds of others. When a full network has broken all those links,
//! dialling them again at once would keep it full. Replicas and gossip need only a few links, and don't wait here.

use std::time::Duration;

use foldhash::HashMap;
use loom_units::{HEARTBEAT, Moment, Ration, Try};

use crate::inbox::Channel;

const DIALS_IN_A_BURST: u32 = 16;
const DIAL_PRICE: Duration = Duration::from_millis(500);
/// A link that is made within a [`HEARTBEAT`] allows so many more dials of each kind. So the dials of living nodes go at the
/// network's pace, even if they come mixed with as many of dead ones.
const EARNED_BY_A_PROMPT_LINK: u32 = 2;
/// Packets wait for a dial to begin about as long as for one to fail. Their senders repeat what still matters.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct DialBudget {
    ration: Ration<Channel>,
    /// Since when each has waited in the ration.
    waiting: HashMap<Channel, Moment>,
    /// When each dial that is under way was to send its first packet, and what it has paid.
    begun: HashMap<Channel, (Moment, Option<Try>)>,
}

/// How a dial has ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Linked,
    /// It was refused, or had become needless.
    Settled,
    Unanswered,
}

impl DialBudget {
    pub(super) fn new() -> Self {
        Self {
            ration: Ration::new(DIALS_IN_A_BURST, DIAL_PRICE),
            waiting: HashMap::default(),
            begun: HashMap::default(),
        }
    }

    pub(super) fn request(&mut self, now: Moment, channel: Channel, kind: Try) {
        self.waiting.entry(channel).or_insert(now);
        self.ration.request(channel, kind);
    }

    pub(super) fn withdraw(&mut self, channel: Channel) {
        self.waiting.remove(&channel);
        self.ration.withdraw(channel);
    }

    /// The next that may be dialled. [`Self::note_start`] must follow.
    pub(super) fn grant(&mut self, now: Moment) -> Option<(Channel, Try)> {
        self.ration.grant(now).inspect(|(channel, _)| _ = self.waiting.remove(channel))
    }

    pub(super) fn note_start(&mut self, at: Moment, channel: Channel, paid_as: Option<Try>) {
        self.withdraw(channel);
        assert!(self.begun.insert(channel, (at, paid_as)).is_none(), "a peer has one dial at a time");
    }

    pub(super) fn note_end(&mut self, now: Moment, channel: Channel, ending: Ending) {
        let (began, paid_as) = self.begun.remove(&channel).expect("a dial ends once");
        if let Some(kind) = paid_as.filter(|_| ending != Ending::Unanswered) {
            self.ration.refund(kind, 1);
        }
        if ending == Ending::Linked && now - began < HEARTBEAT {
            self.ration.refund(Try::First, EARNED_BY_A_PROMPT_LINK);
            self.ration.refund(Try::Further, EARNED_BY_A_PROMPT_LINK);
        }
    }

    pub(super) fn is_dialling(&self, channel: Channel) -> bool {
        self.begun.contains_key(&channel)
    }

    pub(super) fn is_waiting(&self, channel: Channel) -> bool {
        self.waiting.contains_key(&channel)
    }

    /// Withdraws those that have waited too long.
    pub(super) fn take_overdue(&mut self, now: Moment) -> Vec<Channel> {
        let overdue = self.waiting.iter().filter(|&(_, &since)| now - since > PATIENCE);
        let overdue: Vec<_> = overdue.map(|(&channel, _)| channel).collect();
        overdue.iter().for_each(|&channel| self.withdraw(channel));
        overdue
    }

    pub(super) fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// When [`Self::grant`] next has a dial.
    pub(super) fn deadline(&self) -> Moment {
        self.ration.deadline()
    }
}

#[cfg(test)]
mod tests {
    use loom_units::NodeId;

    use super::*;

    const START: Moment = Moment(1 << 40);
    const STEP: Duration = Duration::from_millis(5);

    fn channel(node: u64) -> Channel {
        Channel { peer: NodeId(node), lane: None }
    }

    /// Wants links to 800 nodes throughout. Those that live answer after a step. Returns the dials and the links that were made.
    fn dial_for(span: Duration, lives: impl Fn(u64) -> bool) -> (usize, usize) {
        let (mut budget, mut open, mut dials, mut links) = (DialBudget::new(), Vec::new(), 0, 0);
        (0..800).for_each(|node| budget.request(START, channel(node), Try::First));
        for step in 0..span.div_duration_f32(STEP) as u32 {
            let now = START + STEP * step;
            for (_, channel) in open.extract_if(.., |(ends, _): &mut (Moment, Channel)| *ends <= now) {
                if lives(channel.peer.0) {
                    budget.note_end(now, channel, Ending::Linked);
                    links += 1;
                } else {
                    budget.note_end(now, channel, Ending::Unanswered);
                    budget.request(now, channel, Try::Further);
                }
            }
            while let Some((channel, kind)) = budget.grant(now) {
                budget.note_start(now, channel, Some(kind));
                open.push((now + if lives(channel.peer.0) { STEP } else { STEP * 300 }, channel));
                dials += 1;
            }
        }
        (dials, links)
    }

    #[test]
    fn a_lane_that_hears_nobody_makes_four_dials_a_second() {
        let (dials, _) = dial_for(Duration::from_secs(60), |_| false);
        assert!((4 * 58..=4 * 60 + 2 * DIALS_IN_A_BURST as usize).contains(&dials), "{dials}");
    }

    #[test]
    fn dead_nodes_do_not_hold_up_the_links_to_living_ones() {
        for one_dead_in in [2, 3, 800] {
            let lives = |node: u64| !node.is_multiple_of(one_dead_in);
            let living = (0..800).filter(|&node| lives(node)).count();
            assert_eq!(dial_for(Duration::from_millis(300), lives).1, living);
        }
    }

    #[test]
    fn a_dial_that_has_waited_too_long_is_not_made() {
        let mut budget = DialBudget::new();
        budget.request(START, channel(1), Try::First);
        budget.request(START + PATIENCE, channel(1), Try::First);
        budget.request(START + PATIENCE, channel(2), Try::First);
        assert_eq!(budget.take_overdue(START + PATIENCE + STEP), [channel(1)]);
        let granted = std::iter::from_fn(|| budget.grant(START + PATIENCE + STEP));
        assert_eq!(Vec::from_iter(granted), [(channel(2), Try::First)]);
    }
}
