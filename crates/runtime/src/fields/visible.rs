//! How each type of field appears in a view.

use std::sync::Arc;

use loom_engine::{IsDeclared, ViewShape};

use super::{Children, Counter, Map, MapKey, Ranked, Recent, Value};
use crate::client_type::ClientType;
use crate::view::{Audience, GroupsOf, ViewBuilder, Visible, read, read_data, shown};
use crate::{Context, Data, Name};

impl<T: Data + Default> Visible for Value<T> {
    type Entry = T;

    fn show(name: &'static str, audience: Audience<T>, builder: &mut ViewBuilder) {
        builder.add_value(name, &audience);
    }
}

impl Visible for Counter {
    type Entry = i64;

    fn show(name: &'static str, audience: Audience<i64>, builder: &mut ViewBuilder) {
        let groups = audience.groups();
        let show = move |_: &[u8], bytes: Option<&[u8]>, _: IsDeclared<'_>| {
            shown("", &bytes.map_or(Some(0), read::<i64>)?, groups)
        };
        builder.add(name, &audience, ViewShape::Value(Arc::new(show)), Some(ClientType::of::<i64>()));
    }
}

impl<K: MapKey + 'static, V: Data> Visible for Map<K, V> {
    type Entry = V;

    fn show(name: &'static str, audience: Audience<V>, builder: &mut ViewBuilder) {
        let groups = audience.groups();
        let show = move |key: &[u8], bytes: Option<&[u8]>, is_declared: IsDeclared<'_>| {
            shown(K::from_stored(key)?.label(), &read_data::<V>(bytes?, is_declared)?, groups)
        };
        builder.add(name, &audience, ViewShape::Map(Arc::new(show)), Some(ClientType::of::<V>()));
    }
}

impl<K: MapKey + 'static, S: Data> Visible for Ranked<K, S> {
    type Entry = S;

    fn show(name: &'static str, audience: Audience<S>, builder: &mut ViewBuilder) {
        Map::<K, S>::show(name, audience, builder);
    }
}

impl<T: Data, const N: u32> Visible for Recent<T, N> {
    type Entry = T;

    fn show(name: &'static str, audience: Audience<T>, builder: &mut ViewBuilder) {
        let groups = audience.groups();
        let show = move |_: &[u8], bytes: Option<&[u8]>, is_declared: IsDeclared<'_>| {
            let (number, entry) = read_data::<(u64, T)>(bytes?, is_declared)?;
            shown(number, &entry, groups)
        };
        let shape = ViewShape::Recent(N.into(), Arc::new(show));
        builder.add(name, &audience, shape, Some(ClientType::of::<T>()));
    }
}

impl<T: Context> Visible for Children<T> {
    /// The owner has only a child's name. The groups that its state gives come from its own `#[groups]` field.
    type Entry = Name;

    fn show(name: &'static str, audience: Audience<Name>, builder: &mut ViewBuilder) {
        let of_name =
            |groups: GroupsOf<Name>| move |child: &str| child.parse().as_ref().map(groups).unwrap_or_default();
        let groups = audience.groups().map(|groups| Arc::new(of_name(groups)) as _);
        builder.add(name, &audience, ViewShape::Children(T::KIND, groups), None);
    }
}

impl<V: Data> Map<Name, V> {
    /// Makes this field the context's viewers' map.
    #[doc(hidden)]
    pub fn mark_viewers(name: &str, groups: GroupsOf<V>, builder: &mut ViewBuilder) {
        builder.viewers(name, groups);
    }
}

impl<T: Data + Default> Value<T> {
    /// Has this field say who sees the context in its owner's view.
    #[doc(hidden)]
    pub fn mark_groups(name: &str, groups: GroupsOf<T>, builder: &mut ViewBuilder) {
        builder.groups(name, groups);
    }
}
