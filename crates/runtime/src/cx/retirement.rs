//! A context that has itself deleted. Only its owner can do that, so it sends its owner a follow-up.

use std::any::TypeId;

use loom_engine::{CallKind, RETIRE, Scope};
use loom_protocol::{Encoding, Path, Payload};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::cx::Declared;
use crate::cx::post::{Carries, Post};
use crate::data::Exact;
use crate::encoding::{EMPTY_MAP, decode, encode, reject};
use crate::invocation::{Invocation, Mode};
use crate::link::Link;
use crate::{Children, Context, Cx, Data};

/// The arguments of [`RETIRE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Retirement {
    pub(crate) child: Path,
    condition: String,
    args: ByteBuf,
    /// The [tenure](Scope::tenure) of the context that asked. An earlier release did not note it.
    #[serde(default)]
    tenure: Option<u64>,
}

/// Takes the method that decides whether a context is deleted. See [`Cx::delete_self_if`].
///
/// ```
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// # #[loom::context] struct World { dungeons: Children<Dungeon> }
/// # #[loom::events] impl World { #[event] fn dig(&self) { self.dungeons.create(&loom::name!("pit")); } }
/// # #[loom::context(owner = World)] struct Dungeon { heroes: Map<Name, ()> }
/// #[loom::events]
/// impl Dungeon {
///     #[event]
///     fn leave(&self, cx: &Cx<Self>) {
///         self.heroes.remove(&cx.caller_name());
///         cx.delete_self_if().is_empty();
///     }
///
///     #[internal]
///     fn is_empty(&self) -> bool {
///         self.heroes.is_empty()
///     }
/// }
/// # let world = Sandbox::<World>::new();
/// # world.root().dig();
/// world.at::<Dungeon>("/dungeon:pit").leave();
/// assert_eq!(world.inspect("/")["dungeons"], json!([]));
/// ```
pub struct Condition<'a>(&'a Scope);

impl<C> Cx<C> {
    /// Has this context's owner delete it in a later event, if one of the context's methods then returns true:
    /// `cx.delete_self_if().is_empty()`. The method is asked in that event, so whatever has happened meanwhile counts.
    ///
    /// Nothing is deleted if the context has been given to another owner by then, and never is another context of its name.
    pub fn delete_self_if(&self) -> C::Calls<Condition<'_>>
    where
        C: Declared,
    {
        C::calls(Condition(&self.scope))
    }
}

#[diagnostic::do_not_recommend]
impl<T: Data> Carries<T> for Condition<'_> {}

impl Post for Condition<'_> {
    type Answer<R> = ();

    fn post<R: Exact>(self, method: &'static str, args: Vec<u8>) {
        let (scope, child) = (self.0, self.0.path());
        let Some(owner) = child.parent() else { reject(scope, "the root can't be deleted") };
        if TypeId::of::<R>() != TypeId::of::<bool>() {
            reject(
                scope,
                format_args!("`delete_self_if` takes a method that returns a `bool`, and `{method}` does not"),
            );
        }
        scope.check_copy(&args);
        scope.check_deletion(&child);
        let retirement =
            Retirement { child, condition: method.into(), args: args.into(), tenure: Some(scope.tenure()) };
        scope.send(&owner, RETIRE, encode(&retirement), false);
    }
}

/// Runs [`RETIRE`] at the owner of a `C`.
pub(crate) fn retire<C: Context>(owner: &Scope, retirement: Retirement) -> Invocation {
    let Retirement { child, condition, args, tenure } = retirement;
    let name = child.last().map_or("", |(_, name)| name);
    let asker = owner.child(C::KIND, name).filter(|child| tenure.is_none_or(|it| it == owner.tenure_of(child)));
    let holds = match asker.map(|child| Link::new(owner, child)) {
        None => false,
        Some(Link::Elsewhere(child)) => child.call(&condition, args.into_vec()),
        Some(Link::Here(child)) => {
            let args = Payload { encoding: Encoding::Binary, bytes: args.into_vec() };
            let answer =
                child.call_here(CallKind::Returning, || C::invoke_method(&child, &condition, &args, Mode::Owner))?;
            answer.is_ok_and(|answer| matches!(decode(&answer), Ok(true)))
        }
    };
    if holds {
        Children::<C>::of(owner).delete(name);
    }
    Ok(Ok(vec![EMPTY_MAP]))
}
