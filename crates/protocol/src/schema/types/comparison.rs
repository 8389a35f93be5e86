//! Whether one type reads every value of another as it was written.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::{Absence, Member, OtherNames, Reading, Special, Type, parts_within, resolve};
use crate::schema::Kind;

/// Where and how two types differ.
pub(in crate::schema) struct Mismatch {
    place: String,
    how: String,
}

pub(in crate::schema) struct Comparison<'a> {
    new_types: &'a BTreeMap<String, Type>,
    old_types: &'a BTreeMap<String, Type>,
    /// Whether both records tell which types are special.
    is_exact: bool,
    /// The pairs that have been found to fit, or are being compared. Taking the latter to fit ends the recursion.
    fitting: Vec<(&'a Type, &'a Type)>,
    /// Whether the old record has the defaults of its members. The earliest have none.
    has_defaults: bool,
    /// The places of the members that may be gone.
    pub(in crate::schema) retired: BTreeSet<String>,
    /// Whether old values reach clients as they are, and so must have a form that the new type writes.
    pub(in crate::schema) is_verbatim: bool,
    /// What the new type makes of old values that do not say it themselves.
    pub(in crate::schema) readings: Vec<Reading<'a>>,
}

impl<'a> Comparison<'a> {
    pub(in crate::schema) fn new(new: &'a Kind, old: &'a Kind) -> Self {
        Self {
            new_types: &new.types,
            old_types: &old.types,
            is_exact: new.is_exact && old.is_exact,
            has_defaults: old.is_exact || !old.audiences.is_empty(),
            fitting: Vec::new(),
            retired: BTreeSet::new(),
            is_verbatim: false,
            readings: Vec::new(),
        }
    }

    /// Whether `new` reads every value that `old` may have stored at `place`, and would store all of it again.
    pub(in crate::schema) fn reads(&mut self, new: &'a Type, old: &'a Type, place: &str) -> Result<(), Mismatch> {
        let (nils, old_nils) = (new.nils(self.new_types), old.nils(self.old_types));
        let becomes_none = nils > 0
            && old_nils > 0
            && old.is_unit(self.old_types)
            && !new.is_unit(self.new_types)
            && *new.form() != Type::Any;
        if self.is_exact && ((1..nils).contains(&old_nils) || becomes_none) {
            self.readings.push(Reading::of_nil(old, place));
        }
        self.fits(new, old, place)
    }

    /// The same for the keys of a map or the items of a set. Two of those may differ in nothing but a retired member.
    pub(in crate::schema) fn reads_keys(&mut self, new: &'a Type, old: &'a Type, place: &str) -> Result<(), Mismatch> {
        if self.is_verbatim {
            return self.reads(new, old, place);
        }
        let retired = std::mem::take(&mut self.retired);
        let result = self.reads(new, old, place);
        self.retired = retired;
        result
    }

    /// The same, where either type may be only one of the options at `place`.
    fn fits(&mut self, new: &'a Type, old: &'a Type, place: &str) -> Result<(), Mismatch> {
        let changed = || Mismatch { place: place.to_owned(), how: format!("was {old}, and is {new}") };
        let fits = match (new, old) {
            // What was recorded as any value may have been JSON. What was recorded as a float was not.
            (Type::Special(Special::Json, _), _) if !self.is_exact => {
                parts_within(old, self.old_types).into_iter().all(|part| *part.form() == Type::Any || part.is_json())
            }
            (Type::Special(..), _) | (_, Type::Special(..)) if !self.is_exact => {
                return self.fits(new.form(), old.form(), place);
            }
            (Type::Named(_), _) | (_, Type::Named(_)) => return self.reads_named(new, old, place),
            (_, Type::OneOf(options)) => return options.iter().try_for_each(|old| self.fits(new, old, place)),
            (Type::OneOf(options), _) => return self.some_option_reads(options, old, place),
            (Type::Any, _) => {
                let is_json_text = |part: &Type| matches!(part, Type::Special(Special::JsonText, _));
                !self.is_exact || !parts_within(old, self.old_types).into_iter().any(is_json_text)
            }
            (Type::Special(..), _) | (_, Type::Special(..)) => self.reads_special(new, old, place),
            (Type::Integer { min, max }, Type::Integer { min: old_min, max: old_max }) => {
                min <= old_min && max >= old_max
            }
            (Type::Float(bits), Type::Float(old_bits)) => bits >= old_bits,
            (Type::Text { max, form }, Type::Text { max: old_max, form: old_form }) => {
                allows(*max, *old_max) && (form.is_none() || form == old_form)
            }
            (
                Type::List { item, min, max, is_set },
                Type::List { item: old_item, min: old_min, max: old_max, is_set: was_set },
            ) => {
                let reads = if *is_set { Self::reads_keys } else { Self::reads };
                reads(self, item, old_item, &format!("{place}[]"))?;
                min <= old_min && allows(*max, *old_max) && (*was_set || !is_set)
            }
            (
                Type::Map { keys, value, integer, key, .. },
                Type::Map { keys: old_keys, value: old_value, integer: old_integer, key: old_key, .. },
            ) => {
                self.reads(value, old_value, &format!("{place}[]"))?;
                let ranges = [integer.as_ref().zip(old_integer.as_ref()), key.as_ref().zip(old_key.as_ref())];
                keys == old_keys
                    && ranges.into_iter().flatten().all(|(new, old)| self.reads_keys(new, old, place).is_ok())
            }
            // A map whose keys are variants is recorded in either form, by whether one of them has contents or a doc comment.
            (Type::Map { key: Some(key), value, .. }, Type::Struct(old_members)) => {
                let variants = variants_among(key);
                for (name, old) in old_members {
                    let is_entry = old.absence != Some(Absence::Omitted);
                    let Some(names) = variants.get(name).filter(|_| is_entry) else { return Err(changed()) };
                    self.reads_name(name, names, &old.names, place)?;
                    self.reads(value, &old.value, &format!("{place}.{name}"))?;
                }
                !variants.is_empty()
            }
            (Type::Struct(members), Type::Map { key: Some(key), value, .. }) => {
                let variants = variants_among(key);
                for (name, old_names) in &variants {
                    let Some(new) = members.get(name).filter(|it| it.is_entry()) else { return Err(changed()) };
                    self.reads_name(name, &new.names, old_names, place)?;
                    self.reads(&new.value, value, &format!("{place}[]"))?;
                }
                matches!(&**key, Type::OneOf(options) if options.len() == variants.len().max(1))
            }
            (Type::Tuple(parts), Type::Tuple(old_parts)) if parts.len() == old_parts.len() => {
                for (number, (new, old)) in parts.iter().zip(old_parts).enumerate() {
                    self.reads(new, old, &format!("{place}.{number}"))?;
                }
                true
            }
            (Type::AllOf(parts), Type::AllOf(old_parts)) if parts.len() == old_parts.len() => {
                for (new, old) in parts.iter().zip(old_parts) {
                    self.reads(new, old, place)?;
                }
                true
            }
            (Type::Struct(members), Type::Struct(old_members)) => {
                return self.reads_struct(members, old_members, place);
            }
            (Type::Variant(..), _) | (_, Type::Variant(..)) => match new.variant().zip(old.variant()) {
                Some(((name, names), (old_name, old_names))) if name == old_name => {
                    return self.reads_name(&name, &names, &old_names, place);
                }
                _ => false,
            },
            _ => new == old,
        };
        if fits { Ok(()) } else { Err(changed()) }
    }

    fn reads_special(&mut self, new: &'a Type, old: &'a Type, place: &str) -> bool {
        match (new, old) {
            (Type::Special(is, form), Type::Special(was, old_form)) if is == was => {
                self.reads(form, old_form, place).is_ok()
            }
            (Type::Special(Special::Json, _), _) => parts_within(old, self.old_types).into_iter().all(Type::is_json),
            (Type::Special(Special::Bytes, _), _) | (_, Type::Special(Special::Bytes, _)) if self.is_verbatim => false,
            (Type::Special(Special::Bytes, form), _) => self.reads(form, old, place).is_ok(),
            (Type::Special(Special::NonZero, form), Type::Integer { min, max }) => {
                !(*min..=*max).contains(&0) && self.reads(form, old, place).is_ok()
            }
            (Type::Special(..), _) => false,
            (_, Type::Special(was, form)) => was.within(form).is_some_and(|old| self.reads(new, old, place).is_ok()),
            _ => unreachable!("one of them is special"),
        }
    }

    fn reads_named(&mut self, new: &'a Type, old: &'a Type, place: &str) -> Result<(), Mismatch> {
        if self.fitting.iter().any(|pair| std::ptr::eq(pair.0, new) && std::ptr::eq(pair.1, old)) {
            return Ok(());
        }
        let known = self.fitting.len();
        self.fitting.push((new, old));
        let result = self.fits(resolve(new, self.new_types), resolve(old, self.old_types), place);
        // What fits by a retired member fits only in this place. What was found meanwhile may rest on this pair.
        if result.is_err() || self.retired.iter().any(|member| member.starts_with(place)) {
            self.fitting.truncate(known);
        }
        result
    }

    fn some_option_reads(&mut self, options: &'a [Type], old: &'a Type, place: &str) -> Result<(), Mismatch> {
        let mut closest = Mismatch { place: place.to_owned(), how: format!("can no longer be {old}") };
        for option in options.iter().filter(|option| !is_other_variant(option, old)) {
            let known = self.readings.len();
            match self.fits(option, old, place) {
                Ok(()) => return Ok(()),
                Err(mismatch) if mismatch.place.len() > closest.place.len() => closest = mismatch,
                Err(_) => {}
            }
            self.readings.truncate(known);
        }
        Err(closest)
    }

    fn reads_struct(
        &mut self,
        members: &'a BTreeMap<String, Member>,
        old_members: &'a BTreeMap<String, Member>,
        place: &str,
    ) -> Result<(), Mismatch> {
        let mismatch = |name: &str, how: &str| Mismatch { place: format!("{place}.{name}"), how: how.to_owned() };
        // A map can't pass over a key.
        let passes_over = self.is_verbatim || !members.values().any(Member::is_entry);
        let is_retired = |name| passes_over && self.retired.contains(&format!("{place}.{name}"));
        if let Some(name) = old_members.keys().find(|name| !members.contains_key(*name) && !is_retired(*name)) {
            return Err(mismatch(name, "is gone"));
        }
        for (name, new) in members {
            if new.required && !old_members.get(name).is_some_and(|old| old.required) {
                return Err(mismatch(name, "may be missing from stored values, and has no `#[serde(default)]`"));
            }
        }
        members.iter().try_for_each(|(name, new)| self.reads_member(name, new, old_members, place))
    }

    /// Whether `new` reads the member with this name, and also its absence, in the struct at `place`.
    pub(in crate::schema) fn reads_member(
        &mut self,
        name: &'a str,
        new: &'a Member,
        old_members: &'a BTreeMap<String, Member>,
        place: &str,
    ) -> Result<(), Mismatch> {
        let own_place = format!("{place}.{name}");
        if let Some(old) = old_members.get(name) {
            self.reads_name(name, &new.names, &old.names, place)?;
            self.reads(&new.value, &old.value, &own_place)?;
            if let Some(how) = new.misses_omission(old).filter(|_| self.has_defaults) {
                return Err(Mismatch { place: own_place, how });
            }
        }
        if self.has_defaults || !old_members.contains_key(name) {
            self.readings.extend(Reading::of_absence(name, new, self.new_types, old_members, &own_place));
        }
        Ok(())
    }

    fn reads_name(&self, name: &str, new: &OtherNames, old: &OtherNames, place: &str) -> Result<(), Mismatch> {
        let (is, was) = (new.written_or(name), old.written_or(name));
        let respelled =
            (self.is_verbatim && is != was).then(|| format!("was written as `{was}`, and is written as `{is}`"));
        respelled
            .or_else(|| new.miss(old))
            .map_or(Ok(()), |how| Err(Mismatch { place: format!("{place}.{name}"), how }))
    }
}

/// The variants without contents, if this is an enum.
fn variants_among(key: &Type) -> BTreeMap<String, OtherNames> {
    let Type::OneOf(options) = key else { return BTreeMap::new() };
    options.iter().filter_map(Type::variant).collect()
}

/// Whether two structs have different tags, or no member in common.
fn is_other_variant(new: &Type, old: &Type) -> bool {
    let (Type::Struct(members), Type::Struct(old_members)) = (new, old) else { return false };
    let mut shared = old_members.iter().filter_map(|(name, old)| Some((&members.get(name)?.value, &old.value)));
    (shared.clone().next().is_none() && !old_members.is_empty())
        || shared.any(|(new, old)| match (new, old) {
            (Type::Constant(new), Type::Constant(old)) => new != old,
            _ => new.variant().zip(old.variant()).is_some_and(|(new, old)| new.0 != old.0),
        })
}

/// Whether a bound is at least the old one.
fn allows(max: Option<u64>, old_max: Option<u64>) -> bool {
    max.unwrap_or(u64::MAX) >= old_max.unwrap_or(u64::MAX)
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`{}` {}", self.place, self.how)
    }
}
