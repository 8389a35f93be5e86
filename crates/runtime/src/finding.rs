//! Finding a context by its name alone, whoever owns it now.
//!
//! The directory is up to [`BUCKETS`] contexts under `/`, chosen by a hash of the kind and name, which are moved and
//! backed up like any others. No event waits for it: owners keep it up to date with follow-ups. Those of different
//! senders arrive in any order, so an entry is not a path but a *count for each path*: a change of owner takes one from
//! the old path and adds one to the new. Sums don't depend on order, and need neither clocks nor generations.
//!
//! What the directory says is a hint, a moment old. A client confirms it with [`HERE`], and follows `moved_to`.

use std::collections::BTreeMap;

use loom_engine::{CallKind, FieldId, Reach, Scope};
use loom_protocol::{Path, Payload};
use serde::{Deserialize, Serialize};

use crate::cell::Cell;
use crate::context::FieldVisitor;
use crate::encoding::{EMPTY_MAP, decode_arguments, encode};
use crate::invocation::Invocation;
use crate::link::{Link, call_here};
use crate::unable::fail;
use crate::{Context, Name};

/// The kind of the directory's contexts.
const KIND: &str = "loom.names";
/// The root's event that asks the directory.
pub(crate) const FIND: &str = "loom.find";
/// Every findable context's event that does nothing, and so tells whether it is there.
pub(crate) const HERE: &str = "loom.here";
/// Asks a context on another shard for [`findable_within`].
pub(crate) const WITHIN: &str = "loom.within";
/// The follow-up that changes an entry.
pub(crate) const RELIST: &str = "loom.relist";

/// Part of the stored format. A bucket takes some 4,000 names for each million findable contexts.
const BUCKETS: u64 = 256;
const ENTRIES: FieldId = FieldId::of("entries");

/// A kind and a name: the arguments of [`FIND`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub(crate) kind: Name,
    name: Name,
}

#[derive(Serialize)]
struct Found {
    paths: Vec<Path>,
}

#[derive(Serialize, Deserialize)]
struct Relisting {
    from: Option<Path>,
    to: Option<Path>,
}

/// How often each path was listed, less how often it was struck off.
type Entry = BTreeMap<Path, i64>;

impl Wanted {
    pub(crate) fn bucket(&self) -> Path {
        bucket(&self.key())
    }

    pub(crate) fn as_path(&self) -> Path {
        Path::root().child(&self.kind, &self.name).expect("both parts are names")
    }

    fn key(&self) -> String {
        key((&self.kind, &self.name))
    }
}

fn key((kind, name): (&str, &str)) -> String {
    [kind, ":", name].concat()
}

fn bucket(key: &str) -> Path {
    let number = Name::from(loom_units::stable_hash(key.as_bytes()) % BUCKETS);
    Path::root().child(KIND, &number).expect("a number is a name")
}

pub(crate) fn is_bucket(path: &Path) -> bool {
    path.last().is_some_and(|(kind, _)| kind == KIND)
}

/// Tells the directory that the contexts at these `suffixes` of one path are now at those of another.
pub(crate) fn relist(scope: &Scope, suffixes: &[String], from: Option<&Path>, to: Option<&Path>) {
    for suffix in suffixes.iter().filter(|_| from != to) {
        let extend = |path: &Path| Path::try_from([path.as_str(), suffix].concat()).ok();
        let relisting = Relisting { from: from.and_then(extend), to: to.and_then(extend) };
        scope.send(&bucket(&relisting.key()), RELIST, encode(&relisting), false);
    }
}

impl Relisting {
    fn key(&self) -> String {
        self.from.as_ref().or(self.to.as_ref()).and_then(Path::last).map(key).unwrap_or_default()
    }

    fn apply(self, bucket: &Scope) {
        let key = self.key();
        let cell = Cell::new(bucket, ENTRIES, key.as_bytes());
        let mut entry: Entry = cell.take().unwrap_or_default();
        for (path, change) in [(self.from, -1), (self.to, 1)] {
            if let Some(path) = path {
                *entry.entry(path).or_default() += change;
            }
        }
        entry.retain(|_, count| *count != 0);
        if !entry.is_empty() {
            cell.write(&entry);
        }
    }
}

/// Runs [`RELIST`] at a bucket. Only the root can create one, so a bucket that is missing passes the change up.
pub(crate) fn relist_at_bucket(bucket: &Scope, args: &Payload) -> Invocation {
    let relisting: Relisting = decode_arguments(args)?;
    if bucket.exists(&bucket.path()) {
        relisting.apply(bucket);
    } else {
        bucket.send(&Path::root(), RELIST, encode(&relisting), false);
    }
    Ok(Ok(vec![EMPTY_MAP]))
}

/// Runs [`RELIST`] at the root, which creates the bucket and sends the change back to it.
pub(crate) fn relist_at_root(root: &Scope, args: &Payload) -> Invocation {
    let relisting: Relisting = decode_arguments(args)?;
    let bucket = bucket(&relisting.key());
    if let Some((kind, name)) = bucket.last() {
        root.create_child(kind, name);
    }
    root.send(&bucket, RELIST, encode(&relisting), false);
    Ok(Ok(vec![EMPTY_MAP]))
}

/// Runs [`FIND`] for the root, at the bucket's shard.
pub(crate) fn find(root: &Scope, args: &Payload) -> Invocation {
    let wanted: Wanted = decode_arguments(args)?;
    root.begin(true);
    let Reach::Here(bucket) = root.reach(&wanted.bucket()) else { fail(root, "a search ran away from its home") };
    let entry: Entry = Cell::new(&bucket, ENTRIES, wanted.key().as_bytes()).read().unwrap_or_default();
    let paths = entry.into_iter().filter(|(_, count)| *count > 0).map(|(path, _)| path).collect();
    Ok(Ok(encode(&Found { paths })))
}

/// The findable contexts in a child's subtree, as suffixes of the child's path. It is visited only if it may own some.
pub(crate) fn findable_within<C: Context>(link: impl FnOnce() -> Link) -> Vec<String> {
    let mut search = FindableSearch { seen: smallvec::SmallVec::new(), found: false };
    C::each_field(&mut search);
    if !search.found {
        return Vec::from_iter(C::FINDABLE.then(String::new));
    }
    match link() {
        Link::Here(scope) => call_here(&scope, CallKind::Returning, || list_findable::<C>(&scope)),
        Link::Elsewhere(remote) => remote.call(WITHIN, vec![EMPTY_MAP]),
    }
}

/// Runs [`WITHIN`] at the context that `scope` stands for.
pub(crate) fn list_findable<C: Context>(scope: &Scope) -> Vec<String> {
    let mut walk = Walk { scope, suffixes: Vec::from_iter(C::FINDABLE.then(String::new)) };
    C::each_field(&mut walk);
    walk.suffixes
}

/// Works out whether any type beneath a type is findable.
struct FindableSearch {
    seen: smallvec::SmallVec<[&'static str; 8]>,
    found: bool,
}

impl<C> FieldVisitor<C> for FindableSearch {
    fn children<T: Context>(&mut self, _: &'static str) {
        self.found |= T::FINDABLE;
        if !self.seen.contains(&T::KIND) {
            self.seen.push(T::KIND);
            T::each_field(self);
        }
    }
}

struct Walk<'a> {
    scope: &'a Scope,
    suffixes: Vec<String>,
}

impl<C> FieldVisitor<C> for Walk<'_> {
    fn children<T: Context>(&mut self, _: &'static str) {
        let scope = self.scope;
        let found = scope.at_once(scope.children(T::KIND), |name| {
            let within = findable_within::<T>(|| Link::new(scope, scope.reach_child(T::KIND, &name)));
            within.into_iter().map(move |suffix| format!("/{}:{name}{suffix}", T::KIND))
        });
        self.suffixes.extend(found.into_iter().flatten());
    }
}
