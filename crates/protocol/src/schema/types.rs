//! The types of stored values, and whether one reads every value of another without losing anything.

mod special;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::special::Special;
use super::Kind;

/// The values that a type may store. Only their form counts, so a Rust type may be renamed.
///
/// ```
/// use loom_protocol::schema::Type;
///
/// // The form of a `(bool, u8)`.
/// let pair = Type::Tuple(vec![Type::Bool, Type::Integer { min: 0, max: 255 }]);
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Type {
    /// Any value at all.
    Any,
    /// `()`, or `None`.
    Null,
    /// A `bool`.
    Bool,
    /// An integer of up to 64 bits.
    Integer {
        /// The least.
        min: i128,
        /// The greatest.
        max: i128,
    },
    /// A floating-point number with so many bits.
    Float(u8),
    /// A string.
    Text {
        /// The greatest length.
        max: Option<u64>,
        /// What sort of text it must be, such as a name.
        form: Option<String>,
    },
    /// Just this value, in JSON: a variant without contents, or a tag.
    Constant(String),
    /// The same for a variant that has other names. This one is not in JSON.
    Variant(String, OtherNames),
    /// A list or a set.
    List {
        /// The type of its items.
        item: Box<Type>,
        /// The least length.
        min: u64,
        /// The greatest.
        max: Option<u64>,
        /// Whether it drops repeated items.
        is_set: bool,
    },
    /// A tuple.
    Tuple(Vec<Type>),
    /// A struct, or a variant with contents, whose name is then its one member.
    Struct(BTreeMap<String, Member>),
    /// A map within a value.
    Map {
        /// The pattern that its keys match, unless they are any text.
        keys: Option<String>,
        /// The type of its values.
        value: Box<Type>,
        /// The type of its keys, if they are integers whose range is known.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        integer: Option<Box<Type>>,
        /// What earlier releases recorded beside that. It is only written again as it was read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        named: Option<Box<Type>>,
        /// The exact type of its keys, unless the pattern says all. Earlier releases recorded none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        key: Option<Box<Type>>,
    },
    /// An enum or an option.
    OneOf(Vec<Type>),
    /// Several types that are flattened into one value.
    AllOf(Vec<Type>),
    /// One of its kind's [`types`](super::Kind::types).
    Named(String),
    /// A type that reads only itself.
    Other(String),
    /// A type whose values are not just those of its form.
    Special(Special, Box<Type>),
}

/// A member of a struct.
///
/// ```
/// use loom_protocol::schema::{Member, Type};
///
/// // The form of `struct Door { open: bool }`.
/// let open = Member { value: Type::Bool, required: true, default: None, names: Default::default() };
/// let door = Type::Struct([("open".to_owned(), open)].into());
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its type.
    pub value: Type,
    /// Whether a value without it can't be read.
    pub required: bool,
    /// What it is in a value without it, in JSON, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default: Option<String>,
    /// What else it is called.
    #[serde(default, skip_serializing_if = "OtherNames::is_empty")]
    pub names: OtherNames,
}

/// The names of a member or a variant besides that by which it is read. Earlier releases recorded none.
///
/// ```
/// use loom_protocol::schema::OtherNames;
///
/// // Those of `#[serde(rename = "of")] bell`.
/// let names = OtherNames { source: Some("bell".to_owned()), ..OtherNames::default() };
/// ```
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct OtherNames {
    /// Its name in the source, if it has a `rename` of its own.
    pub source: Option<String>,
    /// The name under which it is written, if that is another.
    pub written: Option<String>,
    /// Those by which it is read too.
    pub aliases: BTreeSet<String>,
}

impl OtherNames {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// How these would miss what was written with the `old` ones, which go with the same name. None if they would not.
    pub(super) fn miss(&self, old: &Self) -> Option<String> {
        let written = old.written.as_ref().filter(|_| old.written != self.written)?;
        (!self.aliases.contains(written)).then(|| format!("was written as `{written}`, and has no such alias"))
    }
}

impl Type {
    /// The name of a variant without contents, or of a tag's, and what else it is called.
    pub fn variant(&self) -> Option<(String, OtherNames)> {
        match self {
            Self::Constant(json) => Some((serde_json::from_str(json).ok()?, OtherNames::default())),
            Self::Variant(name, others) => Some((name.clone(), others.clone())),
            _ => None,
        }
    }

    /// The type of such a variant.
    pub fn of_variant(name: String, others: OtherNames) -> Self {
        if others.is_empty() {
            Self::Constant(serde_json::Value::from(name).to_string())
        } else {
            Self::Variant(name, others)
        }
    }

    /// Stands for an argument whose type has no `JsonSchema`, and which therefore can't be compared.
    pub fn undescribed() -> Self {
        Self::Other("undescribed".to_owned())
    }

    /// The names of its own members, or its own name as a variant, each with what else it is called.
    pub(super) fn names(&self) -> Vec<(String, OtherNames)> {
        match self {
            Self::Struct(members) => {
                members.iter().map(|(name, member)| (name.clone(), member.names.clone())).collect()
            }
            _ => Vec::from_iter(self.variant()),
        }
    }

    /// The aliases among those, each after the name that it stands for.
    pub(super) fn aliases(&self) -> Vec<(String, String)> {
        let pairs = |(name, others): (String, OtherNames)| others.aliases.into_iter().map(move |it| (name.clone(), it));
        self.names().into_iter().flat_map(pairs).collect()
    }

    /// Calls `visit` for this type, and then for each that is spelled out in it.
    pub(super) fn each_part(&mut self, visit: &mut impl FnMut(&mut Self)) {
        visit(self);
        match self {
            Self::List { item: inner, .. } | Self::Map { value: inner, .. } => inner.each_part(visit),
            Self::Tuple(parts) | Self::OneOf(parts) | Self::AllOf(parts) => {
                parts.iter_mut().for_each(|part| part.each_part(visit));
            }
            Self::Struct(members) => members.values_mut().for_each(|member| member.value.each_part(visit)),
            _ => {}
        }
    }

    /// The default of each member at any depth, in JSON, if all members with its name have the same.
    pub fn defaults(&self, types: &BTreeMap<String, Self>) -> BTreeMap<String, String> {
        let mut all = BTreeMap::new();
        for (name, members) in members_within(self, types) {
            let default = members[name].default.as_ref();
            all.entry(name).or_insert(default).take_if(|agreed| Some(*agreed) != default);
        }
        all.into_iter().filter_map(|(name, default)| Some((name.to_owned(), default?.clone()))).collect()
    }

    pub(super) fn is_struct(&self, types: &BTreeMap<String, Self>) -> bool {
        match resolve(self, types) {
            Self::AllOf(parts) => parts.iter().any(|part| matches!(part, Self::Struct(_))),
            other => matches!(other, Self::Struct(_)),
        }
    }
}

/// A member's name, and all the members of its struct.
pub type MemberOf<'a> = (&'a str, &'a BTreeMap<String, Member>);

/// The members of all the structs that a value of this type may hold, at any depth.
pub(super) fn members_within<'a>(top: &'a Type, types: &'a BTreeMap<String, Type>) -> Vec<MemberOf<'a>> {
    let structs = parts_within(top, types)
        .into_iter()
        .filter_map(|part| if let Type::Struct(it) = part { Some(it) } else { None });
    structs.flat_map(|members| members.keys().map(move |name| (name.as_str(), members))).collect()
}

pub(super) fn count<T: PartialEq>(all: &[T], one: &T) -> usize {
    all.iter().filter(|it| *it == one).count()
}

pub(super) fn parts_within<'a>(top: &'a Type, types: &'a BTreeMap<String, Type>) -> Vec<&'a Type> {
    let (mut found, mut open, mut seen) = (Vec::new(), vec![top], BTreeSet::new());
    while let Some(next) = open.pop() {
        match next {
            Type::Named(name) if seen.insert(name) => open.extend(types.get(name)),
            Type::List { item: inner, .. } | Type::Map { value: inner, .. } => open.push(inner),
            Type::Tuple(parts) | Type::OneOf(parts) | Type::AllOf(parts) => open.extend(parts),
            Type::Struct(members) => open.extend(members.values().map(|member| &member.value)),
            _ => {}
        }
        found.push(next);
    }
    found
}

/// Where and how two types differ.
pub(super) struct Mismatch {
    place: String,
    how: String,
}

pub(super) struct Comparison<'a> {
    new_types: &'a BTreeMap<String, Type>,
    old_types: &'a BTreeMap<String, Type>,
    /// Whether both records tell which types are special.
    is_exact: bool,
    /// The pairs that have been found to fit, or are being compared. Taking the latter to fit ends the recursion.
    fitting: Vec<(&'a Type, &'a Type)>,
    /// The places of the members that may be gone.
    pub(super) retired: Option<&'a BTreeSet<String>>,
}

impl<'a> Comparison<'a> {
    pub(super) fn new(new: &'a Kind, old: &'a Kind) -> Self {
        let is_exact = new.is_exact && old.is_exact;
        Self { new_types: &new.types, old_types: &old.types, is_exact, fitting: Vec::new(), retired: None }
    }

    /// Whether `new` reads every value that `old` may have stored at `place`, and would store all of it again.
    pub(super) fn reads(&mut self, new: &'a Type, old: &'a Type, place: &str) -> Result<(), Mismatch> {
        let changed = || Mismatch { place: place.to_owned(), how: format!("was {old}, and is {new}") };
        let fits = match (new, old) {
            // What was recorded as any value may have been JSON. What was recorded as a float was not.
            (Type::Special(Special::Json, _), _) if !self.is_exact => {
                parts_within(old, self.old_types).into_iter().all(|part| *part.form() == Type::Any || part.is_json())
            }
            (Type::Special(..), _) | (_, Type::Special(..)) if !self.is_exact => {
                return self.reads(new.form(), old.form(), place);
            }
            (Type::Named(_), _) | (_, Type::Named(_)) => return self.reads_named(new, old, place),
            (_, Type::OneOf(options)) => return options.iter().try_for_each(|old| self.reads(new, old, place)),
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
                self.reads(item, old_item, &format!("{place}[]"))?;
                min <= old_min && allows(*max, *old_max) && (*was_set || !is_set)
            }
            (
                Type::Map { keys, value, integer, key, .. },
                Type::Map { keys: old_keys, value: old_value, integer: old_integer, key: old_key, .. },
            ) => {
                self.reads(value, old_value, &format!("{place}[]"))?;
                let ranges = [integer.as_ref().zip(old_integer.as_ref()), key.as_ref().zip(old_key.as_ref())];
                keys == old_keys && ranges.into_iter().flatten().all(|(new, old)| self.reads(new, old, place).is_ok())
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
                Some(((name, names), (old_name, old_names))) if name == old_name => match names.miss(&old_names) {
                    Some(how) => return Err(Mismatch { place: format!("{place}.{name}"), how }),
                    None => true,
                },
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
        let result = self.reads(resolve(new, self.new_types), resolve(old, self.old_types), place);
        if result.is_err() {
            // What was found meanwhile may rest on this pair.
            self.fitting.truncate(known);
        }
        result
    }

    fn some_option_reads(&mut self, options: &'a [Type], old: &'a Type, place: &str) -> Result<(), Mismatch> {
        let mut closest = Mismatch { place: place.to_owned(), how: format!("can no longer be {old}") };
        for option in options.iter().filter(|option| !is_other_variant(option, old)) {
            match self.reads(option, old, place) {
                Ok(()) => return Ok(()),
                Err(mismatch) if mismatch.place.len() > closest.place.len() => closest = mismatch,
                Err(_) => {}
            }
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
        let is_retired = |name| self.retired.is_some_and(|retired| retired.contains(&format!("{place}.{name}")));
        if let Some(name) = old_members.keys().find(|name| !members.contains_key(*name) && !is_retired(*name)) {
            return Err(mismatch(name, "is gone"));
        }
        for (name, new) in members {
            if new.required && !old_members.get(name).is_some_and(|old| old.required) {
                return Err(mismatch(name, "may be missing from stored values, and has no `#[serde(default)]`"));
            }
        }
        for (name, old) in old_members.iter().filter(|(name, _)| members.contains_key(*name)) {
            if let Some(how) = members[name].names.miss(&old.names) {
                return Err(mismatch(name, &how));
            }
            self.reads(&members[name].value, &old.value, &format!("{place}.{name}"))?;
        }
        Ok(())
    }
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

pub(super) fn resolve<'a>(named: &'a Type, types: &'a BTreeMap<String, Type>) -> &'a Type {
    match named {
        Type::Named(name) => types.get(name).unwrap_or(&Type::Any),
        other => other,
    }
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

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |types: &[Self], between| types.iter().map(Self::to_string).collect::<Vec<_>>().join(between);
        match self {
            Self::Any => write!(f, "any value"),
            Self::Null => write!(f, "nothing"),
            Self::Bool => write!(f, "bool"),
            Self::Integer { min, max } => {
                for bits in [8, 16, 32, 64] {
                    if (*min, *max) == (0, (1 << bits) - 1) {
                        return write!(f, "u{bits}");
                    } else if (*min, *max) == (-1 << (bits - 1), (1 << (bits - 1)) - 1) {
                        return write!(f, "i{bits}");
                    }
                }
                write!(f, "an integer from {min} to {max}")
            }
            Self::Float(bits) => write!(f, "f{bits}"),
            Self::Text { form: Some(form), .. } => write!(f, "text ({form})"),
            Self::Text { max: Some(max), .. } => write!(f, "text of up to {max} bytes"),
            Self::Text { .. } => write!(f, "text"),
            Self::List { item, is_set: true, .. } => write!(f, "a set of {item}"),
            Self::List { item, max: Some(max), .. } => write!(f, "[{item}; {max}]"),
            Self::List { item, .. } => write!(f, "a list of {item}"),
            Self::Tuple(parts) => write!(f, "({})", list(parts, ", ")),
            Self::Struct(members) => {
                let shown = members.iter().map(|(name, member)| match &member.value {
                    tag @ (Self::Constant(_) | Self::Variant(..)) => format!("{name}: {tag}"),
                    _ => name.clone(),
                });
                write!(f, "{{ {} }}", shown.collect::<Vec<_>>().join(", "))
            }
            Self::Map { key: Some(keys), value, .. } | Self::Map { integer: Some(keys), value, .. } => {
                write!(f, "a map from {keys} to {value}")
            }
            Self::Map { keys: Some(keys), value, .. } => write!(f, "a map from {keys} to {value}"),
            Self::Map { value, .. } => write!(f, "a map from text to {value}"),
            Self::OneOf(options) => write!(f, "{}", list(options, " or ")),
            Self::AllOf(parts) => write!(f, "{}", list(parts, " with ")),
            Self::Special(Special::NonZero, form) => write!(f, "{form} other than 0"),
            Self::Special(special, _) => write!(f, "{special}"),
            Self::Variant(name, _) => write!(f, "{name:?}"),
            Self::Constant(text) | Self::Named(text) | Self::Other(text) => write!(f, "{text}"),
        }
    }
}
