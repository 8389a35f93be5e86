mod leftovers;
mod pace;
mod source;
mod target;

pub(crate) use self::leftovers::Leftovers;
pub use self::source::Moved;
pub(crate) use self::source::OutgoingMoves;
pub(crate) use self::target::IncomingMoves;

/// Pages erased in one turn.
const ERASE_BUDGET: usize = 512;
