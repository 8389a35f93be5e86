//! Follows a context that has changed owner, to ask it whether a player may be told of that.

use loom_engine::Scope;
use loom_protocol::{CallError, Path};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, encode};
use crate::invocation::{Invocation, Mode};

/// How many changes of owner are followed.
const MAX_HOPS: usize = 64;

/// What one address says.
#[derive(Serialize, Deserialize)]
enum Sign {
    Welcome,
    Stranger,
    MovedTo(Path),
}

/// Whether the context that was at `scope` is elsewhere, and [answers](answer) `method` with a welcome.
pub(crate) fn is_welcome_further_on(scope: &Scope, method: &str, question: &impl Serialize) -> bool {
    let (method, mut address) = ([Mode::OWNER_PREFIX, method].concat(), scope.moved_to());
    for _ in 0..MAX_HOPS {
        match address.map(|address| decode(&scope.call(&address, &method, encode(question)))) {
            Some(Ok(Sign::Welcome)) => return true,
            Some(Ok(Sign::MovedTo(next))) => address = Some(next),
            _ => break,
        }
    }
    false
}

/// Answers at one address of the trail. `is_welcome` is asked if a context is there.
pub(crate) fn answer(scope: &Scope, is_welcome: impl FnOnce() -> Result<bool, CallError>) -> Invocation {
    let sign = match scope.is_missing() {
        true => scope.moved_to().map_or(Sign::Stranger, Sign::MovedTo),
        false if is_welcome()? => Sign::Welcome,
        false => Sign::Stranger,
    };
    Ok(Ok(encode(&sign)))
}
