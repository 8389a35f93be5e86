//! Backups that hold only what is new. A part that an earlier file has is replaced by its place in that file.
//!
//! Parts are compared, and not the nodes' segments. A segment also holds outputs and overwritten values, which must be in no new
//! backup, and cleaning rewrites segments whose pages have not changed.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};

use anyhow::{Context, Result, bail, ensure};
use loom_protocol::backup::Part;
use sha2::{Digest as _, Sha256};

use super::file::{Bookmark, Header, Item, Reader, Writer};

/// The start of a part's SHA-256. Players choose what parts hold, so it is long enough that nobody can find two alike.
type Digest = [u8; 24];

/// The parts of the earlier files.
#[derive(Default)]
pub(super) struct KnownParts {
    /// Their names.
    pub(super) files: Vec<String>,
    /// Each part's file, and its number there.
    places: HashMap<Digest, (u32, u32)>,
}

impl KnownParts {
    /// Reads an earlier file. Unless it is whole, nothing of it is known.
    pub(super) fn add_file(&mut self, name: String, file: File) -> Result<()> {
        let ((mut reader, _), mut digests) = (Reader::new(BufReader::new(file))?, Vec::new());
        while let Some(items) = reader.items()? {
            digests.extend(new_parts(items).iter().map(digest_of));
        }
        let file = self.files.len() as u32;
        self.places.extend(digests.into_iter().zip(0..u32::MAX).map(|(digest, part)| (digest, (file, part))));
        self.files.push(name);
        Ok(())
    }

    /// What to write for a chunk.
    pub(super) fn items_of(&self, parts: Vec<Part>) -> Vec<Item> {
        let mut items = Vec::new();
        for part in parts {
            match (self.places.get(&digest_of(&part)), items.last_mut()) {
                (Some(&(file, number)), Some(Item::Same(last_file, first, count, checksum)))
                    if (file, u64::from(number)) == (*last_file, *first + u64::from(*count)) =>
                {
                    (*count, *checksum) = (*count + 1, extend_checksum(*checksum, &part));
                }
                (Some(&(file, number)), _) => items.push(Item::Same(file, number.into(), 1, extend_checksum(0, &part))),
                (None, _) => items.push(Item::New(part)),
            }
        }
        items
    }
}

/// A part's flags follow from its cells, and no path has a zero.
fn digest_of(part: &Part) -> Digest {
    let hash = Sha256::new().chain_update(part.context.as_str()).chain_update([0]).chain_update(&part.cells).finalize();
    *hash.first_chunk().expect("a hash has 32 bytes")
}

fn extend_checksum(checksum: u32, part: &Part) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(part.context.as_str().as_bytes());
    hasher.update(&part.cells);
    hasher.finalize()
}

/// An earlier file that has been found whole, and whose new parts can be read by their numbers.
pub(super) struct EarlierFile {
    reader: Reader<BufReader<File>>,
    /// Each record that has new parts, with the number of its first.
    records: Vec<(u64, Bookmark)>,
    /// The new parts of the record that was read last, with the number of the first.
    read: (u64, Vec<Part>),
}

impl EarlierFile {
    pub(super) fn verify(file: File) -> Result<Self> {
        let (mut reader, _) = Reader::new(BufReader::new(file))?;
        let (mut records, mut parts) = (Vec::new(), 0);
        while let bookmark = reader.bookmark()?
            && let Some(items) = reader.items()?
        {
            let new = new_parts(items).len() as u64;
            records.extend((new > 0).then_some((parts, bookmark)));
            parts += new;
        }
        Ok(Self { reader, records, read: (0, Vec::new()) })
    }

    fn part(&mut self, number: u64) -> Result<Part> {
        let earlier = self.records.partition_point(|&(first, _)| first <= number);
        let &(first, bookmark) = self.records[..earlier].last().context(MISFIT)?;
        if self.read.0 != first || self.read.1.is_empty() {
            self.read = (first, new_parts(self.reader.items_at(bookmark)?));
        }
        self.read.1.get((number - first) as usize).cloned().context(MISFIT)
    }
}

const MISFIT: &str = "it names a part that the earlier files do not have";

fn new_parts(items: Vec<Item>) -> Vec<Part> {
    items.into_iter().filter_map(|item| if let Item::New(part) = item { Some(part) } else { None }).collect()
}

/// Writes a temporary file that needs no other, with those parts of the backup that are `wanted`.
/// The error of an `earlier` file counts only if the backup takes a part from it.
pub(super) fn assemble(
    (mut changes, header): (Reader<BufReader<File>>, Header),
    mut earlier: Vec<Result<EarlierFile>>,
    wanted: impl Fn(&Part) -> bool,
) -> Result<File> {
    let mut file = tempfile::tempfile().context("can't make a temporary file; TMPDIR says where")?;
    let mut writer = Writer::new(BufWriter::new(&file), Header { needs: Vec::new(), ..header })?;
    while let Some(items) = changes.items()? {
        changes.kinds.drain(..).try_for_each(|kind| writer.kind(kind))?;
        writer.bans(&std::mem::take(&mut changes.bans))?;
        let mut parts = Vec::new();
        for item in items {
            match item {
                Item::New(part) => parts.push(part),
                Item::Same(place, first, count, checksum) => {
                    let file = match earlier.get_mut(place as usize).context(MISFIT)? {
                        Ok(file) => file,
                        Err(error) => bail!("it needs an earlier backup: {error:#}"),
                    };
                    let same = (first..first.saturating_add(count.into())).map(|number| file.part(number));
                    let same = same.collect::<Result<Vec<_>>>()?;
                    ensure!(same.iter().fold(0, extend_checksum) == checksum, MISFIT);
                    parts.extend(same);
                }
            }
        }
        parts.retain(&wanted);
        writer.chunk(parts)?;
    }
    writer.finish()?;
    file.rewind()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn part(name: u8, value: u8) -> Part {
        Part { context: format!("/a:{name}").parse().unwrap(), exists: true, sleeps: false, cells: vec![value].into() }
    }

    fn reopen(file: &tempfile::NamedTempFile) -> File {
        file.reopen().unwrap()
    }

    #[test]
    fn each_backup_of_a_series_is_assembled_into_the_chunks_that_it_was_given() {
        let header = json!({"root": "/", "stamp": {"clock": 0, "shard": 0}, "at": 1, "layout": 1, "application": "a"});
        let (mut random, mut known, mut files) = (loom_units::Random(1), KnownParts::default(), Vec::new());
        let mut world = Vec::from_iter((0..200).map(|name| part(name, 0)));
        for round in 0..12 {
            let chunks = Vec::from_iter(world.chunks(1 + random.below(40) as usize).map(<[_]>::to_vec));
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut writer = Writer::new(&file, serde_json::from_value(header.clone()).unwrap()).unwrap();
            chunks.iter().for_each(|parts| writer.changes(known.items_of(parts.clone())).unwrap());
            assert!(writer.finish().unwrap().contexts <= if round == 0 { 200 } else { 5 });

            let earlier = Vec::from_iter(files.iter().map(|it| Ok(EarlierFile::verify(reopen(it)).unwrap())));
            let whole = assemble(Reader::new(BufReader::new(reopen(&file))).unwrap(), earlier, |_| true).unwrap();
            let (mut reader, _) = Reader::new(whole).unwrap();
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| reader.chunk().unwrap())), chunks);

            known.add_file(round.to_string(), reopen(&file)).unwrap();
            files.push(file);
            world.remove(random.below(150) as usize);
            world.rotate_left(random.below(150) as usize);
            (0..5).for_each(|_| world[random.below(20) as usize].cells[0] = random.below(3) as u8);
        }
    }
}
