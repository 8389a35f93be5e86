//! How a batch of writes is stored in its entry: by its shapes as a rule, and compressed where that leaves much less.

use std::cell::RefCell;

use bytes::Bytes;
use loom_pages::{Malformed, Shapes};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::{LZ4_WRITES, PLAIN_WRITES, PUBLIC_WRITES, SHAPED_WRITES, ZSTD_WRITES, encode};

/// Smaller batches hardly shrink by compression.
const MIN_COMPRESSED_BYTES: usize = 256;
/// A batch of this size would hold the lane up, and gets LZ4. Readers refuse such a batch of Zstandard, so it is part of the format.
const HUGE_BYTES: usize = 4 << 20;
/// No LZ4 block expands by more, so a longer claim is not worth allocating for.
const GREATEST_LZ4_RATIO: usize = 255;
const ZSTD_LEVEL: i32 = 1;
/// The table of matches has left the cache by the time of the next batch. The level's own is four times as large.
const ZSTD_HASH_BITS: u32 = 12;
/// After Zstandard has lost a trial, so many times as many bytes go without one. It takes ten times as long as the shapes.
const REST_AFTER_LOSS: usize = 64;
/// That rest is bounded, so that one large batch of random bytes does not keep much text from being compressed.
const MAX_REST_BYTES: usize = 8 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = compressor().into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    static ROOM: RefCell<Vec<u8>> = RefCell::default();
}

/// Makes the entries of one leader's batches, in order.
#[derive(Default)]
pub(crate) struct Packer {
    shapes: Shapes,
    /// How many more bytes of batches go without a trial of Zstandard.
    resting_bytes: usize,
}

impl Packer {
    /// The data of the entry for the next batch, which must be well formed.
    pub(crate) fn encode(&mut self, batch: &[u8], public_run: &[u8]) -> Bytes {
        let public = if public_run.is_empty() { Vec::new() } else { encode(PUBLIC_WRITES, &public_run) };
        let entry = |format: u8, numbers: &[u32], packed: &[u8]| {
            let numbers = numbers.iter().flat_map(|number| number.to_le_bytes());
            let is_smaller = numbers.clone().count() + packed.len() < batch.len();
            let start = Vec::from_iter(public.iter().copied().chain([format]).chain(numbers));
            is_smaller.then(|| [&start[..], packed].concat())
        };
        let packed = if batch.len() >= HUGE_BYTES {
            self.shapes.learn(batch).expect("the batch is well formed");
            let length = u32::try_from(batch.len()).ok();
            length.and_then(|length| entry(LZ4_WRITES, &[length], &lz4_flex::block::compress(batch)))
        } else {
            ROOM.with_borrow_mut(|room| {
                let shaped = self.shapes.pack(batch, room).expect("the batch is well formed");
                match self.compress_if_better(batch, shaped.len()) {
                    Some(frame) => entry(ZSTD_WRITES, &[batch.len() as u32], &frame),
                    None => entry(SHAPED_WRITES, &[batch.len() as u32, crc32fast::hash(batch)], shaped),
                }
            })
        };
        packed.unwrap_or_else(|| [&public[..], &[PLAIN_WRITES], batch].concat()).into()
    }

    /// Tries Zstandard on a batch that its shapes have not halved, as with text. It must win by a quarter.
    fn compress_if_better(&mut self, batch: &[u8], shaped_bytes: usize) -> Option<Vec<u8>> {
        self.resting_bytes = self.resting_bytes.saturating_sub(batch.len());
        if batch.len() < MIN_COMPRESSED_BYTES || shaped_bytes <= batch.len() / 2 || self.resting_bytes > 0 {
            return None;
        }
        let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(batch)).ok();
        let frame = frame.filter(|frame| frame.len() <= shaped_bytes.min(batch.len()) / 4 * 3);
        if frame.is_none() {
            self.resting_bytes = (REST_AFTER_LOSS * batch.len()).min(MAX_REST_BYTES);
        }
        frame
    }
}

fn compressor() -> Compressor<'static> {
    let mut zstd = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
    zstd.set_parameter(CParameter::HashLog(ZSTD_HASH_BITS)).expect("the size is valid");
    zstd
}

/// An encoded `loom_pages::Batch`, which a follower unpacks only to get ready to lead.
pub(crate) struct Packed<'a>(pub(super) &'a [u8]);

impl Packed<'_> {
    /// `shapes` must have unpacked all the earlier batches of its numbering. If not, the checksum makes that an error.
    pub(crate) fn unpack(&self, shapes: &mut Shapes) -> Result<Vec<u8>, Malformed> {
        let Some((&format, mut rest)) = self.0.split_first() else { return Ok(Vec::new()) };
        if format == PLAIN_WRITES {
            return shapes.learn(rest).map(|()| rest.to_vec());
        }
        let length = take_number(&mut rest)? as usize;
        let batch = match format {
            SHAPED_WRITES => {
                let checksum = take_number(&mut rest)?;
                let batch = shapes.unpack(rest, length)?;
                return if crc32fast::hash(&batch) == checksum { Ok(batch) } else { Err(Malformed) };
            }
            LZ4_WRITES if length <= rest.len() * GREATEST_LZ4_RATIO => lz4_flex::block::decompress(rest, length).ok(),
            ZSTD_WRITES if length < HUGE_BYTES => DECOMPRESSOR.with_borrow_mut(|it| it.decompress(rest, length)).ok(),
            _ => None,
        };
        let batch = batch.filter(|batch| batch.len() == length).ok_or(Malformed)?;
        shapes.learn(&batch).map(|()| batch)
    }
}

fn take_number(bytes: &mut &[u8]) -> Result<u32, Malformed> {
    let (number, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    *bytes = rest;
    Ok(u32::from_le_bytes(*number))
}

#[cfg(test)]
mod tests {
    use loom_pages::{Batch, Write};
    use loom_units::Random;

    use super::*;

    /// A leader, and a reader that checks each of its entries.
    struct Log {
        random: Random,
        batch: Batch,
        packer: Packer,
        reader: Shapes,
    }

    impl Log {
        fn new() -> Self {
            Self { random: Random(1), batch: Batch::default(), packer: Packer::default(), reader: Shapes::default() }
        }

        /// Logs a batch of such values, and returns its entry.
        fn put(&mut self, count: usize, mut value: impl FnMut(&mut Random) -> Vec<u8>) -> Bytes {
            for nth in 0..count {
                self.batch.write(&[nth as u8 % 2], Write::Put(b"k", &value(&mut self.random)));
            }
            let batch = self.batch.take_and_keep_numbering();
            let data = self.packer.encode(&batch, &[]);
            assert!(data.len() <= 1 + batch.len(), "no batch grows");
            assert!(Packed(&data).unpack(&mut self.reader) == Ok(batch));
            assert!(Packed(&data[..data.len() - 1]).unpack(&mut Shapes::default()).is_err() || count == 0);
            data
        }
    }

    fn record(random: &mut Random) -> Vec<u8> {
        format!("a record whose fields are much the same, but for {:04}", random.below(10_000)).into()
    }

    fn text(random: &mut Random) -> Vec<u8> {
        let words = ["the ", "dragon ", "has ", "taken ", "my ", "sword ", "again ", "and "];
        (0..20 + random.below(20)).flat_map(|_| words[random.below(8) as usize].bytes()).collect()
    }

    fn noise(random: &mut Random) -> Vec<u8> {
        (0..200).map(|_| random.next_u64() as u8).collect()
    }

    #[test]
    fn each_batch_is_stored_in_the_way_that_suits_it_and_shapes_outlast_the_others() {
        let mut log = Log::new();
        assert_eq!(log.put(0, record)[0], PLAIN_WRITES);
        assert_eq!(log.put(100, record)[0], SHAPED_WRITES);
        assert_eq!(log.put(100, text)[0], ZSTD_WRITES);
        assert_eq!(log.put(100, noise)[0], PLAIN_WRITES);
        assert_eq!(log.put(HUGE_BYTES / 50, record)[0], LZ4_WRITES);
        let last = log.put(1, record);
        assert!(last[0] == SHAPED_WRITES && last.len() < 32, "{last:?}");
    }

    #[test]
    fn zstandard_rests_after_it_has_lost_and_is_then_tried_again() {
        let mut log = Log::new();
        log.put(10, noise);
        let untried = (0..1000).take_while(|_| log.put(10, text)[0] != ZSTD_WRITES).count();
        assert!((REST_AFTER_LOSS..2 * REST_AFTER_LOSS).contains(&untried), "{untried}");
    }

    #[test]
    fn a_reader_that_has_missed_a_batch_gets_an_error_and_no_wrong_bytes() {
        let mut log = Log::new();
        let [first, _missed, third] = [1, 2, 2].map(|byte| log.put(10, |_| vec![byte; 100]));
        let mut reader = Shapes::default();
        Packed(&first).unpack(&mut reader).unwrap();
        assert_eq!(Packed(&third).unpack(&mut reader), Err(Malformed));
    }

    /// Logs hold these bytes, so a change to them is a new disk format.
    #[test]
    fn the_format_is_pinned() {
        let batch = [&[20, 0, 0, 0, 7][..], &[0; 19]].concat();
        assert_eq!(Packer::default().encode(&batch, &[]), [13, 24, 0, 0, 0, 209, 141, 232, 84, 20, 0, 0, 0, 7, 0][..]);
    }
}
