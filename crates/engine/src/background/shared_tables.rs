//! Brings each revision of the shared tables from the root to every shard, and then has it take effect.
//!
//! Every shard keeps asking the owner of `/`, and fetches a new revision a piece at a time. The revision takes effect once all the
//! shards that have asked lately have it. That is only to spare events a wait. What makes it right is that the
//! [floor](crate::state::shared) goes with every call between shards and with every move, as the clock does.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_units::{Moment, ShardId, Silence};

use crate::core::{Core, Growth};
use crate::message::shared_tables::{Sharing, SharingAnswer, SharingAsk};
use crate::message::{BetweenShards, JobId};
use crate::state::layout::{DORMANT, RESTORING, encode};
use crate::state::shared::{FETCH, MANIFEST, Manifest};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// The same while a revision is about to take effect, or the root's owner is not known.
const ASK_SOON: Duration = Duration::from_millis(50);
/// A shard that has not asked for this long delays no revision.
const PATIENCE: Duration = Silence::Stuck.after();
const PIECE_BYTES: usize = 32 << 10;
/// So that many shards that fetch at once don't delay the root's own events.
const PIECES_PER_BATCH: usize = 8;

#[derive(Default)]
pub(crate) struct Distribution {
    ask_at: Moment,
    /// The token of the question that is out, and the latest job that waited when it was first sent.
    asked: Option<(u64, Option<JobId>)>,
    /// The latest job that has had a question sent at once.
    hurried_for: Option<JobId>,

    /// At the owner of `/`: when each shard last asked, and the latest revision that it had.
    askers: BTreeMap<ShardId, (Moment, u64)>,
    /// Since when it has been asked without a break. All shards are known a while after that.
    asked_since: Moment,
    /// The questions that wait for their turn to get a piece, and the batch that the last pieces wait for.
    queue: VecDeque<(ShardId, SharingAsk)>,
    batch: u64,
}

/// Has a revision take effect at this shard, unless a later one has.
#[inline]
pub(crate) fn raise_floor(core: &mut Core, floor: u64) {
    let state = &mut *core.state;
    if state.shared.raise(floor, &mut state.log) {
        core.release(FETCH);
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
            self.ask_at = now + ASK_EVERY;
            // A repeated question keeps its token, or a root that is slower than the repeats would never be heard.
            let (token, waiting) = *self.asked.get_or_insert_with(|| (core.random.next_u64(), waiting));
            let tables = &core.state.shared;
            let ask = SharingAsk {
                token,
                floor: tables.floor(),
                held: tables.latest().unwrap_or(0),
                partial: tables.partial.as_ref().map(|partial| (partial.number, partial.last_key().to_vec().into())),
                needs_proof: tables.floor() == 0 && waiting > tables.latest_told,
            };
            core.outbox.to_shard(core.likely_owner(&Path::root()), message(Sharing::Ask(ask)));
        }
    }

    pub(crate) fn handle(&mut self, core: &mut Core, from: ShardId, sharing: Sharing) {
        match sharing {
            Sharing::Ask(ask) => {
                let now = core.now.moment;
                if self.askers.values().all(|(at, _)| now - *at > PATIENCE) {
                    self.askers.clear();
                    self.asked_since = now;
                }
                self.askers.insert(from, (now, ask.held));
                self.answer(core, from, ask, false);
            }
            Sharing::Answer(token, answer) => {
                if let Some((_, waiting)) = self.asked.take_if(|(asked, _)| *asked == token) {
                    self.ask_at = core.now.moment + take_in(core, from, answer, waiting);
                }
            }
            Sharing::Floor(floor) => raise_floor(core, floor),
        }
    }

    /// Unless it `has_turn`, a question that needs a piece is queued.
    fn answer(&mut self, core: &mut Core, asker: ShardId, ask: SharingAsk, has_turn: bool) {
        let reply = |answer| message(Sharing::Answer(ask.token, answer));
        let root = core.state.open_unless_frozen(&Path::root());
        let Some(root) = root.filter(|&root| is_whole(&core.state.pages[root].cells)) else {
            let hint = core.state.redirect(&Path::root()).cloned();
            return core.outbox.to_shard(asker, reply(SharingAnswer::NotHere(hint)));
        };
        let mut manifest = Manifest::of(&core.state.pages[root].cells);
        if manifest.revision < ask.floor.max(ask.held) {
            // A restore has replaced what the empty root had published when it was upgraded.
            manifest.revision = ask.floor.max(ask.held).saturating_add(1);
            core.state.write(root, Write::Put(&MANIFEST.cell(&[]), &encode(&manifest)));
        }
        let revision = manifest.revision;
        if ask.held == revision {
            if ask.floor < revision && self.is_everywhere(core.now.moment, revision) {
                raise_floor(core, revision);
            }
            let answer = reply(SharingAnswer::InEffect(core.state.shared.floor()));
            if ask.needs_proof {
                core.outbox.to_shard_after_commit(asker, answer)
            } else {
                core.outbox.to_shard(asker, answer)
            }
        } else if has_turn {
            let after = ask.partial.as_ref().filter(|(number, _)| *number == revision).map_or(&[][..], |(_, key)| key);
            let (cells, is_last) = manifest.piece(&core.state.pages[root].cells, after, PIECE_BYTES);
            let piece = SharingAnswer::Piece { revision, cells: cells.into(), is_last };
            core.outbox.to_shard_after_commit(asker, reply(piece));
        } else {
            self.queue.retain(|(other, _)| *other != asker);
            self.queue.push_back((asker, ask));
        }
    }

    fn is_everywhere(&self, now: Moment, revision: u64) -> bool {
        now - self.asked_since > 2 * ASK_EVERY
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
        SharingAnswer::InEffect(floor) => {
            raise_floor(core, floor);
            let (floor, latest) = (core.state.shared.floor(), core.state.shared.latest());
            if floor == 0 && waiting > core.state.shared.latest_told {
                match latest {
                    // There is no earlier revision to go on with, and nobody knows that there never was one.
                    Some(first) => raise_floor(core, first),
                    None => core.state.shared.latest_told = waiting,
                }
                core.release(FETCH);
            }
            if latest > Some(floor) { ASK_SOON } else { ASK_EVERY }
        }
        SharingAnswer::Piece { revision, cells, is_last } if has_capacity => {
            let (cells, state) = (Cells::from_run(&cells).expect("an engine has encoded it"), &mut *core.state);
            state.shared.add_piece(revision, cells, is_last, &mut state.log);
            if is_last {
                core.release(FETCH);
            }
            Duration::ZERO
        }
        SharingAnswer::Piece { .. } => ASK_EVERY,
    }
}
