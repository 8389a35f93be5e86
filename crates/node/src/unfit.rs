//! The error at which a node should stay down.

/// An error of [`run`](crate::run) that no restart would mend: the node's build, data directory or settings don't fit its cluster.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfit(pub(crate) String);

impl Unfit {
    /// `EX_CONFIG`, at which a service manager should not start the node again.
    pub const EXIT_STATUS: u8 = 78;
}
