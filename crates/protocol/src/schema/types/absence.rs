//! What a type makes of the parts that a stored value does not spell out: a member that is missing, and nil.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Member, Special, Type, members_within, resolve};

/// Why a type may write a value without one of its members.
///
/// ```
/// use loom_protocol::schema::{Absence, Member};
///
/// fn has_skip_serializing_if(member: &Member) -> bool {
///     member.absence == Some(Absence::Omitted)
/// }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// The member is empty, `None` or false.
    Omitted,
    /// The struct stands for a map, which has no such key.
    NoEntry,
}

impl Member {
    /// Whether it stands for a key of a map.
    pub fn is_entry(&self) -> bool {
        self.absence == Some(Absence::NoEntry)
    }

    /// The value for which it is left out, in JSON. Earlier releases showed that only by recording no default.
    pub fn omitted_value(&self) -> Option<&str> {
        match (self.absence, self.default.as_deref()) {
            (Some(Absence::Omitted), Some(null)) => Some(null),
            (Some(Absence::Omitted) | None, None) if !self.required => self.value.empty(),
            _ => None,
        }
    }

    /// What it is in a value without it, in JSON, if that is known.
    pub(in crate::schema) fn when_missing(&self) -> Option<&str> {
        self.omitted_value().filter(|_| self.absence.is_some()).or(self.default.as_deref())
    }

    /// How this would misread a value in which `old` was left out.
    pub(super) fn misses_omission(&self, old: &Self) -> Option<String> {
        let (was, is) = (old.omitted_value()?, self.when_missing());
        // An earlier release recorded a key of a map, and a default that JSON lacks, just as an omitted member.
        let may_be_unchanged = old.absence.is_none() && (is.is_none() || self.is_entry());
        let is_kept = may_be_unchanged || (is == Some(was) && !self.is_entry());
        (!is_kept).then(|| {
            format!("was left out when it was {was}, and would then be read as {}", is.unwrap_or("another value"))
        })
    }
}

impl Type {
    /// The value for which a member of this type may be left out, in JSON, unless it is an option.
    pub(super) fn empty(&self) -> Option<&'static str> {
        match self {
            Self::Bool => Some("false"),
            Self::Text { .. } => Some("\"\""),
            Self::List { .. } => Some("[]"),
            Self::Map { .. } | Self::Struct(_) => Some("{}"),
            _ => None,
        }
    }

    /// Whether it is `()` or a unit struct, within any newtypes that do not hold themselves.
    pub(super) fn is_unit(&self, types: &BTreeMap<String, Self>) -> bool {
        std::iter::successors(Some(self), |it| Some(resolve(it, types)))
            .take(types.len() + 1)
            .any(|it| *it == Self::Null)
    }

    /// Stands for nil within so many `Some`s.
    pub fn some_nil(somes: usize) -> Self {
        Self::Other(format!("{}None{}", "Some(".repeat(somes), ")".repeat(somes)))
    }

    /// How many of its values are nil within any number of `Some`s.
    pub fn nils(&self, types: &BTreeMap<String, Self>) -> usize {
        self.nils_beyond(types, &mut Vec::new())
    }

    /// The types that have been `seen` lead back to themselves.
    fn nils_beyond<'a>(&'a self, types: &'a BTreeMap<String, Self>, seen: &mut Vec<&'a str>) -> usize {
        match self {
            Self::Null | Self::Special(Special::Json, _) => 1,
            Self::Named(name) if !seen.contains(&name.as_str()) => {
                seen.push(name);
                types.get(name).map_or(0, |definition| definition.nils_beyond(types, seen))
            }
            Self::OneOf(options) => {
                let own = (1..).take_while(|somes| options.contains(&Self::some_nil(*somes))).count();
                own + options.iter().map(|option| option.nils_beyond(types, seen)).max().unwrap_or(0)
            }
            _ => 0,
        }
    }
}

/// What one build makes of something in an old type's values. Whether that is a change depends on the other builds.
pub(in crate::schema) struct Reading<'a> {
    /// The address of that part of the old type, and the name of the member if it is about one.
    subject: (usize, &'a str),
    place: String,
    outcome: Outcome<'a>,
}

enum Outcome<'a> {
    /// The old type had nil, which this reads as a `None` that it was not.
    Wrapped,
    /// The old type lacks the member, or it is an option that may have been left out.
    Filled { value: Value, was_null: bool, members: BTreeSet<&'a str> },
    /// This leaves the member out for one value, and the old type would read another.
    Omitted { is: &'a str, read_as: &'a str },
}

impl<'a> Reading<'a> {
    pub(super) fn of_nil(old: &Type, place: &str) -> Self {
        Self { subject: (std::ptr::from_ref(old).addr(), ""), place: place.to_owned(), outcome: Outcome::Wrapped }
    }

    /// That of the member `new`, which has this name, and whose build has these `types`.
    pub(super) fn of_absence(
        name: &'a str,
        new: &'a Member,
        types: &'a BTreeMap<String, Type>,
        old_members: &'a BTreeMap<String, Member>,
        place: &str,
    ) -> Option<Self> {
        let old = old_members.get(name);
        if new.is_entry() || old.is_some_and(Member::is_entry) {
            return None;
        }
        let filled = |json: &str, was_null| {
            let members = members_within(&new.value, types).into_iter().filter(|(name, all)| !all[*name].is_entry());
            let members = members.map(|(name, all)| all[name].names.written_or(name)).collect();
            Some(Outcome::Filled { value: serde_json::from_str(json).ok()?, was_null, members })
        };
        let outcome = match (old.map(|old| old.default.as_deref()), new.omitted_value()) {
            (None, _) => filled(new.when_missing()?, false)?,
            (Some(Some("null")), _) => filled(new.when_missing().filter(|is| *is != "null")?, true)?,
            (Some(read_as), is) => Outcome::Omitted { is: is.filter(|is| Some(*is) != read_as)?, read_as: read_as? },
        };
        Some(Self { subject: (std::ptr::from_ref(old_members).addr(), name), place: place.to_owned(), outcome })
    }

    /// Whether it matters only to old nodes, which meet no state of a higher version.
    pub(in crate::schema) fn is_for_old_nodes(&self) -> bool {
        matches!(self.outcome, Outcome::Omitted { .. })
    }

    fn agrees_with(&self, other: &Self) -> bool {
        match (&self.outcome, &other.outcome) {
            (Outcome::Filled { value, members, .. }, Outcome::Filled { value: theirs, members: their_members, .. }) => {
                is_same(value, theirs, &|key| members.contains(key) || their_members.contains(key))
            }
            (own, theirs) => std::mem::discriminant(own) == std::mem::discriminant(theirs),
        }
    }
}

/// How the first of `own` readings changes a value. `others` are those that the cluster's builds have of the same old type.
///
/// A reading that one of those shares changes nothing any more. Else a cluster could never leave what an earlier release let in.
pub(in crate::schema) fn unsettled<'a>(
    mut own: Vec<Reading<'a>>,
    mut others: impl Iterator<Item = Vec<Reading<'a>>>,
) -> Option<String> {
    // A member that was never stored may become `None`, which says just that.
    own.retain(|it| !matches!(it.outcome, Outcome::Filled { value: Value::Null, .. }));
    let mut earlier = BTreeMap::new();
    while !own.is_empty()
        && let Some(readings) = others.next()
    {
        for theirs in readings {
            own.retain(|it| it.subject != theirs.subject || !it.agrees_with(&theirs));
            if let Outcome::Filled { value, .. } = theirs.outcome {
                earlier.insert(theirs.subject, value);
            }
        }
    }
    own.into_iter().find_map(|Reading { subject, place, outcome }| match outcome {
        Outcome::Wrapped => Some(format!(
            "`{place}` has a value that is stored as nothing, and its new `Option` would read that as `None`"
        )),
        Outcome::Filled { value, was_null, .. } => {
            let was = if was_null { &Value::Null } else { earlier.get(&subject)? };
            Some(format!("`{place}` may be missing from stored values, where it was {was}, and would become {value}"))
        }
        Outcome::Omitted { is, read_as } => {
            Some(format!("`{place}` is now left out when it is {is}, and an old node would then read it as {read_as}"))
        }
    })
}

/// Whether two defaults are the same, but for wider floats and for members of structs that only one has.
fn is_same(one: &Value, other: &Value, is_member: &dyn Fn(&str) -> bool) -> bool {
    match (one, other) {
        (Value::Array(one), Value::Array(other)) => {
            one.len() == other.len() && one.iter().zip(other).all(|(one, other)| is_same(one, other, is_member))
        }
        // Two variants.
        (Value::Object(one), Value::Object(other))
            if (one.len(), other.len()) == (1, 1) && one.keys().ne(other.keys()) =>
        {
            false
        }
        (Value::Object(one), Value::Object(other)) => one.keys().chain(other.keys()).all(|key| {
            one.get(key)
                .zip(other.get(key))
                .map_or_else(|| is_member(key), |(one, other)| is_same(one, other, is_member))
        }),
        (Value::Number(one), Value::Number(other)) if one.is_f64() && other.is_f64() => {
            one.as_f64().map(|it| it as f32) == other.as_f64().map(|it| it as f32)
        }
        _ => one == other,
    }
}
