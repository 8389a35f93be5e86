//! Outputs for chosen players.

use std::panic::{AssertUnwindSafe, catch_unwind};

use loom_engine::{FieldId, Group, GroupsOfCell, Scope};
use loom_protocol::receivers::Receivers;

use crate::cx::Declared;
use crate::data::assert_writable;
use crate::encoding::{reject, with_public};
use crate::view::ViewBuilder;
use crate::wrong_build::fail;
use crate::{Cx, Data, Name, Outputs};

impl<T: Data> Outputs<T> {
    /// Sends `output` to those of the subscribers whose subjects have one of these names, and to servers and operators.
    ///
    /// ```
    /// # use loom::{prelude::*, testing::Sandbox};
    /// # #[loom::context(subscribe = true)] struct Tavern { heard: Outputs<String> }
    /// #[loom::events]
    /// impl Tavern {
    ///     #[event(allow = true)]
    ///     fn whisper(&self, cx: &Cx, to: Name, text: String) {
    ///         self.heard.emit_to([&to, &cx.caller_name()], text);
    ///     }
    /// }
    ///
    /// let tavern = Sandbox::<Tavern>::new();
    /// tavern.as_player("ada").root().whisper(loom::name!("bob"), "psst".into()).unwrap();
    /// assert_eq!(tavern.outputs_as("bob", "/"), ["psst"]);
    /// assert!(tavern.outputs_as("eve", "/").is_empty());
    /// ```
    pub fn emit_to<'a>(&self, names: impl IntoIterator<Item = &'a Name>, output: T) {
        assert_writable::<T>(&output);
        let names = names.into_iter().map(|name| &**name);
        with_public(&self.scope, &output, |data| self.scope.emit(&Receivers::join(names, data)));
    }

    /// The same for the players whom this context's `#[viewers]` put in `group`, at this point of the event. It reads all the viewers.
    pub fn emit_to_group<C: Declared>(&self, _: &Cx<C>, group: &Group, output: T) {
        let mut names = Vec::from_iter(group.name().and_then(|name| name.parse().ok()));
        match ViewBuilder::new(C::VERSION, C::describe_view).finish().viewers {
            Some(viewers) => names.extend(members(&self.scope, &viewers, group)),
            None if names.is_empty() => reject(&self.scope, "only a context with `#[viewers]` has groups to emit to"),
            None => {}
        }
        self.emit_to(&names, output);
    }
}

fn members(scope: &Scope, (field, groups_of): &(FieldId, GroupsOfCell), group: &Group) -> Vec<Name> {
    let (declared, mut is_readable) = (scope.declared_in(*field), true);
    let names = scope.collect(*field, |name, seat| {
        let ask = || groups_of(Some(seat), &|members| declared.lacks(members).is_none());
        // As in a mirror, a seat whose function panics is in no group. That function has no scope, so it can't be suspended.
        let groups = catch_unwind(AssertUnwindSafe(ask)).unwrap_or(Some(Vec::new()));
        is_readable &= groups.is_some();
        groups?.contains(group).then(|| str::from_utf8(name).ok()?.parse().ok())?
    });
    if is_readable { names } else { fail(scope, "one of its viewers can't be read by this build") }
}
