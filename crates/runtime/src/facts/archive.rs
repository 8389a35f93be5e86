//! The context that keeps a feed, and that its consumers call.
//!
//! Shards send it chunks of records as follow-ups. It numbers the records by their *position*, and keeps the chunks as they came in
//! child contexts, the *segments*. So only the segments that are in use take memory, and all of it moves and is backed up like any
//! other state. Like a bucket of the directory of names, it works before the root has created it.

use std::any::TypeId;
use std::ops::Bound;

use loom_engine::{CallKind, Collection, Dates, End, FactChunk, FieldId, Placement, Scope, Timer};
use loom_protocol::facts::{ACK, APPEND, KIND, Place, READ};
use loom_protocol::schema::Keeping;
use loom_protocol::{CallError, ErrorCode, Path, Payload, is_name};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Fact;
use crate::access::{Admission, permit};
use crate::cell::Cell;
use crate::encoding::{EMPTY_MAP, decode, decode_arguments, encode};
use crate::fact::keeping;
use crate::invocation::{Invocation, Mode};
use crate::link::Link;
use crate::wrong_build::fail;
use crate::{Applicant, Name};

const SEGMENT_KIND: &str = "loom.segment";
/// The follow-up that has the root create a feed's context.
const CREATE: &str = "loom.feed.create";
/// The timer, and its method, that deletes old segments.
const TRIM: &str = "loom.feed.trim";
/// Asks a segment on another shard for an [`Errand`].
const ERRAND: &str = "loom.feed.errand";

const TOTALS: FieldId = FieldId::of("totals");
/// A [`Segment`] by the position of its first record, which is also its name.
const SEGMENTS: FieldId = FieldId::of("segments");
/// The position after the last record that each consumer has acknowledged.
const CONSUMERS: FieldId = FieldId::of("consumers");
/// Each [reign](Scope::reign) in which records were appended, by the position of its first. They outlast the records.
const REIGNS: FieldId = FieldId::of("reigns");
/// In a segment: each chunk by the position after its last record.
const CHUNKS: FieldId = FieldId::of("chunks");

/// About the size of a segment, and so the most of a batch.
const SEGMENT_BYTES: u64 = 128 << 10;
/// A segment takes records for so small a part of the time for which they are kept, since they all go together.
const SEGMENTS_PER_KEEP: u64 = 16;
/// The most segments that one event deletes. They hold more than the largest new one, so a feed that is too large shrinks.
const MAX_DELETED: usize = 32;

/// The feeds of an application.
#[derive(Default)]
pub(crate) struct Feeds(Vec<Policy>);

struct Policy {
    name: &'static str,
    id: TypeId,
    keeping: Keeping,
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    next: u64,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Segment {
    first: u64,
    bytes: u64,
    begun_ms: u64,
    ended_ms: u64,
    /// `ended_ms` by the later clock, if the clocks disagreed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    later_ended_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum Errand {
    Put {
        end: u64,
        chunk: ByteBuf,
    },
    /// Gives the chunks that end at this position or later, but no more than so many.
    Read {
        end: u64,
        most: usize,
    },
}

#[derive(Serialize, Deserialize)]
struct Creation {
    name: String,
}

/// Whether `path` is that of a feed's context, or lies beneath one.
#[inline]
pub(crate) fn is_within(path: &Path) -> bool {
    path.as_str()[1..].strip_prefix(KIND).is_some_and(|rest| rest.starts_with(':'))
}

pub(crate) fn placement(kind: &str) -> Placement {
    match kind {
        KIND => Placement::Apart,
        SEGMENT_KIND => Placement::WithOwner,
        _ => Placement::Free,
    }
}

impl Feeds {
    pub(crate) fn add<T: Fact>(&mut self) {
        let (name, id) = (T::FEED, TypeId::of::<T>());
        assert!(is_name(name), "`{name}` can't name a feed: use 1 to 64 of `A-Z a-z 0-9 _ . -`");
        let is_clear = self.0.iter().all(|other| other.name != name || other.id == id);
        assert!(is_clear, "two types of fact have the feed `{name}`: give one another");
        self.0.push(Policy { name, id, keeping: keeping::<T>() });
    }

    /// While builds differ, the feed keeps as much as any of them would.
    fn keeping_at(&self, scope: &Scope) -> Option<Keeping> {
        let feed = self.0.iter().find(|feed| scope.path().segments().eq([(KIND, feed.name)]))?;
        Some(scope.keeping(feed.name).unwrap_or(feed.keeping))
    }

    /// Only the feed's own shard can tell whether another build has recorded anything there.
    pub(crate) fn admit(caller: Applicant<'_>, event: &str) -> Admission {
        permit(caller.is_trusted(), event)?;
        if caller.target().segments().count() == 1 && matches!(event, READ | ACK) {
            return Ok(None);
        }
        Err(CallError::new(ErrorCode::UnknownEvent, format!("a feed has only the events `{READ}` and `{ACK}`")))
    }

    /// Runs one of the [methods](loom_protocol::facts::METHODS) of feeds.
    pub(crate) fn invoke(&self, scope: &Scope, method: &str, args: &Payload) -> Invocation {
        let archive = Archive { scope, policy: self.keeping_at(scope) };
        match method.strip_prefix(Mode::OWNER_PREFIX).unwrap_or(method) {
            READ | ACK if archive.policy.is_none() && archive.totals().next == 0 => {
                return Err(CallError::new(
                    ErrorCode::UnknownEvent,
                    format!("this build has no feed at {}", scope.path()),
                ));
            }
            READ => return Ok(Ok(archive.read(&place(args)?))),
            ERRAND => return Ok(Ok(encode(&decode_arguments::<Errand>(args)?.run(scope)))),
            ACK => archive.acknowledge(&place(args)?),
            APPEND => archive.append(&args.bytes),
            TRIM => archive.trim(),
            CREATE => drop(scope.create_child(KIND, &decode_arguments::<Creation>(args)?.name)),
            _ => return Err(CallError::new(ErrorCode::UnknownEvent, format!("a feed has no method `{method}`"))),
        }
        Ok(Ok(vec![EMPTY_MAP]))
    }
}

/// A feed's size, and how far behind each of its consumers is.
pub(crate) fn inspect(scope: &Scope) -> serde_json::Value {
    let archive = Archive { scope, policy: None };
    let Totals { next, bytes } = archive.totals();
    let behind =
        |name: &[u8], at: &[u8]| Some((str::from_utf8(name).ok()?.into(), (next - decode::<u64>(at).ok()?).into()));
    let behind = serde_json::Map::from_iter(scope.collect(CONSUMERS, behind));
    serde_json::json!({ "records": next, "kept": next - archive.oldest(), "kept_bytes": bytes, "behind": behind })
}

fn place(args: &Payload) -> Result<Place, CallError> {
    let place: Place = decode_arguments(args)?;
    let bad = |why: String| CallError::new(ErrorCode::BadRequest, why);
    place.consumer.parse::<Name>().map_err(|fault| bad(format!("`consumer`: {fault}")))?;
    match &place.cursor {
        Some(cursor) if position_in(cursor).is_none() => Err(bad("`cursor` is not one that a feed has given".into())),
        _ => Ok(place),
    }
}

fn position_in(cursor: &str) -> Option<u64> {
    cursor.split_once('.')?.0.parse().ok()
}

struct Archive<'a> {
    scope: &'a Scope,
    /// None if this build lacks the feed. It then keeps all that comes.
    policy: Option<Keeping>,
}

impl Archive<'_> {
    fn append(&self, chunk: &[u8]) {
        let ((now_ms, later_ms), Totals { next, bytes }) = (self.scope.dates().to_stored(), self.totals());
        let span_ms = self.policy.map_or(u64::MAX, |policy| policy.ms / SEGMENTS_PER_KEEP);
        let has_capacity = |last: &Segment| last.bytes < SEGMENT_BYTES && now_ms.abs_diff(last.begun_ms) < span_ms;
        let open = self.segment(Bound::Unbounded, End::Back).filter(has_capacity);
        let mut segment =
            open.unwrap_or(Segment { first: next, bytes: 0, begun_ms: now_ms, ended_ms: now_ms, later_ended_ms: None });
        let is_new = segment.bytes == 0;
        if is_new {
            self.create_if_missing();
            self.scope.create_child(SEGMENT_KIND, &Name::from(next));
        }
        if self.reign_before(next) != Some(self.scope.reign()) {
            Cell::new(self.scope, REIGNS, &next.to_be_bytes()).write(&self.scope.reign());
        }
        let end = next + self.decoded(chunk).count;
        self.ask(&segment, &Errand::Put { end, chunk: chunk.to_vec().into() });
        segment.bytes += chunk.len() as u64;
        segment.ended_ms = segment.ended_ms.max(now_ms);
        segment.later_ended_ms = segment.later_ended_ms.max(later_ms);
        Cell::new(self.scope, SEGMENTS, &segment.first.to_be_bytes()).write(&segment);
        Cell::new(self.scope, TOTALS, &[]).write(&Totals { next: end, bytes: bytes + chunk.len() as u64 });
        if is_new {
            self.delete_while(|_, _| false);
        }
    }

    /// Only the timer deletes by age, and only the segment that it was set for. It fires when most clocks have reached its time.
    fn trim(&self) {
        let oldest = self.oldest();
        self.delete_while(|segment, left_ms| segment.first == oldest && left_ms == 0);
    }

    /// Deletes the oldest segments while the feed is too large or they are `overdue`, and sets the timer for the next.
    fn delete_while(&self, is_overdue: impl Fn(&Segment, u64) -> bool) {
        let Some(policy) = self.policy else { return };
        for deleted in 0..=MAX_DELETED {
            let Some(segment) = self.segment(Bound::Unbounded, End::Front) else { return };
            let ended = Dates::from_stored(segment.ended_ms, segment.later_ended_ms);
            let left_ms = ended.left_ms(policy.ms, self.scope.dates());
            let (Totals { next, bytes }, due_ms) = (self.totals(), self.scope.now_ms().saturating_add(left_ms));
            let is_kept = !is_overdue(&segment, left_ms) && bytes - segment.bytes < policy.bytes.max(1);
            if is_kept || deleted == MAX_DELETED {
                if due_ms < u64::MAX {
                    self.scope.set_timer(TRIM, &Timer::once(due_ms, TRIM, vec![EMPTY_MAP]));
                }
                return;
            }
            self.scope.delete_child(SEGMENT_KIND, &Name::from(segment.first));
            self.scope.remove(SEGMENTS, &segment.first.to_be_bytes());
            Cell::new(self.scope, TOTALS, &[]).write(&Totals { next, bytes: bytes - segment.bytes });
        }
    }

    fn create_if_missing(&self) {
        let path = self.scope.path();
        if let Some((_, name)) = path.last().filter(|_| !self.scope.exists(&path)) {
            self.scope.send(&Path::root(), CREATE, encode(&Creation { name: name.into() }), false);
        }
    }

    fn read(&self, place: &Place) -> Vec<u8> {
        self.scope.begin_query_of_address();
        let given = place.cursor.as_deref().and_then(|cursor| self.position_of(cursor));
        let wanted = given.unwrap_or_else(|| self.acknowledged(place).read().unwrap_or(0));
        let from = wanted.max(self.oldest());
        let chunks = self.chunks(from + 1, usize::MAX);
        let end = from + chunks.iter().map(|chunk| chunk.count).sum::<u64>();
        let before = if chunks.is_empty() { self.chunks(end, 1).pop() } else { None };
        let cursor = self.cursor_at(end, chunks.last().or(before.as_ref()));

        let (mut records, mut count) = (Vec::new(), 0);
        for chunk in &chunks {
            for (number, (stamp, record)) in chunk.records().enumerate() {
                let (id, stamp) = (format!("{}.{number}", chunk.id), stamp.to_string());
                let head =
                    Head { id, stamp, time: record.time_ms, context: record.context, caller: record.caller, data: () };
                write_ending_in(&head, record.data, &mut records);
                count += 1;
            }
        }
        let batch =
            Batch { cursor, missed: end - wanted - u64::from(count), behind: self.totals().next - end, records: () };
        let (mut header, mut answer) = (Vec::new(), Vec::new());
        rmp::encode::write_array_len(&mut header, count).expect("a vector takes any bytes");
        write_ending_in(&batch, &header, &mut answer);
        answer.append(&mut records);
        answer
    }

    fn acknowledge(&self, place: &Place) {
        let (cell, position) = (self.acknowledged(place), place.cursor.as_deref().and_then(|it| self.position_of(it)));
        if let Some(position) = position.filter(|&position| position > cell.read().unwrap_or(0)) {
            cell.write(&position);
        }
    }

    fn acknowledged<'a>(&'a self, place: &'a Place) -> Cell<'a> {
        Cell::new(self.scope, CONSUMERS, place.consumer.as_bytes())
    }

    /// None if the cursor is of a history that a restore has undone. Other records have its position now, and must not be passed over.
    fn position_of(&self, cursor: &str) -> Option<u64> {
        let end = position_in(cursor).filter(|end| *end <= self.totals().next)?;
        let is_known = match end <= self.oldest() {
            true => end == 0 || self.cursor_at(end, None) == cursor,
            false => self.chunks(end, 1).first().is_some_and(|chunk| self.cursor_at(end, Some(chunk)) == cursor),
        };
        is_known.then_some(end)
    }

    /// A cursor is a position, and the reign of the record before it. For a record of data format 8 or earlier, which has none, the
    /// id of its chunk stands in. Once that has expired, nothing but the present reign tells this history from another.
    fn cursor_at(&self, end: u64, chunk: Option<&FactChunk>) -> String {
        match (self.reign_before(end), chunk) {
            (None, Some(chunk)) => format!("{end}.{}", chunk.id),
            (None, None) if end == 0 => "0.0".into(),
            (reign, _) => format!("{end}.{:x}", reign.unwrap_or_else(|| self.scope.reign())),
        }
    }

    fn reign_before(&self, end: u64) -> Option<u64> {
        self.entry(REIGNS, Bound::Excluded(&end.to_be_bytes()), End::Back)
    }

    /// Up to `most` chunks of one segment, from the one that has the record before the position `end`.
    fn chunks(&self, end: u64, most: usize) -> Vec<FactChunk> {
        let segment = self.segment(Bound::Excluded(&end.to_be_bytes()), End::Back);
        let chunks = segment.map(|segment| self.ask(&segment, &Errand::Read { end, most })).unwrap_or_default();
        // A cursor that lies within a chunk is none that was given.
        let whole = chunks.iter().filter(|(its_end, _)| most > 1 || *its_end == end);
        whole.map(|(_, chunk)| self.decoded(chunk)).collect()
    }

    fn oldest(&self) -> u64 {
        self.segment(Bound::Unbounded, End::Front).map_or_else(|| self.totals().next, |segment| segment.first)
    }

    fn segment(&self, upper: Bound<&[u8]>, from: End) -> Option<Segment> {
        self.entry(SEGMENTS, upper, from)
    }

    fn entry<T: DeserializeOwned>(&self, field: FieldId, upper: Bound<&[u8]>, from: End) -> Option<T> {
        let mut span = Collection::Entries(field).between(Bound::Unbounded, upper);
        let entry = self.scope.next(&mut span, from, |_, entry| decode(entry))?;
        Some(entry.unwrap_or_else(|error| fail(self.scope, error)))
    }

    fn totals(&self) -> Totals {
        Cell::new(self.scope, TOTALS, &[]).read().unwrap_or_default()
    }

    fn decoded(&self, chunk: &[u8]) -> FactChunk {
        decode(chunk).unwrap_or_else(|error| fail(self.scope, format_args!("a chunk can't be read: {error}")))
    }

    fn ask(&self, segment: &Segment, errand: &Errand) -> Vec<(u64, ByteBuf)> {
        match Link::new(self.scope, self.scope.reach_child(SEGMENT_KIND, &Name::from(segment.first))) {
            Link::Here(segment) => segment.call_here(CallKind::Returning, || errand.run(&segment)),
            // An operator may move any context.
            Link::Elsewhere(segment) => segment.call(ERRAND, encode(errand)),
        }
    }
}

impl Errand {
    fn run(&self, segment: &Scope) -> Vec<(u64, ByteBuf)> {
        match self {
            Self::Put { end, chunk } => {
                segment.put(CHUNKS, &end.to_be_bytes(), chunk);
                Vec::new()
            }
            Self::Read { end, most } => {
                let mut rest =
                    Collection::Entries(CHUNKS).between(Bound::Included(&end.to_be_bytes()), Bound::Unbounded);
                let read =
                    |end: &[u8], chunk: &[u8]| Some((u64::from_be_bytes(end.try_into().ok()?), chunk.to_vec().into()));
                std::iter::from_fn(|| segment.next(&mut rest, End::Front, read)?).take(*most).collect()
            }
        }
    }
}

/// What [`READ`] gives, but for its records.
#[derive(Serialize)]
struct Batch {
    cursor: String,
    missed: u64,
    behind: u64,
    records: (),
}

/// A record, but for its data.
#[derive(Serialize)]
struct Head<'a> {
    id: String,
    stamp: String,
    time: u64,
    context: &'a str,
    caller: &'a str,
    data: (),
}

/// Writes a struct whose last member is `()`, with MessagePack that is encoded already in that member's place.
fn write_ending_in(head: &impl Serialize, last: &[u8], out: &mut Vec<u8>) {
    out.append(&mut encode(head));
    assert_eq!(out.pop(), Some(rmp::Marker::Null.to_u8()), "the last member is a placeholder");
    out.extend_from_slice(last);
}
