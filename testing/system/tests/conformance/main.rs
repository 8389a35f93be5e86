//! Checks `docs/protocol.md` sentence by sentence against real nodes, as an outside client would: with raw JSON
//! frames and HTTP, and none of Loom's own codecs.

mod calls;
mod http;
mod mirrors;
mod operator;
mod order;
mod outputs;
mod retries;
mod wire;
mod world;
