//! Binds each follow-up to one context before it leaves, so that no clock has to choose its receiver.
//!
//! A run binds what it can see for certain. For the rest, the shard that decides the event asks the addresses' shards beside the
//! event's commit, and *holds* all that it would send after that commit until the answers are in. Nothing has then shown of the
//! event, or of any that has read its writes, so it can be placed at the moment of the answer.
//!
//! The hold ends in time, and a later answer counts for nothing. The follow-up then stays unbound, as it does if this engine
//! ends first. [Eras](crate::state::eras) prove whom such a one is for, or else it is rejected.

mod silence;
pub(crate) mod tenants;

use std::collections::BTreeMap;

use loom_protocol::Path;
use loom_units::{Moment, ShardId};

use self::silence::Silence;
use crate::addressee::Place;
use crate::background::OpenCell;
use crate::core::Core;
use crate::message::binding::{Binding, Inquiry, Tag, Tenant};
use crate::message::{AttemptId, BetweenShards, IntentId, IntentRef};
use crate::txn::Coordinator;

/// A question is repeated so often within its time, in case it was lost.
pub(crate) const TRIES: u32 = 3;

/// The questions that this engine has open.
#[derive(Default)]
pub(crate) struct Binder {
    /// By the shard's clock at each one's start.
    pub(crate) questions: BTreeMap<u64, Question>,
    pub(crate) silence: Silence,
}

/// Whom the open sendings of one event are for.
pub(crate) struct Question {
    pub(crate) sendings: Vec<Sending>,
    /// The cells of those that were sent on this shard.
    pub(crate) cells: Vec<OpenCell>,
    /// The event's attempt, with the intents that it applies.
    pub(crate) own: Option<(AttemptId, Vec<IntentRef>)>,
    /// Whether some were sent on other shards, so that the attempt's resolutions wait for the answers.
    pub(crate) delays_resolutions: bool,
    /// The batch that has the event. Until that has committed, it costs nothing to wait.
    pub(crate) batch: u64,
    pub(crate) repeat_at: Moment,
    pub(crate) deadline: Moment,
    /// The shards that have answered anything.
    pub(crate) heard: Vec<ShardId>,
}

pub(crate) struct Sending {
    pub(crate) to: Path,
    pub(crate) place: Place,
    pub(crate) status: Status,
    /// The attempt that this shard has decided earlier, and that is giving the address to another context. Its resolution may be
    /// held for other questions. So the address is asked about the end of that event, and does not have to wait for it.
    pub(crate) behind: Option<AttemptId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    Unasked,
    Asked(ShardId),
    Found(Tenant),
}

fn send(core: &mut Core, shard: ShardId, message: Binding) {
    core.outbox.to_shard(shard, BetweenShards::Binding(Box::new(message)));
}

impl Question {
    pub(crate) fn new(core: &Core, sendings: impl Iterator<Item = (Path, Place)>) -> Self {
        let (now, patience) = (core.present(), core.commit_latency.attempt_timeout(0));
        Self {
            sendings: sendings
                .map(|(to, place)| Sending { to, place, status: Status::Unasked, behind: None })
                .collect(),
            cells: Vec::new(),
            own: None,
            delays_resolutions: false,
            batch: core.state.log.open(),
            repeat_at: now + patience / TRIES,
            deadline: now + patience,
            heard: Vec::new(),
        }
    }

    pub(crate) fn own_at(&self, shard: ShardId) -> Option<(AttemptId, Vec<IntentId>)> {
        let (attempt, intents) = self.own.as_ref()?;
        Some((*attempt, intents.iter().filter(|it| it.shard == shard && it.applies).map(|it| it.id).collect()))
    }

    pub(crate) fn found(&self) -> BTreeMap<Place, Tenant> {
        let found =
            |it: &Sending| if let Status::Found(tenant) = it.status { Some((it.place.clone(), tenant)) } else { None };
        self.sendings.iter().filter_map(found).collect()
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.sendings.iter().all(|it| matches!(it.status, Status::Found(_)))
    }

    pub(crate) fn unask(&mut self) {
        for sending in self.sendings.iter_mut().filter(|it| matches!(it.status, Status::Asked(_))) {
            sending.status = Status::Unasked;
        }
    }

    pub(crate) fn ask(&mut self, core: &mut Core, coordinator: &Coordinator, silence: &mut Silence, clock: u64) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (number, sending) in self.sendings.iter_mut().enumerate().filter(|(_, it)| it.status == Status::Unasked) {
            let shard = core.likely_owner(&sending.to);
            if silence.spares(core, shard) {
                sending.status = Status::Found(Tenant::Unknown);
            } else {
                sending.status = Status::Asked(shard);
                let place = if sending.behind.is_some() { Place::last() } else { sending.place.clone() };
                by_shard.entry((shard, sending.behind)).or_default().push((number, sending.to.clone(), place));
            }
        }
        for ((shard, behind), sendings) in by_shard {
            let own = match behind {
                Some(attempt) => coordinator.unconfirmed_at(attempt, shard).map(|intents| (attempt, intents.to_vec())),
                None => self.own_at(shard),
            };
            let inquiry = Inquiry { tag: Tag { term: core.term, clock }, own, sendings };
            send(core, shard, Binding::Inquiry(inquiry));
        }
    }
}

impl Binder {
    pub(crate) fn is_empty(&self) -> bool {
        self.questions.is_empty()
    }

    /// `shard` has a new leader.
    pub(crate) fn hurry(&mut self, shard: ShardId) {
        self.silence.remove(shard);
        for question in self.questions.values_mut() {
            if question.sendings.iter().any(|it| it.status == Status::Asked(shard)) {
                question.repeat_at = Moment::default();
            }
        }
    }
}
