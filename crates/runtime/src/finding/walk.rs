//! Lists the contexts that were made before their kind became findable.
//!
//! The root's shard runs one [`step`] after another. Each is an event of the root, which reads the children of a few owners and
//! writes their entries, so it is in order with every deletion and change of owner. What is left to do is a stack of [`Visit`]s in the
//! root's state, which lasts through failovers and moves. The last step tells each bucket that it may answer for those kinds.
//!
//! A context that changes owner may pass the walk by. Its owners list it then, but their follow-ups may be slow, and until those
//! arrive the directory has nothing on it. So the walk then asks every shard, and ends only once those have arrived.

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::{CallKind, FieldId, FindableKinds, ListingStep, Relistings, Scope, WALK_FIELD};
use loom_protocol::backup::DIRECTORY_KIND;
use loom_protocol::schema::ROOT;
use loom_protocol::{Path, Payload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BUCKETS, bucket_of, list_here, numbered_bucket};
use crate::cell::Cell;
use crate::encoding::{decode_arguments, encode};
use crate::invocation::Invocation;
use crate::link::Link;

/// Asks an address on another shard for an [`Errand`].
pub(crate) const ERRAND: &str = "loom.errand";
/// Asks one for its [`Relistings`].
pub(crate) const RELISTINGS: &str = "loom.relistings";
/// When a search that has come too early is to be sent again.
pub(super) const COME_BACK_AFTER_MS: u32 = 500;

/// A step makes so many visits, and each finds so many children at most.
const VISITS: u64 = 16;
const CHILDREN: usize = 128;
/// The kinds whose older contexts a bucket has.
const LISTED: FieldId = FieldId::of("listed");

/// The root's cell with the empty key. Its others are the stack, by their positions. Part of the stored format.
#[derive(Serialize, Deserialize)]
struct Progress {
    kinds: BTreeSet<String>,
    /// Whether the stack has [`Piece`]s by now, in place of [`Visit`]s.
    has_walked: bool,
    height: u64,
}

/// A subtree, without the parts that other shards have than its top.
#[derive(Serialize, Deserialize)]
struct Piece {
    top: Path,
    relistings: Relistings,
}

/// The children of one kind and owner, whose names come after some name.
#[derive(Serialize, Deserialize)]
struct Visit {
    owner: Path,
    kind: String,
    after: String,
}

/// What a step has one address do. It gives names, of children or of kinds.
#[derive(Serialize, Deserialize)]
enum Errand {
    Children {
        kind: String,
        after: String,
    },
    List(Vec<Path>),
    /// Adds these to a bucket's listed kinds, and gives them all.
    NoteListed(BTreeSet<String>),
}

/// Runs [`LIST_NAMES`](loom_engine::LIST_NAMES).
pub(crate) fn step(root: &Scope, args: &Payload) -> Invocation {
    let wanted: FindableKinds = decode_arguments(args)?;
    Ok(Ok(encode(&advance(root, &wanted))))
}

fn advance(root: &Scope, wanted: &FindableKinds) -> ListingStep {
    let cell = Cell::new(root, WALK_FIELD, &[]);
    let mut progress = match cell.read::<Progress>().filter(|progress| progress.kinds == *wanted.kinds()) {
        Some(progress) => progress,
        None => {
            let listed = Errand::NoteListed(BTreeSet::new()).run_at(root, &numbered_bucket(0));
            if wanted.kinds().iter().all(|kind| listed.contains(kind)) {
                return ListingStep::Finished;
            }
            root.clear(WALK_FIELD);
            for number in 0..BUCKETS {
                root.create_child(DIRECTORY_KIND, &number.to_string());
            }
            let mut progress = Progress { kinds: wanted.kinds().clone(), has_walked: false, height: 0 };
            progress.plan_visits(root, wanted, &Path::root());
            cell.write(&progress);
            return ListingStep::Advanced;
        }
    };
    let mut step = ListingStep::Advanced;
    match (progress.has_walked, progress.height) {
        (false, 1..) => progress.visit_some(root, wanted),
        (false, 0) => {
            progress.has_walked = true;
            progress.push(root, &Piece { top: Path::root(), relistings: Relistings::Unknown });
        }
        (true, 1..) => step = progress.await_some(root),
        (true, 0) => {
            let note = Errand::NoteListed(progress.kinds);
            root.at_once(0..BUCKETS, |number| note.run_at(root, &numbered_bucket(number)));
            root.clear(WALK_FIELD);
            return ListingStep::Finished;
        }
    }
    cell.write(&progress);
    step
}

impl Progress {
    fn await_some(&mut self, root: &Scope) -> ListingStep {
        let pieces = Vec::from_iter((0..VISITS).map_while(|_| self.pop::<Piece>(root)));
        let answers = root.at_once(&pieces, |piece @ Piece { top, relistings }| {
            if top.is_root() {
                return root.relistings_after(relistings);
            }
            match Link::new(root, root.reach(top)) {
                Link::Here(scope) => scope.call_here(CallKind::Returning, || scope.relistings_after(relistings)),
                Link::Elsewhere(remote) => remote.call(RELISTINGS, encode(piece)),
            }
        });
        let has_advanced = pieces.iter().zip(&answers).any(|(piece, answer)| piece.relistings != *answer);
        for (Piece { top, .. }, relistings) in pieces.into_iter().zip(answers) {
            if let Relistings::Arrived(beneath) = relistings {
                beneath.into_iter().for_each(|top| self.push(root, &Piece { top, relistings: Relistings::Unknown }));
            } else {
                self.push(root, &Piece { top, relistings });
            }
        }
        if has_advanced { ListingStep::Advanced } else { ListingStep::Waiting }
    }

    fn visit_some(&mut self, root: &Scope, wanted: &FindableKinds) {
        let visits = Vec::from_iter((0..VISITS).map_while(|_| self.pop::<Visit>(root)));
        let found = root.at_once(&visits, |Visit { owner, kind, after }| {
            Errand::Children { kind: kind.clone(), after: after.clone() }.run_at(root, owner)
        });
        let mut by_bucket = BTreeMap::<Path, Vec<Path>>::new();
        for (Visit { owner, kind, .. }, names) in visits.into_iter().zip(found) {
            if let Some(last) = names.get(CHILDREN - 1) {
                self.push(root, &Visit { owner: owner.clone(), kind: kind.clone(), after: last.clone() });
            }
            for child in names.iter().filter_map(|name| owner.child(&kind, name).ok()) {
                self.plan_visits(root, wanted, &child);
                if wanted.is_findable(&kind) {
                    by_bucket.entry(bucket_of(&child)).or_default().push(child);
                }
            }
        }
        root.at_once(by_bucket, |(bucket, paths)| Errand::List(paths).run_at(root, &bucket));
    }

    fn plan_visits(&mut self, root: &Scope, wanted: &FindableKinds, owner: &Path) {
        for kind in wanted.leads(owner.last().map_or(ROOT, |(kind, _)| kind)) {
            self.push(root, &Visit { owner: owner.clone(), kind: kind.into(), after: String::new() });
        }
    }

    fn push(&mut self, root: &Scope, entry: &impl Serialize) {
        Cell::new(root, WALK_FIELD, &self.height.to_be_bytes()).write(entry);
        self.height += 1;
    }

    fn pop<T: DeserializeOwned + Serialize>(&mut self, root: &Scope) -> Option<T> {
        self.height = self.height.checked_sub(1)?;
        Cell::new(root, WALK_FIELD, &self.height.to_be_bytes()).take()
    }
}

impl Errand {
    fn run_at(&self, root: &Scope, address: &Path) -> Vec<String> {
        if address.is_root() {
            return self.run(root);
        }
        match Link::new(root, root.reach(address)) {
            Link::Here(scope) => scope.call_here(CallKind::Returning, || self.run(&scope)),
            Link::Elsewhere(remote) => remote.call(ERRAND, encode(self)),
        }
    }

    /// No context need be there.
    fn run(&self, scope: &Scope) -> Vec<String> {
        match self {
            Self::Children { kind, after } => scope.children_after(kind, after, CHILDREN),
            Self::List(paths) => {
                paths.iter().for_each(|path| list_here(scope, path));
                Vec::new()
            }
            Self::NoteListed(kinds) => {
                let mut listed = listed_kinds(scope);
                if !kinds.is_subset(&listed) {
                    listed.extend(kinds.iter().cloned());
                    Cell::new(scope, LISTED, &[]).write(&listed);
                }
                listed.into_iter().collect()
            }
        }
    }
}

/// Runs [`ERRAND`].
pub(crate) fn run_errand(scope: &Scope, args: &Payload) -> Invocation {
    Ok(Ok(encode(&decode_arguments::<Errand>(args)?.run(scope))))
}

/// Runs [`RELISTINGS`].
pub(crate) fn tell_relistings(scope: &Scope, args: &Payload) -> Invocation {
    Ok(Ok(encode(&scope.relistings_after(&decode_arguments::<Piece>(args)?.relistings))))
}

pub(super) fn listed_kinds(bucket: &Scope) -> BTreeSet<String> {
    Cell::new(bucket, LISTED, &[]).read().unwrap_or_default()
}
