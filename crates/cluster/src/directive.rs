//! What an operator decides for the whole cluster. The root shard's log has these records, and directories are their caches.

use serde::{Deserialize, Serialize};

use crate::ban::ENDED_BANS_KEPT;
use crate::{BanRecord, GateRecord, Record, RuleRecord, Topic};

/// The latest decision about one target, about one subject, or about the gate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Where the contexts of a path or a kind should live.
    Rule(RuleRecord),
    /// A ban, or its end.
    Ban(BanRecord),
    /// Whom the cluster serves.
    Gate(GateRecord),
}

impl Directive {
    /// `None` for any other kind of record.
    pub fn of(record: Record) -> Option<Self> {
        match record {
            Record::Rule(rule) => Some(Self::Rule(rule)),
            Record::Ban(ban) => Some(Self::Ban(ban)),
            Record::Gate(gate) => Some(Self::Gate(gate)),
            _ => None,
        }
    }

    /// Its row in the root shard's table.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a directive always encodes")
    }

    /// Reads such a row.
    pub fn decode(row: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(row)
    }

    /// What it is about. That has no other record.
    pub fn topic(&self) -> Topic {
        match self {
            Self::Rule(rule) => Topic::Rule(rule.target.clone()),
            Self::Ban(ban) => Topic::Ban(ban.subject.to_string()),
            Self::Gate(_) => Topic::Gate,
        }
    }

    /// Higher than that of the directive which it has replaced.
    pub fn version(&self) -> u64 {
        match self {
            Self::Rule(RuleRecord { version, .. })
            | Self::Ban(BanRecord { version, .. })
            | Self::Gate(GateRecord { version, .. }) => *version,
        }
    }

    /// Whether a directory prefers it to another of its topic.
    pub fn outranks(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Rule(own), Self::Rule(other)) => own.rank() > other.rank(),
            (Self::Ban(own), Self::Ban(other)) => own.rank() > other.rank(),
            (Self::Gate(own), Self::Gate(other)) => own > other,
            _ => unreachable!("only directives of one topic are compared"),
        }
    }

    /// Whether it has no effect, and was made so long ago that a directory which needs room may forget it.
    pub fn has_long_ended(&self, unix_ms: u64) -> bool {
        let has_ended = match self {
            Self::Rule(rule) => rule.place.is_none(),
            Self::Ban(ban) => ban.until_ms <= unix_ms,
            Self::Gate(_) => false,
        };
        has_ended && self.version() <= unix_ms.saturating_sub(ENDED_BANS_KEPT.as_millis() as u64)
    }
}

impl From<Directive> for Record {
    fn from(directive: Directive) -> Self {
        match directive {
            Directive::Rule(rule) => Self::Rule(rule),
            Directive::Ban(ban) => Self::Ban(ban),
            Directive::Gate(gate) => Self::Gate(gate),
        }
    }
}

#[cfg(test)]
mod tests {
    use loom_units::Moment;

    use super::*;
    use crate::ban::MAX_BANS;
    use crate::{Cursor, Directory, Place};

    #[test]
    fn only_bans_that_have_long_ended_are_forgotten_and_only_to_make_room() {
        let (mut directory, now) = (Directory::default(), 2 * ENDED_BANS_KEPT.as_millis() as u64);
        let add = |directory: &mut Directory, subject: &str, version, until_ms| {
            directory.merge(Moment(0), Record::Ban(BanRecord { subject: subject.into(), version, until_ms }))
        };
        for (subject, version, until_ms) in [("lasting", 1, now + 1), ("lately lifted", now - 1, 0), ("over", 1, 2)] {
            add(&mut directory, subject, version, until_ms);
        }
        directory.forget_old_directives(now);
        assert_eq!(directory.bans().len(), 3);
        (0..MAX_BANS / 2).for_each(|number| _ = add(&mut directory, &number.to_string(), 1, 0));
        directory.forget_old_directives(now);
        assert_eq!(directory.bans().map(|ban| &*ban.subject).collect::<Vec<_>>(), ["lasting", "lately lifted"]);
        assert_eq!(directory.changes_since(Cursor::default()).count(), 2);
        assert!(!add(&mut directory, "lately lifted", 1, u64::MAX));
    }

    #[test]
    fn so_are_rules_that_were_removed_long_ago() {
        let (mut directory, now) = (Directory::default(), 2 * ENDED_BANS_KEPT.as_millis() as u64);
        let add = |directory: &mut Directory, target: &str, version, place| {
            directory.merge(Moment(0), Record::Rule(RuleRecord { target: target.into(), version, place }));
        };
        for (target, version, place) in
            [("lasting", 1, Some(Place::Apart)), ("lately removed", now - 1, None), ("over", 1, None)]
        {
            add(&mut directory, target, version, place);
        }
        directory.forget_old_directives(now);
        assert_eq!(directory.rules().count(), 3);
        (0..crate::MAX_RULES).for_each(|number| add(&mut directory, &number.to_string(), 1, None));
        directory.forget_old_directives(now);
        assert_eq!(Vec::from_iter(directory.rules().map(|rule| &rule.target)), ["lasting", "lately removed"]);
        assert_eq!(directory.changes_since(Cursor::default()).count(), 2);
    }

    #[test]
    fn the_format_is_pinned() {
        let cases: [(Directive, &[u8]); _] = [
            (Directive::Rule(RuleRecord { target: "t".into(), version: 2, place: None }), &[0, 1, b't', 2, 0]),
            (Directive::Ban(BanRecord { subject: "s".into(), version: 2, until_ms: 3 }), &[1, 1, b's', 2, 3]),
            (Directive::Gate(GateRecord { version: 2, is_restoring: true, ..Default::default() }), &[2, 2, 1, 0]),
        ];
        for (directive, bytes) in cases {
            assert_eq!(directive.encode(), bytes, "{directive:?}");
        }
    }
}
