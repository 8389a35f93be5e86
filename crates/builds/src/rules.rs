//! The access rules of this build that a later one has changed.
//!
//! A node can't run another build's code. So while a later build is running, it lets no player in by such a rule alone.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::schema::{Build, Kind, Rule};
use loom_protocol::{Call, CallError, ErrorCode, Path};

use super::findable::{FIND, HERE};
use super::kind_of;

/// The rules that may let in somebody whom a later build keeps out, by kind.
#[derive(Clone, Default, PartialEq)]
pub struct OutdatedRules(BTreeMap<String, Outdated>);

#[derive(Clone, Default, PartialEq)]
struct Outdated {
    subscribe: bool,
    mirror: bool,
    find: bool,
    groups: bool,
    events: BTreeSet<String>,
}

impl OutdatedRules {
    pub(super) fn of<'a>(own: &Build, later: impl Iterator<Item = &'a Kind>) -> Self {
        let mut all = BTreeMap::<_, Outdated>::new();
        for (name, own, later) in later.filter_map(|it| Some((&it.name, &own.kind(&it.name)?.rules, &it.rules))) {
            let differ = |own: Option<Rule>, later: Option<Rule>| {
                own.zip(later).is_some_and(|(own, later)| later.may_refuse_more_than(own))
            };
            let outdated = all.entry(name.clone()).or_default();
            outdated.subscribe |= differ(own.subscribe, later.subscribe);
            outdated.mirror |= differ(own.mirror, later.mirror);
            outdated.find |= differ(own.find, later.find);
            outdated.groups |= own.groups.iter().any(|(key, &rule)| differ(Some(rule), later.groups.get(key).copied()));
            let events = own.events.iter().filter(|&(event, &rule)| differ(Some(rule), later.of_event(event)));
            outdated.events.extend(events.map(|(event, _)| event.clone()));
        }
        all.retain(|_, outdated| *outdated != Outdated::default());
        Self(all)
    }

    /// What a player is told whom only such a rule would let in.
    pub fn error() -> CallError {
        let why = "a deploy has changed who may do that, and this node has the earlier build";
        CallError { after_ms: Some(super::COME_BACK_AFTER_MS), ..CallError::new(ErrorCode::Unavailable, why) }
    }

    /// Whether the rule for subscribing to this context is among them.
    pub fn cover_subscription(&self, context: &Path) -> bool {
        self.0.get(kind_of(context)).is_some_and(|it| it.subscribe)
    }

    pub fn cover_mirror(&self, kind: &str) -> bool {
        self.0.get(kind).is_some_and(|it| it.mirror)
    }

    pub fn cover_groups(&self, kind: &str) -> bool {
        self.0.get(kind).is_some_and(|it| it.groups)
    }

    #[inline]
    pub(super) fn cover_call(&self, call: &Call) -> bool {
        !self.0.is_empty() && self.seek_call(call)
    }

    #[cold]
    fn seek_call(&self, call: &Call) -> bool {
        #[derive(serde::Deserialize)]
        struct Wanted {
            kind: String,
        }
        let is_sought = |kind: &String| call.args.to_value::<Wanted>().ok().is_none_or(|wanted| wanted.kind == *kind);
        let of_target = self.0.get(kind_of(&call.to));
        match call.event.as_str() {
            FIND => self.0.iter().any(|(kind, it)| it.find && is_sought(kind)),
            HERE => of_target.is_some_and(|it| it.find),
            event => of_target.is_some_and(|it| it.events.contains(event)),
        }
    }
}
