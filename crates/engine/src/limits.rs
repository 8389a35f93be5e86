//! What one event and one context may use. Passing a limit rejects the event with `handler_failed`, and a message
//! that names the limit.

/// The bytes of one context's own state, without what it owns.
pub const STATE_BYTES: usize = 128 << 20;
/// The bytes that one event writes, emits and sends on one shard. A change of owner writes the whole subtree,
/// and a deletion the paths and names of its contexts and timers. Its result may take as many again.
pub const EVENT_BYTES: usize = 64 << 20;
/// The reads and writes of one run of a handler. This also ends an endless loop that touches state.
pub const EVENT_STEPS: u32 = 5_000_000;
/// The bytes of a map's key, or of a timer's name.
pub const KEY_BYTES: usize = 256;
/// The bytes of a context's path, and of a token's subject.
pub const PATH_BYTES: usize = 700;
/// The timers that one context has set.
pub const TIMERS: i128 = 100_000;
/// The follow-up events that one context has sent, and that have not yet been applied.
pub const PENDING_FOLLOW_UPS: i128 = 100_000;
