//! Checkpoints of the pages that the store keeps, without a replica around them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use loom_pages::{Batch, Series, SeriesItem, Write, fold};
use loom_units::{LogIndex, Random, ShardId, Term};

use super::{Instalments, Notes, Older, Rewriter, Segment, SegmentIds, Segments, Sizes, Spare, Tail, count_garbage};
use crate::renewal::Renewal;
use crate::{DiskError, Fullness, LogEntry, Reader, SegmentId};

const SIZES: Sizes = Sizes { block: 64, piece: 256, segment: 8 << 10, image: 8 << 10 };
const PERIOD: Duration = Duration::from_secs(1000);
const ALL_AMPLE: Spare = Spare {
    chain_bytes: 1 << 20,
    cleaning: 1 << 20,
    stale_segments: 0,
    sheltered_segments: 0,
    copying: 1 << 20,
    whole_pages: 1 << 20,
    small_pages: 1 << 20,
    largest_item: 1 << 20,
    headroom_for_garbage: Some(1 << 20),
    delta_charge: 256,
    fullness: Fullness::Ample,
};

#[derive(Default)]
struct Files {
    bytes: BTreeMap<SegmentId, Vec<u8>>,
    reads_until_failure: Cell<Option<u64>>,
    read_bytes: Cell<u64>,
}

impl Reader for Files {
    fn read_entries(&self, _: ShardId, _: Range<LogIndex>, _: usize) -> Result<Vec<LogEntry>, DiskError> {
        unreachable!("a segment is read without the log")
    }

    fn read_segment(&self, _: ShardId, id: SegmentId, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        match self.reads_until_failure.take() {
            Some(0) => return Err(DiskError::Unavailable("the disk does not answer".into())),
            left => self.reads_until_failure.set(left.map(|left| left - 1)),
        }
        self.read_bytes.update(|bytes| bytes + range.end - range.start);
        Ok(self.bytes[&id][range.start as usize..range.end as usize].to_vec())
    }
}

struct Shard {
    files: Files,
    segments: Vec<Arc<Segment>>,
    ids: SegmentIds,
    garbage: Vec<u64>,
    notes: Option<Notes>,
    /// By checkpoints.
    read_bytes: u64,
    renewal: Renewal,
    now_ms: u64,
    batch: Batch,
    /// What a plain replay of all writes gives.
    expected: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Shard {
    fn new() -> Self {
        let (files, segments, garbage, notes, batch, expected) = Default::default();
        let (ids, renewal) = (SegmentIds::new(Term(1)), Renewal::NEEDLESS);
        Self { files, segments, ids, garbage, notes, read_bytes: 0, renewal, now_ms: 0, batch, expected }
    }

    fn write(&mut self, page: &str, write: Write<'_>) {
        self.batch.write(page.as_bytes(), write);
        let run = self.expected.entry(page.into()).or_default();
        write.encode(run);
        *run = fold(&[run]).unwrap();
    }

    /// Checks every page afterwards, and returns what the new segments weigh.
    fn checkpoint(&mut self, spare: Spare) -> usize {
        let mut tail = Tail::default();
        tail.add_logged(self.batch.take()).unwrap();
        let stale_segments = self.renewal.begin_step(self.now_ms, PERIOD, self.segments.len());
        let (segments, garbage) = (Segments::new(self.segments.clone()), self.garbage.clone());
        let (spare, older) = (
            Spare { stale_segments, ..spare },
            Older { segments, garbage, notes: self.notes.take(), instalments: None },
        );
        self.files.read_bytes.set(0);
        let (mut rewriter, _) = Rewriter::plan(&self.files, tail.into(), older, self.ids.clone(), SIZES, spare);
        rewriter.advance(&self.files, usize::MAX);
        self.read_bytes += self.files.read_bytes.get();
        let failure = rewriter.take_failure();
        assert!(matches!(failure, None | Some(DiskError::Unavailable(_))));
        self.files.reads_until_failure.set(None);
        for built in rewriter.built().iter() {
            self.files.bytes.entry(built.part.segment).or_default().extend_from_slice(&built.part.data);
        }
        let load = |file| Arc::new(Segment::load(&self.files, ShardId(1), file).unwrap());
        let (files, garbage) = rewriter.files(&[]);
        (self.segments, self.garbage) = (files.into_iter().map(load).collect(), garbage);
        (self.renewal, self.notes) = (rewriter.renew(self.renewal, self.now_ms), rewriter.take_notes());
        if failure.is_none() {
            assert_eq!(count_garbage(&self.files, &Segments::new(self.segments.clone())).unwrap(), self.garbage);
        }

        let mut pages = self.runs();
        for (key, expected) in &self.expected {
            assert_eq!(fold(&[&pages.remove(key).unwrap_or_default()]).as_ref(), Ok(expected));
        }
        assert!(pages.is_empty());
        rewriter.built().iter().map(|built| built.weight).sum()
    }

    fn runs(&self) -> BTreeMap<Vec<u8>, Vec<u8>> {
        Segments::new(self.segments.clone()).read_all(&self.files).unwrap()
    }

    /// Takes the steps of all renewals that are needed, and returns what each wrote.
    fn renew(&mut self, spare: Spare) -> Vec<usize> {
        let (mut steps, deadline_ms) = (Vec::new(), self.now_ms + 4 * PERIOD.as_millis() as u64);
        while let Some(wait) = self.renewal.wait(self.now_ms, PERIOD) {
            self.now_ms += wait.as_millis() as u64 + 1;
            assert!(self.now_ms < deadline_ms, "erased data may outlast its bound");
            steps.push(self.checkpoint(spare));
        }
        steps
    }
}

#[test]
fn pages_outlast_cleaning_new_leaders_and_failed_reads_and_renewals_leave_nothing_else() {
    for seed in 0..200 {
        let (mut shard, mut random) = (Shard::new(), Random(seed));
        for _ in 0..60 {
            for _ in 0..random.below(12) {
                let number = random.below(8);
                let page = &[format!("/a:{number}/"), format!("/a:1/#{number}"), format!("!{number}")]
                    [random.below(3) as usize];
                let key: &[u8] = [&b"a"[..], b"ab", b"abc", b"b"][random.below(4) as usize];
                let value = vec![random.below(256) as u8; [0, 5, 40, 700][random.below(4) as usize]];
                let others = [Write::Remove(key), Write::Clear(key), Write::ERASE, Write::SETTLE];
                shard.write(page, others.get(random.below(10) as usize).copied().unwrap_or(Write::Put(key, &value)));
            }
            let [chain_bytes, cleaning, copying, whole_pages, largest_item, headroom_for_garbage] =
                [(); 6].map(|()| [3, 500, 3000, 1 << 20][random.below(4) as usize]);
            let fullness = [Fullness::Ample, Fullness::Ample, Fullness::Full][random.below(3) as usize];
            let spare = Spare { chain_bytes, cleaning, copying, whole_pages, largest_item, ..ALL_AMPLE };
            if random.below(8) == 0 {
                shard.notes = None;
            }
            shard.files.reads_until_failure.set((random.below(8) == 0).then(|| random.below(60)));
            shard.now_ms += random.below(100_000);
            shard.checkpoint(Spare { headroom_for_garbage: Some(headroom_for_garbage), fullness, ..spare });
        }
        shard.renew(ALL_AMPLE);
        shard.expected.retain(|_, page| !page.is_empty());
        for segment in &shard.segments {
            for (key, image) in Segments::new([segment.clone()]).read_all(&shard.files).unwrap() {
                assert_eq!(shard.expected.get(&key), Some(&image), "seed {seed}, page {}", key.escape_ascii());
            }
        }
    }
}

/// Replaces each of a few busy pages at every few checkpoints, among many that nobody writes. Returns the most garbage that
/// a manifest had, and how much was read.
fn play_among_idle_pages(idle_pages: u64, term_length: u64) -> (u64, u64) {
    let (mut shard, mut random) = (Shard::new(), Random(1));
    for number in 0..idle_pages {
        shard.write(&format!("/a:{number}/"), Write::Put(b"gold", &random.next_u64().to_le_bytes()));
    }
    let spare = Spare { headroom_for_garbage: Some(4000), ..ALL_AMPLE };
    shard.checkpoint(spare);
    shard.checkpoint(spare);
    let (mut most_garbage, mut random) = (0, Random(2));
    shard.read_bytes = 0;
    for checkpoint in 1..=60 {
        for _ in 0..20 {
            let page = format!("/a:{}/busy:1/", random.below(60));
            shard.write(&page, Write::ERASE);
            shard.write(&page, Write::Put(b"gold", &random.next_u64().to_le_bytes()));
        }
        shard.notes.take_if(|_| checkpoint % term_length == 0);
        shard.checkpoint(spare);
        most_garbage = most_garbage.max(shard.garbage.iter().sum());
    }
    (most_garbage, shard.read_bytes)
}

#[test]
fn garbage_keeps_to_its_room_and_idle_pages_are_not_read_for_it_however_short_the_terms_are() {
    for term_length in [1, 1000] {
        let [(_, read_alone), (garbage, read)] = [0, 3000].map(|idle| play_among_idle_pages(idle, term_length));
        assert!(garbage < 8000, "{garbage} bytes of garbage");
        assert!(read < read_alone * 3 / 2, "{read} bytes were read, and {read_alone} without the idle pages");
    }
}

#[test]
fn a_step_of_a_renewal_fits_its_room_though_deltas_have_made_the_pages_large() {
    let mut shard = Shard::new();
    let pages = Vec::from_iter((0..100).map(|number| format!("/a:{number}/")));
    for page in &pages {
        shard.write(page, Write::Put(b"exists", b""));
    }
    shard.checkpoint(ALL_AMPLE);
    for some in pages.chunks(4) {
        for page in some {
            shard.write(page, Write::Put(b"items", &[1; 2000]));
        }
        shard.checkpoint(ALL_AMPLE);
    }
    let steps = shard.renew(Spare { copying: 10_000, largest_item: 20_000, ..ALL_AMPLE });
    assert!(steps.iter().all(|&bytes| bytes <= 20_000), "{steps:?}");
    assert!((200_000..300_000).contains(&steps.iter().sum::<usize>()), "{steps:?}");
}

#[test]
fn a_chunk_of_long_outputs_frees_its_room_once_the_last_has_aged() {
    // The last byte of a chunk's number may be a slash.
    for chunk in ["/a:1/#0", "/a:1/#/"] {
        let mut shard = Shard::new();
        (0..10).for_each(|output| shard.write(chunk, Write::Put(&[output], &[1; 2000])));
        shard.checkpoint(ALL_AMPLE);
        (0..10).for_each(|output| shard.write(chunk, Write::Remove(&[output])));
        shard.checkpoint(ALL_AMPLE);
        for _ in 0..3 {
            shard.checkpoint(Spare { fullness: Fullness::Full, ..ALL_AMPLE });
        }
        assert_eq!(shard.segments.iter().map(|segment| segment.weight()).sum::<u64>(), 0);
    }
}

const LARGE_PAGE: &str = "/a:1/";
const LARGE_PAGE_BYTES: u64 = 100_000;
/// No checkpoint has room for a fifth of that page.
const CRAMPED: Spare =
    Spare { cleaning: 8000, copying: 10_000, whole_pages: 10_000, largest_item: 19_000, ..ALL_AMPLE };

impl Shard {
    /// Sets these of the large page's hundred cells, four in each checkpoint. Returns the most that the segments weighed.
    fn overwrite(&mut self, cells: impl Iterator<Item = usize>, value: &[u8], spare: Spare) -> u64 {
        let weight_after = |some: &[usize]| {
            some.iter().for_each(|cell| self.write(LARGE_PAGE, Write::Put(&[(cell % 100) as u8], value)));
            assert!(self.checkpoint(spare) < 2 * spare.largest_item.max(5000));
            self.weight()
        };
        Vec::from_iter(cells).chunks(4).map(weight_after).max().unwrap()
    }

    fn weight(&self) -> u64 {
        self.segments.iter().map(|segment| segment.weight()).sum()
    }
}

#[test]
fn a_page_that_is_too_large_to_fold_keeps_to_a_multiple_of_its_size() {
    let most = Shard::new().overwrite((0..100).chain((0..2000).map(|nth| nth * 7 % 90)), &[1; 1000], CRAMPED);
    assert!(most < 5 * LARGE_PAGE_BYTES + 20_000, "its images weighed {most}");
}

#[test]
fn a_new_leader_shrinks_a_bloated_page_that_nobody_writes() {
    for spare in [CRAMPED, ALL_AMPLE] {
        let mut shard = Shard::new();
        for first in (0..1200).step_by(4) {
            // A checkpoint that can't read only adds deltas, and leaves no notes.
            shard.files.reads_until_failure.set(Some(0));
            shard.overwrite(first..first + 4, &[1; 1000], spare);
        }
        assert!(shard.weight() > 12 * LARGE_PAGE_BYTES);
        (0..3).for_each(|_| _ = shard.checkpoint(spare));
        assert!(shard.weight() < 2 * LARGE_PAGE_BYTES, "its images weigh {}", shard.weight());
    }
}

#[test]
fn emptying_half_of_a_page_that_is_too_large_to_fold_frees_room_on_a_full_disk() {
    let mut shard = Shard::new();
    (0..100).for_each(|cell| shard.write(LARGE_PAGE, Write::Put(&[cell], &[1; 1000])));
    shard.checkpoint(ALL_AMPLE);
    shard.overwrite((0..100).step_by(2), &[], CRAMPED);
    for _ in 0..20 {
        assert!(shard.checkpoint(Spare { fullness: Fullness::Full, ..CRAMPED }) < CRAMPED.largest_item);
    }
    assert!(shard.weight() < LARGE_PAGE_BYTES * 2 / 3, "its images weigh {}", shard.weight());
}

#[test]
fn a_renewal_erases_from_a_page_that_is_too_large_to_fold() {
    for is_whole in [false, true] {
        let (mut shard, secret) = (Shard::new(), b"a secret");
        shard.write(LARGE_PAGE, Write::Put(secret, secret));
        if is_whole {
            (0..100).for_each(|cell| shard.write(LARGE_PAGE, Write::Put(&[cell], &[1; 1000])));
        } else {
            shard.overwrite(0..100, &[1; 1000], CRAMPED);
        }
        shard.checkpoint(ALL_AMPLE);
        shard.write(LARGE_PAGE, Write::Remove(secret));
        shard.checkpoint(CRAMPED);
        let steps = shard.renew(CRAMPED);
        assert!(steps.iter().all(|&bytes| bytes < 2 * CRAMPED.largest_item), "{steps:?}");
        for segment in &shard.segments {
            let images = Segments::new([segment.clone()]).read_all(&shard.files).unwrap();
            assert!(images.values().all(|image| !image.windows(secret.len()).any(|bytes| bytes == secret)));
        }
    }
}

#[test]
fn a_bloated_page_is_never_in_memory_with_all_its_images() {
    let (mut shard, no_room) = (Shard::new(), Spare { copying: 0, whole_pages: 0, largest_item: 0, ..ALL_AMPLE });
    for round in 0..12 {
        shard.write(LARGE_PAGE, Write::Put(b"cell", &vec![round; 500_000]));
        shard.checkpoint(no_room);
    }
    assert!(shard.weight() > 6_000_000 && shard.runs()[LARGE_PAGE.as_bytes()].capacity() < 1_000_000);
}

fn series_of(number: u64) -> Vec<u8> {
    let mut series = Vec::new();
    Series::new(0, 0, 0).encode(&mut series);
    SeriesItem { number: number + 1, time: 0, bytes: b"item" }.encode(&mut series);
    series
}

#[test]
fn large_pages_outlast_any_writes_with_any_room() {
    for seed in 0..60 {
        let (mut shard, mut random) = (Shard::new(), Random(seed));
        for _ in 0..150 {
            for _ in 0..random.below(16) {
                let page = ["/a:1/", "/a:2/", "!table"][random.below(3) as usize];
                let key = [random.below(12) as u8, random.below(5) as u8];
                let value = vec![random.below(256) as u8; [0, 40, 700, 1500][random.below(4) as usize]];
                let (shared, series) = ([key[0], 9], series_of(random.below(20)));
                let write = match random.below(400) {
                    0 => Write::ERASE,
                    1..8 => Write::Clear(&key[..1]),
                    8..50 => Write::Remove(&key),
                    50..55 => Write::Remove(&shared),
                    55..70 => Write::SURVEY,
                    70..130 => Write::Join(&shared, &series),
                    _ => Write::Put(&key, &value),
                };
                shard.write(page, write);
            }
            shard.notes.take_if(|_| random.below(20) == 0);
            shard.files.reads_until_failure.set((random.below(20) == 0).then(|| random.below(600)));
            shard.now_ms += random.below(60_000);
            let [copying, whole_pages, largest_item] =
                [(); 3].map(|()| [3, 3000, 9000, 30_000][random.below(4) as usize]);
            let fullness = [Fullness::Ample, Fullness::Full][random.below(2) as usize];
            shard.checkpoint(Spare { copying, whole_pages, largest_item, fullness, ..CRAMPED });
        }
    }
}

/// A standby's tail may begin before the entry that the last manifest covers, and only what follows that is replayed.
#[test]
fn no_instalment_has_a_clearing_without_the_cells_that_were_written_after_it() {
    for clearing in [Write::ERASE, Write::Clear(b"k")] {
        let mut shard = Shard::new();
        let fill = |shard: &mut Shard| {
            for page in ["/a:1/", "/a:2/"] {
                shard.write(page, Write::Put(b"before", b"it"));
                shard.write(page, clearing);
                (0..40).for_each(|cell| shard.write(page, Write::Put(&[b'k', cell], &[cell; 50])));
            }
        };
        fill(&mut shard);
        shard.checkpoint(ALL_AMPLE);
        fill(&mut shard);

        let mut tail = Tail::default();
        tail.add_logged(shard.batch.take()).unwrap();
        let instalments = Some(Instalments { carried: 0, first_bytes: 256 });
        let older =
            Older { segments: Segments::new(shard.segments.clone()), garbage: Vec::new(), notes: None, instalments };
        let (mut rewriter, _) = Rewriter::plan(&shard.files, tail.into(), older, shard.ids.clone(), SIZES, ALL_AMPLE);
        rewriter.advance(&shard.files, usize::MAX);

        let mut manifests = 0;
        for built in rewriter.built().iter() {
            shard.files.bytes.entry(built.part.segment).or_default().extend_from_slice(&built.part.data);
            let Some(listed) = &built.instalments else { continue };
            let listed = listed.iter().map(|&file| Arc::new(Segment::load(&shard.files, ShardId(1), file).unwrap()));
            let pages = Segments::new(shard.segments.iter().cloned().chain(listed)).read_all(&shard.files).unwrap();
            for (key, expected) in &shard.expected {
                assert!(fold(&[&pages[key]]).as_ref() == Ok(expected), "{} has lost cells", key.escape_ascii());
            }
            manifests += 1;
        }
        assert!(manifests > 0);
    }
}
