//! This crate's private decoders, for the fuzz targets. Each takes any bytes, and must not panic.

use std::pin::pin;
use std::task::{Context, Waker};

use crate::clients::websocket::{Reader, Violation};
use crate::peer_protocol::frame::{BadFrame, Frame};
use crate::peer_protocol::handshake::Hello;
use crate::transport::socket::Carry;

/// What a client sends after the upgrade. How the bytes were cut into reads must make no difference.
pub fn websocket(bytes: &[u8], read_bytes: usize) {
    const MESSAGE_LIMIT: usize = 1 << 10;
    let read_all = |read_bytes: usize| {
        let (mut carry, mut reader, mut seen) = (Carry::default(), Reader::default(), Vec::new());
        let result = bytes.to_vec().chunks_mut(read_bytes).try_for_each(|fresh| {
            carry.feed(fresh, |bytes| {
                let mut used = 0;
                while let Some(length) =
                    reader.read(&mut bytes[used..], MESSAGE_LIMIT, |got| seen.push(format!("{got:?}")))?
                {
                    used += length;
                }
                Ok::<_, Violation>(used)
            })
        });
        (seen, result)
    };
    assert_eq!(read_all(read_bytes.max(1)), read_all(usize::MAX));
}

/// What a node sends on a link.
pub fn peer_frames(mut bytes: &[u8]) {
    while let Ok::<_, BadFrame>(Some((_, length))) = Frame::decode(bytes) {
        bytes = &bytes[length..];
    }
}

/// What a node sends first: as it is, and as the body of a hello with the right checksum.
pub fn peer_handshake(bytes: &[u8]) {
    let mut framed = b"LOOM\x03\x00".to_vec();
    Frame::Hello(bytes).encode(&mut framed);
    for mut input in [bytes, &framed] {
        assert!(pin!(Hello::read(&mut input)).poll(&mut Context::from_waker(Waker::noop())).is_ready());
    }
}

/// The file of calls whose handlers never returned.
pub fn poisoned(bytes: &[u8]) {
    crate::supervision::poisoned::decode(bytes);
}
