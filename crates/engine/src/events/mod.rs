//! The life of a job: it is taken in, checked, run, perhaps made to wait and run again, and finished.

mod backlog;
mod commit;
mod heat;
mod intake;
mod job;
mod lifecycle;
pub(crate) mod records;
mod waiting;

pub(crate) use commit::puts;
pub(crate) use heat::Heat;
pub use heat::Sample;
pub(crate) use intake::Intake;
pub use intake::overloaded;
pub(crate) use job::{Asker, BranchOrigin, CallOrigin, Job, Jobs, Origin};
pub(crate) use lifecycle::{FULL_BATCH_BYTES, Stop};
pub use waiting::Wait;
