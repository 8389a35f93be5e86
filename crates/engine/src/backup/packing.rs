//! The form in which a stretch of a backup travels from a replica to the `loom` command.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use loom_protocol::backup::Stretch;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const ZSTD_LEVEL: i32 = 1;

/// A compressed [`Stretch`].
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedStretch(ByteBuf);

impl PackedStretch {
    /// Packs one.
    pub fn new(stretch: &Stretch) -> Self {
        let plain = postcard::to_stdvec(stretch).expect("a stretch always encodes");
        Self(zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("the level is valid").into())
    }

    /// For the answer to an operator.
    pub fn to_text(&self) -> String {
        BASE64_STANDARD.encode(&self.0)
    }

    /// Nothing, unless `text` is from [`Self::to_text`].
    pub fn unpack(text: &str) -> Option<Stretch> {
        postcard::from_bytes(&zstd::decode_all(&BASE64_STANDARD.decode(text).ok()?[..]).ok()?).ok()
    }
}

impl std::fmt::Debug for PackedStretch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} packed bytes", self.0.len())
    }
}
