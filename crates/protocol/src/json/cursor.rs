//! Steps through the brackets and commas of a client's frame, one message at a time.

use super::fields::{Fields, read_message};
use super::scanner::{Scanner, not_json};
use super::usual;
use crate::{BadFrame, Call, Found, FrameStep};

/// The most white space that one step skips.
const BLANKS_PER_STEP: usize = 16 << 10;

#[derive(Debug, Default)]
pub(crate) struct Cursor {
    at: usize,
    expects: Expects,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Expects {
    #[default]
    Frame,
    FirstMessage,
    Message,
    Comma,
    End,
    Nothing,
}

impl Cursor {
    pub(crate) fn is_finished(&self) -> bool {
        self.expects == Expects::Nothing
    }

    #[inline]
    pub(crate) fn step(&mut self, frame: &[u8], call: &mut Call) -> Result<FrameStep<Found>, BadFrame> {
        let start = self.at;
        while self.at - start < BLANKS_PER_STEP && !self.is_finished() {
            self.expects = match (self.expects, frame.get(self.at)) {
                (same, Some(b' ' | b'\t' | b'\n' | b'\r')) => same,
                (Expects::Frame, Some(b'[')) => Expects::FirstMessage,
                (Expects::FirstMessage | Expects::Comma, Some(b']')) => Expects::End,
                (Expects::Comma, Some(b',')) => Expects::Message,
                (Expects::End, None) => Expects::Nothing,
                (Expects::Frame, _) => {
                    let found = match usual::read_call(&frame[self.at..], call) {
                        Some(length) if self.at + length == frame.len() => Found::Call,
                        _ => read_message(&frame[self.at..])?.client_message(call),
                    };
                    self.expects = Expects::Nothing;
                    return Ok(FrameStep { bytes: frame.len() - start, message: Some(found) });
                }
                (Expects::FirstMessage | Expects::Message, Some(_)) => {
                    let (length, found) = match usual::read_call(&frame[self.at..], call) {
                        Some(length) => (length, Found::Call),
                        None => first_message(&frame[self.at..], call)?,
                    };
                    self.at += length;
                    self.expects = if frame[self.at..] == *b"]" { Expects::Nothing } else { Expects::Comma };
                    return Ok(FrameStep { bytes: self.at - start, message: Some(found) });
                }
                _ => return Err(not_json("an array is `[`, messages with commas between them, and `]`")),
            };
            self.at += 1;
        }
        Ok(FrameStep { bytes: self.at - start, message: None })
    }
}

/// The message that `text` begins with, after its length.
fn first_message(text: &[u8], call: &mut Call) -> Result<(usize, Found), BadFrame> {
    let mut scanner = Scanner::new(text);
    let found = Fields::scan(&mut scanner)?.client_message(call);
    Ok((scanner.offset(), found))
}
