mod source;
mod target;

pub use self::source::Moved;
pub(crate) use self::source::OutgoingMoves;
pub(crate) use self::target::IncomingMoves;

/// Pages erased in one turn.
const ERASE_BUDGET: usize = 512;
