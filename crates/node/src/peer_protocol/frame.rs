//! The frames of a connection between nodes.
//!
//! `length: u32, checksum: u32, kind: u8, lane: u8`, little-endian, then `length` bytes. The checksum is the CRC-32 of
//! all that follows it. The version is agreed once, by the handshake. A packet's bytes begin with another `u32`: for how
//! many microseconds it waited to be written. A long packet comes in pieces, between which other classes can pass.

use std::time::Duration;

use loom_lane::PacketClass;
use loom_units::LaneKey;

pub(crate) const HEADER_BYTES: usize = 10;
const UNSENT_BYTES: usize = 4;
/// The largest packet, which is more than a log takes in one entry. So whatever one replica has logged can reach the others. A larger
/// one is dropped by its sender, and ends the link at its receiver.
pub(crate) const MAX_PACKET_BYTES: usize = (2 << 30) + (16 << 20);
/// The longest frame that is waited for. Longer packets come in pieces.
const MAX_BODY_BYTES: usize = UNSENT_BYTES + (256 << 20);

/// The classes, each at its number.
pub(crate) const CLASSES: [PacketClass; 4] =
    [PacketClass::Replication, PacketClass::Vital, PacketClass::Ordinary, PacketClass::Gossip];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// The first frame in each direction.
    Hello(&'a [u8]),
    /// Something for a lane, with how long it waited to be written. It is the rest of any pieces of its class.
    Packet(LaneKey, PacketClass, Duration, &'a [u8]),
    /// Shows that the link works, when there is nothing else to send back.
    Pulse,
    /// No more packets will come on this link, and its end does not mean that the sender died.
    Goodbye,
    /// More of the start of this class's next packet.
    Piece(PacketClass, &'a [u8]),
    /// The sender is taking in a long packet of replication, and so has had nothing to acknowledge.
    Receiving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BadFrame {
    #[error("a frame is too long")]
    TooLong,
    #[error("a frame's checksum is wrong")]
    Damaged,
    #[error("a frame is of an unknown kind")]
    UnknownKind,
}

impl<'a> Frame<'a> {
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        self.encode_with([], out);
    }

    /// Encodes the frame whose bytes are its own, and then `more`.
    pub(crate) fn encode_with(self, more: impl IntoIterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
        let (tags, body): ([u8; 2], &[u8]) = match self {
            Self::Hello(body) => ([0, 0], body),
            Self::Packet(lane, PacketClass::Vital, _, body) => ([1, lane.0], body),
            Self::Packet(lane, PacketClass::Ordinary, _, body) => ([2, lane.0], body),
            Self::Pulse => ([3, 0], &[]),
            Self::Goodbye => ([4, 0], &[]),
            Self::Packet(lane, PacketClass::Replication, _, body) => ([5, lane.0], body),
            Self::Piece(class, body) => ([6, class as u8], body),
            Self::Receiving => ([7, 0], &[]),
            Self::Packet(lane, PacketClass::Gossip, _, body) => ([8, lane.0], body),
        };
        let start = out.len();
        out.extend_from_slice(&[0; 8]);
        out.extend_from_slice(&tags);
        if let Self::Packet(_, _, unsent, _) = self {
            out.extend_from_slice(&u32::try_from(unsent.as_micros()).unwrap_or(u32::MAX).to_le_bytes());
        }
        std::iter::once(body).chain(more).for_each(|bytes| out.extend_from_slice(bytes));
        let length = (out.len() - start - HEADER_BYTES) as u32;
        out[start..start + 4].copy_from_slice(&length.to_le_bytes());
        let checksum = crc32fast::hash(&out[start + 8..]);
        out[start + 4..start + 8].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The frame at the start of `bytes` and its whole length, if all of it is there.
    pub(crate) fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, BadFrame> {
        let Some(header) = bytes.first_chunk() else { return Ok(None) };
        let Some(whole) = bytes.get(..HEADER_BYTES + body_length(header, MAX_BODY_BYTES)?) else {
            return Ok(None);
        };
        if crc32fast::hash(&whole[8..]).to_le_bytes() != header[4..8] {
            return Err(BadFrame::Damaged);
        }
        let (lane, body) = (LaneKey(header[9]), &whole[HEADER_BYTES..]);
        let packet = |class| {
            let (unsent, packet) = body.split_first_chunk().ok_or(BadFrame::Damaged)?;
            Ok(Self::Packet(lane, class, Duration::from_micros(u32::from_le_bytes(*unsent).into()), packet))
        };
        let frame = match header[8] {
            0 => Self::Hello(body),
            1 => packet(PacketClass::Vital)?,
            2 => packet(PacketClass::Ordinary)?,
            3 => Self::Pulse,
            4 => Self::Goodbye,
            5 => packet(PacketClass::Replication)?,
            6 => Self::Piece(*CLASSES.get(usize::from(header[9])).ok_or(BadFrame::UnknownKind)?, body),
            7 => Self::Receiving,
            8 => packet(PacketClass::Gossip)?,
            _ => return Err(BadFrame::UnknownKind),
        };
        Ok(Some((frame, whole.len())))
    }
}

pub(crate) fn body_length(header: &[u8; HEADER_BYTES], limit: usize) -> Result<usize, BadFrame> {
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    if length <= limit { Ok(length) } else { Err(BadFrame::TooLong) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_does_not_drift() {
        let mut bytes = Vec::new();
        Frame::Packet(LaneKey(7), PacketClass::Vital, Duration::from_micros(9), b"hi").encode(&mut bytes);
        assert_eq!(bytes, [6, 0, 0, 0, 226, 136, 106, 210, 1, 7, 9, 0, 0, 0, b'h', b'i']);
    }

    #[test]
    fn no_flipped_bit_goes_unnoticed() {
        let mut bytes = Vec::new();
        let frame = Frame::Packet(LaneKey(3), PacketClass::Ordinary, Duration::from_micros(9), b"a packet");
        frame.encode(&mut bytes);
        assert_eq!(Frame::decode(&bytes), Ok(Some((frame, bytes.len()))));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(Frame::decode(&damaged), Ok(Some(_))), "bit {bit}");
        }
    }
}
