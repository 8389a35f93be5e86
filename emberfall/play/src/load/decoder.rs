//! Decodes nodes' frames. What a crowd's sockets all get is decoded once, and is known by its bytes from then on.
//!
//! Every byte of every delivery is still compared, so no socket's outputs or updates are taken on trust.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use emberfall_check::{Digest, Emitted, Room, Time, ViewChanges};
use loom_protocol::node_frame::NodeFrame;
use loom_protocol::{Encoding, MirrorUpdate, NodeMessage, Output, Stamp};
use loom_units::HashMap;

use super::postmark;

/// What comes later than this after its first copy is decoded again.
const BATCHES_KEPT: Duration = Duration::from_secs(10);
const UPDATES_KEPT: Duration = Duration::from_secs(1);
/// An update is looked up by so many of its first bytes. A shorter one is decoded each time.
const KEY_BYTES: usize = 128;

/// What a link has received.
pub(super) enum Heard {
    Outputs(Outputs),
    Update(Arc<Update>),
    Other(NodeMessage),
}

/// Consecutive outputs of one room.
pub(super) struct Outputs {
    batch: Arc<Batch>,
    places: Range<usize>,
    /// They have been decoded for this link, since no other has had them lately.
    pub are_new: bool,
}

/// Outputs that were decoded together, and the bytes that they came in.
struct Batch {
    room: Room,
    first: u64,
    bytes: Vec<u8>,
    outputs: Vec<Decoded>,
    /// The outputs that tell when their events were due, by their places.
    postmarks: Vec<(usize, Time)>,
}

pub(super) struct Decoded {
    pub stamp: Stamp,
    pub data: Emitted,
    bytes: Range<usize>,
    /// Of the batch's digests, up to and with its own.
    sum: u64,
}

pub(super) struct Update {
    pub id: u32,
    pub stamp: Option<Stamp>,
    pub changes: ViewChanges,
}

type Key = [u8; KEY_BYTES];

#[derive(Default)]
pub(super) struct Decoder {
    /// By their first outputs.
    batches: BTreeMap<(Room, u64), Arc<Batch>>,
    batches_by_age: VecDeque<(Time, (Room, u64))>,
    /// The oldest first.
    updates: HashMap<Key, VecDeque<KnownUpdate>>,
    updates_by_age: VecDeque<(Time, Key)>,
}

struct KnownUpdate {
    bytes: Vec<u8>,
    update: Arc<Update>,
}

impl Decoder {
    pub(super) fn decode(
        &mut self,
        encoding: Encoding,
        frame: &[u8],
        now: Time,
        mut each: impl FnMut(Heard),
    ) -> Result<()> {
        let mut frame = NodeFrame::open(encoding, frame)?;
        while let rest @ [_, ..] = frame.rest() {
            if let Some(KnownUpdate { bytes, update }) = self.known_update(rest) {
                each(Heard::Update(update.clone()));
                frame.skip(bytes.len())?;
                continue;
            }
            let (message, length) = frame.peek()?;
            match message {
                Some(NodeMessage::Output(output)) => {
                    each(Heard::Outputs(self.take_outputs(&mut frame, &output, now)?));
                    continue;
                }
                Some(NodeMessage::Update(update)) => {
                    each(Heard::Update(self.learn_update(&update, &rest[..length], now)))
                }
                Some(message) => each(Heard::Other(message)),
                None => {}
            }
            frame.skip(length)?;
        }
        Ok(())
    }

    fn known_update(&self, messages: &[u8]) -> Option<&KnownUpdate> {
        let key = messages.first_chunk::<KEY_BYTES>().filter(|_| !self.updates.is_empty())?;
        self.updates.get(key)?.iter().rfind(|known| messages.starts_with(&known.bytes))
    }

    fn learn_update(&mut self, update: &MirrorUpdate, bytes: &[u8], now: Time) -> Arc<Update> {
        while let Some((_, key)) = self.updates_by_age.pop_front_if(|(at, _)| now.since(*at) > UPDATES_KEPT) {
            let alike = self.updates.get_mut(&key).expect("each update is in both lists");
            alike.pop_front();
            if alike.is_empty() {
                self.updates.remove(&key);
            }
        }
        let update = Arc::new(Update { id: update.id, stamp: update.stamp, changes: ViewChanges::of(&update.changes) });
        if let Some(&key) = bytes.first_chunk() {
            self.updates.entry(key).or_default().push_back(KnownUpdate { bytes: bytes.into(), update: update.clone() });
            self.updates_by_age.push_back((now, key));
        }
        update
    }

    /// Takes the frame's next message, which is the output `first`, and as many more as are in one batch with it.
    fn take_outputs(&mut self, frame: &mut NodeFrame<'_>, first: &Output, now: Time) -> Result<Outputs> {
        let room = Room::of(&first.context).context("an output is of no room")?;
        if let Some((_, batch)) = self.batches.range((room, 0)..=(room, first.n)).next_back()
            && let place = (first.n - batch.first) as usize
            && let Some(&Decoded { bytes: Range { start, .. }, .. }) = batch.outputs.get(place)
        {
            let alike_until = start + common_length(&batch.bytes[start..], frame.rest());
            let end = batch.outputs.partition_point(|output| output.bytes.end <= alike_until);
            if end > place {
                frame.skip(batch.outputs[end - 1].bytes.end - start)?;
                return Ok(Outputs { batch: batch.clone(), places: place..end, are_new: false });
            }
        }
        while let Some((_, key)) = self.batches_by_age.pop_front_if(|(at, _)| now.since(*at) > BATCHES_KEPT) {
            self.batches.remove(&key);
        }
        let batch = Arc::new(Batch::take(frame, room, first, now)?);
        self.batches.insert((room, first.n), batch.clone());
        self.batches_by_age.push_back((now, (room, first.n)));
        Ok(Outputs { places: 0..batch.outputs.len(), batch, are_new: true })
    }
}

impl Batch {
    fn take(frame: &mut NodeFrame<'_>, room: Room, first: &Output, now: Time) -> Result<Self> {
        let (all, mut outputs, mut postmarks) = (frame.rest(), Vec::new(), Vec::new());
        let (mut sum, mut end) = (0_u64, 0);
        while !frame.rest().is_empty()
            && let (Some(NodeMessage::Output(output)), length) = frame.peek()?
            && (&output.context, output.n) == (&first.context, first.n + outputs.len() as u64)
        {
            let (start, data) = (all.len() - frame.rest().len(), Emitted::of(&output.data));
            (sum, end) = (sum.wrapping_add(Digest::of_output(output.n, output.stamp, data).0), start + length);
            if matches!(data, Emitted::Said { .. }) {
                postmarks.extend(postmark::read(&output.data, now).map(|due| (outputs.len(), due)));
            }
            outputs.push(Decoded { stamp: output.stamp, data, bytes: start..end, sum });
            frame.skip(length)?;
        }
        Ok(Self { room, first: first.n, bytes: all[..end].into(), outputs, postmarks })
    }
}

impl Outputs {
    pub(super) fn room(&self) -> Room {
        self.batch.room
    }

    pub(super) fn numbers(&self) -> Range<u64> {
        self.batch.first + self.places.start as u64..self.batch.first + self.places.end as u64
    }

    pub(super) fn decoded(&self) -> &[Decoded] {
        &self.batch.outputs[self.places.clone()]
    }

    /// The sum of their digests.
    pub(super) fn digest(&self) -> Digest {
        let sum_before = |place: usize| self.batch.outputs[..place].last().map_or(0, |output| output.sum);
        Digest(sum_before(self.places.end).wrapping_sub(sum_before(self.places.start)))
    }

    /// When their events were due, as far as they tell.
    pub(super) fn postmarks(&self) -> impl Iterator<Item = Time> {
        self.batch.postmarks.iter().filter(|(place, _)| self.places.contains(place)).map(|&(_, due)| due)
    }
}

/// How many bytes both begin with.
fn common_length(one: &[u8], other: &[u8]) -> usize {
    let pairs = one.chunks(256).zip(other.chunks(256));
    let whole: usize = pairs.take_while(|(one, other)| one == other).map(|(chunk, _)| chunk.len()).sum();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

#[cfg(test)]
mod tests {
    use loom_protocol::{Change, Payload};
    use serde_json::json;

    use super::*;

    fn hear(decoder: &mut Decoder, encoding: Encoding, messages: impl IntoIterator<Item = NodeMessage>) -> Vec<Heard> {
        let (mut frame, mut heard) = (Vec::new(), Vec::new());
        let start = encoding.open_frame(&mut frame);
        messages.into_iter().for_each(|message| encoding.append_node_message(&message, &mut frame));
        encoding.close_frame(start, &mut frame);
        decoder.decode(encoding, &frame, Time(0), |it| heard.push(it)).unwrap();
        heard
    }

    #[test]
    fn outputs_are_decoded_once_however_they_are_cut_but_a_wrong_or_missing_one_shows() {
        for encoding in [Encoding::Binary, Encoding::Json] {
            let mut decoder = Decoder::default();
            let mut runs = |outputs: &[(u64, u8)]| {
                let output = |&(n, percent): &(u64, u8)| {
                    let data = Payload::from_value(encoding, &json!({"tax": {"percent": percent}})).unwrap();
                    let context = "/region:0/room:0".parse().unwrap();
                    NodeMessage::Output(Output { context, n, stamp: Stamp::default(), data }.into())
                };
                Vec::from_iter(hear(&mut decoder, encoding, outputs.iter().map(output)).into_iter().map(|heard| {
                    let Heard::Outputs(run) = heard else { panic!("not outputs") };
                    let sent = outputs.iter().filter(|(n, _)| run.numbers().contains(n));
                    let digests =
                        sent.map(|&(n, percent)| Digest::of_output(n, Stamp::default(), Emitted::Tax { percent }).0);
                    assert_eq!(run.digest().0, digests.fold(0, u64::wrapping_add));
                    (run.numbers(), run.are_new)
                }))
            };
            assert_eq!(runs(&[(1, 1), (2, 2), (3, 3)]), [(1..4, true)]);
            assert_eq!(runs(&[(2, 2), (3, 3), (4, 4)]), [(2..4, false), (4..5, true)]);
            assert_eq!(runs(&[(1, 1), (3, 3)]), [(1..2, false), (3..4, false)]);
            assert_eq!(runs(&[(1, 1), (2, 9)]), [(1..2, false), (2..3, true)]);
        }
    }

    #[test]
    fn an_update_is_shared_only_if_all_its_bytes_are_alike() {
        for encoding in [Encoding::Binary, Encoding::Json] {
            let update = |last: u64| {
                let change =
                    |till| Change::new(["till".into()].into(), Payload::from_value(encoding, &till).ok()).into();
                let changes = (0..50).chain([last]).map(change).collect();
                NodeMessage::Update(MirrorUpdate { id: 1, changes, stamp: None, synced: None, identity: None })
            };
            let heard = hear(&mut Decoder::default(), encoding, [1, 2, 1].map(update));
            let [Heard::Update(one), Heard::Update(other), Heard::Update(again)] = &heard[..] else { panic!() };
            assert!(Arc::ptr_eq(one, again) && one.changes != other.changes);
        }
    }
}
