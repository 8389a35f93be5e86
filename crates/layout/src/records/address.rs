//! What an address remembers of the contexts that have had it.

use loom_protocol::{Outcome, Path, Rejection};
use loom_units::stable_hash;
use serde::{Deserialize, Serialize};

use super::{Record, Records};
use crate::addressee::{Era, Journey, Postmark};
use crate::layout::{CHANGE_OF_HANDS, EARLIER_FORWARDINGS, EXISTS, JOURNEY, Key, identity_of, join};
use crate::message::End;

/// The code of the rejection that carries a [`Redirect`]. It passes only between engines.
const REDIRECTED: &str = "loom.redirected";

/// What a [`JOURNEY`] cell holds.
#[derive(Serialize, Deserialize)]
pub struct Travels {
    pub journey: Journey,
    /// How often the context was itself detached, and not carried by an owner.
    pub detachments: u64,
}

impl Record<'_> for Travels {}

impl Journey {
    /// That of the context in the `page` of `path`. None if no context is there.
    #[inline]
    pub fn of_resident(page: Records<'_>, path: &Path) -> Option<Self> {
        (page.get(EXISTS).is_some() || path.is_root()).then(|| {
            Self::so_far(page).unwrap_or_else(|| {
                // One that has no identity is known by its first address, which it has not left yet.
                let identity = Some(identity_of(&page)).filter(|&identity| identity != 0);
                Self { id: identity.unwrap_or_else(|| stable_hash(path.as_str().as_bytes())), leg: 0 }
            })
        })
    }

    /// The same, if the context has ever changed owner.
    #[inline]
    pub fn so_far(page: Records<'_>) -> Option<Self> {
        page.read::<Travels>(JOURNEY).map(|travels| travels.journey)
    }
}

/// Where a context went when it changed owner.
#[derive(Clone, Serialize, Deserialize)]
pub struct Forwarding {
    pub to: Path,
    pub since_ms: u64,
    /// If it is not known which context that was, no follow-up is sent after it.
    pub journey: Option<Journey>,
}

impl Record<'_> for Forwarding {}

impl Forwarding {
    /// That of an alias for the context with this `id`, which has been at `to`. It never grows old.
    pub fn of_alias(to: &Path, id: u64) -> Self {
        Self { to: to.clone(), since_ms: u64::MAX, journey: Some(Journey { id, leg: 0 }) }
    }

    #[inline]
    pub fn is_of_alias(&self) -> bool {
        self.since_ms == u64::MAX
    }

    pub fn into_redirect(self) -> Option<Redirect> {
        Some(Redirect { to: self.to, journey: self.journey? })
    }

    /// The same, as if it had not been left before `now_ms`.
    pub fn renewed(self, now_ms: u64) -> Self {
        Self { since_ms: self.since_ms.max(now_ms), ..self }
    }
}

/// The cell that says where this context last went from an address that another has come to since.
pub fn earlier_key(journey: Journey) -> Key {
    join(&[EARLIER_FORWARDINGS, &journey.id.to_be_bytes()])
}

/// Where to send a follow-up next, and which context it is after.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirect {
    pub to: Path,
    pub journey: Journey,
}

impl Redirect {
    pub fn from_outcome(outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Rejected(_, rejection) if rejection.code == REDIRECTED => {
                Some(Self { to: rejection.moved_to.clone()?, journey: Journey::from_client_name(&rejection.message)? })
            }
            _ => None,
        }
    }

    pub fn into_rejection(self) -> Rejection {
        Rejection { moved_to: Some(self.to), ..Rejection::new(REDIRECTED, self.journey.client_name(&[])) }
    }

    pub fn is_later_than(&self, other: &Self) -> bool {
        self.journey.leg > other.journey.leg
    }
}

/// When an address passed from one context to another.
#[derive(Serialize, Deserialize)]
pub struct Succession {
    pub at: Postmark,
    /// The id of the context that had the address, unless that has been deleted or forgotten.
    pub former: Option<u64>,
    pub newcomer: u64,
}

impl Record<'_> for Succession {}

/// When an address last ceased to stand for a context: that was deleted, or its forwarding address was displaced or has expired.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ChangeOfHands {
    /// At this reading of its shard's clock. It is not known to have come before anything.
    At(u64),
    /// Before this era began.
    Before(Era),
    /// The same, but its context has come after a restore.
    AfterRestore(Standing),
    /// Like [`Self::At`], by the deletion of the context with this `id`. If a restore brings that back, no other has had the address.
    Deleted { clock: u64, id: u64, until_then: Standing },
}

impl Record<'_> for ChangeOfHands {}

/// From which eras on an address is known to have stood for one context only.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub since: Era,
    /// A follow-up from a backup must also be no older than this.
    pub for_restored: Era,
}

impl Standing {
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { since: self.since.max(other.since), for_restored: self.for_restored.max(other.for_restored) }
    }
}

impl From<Standing> for ChangeOfHands {
    fn from(standing: Standing) -> Self {
        if standing.for_restored > standing.since { Self::AfterRestore(standing) } else { Self::Before(standing.since) }
    }
}

impl ChangeOfHands {
    /// That of the address with this page. One without a mark has never changed hands.
    pub fn of(page: Records<'_>) -> Self {
        page.read(CHANGE_OF_HANDS).unwrap_or(Self::Before(Era::default()))
    }

    /// An error has the clock of a change that has not been witnessed yet.
    pub fn standing(self) -> Result<Standing, u64> {
        match self {
            Self::Before(since) => Ok(Standing { since, for_restored: since }),
            Self::AfterRestore(standing) => Ok(standing),
            Self::At(clock) | Self::Deleted { clock, .. } => Err(clock),
        }
    }
}

/// Which of its incarnations a path knows. The ends of those from `oldest` up to `current` are kept, a cell for each.
#[derive(Default, Serialize, Deserialize)]
pub struct KnownIncarnations {
    /// The one that lives at the path, or else the next to come.
    pub current: u64,
    pub oldest: u64,
    /// No incarnation before `oldest` has an output with this number or a higher one.
    pub forgotten_before: u64,
    /// The latest arrival at which the path may have forgotten its last context.
    pub after_forgotten: Option<Arrival>,
}

impl Record<'_> for KnownIncarnations {}

/// When a context came to a path.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Arrival {
    pub unix_ms: u64,
    /// No context had left the path for this long.
    pub memory_ms: u64,
}

impl Record<'_> for Arrival {}

/// The end of an incarnation. It is old only when two clocks say so, since either may jump.
#[derive(Default, Serialize, Deserialize)]
pub struct Ending {
    pub end: End,
    pub unix_ms: u64,
    pub shard_clock: u64,
    /// That of its context, or 0 if that is not known.
    pub identity: u64,
}

impl Record<'_> for Ending {}
