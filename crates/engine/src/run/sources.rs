//! The root's list of the backups that subtrees were restored from, by which a restore refuses to mix two moments,
//! and its list of the clusters that contexts have come from, by which a restore knows that a subtree is new to a world.

use loom_protocol::Rejection;
use loom_protocol::backup::{Claim, Lineage, Source};

use super::Run;
use crate::backup::malformed;
use crate::records::Record;
use crate::state::layout::{LINEAGE, RESTORED_FROM, decode, encode, join};
use crate::state::{Kind, Slot, Usage};

impl Run {
    pub(super) fn sources(&mut self, slot: Slot) -> Result<Vec<Source>, Rejection> {
        let prefix = join(&[RESTORED_FROM, b"/"]);
        let all = self.read(slot, &prefix, Usage::ReadAll).scan(&prefix);
        all.map(|(_, source)| Source::from_cell(source).map_err(malformed)).collect()
    }

    pub(super) fn lineage(&mut self, slot: Slot) -> Result<Lineage, Rejection> {
        self.read(slot, LINEAGE, Usage::Read).get(LINEAGE).map(decode).transpose().map_err(malformed)
    }

    pub(super) fn inherit(&mut self, slot: Slot, other: Lineage) -> Result<(), Rejection> {
        match self.lineage(slot)?.zip(other) {
            Some((own, other)) => self.write(slot, Kind::Put, LINEAGE, &encode(&(&own | &other))),
            None => self.write(slot, Kind::Remove, LINEAGE, &[]),
        }
        Ok(())
    }

    /// Returns the sources of all other subtrees. Of two restores that run at once, the later one thus sees the earlier.
    pub(super) fn claim(&mut self, slot: Slot, Claim { root, source }: Claim) -> Result<Vec<Source>, Rejection> {
        if !self.job.to.is_root() || root.as_str().len() > crate::limits::PATH_BYTES {
            return Err(malformed("a claim goes to `/`, and names a context"));
        }
        let own = join(&[RESTORED_FROM, root.as_str().as_bytes()]);
        let mut others = self.sources(slot)?;
        others.retain(|other| other.extent.root != root);
        match source {
            Some(source) => self.write(slot, Kind::Put, &own, &source.to_cell()),
            None => self.write(slot, Kind::Remove, &own, &[]),
        }
        Ok(others)
    }
}
