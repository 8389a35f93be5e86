//! Which node hosts each region and room, from one question to the cluster.

use anyhow::{Result, ensure};
use loom_units::HashMap;
use serde::Deserialize;

use super::Stage;
use crate::plan::Plan;
use crate::scenario::Place;

/// The most that a node will list.
const MAX_ENTRIES: usize = 100_000;

#[derive(Deserialize)]
struct Tree {
    entries: Vec<Entry>,
    truncated: bool,
}

#[derive(Deserialize)]
struct Entry {
    context: String,
    node: String,
}

/// The host of `top`, and of every region and room beneath it.
pub(super) fn hosts(stage: &Stage, plan: &Plan, top: Place) -> Result<Vec<(Place, String)>> {
    let depth = if top == Place::World { 2 } else { 1 };
    let tree: Tree = stage.ask(&format!("/v1/tree?context={top}&depth={depth}&limit={MAX_ENTRIES}"))?;
    ensure!(!tree.truncated, "the tree was cut short");
    let mut listed: HashMap<Place, String> =
        tree.entries.into_iter().filter_map(|entry| Some((entry.context.parse().ok()?, entry.node))).collect();
    if !listed.contains_key(&top) {
        listed.insert(top, locate(stage, top)?.node);
    }
    // A context that is not listed lives with its owner.
    let host_of = |place: Place| {
        [place, place.region().map_or(top, Place::Region), top].iter().find_map(|owner| listed.get(owner)).cloned()
    };
    let regions = (0..plan.regions).map(Place::Region);
    let places = regions
        .chain([Place::World])
        .filter(|&place| top.contains(place))
        .chain(plan.rooms_in(top).map(|room| plan.place_of(room)));
    Ok(places.filter_map(|place| Some((place, host_of(place)?))).collect())
}

pub(super) fn locate(stage: &Stage, place: Place) -> Result<loom_local::Placement> {
    stage.ask(&format!("/v1/where?context={place}"))
}
