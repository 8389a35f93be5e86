//! An exhaustive check of the rules for changes of members and old disks.
//!
//! `docs/internals/replication.md` has the argument that it checks. Each rule is also left out in turn, and must then be missed.

mod elections;
mod group;
mod steps;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::group::{Fault, Group, Rule, Scope};
use crate::steps::Step;

const ONE_HISTORY: &str = "no replica that lacks a commit can be elected";
const BEARS_OUTAGE: &str = "the rest can elect a leader without any one zone";
const BEARS_BLACKOUT: &str = "a leader can be elected after a blackout that costs any one disk";

const ANY_FAULT: Scope = Scope {
    nodes: 5,
    tolerate: 1,
    are_names_known: false,
    replacements: 2,
    resizes: 0,
    writes: 0,
    faults: &[Fault::Any],
    without: None,
};
const NO_FAULT: Scope = Scope { writes: 1, faults: &[], ..ANY_FAULT };
const OLD_MACHINE: Scope = Scope { nodes: 4, writes: 1, faults: &[Fault::ChangeMachine, Fault::GoBack], ..ANY_FAULT };
const LOST_TOMBSTONE: Scope = Scope { faults: &[Fault::WipeFormerMember, Fault::GoBack], ..ANY_FAULT };
const DECLARATION: Scope = Scope { faults: &[Fault::Retire, Fault::GoBack], ..ANY_FAULT };
const KNOWN_NODES: Scope = Scope { are_names_known: true, ..DECLARATION };
const SIGHTED_IMAGE: Scope = Scope { faults: &[Fault::Retire, Fault::GoBackVisibly], ..ANY_FAULT };

impl Model for Scope {
    type State = Group;
    type Action = Step;

    fn init_states(&self) -> Vec<Group> {
        vec![Group::founded(*self)]
    }

    fn actions(&self, group: &Group, steps: &mut Vec<Step>) {
        group.list_steps(steps);
    }

    fn next_state(&self, group: &Group, step: Step) -> Option<Group> {
        Some(group.after(step)).filter(|next| next != group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, group: &Group| !group.may_elect_a_laggard()),
            Property::always(BEARS_OUTAGE, |_, group: &Group| group.bears_outage()),
            Property::always(BEARS_BLACKOUT, |_, group: &Group| group.bears_blackout()),
        ]
    }
}

/// The properties that some state breaks. The search ends at the first.
fn broken(scope: Scope) -> Vec<&'static str> {
    // With one thread, the first is the same in every run.
    let threads = if scope.without.is_some() { 1 } else { 4 };
    let checker = scope.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{scope:?}: {} states", checker.unique_state_count());
    let discoveries = checker.discoveries().into_iter();
    discoveries.inspect(|(name, path)| println!("{name}: {:?}", path.clone().into_actions())).map(|it| it.0).collect()
}

#[test]
fn the_rules_hold_through_two_replacements_and_any_fault() {
    assert_eq!(broken(ANY_FAULT), [""; 0]);
}

#[test]
fn the_rules_hold_through_a_replacement_and_any_two_faults() {
    assert_eq!(broken(Scope { replacements: 1, writes: 1, faults: &[Fault::Any; 2], ..ANY_FAULT }), [""; 0]);
}

#[test]
fn the_rules_hold_through_growing_shrinking_and_any_fault() {
    assert_eq!(broken(Scope { replacements: 0, resizes: 3, writes: 1, ..ANY_FAULT }), [""; 0]);
}

#[test]
fn the_rules_hold_through_a_return_to_an_old_machine() {
    assert_eq!(broken(OLD_MACHINE), [""; 0]);
}

#[test]
fn the_rules_hold_through_the_loss_of_a_tombstone() {
    assert_eq!(broken(LOST_TOMBSTONE), [""; 0]);
}

#[test]
fn the_rules_hold_among_five_voters_through_a_replacement_and_any_fault() {
    assert_eq!(broken(Scope { nodes: 6, tolerate: 2, replacements: 1, ..ANY_FAULT }), [""; 0]);
}

#[test]
fn the_rules_hold_among_five_voters_through_any_two_faults() {
    let faults = &[Fault::Any; 2];
    assert_eq!(broken(Scope { tolerate: 2, replacements: 0, writes: 1, faults, ..ANY_FAULT }), [""; 0]);
}

#[test]
fn a_declaration_revives_no_group_that_knows_the_later_nodes() {
    assert_eq!(broken(KNOWN_NODES), [""; 0]);
}

#[test]
fn a_declaration_revives_no_group_that_can_tell_its_old_disk() {
    assert_eq!(broken(SIGHTED_IMAGE), [""; 0]);
}

/// The limit that the guarantees state. Such a group is just like one that was never replaced, which a declaration must bring back.
#[test]
fn a_declaration_revives_a_group_that_can_do_neither() {
    assert_eq!(broken(DECLARATION), [ONE_HISTORY]);
}

#[test]
fn without_a_roll_call_a_declaration_revives_a_group_among_known_nodes() {
    assert!(broken(Scope { without: Some(Rule::RollCall), ..KNOWN_NODES }).contains(&ONE_HISTORY));
}

#[test]
fn without_sightings_a_declaration_revives_a_group_among_unknown_nodes() {
    assert!(broken(Scope { without: Some(Rule::Sightings), ..SIGHTED_IMAGE }).contains(&ONE_HISTORY));
}

#[test]
fn without_tombstones_one_old_image_revives_a_group() {
    assert!(broken(Scope { without: Some(Rule::Tombstones), ..ANY_FAULT }).contains(&ONE_HISTORY));
}

#[test]
fn without_hearsay_the_loss_of_a_tombstone_is_never_made_good() {
    assert!(broken(Scope { without: Some(Rule::Hearsay), ..LOST_TOMBSTONE }).contains(&ONE_HISTORY));
}

#[test]
fn without_named_learners_an_old_machine_votes() {
    assert!(broken(Scope { without: Some(Rule::NamedLearners), ..OLD_MACHINE }).contains(&ONE_HISTORY));
}

#[test]
fn without_joint_memberships_a_zone_stops_the_group() {
    assert!(broken(Scope { without: Some(Rule::JointMemberships), ..NO_FAULT }).contains(&BEARS_OUTAGE));
}

#[test]
fn without_flushed_removals_a_blackout_stops_the_group() {
    assert!(broken(Scope { without: Some(Rule::FlushedRemovals), ..NO_FAULT }).contains(&BEARS_BLACKOUT));
}
