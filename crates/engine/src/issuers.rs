//! The issuers of tokens, in the order in which the root shard has heard of them. What each says is the nodes' business.

use loom_pages::Write;

use crate::state::layout::{ISSUERS, SHARD_PAGE, decode, encode};
use crate::state::{Committed, Damaged, Log, read_table};

pub(crate) struct LoggedIssuers {
    issuers: Vec<String>,
    /// The batch of their last change in this term.
    changed_in: Option<u64>,
    is_asked_for: bool,
}

impl LoggedIssuers {
    pub(crate) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let issuers = read_table(committed, SHARD_PAGE)?.get(ISSUERS).map(decode).transpose()?.unwrap_or_default();
        Ok(Self { issuers, changed_in: None, is_asked_for: false })
    }

    /// Logs those that are new, after all others.
    pub(crate) fn add(&mut self, issuers: Vec<String>, log: &mut Log) {
        let before = self.issuers.len();
        for issuer in issuers {
            if !self.issuers.contains(&issuer) {
                self.issuers.push(issuer);
            }
        }
        if self.issuers.len() > before {
            log.write_table(SHARD_PAGE, Write::Put(ISSUERS, &encode(&self.issuers)));
            self.changed_in = Some(log.open());
        }
        self.is_asked_for = true;
    }

    /// All of them, once after an [addition](Self::add), when that has committed.
    #[inline]
    pub(crate) fn take_committed(&mut self, log: &Log) -> Option<Vec<String>> {
        (self.is_asked_for && self.changed_in.is_none_or(|batch| batch <= log.committed)).then(|| {
            self.is_asked_for = false;
            self.issuers.clone()
        })
    }
}
