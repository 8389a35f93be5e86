//! The copy of a subtree that is being moved, and the sums that go with it from one shard to the other.

use loom_pages::{Batch, Write, writes};
use loom_units::{HashMap, HashSet};

use crate::message::AttemptId;
use crate::records::{Damage, DeadLetterTally};
use crate::state::layout::{DEAD_LETTER_TALLY, EXISTS, Key, OwnPage, rules_of};
use crate::state::{Share, Subtree};

/// Copies every write to a subtree that is being moved.
pub(crate) struct Capture {
    pub(crate) attempt: AttemptId,
    pub(crate) subtree: Subtree,
    pub(crate) batch: Batch,
    pub(crate) share: Share,
    census: Census,
}

/// What the contexts' own pages that went through have in them.
#[derive(Default)]
struct Census {
    inhabited: HashSet<Key>,
    dead_letters: HashMap<Key, u64>,
    has_indexed: bool,
}

impl Census {
    fn note(&mut self, page: OwnPage<'_>, write: Write<'_>, damage: &Damage) {
        self.has_indexed |= rules_of(write.key()).is_indexed;
        let removes = |cell: &[u8]| match write {
            Write::Remove(key) => key == cell,
            Write::Clear(prefix) => cell.starts_with(prefix),
            Write::Put(..) | Write::Join(..) => false,
        };
        if removes(EXISTS) {
            self.inhabited.remove(page.key());
        }
        if removes(DEAD_LETTER_TALLY) {
            self.dead_letters.remove(page.key());
        }
        if let Write::Put(EXISTS, _) = write {
            self.inhabited.insert(page.key().into());
        } else if let Write::Put(DEAD_LETTER_TALLY, tally) = write {
            self.dead_letters.insert(page.key().into(), damage.read(tally).map_or(0, |it: DeadLetterTally| it.count));
        }
    }
}

impl Capture {
    pub(crate) fn new(attempt: AttemptId, subtree: Subtree) -> Self {
        Self { attempt, subtree, batch: Batch::default(), share: Share::default(), census: Census::default() }
    }

    /// Takes a whole page, as sorted puts.
    pub(crate) fn copy(&mut self, page: &[u8], run: &[u8], damage: &Damage) {
        self.batch.extend(page, run);
        if let Some(page) = OwnPage::of(page) {
            writes(run).flatten().for_each(|write| self.census.note(page, write, damage));
        }
    }

    pub(crate) fn write(&mut self, page: &[u8], write: Write<'_>, damage: &Damage) {
        self.batch.write(page, write);
        if let Some(page) = OwnPage::of(page) {
            self.census.note(page, write, damage);
        }
    }

    pub(crate) fn contexts(&self) -> u64 {
        self.census.inhabited.len() as u64 + u64::from(self.subtree.prefix.is_root())
    }

    pub(crate) fn dead_letters(&self) -> u64 {
        self.census.dead_letters.values().sum()
    }

    /// Whether any cell that went through has an entry in an index.
    pub(crate) fn has_indexed(&self) -> bool {
        self.census.has_indexed
    }
}

#[test]
fn no_cell_of_a_page_of_outputs_or_records_is_counted() {
    use crate::records::Record;
    use crate::state::layout::{FOLLOW_UP, RECORD_PAGE, chunk_key, page_key};

    let path: loom_protocol::Path = "/room:a".parse().unwrap();
    let attempt = AttemptId { shard: loom_units::ShardId(1), term: loom_units::Term(1), number: 1 };
    let (mut capture, tally) =
        (Capture::new(attempt, Subtree::whole(path.clone())), DeadLetterTally { count: 26, bytes: 0 }.to_cell());
    let damage = Damage::default();
    let mut send = |page: Key| {
        let mut run = Vec::new();
        for key in [EXISTS, FOLLOW_UP, DEAD_LETTER_TALLY] {
            capture.write(&page, Write::Put(key, &tally), &damage);
            Write::Put(key, &tally).encode(&mut run);
        }
        capture.copy(&page, &run, &damage);
        (capture.contexts(), capture.dead_letters(), capture.has_indexed())
    };
    for number in (0..256).chain(RECORD_PAGE..RECORD_PAGE + 256) {
        assert_eq!(send(chunk_key(&path, number)), (0, 0, false), "page {number}");
    }
    assert_eq!(send(page_key(&path)), (1, 26, true));
}
