//! What clients would mirror.

use loom_engine::Application;
use loom_protocol::Caller;

use super::{Declined, Sandbox, Value, parse, player, server};
use crate::Root;

impl<R: Root> Sandbox<R> {
    /// A context's view as a server mirrors it, which is all that is marked as visible.
    #[track_caller]
    pub fn view(&self, context: &str) -> Result<Value, Declined> {
        self.view_for(&server(), context)
    }

    /// A context's view as the player with this subject mirrors it.
    #[track_caller]
    pub fn view_as(&self, subject: &str, context: &str) -> Result<Value, Declined> {
        self.view_for(&player(subject), context)
    }

    #[track_caller]
    fn view_for(&self, caller: &Caller, context: &str) -> Result<Value, Declined> {
        let context = parse(context);
        let is_admitted = self.code.may_mirror(caller, &context).expect("a sandbox runs every rule");
        self.engine.borrow_mut().view(caller, &context, is_admitted).map_err(|error| Declined {
            code: error.code.as_str().to_owned(),
            message: error.message,
            moved_to: error.moved_to.map(|path| *path),
            fields: Box::default(),
        })
    }
}
