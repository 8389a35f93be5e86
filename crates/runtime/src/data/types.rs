//! Builds the [`Type`]s of one kind of context.
//!
//! A cluster compares these with the records of all its earlier builds. So the way in which a Rust type is recorded can't change.

use std::any::TypeId;
use std::collections::BTreeMap;

use loom_protocol::schema::{Absence, Member, OtherNames, Type};

use super::flaws::{Cause, Flaws};
use super::{Data, Exact, JsonForm};

/// Gathers what each [`Type::Named`] stands for.
#[derive(Default)]
pub struct Types {
    definitions: BTreeMap<String, Type>,
    /// The names that have been given, also to types whose definitions are still being written.
    names: BTreeMap<TypeId, String>,
    /// The types that are being [inlined](Self::inlined).
    open: Vec<TypeId>,
    pub(super) flaws: Flaws,
}

/// How a map is recorded, by the type of its keys.
#[derive(Clone, Copy)]
pub enum KeyForm {
    /// With the range of the primitive integer as which they are read.
    Integer(i128, i128),
    /// As a struct with a member for each key. The keys are an enum whose variants have neither contents nor doc comments.
    Variants,
    /// By the type of the keys alone.
    Other,
}

/// The names of a member or a variant.
pub struct Spelling {
    /// That by which it is read.
    pub name: &'static str,
    /// That under which it is written.
    pub written: &'static str,
    /// The others by which it is read.
    pub aliases: &'static [&'static str],
    /// That in the source, if it is a member with a `rename` of its own.
    pub source: Option<&'static str>,
}

impl Spelling {
    /// A name that is the only one.
    pub const fn plain(name: &'static str) -> Self {
        Self { name, written: name, aliases: &[], source: None }
    }

    /// The type of a variant without contents, or of a tag.
    pub fn constant(&self) -> Type {
        Type::of_variant(self.name.to_owned(), self.others())
    }

    /// A member that every value has.
    pub fn required(&self, value: Type) -> (String, Member) {
        (self.name.to_owned(), Member { value, required: true, default: None, names: self.others(), absence: None })
    }

    fn others(&self) -> OtherNames {
        OtherNames {
            source: self.source.map(str::to_owned),
            written: (self.written != self.name).then(|| self.written.to_owned()),
            aliases: self.aliases.iter().map(|&alias| alias.to_owned()).collect(),
        }
    }
}

impl Types {
    /// The type of a `T`, which only [`Data`] has.
    pub fn of<T: Data>(&mut self) -> Type {
        T::describe(self)
    }

    /// Refers to the definition of `T`. It gets a number after its `name` if another type has that.
    pub fn named<T: 'static>(&mut self, name: &str, define: impl FnOnce(&mut Self) -> Type) -> Type {
        if let Some(given) = self.names.get(&TypeId::of::<T>()) {
            return Type::Named(given.clone());
        }
        let given = self.give_name(TypeId::of::<T>(), name);
        let definition = self.define(name, define);
        self.definitions.insert(given.clone(), definition);
        Type::Named(given)
    }

    /// The definition of `T` itself. Only where it holds itself is it referred to by `name`.
    pub fn inlined<T: 'static>(&mut self, name: &str, define: impl FnOnce(&mut Self) -> Type) -> Type {
        if self.open.contains(&TypeId::of::<T>()) {
            return self.named::<T>(name, define);
        }
        self.open.push(TypeId::of::<T>());
        let definition = self.define(name, define);
        self.open.pop();
        definition
    }

    fn define(&mut self, name: &str, define: impl FnOnce(&mut Self) -> Type) -> Type {
        self.flaws.enter(name);
        let definition = define(self);
        self.flaws.leave();
        definition
    }

    fn give_name(&mut self, id: TypeId, name: &str) -> String {
        let mut choices = [name.to_owned()].into_iter().chain((2..).map(|number| format!("{name}{number}")));
        let free = choices.find(|choice| !self.names.values().any(|given| given == choice)).expect("there is no end");
        self.names.insert(id, free.clone());
        free
    }

    /// A member of type `T`. It has a `default` if it is marked so, with the [JSON](super::default_json) of that if it is known.
    pub fn member<T: Exact>(&mut self, spelling: &Spelling, default: Option<Option<String>>) -> (String, Member) {
        self.flaws.set_member(Some(spelling.source.unwrap_or(spelling.name)));
        let (name, member) = spelling.required(T::describe(self));
        self.flaws.set_member(None);
        let required = default.is_none() && !T::MAY_BE_ABSENT;
        let default = default.flatten().or_else(|| T::MAY_BE_ABSENT.then(|| "null".to_owned()));
        (name, Member { required, default, ..member })
    }

    /// The same member, with a `skip_serializing_if`.
    pub fn omitted((name, member): (String, Member)) -> (String, Member) {
        (name, Member { absence: Some(Absence::Omitted), ..member })
    }

    /// A struct with these members.
    pub fn structure(members: impl IntoIterator<Item = (String, Member)>) -> Type {
        Type::Struct(members.into_iter().collect())
    }

    /// A tuple with these parts.
    pub fn tuple(parts: Vec<Type>) -> Type {
        if parts.is_empty() { Self::array(Type::Any, 0) } else { Type::Tuple(parts) }
    }

    pub(super) fn array(item: Type, length: u64) -> Type {
        Type::List { item: Box::new(item), min: length, max: Some(length), is_set: false }
    }

    pub(super) fn list<T: Exact>(&mut self, is_set: bool) -> Type {
        Type::List { item: Box::new(T::describe(self)), min: 0, max: None, is_set }
    }

    pub(super) fn option<T: Exact>(&mut self) -> Type {
        if matches!(T::JSON_FORM, JsonForm::Null | JsonForm::Optional | JsonForm::Any) {
            self.flaws.note::<Option<T>>(Cause::SomeIsNull(T::JSON_FORM));
        }
        let inner = T::describe(self);
        let nils = inner.nils(&self.definitions);
        let mut options = match inner {
            Type::Any => return Type::Any,
            Type::OneOf(options) => options,
            other => vec![other],
        };
        if !options.contains(&Type::Null) {
            options.push(Type::Null);
        }
        // A `Some` around nil is written too, and only a type with as many options reads that.
        options.extend((1..=nils).map(Type::some_nil).filter(|it| !options.contains(it)).collect::<Vec<_>>());
        Type::OneOf(options)
    }

    /// That of an `M`, which has such keys and values.
    pub(super) fn map<M, K: Exact, V: Exact>(&mut self) -> Type {
        if matches!(K::JSON_FORM, JsonForm::Optional | JsonForm::Number | JsonForm::Any) {
            self.flaws.note::<M>(Cause::Key(K::JSON_FORM));
        }
        let (key, value) = (self.spelled_out::<K>(), V::describe(self));
        let (keys, integer) = match (K::KEY_FORM, key.form()) {
            (KeyForm::Variants, Type::OneOf(variants)) => {
                let is_option = matches!(&value, Type::OneOf(options) if options.contains(&Type::Null) && *options[0].form() != Type::Any);
                let (value, default) = (&value, is_option.then(|| "null".to_owned()));
                return Self::structure(variants.iter().filter_map(Type::variant).map(|(name, names)| {
                    (
                        name,
                        Member {
                            value: value.clone(),
                            required: false,
                            default: default.clone(),
                            names,
                            absence: Some(Absence::NoEntry),
                        },
                    )
                }));
            }
            (KeyForm::Integer(min, max), Type::Integer { min: least, .. }) => {
                (Some(if *least == 0 { r"^\d+$" } else { r"^-?\d+$" }), Some(Type::Integer { min, max }))
            }
            (_, Type::Other(wide)) if wide == "u128" => (Some(r"^\d+$"), None),
            (_, Type::Other(wide)) if wide == "i128" => (Some(r"^-?\d+$"), None),
            (_, Type::Text { form: Some(pattern), .. }) if pattern.starts_with('^') => (Some(pattern.as_str()), None),
            _ => (None, None),
        };
        let is_told_by_pattern = keys.is_some() && matches!(key, Type::Text { .. });
        Type::Map {
            keys: keys.map(str::to_owned),
            value: Box::new(value),
            integer: integer.map(Box::new),
            named: None,
            key: (!is_told_by_pattern).then(|| Box::new(key)),
        }
    }

    /// The type of a `T` without references. Where it holds itself, it is only named.
    fn spelled_out<T: Exact>(&mut self) -> Type {
        let mut types = Self::default();
        let mut whole = T::describe(&mut types);
        types.spell_out(&mut whole, &mut Vec::new());
        self.flaws.adopt(types.flaws);
        whole
    }

    fn spell_out(&self, part: &mut Type, open: &mut Vec<String>) {
        match part {
            Type::Named(name) if open.contains(name) => *part = Type::Other(name.clone()),
            Type::Named(name) => {
                open.push(name.clone());
                *part = self.definitions[name.as_str()].clone();
                self.spell_out(part, open);
                open.pop();
            }
            Type::List { item: inner, .. } | Type::Map { value: inner, .. } => self.spell_out(inner, open),
            Type::Tuple(parts) | Type::OneOf(parts) | Type::AllOf(parts) => {
                parts.iter_mut().for_each(|part| self.spell_out(part, open));
            }
            Type::Struct(members) => members.values_mut().for_each(|member| self.spell_out(&mut member.value, open)),
            _ => {}
        }
    }

    /// What each name stands for.
    pub(crate) fn finish(self) -> BTreeMap<String, Type> {
        self.definitions
    }
}

/// The flaws of a `T`, at any depth.
pub fn flaws<T: Exact>() -> Flaws {
    let mut types = Types::default();
    T::describe(&mut types);
    types.flaws
}
