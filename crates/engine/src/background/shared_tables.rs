//! Brings each revision of the shared tables from the root to every shard, and then has it take effect.
//!
//! Every shard keeps asking the owner of `/`, and fetches a new revision a piece at a time. The revision takes effect once all the
//! shards that have asked lately have it. That is only to spare events a wait. What makes it right is that the
//! [floor](crate::state::shared) goes with every message between shards, as the clock does.
//!
//! The root gives up on a shard that does not ask, and can't tell it so. So a shard that has not been asking, since its leader is new or
//! was paused, *doubts* its floor, and its readers wait for an answer. It can't tell a dead root from one that publishes without it,
//! and no reader is to need the root's shard, so they also go on once the root has been asked in vain.
//!
//! The root hands out one revision at a time, in a *round*. What is published meanwhile waits for the next round, so that every
//! fetch ends, however fast the root publishes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_units::{Moment, ShardId, Silence};

use crate::core::{Core, Growth};
use crate::message::shared_tables::{Sharing, SharingAnswer, SharingAsk, TablePiece};
use crate::message::{BetweenShards, JobId, Request};
use crate::records::Records;
use crate::state::layout::{DORMANT, MANIFEST, RESTORING, decode, encode, join};
use crate::state::manifest::Manifest;
use crate::state::shared::{Revision, piece_of};
use crate::state::{Blocker, Slot};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// The same while a revision is about to take effect, or the root's owner is not known.
const ASK_SOON: Duration = Duration::from_millis(50);
/// A shard that has not asked for this long delays no revision.
const PATIENCE: Duration = Silence::Stuck.after();
/// A new leader of the root's shard waits only so long to hear from every shard. One that has not asked for as long is in doubt.
const LEAST_PATIENCE: Duration = ASK_EVERY.saturating_mul(2);
/// The readers of a shard that is in doubt wait so long for a silent root.
const LONGEST_DOUBT: Duration = Duration::from_secs(2);
const PIECE_BYTES: usize = 32 << 10;
/// So that many shards that fetch at once don't delay the root's own events.
const PIECES_PER_BATCH: usize = 8;

#[derive(Default)]
pub(crate) struct Distribution {
    ask_at: Moment,
    asked: Option<Question>,
    /// When the shard will be in doubt, unless it asks again.
    lapses_at: Moment,
    in_doubt_since: Option<Moment>,
    /// The latest job that has had a question sent at once.
    hurried_for: Option<JobId>,

    /// At the owner of `/`: when each shard last asked, and the latest revision that it had.
    askers: BTreeMap<ShardId, (Moment, u64)>,
    /// Since when it has been asked without a break. All shards are known a while after that.
    asked_since: Moment,
    /// The questions that wait for their turn to get a piece, and the batch that the last pieces wait for.
    queue: VecDeque<(ShardId, SharingAsk)>,
    batch: u64,
    round: Round,
    /// The root's upgrade is not tried again before this.
    upgrade_at: Moment,
}

/// The question that is out. A repeat keeps its token, or a root that is slower than the repeats would never be heard.
#[derive(Clone, Copy)]
struct Question {
    token: u64,
    /// When it was first sent, and the latest job that had waited by then.
    sent: Moment,
    waiting: Option<JobId>,
    needs_proof: bool,
}

#[derive(Default)]
struct Round {
    /// It has copies of its editions only if the root has lately published during a round. Otherwise the root's own cells serve.
    revision: Revision,
    /// Not all shards have had the revision yet.
    is_open: bool,
}

impl Round {
    fn begin(&mut self, core: &Core, root: Slot, copies: bool) {
        let root = core.state.records(root);
        self.revision = if copies {
            self.revision.editions.extend(core.state.shared.editions().clone());
            Revision::of(root, &self.revision.editions)
        } else {
            Revision { manifest: Manifest::of(root), ..Revision::default() }
        };
        self.is_open = self.revision.manifest.revision > 0;
    }

    /// The edition of which the asker is to get a piece.
    fn lacked_by(&self, ask: &SharingAsk) -> Option<u64> {
        let lacked = self.revision.manifest.editions().into_iter().filter(|id| !ask.editions.contains(id));
        lacked.min_by_key(|id| ask.partial.as_ref().is_none_or(|(begun, _)| begun != id))
    }

    /// Whether it can still hand out all of an edition, now that the root has published the `latest`.
    fn has(&self, edition: u64, latest: &Manifest) -> bool {
        let Revision { manifest, editions } = &self.revision;
        editions.contains_key(&edition) || manifest.sides_of(edition).eq(latest.sides_of(edition))
    }

    fn piece_for(&self, ask: &SharingAsk, root: Records<'_>) -> Option<TablePiece> {
        let edition = self.lacked_by(ask)?;
        assert!(self.has(edition, &Manifest::of(root)), "the root has cleared rows that a round hands out");
        let after = ask.partial.as_ref().filter(|(begun, _)| *begun == edition).map_or(&[][..], |(_, key)| key);
        let start = join(&[after, &[0]]);
        let (cells, is_last) = match self.revision.editions.get(&edition) {
            Some(copy) => piece_of(copy.scan_from(&start), PIECE_BYTES),
            None => piece_of(self.revision.manifest.cells_of(edition, &root, &start), PIECE_BYTES),
        };
        Some(TablePiece { edition, cells: cells.into(), is_last })
    }
}

/// Has a revision take effect at this shard, unless a later one has.
#[inline]
pub(crate) fn raise_floor(core: &mut Core, floor: u64) {
    let state = &mut *core.state;
    if state.shared.raise(floor, &mut state.log) {
        core.release(Blocker::Tables);
    }
}

/// A standalone world hands its shards each revision itself.
#[inline]
fn is_needed(core: &Core) -> bool {
    core.builds.has_shared_tables && core.state.handovers.is_none()
}

/// Whether no restore is still loading these cells of the root.
pub(crate) fn is_whole(root: &Cells) -> bool {
    root.get(DORMANT).is_none() && root.get(RESTORING).is_none()
}

/// The root's page, if it is here and whole.
fn open_root(core: &mut Core) -> Option<Slot> {
    core.state.open_unless_frozen(&Path::root()).filter(|&root| is_whole(&core.state.pages[root].cells))
}

fn message(sharing: Sharing) -> BetweenShards {
    BetweenShards::Sharing(Box::new(sharing))
}

impl Distribution {
    #[inline]
    pub(super) fn deadline(&self, core: &Core) -> Moment {
        if is_needed(core) { self.ask_at } else { Moment::NEVER }
    }

    /// Asks if that is due, and sends the pieces that have waited.
    #[inline]
    pub(crate) fn advance(&mut self, core: &mut Core) {
        if is_needed(core) {
            self.ask_if_due(core);
        }
        if !self.queue.is_empty() && core.state.log.committed >= self.batch {
            self.batch = core.state.log.open();
            for (asker, ask) in self.queue.drain(..self.queue.len().min(PIECES_PER_BATCH)).collect::<Vec<_>>() {
                self.answer(core, asker, ask, true);
            }
        }
    }

    fn ask_if_due(&mut self, core: &mut Core) {
        let (now, waiting) = (core.now.moment, core.state.shared.latest_asker);
        let is_urgent = self.asked.is_none() && std::mem::replace(&mut self.hurried_for, waiting) != waiting;
        if now >= self.ask_at || is_urgent {
            self.note_asking(core);
            let tables = &mut core.state.shared;
            let is_in_doubt = tables.floor() > 0 && self.in_doubt_since.is_some();
            self.ask_at = now + if is_in_doubt { ASK_SOON } else { ASK_EVERY };
            let Question { token, needs_proof, .. } = *self.asked.get_or_insert_with(|| {
                let needs_proof = is_in_doubt || waiting > tables.latest_told;
                Question { token: core.random.next_u64(), sent: now, waiting, needs_proof }
            });
            let ask = SharingAsk {
                token,
                floor: tables.floor(),
                held: tables.latest().unwrap_or(0),
                editions: tables.editions().keys().copied().collect(),
                partial: tables.partial.as_ref().map(|partial| (partial.id, partial.last_key().to_vec().into())),
                needs_proof,
                needs_version: std::mem::take(&mut tables.needs_upgrade).then_some(core.builds.root.version),
            };
            core.outbox.to_shard(core.likely_owner(&Path::root()), message(Sharing::Ask(ask)));
        }
    }

    /// The way to `shard` is new. If the root is there, it may have given up on questions that did not reach it.
    pub(crate) fn hurry(&mut self, core: &mut Core, shard: ShardId) {
        let now = core.now.moment;
        if let Some(question) = self.asked.filter(|_| core.likely_owner(&Path::root()) == shard) {
            self.ask_at = now;
            if now - question.sent >= LEAST_PATIENCE {
                (self.asked, self.lapses_at, core.state.shared.confirmed_until) = (None, now, now);
            }
        }
    }

    fn note_asking(&mut self, core: &mut Core) {
        let now = core.now.moment;
        if std::mem::replace(&mut self.lapses_at, now + LEAST_PATIENCE) <= now {
            self.in_doubt_since = Some(now);
        }
        self.in_doubt_since.take_if(|since| now - *since >= LONGEST_DOUBT);
        self.confirm_unless_in_doubt(core);
    }

    /// The root has answered, so the floor is at least what the root's was after the question had left.
    fn note_answer(&mut self, core: &mut Core, Question { sent, waiting, .. }: Question) {
        let tables = &mut core.state.shared;
        if tables.floor() > 0 && waiting > tables.latest_told {
            tables.latest_told = waiting;
            core.release(Blocker::Tables);
        }
        self.in_doubt_since.take_if(|since| *since <= sent);
        self.confirm_unless_in_doubt(core);
    }

    fn confirm_unless_in_doubt(&self, core: &mut Core) {
        if self.in_doubt_since.is_none() {
            let was_confirmed = core.state.shared.is_confirmed();
            core.state.shared.confirmed_until = self.lapses_at;
            if !was_confirmed {
                core.release(Blocker::Tables);
            }
        }
    }

    /// Returns the request that upgrades the root, if a reader waits for that.
    pub(crate) fn handle(&mut self, core: &mut Core, from: ShardId, sharing: Sharing) -> Option<Request> {
        match sharing {
            Sharing::Ask(ask) => {
                let now = core.now.moment;
                if self.askers.values().all(|(at, _)| now - *at > PATIENCE) {
                    self.askers.clear();
                    self.asked_since = now;
                }
                self.askers.insert(from, (now, ask.held));
                let upgrade = ask.needs_version.and_then(|version| self.upgrade_to(core, version));
                self.answer(core, from, ask, false);
                return upgrade;
            }
            Sharing::Answer(token, answer) => {
                if let Some(question) = self.asked.take_if(|asked| asked.token == token) {
                    let is_from_root = !matches!(answer, SharingAnswer::NotHere(_));
                    self.ask_at = core.now.moment + take_in(core, from, answer, question.waiting);
                    if is_from_root {
                        self.note_answer(core, question);
                    }
                }
            }
            Sharing::Floor => {}
        }
        None
    }

    fn upgrade_to(&mut self, core: &mut Core, version: u32) -> Option<Request> {
        let root = open_root(core).filter(|_| core.now.moment >= self.upgrade_at)?;
        self.upgrade_at = core.now.moment + ASK_EVERY;
        let is_due = Manifest::of(core.state.records(root)).version < version.min(core.builds.root.version);
        is_due.then(|| super::view_feeds::upgrade(core, Path::root()))
    }

    /// Unless it `has_turn`, a question that needs a piece is queued.
    fn answer(&mut self, core: &mut Core, asker: ShardId, ask: SharingAsk, has_turn: bool) {
        let reply = |answer| message(Sharing::Answer(ask.token, answer));
        let Some(root) = open_root(core) else {
            self.round = Round::default();
            let hint = core.state.redirect(&Path::root()).cloned();
            return core.outbox.to_shard(asker, reply(SharingAnswer::NotHere(hint)));
        };
        self.advance_round(core, root, &ask);
        let manifest = &self.round.revision.manifest;
        if ask.held == manifest.revision {
            let answer = reply(SharingAnswer::UpToDate { version: manifest.version });
            if ask.needs_proof {
                core.outbox.to_shard_after_commit(asker, answer)
            } else {
                core.outbox.to_shard(asker, answer)
            }
        } else if has_turn {
            let piece = self.round.piece_for(&ask, core.state.records(root));
            let answer = SharingAnswer::Piece { manifest: encode(manifest).into_vec().into(), piece };
            core.outbox.to_shard_after_commit(asker, reply(answer));
        } else {
            self.queue.retain(|(other, _)| *other != asker);
            self.queue.push_back((asker, ask));
        }
    }

    /// Has the round's revision take effect once it is everywhere. Begins the next round then, or if this one can't serve the asker.
    fn advance_round(&mut self, core: &mut Core, root: Slot, ask: &SharingAsk) {
        let mut latest = Manifest::of(core.state.records(root));
        let least = ask.floor.max(ask.held).max(core.state.shared.floor());
        if latest.revision < least {
            // A restore has replaced what the empty root had published when it was upgraded.
            latest.revision = least.saturating_add(1);
            core.state.write(root, Write::Put(&MANIFEST.cell(&[]), &latest.to_cell()));
        }
        let (number, was_open) = (self.round.revision.manifest.revision, self.round.is_open);
        if was_open && self.is_everywhere(core.now.moment, number) {
            raise_floor(core, number);
            self.round.is_open = false;
            self.round.revision.editions.clear();
        }
        let round = &mut self.round;
        let is_gone = |id| !round.has(id, &latest);
        if latest != round.revision.manifest
            && (!round.is_open || number < least || round.lacked_by(ask).is_some_and(is_gone))
        {
            round.begin(core, root, was_open);
        }
    }

    fn is_everywhere(&self, now: Moment, revision: u64) -> bool {
        now - self.asked_since > LEAST_PATIENCE
            && self.askers.values().all(|&(at, held)| held >= revision || now - at > PATIENCE)
    }
}

/// Acts on the answer to a question that was sent when the jobs up to `waiting` had begun. Returns how soon to ask again.
fn take_in(core: &mut Core, from: ShardId, answer: SharingAnswer, waiting: Option<JobId>) -> Duration {
    let has_capacity =
        core.log_limits.growth >= Growth::Events && core.has_disk_capacity() && !core.state.log.is_full();
    match answer {
        SharingAnswer::NotHere(hint) => {
            core.routes.borrow_mut().correct(from, &Path::root(), hint);
            ASK_SOON
        }
        SharingAnswer::UpToDate { version } => {
            let (floor, latest) = (core.state.shared.floor(), core.state.shared.latest());
            if floor == 0 && waiting > core.state.shared.latest_told {
                match latest {
                    // There is no earlier revision to go on with, and nobody knows that there never was one.
                    Some(first) => raise_floor(core, first),
                    None => (core.state.shared.latest_told, core.state.shared.told_version) = (waiting, version),
                }
                core.release(Blocker::Tables);
            }
            if latest > Some(floor) { ASK_SOON } else { ASK_EVERY }
        }
        SharingAnswer::Piece { manifest, piece } if has_capacity => {
            let state = &mut *core.state;
            if let Some(TablePiece { edition, cells, is_last }) = piece {
                let cells = Cells::from_run(&cells).expect("an engine has encoded it");
                state.shared.add_piece(edition, cells, is_last, &mut state.log);
            }
            if state.shared.hold_if_whole(decode(&manifest).expect("an engine has encoded it"), &mut state.log) {
                core.release(Blocker::Tables);
            }
            Duration::ZERO
        }
        SharingAnswer::Piece { .. } => ASK_EVERY,
    }
}

#[test]
fn a_round_loses_an_edition_of_format_8_with_the_first_table_that_is_published_anew() {
    use crate::records::{StoredManifest, StoredTable};
    let tables = ["prices", "monsters"].map(crate::FieldId::of);
    let sides = tables.map(|it| (it.prefix(), StoredTable { edition: 7, version: None })).into();
    let manifest = Manifest::new(Some(StoredManifest { revision: 7, tables: sides, ..Default::default() }), 1);
    let mut latest = manifest.clone();
    let round = Round { revision: Revision { manifest, ..Revision::default() }, is_open: true };
    latest.publish(crate::FieldId::of("quests"), 8, 0);
    assert!(round.has(7, &latest));
    latest.publish(tables[0], 9, 0);
    assert!(!round.has(7, &latest));
}
