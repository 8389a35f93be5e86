//! What two nodes say first. The dialler speaks, and the other answers in the same form.
//!
//! `LOOM`, the sender's version as a little-endian `u16`, then a [`Frame::Hello`]. The first six bytes will never
//! change, so that any two versions can tell why they can't work together.

use std::io;
use std::num::NonZeroUsize;

use loom_engine::Quarantine;
use loom_units::{GenerationId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::frame::{self, Frame, HEADER_BYTES};

const MAGIC: [u8; 4] = *b"LOOM";
/// The version of all that nodes say to each other. A release that raises it must still understand, and be understood
/// by, the one before. Fields may be added at the end of a [`Hello`], since readers ignore what is left over.
///
/// There were no versions 2, 4, 6, 8, 10 and 12. Skipping one keeps out the version before it, whose packets this build can't read.
pub(crate) const VERSION: u16 = 13;
const MAX_HELLO_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) name: String,
    /// Tells one run of a node from the next.
    pub(crate) generation: GenerationId,
    pub(crate) peer_address: String,
    pub(crate) purpose: Purpose,
    pub(crate) lanes: NonZeroUsize,
}

/// Why a connection was dialled. The answer repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// To carry packets, if this node is the one that answers.
    Link(NodeId),
    /// Only to learn who is there.
    Greeting,
    /// Only to pass on a watchdog's quarantine of a call's fingerprint.
    Quarantine(u64, Quarantine),
    /// To carry the replication of the dialler's lane with this number, if this node is the one that answers.
    LaneLink(NodeId, u8),
    /// Only to say that this lane of the dialler's is in a long turn, and working.
    Busy { lane: usize },
    /// Only to pass on a [ban](crate::quarantines).
    Ban { fingerprint: u64, program: u64 },
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum BadHandshake {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not a node's peer port: check --seeds, and that all nodes agree on --insecure")]
    Stranger,
    #[error(
        "it speaks version {0} of the peer protocol and this node {VERSION}: only adjacent versions work together, \
         so upgrade the whole cluster one version at a time"
    )]
    Version(u16),
}

impl Hello {
    pub(crate) fn encode(&self, version: u16) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &version.to_le_bytes()].concat();
        Frame::Hello(&postcard::to_stdvec(self).expect("a hello can be encoded")).encode(&mut bytes);
        bytes
    }

    pub(crate) async fn write(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        stream.write_all(&self.encode(VERSION)).await?;
        stream.flush().await
    }

    /// Reads not a byte too many, since packets may follow.
    pub(crate) async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Self, BadHandshake> {
        let mut opening = [0; 6];
        stream.read_exact(&mut opening).await?;
        if opening[..4] != MAGIC {
            return Err(BadHandshake::Stranger);
        }
        let version = u16::from_le_bytes([opening[4], opening[5]]);
        if version.abs_diff(VERSION) > 1 {
            return Err(BadHandshake::Version(version));
        }

        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let length = frame::body_length(&header, MAX_HELLO_BYTES).map_err(|_| BadHandshake::Stranger)?;
        let mut bytes = header.to_vec();
        bytes.resize(HEADER_BYTES + length, 0);
        stream.read_exact(&mut bytes[HEADER_BYTES..]).await?;
        let Ok(Some((Frame::Hello(body), _))) = Frame::decode(&bytes) else { return Err(BadHandshake::Stranger) };
        let hello = postcard::from_bytes::<Self>(body).ok();
        hello.filter(|hello| loom_protocol::is_name(&hello.name)).ok_or(BadHandshake::Stranger)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hello() -> Hello {
        let (name, peer_address, lanes) = ("n1".into(), "a:1".into(), NonZeroUsize::MIN);
        Hello { name, generation: GenerationId(9), peer_address, purpose: Purpose::Greeting, lanes }
    }

    #[test]
    fn the_format_is_pinned() {
        let header = [10, 0, 0, 0, 178, 224, 155, 193, 0, 0];
        assert_eq!(hello().encode(VERSION), [&b"LOOM\x0d\0"[..], &header, b"\x02n1\x09\x03a:1\x01\x01"].concat());
    }

    #[tokio::test]
    async fn only_adjacent_versions_are_accepted() {
        let hello = hello();
        for version in [VERSION - 1, VERSION, VERSION + 1] {
            assert_eq!(Hello::read(&mut &hello.encode(version)[..]).await.unwrap(), hello);
        }
        let refusal = Hello::read(&mut &hello.encode(VERSION + 2)[..]).await.unwrap_err();
        assert!(refusal.to_string().contains("one version at a time"), "{refusal}");
    }
}
