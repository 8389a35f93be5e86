//! Writes and reads an application's values, for nodes and for the Rust client.

mod depth;
mod guard;
mod order;
mod sink;
mod write;

pub use self::depth::TooDeep;
pub use self::guard::{Guard, Sender, decode_boxed, read_buffered, read_json, read_packed_json};
pub use self::sink::{Buffer, Sink, Tally};
pub use self::write::{Form, WriteError, write, write_map_header};
pub use crate::json_forms::RAW_JSON;

/// How many levels are decoded. Earlier builds stored enums of any depth, so this is as high as a lane's stack allows
/// with ease.
pub const READ_DEPTH: u16 = 4096;
