//! The root shard's leader decides all bans and rules, and the gate. Each is a row of a table in that shard's log.
//!
//! A change names the version that it replaces, and is made only if the row still has that. Nothing is answered or gossiped before
//! it has committed. A row is never removed, so nothing that it has outranked can come back.
//!
//! Directories are caches of the table. The leader keeps them in step with it:
//!
//! | its directory has | the leader |
//! | --- | --- |
//! | less than the row | publishes the row. An earlier leader may have stopped before it could, or a node may have brought an old record back |
//! | more than the row | logs that. It is from an earlier release, or from a commit that a fork's disks lack or an operator has given up |

mod takeover;

use std::collections::VecDeque;
use std::time::Duration;

use loom_cluster::{Cursor, Directive, Directory, Membership, Record, Topic};
use loom_engine::{RegistryHead, RegistryPart, RegistryTable};
use loom_gateway::network::control_message::{Errand, Row, TaskId};
use loom_gateway::network::packet::Peer;
use loom_units::{HashSet, LaneKey, Moment, NodeId, Now, ShardId, Term, stable_hash};
pub(super) use takeover::Takeover;

use super::Effect;
use crate::Lane;
use crate::hosted_shard::{HostedShard, Leading};

/// So many rows are published, or compared with the directory, in one turn.
const ROWS_PER_TURN: usize = 512;
/// How often it looks whether what it waits for has come.
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// An answer waits for its commit for as long as an operator's request may.
const COMMIT_LIMIT: Duration = Duration::from_secs(4);

/// It lasts for one term.
pub(super) struct Registry {
    term: Term,
    /// The rows, uncommitted ones too, apart from some that have long ended.
    rows: Directory,
    /// The hashes of the keys of those. They are read from the disk if they are needed.
    archived: HashSet<u64>,
    /// The pages that have yet to be read. One is read in each turn.
    unread: Vec<RegistryPart>,
    /// Each with the batch that must have committed first.
    unpublished: VecDeque<(u64, Directive)>,
    /// How far the directory's changes have been compared with the rows, and its count of them once all had been.
    compared: (Cursor, Option<u64>),
    pub(super) takeover: Option<Takeover>,
}

/// This is a disk format.
fn key_of(topic: &Topic) -> Option<Vec<u8>> {
    match topic {
        Topic::Rule(target) => Some([b"r", target.as_bytes()].concat()),
        Topic::Ban(subject) => Some([b"b", subject.as_bytes()].concat()),
        Topic::Gate => Some(b"g".into()),
        _ => None,
    }
}

fn key_of_row(row: &Directive) -> Vec<u8> {
    key_of(&row.topic()).expect("a directive's topic has one row")
}

fn decode(row: &[u8], table: &mut RegistryTable<'_>) -> Option<Directive> {
    Directive::decode(row).inspect_err(|_| table.note_damage()).ok()
}

impl Registry {
    fn open(leading: &mut Leading) -> Self {
        let RegistryHead { parts, is_complete } = leading.engine.registry().head();
        let (rows, archived, unpublished, compared) = Default::default();
        let takeover = (!is_complete).then(Takeover::default);
        Self { term: leading.term, rows, archived, unread: parts, unpublished, compared, takeover }
    }

    fn row(&self, topic: &Topic, table: &mut RegistryTable<'_>) -> Option<Directive> {
        self.rows.directive(topic).or_else(|| {
            let key = key_of(topic).filter(|key| self.archived.contains(&stable_hash(key)))?;
            decode(table.read(RegistryPart::of(&key)).get(&key)?, table)
        })
    }

    fn write(&mut self, row: Directive, leading: &mut Leading) {
        self.rows.merge(Moment::default(), row.clone().into());
        leading.engine.registry().write(&key_of_row(&row), &row.encode());
        self.unpublished.push_back((leading.ask_for_commit(), row));
    }

    /// Drops rows from memory as a directory would, but only if the disk has them all.
    pub(super) fn archive(&mut self, unix_ms: u64) {
        if self.unpublished.is_empty() {
            let forgotten = self.rows.forget_old_directives(unix_ms);
            self.archived.extend(forgotten.iter().map(|row| stable_hash(&key_of_row(row))));
        }
    }

    fn load(&mut self, part: RegistryPart, unix_ms: u64, table: &mut RegistryTable<'_>) {
        for row in table.read(part).scan(&[]).filter_map(|(_, row)| decode(row, table)) {
            self.rows.merge(Moment::default(), row.into());
        }
        self.archive(unix_ms);
        if self.unread.is_empty() {
            // Directories that have made room must not be filled again.
            let is_wanted = |row: &Directive| self.archived.is_empty() || !row.has_long_ended(unix_ms);
            let rows = self.rows.directives_since(Cursor::default()).map(|(_, row)| row).filter(is_wanted);
            self.unpublished.extend(rows.map(|row| (0, row)));
        }
    }

    /// Does a turn's share of keeping the rows and the directory in step. Returns whether more can be done at once.
    fn advance(&mut self, now: Now, leading: &mut Leading, membership: &mut Membership) -> bool {
        if let Some(part) = self.unread.pop() {
            self.load(part, now.unix_ms, &mut leading.engine.registry());
            return true;
        }
        let is_committed = |&mut (batch, _): &mut (u64, Directive)| batch <= leading.committed;
        let committed = std::iter::from_fn(|| self.unpublished.pop_front_if(is_committed)).take(ROWS_PER_TURN);
        let published = committed.map(|(_, row)| membership.handle_record(now.moment, row.into())).count();
        let directory = membership.directory();
        if self.has_compared(directory) {
            return published > 0;
        }
        let mut changes = directory.directives_since(self.compared.0);
        for (cursor, cached) in changes.by_ref().take(ROWS_PER_TURN) {
            match self.row(&cached.topic(), &mut leading.engine.registry()) {
                Some(row) if row == cached => {}
                Some(row) if row.outranks(&cached) => self.unpublished.push_back((leading.ask_for_commit(), row)),
                _ if leading.engine.registry().has_room() => self.write(cached, leading),
                _ => return false,
            }
            self.compared.0 = cursor;
        }
        if changes.next().is_none() {
            self.compared = (directory.cursor(), Some(directory.directive_changes()));
        }
        true
    }

    fn has_compared(&self, directory: &Directory) -> bool {
        self.compared.1 == Some(directory.directive_changes())
    }

    /// The records that the errand asks for, after its changes. `None` if it must be sent again.
    fn run(&mut self, errand: Errand, leading: &mut Leading, directory: &Directory) -> Option<Vec<Record>> {
        let is_ready = self.takeover.is_none() && self.compared.1.is_some();
        if !is_ready || errand.writes() && !leading.engine.registry().has_room() {
            return None;
        }
        let Errand { changes, replaces, kinds, topics } = errand;
        for change in changes {
            let row = self.row(&change.topic(), &mut leading.engine.registry());
            if row.is_none_or(|row| row.version() <= replaces && change.outranks(&row)) {
                self.write(change, leading);
            }
        }
        let kinds = kinds.iter().filter_map(|json| serde_json::from_str(json).ok());
        kinds.for_each(|kind| leading.engine.remember_kind(&kind));
        let records = topics.iter().flat_map(|topic| match topic {
            Topic::Rule(_) | Topic::Ban(_) | Topic::Gate => {
                Vec::from_iter(self.row(topic, &mut leading.engine.registry()).map(Record::from))
            }
            Topic::Rules | Topic::Bans => topic.records(&self.rows),
            Topic::Schemas | Topic::Node(_) => topic.records(directory),
        });
        Some(records.collect())
    }
}

impl Lane {
    /// Returns when to call again.
    pub(super) fn advance_registry(&mut self, now: Moment) -> Moment {
        let control = &mut self.control;
        let root = control.directory().root_shard().and_then(|root| self.hosted.get_mut(&root));
        let Some(HostedShard { replica, leading: Some(leading), .. }) = root else {
            control.registry = None;
            return Moment::NEVER;
        };
        control.registry.take_if(|registry| registry.term != leading.term);
        let registry = control.registry.get_or_insert_with(|| Registry::open(leading));
        let time = Now { moment: now, unix_ms: self.clocks.for_clients(now) };
        if registry.advance(time, leading, &mut control.membership) {
            return now;
        }
        let has_compared = registry.has_compared(control.membership.directory());
        if let Some(takeover) = &mut registry.takeover
            && takeover.advance(now, replica.members(), control.membership.directory(), &mut control.effects)
            && has_compared
        {
            leading.engine.registry().mark_complete();
            registry.takeover = None;
            return now;
        }
        let is_idle = has_compared && registry.unpublished.is_empty() && registry.takeover.is_none();
        if is_idle { Moment::NEVER } else { now + LOOK_INTERVAL }
    }

    /// Only the shard's leader answers, once its next batch has committed. Other shards than the root have no registry, so their
    /// leaders can only tell what their directories have.
    pub(super) fn handle_errand(
        &mut self,
        now: Moment,
        asker: (Peer, TaskId),
        (step, shard): (u32, ShardId),
        errand: Errand,
    ) {
        self.advance_registry(now);
        let (control, leading) = (&mut self.control, self.hosted.get_mut(&shard).and_then(|it| it.leading.as_mut()));
        let directory = control.membership.directory();
        let records = match leading.filter(|_| control.membership.is_settled()) {
            None => None,
            Some(leading) if directory.root_shard() == Some(shard) => {
                control.registry.as_mut().and_then(|registry| registry.run(errand, leading, directory))
            }
            Some(_) => Some(errand.topics.iter().flat_map(|topic| topic.records(directory)).collect()),
        };
        if let Some(records) = records {
            self.send_once_confirmed_by(now + COMMIT_LIMIT, asker, [(Some(shard), Row::Told { step, shard, records })]);
        }
    }

    /// Tells the root shard's leader what this node's directory has kept, for its [`Takeover`].
    pub(super) fn tell_what_is_kept(&mut self, leader: NodeId) {
        let control = &mut self.control;
        let root = control.directory().root_shard().and_then(|root| self.hosted.get(&root));
        let is_whole = control.began_with_directory && root.is_some_and(|it| it.replica.members_if_trusted().is_some());
        let message = takeover::answer(control.directory(), is_whole);
        control.effects.push(Effect::Send(leader, LaneKey::FIRST, message));
    }
}
