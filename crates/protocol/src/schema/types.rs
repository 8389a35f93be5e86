//! The types of stored values.

mod absence;
mod comparison;
mod special;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::absence::Absence;
pub(super) use self::absence::{Reading, unsettled};
pub(super) use self::comparison::Comparison;
pub use self::special::Special;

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
/// let open = Member { value: Type::Bool, required: true, default: None, names: Default::default(), absence: None };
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
    /// Why the type itself may write a value without it. Earlier releases recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<Absence>,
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

    /// The name that is written, of that which is read as `name`.
    pub(super) fn written_or<'a>(&'a self, name: &'a str) -> &'a str {
        self.written.as_deref().unwrap_or(name)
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

pub(super) fn resolve<'a>(named: &'a Type, types: &'a BTreeMap<String, Type>) -> &'a Type {
    match named {
        Type::Named(name) => types.get(name).unwrap_or(&Type::Any),
        other => other,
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
