//! Loom's public interface (`docs/protocol.md`): names, messages and their encodings. Nodes and clients share it.

mod message;
mod path;

pub use message::*;
pub use path::{BadPath, Path, is_name};
