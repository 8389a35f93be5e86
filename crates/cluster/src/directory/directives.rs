//! The part of a directory that caches the root shard's [directives](Directive).

use super::{Cursor, Directory, Importance, Key};
use crate::{Directive, MAX_BANS, MAX_RULES, Record, Topic};

impl Directory {
    /// That of a topic which has only one.
    pub fn directive(&self, topic: &Topic) -> Option<Directive> {
        match topic {
            Topic::Rule(target) => self.rule(target).cloned().map(Directive::Rule),
            Topic::Ban(subject) => self.ban(subject).cloned().map(Directive::Ban),
            Topic::Gate => self.gate.map(|(gate, _)| Directive::Gate(gate)),
            _ => None,
        }
    }

    /// The same as [`Self::changes_since`], for directives alone.
    pub fn directives_since(&self, cursor: Cursor) -> impl Iterator<Item = (Cursor, Directive)> {
        self.changes.range(Cursor(cursor.0 + 1)..).filter_map(|(&changed, key)| {
            let directive = match key {
                Key::Rule(target) => Directive::Rule(self.rule(target)?.clone()),
                Key::Ban(subject) => Directive::Ban(self.ban(subject)?.clone()),
                Key::Gate => Directive::Gate(self.gate()),
                _ => return None,
            };
            Some((changed, directive))
        })
    }

    /// Makes room once there are many bans, or many rules. Until then no clock, however wrong, can cost one. Returns those that
    /// have gone.
    pub fn forget_old_directives(&mut self, unix_ms: u64) -> Vec<Directive> {
        let mut forgotten = Vec::new();
        if self.rules.len() > MAX_RULES {
            let old = self.rules.extract_if(.., |_, (rule, _)| Directive::Rule(rule.clone()).has_long_ended(unix_ms));
            forgotten.extend(old.map(|(_, (rule, changed))| (Directive::Rule(rule), changed)));
        }
        if self.bans.len() > MAX_BANS / 2 {
            let old = self.bans.extract_if(.., |_, (ban, _)| Directive::Ban(ban.clone()).has_long_ended(unix_ms));
            forgotten.extend(old.map(|(_, (ban, changed))| (Directive::Ban(ban), changed)));
        }
        forgotten.iter().for_each(|(_, changed)| _ = self.changes.remove(changed));
        forgotten.into_iter().map(|(directive, _)| directive).collect()
    }

    /// The topic of a ban or a rule, if the directory has a newer one.
    pub(crate) fn topic_if_outdated(&self, record: &Record) -> Option<Topic> {
        match record {
            Record::Rule(rule) if self.rule(&rule.target)?.rank() > rule.rank() => {
                Some(Topic::Rule(rule.target.clone()))
            }
            Record::Ban(ban) if self.ban(&ban.subject)?.rank() > ban.rank() => {
                Some(Topic::Ban(ban.subject.to_string()))
            }
            _ => None,
        }
    }

    /// Tells of the directive of this topic once more, since somebody has an older one. That may be a node which was away for
    /// long, among others which have forgotten the newer one, and would keep what it brings back.
    pub(crate) fn restate(&mut self, topic: &Topic) {
        let (key, changed) = match topic {
            Topic::Rule(target) if let Some((_, changed)) = self.rules.get_mut(target) => {
                (Key::Rule(target.clone()), changed)
            }
            Topic::Ban(subject) if let Some((ban, changed)) = self.bans.get_mut(&**subject) => {
                (Key::Ban(ban.subject.clone()), changed)
            }
            _ => return,
        };
        let previous = std::mem::replace(changed, Cursor(self.cursor.0 + 1));
        self.log_change(key, Some(previous), Importance::News);
    }
}

impl Topic {
    /// What the directory has of it.
    pub fn records(&self, directory: &Directory) -> Vec<Record> {
        match self {
            Self::Rules => directory.rules().filter(|rule| rule.place.is_some()).cloned().map(Record::Rule).collect(),
            Self::Bans => directory.bans().cloned().map(Record::Ban).collect(),
            Self::Rule(_) | Self::Ban(_) | Self::Gate => Vec::from_iter(directory.directive(self).map(Record::from)),
            Self::Schemas => {
                let all = directory.changes_since(Cursor::default()).map(|(_, record)| record);
                all.filter(|record| matches!(record, Record::Kind(_) | Record::Build(_) | Record::Node(_))).collect()
            }
            &Self::Node(id) => Vec::from_iter(directory.node(id).cloned().map(Record::Node)),
        }
    }
}
