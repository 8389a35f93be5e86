//! The reader's end of a mirror: its copy of a view, and the callbacks that hear of its changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use loom_protocol::values::{Sender, read_json};
use loom_protocol::{BadPayload, Change, Path, Stamp};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::mpsc;

use crate::Error;
use crate::hub::{Command, Handle, MirrorEnd, WholeUpdate};

/// With this many updates unread, the flow stops until half are read. The next update then covers all that was missed.
const UNREAD_UPDATES: usize = 256;

/// A copy of a context's view, which is always exactly as the view was at one stamp, whichever nodes fail.
///
/// The copy changes only within [`next`](Self::next) and [`sync`](Self::sync). If the context changes owner, the mirror
/// follows it. Dropping it ends the mirror.
///
/// ```no_run
/// # async fn example(client: loom_client::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let mut room = client.mirror(&"/region:7/room:12".parse()?).await?;
/// room.on_change(&["players", "*", "position"], |keys, now: Option<(i32, i32, u64)>, _before| {
///     println!("{} is at {now:?}", keys[1]);
/// });
/// loop {
///     room.next().await?;
///     println!("the till has {:?}", room.get::<i64>(&["till"])?);
/// }
/// # }
/// ```
pub struct Mirror {
    hub: Handle,
    name: u64,
    updates: mpsc::Receiver<Result<WholeUpdate, Error>>,
    context: Path,
    view: Value,
    stamp: Stamp,
    last_sync: u64,
    synced: u64,
    listeners: Vec<Listener>,
}

impl Drop for Mirror {
    /// Tells the node at once, since a mirror counts against its limit until then.
    fn drop(&mut self) {
        self.hub.send(Command::Unmirror(self.name));
    }
}

struct Listener {
    pattern: Vec<String>,
    call: Box<Callback>,
}

type Callback = dyn FnMut(&[String], Option<&Value>, Option<&Value>) -> Result<(), BadPayload> + Send;

impl Mirror {
    pub(crate) async fn open(hub: Handle, name: u64, context: &Path) -> Result<Self, Error> {
        let (sender, updates) = mpsc::channel(UNREAD_UPDATES);
        hub.send(Command::Mirror(name, MirrorEnd { context: context.clone(), updates: sender }));
        let mut mirror = Self {
            hub,
            name,
            updates,
            context: context.clone(),
            view: Value::Null,
            stamp: Stamp::default(),
            last_sync: 0,
            synced: 0,
            listeners: Vec::new(),
        };
        mirror.next().await?;
        Ok(mirror)
    }

    /// Where the context is, as of the copy.
    pub fn context(&self) -> &Path {
        &self.context
    }

    /// The copy shows exactly the events that are stamped at or below this.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// The whole copy.
    pub fn view(&self) -> &Value {
        &self.view
    }

    /// The member that `keys` lead to, if the copy has it. No keys give the whole view.
    pub fn get<T: DeserializeOwned>(&self, keys: &[&str]) -> Result<Option<T>, Error> {
        let member = keys.iter().try_fold(&self.view, |object, key| object.get(key));
        member.map(typed).transpose().map_err(Error::UnexpectedView)
    }

    /// Has `callback` told of each member that fits `pattern` and that an update has changed: its keys, what it is now, and
    /// what it was. `*` stands for any key. It runs once the whole update has been applied, and only for real differences.
    pub fn on_change<T: DeserializeOwned>(
        &mut self,
        pattern: &[&str],
        mut callback: impl FnMut(&[String], Option<T>, Option<T>) + Send + 'static,
    ) {
        let call = move |keys: &[String], now: Option<&Value>, before: Option<&Value>| {
            callback(keys, now.map(typed).transpose()?, before.map(typed).transpose()?);
            Ok(())
        };
        let pattern = pattern.iter().map(|key| (*key).to_owned()).collect();
        self.listeners.push(Listener { pattern, call: Box::new(call) });
    }

    /// Waits for the next update, applies it, and runs the callbacks. Safe to cancel.
    ///
    /// If a member does not fit its callback's type, the copy is right all the same. Any other error ends the mirror.
    pub async fn next(&mut self) -> Result<Stamp, Error> {
        let update = self.updates.recv().await.unwrap_or(Err(Error::Stopped))?;
        let touched = |view: &Value, listener: &Listener| touched(view, &listener.pattern, &update.changes);
        let before: Vec<_> = self.listeners.iter().map(|listener| touched(&self.view, listener)).collect();
        for change in &update.changes {
            change.apply(&mut self.view).inspect_err(|_| self.updates.close()).map_err(Error::UnexpectedView)?;
        }
        self.context = update.context.clone();
        self.stamp = update.stamp;
        self.synced = self.synced.max(update.synced);
        let mut outcome = Ok(());
        for (listener, mut before) in self.listeners.iter_mut().zip(before) {
            for (keys, now) in touched(&self.view, listener) {
                let before = before.remove(&keys);
                if before.as_ref() != Some(&now) {
                    outcome = outcome.and((listener.call)(&keys, Some(&now), before.as_ref()));
                }
            }
            for (keys, gone) in before {
                outcome = outcome.and((listener.call)(&keys, None, Some(&gone)));
            }
        }
        outcome.map(|()| self.stamp).map_err(Error::UnexpectedView)
    }

    /// Applies updates until the copy reflects every event that was answered before this call. Safe to cancel.
    pub async fn sync(&mut self) -> Result<Stamp, Error> {
        self.last_sync += 1;
        self.hub.send(Command::Sync(self.name, self.last_sync));
        while self.synced < self.last_sync {
            self.next().await?;
        }
        Ok(self.stamp)
    }
}

fn typed<T: DeserializeOwned>(member: &Value) -> Result<T, BadPayload> {
    read_json(&member.to_string(), Sender::Node).map_err(|error| BadPayload(error.to_string()))
}

/// The members of `view` that fit the pattern, and that one of the changes may bear on.
fn touched(view: &Value, pattern: &[String], changes: &[Arc<Change>]) -> BTreeMap<Vec<String>, Value> {
    let mut found = BTreeMap::new();
    for change in changes {
        if change.keys().iter().zip(pattern).all(|(key, wanted)| wanted == "*" || key == wanted) {
            let given = change.keys().iter().take(pattern.len()).map(|key| Some(key.as_str()));
            let rest = pattern.iter().skip(change.keys().len()).map(|key| Some(key.as_str()).filter(|key| *key != "*"));
            collect(view, &given.chain(rest).collect::<Vec<_>>(), &mut Vec::new(), &mut found);
        }
    }
    found
}

/// In `way`, `None` stands for any key.
fn collect(value: &Value, way: &[Option<&str>], keys: &mut Vec<String>, found: &mut BTreeMap<Vec<String>, Value>) {
    let Some((wanted, rest)) = way.split_first() else {
        found.entry(keys.clone()).or_insert_with(|| value.clone());
        return;
    };
    let Some(object) = value.as_object() else { return };
    let members: Vec<_> = match wanted {
        Some(key) => object.get_key_value(*key).into_iter().collect(),
        None => object.iter().collect(),
    };
    for (key, member) in members {
        keys.push(key.clone());
        collect(member, rest, keys, found);
        keys.pop();
    }
}

#[test]
fn a_member_is_read_in_its_own_type() {
    let member = serde_json::json!(["Infinity", 5_u128.to_be_bytes(), {"[1,-2]": 3}]);
    assert_eq!(typed(&member), Ok((f64::INFINITY, 5_u128, BTreeMap::from([((1, -2), 3)]))));
}
