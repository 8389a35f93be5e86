//! The commands that an application's program has beside `node`.

pub(crate) mod container;
pub(crate) mod fork;
