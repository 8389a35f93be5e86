//! A server's copy of a room's view, in a form that is quick to copy, to change and to digest.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_protocol::{Change, Payload};
use loom_units::HashMap;
use serde::Deserialize;
use serde_json::Value;

use super::{Digest, Entry, Name};

/// Any member may be absent, since a snapshot may come in parts.
#[derive(Clone, Default)]
pub struct RoomView {
    tax: Option<u64>,
    till: Option<u64>,
    ledger: Option<BTreeMap<u64, Entry>>,
    players: Option<HashMap<Name, PlayerView>>,
    /// A change did not fit it.
    is_spoiled: bool,
}

#[derive(Clone, Default)]
struct PlayerView {
    gold: Option<u64>,
    position: Option<(i32, i32, u64)>,
    items: Option<Arc<Vec<(Name, u64)>>>,
}

/// The changes in one `update` message.
#[derive(PartialEq)]
pub struct ViewChanges(Vec<Edit>);

/// Sets one member, or with `None` removes it. An object is set to be empty, and further edits fill it.
#[derive(Clone, Copy, PartialEq)]
enum Edit {
    Clear,
    Tax(Option<u64>),
    Till(Option<u64>),
    Ledger(Option<()>),
    Entry(u64, Option<Entry>),
    Players(Option<()>),
    Player(Name, Option<()>),
    Gold(Name, Option<u64>),
    Position(Name, Option<(i32, i32, u64)>),
    Items(Name, Option<()>),
    Item(Name, Name, Option<u64>),
    /// No room's view has such a member, or such a value.
    Garbled,
}

impl ViewChanges {
    /// Reads them.
    pub fn of(changes: &[Arc<Change>]) -> Self {
        let (mut edits, mut keys) = (Self(Vec::with_capacity(changes.len())), Vec::new());
        let values = Vec::from_iter(changes.iter().map(|change| change.value().map(Payload::to_json).transpose()));
        for (change, value) in changes.iter().zip(&values) {
            keys.clear();
            keys.extend(change.keys().iter().map(|key| key.as_str()));
            if value.as_ref().ok().and_then(|value| edits.add(&mut keys, value.as_ref())).is_none() {
                edits.0.push(Edit::Garbled);
            }
        }
        edits
    }

    fn add<'a>(&mut self, keys: &mut Vec<&'a str>, value: Option<&'a Value>) -> Option<()> {
        let object = || value.map_or(Some(None), |value| value.is_object().then_some(Some(())));
        self.0.push(match keys[..] {
            [] => object()?.map(|()| Edit::Clear)?,
            ["tax"] => Edit::Tax(read(value)?),
            ["till"] => Edit::Till(read(value)?),
            ["ledger"] => Edit::Ledger(object()?),
            ["ledger", number] => {
                let entry = number.parse().ok()?;
                let named = |(seller, buyer, item, count, price)| {
                    let [seller, buyer, item] = [seller, buyer, item].map(Name::new);
                    Entry { entry, seller, buyer, item, count, price }
                };
                Edit::Entry(entry, read(value)?.map(named))
            }
            ["players"] => Edit::Players(object()?),
            ["players", name] => Edit::Player(Name::new(name), object()?),
            ["players", name, "gold"] => Edit::Gold(Name::new(name), read(value)?),
            ["players", name, "position"] => Edit::Position(Name::new(name), read(value)?),
            ["players", name, "items"] => Edit::Items(Name::new(name), object()?),
            ["players", name, "items", item] => {
                Edit::Item(Name::new(name), Name::new(item), read(value).filter(|&count| count != Some(0))?)
            }
            _ => return None,
        });
        for (key, member) in value.and_then(Value::as_object).into_iter().flatten() {
            keys.push(key);
            self.add(keys, Some(member))?;
            keys.pop();
        }
        Some(())
    }
}

/// None if there is a value, and it is of another type.
fn read<'a, T: Deserialize<'a>>(value: Option<&'a Value>) -> Option<Option<T>> {
    value.map(T::deserialize).transpose().ok()
}

impl RoomView {
    /// Makes the changes.
    pub fn apply(&mut self, changes: &ViewChanges) {
        for &edit in &changes.0 {
            self.is_spoiled |= self.edit(edit).is_none();
        }
    }

    /// None if the member's parent is absent.
    fn edit(&mut self, edit: Edit) -> Option<()> {
        match edit {
            Edit::Clear => *self = Self { is_spoiled: self.is_spoiled, ..Self::default() },
            Edit::Tax(tax) => self.tax = tax,
            Edit::Till(till) => self.till = till,
            Edit::Ledger(object) => self.ledger = object.map(|()| BTreeMap::new()),
            Edit::Entry(number, Some(entry)) => _ = self.ledger.as_mut()?.insert(number, entry),
            Edit::Entry(number, None) => _ = self.ledger.as_mut()?.remove(&number),
            Edit::Players(object) => self.players = object.map(|()| HashMap::default()),
            Edit::Player(name, Some(())) => _ = self.players.as_mut()?.insert(name, PlayerView::default()),
            Edit::Player(name, None) => _ = self.players.as_mut()?.remove(&name),
            Edit::Gold(name, gold) => self.player(name)?.gold = gold,
            Edit::Position(name, position) => self.player(name)?.position = position,
            Edit::Items(name, object) => self.player(name)?.items = object.map(|()| Arc::default()),
            Edit::Item(name, item, count) => {
                let items = Arc::make_mut(self.player(name)?.items.as_mut()?);
                items.retain(|&(other, _)| other != item);
                items.extend(count.map(|count| (item, count)));
            }
            Edit::Garbled => return None,
        }
        Some(())
    }

    fn player(&mut self, name: Name) -> Option<&mut PlayerView> {
        self.players.as_mut()?.get_mut(&name)
    }

    /// Stands for the view. None if it lacks a member, or a change did not fit it.
    pub fn digest(&self) -> Option<Digest> {
        let of_player = |(&name, player): (&Name, &PlayerView)| {
            let (x, y, steps) = player.position?;
            let items =
                player.items.as_ref()?.iter().fold(Digest(0), |sum, &(item, count)| sum.with_items(item, count));
            Some(Digest::of_player(name, player.gold?, items, (x, y), steps))
        };
        let players =
            self.players.as_ref().filter(|_| !self.is_spoiled)?.iter().map(of_player).collect::<Option<_>>()?;
        Some(Digest::of_room(self.tax?, self.till?, self.ledger.as_ref()?.values().copied(), players))
    }
}

#[test]
fn changes_give_the_view_that_a_snapshot_does_unless_they_do_not_fit() {
    use serde_json::json;
    let digest = |changes: &[(&[&str], Option<Value>)]| {
        let change = |(keys, value): &(&[&str], Option<Value>)| {
            let value = value.as_ref().map(|it| Payload::from_value(loom_protocol::Encoding::Binary, it).unwrap());
            Arc::new(Change::new(keys.iter().map(|&key| key.into()).collect(), value))
        };
        let mut view = RoomView::default();
        view.apply(&ViewChanges::of(&Vec::from_iter(changes.iter().map(change))));
        view.digest()
    };
    let room = |items| {
        let players = json!({"7": {"position": [0, 0, 1], "gold": 9, "items": items}});
        (&[][..], Some(json!({"tax": 5, "till": 0, "ledger": {"1": ["7", "8", "item0", 1, 2]}, "players": players})))
    };
    let after = |keys, value| digest(&[room(json!({"item0": 2})), (keys, value)]);
    let item = &["players", "7", "items", "item0"];
    assert_eq!(after(item, Some(json!(3))).unwrap(), digest(&[room(json!({"item0": 3}))]).unwrap());
    assert_eq!(after(item, None).unwrap(), digest(&[room(json!({}))]).unwrap());
    assert_ne!(after(item, None), after(item, Some(json!(3))));
    assert_eq!(after(item, Some(json!(0))), None);
    assert_eq!(after(&["players", "8", "gold"], Some(json!(1))), None);
    assert_eq!(after(&["players", "7", "gold"], None), None);
    assert_eq!(after(&["wealth"], Some(json!(1))), None);
}
