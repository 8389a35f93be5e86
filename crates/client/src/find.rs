//! Finding a context by its kind and name, whoever owns it now.

use futures_util::future::BoxFuture;
use loom_protocol::{CallError, ErrorCode, Outcome, Path, Payload};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::session::typed;
use crate::{Committed, Error, Session};

/// How often the directory is asked, while its hints lead to a context that keeps moving.
const MAX_SEARCHES: usize = 4;
/// With more paths than this, a session forgets them all.
const MAX_PATHS: usize = 1024;

#[derive(Deserialize)]
struct Hints {
    paths: Vec<Path>,
}

impl Session {
    /// Sends an event to the context `kind:name`, wherever it is now. Its type must be `findable`, and should be `unique`.
    ///
    /// The session remembers the path, so this usually takes one round trip. Its later calls wait until this one has its outcome.
    pub fn call_named<'r, R: DeserializeOwned + 'r>(
        &self,
        (kind, name): (&str, &str),
        event: &str,
        args: &(impl Serialize + ?Sized),
    ) -> BoxFuture<'r, Result<Committed<R>, Error>> {
        let (kind, name, event) = (kind.to_owned(), name.to_owned(), event.to_owned());
        let queued = self.encode(args).and_then(|args| {
            self.send_errand(move |steps| async move { steps.reach((&kind, &name), &event, &args).await })
        });
        let outcome = self.outcome_of(queued);
        Box::pin(async move { typed(outcome.await?) })
    }

    async fn reach(&self, (kind, name): (&str, &str), event: &str, args: &Payload) -> Result<Outcome, Error> {
        let target = [kind, ":", name].concat();
        let mut known = self.whereabouts().get(&target).cloned();
        loop {
            let is_fresh = known.is_none();
            let found = if is_fresh { self.find(kind, name).await? } else { known.take() };
            let nobody = || CallError::new(ErrorCode::NoSuchContext, format!("no {kind} has the name {name}"));
            let mut path = found.ok_or_else(|| Error::Refused(nobody()))?;
            let outcome = self.follow(&mut path, event, args).await?;
            // Neither a guard nor a rule tells whether its context is still there.
            let may_be_gone = match &outcome {
                Outcome::Ok(..) => false,
                Outcome::Rejected(_, rejection) => matches!(&*rejection.code, "no_such_context" | "forbidden"),
                Outcome::Error(error) => matches!(error.code, ErrorCode::NoSuchContext | ErrorCode::Forbidden),
            };
            let mut paths = self.whereabouts();
            if is_fresh || !may_be_gone {
                if paths.len() >= MAX_PATHS {
                    paths.clear();
                }
                paths.insert(target, path);
                return Ok(outcome);
            }
            paths.remove(&target);
            // An earlier copy may have been applied, so no new event may stand in for it.
            if matches!(&outcome, Outcome::Error(error) if !error.is_declined) {
                return Ok(outcome);
            }
        }
    }

    /// The present path of the context `kind:name`, whose type must be `findable`. If several have that name, any one.
    ///
    /// The context was at the returned path at some moment during this call. One that was created a moment ago may not
    /// be found yet, since no event waits for the directory of names. One that changes owner faster than it can be
    /// followed gives the last rejection, with its `moved_to`.
    pub async fn find(&self, kind: &str, name: &str) -> Result<Option<Path>, Error> {
        let (mut last_hints, mut outrun) = (Vec::new(), None);
        for _ in 0..MAX_SEARCHES {
            let wanted = json!({"kind": kind, "name": name});
            let hints = self.call::<Hints>(&Path::root(), "loom.find", &wanted).await?.value.paths;
            outrun = None;
            for mut path in hints.iter().cloned() {
                match self.call_following::<IgnoredAny>(&mut path, "loom.here", &json!({})).await {
                    Ok(_) => return Ok(Some(path)),
                    Err(Error::Rejected { rejection, .. }) if rejection.moved_to.is_none() => {}
                    Err(moved @ Error::Rejected { .. }) => outrun = Some(moved),
                    Err(error) => return Err(error),
                }
            }
            if hints == last_hints && outrun.is_none() {
                break;
            }
            last_hints = hints;
        }
        outrun.map_or(Ok(None), Err)
    }
}
