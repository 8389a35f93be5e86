//! The shard's own tables. Intents and the remainders of moves hold writes, whose cells are old too.

use std::time::Duration;

use loom_engine::Committed;
use loom_engine::stored::{Kind, read_table};
use loom_layout::layout::{
    DEAD_LETTER_PAGES, DECISIONS_PAGE, Damaged, FOLLOW_UP, INTENTS_PAGE, Key, OwnPage, REMAINDERS_PAGE, REVIEW_PAGE,
    REVIEWED_SUBTREES, SWEEP_PAGE, UNSWEPT, decode, encode, parse_page_key,
};
use loom_layout::message::{AttemptId, Chunk, IntentId, Priority};
use loom_layout::records::{Commitment, LetterCount, Record, ReviewedSubtrees, Stored};
use loom_pages::{Batch, Write, runs};
use loom_protocol::Path;
use loom_units::ShardId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::cells::{self, Origin};
use crate::tails::Tails;

type Conversion = fn(&[u8]) -> Result<Stored, Damaged>;

/// The tables whose cells have changed their forms, in the order of their keys.
pub(crate) const CONVERSIONS: &[(&[u8], Conversion)] = &[
    // A move could take an output for a tally.
    (DEAD_LETTER_PAGES, |old| Ok(LetterCount { count: Tails(old).next()?, is_exact: false }.to_cell())),
    (DECISIONS_PAGE, decision),
    (INTENTS_PAGE, intent),
    (REMAINDERS_PAGE, remainder),
];

fn decision(old: &[u8]) -> Result<Stored, Damaged> {
    let cell = &mut Tails(old);
    Ok(Commitment { stamp: cell.next()?, unconfirmed: cell.next()?, decided_ms: cell.optional()? }.to_cell())
}

/// Only its effects change.
#[derive(Serialize, Deserialize)]
pub(crate) struct Intent {
    pub(crate) head: (AttemptId, IntentId, Priority),
    pub(crate) pages: Vec<Path>,
    pub(crate) locks: Vec<(usize, Key, u32)>,
    pub(crate) effects: Vec<(usize, Kind, Key, ByteBuf)>,
    pub(crate) called: Vec<ShardId>,
}

fn intent(old: &[u8]) -> Result<Stored, Damaged> {
    let mut intent: Intent = decode(old)?;
    for (page, kind, key, value) in std::mem::take(&mut intent.effects) {
        let origin = Origin { address: intent.pages.get(page).ok_or(Damaged)?, backup_ms: None };
        let new = match kind {
            Kind::Put => cells::convert(origin, &key, &value)?,
            Kind::Fill => vec![(key, cells::convert_run(origin, &value)?.into())],
            // Its key is that of its queue.
            Kind::Send if key.starts_with(FOLLOW_UP) => cells::convert(origin, &key, &value)?,
            _ => vec![(key, value.into_vec().into())],
        };
        intent.effects.extend(new.into_iter().map(|(key, value)| (page, kind, key, value.into_vec().into())));
    }
    Ok(encode(&intent))
}

fn remainder(old: &[u8]) -> Result<Stored, Damaged> {
    // One that was stored without its `first_incarnation` gets 0 for that.
    let (chunk, mut batch): (Chunk, _) = (decode(&[old, &[0]].concat())?, Batch::default());
    for run in runs(&chunk.batch) {
        let (page, run) = run.map_err(|_| Damaged)?;
        match OwnPage::of(page).and_then(|page| parse_page_key(page.key())) {
            Some((address, _)) => {
                batch.extend(page, &cells::convert_run(Origin { address: &address, backup_ms: None }, run)?);
            }
            None => batch.extend(page, run),
        }
    }
    Ok(Chunk { batch: batch.take().into(), ..chunk }.to_cell())
}

/// Writes the cells whose absence now says that nothing is left to do.
pub(crate) fn add_chores(pages: &dyn Committed, batch: &mut Batch) -> Result<(), Damaged> {
    let unreviewed = || ReviewedSubtrees { waiting: [Path::root()].into(), ..ReviewedSubtrees::default() };
    let subtrees = read_table(pages, REVIEW_PAGE)?.get(REVIEWED_SUBTREES).map(decode).transpose()?;
    batch.write(REVIEW_PAGE, Write::Put(REVIEWED_SUBTREES, &subtrees.unwrap_or_else(unreviewed).to_cell()));
    let sweep = read_table(pages, SWEEP_PAGE)?;
    if let (Some(progress), None) = (sweep.get(&[]), sweep.get(UNSWEPT)) {
        let led: Duration = Tails(progress).next()?;
        batch.write(SWEEP_PAGE, Write::Put(UNSWEPT, &encode(&Some(led))));
    }
    Ok(())
}
