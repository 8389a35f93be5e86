//! The kinds in a shard's own log.
//!
//! A leader logs every kind that it knows before it runs an event, and a move goes only to a shard that has all those of its
//! source. So whoever leads a shard knows every build that has stored anything there, whatever gossip has told it.
//!
//! The root shard's log also puts new builds in an order. One is *enrolled* there only if it can take over all that came before.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use loom_pages::Write;
use loom_protocol::schema::{Build, Kind};

use crate::builds::Builds;
use crate::state::layout::{KINDS_PAGE, LAST_OLD_CALL, SHARD_PAGE, decode, encode};
use crate::state::{Committed, Damaged, Log, read_table};

pub(crate) struct LoggedKinds {
    /// In JSON, by their digests.
    kinds: BTreeMap<u64, Rc<str>>,
    /// Those that were logged in this term and have not been taken, each with its batch.
    fresh: VecDeque<(u64, Rc<str>)>,
    last_added: Rc<Builds>,
    /// See [`LAST_OLD_CALL`]. The root shard and those that load a backup note it if they need it, and moves take it along.
    last_old_call: Option<u64>,
}

/// The kinds that a shard has committed, apart from those that the cluster is `known` to remember.
///
/// They may be the reader's own: the leader that logged them may have stopped before it told anybody.
pub fn read_kinds(committed: &dyn Committed, known: &Builds) -> Result<Vec<Kind>, Damaged> {
    let logged = LoggedKinds::load(committed)?.kinds;
    Ok(logged.iter().filter(|(digest, _)| !known.remembered.contains(digest)).filter_map(|(_, it)| parse(it)).collect())
}

/// None if this release can't read it.
fn parse(json: &str) -> Option<Kind> {
    serde_json::from_str(json).ok()
}

impl LoggedKinds {
    pub(crate) fn load(committed: &dyn Committed) -> Result<Self, Damaged> {
        let mut kinds = BTreeMap::new();
        for (digest, json) in read_table(committed, KINDS_PAGE)?.scan(&[]) {
            let digest = u64::from_be_bytes(digest.try_into().map_err(|_| Damaged)?);
            kinds.insert(digest, str::from_utf8(json).map_err(|_| Damaged)?.into());
        }
        let last_old_call = read_table(committed, SHARD_PAGE)?.get(LAST_OLD_CALL).map(decode).transpose()?;
        Ok(Self { kinds, fresh: VecDeque::new(), last_added: Rc::default(), last_old_call })
    }

    pub(crate) fn last_old_call(&self) -> Option<u64> {
        self.last_old_call
    }

    /// Logs that the calls which an earlier release has taken are dated no later than `latest_at`.
    pub(crate) fn note_old_calls(&mut self, latest_at: u64, log: &mut Log) {
        if self.last_old_call < Some(latest_at) {
            self.last_old_call = Some(latest_at);
            log.write_table(SHARD_PAGE, Write::Put(LAST_OLD_CALL, &encode(&latest_at)));
        }
    }

    /// Whether `builds` are the first to be logged after a release that [may have rewritten homes](Kind::may_have_rewritten_homes).
    pub(crate) fn is_taken_over_with_rewritten_homes(&self, builds: &Rc<Builds>) -> bool {
        let is_new = || builds.kinds.keys().any(|digest| !self.kinds.contains_key(digest));
        !Rc::ptr_eq(&self.last_added, builds)
            && is_new()
            && Kind::may_have_rewritten_homes(&Vec::from_iter(self.kinds.values().filter_map(|json| parse(json))))
    }

    /// It costs nothing to add the same again.
    pub(crate) fn add(&mut self, builds: &Rc<Builds>, log: &mut Log) {
        if Rc::ptr_eq(&std::mem::replace(&mut self.last_added, builds.clone()), builds) {
            return;
        }
        builds.kinds.iter().for_each(|(&digest, json)| self.add_one(digest, json, log));
    }

    pub(crate) fn add_one(&mut self, digest: u64, json: &Rc<str>, log: &mut Log) {
        if self.kinds.insert(digest, json.clone()).is_none() {
            log.write_table(KINDS_PAGE, Write::Put(&digest.to_be_bytes(), json.as_bytes()));
            self.fresh.push_back((log.open(), json.clone()));
        }
    }

    /// Logs the kinds of a new build, if it can take over all that are logged.
    pub(crate) fn enroll(&mut self, build: &Build, log: &mut Log) {
        if self.has_all(&Vec::from_iter(build.kinds.iter().map(Kind::digest))) {
            return;
        }
        let earlier = Vec::from_iter(self.kinds.values().filter_map(|json| parse(json)));
        if build.differences(&earlier).is_empty() {
            self.add(&Rc::new(Builds::new(build, &[])), log);
        }
    }

    pub(crate) fn digests(&self) -> Vec<u64> {
        self.kinds.keys().copied().collect()
    }

    pub(crate) fn has_all(&self, digests: &[u64]) -> bool {
        digests.iter().all(|digest| self.kinds.contains_key(digest))
    }

    /// The next kind that was logged in this term and has committed.
    #[inline]
    pub(crate) fn take_committed(&mut self, log: &Log) -> Option<Kind> {
        parse(&self.fresh.pop_front_if(|(batch, _)| *batch <= log.committed)?.1)
    }
}
