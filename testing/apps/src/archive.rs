//! An application with one of everything that is stored, whose files from an earlier version of Loom are kept for tests.
//!
//! Those files hold its stored schema too, so don't change what it stores.

use std::time::Duration;

use loom::prelude::*;

/// While this variable is set, nodes can't read a [`Latch`] and every `scan` fails, so that work stays pending.
const CLOSED: &str = "LOOM_TEST_ARCHIVE_CLOSED";

pub(crate) fn is_closed() -> bool {
    std::env::var_os(CLOSED).is_some()
}

/// Why the archive says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such wing or reader.
    Missing,
    /// That name is taken.
    Taken,
}

/// A stored struct.
#[loom::data]
#[derive(Default)]
pub struct Card {
    /// Some text.
    pub title: String,
    /// Something optional.
    pub year: Option<u16>,
    /// A list.
    pub marks: Vec<Mark>,
}

/// A stored enum.
#[loom::data]
pub enum Mark {
    /// A variant without data.
    Rare,
    /// One with a float.
    Weight(f64),
    /// One with a field.
    Lent {
        /// For how long.
        days: i32,
    },
}

/// Timers and follow-ups that read this are postponed while the archive is closed.
#[loom::data]
#[derive(Default)]
pub struct Latch(u8);

impl Latch {
    pub(crate) const FITTED: Self = Self(1);
}

/// Is tried for as long as the archive is closed.
#[loom::task(concurrency = 4, timeout = "10s", backoff = "1s", deadline = "1h")]
pub async fn scan(_task: &Task, page: u32) -> Result<u32, Retry> {
    if is_closed() { Err(Retry::because("the archive is closed")) } else { Ok(page + 1) }
}

/// The root.
#[loom::context]
pub struct Archive {
    wings: Children<Wing>,
}

/// Has a field of each sort.
#[loom::context(owner = Archive, placement = Apart)]
pub struct Wing {
    card: Value<Card>,
    shelves: Map<String, u64>,
    visits: Counter,
    latest: Recent<u64, 3>,
    notices: Outputs<u64>,
    readers: Children<Reader>,
    latch: Value<Latch>,
    /// How often each piece of background work has been done.
    done: Map<String, u32>,
}

/// Has a unique name.
#[loom::context(owner = Wing, unique)]
pub struct Reader {
    books: Counter,
}

/// All that a wing stores, but for its latch.
#[loom::data]
pub struct Contents {
    card: Card,
    shelves: Vec<(String, u64)>,
    visits: i64,
    latest: Vec<(u64, u64)>,
    books: Vec<i64>,
    done: Vec<(String, u32)>,
}

#[loom::events]
impl Archive {
    /// Creates a wing.
    #[event]
    pub fn build(&self, wing: Name) {
        self.wings.get_or_create(&wing).fit_latch();
    }

    /// Creates a reader, unless one has that name in any wing.
    #[event(home = wing)]
    pub fn enrol(cx: &Cx<Self>, wing: Address<Wing>, name: Name, books: u8) -> Result<(), Refusal> {
        cx.create_unique(&wing.child::<Reader>(&name)).ok_or(Refusal::Taken)?.borrow_books(books);
        Ok(())
    }
}

#[loom::events]
impl Wing {
    /// Replaces the card.
    #[event]
    pub fn file(&self, card: Card) {
        self.card.set(card);
    }

    /// Writes to the map, the counter and the history, and emits an output. Returns the number of visits.
    #[event]
    pub fn visit(&self, shelf: String, number: u64) -> i64 {
        self.shelves.insert(&shelf, number);
        self.latest.push(number);
        self.notices.emit(number);
        self.visits.add(1);
        self.visits.get()
    }

    /// Starts one piece of each sort of background work, and sends a follow-up that becomes a dead letter.
    #[event]
    pub fn plan(&self, cx: &Cx<Self>, label: String, neighbour: Address<Self>, page: u32) {
        cx.timer(&format!("once {label}")).after(Duration::from_secs(3600)).note(format!("timer {label}"));
        cx.timer(&format!("daily {label}")).every(Duration::from_secs(24 * 3600)).note(format!("daily {label}"));
        cx.send(&neighbour).note(format!("follow-up {label}"));
        cx.send(&Address::<Archive>::root().child::<Self>(&loom::name!("nowhere")))
            .note(format!("dead letter {label}"));
        cx.start::<scan>(page);
    }

    /// Reads everything.
    #[event(read_only)]
    pub fn contents(&self) -> Contents {
        Contents {
            card: self.card.get(),
            shelves: self.shelves.entries(),
            visits: self.visits.get(),
            latest: self.latest.entries(),
            books: self.readers.at_once(|reader| reader.books()),
            done: self.done.entries(),
        }
    }

    #[internal]
    fn fit_latch(&self) {
        self.latch.set(Latch::FITTED);
    }

    #[internal]
    fn note(&self, cx: &Cx<Self>, what: String) {
        if is_closed() {
            // A latch is no text, so this build can't read it.
            cx.former::<Value<String>>("latch").get();
        }
        self.latch.get();
        self.done.update(&what, |times| *times += 1);
    }

    #[on_finished(scan)]
    fn note_scan(&self, page: u32, next: u32) {
        self.done.update(&format!("task {page} {next}"), |times| *times += 1);
    }
}

#[loom::events]
impl Reader {
    #[internal]
    fn borrow_books(&self, books: u8) {
        self.books.add(books.into());
    }

    #[internal]
    fn books(&self) -> i64 {
        self.books.get()
    }
}
