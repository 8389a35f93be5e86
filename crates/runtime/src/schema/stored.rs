//! Describes what an application stores, for the cluster to remember.

use std::collections::BTreeMap;

use loom_engine::{FieldId, Scope};
use loom_protocol::schema::{Audience, Build, Field, Kind, ROOT, Records, Rule, Rules, Type};

use crate::context::{FieldVisitor, MethodSchemas};
use crate::data::Types;
use crate::fact::keeping;
use crate::view::ViewBuilder;
use crate::{Context, Data, Fact, Root};

/// The stored schema of the application whose root is an `R`.
pub(crate) fn describe<R: Root>() -> Build {
    let mut kinds = Kinds::new();
    describe_kind::<R>(ROOT, &mut kinds);
    Build { kinds: kinds.into_values().collect() }
}

type Kinds = BTreeMap<&'static str, Kind>;

fn describe_kind<C: Context>(name: &'static str, kinds: &mut Kinds) {
    if kinds.contains_key(name) {
        return;
    }
    // Entered at once, since a type may own its own kind.
    kinds.insert(name, Kind::default());
    let retired = C::RETIRED.iter().map(|&name| name.to_owned()).collect();
    let converts = C::CONVERTS.iter().map(|&name| name.to_owned()).collect();
    let (version, unique, findable) = (C::VERSION, C::UNIQUE, C::FINDABLE);
    let lists_all = findable && !unique;
    let kind =
        Kind { name: name.to_owned(), version, unique, findable, lists_all, retired, converts, ..Kind::default() };
    let mut fields = Fields { kind, kinds, types: Types::default() };
    C::each_field(&mut fields);
    let Fields { mut kind, mut types, .. } = fields;
    let mut methods = MethodSchemas::new(&mut types);
    C::describe_methods(&mut methods);
    kind.methods.extend(methods.methods);
    let [subscribe, mirror, find] = C::RULES;
    kind.rules = Rules { subscribe: Some(Rule::of(subscribe)), find: Some(Rule::of(find)), ..methods.rules };
    ViewBuilder::new(C::VERSION, C::describe_view).note_audiences(&mut kind, mirror);
    (kind.types, kind.is_exact) = (types.finish(), true);
    kinds.insert(name, kind);
}

struct Fields<'a> {
    kind: Kind,
    kinds: &'a mut Kinds,
    types: Types,
}

impl<C> FieldVisitor<C> for Fields<'_> {
    fn data<K: Data, V: Data>(
        &mut self,
        name: &'static str,
        shape: &'static str,
        _: fn(&Scope, FieldId) -> serde_json::Value,
    ) {
        let key = Some(self.types.of::<K>()).filter(|key| *key != Type::Null);
        let value = self.types.of::<V>();
        self.kind.fields.insert(name.to_owned(), Field { shape: shape.to_owned(), key, value, kept: None });
        self.kind.audiences.insert(name.to_owned(), Audience::Nobody);
    }

    fn keeps(&mut self, name: &'static str, entries: u32) {
        self.kind.fields.get_mut(name).expect("the field has just been visited").kept = Some(entries);
    }

    fn feed<T: Fact>(&mut self, _: &'static str) {
        self.kind.feeds.insert(T::FEED.to_owned(), keeping::<T>());
        // These must not change the names that the types of its fields are given.
        let mut types = Types::default();
        let value = types.of::<T>();
        self.kind.records.insert(T::FEED.to_owned(), Records { value, types: types.finish() });
    }

    fn children<T: Context>(&mut self, name: &'static str) {
        self.kind.audiences.insert(name.to_owned(), Audience::Nobody);
        self.kind.owns.insert(T::KIND.to_owned());
        describe_kind::<T>(T::KIND, self.kinds);
    }
}
