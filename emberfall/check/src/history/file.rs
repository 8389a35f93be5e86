//! A history as a file, so that load machines can hand theirs to one checker.
//!
//! The file is a magic line with the version, then blocks, each a length, a CRC-32 and postcard bytes. The last block
//! says that it is the last: a history with events missing would look like a broken promise.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Fault, Focus, Glimpse, History, Move, Repeat, Sighting, records};

const MAGIC: &[u8; 20] = b"emberfall history 2\n";
const ENTRIES_PER_BLOCK: usize = 16_384;

/// Why a history could not be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file could not be opened, or ends early.
    #[error("cannot read the history: {0}")]
    Io(#[from] io::Error),
    /// It is some other file.
    #[error("this is not a history, or it is one of another version")]
    Foreign,
    /// A block fails its checksum or does not decode.
    #[error("the history is damaged")]
    Damaged,
}

#[derive(Serialize, Deserialize)]
enum Block<'a> {
    Records(Cow<'a, records::Block>),
    Repeats(Cow<'a, [Repeat]>),
    Sightings(Cow<'a, [Sighting]>),
    Last(Cow<'a, Focus>, Cow<'a, [Fault]>, Cow<'a, [Move]>),
    Glimpses(Cow<'a, [Glimpse]>),
}

impl History {
    /// Writes the history to a new file.
    pub fn save(&self, path: impl AsRef<Path>) -> io::Result<()> {
        self.write_to(&mut BufWriter::new(File::create(path)?))
    }

    /// Writes the history as a file holds it.
    pub fn write_to(&self, file: &mut impl Write) -> io::Result<()> {
        file.write_all(MAGIC)?;
        let (packed, latest) = self.records.blocks();
        let blocks = (packed.iter().chain(&latest).map(|block| Block::Records(Cow::Borrowed(block))))
            .chain(self.repeats.chunks(ENTRIES_PER_BLOCK).map(|chunk| Block::Repeats(chunk.into())))
            .chain(self.sightings.chunks(ENTRIES_PER_BLOCK).map(|chunk| Block::Sightings(chunk.into())))
            .chain(self.glimpses.chunks(ENTRIES_PER_BLOCK).map(|chunk| Block::Glimpses(chunk.into())))
            .chain([Block::Last(Cow::Borrowed(&self.focus), (&self.faults).into(), (&self.moves).into())]);
        for block in blocks {
            let bytes = postcard::to_stdvec(&block).map_err(io::Error::other)?;
            file.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_le_bytes())?;
            file.write_all(&crc32fast::hash(&bytes).to_le_bytes())?;
            file.write_all(&bytes)?;
        }
        file.flush()
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Self::read_from(BufReader::new(File::open(path)?))
    }

    /// Reads what [`write_to`](Self::write_to) wrote, and no further.
    pub fn read_from(mut file: impl Read) -> Result<Self, FileError> {
        if read_array(&mut file)? != *MAGIC {
            return Err(FileError::Foreign);
        }
        let mut history = Self::default();
        loop {
            let length = u32::from_le_bytes(read_array(&mut file)?);
            let checksum = u32::from_le_bytes(read_array(&mut file)?);
            let mut bytes = Vec::new();
            file.by_ref().take(length.into()).read_to_end(&mut bytes)?;
            if bytes.len() != length as usize || crc32fast::hash(&bytes) != checksum {
                return Err(FileError::Damaged);
            }
            match postcard::from_bytes(&bytes).map_err(|_| FileError::Damaged)? {
                Block::Records(block) => {
                    if !history.records.add_block(block.into_owned()) {
                        return Err(FileError::Damaged);
                    }
                }
                Block::Repeats(repeats) => history.repeats.extend(repeats.into_owned()),
                Block::Sightings(sightings) => history.sightings.extend(sightings.into_owned()),
                Block::Glimpses(glimpses) => history.glimpses.extend(glimpses.into_owned()),
                Block::Last(focus, faults, moves) => {
                    return Ok(Self {
                        focus: focus.into_owned(),
                        faults: faults.into(),
                        moves: moves.into(),
                        ..history
                    });
                }
            }
        }
    }
}

fn read_array<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes).map(|()| bytes)
}
