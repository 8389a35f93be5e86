//! How far a replica has seen its fellows' disks get.
//!
//! A rollback guard ends with a reboot, and goes back with an image of the machine's memory. A fellow's disk does neither. A
//! sighting proves a disk old if that ends earlier in the same lineage. It never proves one intact.

use serde::{Deserialize, Serialize};

use crate::ancestry::ShortMark;

/// One for each fellow in a group of five. They are written with every append, at about seven bytes each.
const MAX_SIGHTINGS: usize = 4;

/// The highest flush mark that was heard of in each of the last few lineages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings(Vec<ShortMark>);

impl Sightings {
    /// Whether a disk that ends at this mark is an old one.
    pub fn expose(&self, end: ShortMark) -> bool {
        self.0.iter().any(|seen| seen.is_beyond(end))
    }

    pub(crate) fn have_lineage_of(&self, mark: ShortMark) -> bool {
        self.0.iter().any(|seen| seen.lineage == mark.lineage)
    }

    /// Takes over another replica's, but for that of its `own` lineage.
    pub(crate) fn adopt(&mut self, others: &Self, own: ShortMark) {
        others.0.iter().filter(|seen| seen.lineage != own.lineage).for_each(|&seen| self.note(seen));
    }

    pub(crate) fn note(&mut self, mark: ShortMark) {
        match self.0.iter().position(|seen| seen.lineage == mark.lineage) {
            Some(place) if !mark.is_beyond(self.0[place]) => return,
            Some(place) => _ = self.0.remove(place),
            None if self.0.len() >= MAX_SIGHTINGS => _ = self.0.remove(0),
            None => {}
        }
        self.0.push(mark);
    }
}
