//! Finding a context by its kind and name, whoever owns it now.

use loom_protocol::Path;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::{Error, Session};

/// How often the directory is asked, while its hints lead to a context that keeps moving.
const MAX_SEARCHES: usize = 4;

#[derive(Deserialize)]
struct Hints {
    paths: Vec<Path>,
}

impl Session {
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
