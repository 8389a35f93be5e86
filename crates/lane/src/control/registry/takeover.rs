//! Up to format 9, bans, rules, the gate and a backup's kinds were in no log. A change was answered once most of the root shard's
//! members had saved it in their directories. So the registry answers nothing until it has gathered enough of those.

use std::collections::BTreeMap;
use std::time::Duration;

use loom_cluster::{Cursor, Directory, Health, Record};
use loom_gateway::network::control_message::Message;
use loom_replica::Members;
use loom_units::{LaneKey, Moment, NodeId};

use crate::control::Effect;

/// An answer may have megabytes.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(in crate::control) struct Takeover {
    /// Those that have answered, each with whether its disk is known to have lost nothing.
    heard: BTreeMap<NodeId, bool>,
    next_question: Moment,
}

impl Takeover {
    /// The directory has taken in that node's records.
    pub(in crate::control) fn hear(&mut self, node: NodeId, is_whole: bool) {
        *self.heard.entry(node).or_default() |= is_whole;
    }

    /// Returns whether it has heard a majority with whole disks, or else every member that may still have anything.
    pub(super) fn advance(
        &mut self,
        now: Moment,
        members: &Members,
        directory: &Directory,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let is_whole = |node: NodeId| self.heard.get(&node) == Some(&true);
        let is_lost = |node| directory.node(node).is_some_and(|it| it.health == Health::Lost);
        if members.is_quorum(is_whole) || members.voters.iter().all(|&it| self.heard.contains_key(&it) || is_lost(it)) {
            return true;
        }
        if now >= self.next_question {
            self.next_question = now + PAUSE;
            let awaited = members.voters.iter().filter(|&&node| !is_whole(node));
            effects.extend(awaited.map(|&node| Effect::Send(node, LaneKey::FIRST, Message::AskWhatIsKept)));
        }
        false
    }
}

pub(super) fn answer(directory: &Directory, is_whole: bool) -> Message {
    let all = directory.changes_since(Cursor::default()).map(|(_, record)| record);
    let kept = all.filter(|it| matches!(it, Record::Ban(_) | Record::Rule(_) | Record::Gate(_) | Record::Kind(_)));
    Message::Kept { records: kept.collect(), is_whole }
}

#[test]
fn a_member_that_has_lost_its_disk_counts_only_once_all_are_heard() {
    let members = Members { voters: (1..=3).map(NodeId).collect(), ..Members::default() };
    for (answers, suffice) in
        [(&[true][..], false), (&[true, true], true), (&[true, false], false), (&[false, false, true], true)]
    {
        let (mut takeover, mut effects) = (Takeover::default(), Vec::new());
        (1..).zip(answers).for_each(|(node, &is_whole)| takeover.hear(NodeId(node), is_whole));
        assert_eq!(takeover.advance(Moment(0), &members, &Directory::default(), &mut effects), suffice, "{answers:?}");
        assert_eq!(effects.is_empty(), suffice);
    }
}
