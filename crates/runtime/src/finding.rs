//! Finding a context by its name alone, whoever owns it now.
//!
//! The directory is up to [`BUCKETS`] contexts under `/`, chosen by a hash of the kind and name, which are moved and
//! backed up like any others. No event waits for it: owners keep it up to date with follow-ups. Those of different
//! senders arrive in any order, so an entry is not a path but a *count for each path*: a change of owner takes one from
//! the old path and adds one to the new. Sums don't depend on order, and need neither clocks nor generations.
//!
//! An entry must not become empty while changes are on their way, though those of a round trip add up to nothing. So all
//! changes to one path's count come from [one sender](Passage), in order. The earliest change that is missing then leaves a
//! count at its path which no other can take off. A parcel has a [path of its own](in_transit) for this, since anyone may attach it.
//!
//! A context whose name is not unique may be missing from the directory, until a [`walk`] or a restore lists it. So the count of its
//! path stays between zero and one: listing it twice does no harm, and nor does striking off one that was never listed.
//!
//! What the directory says is a hint, a moment old. A client confirms it with [`HERE`], and follows `moved_to`. A forwarding
//! address stays until the directory has heard of its change, however long that takes, so some path of an entry leads to its context.
//!
//! A [unique](self::unique) name also has an *alias*: an address beneath its bucket, which forwards follow-ups to one of
//! the entry's paths. If the context has left that path, they go after it from there, as any follow-up does. The alias has the
//! context's id, unless a restore or an earlier release has made it. The sender then binds the follow-up to whoever has the path.

pub(crate) mod leads;
mod overflow;
pub(crate) mod unique;
pub(crate) mod walk;

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::directory::{BUCKETS, bucket, bucket_of, numbered_bucket};
use loom_engine::{CallKind, FieldId, FindableKinds, Parcel, Reach, Scope};
pub(crate) use loom_engine::{FIND, HERE};
pub(crate) use loom_protocol::backup::RELIST;
use loom_protocol::backup::{DIRECTORY_PREFIX, Enlist, EnlistStep, Restore, UNSETTLED};
use loom_protocol::{CallError, ErrorCode, Path, Payload, Rejection};
use serde::{Deserialize, Serialize};

use crate::cell::Cell;
use crate::context::FieldVisitor;
use crate::encoding::{EMPTY_MAP, decode_arguments, encode};
use crate::invocation::Invocation;
use crate::link::{Link, call_here};
use crate::wrong_build::fail;
use crate::{Context, Name};

/// Asks a context on another shard for [`findable_within`].
pub(crate) const WITHIN: &str = "loom.within";
/// Asks an owner on another shard for its part of a [`Passage`].
pub(crate) const PASS: &str = "loom.pass";
/// Asks a bucket on another shard for [`claim`].
pub(crate) const CLAIM: &str = "loom.claim";
/// Asks an address on another shard to become a context, for [`EnlistStep::Create`].
pub(crate) const CREATE_OWNER: &str = "loom.create_owner";
/// Tells an alias on another shard where to forward to.
pub(crate) const POINT: &str = "loom.point";

/// Starts the paths that [`in_transit`] makes. Part of the stored format.
const IN_TRANSIT: &str = "/loom.parcel:";
const ENTRIES: FieldId = FieldId::of("entries");
/// Where each unique name's alias forwards to.
const ALIASES: FieldId = FieldId::of("aliases");
/// The path of each name that a restore has taken, until its context exists.
const RESERVED: FieldId = FieldId::of("reserved");
/// The ids of the restores that need each of those names. Several do if they have one missing owner in common.
const RESERVED_BY: FieldId = FieldId::of("reserved_by");

/// A kind and a name: the arguments of [`FIND`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub(crate) kind: Name,
    name: Name,
}

#[derive(Serialize)]
struct Found {
    paths: BTreeSet<Path>,
}

#[derive(Serialize, Deserialize)]
struct Relisting {
    from: Option<Path>,
    to: Option<Path>,
}

/// The contexts at some suffixes of one path have gone to those of another, or have come from there.
///
/// Each change is sent by the direct owner of its context. The call is passed down the tree, so that a subtree on another shard
/// takes one call, however many owners it has. These are the arguments of [`PASS`].
#[derive(Serialize, Deserialize)]
struct Passage {
    suffixes: Vec<String>,
    /// None if they are deleted or created.
    other: Option<Path>,
    has_arrived: bool,
}

/// The arguments of the methods that are about one path.
#[derive(Serialize, Deserialize)]
pub(crate) struct About<P> {
    pub(crate) path: P,
}

/// The arguments of [`CLAIM`] and [`POINT`].
#[derive(Serialize, Deserialize)]
struct Bearer<P> {
    path: P,
    /// That of the name's context, if it is to be set.
    id: Option<u64>,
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

fn key_of(path: &Path) -> String {
    path.last().map(key).unwrap_or_default()
}

pub(crate) fn is_bucket(path: &Path) -> bool {
    is_in_directory(path) && path.segments().count() == 1
}

/// Whether `path` is that of a bucket or an alias, which no client has any business with.
#[inline]
pub(crate) fn is_in_directory(path: &Path) -> bool {
    path.as_str().starts_with(DIRECTORY_PREFIX)
}

/// The address that forwards follow-ups to the context with this unique name.
pub(crate) fn alias(kind: &str, name: &str) -> Path {
    bucket(&key((kind, name))).child(kind, name).expect("kinds and names are checked when they are made")
}

/// Where a parcel is listed from when it is detached until it is attached.
pub(crate) fn in_transit(parcel: &Parcel, bound_for: &Path) -> Path {
    Path::try_from(format!("{IN_TRANSIT}{:x}{bound_for}", parcel.fingerprint())).expect("a number is a name")
}

/// Where to look for a context that is listed under this path.
fn address_of(listed: &Path) -> Path {
    let bound_for = listed.as_str().strip_prefix(IN_TRANSIT).and_then(|rest| rest[rest.find('/')?..].parse().ok());
    bound_for.unwrap_or_else(|| listed.clone())
}

/// Lists the context that an event of the root is about to create at `path`, under its unique name. False if that is taken.
pub(crate) fn claim(root: &Scope, path: &Path) -> bool {
    let id = Some(root.next_id(path));
    match Link::new(root, root.reach(&bucket_of(path))) {
        // Unlike a context's methods, this runs whether or not the bucket exists.
        Link::Here(bucket) => bucket.call_here(CallKind::Returning, || claim_here(&bucket, path, id)),
        Link::Elsewhere(bucket) => bucket.call(CLAIM, encode(&Bearer { path, id })),
    }
}

/// Runs [`ENLIST`](loom_protocol::backup::ENLIST) for the root, at the bucket's shard. `create_owner` is what
/// [`CREATE_OWNER`] runs, and tells whether the context was missing.
pub(crate) fn enlist(root: &Scope, args: &Payload, create_owner: impl Fn(&Scope, &Restore) -> bool) -> Invocation {
    let Enlist { path, step, by } = decode_arguments(args)?;
    let Reach::Here(bucket) = root.reach(&bucket_of(&path)) else { fail(root, "an event ran away from its home") };
    if let Some(Err(superseded)) = by.as_ref().map(|by| bucket.admit_latest_run(by)) {
        return Ok(Err(superseded));
    }
    if step == EnlistStep::List {
        list_here(&bucket, &path);
        create_if_missing(&bucket, Some(&path));
        // An owner that the restore has not loaded may have yet to tell the directory that it deleted a context there.
        if let Some(owner) = path.parent().filter(|owner| by.is_none_or(|by| !by.extent.contains(owner))) {
            let suffixes = vec![format!("/{}", key_of(&path))];
            Passage { suffixes, other: None, has_arrived: true }.hand_to(root, &owner);
        }
        return Ok(Ok(vec![EMPTY_MAP]));
    }
    if step == EnlistStep::Create {
        let Some(by) = &by else { fail(root, "only a restore creates an owner") };
        let was_missing = match Link::new(root, root.reach(&path)) {
            Link::Here(owner) => owner.call_here(CallKind::Returning, || create_owner(&owner, by)),
            Link::Elsewhere(owner) => owner.call(CREATE_OWNER, encode(by)),
        };
        // Otherwise the event goes on to take the name, and is undone if it can't.
        if !was_missing {
            return Ok(Ok(vec![EMPTY_MAP]));
        }
    }
    let key = key_of(&path);
    let reservation = Cell::new(&bucket, RESERVED, key.as_bytes());
    let is_reserved = reservation.read::<Path>().as_ref() == Some(&path);
    let (holders, id) = (Cell::new(&bucket, RESERVED_BY, key.as_bytes()), by.map(|by| by.id));
    let mut ids: BTreeSet<u64> = holders.read().filter(|_| is_reserved).unwrap_or_default();
    match step {
        EnlistStep::Check | EnlistStep::Reserve | EnlistStep::Create if !is_reserved => {
            if let Some(entry) = Cell::new(&bucket, ENTRIES, key.as_bytes()).read() {
                return Ok(Err(why_listed(&path, &entry)));
            }
            if step != EnlistStep::Check {
                assert!(claim_here(&bucket, &path, None), "a name without an entry is free");
            }
            if step == EnlistStep::Reserve {
                reservation.write(&path);
            }
        }
        // Its context has left, and other restores have reserved the name since.
        EnlistStep::Confirm if !ids.is_empty() && id.is_some_and(|id| !ids.contains(&id)) => {}
        EnlistStep::Create | EnlistStep::Confirm if is_reserved => end_reservation(&bucket, &key),
        EnlistStep::Release if is_reserved => {
            ids.retain(|&other| Some(other) != id);
            if ids.is_empty() { Relisting { from: Some(path), to: None }.apply(&bucket) } else { holders.write(&ids) }
        }
        _ => {}
    }
    if step == EnlistStep::Reserve {
        ids.extend(id);
        holders.write(&ids);
    }
    Ok(Ok(vec![EMPTY_MAP]))
}

fn end_reservation(bucket: &Scope, key: &str) {
    if Cell::new(bucket, RESERVED, key.as_bytes()).take::<Path>().is_some() {
        bucket.remove(RESERVED_BY, key.as_bytes());
    }
}

/// No context is at `path`. So a count for it is one that a deletion or a change of owner has yet to take off, and a
/// restore that took it for its own would lose the name then.
fn why_listed(path: &Path, entry: &Entry) -> Rejection {
    match hints(entry).find(|other| other != path) {
        Some(other) => Rejection::new("name_taken", format!("{other} has its unique name")),
        None => Rejection::new(UNSETTLED, "its unique name has not been freed yet"),
    }
}

fn hints(entry: &Entry) -> impl Iterator<Item = Path> {
    entry.iter().filter(|(_, count)| **count > 0).map(|(listed, _)| address_of(listed))
}

/// Runs [`CLAIM`].
pub(crate) fn claim_at_bucket(bucket: &Scope, args: &Payload) -> Invocation {
    let Bearer { path, id } = decode_arguments(args)?;
    Ok(Ok(encode(&claim_here(bucket, &path, id))))
}

fn claim_here(bucket: &Scope, path: &Path, id: Option<u64>) -> bool {
    let key = key_of(path);
    let cell = Cell::new(bucket, ENTRIES, key.as_bytes());
    // Counts that add up to nothing still hold the name, until all the changes of its last context have come in.
    if cell.read::<Entry>().is_some() {
        return false;
    }
    cell.write(&Entry::from([(path.clone(), 1)]));
    point_alias(bucket, &key, Some(path), id.or(Some(0)));
    create_if_missing(bucket, Some(path));
    true
}

/// Lists a context whose name is not unique, unless it is listed.
fn list_here(bucket: &Scope, path: &Path) {
    let key = key_of(path);
    let cell = Cell::new(bucket, ENTRIES, key.as_bytes());
    let mut entry: Entry = cell.read().unwrap_or_default();
    if entry.get(path).is_none_or(|count| *count < 1) {
        overflow::change_count(bucket, &key, &mut entry, path.clone(), |count| count.max(1));
        if entry.contains_key(path) {
            cell.write(&entry);
        }
    }
}

/// Only the root can create a bucket. It is sent a change to one of the bucket's names that changes no count.
fn create_if_missing(bucket: &Scope, path: Option<&Path>) {
    if !bucket.exists(&bucket.path()) {
        bucket.send(&Path::root(), RELIST, encode(&Relisting { from: path.cloned(), to: path.cloned() }), false);
    }
}

fn point_alias(bucket: &Scope, key: &str, to: Option<&Path>, id: Option<u64>) {
    let cell = Cell::new(bucket, ALIASES, key.as_bytes());
    match to {
        Some(to) => cell.write(to),
        None => drop(cell.take::<Path>()),
    }
    let (kind, name) = key.split_once(':').expect("a key is a kind and a name");
    set_alias(Link::new(bucket, bucket.reach_child(kind, name)), to.map(address_of), id);
}

fn set_alias(alias: Link, to: Option<Path>, id: Option<u64>) {
    match alias {
        Link::Here(alias) => alias.call_here(CallKind::OneWay, || alias.alias(to.as_ref(), id)),
        // The balancer may move any address that is busy.
        Link::Elsewhere(alias) => alias.call_one_way(POINT, encode(&Bearer { path: to, id })),
    }
}

/// The context whose name has just been [claimed](claim) was at `path` already, with an id of its own.
pub(crate) fn forget_id(root: &Scope, path: &Path) {
    let (kind, name) = path.last().expect("the root has no name");
    set_alias(Link::new(root, root.reach(&alias(kind, name))), Some(path.clone()), Some(0));
}

/// Runs [`POINT`].
pub(crate) fn point_at_alias(alias: &Scope, args: &Payload) -> Invocation {
    let Bearer::<Option<Path>> { path, id } = decode_arguments(args)?;
    alias.alias(path.as_ref(), id);
    Ok(Ok(encode(&())))
}

/// Tells the directory that the contexts at these `suffixes` of a child's path are now at those of `to`, or are deleted.
pub(crate) fn relist_leaving(owner: &Scope, suffixes: &[String], child: &Path, to: Option<&Path>) {
    Passage { suffixes: suffixes.to_vec(), other: to.cloned(), has_arrived: false }.send_for(owner, child);
}

/// The same, when they have come from those of `from`, or are new.
pub(crate) fn relist_arriving(owner: &Scope, suffixes: &[String], child: &Path, from: Option<&Path>) {
    Passage { suffixes: suffixes.to_vec(), other: from.cloned(), has_arrived: true }.send_for(owner, child);
}

/// Runs [`PASS`], at an address that its context may have left already.
pub(crate) fn pass_at_owner(owner: &Scope, args: &Payload) -> Invocation {
    decode_arguments::<Passage>(args)?.send_within(owner);
    Ok(Ok(encode(&())))
}

fn extended(path: &Path, suffix: &str) -> Option<Path> {
    Path::try_from([if path.is_root() { "" } else { path.as_str() }, suffix].concat()).ok()
}

impl Passage {
    /// The suffixes are those of the path of `child`.
    fn send_for(mut self, owner: &Scope, child: &Path) {
        if self.suffixes.extract_if(.., |suffix| suffix.is_empty()).count() > 0 {
            let (here, there) = (Some(child.clone()), self.other.clone());
            let relisting = if self.has_arrived {
                Relisting { from: there, to: here }
            } else {
                Relisting { from: here, to: there }
            };
            owner.send(&bucket_of(child), RELIST, encode(&relisting), false);
        }
        if !self.suffixes.is_empty() {
            self.hand_to(owner, child);
        }
    }

    /// The suffixes are those of the path of `owner`, which lies within `scope`.
    fn hand_to(&self, scope: &Scope, owner: &Path) {
        match Link::new(scope, scope.reach(owner)) {
            Link::Here(owner) => owner.call_here(CallKind::OneWay, || self.send_within(&owner)),
            Link::Elsewhere(owner) => owner.call_one_way(PASS, encode(self)),
        }
    }

    fn send_within(&self, owner: &Scope) {
        let mut by_child = BTreeMap::<&str, Vec<String>>::new();
        for suffix in &self.suffixes {
            let end = suffix.match_indices('/').nth(1).map_or(suffix.len(), |(slash, _)| slash);
            by_child.entry(&suffix[..end]).or_default().push(suffix[end..].into());
        }
        for (child, suffixes) in by_child {
            let Some(path) = extended(&owner.path(), child) else { continue };
            let other = self.other.as_ref().and_then(|other| extended(other, child));
            Self { suffixes, other, has_arrived: self.has_arrived }.send_for(owner, &path);
        }
    }
}

impl Relisting {
    fn key(&self) -> String {
        self.from.as_ref().or(self.to.as_ref()).map(key_of).unwrap_or_default()
    }

    fn apply(self, bucket: &Scope) {
        let key = self.key();
        let cell = Cell::new(bucket, ENTRIES, key.as_bytes());
        let mut entry: Entry = cell.take().unwrap_or_default();
        // Only a unique name has an alias, for as long as it has an entry.
        let forwards_to: Option<Path> = Cell::new(bucket, ALIASES, key.as_bytes()).read();
        let arrived_at = self.to.clone().filter(|_| self.from != self.to);
        if self.from != self.to {
            end_reservation(bucket, &key);
            for (path, change) in self.from.map(|from| (from, -1_i64)).into_iter().chain(self.to.map(|to| (to, 1))) {
                let is_sum = forwards_to.is_some() || path.as_str().starts_with(IN_TRANSIT);
                let changed = |count: i64| if is_sum { count + change } else { change.max(0) };
                match forwards_to {
                    Some(_) => overflow::set_count(&mut entry, path, changed),
                    None => overflow::change_count(bucket, &key, &mut entry, path, changed),
                }
            }
        }
        if !entry.is_empty() {
            cell.write(&entry);
        }
        let Some(forwards_to) = forwards_to else { return };
        let is_listed = |path: &&Path| entry.get(*path).is_some_and(|count| *count > 0);
        // An earlier change may be missing. Its path stays listed, but the forwarding addresses of those since then expire.
        let latest = arrived_at.iter().chain([&forwards_to]).chain(entry.keys()).find(is_listed);
        if latest != Some(&forwards_to) {
            point_alias(bucket, &key, latest, None);
        }
    }
}

/// Runs [`RELIST`] at a bucket. One that is missing applies it too, since a later change could overtake it on a detour.
pub(crate) fn relist_at_bucket(bucket: &Scope, args: &Payload) -> Invocation {
    let relisting: Relisting = decode_arguments(args)?;
    create_if_missing(bucket, relisting.from.as_ref().or(relisting.to.as_ref()));
    relisting.apply(bucket);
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

/// Runs [`FIND`] for the root, at the bucket's shard. A later build may have admitted it for a kind that this one `leaves_out`.
pub(crate) fn find(root: &Scope, args: &Payload, leaves_out: impl Fn(&str) -> bool) -> Invocation {
    let wanted: Wanted = decode_arguments(args)?;
    root.begin(true);
    let Reach::Here(bucket) = root.reach(&wanted.bucket()) else { fail(root, "a search ran away from its home") };
    let may_be_unlisted = leaves_out(&wanted.kind) || root.may_be_unlisted(&wanted.kind);
    if may_be_unlisted && !walk::listed_kinds(&bucket).contains(&*wanted.kind) {
        let why = format!("`{}` has become findable, and its older contexts are still being listed", wanted.kind);
        return Err(CallError {
            after_ms: Some(walk::COME_BACK_AFTER_MS),
            ..CallError::new(ErrorCode::Unavailable, why)
        });
    }
    let key = wanted.key();
    let mut entry: Entry = Cell::new(&bucket, ENTRIES, key.as_bytes()).read().unwrap_or_default();
    entry.extend(overflow::counts(&bucket, &key));
    Ok(Ok(encode(&Found { paths: hints(&entry).collect() })))
}

/// The findable contexts in a child's subtree, as suffixes of the child's path. It is visited only if it may own some.
pub(crate) fn findable_within<C: Context>(owner: &Scope, link: impl FnOnce() -> Link) -> Vec<String> {
    if let Some(kinds) = owner.findable_kinds() {
        return findable_by_schema(&kinds, C::KIND, link);
    }
    let mut search = FindableSearch { seen: smallvec::SmallVec::new(), found: false };
    C::each_field(&mut search);
    if !search.found {
        return Vec::from_iter(C::FINDABLE.then(String::new));
    }
    match link() {
        Link::Here(scope) => call_here(&scope, CallKind::Returning, || list_findable::<C>(&scope)),
        Link::Elsewhere(remote) => remote.call(WITHIN, encode(&())),
    }
}

/// Runs [`WITHIN`] at the context that `scope` stands for.
pub(crate) fn list_findable<C: Context>(scope: &Scope) -> Vec<String> {
    if let Some(kinds) = scope.findable_kinds() {
        return list_by_schema(&kinds, C::KIND, scope);
    }
    let mut walk = Walk { scope, suffixes: Vec::from_iter(C::FINDABLE.then(String::new)) };
    C::each_field(&mut walk);
    walk.suffixes
}

/// Runs [`WITHIN`] at a context of a kind that only another build has.
pub(crate) fn list_within_unknown(scope: &Scope) -> Invocation {
    let (path, kinds) = (scope.path(), scope.findable_kinds());
    let Some((kinds, (kind, _))) = kinds.zip(path.last()) else { fail(scope, "this build does not know its kind") };
    Ok(Ok(encode(&list_by_schema(&kinds, kind, scope))))
}

/// [`findable_within`], where other builds may have made findable contexts to which this one's types don't lead.
fn findable_by_schema(kinds: &FindableKinds, kind: &str, link: impl FnOnce() -> Link) -> Vec<String> {
    if kinds.leads(kind).next().is_none() {
        return Vec::from_iter(kinds.is_findable(kind).then(String::new));
    }
    match link() {
        Link::Here(scope) => call_here(&scope, CallKind::Returning, || list_by_schema(kinds, kind, &scope)),
        Link::Elsewhere(remote) => remote.call(WITHIN, encode(&())),
    }
}

fn list_by_schema(kinds: &FindableKinds, kind: &str, scope: &Scope) -> Vec<String> {
    let mut suffixes = Vec::from_iter(kinds.is_findable(kind).then(String::new));
    for kind in kinds.leads(kind) {
        suffixes.extend(list_children(scope, kind, |link| findable_by_schema(kinds, kind, link)));
    }
    suffixes
}

/// What `within` finds in each child of one kind, as suffixes of their owner's path.
fn list_children(scope: &Scope, kind: &str, within: impl Fn(&dyn Fn() -> Link) -> Vec<String>) -> Vec<String> {
    let found = scope.at_once(scope.children(kind), |name| {
        let within = within(&|| Link::new(scope, scope.reach_child(kind, &name)));
        within.into_iter().map(move |suffix| format!("/{kind}:{name}{suffix}"))
    });
    found.into_iter().flatten().collect()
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
        self.suffixes.extend(list_children(scope, T::KIND, |link| findable_within::<T>(scope, link)));
    }
}
