//! Works out a call's home for another build, from the expression and the arguments' types in its stored schema.

use std::collections::BTreeSet;
use std::fmt;

use loom_protocol::schema::{Kind, Member, MemberOf, Type};
use loom_protocol::{ARGUMENT_DEPTH, Call, Path, Payload};
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

/// Where one build's event has its home among a call's arguments.
#[derive(PartialEq)]
pub(super) struct Way {
    steps: Vec<Step>,
    /// Whether the schema shows an address there, so that the build reads nothing else.
    ends_at_address: bool,
    /// How many of the steps are certain, if not all. The next is to a member whose key is guessed from its name in the source.
    certain_steps: Option<usize>,
}

#[derive(PartialEq)]
enum Step {
    Member { key: String, required: Required },
    Item(usize),
}

/// Whether the build refuses a call that lacks a member.
#[derive(PartialEq)]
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
        Some(Self { steps, ends_at_address: form.is_some_and(|form| form.ends_with("-address")), certain_steps })
    }

    /// Where the call's home is, or most likely is. If that is a guess, the second part has the addresses that it may be, though no
    /// more than two different ones.
    pub(super) fn follow(&self, call: &Call) -> (Home, Vec<Path>) {
        let mut candidates = Vec::new();
        let reader = Reader { way: self, taken: 0, is_on_way: true, candidates: &mut candidates };
        let arguments = match &call.args {
            args if args.is_deeper_than(ARGUMENT_DEPTH) => None,
            args if args.bytes.is_empty() => Payload::empty_object(args.encoding).to_value_with(reader).ok(),
            args => args.to_value_with(reader).ok(),
        };
        (arguments.map_or(Home::Hidden, |arguments| self.home_in(arguments)), candidates)
    }

    fn home_in(&self, mut value: Argument) -> Home {
        let absent_if = |is_sure| if is_sure && self.ends_at_address { Home::Absent } else { Home::Hidden };
        for step in &self.steps {
            value = match (step, value) {
                (_, Argument::Struct { next: Some(next), .. } | Argument::List { next: Some(next) }) => *next,
                (Step::Member { required, .. }, Argument::Struct { may_have_alias, .. }) => {
                    return absent_if(required.is_missed(may_have_alias));
                }
                (Step::Member { required, .. }, Argument::Text(_) | Argument::Scalar) => {
                    return absent_if(required.is_missed(false));
                }
                // A struct's members can be given by their positions, which the schema does not have.
                (Step::Member { .. }, _) => return Home::Hidden,
                (Step::Item(_), _) => return absent_if(true),
            };
        }
        if let Argument::Text(text) = value { text.parse().map_or(absent_if(true), Home::At) } else { absent_if(true) }
    }
}

/// Where a call's home is by `way`, if the schema shows one, or where it most likely is.
pub(super) fn likeliest_home(way: Option<&Way>, call: &Call) -> Option<Path> {
    match way.map(|way| way.follow(call)) {
        Some((Home::At(home), _)) => Some(home),
        Some((Home::Absent, candidates)) if candidates.is_empty() => None,
        _ => only_address_in(call),
    }
}

/// The address in a call's arguments, if they have just one. That is the best guess at a home which the schema does not show.
pub(super) fn only_address_in(call: &Call) -> Option<Path> {
    let (_, mut all) = Way { steps: Vec::new(), ends_at_address: false, certain_steps: Some(0) }.follow(call);
    all.pop().filter(|_| all.is_empty())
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
    fn is_missed(&self, may_have_alias: bool) -> bool {
        match self {
            Self::Always => true,
            Self::Among(_) => !may_have_alias,
            Self::Perhaps => false,
        }
    }
}

fn resolve<'a>(named: &'a Type, kind: &'a Kind) -> &'a Type {
    if let Type::Named(name) = named { kind.types.get(name).unwrap_or(&Type::Any) } else { named }
}

/// Of a struct or a list, only the part to which the way leads `next` is kept. Any client can have its call read, and a tree of
/// all the arguments would take hundreds of times their size.
enum Argument {
    Text(String),
    /// Bytes that are text. A member's key may have this form.
    Bytes(String),
    Struct {
        next: Option<Box<Argument>>,
        may_have_alias: bool,
    },
    List {
        next: Option<Box<Argument>>,
    },
    Scalar,
    Other,
}

/// Reads a value to which so many steps have been `taken`, or one that lies aside from there.
struct Reader<'a> {
    way: &'a Way,
    taken: usize,
    is_on_way: bool,
    candidates: &'a mut Vec<Path>,
}

impl<'a> Reader<'a> {
    fn step(&self) -> Option<&'a Step> {
        self.way.steps.get(self.taken).filter(|_| self.is_on_way)
    }

    fn within(&mut self, is_next: bool) -> Reader<'_> {
        let taken = self.taken + usize::from(is_next);
        Reader { way: self.way, taken, is_on_way: is_next, candidates: self.candidates }
    }
}

impl<'de> DeserializeSeed<'de> for Reader<'_> {
    type Value = Argument;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Argument, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! visits {
    ($($method:ident($($value:ty)?) => $form:ident),*) => {$(
        fn $method<E>(self $(, _: $value)?) -> Result<Argument, E> {
            Ok(Argument::$form)
        }
    )*};
}

impl<'de> Visitor<'de> for Reader<'_> {
    type Value = Argument;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an argument")
    }

    visits! {
        visit_unit() => Scalar, visit_none() => Scalar, visit_bool(bool) => Scalar, visit_i64(i64) => Scalar,
        visit_u64(u64) => Scalar, visit_f64(f64) => Scalar
    }

    fn visit_str<E>(self, text: &str) -> Result<Argument, E> {
        if self.way.certain_steps.is_some_and(|certain| certain <= self.taken) && self.candidates.len() < 2 {
            self.candidates.extend(text.parse().ok().filter(|address| !self.candidates.contains(address)));
        }
        Ok(Argument::Text(text.into()))
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Argument, E> {
        Ok(str::from_utf8(bytes).map_or(Argument::Other, |text| Argument::Bytes(text.into())))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, extension: D) -> Result<Argument, D::Error> {
        IgnoredAny::deserialize(extension).map(|_| Argument::Other)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Argument, A::Error> {
        let mut next = None;
        for at in 0.. {
            let is_next = matches!(self.step(), Some(&Step::Item(index)) if index == at);
            match items.next_element_seed(self.within(is_next))? {
                Some(item) if is_next => next = Some(Box::new(item)),
                Some(_) => {}
                None => break,
            }
        }
        Ok(Argument::List { next })
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Argument, A::Error> {
        let (mut next, mut may_have_alias, mut is_struct) = (None, false, true);
        // No key is a candidate.
        while let Some(found) = entries.next_key_seed(Reader { candidates: &mut Vec::new(), ..self.within(false) })? {
            let mut is_next = false;
            match (found, self.step()) {
                (Argument::Text(found) | Argument::Bytes(found), Some(Step::Member { key, required })) => {
                    is_next = found == *key;
                    may_have_alias |= matches!(required, Required::Among(keys) if !keys.contains(&found));
                }
                (Argument::Text(_) | Argument::Bytes(_), _) => {}
                _ => is_struct = false,
            }
            let member = entries.next_value_seed(self.within(is_next))?;
            if is_next {
                next = Some(Box::new(member));
            }
        }
        // Serde takes a number for the member at that position, so the addresses in such a map stay candidates.
        Ok(if is_struct { Argument::Struct { next, may_have_alias } } else { Argument::Other })
    }
}
