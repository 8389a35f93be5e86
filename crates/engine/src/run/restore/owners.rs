//! Owners can't see a subtree until they list it. One that is upgraded or changes owner before then does so without the subtree.
//! So the event that lists it also makes sure that all of them are as the restore has found them.

use loom_protocol::backup::{self, Link, Owner};
use loom_protocol::{Encoding, Path, Payload};

use crate::background::was_deleted;
use crate::backup::{arguments, malformed, result};
use crate::message::Failure;
use crate::run::{Application, Reach, Scope, Whereabouts};
use crate::state::Usage;
use crate::state::layout::{VERSION_FIELD, read_counter};

impl Scope {
    pub(super) fn as_owner(&self) -> Owner {
        let (id, (mut run, slot), key) = (self.id(), self.own_page(), VERSION_FIELD.prefix());
        let version = read_counter(run.read(slot, &key, Usage::Read).get(&key)).unwrap_or(0);
        Owner { id, version: (version as u32).max(id.is_some().into()) }
    }

    pub(super) fn departure_of(&self, id: Option<u64>) -> Option<Path> {
        match id.map(|id| self.whereabouts(Some(id))) {
            Some(Whereabouts::MovedTo(path)) => Some(path),
            Some(_) => None,
            None => self.moved_to(),
        }
    }

    pub(super) fn has_seen_deletion_of(&self, id: u64) -> bool {
        let (run, slot) = self.own_page();
        was_deleted(run.records(slot), id)
    }

    pub(super) fn link(&self, link: Link, application: &dyn Application) -> Result<Vec<u8>, Failure> {
        if ![backup::ADOPT, backup::REJOIN].contains(&link.event.as_str()) {
            return Err(Failure::by_loom(malformed("that event lists no child")));
        }
        let send = |to: &Path, method: &str, args: Payload| match self.reach(to) {
            Reach::Here(owner) => owner.restore(method, &args, application),
            Reach::Elsewhere(path) => Ok(self.call(&path, method, args.bytes)),
        };
        for (path, &expected) in &link.owners {
            let answer = Payload { encoding: Encoding::Binary, bytes: send(path, backup::OWNER, result(&()))? };
            if !arguments::<Owner>(&answer).map_err(Failure::by_loom)?.fits(expected) {
                return Ok(result(&false).bytes);
            }
        }
        send(&link.to, &link.event, result(&link.step))?;
        Ok(result(&true).bytes)
    }
}
