//! What a sender learns of a follow-up that was rejected.

use std::borrow::Cow;

use loom_engine::Scope;
use loom_protocol::{Path, Payload, Rejection};

use super::method_schemas::known_methods_of;
use super::{Address, Context, is_receiver};
use crate::wrong_build::check_whole;

/// A follow-up that its receiver rejected, as an `#[on_rejected]` method is told of it.
///
/// ```
/// # use loom::{prelude::*, testing::{Sandbox, json}};
/// # #[loom::context] struct Office { returned: Outputs<String>, houses: Children<House> }
/// # #[loom::context(owner = Office)] struct House {}
/// # #[loom::events] impl House { #[internal] fn knock(&self) {} }
/// #[loom::events]
/// impl Office {
///     #[event]
///     fn visit(&self, cx: &Cx, house: Address<House>) {
///         cx.send(&house).knock();
///     }
///
///     #[on_rejected]
///     fn note(&self, undelivered: &Undelivered) {
///         self.returned.emit(format!("{}: {}", undelivered.to(), undelivered.rejection().code));
///     }
/// }
///
/// let office = Sandbox::<Office>::new();
/// office.call("/", "visit", json!({"house": "/house:9"})).unwrap();
/// assert_eq!(office.outputs("/"), ["/house:9: no_such_context"]);
/// ```
#[derive(Clone, Debug)]
pub struct Undelivered(pub(crate) loom_engine::Undelivered);

impl Undelivered {
    /// The address to which it was sent, even if it followed its receiver to another.
    pub fn to(&self) -> &Path {
        &self.0.to
    }

    /// The receiver's own name.
    pub fn name(&self) -> &str {
        self.to().last().map_or("", |(_, name)| name)
    }

    /// The receiver, if it is a `C` and the follow-up was sent to its address, not to its name.
    pub fn address<C: Context>(&self) -> Option<Address<C>> {
        self.to().clone().try_into().ok()
    }

    /// The method that it was to run.
    pub fn event(&self) -> &str {
        &self.0.event
    }

    /// Why it was rejected.
    pub fn rejection(&self) -> &Rejection {
        &self.0.rejection
    }

    /// Whether it was this method of a `C`.
    pub fn was<C: Context>(&self, method: &str) -> bool {
        self.event() == method && is_receiver::<C>(self.to())
    }
}

/// The arguments that a rejected follow-up had.
pub fn arguments_of(undelivered: &Undelivered) -> &Payload {
    &undelivered.0.args
}

/// The same as its receiver, which is an `R`, has read them. A parameter of an `#[on_rejected]` method has no default or alias.
pub fn arguments_as_received<R: Context>(Undelivered(undelivered): &Undelivered) -> Cow<'_, Payload> {
    let received = known_methods_of::<R>().as_received(&undelivered.event, &undelivered.args);
    received.map_or(Cow::Borrowed(&undelivered.args), Cow::Owned)
}

/// Ends the event if a later build has added more to those arguments than the method `knows`. That build's method may have another name.
pub fn check_returned(scope: &Scope, Undelivered(undelivered): &Undelivered, knows: impl FnOnce() -> Vec<u8>) {
    if let Some(unknown_members) = scope.unknown_in_follow_up(&undelivered.to, &undelivered.event) {
        check_whole(scope, &unknown_members, "a rejected follow-up", &undelivered.args.bytes, &knows());
    }
}
