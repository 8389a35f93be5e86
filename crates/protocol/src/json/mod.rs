//! The `loom.json` encoding.

mod cursor;
mod fields;
mod read;
mod scanner;
mod tree;
mod usual;
mod write;

pub(crate) use cursor::Cursor;
pub(crate) use fields::{first_node_message, read_frame, read_message};
pub(crate) use tree::Tree;
pub(crate) use write::{
    write_call, write_changes, write_client_message, write_integer, write_node_message, write_reply, write_string,
    write_update,
};
