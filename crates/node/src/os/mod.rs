//! What a node asks of the operating system: clocks, processors, memory, and its standard output.

pub(crate) mod affinity;
pub(crate) mod clock;
pub(crate) mod kernel;
pub(crate) mod memory_limit;
pub(crate) mod sleep;
pub(crate) mod stdio;
