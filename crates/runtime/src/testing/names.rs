//! Finds a context by its name, as a client does.

use loom_engine::{FIND, HERE};
use loom_protocol::{CallError, Caller, ErrorCode, Path};

use super::{Declined, Sandbox, json, parse, result_of};
use crate::Root;

impl<R: Root> Sandbox<R> {
    /// The path for which `target` stands, which is one already or else a `kind:name`.
    #[track_caller]
    pub(super) fn resolve(&self, caller: &Caller, target: &str) -> Result<Path, Declined> {
        let Some((kind, name)) = target.split_once(':').filter(|_| !target.contains('/')) else {
            return Ok(parse(target));
        };
        // Every follow-up has run, so the directory lags behind no change of owner.
        let hints = self.call_from(caller, "/", FIND, &json!({ "kind": kind, "name": name }))?;
        for path in hints["paths"].as_array().into_iter().flatten().filter_map(|path| path.as_str()) {
            match self.call_from(caller, path, HERE, &json!({})) {
                Err(declined) if declined.code == ErrorCode::NoSuchContext.as_str() => {}
                answer => return answer.map(|_| parse(path)),
            }
        }
        let nobody = CallError::new(ErrorCode::NoSuchContext, format!("no {kind} has the name {name}"));
        Err(result_of(nobody.into()).expect_err("an error is no result"))
    }
}
