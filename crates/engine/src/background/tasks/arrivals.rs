//! Tells a listing in parts whether a parked task has come to its subtree meanwhile, and so may have been missed.

use std::collections::BTreeMap;

use loom_protocol::Path;

/// Arrivals at more addresses are forgotten, and then count for every subtree.
const MAX_ADDRESSES: usize = 1024;

/// Numbers the arrivals of tasks that were parked already.
#[derive(Default)]
pub(super) struct Arrivals {
    count: u64,
    latest_at: BTreeMap<Path, u64>,
    latest_forgotten: u64,
}

impl Arrivals {
    pub(super) fn note(&mut self, address: &Path) {
        self.count += 1;
        self.latest_at.insert(address.clone(), self.count);
        if self.latest_at.len() > MAX_ADDRESSES {
            self.latest_at.clear();
            self.latest_forgotten = self.count;
        }
    }

    /// Rises with each arrival in `subtree`.
    pub(super) fn latest_in(&self, subtree: &Path) -> u64 {
        let within = self.latest_at.iter().filter(|(address, _)| subtree.contains(address));
        within.map(|(_, &number)| number).max().unwrap_or(self.latest_forgotten)
    }
}

#[test]
fn an_arrival_counts_for_its_own_subtree_even_once_it_is_forgotten() {
    let path = |text: &str| text.parse::<Path>().unwrap();
    let (mut arrivals, ada) = (Arrivals::default(), path("/player:ada"));
    (0..5000).for_each(|_| arrivals.note(&path("/player:adam/boat:gull")));
    assert_eq!(arrivals.latest_in(&ada), 0);
    for strangers in [0, 1, MAX_ADDRESSES, 3 * MAX_ADDRESSES] {
        let before = arrivals.latest_in(&ada);
        arrivals.note(&path("/player:ada/boat:tern"));
        (0..strangers).for_each(|number| arrivals.note(&path(&format!("/player:{number}"))));
        assert!(arrivals.latest_in(&ada) > before && arrivals.latest_at.len() <= MAX_ADDRESSES);
    }
}
