//! Splits a JSON frame into messages, and each message into the raw text of its fields.
//!
//! Only the syntax is checked here. A field of the wrong type is found later, when it can be blamed on its own
//! message, and an application's value is never parsed into a tree.

use super::scanner::{Scanner, unquote};
use crate::{BadFrame, NodeMessage};

/// Defines [`Fields`] and the lookup by key from one list of names.
macro_rules! fields {
    ($($name:ident)*) => {
        /// The text of each field that any message has. All are absent if the message is not an object.
        #[derive(Default)]
        pub(crate) struct Fields<'a> {
            $(pub(super) $name: Option<&'a str>,)*
            /// The message's size, without white space between its fields.
            pub(super) bytes: usize,
        }

        impl<'a> Fields<'a> {
            #[inline]
            fn set(&mut self, key: &str, value: &'a str) {
                // A retry may gain these, and must not outgrow the limit by that.
                if !matches!(key, "ack" | "op") {
                    self.bytes += key.len() + value.len() + r#""":,"#.len();
                }
                match key {
                    $(stringify!($name) => self.$name = Some(value),)*
                    _ => {}
                }
            }
        }
    };
}

fields!(op client seq at ack to event args stamp ok rejected error via lane stages context from next n data token node time incarnation cluster ended window calls id changes synced identity withheld);

impl<'a> Fields<'a> {
    /// Takes any JSON value, so that a stray one does not end the frame.
    #[inline]
    pub(super) fn scan(scanner: &mut Scanner<'a>) -> Result<Self, BadFrame> {
        let mut fields = Self::default();
        if scanner.peek() == Some(b'{') {
            fields.bytes = "{".len();
            // A key with a broken escape is no field's.
            scanner.members(|key, value| fields.set(&unquote(key).unwrap_or(key.into()), value))?;
        } else {
            scanner.value()?;
        }
        Ok(fields)
    }
}

/// Passes each message of a frame to `each`, as soon as it is read.
pub(crate) fn read_frame<'a>(frame: &'a [u8], mut each: impl FnMut(Fields<'a>)) -> Result<(), BadFrame> {
    let mut scanner = Scanner::new(frame);
    if scanner.peek() != Some(b'[') {
        return read_message(frame).map(each);
    }
    scanner.items(|scanner| Fields::scan(scanner).map(&mut each))?;
    scanner.end()
}

/// The first of a node's `messages`, and its length.
pub(crate) fn first_node_message(messages: &[u8]) -> Result<(Option<NodeMessage>, usize), BadFrame> {
    let mut scanner = Scanner::new(messages);
    Ok((Fields::scan(&mut scanner)?.into_node_message()?, scanner.offset()))
}

/// Reads a text that is one message.
pub(crate) fn read_message(text: &[u8]) -> Result<Fields<'_>, BadFrame> {
    let mut scanner = Scanner::new(text);
    let fields = Fields::scan(&mut scanner)?;
    scanner.end().map(|()| fields)
}
