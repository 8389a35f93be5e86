//! What one event and one context may use. Passing a limit rejects the event with `handler_failed`, and a message
//! that names the limit.
//!
//! An event's limits count all that it does, in every context that it calls, and also what an error has undone. So
//! they are the same wherever those contexts live. Together they keep each log entry and each message within a packet.

/// The bytes of one context's own state, without what it owns.
pub const STATE_BYTES: usize = 128 << 20;
/// The bytes that one event writes, emits and sends. A change of owner writes the whole subtree twice, and a deletion
/// the paths and names of its contexts and timers. Either takes about 100 bytes more for each context.
/// Its result may take as many again.
pub const EVENT_BYTES: usize = 64 << 20;
/// The bytes of a rejection's message, which is logged like a result. A longer one is cut, and keeps its code.
pub const REJECTION_BYTES: usize = 64 << 10;
/// The reads, writes, calls and random numbers of one event. This also ends an endless loop that uses its context.
pub const EVENT_STEPS: u32 = 5_000_000;
/// A step counts once more for each so many bytes of its key, or of the path that it calls, since locks name those.
pub const BYTES_PER_STEP: usize = 16;
/// The bytes of the arguments and results of one event's calls between contexts.
pub const CALL_BYTES: usize = 128 << 20;
/// The longest sequence of calls in one event of which each could have to wait for the one before. Across shards each
/// takes a round trip and another run of its caller. Calls to different contexts that are made `at_once`, or that
/// return nothing, are not in sequence.
pub const CALLS_IN_SEQUENCE: u32 = 4096;
/// The bytes of a map's key, or of a timer's name.
pub const KEY_BYTES: usize = 256;
/// The bytes of a context's path, and of a token's subject.
pub const PATH_BYTES: usize = 700;
/// The timers that one context has set.
pub const TIMERS: i128 = 100_000;
/// The follow-up events that one context has sent, and that have not yet been applied.
pub const PENDING_FOLLOW_UPS: i128 = 100_000;
/// The bytes of those follow-ups. From here on the context can send no more, until some have arrived.
pub const PENDING_FOLLOW_UP_BYTES: usize = 128 << 20;
/// The bytes of the dead letters of one address. From here on it sends no follow-ups for a caller whose own events have
/// left it [`DEAD_LETTER_SHARE_BYTES`] of them, until an operator has retried or discarded some. Those that it has sent
/// already are still kept if they are rejected.
pub const DEAD_LETTER_BYTES: usize = 16 << 20;
/// See [`DEAD_LETTER_BYTES`].
pub const DEAD_LETTER_SHARE_BYTES: usize = 64 << 10;
/// From here on it sends none for any caller. That is more than one caller can leave, with all that may be on its way.
pub const ALL_DEAD_LETTER_BYTES: usize = 256 << 20;
/// At an address with so many bytes of dead letters and follow-ups, work that a restore in place repeats waits with what it sends
/// outside, until an operator has retried or discarded some. What is held so is in no caller's [share](DEAD_LETTER_SHARE_BYTES).
pub const HELD_BYTES: usize = 128 << 20;
/// The tasks that one context has started and that have not ended, parked ones included. From half of that on, what the
/// events of one player or of one other context may have of them is halved again and again, down to [`MIN_TASKS`].
pub const TASKS: i128 = 100_000;
/// A caller may have so many tasks at a context, for as long as that and its shard have any room for tasks.
pub const MIN_TASKS: u64 = 4;
/// The stored bytes of the values that one inspection shows. Beyond that it gives the size of each that is longer than a key.
pub const INSPECTED_BYTES: usize = 4 << 20;
/// The bytes of one record of a feed.
pub const FACT_BYTES: usize = 1 << 20;
/// The bytes of the records that one shard has on their way to one feed. From here on an event that would record there is not
/// rejected, but waits: a call gets `unavailable`, and any other event is postponed.
pub const SPOOLED_FACT_BYTES: usize = 128 << 20;
/// The bytes of a task's input, and of its result. A task with a longer result is parked.
pub const TASK_BYTES: usize = 1 << 20;
/// The bytes of the tasks that one event parks by deleting their contexts. They don't count as [`EVENT_BYTES`], so that a
/// context can be deleted though its state is full of tasks, each of which then gets a reason. The event's result counts here too.
pub const DELETED_TASK_BYTES: usize = STATE_BYTES + (16 << 20);
/// Those tasks, the event's [`EVENT_BYTES`] and [`LOGGED_BYTES_PER_STEP`] for each of its steps, together. A call to another
/// shard logs all three in one entry. Only an event that parks tasks or upgrades a large context can get here.
pub const LOGGED_BYTES: usize = 224 << 20;
/// From this size on, what a context's upgrade does to its own state counts against [`LOGGED_BYTES`] alone, for as many steps as
/// that state has bytes.
pub const LARGE_UPGRADE_BYTES: usize = 1 << 20;
/// The state that such an upgrade may grow to, in place of [`STATE_BYTES`]. A restore must have room for it.
pub const UPGRADED_STATE_BYTES: usize = 224 << 20;
/// The most that a step's lock and the framing of its write add to such an entry.
pub const LOGGED_BYTES_PER_STEP: usize = 2 * BYTES_PER_STEP;
const _: () = assert!(EVENT_BYTES + EVENT_STEPS as usize * LOGGED_BYTES_PER_STEP <= LOGGED_BYTES);
/// The bytes of the tasks that deleted contexts have left at one address. From here on no task can be started there,
/// until an operator has retried or discarded some.
pub const ORPHANED_TASK_BYTES: i128 = 16 << 20;
