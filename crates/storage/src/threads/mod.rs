//! The storage's own threads, and what paces them.

mod flush_pacer;
pub(crate) mod log_renewal;
pub(crate) mod log_writer;
pub(crate) mod side_jobs;
pub(crate) mod store_writer;
pub(crate) mod watcher;
