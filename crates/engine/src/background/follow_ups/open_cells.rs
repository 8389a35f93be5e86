//! The cells of the follow-ups that wait to be [bound](crate::binder). Each holds up the rest of its queue.

use std::collections::{BTreeMap, VecDeque};

use loom_pages::Write;
use loom_protocol::Path;

use super::{FollowUps, QueueId};
use crate::addressee::{Addressee, Place, Unbound};
use crate::core::Core;
use crate::message::binding::Tenant;
use crate::records::{Pending, Record, split_key};
use crate::state::{Slot, State};

/// One such cell.
pub(crate) struct OpenCell {
    queue: QueueId,
    seq: u64,
    /// Tells it from the others of its question.
    pub(crate) place: Place,
}

/// The commit of an event that has sendings which its runs could not bind.
#[derive(Default)]
pub(crate) struct Commitment {
    found: BTreeMap<Place, Tenant>,
    /// Whether more may be found.
    is_asking: bool,
    /// How many of those it has logged here.
    pub(crate) sendings: usize,
    /// The cells of those that are not among the found.
    pub(crate) open: Vec<OpenCell>,
}

#[derive(Default)]
pub(super) struct OpenCells {
    /// By their `seq`.
    awaited: BTreeMap<u64, QueueId>,
    /// Those of them whose questions have ended, and that wait for room in the log.
    found: VecDeque<(OpenCell, Tenant)>,
    commitment: Option<Box<Commitment>>,
    /// Those that have been given a new address, which has not been asked yet.
    readdressed: Option<(Vec<Path>, Vec<OpenCell>)>,
}

impl OpenCells {
    #[inline]
    pub(super) fn contains(&self, queue: &QueueId, seq: u64) -> bool {
        self.awaited.get(&seq) == Some(queue)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Makes a follow-up wait until the context is known that has the address of its next stop. The caller stores it in the cell `key`.
    pub(super) fn readdress(&mut self, sender: &Path, key: &[u8], address: Path) {
        let (addresses, cells) = self.readdressed.get_or_insert_default();
        let (queue, seq) = (QueueId::of_cell(sender, key), split_key(key).1);
        self.awaited.insert(seq, queue.clone());
        addresses.push(address);
        cells.push(OpenCell { queue, seq, place: Place::numbered(cells.len()) });
    }
}

/// That of a follow-up which is given an address now, outside any event.
pub(super) fn unbound(state: &State) -> Addressee {
    Addressee::Unbound(Box::new(Unbound { place: Place::default(), era: state.known_era() }))
}

impl FollowUps {
    /// Holds for the event that is committed next, whose sendings at these places are for these tenants.
    pub(crate) fn begin_commitment(&mut self, found: BTreeMap<Place, Tenant>, is_asking: bool) {
        self.open_cells.commitment = Some(Box::new(Commitment { found, is_asking, ..Commitment::default() }));
    }

    #[inline]
    pub(in crate::background) fn has_commitment(&self) -> bool {
        self.open_cells.commitment.is_some()
    }

    pub(crate) fn end_commitment(&mut self) -> Option<Box<Commitment>> {
        self.open_cells.commitment.take()
    }

    /// Enqueues one of that event's follow-ups.
    #[cold]
    pub(in crate::background) fn enqueue_and_bind(&mut self, core: &mut Core, slot: Slot, queue: &[u8], cell: &[u8]) {
        let Some(mut pending) = core.state.log.damage.read::<Pending>(cell) else { return };
        let Addressee::Unbound(unbound) = &pending.ties.addressee else {
            return drop(self.enqueue(core, slot, queue, cell));
        };
        let mut commitment = self.open_cells.commitment.take().expect("one has been begun");
        commitment.sendings += 1;
        if let Some(&tenant) = commitment.found.get(&unbound.place) {
            pending.ties.addressee.bind(tenant);
            self.enqueue(core, slot, queue, &pending.to_cell());
        } else if !commitment.is_asking {
            self.enqueue(core, slot, queue, cell);
        } else {
            let key = self.enqueue(core, slot, queue, cell);
            let (queue, seq) = (QueueId::of_cell(&core.state.pages[slot].path, &key), split_key(&key).1);
            self.open_cells.awaited.insert(seq, queue.clone());
            commitment.open.push(OpenCell { queue, seq, place: unbound.place.clone() });
        }
        self.open_cells.commitment = Some(commitment);
    }

    /// Enqueues a dead letter that an operator has sent to whichever context has its address now.
    pub(in crate::background) fn enqueue_for_occupant(&mut self, core: &mut Core, slot: Slot, mut pending: Pending) {
        pending.ties.addressee = unbound(&core.state);
        let address = pending.next_stop().clone();
        let key = self.enqueue_again(core, slot, pending);
        self.open_cells.readdress(&core.state.pages[slot].path, &key, address);
    }

    #[inline]
    pub(crate) fn take_readdressed(&mut self) -> Option<(Vec<Path>, Vec<OpenCell>)> {
        self.open_cells.readdressed.take()
    }

    pub(crate) fn note_tenant(&mut self, cell: OpenCell, tenant: Tenant) {
        self.open_cells.found.push_back((cell, tenant));
    }

    /// Logs those as far as the batch has room.
    #[inline]
    pub(crate) fn log_tenants(&mut self, core: &mut Core) {
        while let Some((cell, tenant)) = self.open_cells.found.pop_front_if(|_| !core.state.log.is_full()) {
            self.bind(core, cell, tenant);
        }
    }

    /// Logs whom a follow-up is for, and lets it leave. It stays unbound if its sender is being moved away.
    fn bind(&mut self, core: &mut Core, OpenCell { queue, seq, .. }: OpenCell, tenant: Tenant) {
        self.open_cells.awaited.remove(&seq);
        let key = queue.cell(seq);
        if tenant != Tenant::Unknown
            && let Some(slot) = core.state.open_unless_frozen(&queue.sender)
            && let Some(mut pending) = core.state.records(slot).read::<Pending>(&key)
        {
            pending.ties.addressee.bind(tenant);
            core.state.write(slot, Write::Put(&key, &pending.to_cell()));
        }
        self.activate(queue);
    }
}
