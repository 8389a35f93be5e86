//! What an operator decides for the whole cluster: placement rules, and bans. Each is a record of the directory.

use serde::{Deserialize, Serialize};

use crate::{BanRecord, Directory, Place, Record, RuleRecord, Topic};

/// A change that an operator has asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Directive {
    /// Where the contexts of a path or a kind should live.
    Rule {
        /// The path or the kind.
        target: String,
        /// `None` withdraws the rule.
        place: Option<Place>,
    },
    /// A ban, or its end.
    Ban {
        /// As in [`BanRecord`].
        subject: String,
        /// As in [`BanRecord`].
        until_ms: u64,
    },
}

impl Directive {
    /// That of the record which this would replace.
    pub fn topic(&self) -> Topic {
        match self {
            Self::Rule { .. } => Topic::Rules,
            Self::Ban { subject, .. } => Topic::Ban(subject.clone()),
        }
    }

    /// Whether the directory has something else for its subject or target, from after that record had this version.
    pub fn is_overtaken(&self, version: u64, directory: &Directory) -> bool {
        match self {
            Self::Rule { target, place } => {
                directory.rule(target).is_some_and(|it| it.version > version && it.place != *place)
            }
            Self::Ban { subject, until_ms } => {
                directory.ban(subject).is_some_and(|it| it.version > version && it.until_ms != *until_ms)
            }
        }
    }

    /// A record that outranks the one in the directory. By the time, it also outranks an earlier one that has yet to be
    /// heard of, such as that of a call which failed.
    pub(crate) fn record(&self, directory: &Directory, unix_ms: u64) -> Record {
        let after = |version: Option<u64>| version.unwrap_or(0).saturating_add(1).max(unix_ms);
        match self.clone() {
            Self::Rule { target, place } => {
                Record::Rule(RuleRecord { version: after(directory.rule(&target).map(|it| it.version)), target, place })
            }
            Self::Ban { subject, until_ms } => {
                let version = after(directory.ban(&subject).map(|it| it.version));
                Record::Ban(BanRecord { subject: subject.into(), version, until_ms })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use loom_units::Moment;

    use super::*;
    use crate::Cursor;
    use crate::ban::{ENDED_BANS_KEPT, MAX_BANS};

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
}
