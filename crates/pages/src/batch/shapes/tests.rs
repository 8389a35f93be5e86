use loom_units::{Random, stable_hash};

use super::*;
use crate::{Batch, Write};

/// Batches of many numberings, with items of every size, some alike and some not.
fn batches(count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut random = Random(1);
    let mut batch = Batch::default();
    (0..count).map(move |_| {
        for _ in 0..random.below(40) {
            let (longest, kinds) = ([3, 40, 300, 3000][random.below(4) as usize], [2, 256][random.below(2) as usize]);
            let value = Vec::from_iter((0..random.below(longest)).map(|_| random.below(kinds) as u8));
            batch.write(&vec![random.below(3) as u8; random.below(3) as usize], Write::Put(b"k", &value));
        }
        if random.below(10) == 0 { batch.take() } else { batch.take_and_keep_numbering() }
    })
}

/// Where the processor has no AVX-512, both ways are the portable one.
#[test]
fn any_batch_comes_back_and_both_ways_agree() {
    let [packer, portable_packer, reader, portable_reader, skipping_reader] = &mut <[Shapes; 5]>::default();
    let (mut room, mut portable_room) = (Vec::new(), vec![0; 1 << 20]);
    for (nth, batch) in batches(3000).enumerate() {
        let packed = packer.pack(&batch, &mut room).unwrap();
        let length = portable_packer.pack_with(Portable, &batch, &mut portable_room).unwrap();
        assert_eq!(packed, &portable_room[..length]);
        assert_eq!(reader.unpack(packed, batch.len()).as_ref(), Ok(&batch));
        assert_eq!(portable_reader.unpack_with(Portable, packed, batch.len()).as_ref(), Ok(&batch));
        if nth % 3 == 0 {
            assert_eq!(skipping_reader.unpack(packed, batch.len()).as_ref(), Ok(&batch));
        } else {
            skipping_reader.learn(&batch).unwrap();
        }
    }
}

#[test]
fn both_ways_make_the_same_of_damaged_bytes() {
    let [packer, reader, portable_reader] = &mut <[Shapes; 3]>::default();
    let (mut random, mut room) = (Random(2), Vec::new());
    for batch in batches(3000).filter(|batch| !batch.is_empty()) {
        let mut packed = packer.pack(&batch, &mut room).unwrap().to_vec();
        let at = random.below(packed.len() as u64) as usize;
        packed[at] ^= 1 << random.below(8);
        assert_eq!(reader.unpack(&packed, batch.len()), portable_reader.unpack_with(Portable, &packed, batch.len()));
        assert!(Shapes::default().unpack(&room[..at], batch.len()).is_err(), "a shortened batch is refused");
    }
}

#[test]
fn the_worst_items_fit_the_room() {
    let item = |nth: usize| [2, 0, 0, 0, 1, nth as u8];
    let batch = Vec::from_iter((1..10_000).flat_map(item));
    assert_eq!(Shapes::default().pack(&batch, &mut Vec::new()).unwrap().len(), batch.len() / 6 * 8);
}

/// Logs hold these bytes, so a change to them is a new disk format.
#[test]
fn the_format_is_pinned() {
    let (mut shapes, mut batch, mut room) = (Shapes::default(), Batch::default(), Vec::new());
    batch.write(b"page", Write::Put(b"k", b"0123456789"));
    let expected: [&[u8]; 3] =
        [b"\x00\xfe\xff\xff", b"\x00\xff\xff\xff\x04p\x01\x07age", b"\x0d\x00\x00\x00\x04\x03\xff\x0fk\x0a0123456789"];
    assert_eq!(shapes.pack(&batch.take_and_keep_numbering(), &mut room).unwrap(), expected.concat());
    batch.write(b"page", Write::Put(b"k", b"01234567x9"));
    assert_eq!(shapes.pack(&batch.take(), &mut room).unwrap(), b"\x0d\x00\x00\x00\x04\x02\x04x");

    // This pins which items share a memory, too.
    let all = Vec::from_iter(batches(300).flat_map(|batch| shapes.pack(&batch, &mut room).unwrap().to_vec()));
    assert_eq!(stable_hash(&all), 1_872_310_079_671_898_987);
}
