//! A build's access rules, as far as another build can know them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Stands for the source of one rule.
///
/// ```
/// use loom_protocol::schema::Rule;
///
/// assert!(Rule::of("caller.is_target()").may_refuse_more_than(Rule::of("true")));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule(u32);

/// The rules of one kind of context. Earlier releases recorded none.
///
/// ```
/// assert!(loom_protocol::schema::Rules::default().events.is_empty());
/// ```
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rules {
    /// Who may subscribe.
    pub subscribe: Option<Rule>,
    /// Who may mirror, by the rule or by a seat.
    pub mirror: Option<Rule>,
    /// Who may find one by its name.
    pub find: Option<Rule>,
    /// Who may send each event, by its `allow` and its `guard`.
    pub events: BTreeMap<String, Rule>,
    /// The functions of groups: that of `viewers`, that of `groups`, and that of each `visible.FIELD`.
    pub groups: BTreeMap<String, Rule>,
}

impl Rule {
    /// The rule with this source. White space does not count, since compilers differ in how they print it.
    pub fn of(source: &str) -> Self {
        Self(loom_units::stable_hash(String::from_iter(source.split_whitespace()).as_bytes()) as u32)
    }

    /// Whether it may keep out somebody whom `other` lets in.
    pub fn may_refuse_more_than(self, other: Self) -> bool {
        self != other && self != Self::of("true") && other != Self::of("false")
    }
}

impl Rules {
    /// Who may send an event, if any rules are recorded. Nobody may send one that the kind lacks.
    pub fn of_event(&self, event: &str) -> Option<Rule> {
        self.events.get(event).copied().or_else(|| (!self.is_empty()).then(|| Rule::of("false")))
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
