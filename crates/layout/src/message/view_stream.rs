//! What a gateway and a shard say to each other about one part of a view.
//!
//! A *part* is a context with all that can be reached from it without leaving its shard. A *stream* is one gateway's
//! numbered feeds of one part. It lasts while the shard keeps its leader and owns the top. When anything is
//! amiss the gateway starts another, so a stream is never repaired.

use compact_str::CompactString;
use loom_protocol::{Path, Stamp};
use loom_units::Term;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::layout::{DORMANT, EXISTS, FieldId};
use crate::routes::Route;

/// How many slices of a copy may be on their way, until the gateway says that it has them.
pub const SLICES_IN_FLIGHT: usize = 8;

/// Which cells belong to views.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan(pub Vec<KindPlan>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KindPlan {
    pub kind: CompactString,
    /// The numbers of their ids.
    pub fields: Vec<u32>,
    /// The kinds of the visible children.
    pub children: Vec<CompactString>,
    /// The keys of single cells of other fields.
    pub cells: Vec<ByteBuf>,
}

impl KindPlan {
    /// Whether an effect with this key, which may be a prefix, bears on the view.
    #[inline]
    pub fn covers(&self, key: &[u8]) -> bool {
        let is_of_field = match FieldId::split(key) {
            Some((field, _)) => self.fields.contains(&field.number()),
            None => EXISTS.starts_with(key) || key == DORMANT,
        };
        is_of_field || self.cells.iter().any(|cell| cell.starts_with(key))
    }

    /// What the keys of the view's cells start with.
    pub fn prefixes(&self) -> impl Iterator<Item = Vec<u8>> {
        [EXISTS.to_vec(), DORMANT.to_vec()]
            .into_iter()
            .chain(self.fields.iter().map(|number| number.to_be_bytes().to_vec()))
    }
}

static UNMARKED: KindPlan =
    KindPlan { kind: CompactString::const_new(""), fields: Vec::new(), children: Vec::new(), cells: Vec::new() };

impl Plan {
    /// The plan for `path`, which lies within `top`. None unless visible children lead all the way down to it.
    pub fn at(&self, top: &Path, path: &Path) -> Option<&KindPlan> {
        let mut plan = self.of_kind(top.last().map_or("", |(kind, _)| kind));
        for segment in path.as_str()[top.as_str().len()..].split('/').filter(|segment| !segment.is_empty()) {
            let (kind, _) = segment.split_once(':')?;
            if !plan.children.iter().any(|visible| visible == kind) {
                return None;
            }
            plan = self.of_kind(kind);
        }
        Some(plan)
    }

    fn of_kind(&self, kind: &str) -> &KindPlan {
        self.0.iter().find(|plan| plan.kind == kind).unwrap_or(&UNMARKED)
    }
}

/// What a gateway says about a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewAsk {
    /// The mirrored context.
    pub context: Path,
    /// The top of the part.
    pub top: Path,
    /// The gateway's name for the stream.
    pub stream: u64,
    pub wish: Wish,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wish {
    /// Starts the stream, or renews its lease. A feed answers at once.
    Follow {
        /// Only until the first feed has come.
        plan: Option<Plan>,
        /// The latest question. Its answer is a clock by which every event that had been answered before has taken effect.
        question: u64,
        /// The watermark is to pass this clock, which another shard has reached.
        raise: u64,
        /// How many slices the gateway has taken in.
        received: u64,
        /// Contexts whose state is older than the gateway's build, and which are to be upgraded.
        outdated: Vec<Path>,
        /// The gateway has lately missed a slice, and wants them straight from the shard.
        shuns_relays: bool,
    },
    Stop,
}

impl ViewAsk {
    /// The path whose shard it is for.
    pub fn top(&self) -> &Path {
        &self.top
    }
}

/// What a shard says about a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewFeed {
    pub context: Path,
    pub top: Path,
    pub stream: u64,
    pub news: News,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// It is sent after commit, unless the first copy is still incomplete with it. Nothing of such a copy is shown.
    Slice(Slice),
    /// The shard has no such stream, or no longer.
    Over,
    /// It does not own the top, and knows this much of who does.
    NotOwner(Option<Route>),
}

impl ViewFeed {
    /// The mirrored context.
    pub fn context(&self) -> &Path {
        &self.context
    }

    /// The size of the records that it brings.
    pub fn record_bytes(&self) -> usize {
        if let News::Slice(slice) = &self.news { slice.records.len() } else { 0 }
    }

    /// The path that the sender does not own, if that is its news, and what it knows of the owner.
    pub fn redirect(&self) -> Option<(&Path, Option<&Route>)> {
        match &self.news {
            News::NotOwner(hint) => Some((&self.top, hint.as_ref())),
            News::Slice(_) | News::Over => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    /// When the shard began the stream. A repeated request may begin it again, under the same name.
    pub origin: (Term, u64),
    /// Counts from 0.
    pub number: u64,
    /// [`Record`]s, in the order of the log.
    pub records: ByteBuf,
    /// On the slice that completes a copy, or follows a change of the part's shape. The copy then holds no effect with a later
    /// clock than this. With it come the sorted tops of the parts that are beneath this one from that clock on.
    pub copied: Option<(u64, Vec<Path>)>,
    /// Every effect that is still to come has a later clock.
    pub watermark: u64,
    /// A question, and its answer.
    pub answer: Option<(u64, u64)>,
}

/// One effect on a view, or one cell of a first copy.
#[derive(Serialize, Deserialize)]
pub struct Record<'a> {
    pub stamp: Stamp,
    pub path: &'a str,
    #[serde(borrow)]
    pub step: Step<'a>,
}

#[derive(Serialize, Deserialize)]
pub enum Step<'a> {
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    Remove(#[serde(with = "serde_bytes")] &'a [u8]),
    Clear(#[serde(with = "serde_bytes")] &'a [u8]),
    /// An amount and not a sum, since additions are logged in another order than that of their stamps.
    Add(#[serde(with = "serde_bytes")] &'a [u8], i64),
    /// The part's top leaves its path. This is a [`Departure`](crate::departure::Departure).
    End(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The number of an incarnation at the part's top, in a first copy or when its count has been set. The ends since then follow.
    Incarnation(u64),
    /// Begins a copy of a subtree beneath the top, which has come to the part. Earlier answers and watermarks don't cover that.
    CopyAnew,
}

impl<'a> Record<'a> {
    pub fn append_to(&self, records: &mut Vec<u8>) {
        *records = postcard::to_extend(self, std::mem::take(records)).expect("a record always encodes");
    }

    /// Takes the first of `records`.
    pub fn take(records: &mut &'a [u8]) -> Option<Self> {
        let (record, rest) = postcard::take_from_bytes(records).ok()?;
        *records = rest;
        Some(record)
    }
}
