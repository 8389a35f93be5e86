//! What a build would lose of the fields that earlier ones have stored, and what it would wrongly take for its own.
//!
//! A new `version` excuses nothing by itself. Each field that is dropped or retyped is either given up, in `retired`, or named by
//! the upgrade, in `converts`.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use super::types::{Comparison, Reading, resolve, unsettled};
use super::{Difference, Field, Kind, Sort, Type};

/// What the keys of a field's cells start with: a zero and three bytes of a hash, the first with its top bit set.
///
/// ```
/// assert_eq!(loom_protocol::schema::field_id("gold"), [0, 231, 217, 123]);
/// ```
pub const fn field_id(name: &str) -> [u8; 4] {
    let hash = loom_units::stable_hash(name.as_bytes()).to_le_bytes();
    [0, hash[0] | 0x80, hash[1], hash[2]]
}

/// The second id of a shared table, whose draft and published rows take turns under the two.
///
/// ```
/// assert_eq!(loom_protocol::schema::twin_id([0, 231, 217, 123]), [0, 231, 217, 122]);
/// ```
pub const fn twin_id(id: [u8; 4]) -> [u8; 4] {
    [id[0], id[1], id[2], id[3] ^ 1]
}

impl Kind {
    /// What this kind would lose or misread of the fields of `old`, whose version is no higher.
    pub(super) fn changed_fields(&self, old: &Self) -> Vec<Difference> {
        let (kind, is_upgraded) = (self.title(), self.version > old.version);
        let mut differences = Vec::new();
        for (name, was) in old.fields.iter().filter(|(name, _)| !self.converts_from(old, name)) {
            let convert = self.how_to_convert(old, name);
            let (change, remedy) = match self.fields.get(name) {
                None if self.retires(Sort::Field, name) => continue,
                None => (
                    format!("{kind} no longer has the field `{name}`"),
                    format!("If it was renamed, {convert}. To abandon it, declare `retired = [\"{name}\"]`."),
                ),
                Some(is) => {
                    // Within one version an old node may need the member, so no build may drop it.
                    let retired = if is_upgraded { self.retired_places(Sort::Field) } else { BTreeSet::new() };
                    let compare = |further: &[String]| {
                        let mut comparison = Comparison::new(self, old);
                        comparison.retired = retired.iter().chain(further).cloned().collect();
                        is.takes_over(was, name, &mut comparison).err()
                    };
                    let Some(how) = compare(&[]) else { continue };
                    let (mut remedy, gone) = (format!("Change it back, or {convert}."), gone_members(compare));
                    if !gone.is_empty() {
                        remedy += &format!(" To abandon it under the new version, declare `retired = {gone:?}`.");
                    }
                    (format!("in {kind}, {how}"), remedy)
                }
            };
            differences.push(Difference { change, remedy });
        }
        differences
    }

    /// Where this kind would make something else of the values of `old` than the `earlier` builds have.
    pub(super) fn reinterpreted_fields(&self, old: &Self, earlier: &[&Self]) -> Vec<Difference> {
        let mut differences = Vec::new();
        for name in old.fields.keys().filter(|_| self.version >= old.version) {
            let peers = earlier.iter().filter(|it| it.name == self.name && !self.converts_from(it, name));
            let own = self.readings_of_field(old, name);
            differences.extend(unsettled(own, peers.map(|peer| peer.readings_of_field(old, name))).map(|how| {
                Difference {
                    change: format!("in {}, {how}", self.title()),
                    remedy: format!("Change it back, or {}.", self.how_to_convert(old, name)),
                }
            }));
        }
        differences
    }

    fn readings_of_field<'a>(&'a self, old: &'a Self, field: &str) -> Vec<Reading<'a>> {
        let is_read = self.version >= old.version && !self.converts_from(old, field);
        let mut readings = is_read.then(|| self.compare_unconverted(old, field)).flatten().unwrap_or_default();
        readings.retain(|it| self.version == old.version || !it.is_for_old_nodes());
        readings
    }

    /// None unless this reads all that it has not given up of what `old` stores in `field`.
    fn compare_unconverted<'a>(&'a self, old: &'a Self, field: &str) -> Option<Vec<Reading<'a>>> {
        let mut comparison = Comparison::new(self, old);
        comparison.retired = self.retired_places(Sort::Field);
        self.fields.get(field)?.takes_over(old.fields.get(field)?, field, &mut comparison).ok()?;
        Some(comparison.readings)
    }

    /// Where this kind would take for its own what was left behind by `old`, which is one of `earlier`.
    pub(super) fn inherited_cells(&self, old: &Self, earlier: &[&Self]) -> Vec<Difference> {
        let (kind, mut differences) = (self.title(), Vec::new());
        for (name, is) in &self.fields {
            let overlaps = |(other, was): &(&String, &Field)| {
                // An earlier release let one build have both, and the next must be able to rename either.
                let has_twin = (is.shape == "shared" || was.shape == "shared") && !old.fields.contains_key(name);
                (*other != name && field_id(other) == field_id(name))
                    || (has_twin && twin_id(field_id(other)) == field_id(name))
            };
            for (other, _) in old.fields.iter().filter(overlaps) {
                differences.push(Difference {
                    change: format!(
                        "in {kind}, the field `{name}` would share its storage with the former field `{other}`"
                    ),
                    remedy: "Their names have the same hash. Give the new field another name.".to_owned(),
                });
            }
        }
        let members = old
            .all_retired(Sort::Field)
            .filter(|place| !self.fields.contains_key(*place) && !self.owns.contains(*place));
        for place in self.fields.keys().chain(&self.owns).map(String::as_str).chain(members) {
            let is_retired = old.retires(Sort::Field, place) || old.retires(Sort::Kind, place);
            let field = place.split(['.', '[']).next().filter(|_| !self.owns.contains(place)).unwrap_or(place);
            let had_it = |other: &&&Self| other.name == self.name && self.shares(other, place);
            let mut former = earlier.iter().filter(had_it);
            let is_given_up =
                !self.shares(old, place) && former.any(|former| former.version < old.version || is_retired);
            if is_given_up && self.version >= old.version && !self.converts_from(old, field) {
                differences.push(Difference {
                    change: format!(
                        "in {kind}, `{place}` has been given up, and would get the values that were left there"
                    ),
                    remedy: format!(
                        "Choose another name. To take those values up again, as after a deploy that was turned back, {}.",
                        self.how_to_convert(old, field)
                    ),
                });
            }
        }
        differences
    }

    /// Whether this has the version, the fields and the kinds of children of `other`, with no further member, and gives up the same.
    pub(super) fn goes_on_from(&self, other: &Self) -> bool {
        (&self.name, self.version, &self.owns, &self.retired)
            == (&other.name, other.version, &other.owns, &other.retired)
            && self.fields.keys().eq(other.fields.keys())
            && self.fields.keys().all(|field| other.unread_in_field(self, field).is_none())
    }

    /// Whether this reads all that it has not given up of what `old` stores in `field`, so that nothing needs to be converted.
    pub fn reads_unconverted(&self, old: &Self, field: &str) -> bool {
        self.compare_unconverted(old, field).is_some()
    }

    /// Whether this may read the keys that `old` stores in `field` as other ones, and not notice.
    pub fn garbles_keys(&self, old: &Self, field: &str) -> bool {
        let [is, was] = [self, old].map(|kind| kind.fields.get(field).and_then(|field| field.key.as_ref()));
        is.zip(was).is_some_and(|(is, was)| !is_encoded_alike(is, was))
    }

    fn converts_from(&self, old: &Self, field: &str) -> bool {
        self.version > old.version && self.converts.contains(field)
    }

    fn how_to_convert(&self, old: &Self, field: &str) -> String {
        let upgrade = format!("convert it in an `#[upgrade(converts = [\"{field}\"])]`");
        if self.version > old.version {
            return upgrade;
        }
        format!("declare `version = {}` and {upgrade}", u64::from(old.version) + 1)
    }

    /// Whether both kinds have this field, member or kind of children.
    fn shares(&self, other: &Self, place: &str) -> bool {
        (self.owns.contains(place) && other.owns.contains(place)) || (self.stores(place) && other.stores(place))
    }

    /// Whether there is such a field, or such a member as `items[].gems`.
    pub(super) fn stores(&self, place: &str) -> bool {
        let (name, rest) = place.split_at(place.find(['.', '[']).unwrap_or(place.len()));
        self.fields.get(name).is_some_and(|field| {
            let rest = rest.strip_prefix("[]").filter(|_| field.key.is_some()).unwrap_or(rest);
            has_place(&field.value, rest, &self.types, MAX_INDIRECTIONS)
        })
    }
}

/// The places of the members that are gone and can be retired. `compare` says what differs once some further ones are.
fn gone_members(compare: impl Fn(&[String]) -> Option<String>) -> Vec<String> {
    const MAX_NAMED: usize = 32;
    let mut gone = Vec::new();
    while gone.len() < MAX_NAMED
        && let Some(how) = compare(&gone)
        && let Some(place) = how.strip_suffix("` is gone").and_then(|how| how.strip_prefix('`'))
    {
        // It is within a key.
        if gone.pop_if(|last| *last == place).is_some() {
            break;
        }
        gone.push(place.to_owned());
    }
    gone
}

/// A type may be an option of itself, so only so many types are looked through for one step of a place.
const MAX_INDIRECTIONS: u8 = 8;

fn has_place(value: &Type, place: &str, types: &BTreeMap<String, Type>, indirections: u8) -> bool {
    let within = |inner, rest| has_place(inner, rest, types, MAX_INDIRECTIONS);
    let member = place.strip_prefix('.').map(|rest| rest.split_at(rest.find(['.', '[']).unwrap_or(rest.len())));
    match (resolve(value, types), member) {
        _ if place.is_empty() => true,
        (Type::OneOf(parts) | Type::AllOf(parts), _) if indirections > 0 => {
            parts.iter().any(|part| has_place(part, place, types, indirections - 1))
        }
        (named @ Type::Named(_), _) if indirections > 0 => has_place(named, place, types, indirections - 1),
        (Type::List { item: inner, .. } | Type::Map { value: inner, .. }, _) => {
            place.strip_prefix("[]").is_some_and(|rest| within(inner, rest))
        }
        (Type::Struct(members), Some((name, rest))) => members.get(name).is_some_and(|it| within(&it.value, rest)),
        (Type::Tuple(parts), Some((number, rest))) => {
            number.parse().ok().and_then(|number: usize| parts.get(number)).is_some_and(|part| within(part, rest))
        }
        _ => false,
    }
}

/// Signed keys are stored differently, so that negative ones come first. So are the parts of a tuple, and scores.
fn is_signed_alike(key: &Type, other: &Type) -> bool {
    let is_signed = |key: &Type| matches!(key, Type::Integer { min, .. } if *min < 0);
    match (key, other) {
        (Type::Tuple(parts), Type::Tuple(others)) => parts.iter().zip(others).all(|(a, b)| is_signed_alike(a, b)),
        _ => is_signed(key) == is_signed(other),
    }
}

fn is_encoded_alike(key: &Type, other: &Type) -> bool {
    match (key, other) {
        (Type::Tuple(parts), Type::Tuple(others)) => {
            parts.len() == others.len() && parts.iter().zip(others).all(|(a, b)| is_encoded_alike(a, b))
        }
        _ => discriminant(key) == discriminant(other) && is_signed_alike(key, other),
    }
}

impl Field {
    pub(super) fn takes_over<'a>(
        &'a self,
        old: &'a Self,
        name: &str,
        comparison: &mut Comparison<'a>,
    ) -> Result<(), String> {
        if self.shape != old.shape {
            return Err(format!("`{name}` was a {} field, and is a {} field", old.shape, self.shape));
        }
        if let (Some(is), Some(was)) = (&self.key, &old.key)
            && (!is_signed_alike(is, was) || comparison.reads_keys(is, was, name).is_err())
        {
            return Err(format!("the keys of `{name}` were {was}, and are {is}"));
        }
        if self.shape == "ranked" && !is_signed_alike(&self.value, &old.value) {
            return Err(format!("the scores of `{name}` were {}, and are {}", old.value, self.value));
        }
        let place = if self.key.is_some() { format!("{name}[]") } else { name.to_owned() };
        comparison.reads(&self.value, &old.value, &place).map_err(|mismatch| mismatch.to_string())
    }
}
