//! Works out a call's home for another build, from the expression and the arguments' types in its stored schema.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use loom_protocol::schema::{Kind, Member, MemberOf, Type};
use loom_protocol::{ARGUMENT_DEPTH, Call, Path};
use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::limits::PATH_BYTES;

/// Where one build's event has its home among a call's arguments.
pub(super) struct Way {
    steps: Vec<Step>,
    /// Whether the schema shows an address there, so that the build reads nothing else.
    ends_at_address: bool,
    /// Whether the home is an address in the call, under whatever key. A default or a type of the application's may make one up.
    is_spelled_out: bool,
    /// How many of the steps are certain, if not all. The next is to a member whose key is guessed from its name in the source.
    certain_steps: Option<usize>,
}

enum Step {
    Member { key: String, required: Required },
    Item(usize),
}

/// Whether the build refuses a call that lacks a member.
enum Required {
    Always,
    /// Unless it has a key besides these, which may be an alias.
    Among(BTreeSet<String>),
    Perhaps,
}

/// What another build makes of a call.
#[derive(PartialEq, Eq)]
pub(super) enum Home {
    At(Path),
    /// It finds no home, and so can't have applied it.
    Absent,
    /// There is no telling.
    Hidden,
}

impl Way {
    /// None if the schema does not show where `expression` leads, as when it calls a function.
    pub(super) fn of(kind: &Kind, event: &str, expression: &str) -> Option<Self> {
        let method = kind.methods.get(event)?;
        // Anything but a parameter's name is the start of a call, a static or the like.
        let first = expression.split(['.', '[']).next()?.trim_start_matches("r#");
        if !first.chars().all(|it| (it.is_alphanumeric() && !it.is_uppercase()) || it == '_') {
            return None;
        }
        // The expression then starts with the name of the `#[args]` parameter, which no call has.
        let is_whole = matches!(method.arguments, Type::Named(_));
        let (mut steps, mut value) = (Vec::new(), &method.arguments);
        for part in expression.split(['.', '[']).skip(is_whole.into()) {
            let (part, is_index) = part.strip_suffix(']').map_or((part, false), |index| (index, true));
            let step;
            (step, value) = match (part.parse(), value) {
                // A type that has a name may have an order of its own.
                (Ok(index), Type::List { item, is_set: false, .. }) if is_index => (Step::Item(index), &**item),
                (Ok(index), Type::Tuple(parts)) if !is_index => (Step::Item(index), parts.get(index)?),
                (Ok(_), _) => return None,
                (Err(_), _) => {
                    let name = part.trim_start_matches("r#");
                    if is_index || !name.chars().all(|it| it.is_alphanumeric() || it == '_') {
                        return None;
                    }
                    match Step::to_member(name, resolve(value, kind), !is_whole && steps.is_empty()) {
                        Some(described) => described,
                        None if has_misleading_name(&kind.read_in_method(event), name) => return None,
                        None => (Step::Member { key: name.to_owned(), required: Required::Perhaps }, &Type::Any),
                    }
                }
            };
            steps.push(step);
        }
        let form = if let Type::Text { form, .. } = resolve(value, kind) { form.as_deref() } else { None };
        let members = steps.iter().enumerate().skip((!is_whole).into()).filter_map(|(at, step)| match step {
            Step::Member { key, .. } => Some((at, key)),
            Step::Item(_) => None,
        });
        let (places, keys): (Vec<_>, Vec<_>) = members.unzip();
        let certain_steps = places.first().copied().filter(|_| !keys.into_iter().eq(&method.home_keys));
        let ends_at_address = form.is_some_and(|form| form.ends_with("-address"));
        let is_optional = |step: &Step| matches!(step, Step::Member { required: Required::Perhaps, .. });
        let is_spelled_out = !matches!(value, Type::Named(_) | Type::Any) && !steps.iter().any(is_optional);
        Some(Self { steps, ends_at_address, is_spelled_out, certain_steps })
    }

    /// Where the call's home is, or most likely is. The second part has every address that it may be, if that is a guess.
    pub(super) fn follow(&self, call: &Call) -> (Home, Vec<Path>) {
        let mut candidates = Vec::new();
        (self.follow_noting(call, &mut candidates), candidates)
    }

    fn follow_noting(&self, call: &Call, candidates: &mut Vec<Path>) -> Home {
        let Some(mut value) = arguments_of(call) else { return Home::Hidden };
        let absent_if = |is_sure| if is_sure && self.ends_at_address { Home::Absent } else { Home::Hidden };
        for (at, step) in self.steps.iter().enumerate() {
            if self.certain_steps == Some(at) {
                value.list_addresses(candidates);
            }
            value = match (step, value) {
                (Step::Member { key, required }, Argument::Struct(mut members)) => match members.remove(key) {
                    Some(member) => member,
                    None => return absent_if(required.is_missed_in(&members)),
                },
                (Step::Member { required, .. }, Argument::Address(_) | Argument::Scalar) => {
                    return absent_if(required.is_missed_in(&BTreeMap::new()));
                }
                // A struct's members can be given by their positions, which the schema does not have.
                (Step::Member { .. }, _) => return Home::Hidden,
                (&Step::Item(index), Argument::List(mut items)) if index < items.len() => items.swap_remove(index),
                (Step::Item(_), _) => return absent_if(true),
            };
        }
        if let Argument::Address(address) = value { Home::At(address) } else { absent_if(true) }
    }
}

/// What this build knows of the home of an event of its own, if it can't read a call's arguments. A build with the same schema may.
pub(super) struct OwnHome {
    way: Option<Way>,
    /// The arguments without which no such build applies a call.
    required: Vec<String>,
}

impl OwnHome {
    pub(super) fn of(kind: &Kind, event: &str, expression: &str) -> Self {
        let mut required = Vec::new();
        if let Some(Type::Struct(all)) = kind.methods.get(event).map(|method| &method.arguments) {
            required.extend(all.iter().filter(|(_, argument)| argument.required).map(|(name, _)| name.clone()));
        }
        Self { way: Way::of(kind, event, expression), required }
    }

    /// Where the call's home is, or most likely is.
    pub(super) fn likeliest(&self, call: &Call) -> Option<Path> {
        match self.way.as_ref().map(|way| way.follow(call)) {
            Some((Home::At(home), _)) => Some(home),
            Some((Home::Absent, candidates)) if candidates.is_empty() => None,
            _ => only_home_in(call),
        }
    }

    /// Whether the call may have been applied with its record elsewhere than at `home`.
    pub(super) fn may_be_elsewhere(&self, call: &Call, home: Option<&Path>) -> bool {
        let arguments = match arguments_of(call) {
            Some(Argument::Struct(all)) if self.required.iter().all(|name| all.contains_key(name)) => {
                Argument::Struct(all)
            }
            Some(all @ Argument::Map(_)) => all,
            _ => return false,
        };
        let Some(way) = &self.way else { return true };
        let (found, mut candidates) = way.follow(call);
        match found {
            Home::At(address) => candidates.push(address),
            Home::Absent => {}
            Home::Hidden if way.is_spelled_out => arguments.list_addresses(&mut candidates),
            Home::Hidden => return true,
        }
        candidates.iter().any(|other| Some(other).filter(|other| is_home_of(call, other)) != home)
    }
}

/// Whether a call that has this for its `home` runs there, and not at its target.
pub(super) fn is_home_of(call: &Call, home: &Path) -> bool {
    home.as_str().len() <= PATH_BYTES && *home != call.to && call.to.contains(home)
}

/// The address in a call's arguments, if they have just one. That is the best guess at a home which the schema does not show.
pub(super) fn only_home_in(call: &Call) -> Option<Path> {
    let mut all = Vec::new();
    arguments_of(call)?.list_addresses(&mut all);
    all.pop().filter(|last| all.iter().all(|other| other == last))
}

impl Step {
    /// The step to the member of `outer` that has this name in the source, and that member's type. None if the schema does not
    /// show which it is.
    fn to_member<'a>(name: &str, outer: &'a Type, is_argument: bool) -> Option<(Self, &'a Type)> {
        let Type::Struct(members) = outer else { return None };
        // `rename_all` changes no more than this takes away.
        let plain = |name: &str| name.replace(['_', '-'], "").to_lowercase();
        let may_be_it = |(key, member): &(&String, &Member)| {
            member.names.source.as_ref().map_or_else(|| plain(key) == plain(name), |source| source == name)
        };
        let (key, member) = match Vec::from_iter(members.iter().filter(may_be_it))[..] {
            [only] => only,
            // A flattened struct may have a namesake.
            ref alike if alike.iter().any(|(_, member)| member.names.source.is_some()) => return None,
            ref alike => *alike.iter().find(|(key, _)| *key == name)?,
        };
        let required = match member.required {
            true if is_argument => Required::Always,
            true => Required::Among(members.keys().cloned().collect()),
            false => Required::Perhaps,
        };
        Some((Self::Member { key: key.clone(), required }, &member.value))
    }
}

/// Whether one of these members is renamed to `name`, or from it.
fn has_misleading_name(members: &[MemberOf<'_>], name: &str) -> bool {
    members
        .iter()
        .any(|&(key, all)| all[key].names.source.as_ref().is_some_and(|source| (source == name) != (key == name)))
}

impl Required {
    fn is_missed_in(&self, others: &BTreeMap<String, Argument>) -> bool {
        match self {
            Self::Always => true,
            Self::Among(keys) => others.keys().all(|key| keys.contains(key)),
            Self::Perhaps => false,
        }
    }
}

fn resolve<'a>(named: &'a Type, kind: &'a Kind) -> &'a Type {
    if let Type::Named(name) = named { kind.types.get(name).unwrap_or(&Type::Any) } else { named }
}

enum Argument {
    Address(Path),
    Struct(BTreeMap<String, Argument>),
    /// The values of one whose keys are not all text. Serde takes a number for the member at that position.
    Map(Vec<Argument>),
    List(Vec<Argument>),
    Scalar,
    Other,
}

impl Argument {
    fn list_addresses(&self, all: &mut Vec<Path>) {
        match self {
            Self::Address(address) => all.push(address.clone()),
            Self::Struct(members) => members.values().for_each(|member| member.list_addresses(all)),
            Self::Map(items) | Self::List(items) => items.iter().for_each(|item| item.list_addresses(all)),
            Self::Scalar | Self::Other => {}
        }
    }
}

/// Any client can have this run. An untagged enum would copy the arguments once for each level of their nesting.
impl<'de> Deserialize<'de> for Argument {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyArgument)
    }
}

struct AnyArgument;

macro_rules! visits {
    ($($method:ident($($value:ty)?) => $form:ident),*) => {$(
        fn $method<E>(self $(, _: $value)?) -> Result<Argument, E> {
            Ok(Argument::$form)
        }
    )*};
}

impl<'de> Visitor<'de> for AnyArgument {
    type Value = Argument;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an argument")
    }

    visits! {
        visit_unit() => Scalar, visit_none() => Scalar, visit_bool(bool) => Scalar, visit_i64(i64) => Scalar,
        visit_u64(u64) => Scalar, visit_f64(f64) => Scalar, visit_bytes(&[u8]) => Other
    }

    fn visit_str<E>(self, text: &str) -> Result<Argument, E> {
        Ok(text.parse().map_or(Argument::Scalar, Argument::Address))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, extension: D) -> Result<Argument, D::Error> {
        IgnoredAny::deserialize(extension).map(|_| Argument::Other)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Argument, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).collect::<Result<_, _>>().map(Argument::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Argument, A::Error> {
        let (mut members, mut others) = (BTreeMap::new(), Vec::new());
        while let Some(entry) = entries.next_entry()? {
            match entry {
                (Key::Text(key), member) => drop(members.insert(key, member)),
                (Key::Other(_), member) => others.push(member),
            }
        }
        if others.is_empty() {
            return Ok(Argument::Struct(members));
        }
        others.extend(members.into_values());
        Ok(Argument::Map(others))
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Key {
    Text(String),
    Other(IgnoredAny),
}

fn arguments_of(call: &Call) -> Option<Argument> {
    if call.args.bytes.is_empty() {
        return Some(Argument::Struct(BTreeMap::new()));
    }
    if call.args.is_deeper_than(ARGUMENT_DEPTH) { None } else { call.args.to_value().ok() }
}
