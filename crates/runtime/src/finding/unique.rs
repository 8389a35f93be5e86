//! Names that only one context of a kind has, whoever owns it.
//!
//! The root owns every bucket of the [directory](crate::finding) and every owner, so one of its events can take a name
//! and create the context together. Changes of owner and deletions reach the directory later, as for any findable type.
//! They can't free a name too soon: the counts of an entry add up to one until its context is deleted.
//! Nor do they keep it taken: an event that finds an entry, and no context for it, waits until the directory has caught up.

use loom_engine::{CallKind, Scope};
use loom_protocol::{Path, Payload};

use crate::context::{FieldVisitor, enter, mark_created};
use crate::encoding::{decode_arguments, encode};
use crate::finding::leads::Search;
use crate::finding::{self, About};
use crate::invocation::Invocation;
use crate::link::{Link, call_here};
use crate::wrong_build::fail;
use crate::{Context, Root};

/// A type of context whose names are unique. Written by `#[loom::context(unique)]`.
///
/// ```
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// # #[loom::context] struct World { rooms: Children<Room> }
/// # #[loom::context(owner = World)] struct Room { players: Children<Player> }
/// # #[loom::events] impl Room {}
/// #[loom::context(owner = Room, unique)]
/// struct Player {}
/// # #[loom::events] impl Player {}
///
/// #[loom::events]
/// impl World {
///     #[event]
///     fn join(&self, cx: &Cx<Self>, room: Name, player: Name) -> bool {
///         self.rooms.get_or_create(&room);
///         cx.create_unique(&cx.address().child::<Room>(&room).child::<Player>(&player)).is_some()
///     }
/// }
///
/// let world = Sandbox::<World>::new();
/// assert_eq!(world.call("/", "join", json!({"room": "hall", "player": "ada"})), Ok(json!(true)));
/// assert_eq!(world.call("/", "join", json!({"room": "yard", "player": "ada"})), Ok(json!(false)));
/// ```
#[diagnostic::on_unimplemented(
    message = "several contexts of type `{Self}` may have one name",
    note = "to rule that out, say so on `{Self}`: `#[loom::context(unique)]`"
)]
pub trait Unique: Context {}

/// Asks an owner on another shard to create a child whose name has been taken for it.
pub(crate) const ADOPT: &str = "loom.adopt";

/// Takes the name at the end of `path`, and creates a `T` there. `None` if the name is taken.
pub(crate) fn create<R: Root, T: Unique>(root: &Scope, path: &Path) -> Option<Link> {
    let owner = path.parent().expect("the root is not unique among others");
    let kinds = Vec::from_iter(path.segments().map(|(kind, _)| kind));
    let adopt = Descent::from::<R>(&kinds).unwrap_or_else(|(owner, kind)| {
        fail(root, format_args!("{path} can't be created: give `{owner}` a `Children` field for the kind `{kind}`"))
    });
    if !finding::claim(root, path) {
        // This waits if the holder has been deleted.
        Search { wanted: path.clone(), is_claim: true }.holder(root);
        return None;
    }
    let is_new = match Link::new(root, root.reach(&owner)) {
        Link::Here(owner) => call_here(&owner, CallKind::Returning, || adopt(&owner, path)),
        Link::Elsewhere(owner) => owner.call(ADOPT, encode(&About { path })),
    };
    // The directory lacks a context only after a restore that stopped halfway. The name is then rightly listed here.
    if !is_new {
        finding::forget_id(root, path);
        return None;
    }
    let child = Link::new(root, root.reach(path));
    mark_created::<T>(&child);
    Some(child)
}

/// [`adopt`] for the type of a path's owner, or else the type and the kind at which the fields end.
type Adopter<'a> = Result<fn(&Scope, &Path) -> bool, (&'static str, &'a str)>;

/// Follows the fields down the kinds of a path. Whatever changes an owner or deletes it finds its descendants in the same way, so
/// nothing may be created to which they don't lead.
struct Descent<'a> {
    kinds: &'a [&'a str],
    found: Adopter<'a>,
}

impl<'a> Descent<'a> {
    fn from<C: Context>(kinds: &'a [&'a str]) -> Adopter<'a> {
        let mut descent = Self { kinds, found: Err((std::any::type_name::<C>(), kinds[0])) };
        C::each_field(&mut descent);
        descent.found
    }
}

impl<C: Context> FieldVisitor<C> for Descent<'_> {
    fn children<T: Context>(&mut self, _: &'static str) {
        match self.kinds {
            [kind] if *kind == T::KIND => self.found = Ok(adopt::<C>),
            [kind, rest @ ..] if *kind == T::KIND => self.found = Self::from::<T>(rest),
            _ => {}
        }
    }
}

fn adopt<O: Context>(owner: &Scope, child: &Path) -> bool {
    enter::<O>(owner);
    child.last().is_some_and(|(kind, name)| owner.create_child(kind, name))
}

/// Runs [`ADOPT`].
pub(crate) fn adopt_for_root<O: Context>(owner: &Scope, args: &Payload) -> Invocation {
    let About { path } = decode_arguments(args)?;
    owner.begin(false);
    Ok(Ok(encode(&adopt::<O>(owner, &path))))
}
