//! The backup file.
//!
//! ```text
//! file   = "LOOMBACK", version (u32), a header, any number of kinds, of lists of bans and of chunks, a trailer
//! record = length (u32), MessagePack, checksum (u32)
//! ```
//!
//! Numbers are little-endian. Each checksum is the CRC-32 of all the file before it but the checksums, so records that
//! are missing or swapped are caught as well as flipped bits; and a file without its trailer is partial.

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Error, Result, bail, ensure};
use crc32fast::Hasher;
use loom_protocol::backup::{DIRECTORY_KIND, Extent, Lineage, Part};
use loom_protocol::operator::Ban;
use loom_protocol::schema::{Kind, SchemaId};
use loom_protocol::{Encoding, Path, Payload, Stamp};
use loom_upgrade::BackupUpgrade;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"LOOMBACK";
const VERSION: u32 = 1;
/// A chunk fits a call, so a longer record has a damaged length.
const MAX_RECORD_BYTES: usize = loom_protocol::MAX_CALL_BYTES;
/// So many of the longest fill a fifth of a record.
const BANS_PER_RECORD: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) root: Path,
    pub(super) stamp: Stamp,
    /// When it was taken, in Unix ms.
    pub(super) at: u64,
    pub(super) layout: u32,
    /// The title of the application's schema. It is empty after a rescue, since no disk has it.
    pub(super) application: String,
    /// The stored schemas that the cluster's nodes ran.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) running: Vec<SchemaId>,
    /// The id of the cluster that it was taken of. A backup from 0.1.0 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) cluster: Option<String>,
    /// The id of that cluster's root shard, which its forks have too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) root_shard: Option<String>,
    /// The client addresses of that cluster's nodes, if it is of the whole world.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) nodes: Vec<String>,
    /// Whether that cluster had nodes besides those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_other_nodes: bool,
    /// Whether its contexts had shared tables to read, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) has_tables: Option<bool>,
    /// That of its cluster, which is among them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) lineage: Lineage,
    /// That cluster's issuers of tokens, as its nodes give them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) issuers: Vec<String>,
    /// See [`Extent::without`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) without: Vec<String>,
    /// The versions of the state of the root's owners, as far as they are known and its kinds don't tell.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) owners: BTreeMap<Path, u32>,
    /// The earlier files of its series that it takes parts from, by name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) needs: Vec<String>,
    /// Of a rescue's directories, when the one that has been silent longest was last written, in Unix ms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) oldest_disk_at: Option<u64>,
}

impl Header {
    pub(super) fn extent(&self) -> Extent {
        Extent { root: self.root.clone(), without: self.without.clone() }
    }

    pub(super) fn taken(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.at)
    }

    /// What it holds, for people.
    pub(super) fn contents(&self) -> String {
        let kinds: Vec<_> = self.without.iter().filter(|kind| *kind != DIRECTORY_KIND).cloned().collect();
        if kinds.is_empty() { self.root.to_string() } else { format!("{} (without {})", self.root, kinds.join(", ")) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Totals {
    /// Not counting `/`, which always exists.
    pub(super) contexts: u64,
    /// Of cells.
    pub(super) bytes: u64,
}

impl Totals {
    fn add_new(&mut self, items: &[Item]) {
        for item in items {
            if let Item::New(part) = item {
                self.add(std::slice::from_ref(part));
            }
        }
    }

    pub(super) fn add(&mut self, parts: &[Part]) {
        self.contexts += parts.iter().filter(|part| part.exists).count() as u64;
        self.bytes += parts.iter().map(|part| part.cells.len() as u64).sum::<u64>();
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Header(Header),
    /// What the cluster remembered of one kind under one build. Backups of the first release have none.
    Kind(Kind),
    Chunk(Vec<Part>),
    Trailer(Totals),
    /// A chunk of which earlier files have some parts. The trailer does not count those.
    Changes(Vec<Item>),
    /// Some of the cluster's bans. Backups before layout 6 have none.
    Bans(Vec<Ban>),
}

/// Some of a chunk.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Item {
    New(Part),
    /// The place of a file in [`Header::needs`], the number of one of that file's new parts, how many to take from there, and
    /// the CRC-32 of their paths and cells.
    Same(u32, u64, u32, u32),
}

impl Record {
    fn into_items(self) -> Vec<Item> {
        match self {
            Self::Chunk(parts) => parts.into_iter().map(Item::New).collect(),
            Self::Changes(items) => items,
            Self::Header(_) | Self::Kind(_) | Self::Bans(_) | Self::Trailer(_) => Vec::new(),
        }
    }
}

pub(super) struct Writer<W> {
    out: W,
    checksum: Hasher,
    pub(super) totals: Totals,
}

impl<W: Write> Writer<W> {
    pub(super) fn new(out: W, header: Header) -> Result<Self> {
        let mut writer = Self { out, checksum: Hasher::new(), totals: Totals::default() };
        writer.write(MAGIC)?;
        writer.write(&VERSION.to_le_bytes())?;
        writer.record(&Record::Header(header))?;
        Ok(writer)
    }

    pub(super) fn kind(&mut self, kind: Kind) -> Result<()> {
        self.record(&Record::Kind(kind))
    }

    pub(super) fn bans(&mut self, bans: &[Ban]) -> Result<()> {
        bans.chunks(BANS_PER_RECORD).try_for_each(|bans| self.record(&Record::Bans(bans.into())))
    }

    pub(super) fn chunk(&mut self, parts: Vec<Part>) -> Result<()> {
        self.totals.add(&parts);
        if parts.is_empty() { Ok(()) } else { self.record(&Record::Chunk(parts)) }
    }

    pub(super) fn changes(&mut self, items: Vec<Item>) -> Result<()> {
        self.totals.add_new(&items);
        self.record(&Record::Changes(items))
    }

    pub(super) fn finish(mut self) -> Result<Totals> {
        self.record(&Record::Trailer(self.totals))?;
        self.out.flush()?;
        Ok(self.totals)
    }

    fn record(&mut self, record: &Record) -> Result<()> {
        let bytes = Payload::from_value(Encoding::Binary, record)?.bytes;
        ensure!(bytes.len() <= MAX_RECORD_BYTES, "a node sent a chunk that could not be restored");
        self.write(&(bytes.len() as u32).to_le_bytes())?;
        self.write(&bytes)?;
        Ok(self.out.write_all(&self.checksum.clone().finalize().to_le_bytes())?)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.update(bytes);
        self.out.write_all(bytes)
    }
}

pub(super) struct Reader<R> {
    input: R,
    checksum: Hasher,
    /// Of the chunks read so far.
    pub(super) totals: Totals,
    /// Those read so far.
    pub(super) kinds: Vec<Kind>,
    pub(super) bans: Vec<Ban>,
}

impl<R: Read> Reader<R> {
    pub(super) fn new(input: R) -> Result<(Self, Header)> {
        let mut reader =
            Self { input, checksum: Hasher::new(), totals: Totals::default(), kinds: Vec::new(), bans: Vec::new() };
        ensure!(reader.array()? == *MAGIC, "it is not a backup");
        let version = u32::from_le_bytes(reader.array()?);
        ensure!(version == VERSION, "its format is version {version}, and this command knows version {VERSION}");
        let Record::Header(header) = reader.record()? else { bail!("it is damaged: there is no header") };
        Ok((reader, header))
    }

    /// `None` only at the end of a file that is whole.
    pub(super) fn chunk(&mut self) -> Result<Option<Vec<Part>>> {
        let part = |item| match item {
            Item::New(part) => Ok(part),
            Item::Same(..) => {
                bail!("it holds only changes; name the directory that `backup --to` was given, and add --at")
            }
        };
        self.items()?.map(|items| items.into_iter().map(part).collect()).transpose()
    }

    /// The same for a file that may take parts from others.
    pub(super) fn items(&mut self) -> Result<Option<Vec<Item>>> {
        match self.record()? {
            Record::Kind(kind) => {
                self.kinds.push(kind);
                Ok(Some(Vec::new()))
            }
            Record::Bans(bans) => {
                self.bans.extend(bans);
                Ok(Some(Vec::new()))
            }
            record @ (Record::Chunk(_) | Record::Changes(_)) => {
                let items = record.into_items();
                self.totals.add_new(&items);
                Ok(Some(items))
            }
            Record::Trailer(totals) if totals == self.totals && self.input.read(&mut [0])? == 0 => Ok(None),
            _ => bail!("it is damaged: it does not end as it should"),
        }
    }

    fn record(&mut self) -> Result<Record> {
        let length = u32::from_le_bytes(self.array()?) as usize;
        ensure!(length <= MAX_RECORD_BYTES, "it is damaged: a record is too long");
        let mut bytes = vec![0; length];
        read_exact(&mut self.input, &mut bytes)?;
        self.checksum.update(&bytes);
        let mut stored = [0; 4];
        read_exact(&mut self.input, &mut stored)?;
        ensure!(u32::from_le_bytes(stored) == self.checksum.clone().finalize(), "it is damaged: a checksum is wrong");
        Payload { encoding: Encoding::Binary, bytes }.to_value().context("it is damaged")
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        read_exact(&mut self.input, &mut bytes)?;
        self.checksum.update(&bytes);
        Ok(bytes)
    }
}

/// Reads a file that needs no other. Its chunks come in today's layout, whatever the file's is.
pub(super) struct Chunks<R> {
    pub(super) reader: Reader<R>,
    upgrade: BackupUpgrade,
    converted: std::vec::IntoIter<Vec<Part>>,
}

impl<R: Read> Chunks<R> {
    pub(super) fn new(input: R) -> Result<(Self, Header)> {
        let (reader, header) = Reader::new(input)?;
        let upgrade = BackupUpgrade::new(header.layout, header.at).map_err(Error::msg)?;
        Ok((Self { reader, upgrade, converted: Vec::new().into_iter() }, header))
    }

    /// `None` only at the end of a file that is whole.
    pub(super) fn chunk(&mut self) -> Result<Option<Vec<Part>>> {
        if self.converted.len() == 0 {
            let Some(parts) = self.reader.chunk()? else {
                return self.upgrade.finish().map(|()| None).map_err(Error::msg);
            };
            self.converted = self.upgrade.convert(parts).map_err(Error::msg)?.into_iter();
        }
        Ok(self.converted.next())
    }
}

/// A place between two records, with the checksum up to there.
#[derive(Clone, Copy)]
pub(super) struct Bookmark(u64, u32);

impl<R: Read + Seek> Reader<R> {
    pub(super) fn bookmark(&mut self) -> Result<Bookmark> {
        Ok(Bookmark(self.input.stream_position()?, self.checksum.clone().finalize()))
    }

    /// Reads the record at a bookmark once more.
    pub(super) fn items_at(&mut self, Bookmark(offset, checksum): Bookmark) -> Result<Vec<Item>> {
        self.input.seek(SeekFrom::Start(offset))?;
        self.checksum = Hasher::new_with_initial(checksum);
        Ok(self.record()?.into_items())
    }
}

fn read_exact(input: &mut impl Read, bytes: &mut [u8]) -> Result<()> {
    match input.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => bail!("it is partial: the end is missing"),
        other => Ok(other?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(name: &str) -> Part {
        Part { context: format!("/a:{name}").parse().unwrap(), exists: true, sleeps: false, cells: vec![7; 3].into() }
    }

    fn file(chunks: &[&str]) -> Vec<u8> {
        let header = Header {
            nodes: Vec::new(),
            has_other_nodes: false,
            has_tables: None,
            lineage: None,
            issuers: Vec::new(),
            root_shard: None,
            root: Path::root(),
            stamp: Stamp::default(),
            at: 1,
            layout: 1,
            application: "a".into(),
            running: Vec::new(),
            cluster: None,
            without: Vec::new(),
            owners: BTreeMap::new(),
            needs: Vec::new(),
            oldest_disk_at: None,
        };
        let mut bytes = Vec::new();
        let mut writer = Writer::new(&mut bytes, header).unwrap();
        chunks.iter().for_each(|name| writer.chunk(vec![part(name)]).unwrap());
        writer.finish().unwrap();
        bytes
    }

    fn read(file: &[u8]) -> Result<Vec<Part>> {
        let (mut reader, _) = Reader::new(file)?;
        Ok(std::iter::from_fn(|| reader.chunk().transpose()).collect::<Result<Vec<_>>>()?.concat())
    }

    #[test]
    fn the_format_is_pinned() {
        let bytes = file(&["x", "y"]);
        assert_eq!(read(&bytes).unwrap(), [part("x"), part("y")]);
        assert_eq!((bytes.len(), bytes.last_chunk().copied()), (232, Some([145, 239, 146, 144])));
    }

    #[test]
    fn every_cut_flip_and_addition_is_refused() {
        let whole = file(&["x", "y"]);
        for at in 0..whole.len() {
            assert!(read(&whole[..at]).is_err(), "cut at {at}");
            for bit in 0..8 {
                let mut flipped = whole.clone();
                flipped[at] ^= 1 << bit;
                assert!(read(&flipped).is_err(), "bit {bit} of byte {at}");
            }
        }
        assert!(read(&[&whole[..], &[0]].concat()).is_err());
    }

    #[test]
    fn swapped_records_are_refused() {
        let mut bytes = file(&["x", "y"]);
        let length = |at: usize| 8 + u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize;
        let first = 12 + length(12);
        let size = length(first);
        bytes[first..first + 2 * size].rotate_left(size);
        assert!(read(&bytes).is_err());
    }
}
