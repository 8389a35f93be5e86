//! Completes a stored schema with what no macro of Loom's has seen: aliases and the widths of keys, which the types' decoders
//! [tell](crate::probe), and the names under which members and variants are written.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::mem::{Discriminant, discriminant};

use loom_protocol::schema::{Member, OtherNames, Type};
use serde_json::Value;

use super::integer_keys::{Texts, example};
use crate::keywords::reduce_integer;
use crate::probe::{Answer, Ask, Step};

/// Completes the type of a field or of a method's arguments. `written` is the same type as its `Serialize` has it.
pub(super) fn survey(value: &mut Type, types: &mut Types, written: (&Type, &Types), texts: &Texts, ask: Ask) {
    let mut survey = Survey { types, written_types: written.1, seen: HashSet::new(), steps: Vec::new(), texts, ask };
    survey.visit(value, written.0);
}

type Types = BTreeMap<String, Type>;

struct Survey<'a> {
    types: &'a mut Types,
    written_types: &'a Types,
    /// The named types that have been visited, each with what could be seen of its decoder. More may be in another place.
    seen: HashSet<(String, Discriminant<Answer>)>,
    /// Those to the type that is being visited.
    steps: Vec<Step>,
    texts: &'a Texts,
    ask: Ask,
}

impl<'a> Survey<'a> {
    fn visit(&mut self, place: &mut Type, written: &'a Type) {
        let written =
            if let Type::Named(name) = written { self.written_types.get(name).unwrap_or(written) } else { written };
        match place {
            Type::Named(name) => {
                let sight = discriminant(&(self.ask)(&self.steps, None));
                // It is taken out meanwhile, so that a type which holds itself is not entered again.
                if self.types.contains_key(name) && self.seen.insert((name.clone(), sight)) {
                    let mut named = self.types.remove(name).expect("it has just been found");
                    self.visit(&mut named, written);
                    self.types.insert(name.clone(), named);
                }
            }
            Type::OneOf(parts) => {
                let (written, read) = (parts_of(written, parts.len()), Vec::from_iter(parts.iter().flat_map(names_in)));
                for (part, written) in parts.iter_mut().zip(written) {
                    match part {
                        Type::Struct(members) if members.len() == 1 => self.visit_members(members, written, true),
                        _ => self.visit(part, written),
                    }
                    note_written_variant(part, written, &read);
                }
            }
            Type::AllOf(parts) => {
                let written = parts_of(written, parts.len());
                parts.iter_mut().zip(written).for_each(|(part, written)| self.visit(part, written));
            }
            Type::Tuple(parts) => {
                let examples = Vec::from_iter(parts.iter().map(|part| example(part, self.types, self.texts)));
                for ((at, part), written) in parts.iter_mut().enumerate().zip(parts_of(written, examples.len())) {
                    self.visit_within(Step::Item(examples[..at].to_vec()), part, written);
                }
            }
            Type::List { item, .. } => self.visit_within(Step::Item(Vec::new()), item, contents_of(written)),
            Type::Map { keys, value, integer, .. } => {
                if let (Some(_), None, Answer::Integer(name)) =
                    (keys, &integer, (self.ask)(&self.then(Step::MapKey), None))
                {
                    *integer = Some(Box::new(reduce_integer(name, &Value::Null)));
                }
                self.visit_within(Step::MapValue, value, contents_of(written));
            }
            Type::Struct(members) => self.visit_members(members, written, false),
            Type::Constant(_) | Type::Variant(..) => {
                if let Some((name, mut others)) = place.variant() {
                    others.aliases.extend(self.aliases(&self.steps, &name));
                    note_written(&name, &mut others, written.variant().map(|(written, _)| written));
                    *place = Type::of_variant(name, others);
                }
            }
            _ => {}
        }
    }

    fn visit_within(&mut self, step: Step, place: &mut Type, written: &'a Type) {
        self.steps.push(step);
        self.visit(place, written);
        self.steps.pop();
    }

    /// If they are the one member that stands for a variant, its position says under which name it is written.
    fn visit_members(&mut self, members: &mut BTreeMap<String, Member>, written: &'a Type, is_variant: bool) {
        let tag = |(key, member): (&String, &Member)| Some((key.clone(), member.value.variant()?.0.into()));
        let tags = Vec::from_iter(members.iter().filter(|(_, member)| member.required).filter_map(tag));
        // The schema of a map whose keys are variants is that of a struct.
        let is_map = (self.ask)(&self.steps, None) == Answer::Other;
        let naming = if is_map { self.then(Step::MapKey) } else { self.steps.clone() };
        let (written, read) = (members_of(written), BTreeSet::from_iter(members.keys().cloned()));
        if !is_variant && !matches!((self.ask)(&naming, None), Answer::Names(_)) {
            guess_written(members, &written);
        }
        for (name, member) in members {
            member.names.aliases.extend(self.aliases(&naming, name).into_iter().filter(|alias| !read.contains(alias)));
            let is_its_own = |key: &str| key == name || member.names.aliases.contains(key);
            let twin = written.iter().find(|(key, _)| is_its_own(key));
            note_written(name, &mut member.names, twin.map(|(key, _)| (*key).clone()));
            // An adjacent tag says how the contents are to be read.
            let tags = Vec::from_iter(tags.iter().filter(|(tag, _)| tag != name).cloned());
            let twin = twin.or(written.first().filter(|_| written.len() == 1 && read.len() == 1));
            let step = Step::Entry { tags, key: name.clone() };
            self.visit_within(step, &mut member.value, twin.map_or(&Type::Any, |(_, twin)| &twin.value));
        }
    }

    /// The other names that mean the same as `name` to the decoder of the struct or the enum at the end of `steps`.
    fn aliases(&self, steps: &[Step], name: &str) -> Vec<String> {
        let Answer::Names(all) = (self.ask)(steps, None) else { return Vec::new() };
        let meaning = (self.ask)(steps, Some(name));
        if !all.contains(&name) || !matches!(meaning, Answer::Meaning(_)) {
            return Vec::new();
        }
        // Serde lists the names of one member side by side.
        let is_alias = |other: &&&str| (self.ask)(steps, Some(other)) == meaning;
        let (before, after) = all.split_at(all.iter().position(|it| *it == name).unwrap_or(0));
        let aliases = before.iter().rev().take_while(is_alias).chain(after[1..].iter().take_while(is_alias));
        aliases.map(|&alias| alias.to_owned()).collect()
    }

    fn then(&self, step: Step) -> Vec<Step> {
        self.steps.iter().cloned().chain([step]).collect()
    }
}

/// A member or a variant that is `written` under one of its aliases says so.
fn note_written(name: &str, others: &mut OtherNames, written: Option<String>) {
    if others.written.is_none() {
        others.written = written.filter(|written| written != name && others.aliases.contains(written));
    }
}

/// Where a struct's aliases are out of sight, its names that are only written must be those of the members that are only read.
/// Which is whose does not show, so each of those members is taken to read them all.
fn guess_written(members: &mut BTreeMap<String, Member>, written: &[(&String, &Member)]) {
    let is_read = |key: &String| members.iter().any(|(name, member)| name == key || member.names.aliases.contains(key));
    let unread = Vec::from_iter(written.iter().map(|(key, _)| (*key).clone()).filter(|key| !is_read(key)));
    let unwritten = members
        .iter_mut()
        .filter(|(name, member)| !written.iter().any(|(key, _)| key == name || member.names.aliases.contains(*key)));
    let unwritten = Vec::from_iter(unwritten);
    if unwritten.len() == unread.len() {
        for ((_, member), key) in unwritten.into_iter().zip(&unread) {
            member.names.aliases.extend(unread.iter().cloned());
            member.names.written = Some(key.clone());
        }
    }
}

/// Variants are listed in the order of the source, so which is written as what shows also where their aliases do not.
/// If that is a name by which another is `read`, the two lists are not in step.
fn note_written_variant(variant: &mut Type, written: &Type, read: &[String]) {
    let note = |others: &mut OtherNames, written: &String| {
        if !read.contains(written) && others.written.is_none() {
            others.aliases.insert(written.clone());
            others.written = Some(written.clone());
        }
    };
    if let Some(((name, mut others), (written, _))) = variant.variant().zip(written.variant()) {
        note(&mut others, &written);
        *variant = Type::of_variant(name, others);
    } else if let (Type::Struct(members), Type::Struct(written)) = (variant, written) {
        let is_alone = members.len() == 1 && written.len() == 1;
        for (name, member) in members {
            match (written.get(name), written.keys().next()) {
                (Some(tag), _) if tag.value.variant().is_some() => {
                    note_written_variant(&mut member.value, &tag.value, read)
                }
                (None, Some(written)) if is_alone => note(&mut member.names, written),
                _ => {}
            }
        }
    }
}

/// What may be the name of this variant.
fn names_in(variant: &Type) -> Vec<String> {
    let Type::Struct(members) = variant else { return Vec::from_iter(variant.variant().map(|(name, _)| name)) };
    let tags = members.values().filter_map(|member| Some(member.value.variant()?.0));
    tags.chain(members.keys().filter(|_| members.len() == 1).cloned()).collect()
}

/// As many parts as are read. Nothing is known of them if another number is written.
fn parts_of(written: &Type, count: usize) -> Vec<&Type> {
    match written {
        Type::OneOf(parts) | Type::AllOf(parts) | Type::Tuple(parts) if parts.len() == count => parts.iter().collect(),
        _ => vec![&Type::Any; count],
    }
}

fn contents_of(written: &Type) -> &Type {
    if let Type::List { item: inner, .. } | Type::Map { value: inner, .. } = written { inner } else { &Type::Any }
}

fn members_of(written: &Type) -> Vec<(&String, &Member)> {
    if let Type::Struct(members) = written { members.iter().collect() } else { Vec::new() }
}
