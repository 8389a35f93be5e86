//! What two nodes say first. The dialler speaks, and the other answers in the same form, with its
//! verdict. Unless that is a refusal, the dialler then gives its own.
//!
//! `LOOM`, the sender's version as a little-endian `u16`, then a [`Frame::Hello`]. The first six bytes will never
//! change, so that any two versions can tell why they can't work together.

use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use loom_engine::Quarantine;
use loom_lane::{ClusterMismatch, Standing};
use loom_units::{GenerationId, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::frame::{self, Frame, HEADER_BYTES};

const MAGIC: [u8; 4] = *b"LOOM";
/// The version of all that nodes say to each other. Nodes of different versions refuse each other. Earlier releases admit an
/// adjacent one, so there have been no even versions.
pub const VERSION: u16 = 33;
const MAX_HELLO_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) name: String,
    /// Tells one run of a node from the next.
    pub(crate) generation: GenerationId,
    pub(crate) peer_address: String,
    pub(crate) purpose: Purpose,
    pub(crate) lanes: NonZeroUsize,
    pub(crate) uptime: Duration,
    /// Whether it has met any node that it works with.
    pub(crate) in_company: bool,
    pub(crate) standing: Standing,
    /// Only in an answer.
    pub(crate) refusal: Option<Refusal>,
}

/// Why a node will not work with another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Refusal {
    Mismatched(ClusterMismatch),
    /// The process at this peer address holds the other's name, and has run for so long.
    Namesake {
        address: String,
        uptime: Duration,
    },
    /// The refuser has just started, and has missed a recovery election of the other's. It hears that from its own cluster first.
    Unvouched,
}

impl Refusal {
    /// Whether two nodes of one cluster may meet with it, for a moment.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self, Self::Mismatched(ClusterMismatch::Contested(_)) | Self::Unvouched)
    }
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
    /// Only to pass on a [ban](crate::supervision::quarantines).
    Ban { fingerprint: u64, program: u64 },
    /// Only to learn whether the holder of a name still runs. Nobody is judged.
    Probe,
    /// Only to pass on that this shard has gone on elsewhere, so that both nodes are of a revived cluster.
    Revived(loom_units::ShardId),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum BadHandshake {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not a node's peer port: check --seeds, and that all nodes agree on --insecure")]
    Stranger,
    #[error(
        "it speaks version {0} of the peer protocol and this node {VERSION}, so their releases of Loom can't run \
         together. Go back to the previous build, or take a backup, stop all nodes, and start them all with the new one"
    )]
    Version(u16),
    #[error("{why}")]
    Refused {
        why: String,
        may_pass: bool,
        /// If it is of another cluster: whether it is in company, and its uptime.
        other_cluster: Option<(bool, Duration)>,
    },
    #[error("another node has just been admitted, against which it must be judged")]
    Overtaken,
}

impl BadHandshake {
    /// Whether it leaves open if the two nodes are of one cluster.
    pub(crate) fn is_undecided(&self) -> bool {
        matches!(self, Self::Refused { may_pass: true, .. } | Self::Overtaken)
    }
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
        if version != VERSION {
            return Err(BadHandshake::Version(version));
        }
        let hello: Self = read_frame(stream).await?;
        loom_protocol::is_name(&hello.name).then_some(hello).ok_or(BadHandshake::Stranger)
    }
}

pub(crate) async fn write_verdict(stream: &mut (impl AsyncWrite + Unpin), verdict: &Option<Refusal>) -> io::Result<()> {
    let mut bytes = Vec::new();
    Frame::Hello(&postcard::to_stdvec(verdict).expect("a verdict can be encoded")).encode(&mut bytes);
    stream.write_all(&bytes).await?;
    stream.flush().await
}

pub(crate) async fn read_verdict(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<Refusal>, BadHandshake> {
    read_frame(stream).await
}

async fn read_frame<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T, BadHandshake> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let length = frame::body_length(&header, MAX_HELLO_BYTES).map_err(|_| BadHandshake::Stranger)?;
    let mut bytes = header.to_vec();
    bytes.resize(HEADER_BYTES + length, 0);
    stream.read_exact(&mut bytes[HEADER_BYTES..]).await?;
    let Ok(Some((Frame::Hello(body), _))) = Frame::decode(&bytes) else { return Err(BadHandshake::Stranger) };
    postcard::from_bytes(body).map_err(|_| BadHandshake::Stranger)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hello() -> Hello {
        let (name, peer_address, lanes) = ("n1".into(), "a:1".into(), NonZeroUsize::MIN);
        let standing = Standing { cluster: Some(loom_lane::ClusterId(7)), ..Standing::default() };
        let (generation, purpose, uptime) = (GenerationId(9), Purpose::Greeting, Duration::from_secs(5));
        let refusal = Some(Refusal::Mismatched(ClusterMismatch::Diverged(loom_units::ShardId(8))));
        Hello { name, generation, peer_address, purpose, lanes, uptime, in_company: true, standing, refusal }
    }

    #[test]
    fn the_format_is_pinned() {
        let header = [20, 0, 0, 0, 2, 243, 159, 94, 0, 0];
        let body = b"\x02n1\x09\x03a:1\x01\x01\x05\0\x01\x01\x07\0\x01\0\x02\x08";
        assert_eq!(hello().encode(VERSION), [&b"LOOM\x21\0"[..], &header, body].concat());
    }

    #[tokio::test]
    async fn only_this_version_is_accepted() {
        let hello = hello();
        assert_eq!(Hello::read(&mut &hello.encode(VERSION)[..]).await.unwrap(), hello);
        for version in [VERSION - 2, VERSION - 1, VERSION + 1, VERSION + 2] {
            let refusal = Hello::read(&mut &hello.encode(version)[..]).await.unwrap_err();
            assert!(refusal.to_string().contains("stop all nodes"), "{refusal}");
        }
    }
}
