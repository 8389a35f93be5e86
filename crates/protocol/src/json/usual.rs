//! Reads a call as clients usually write it: without white space, escapes, fractions or unknown fields.
//!
//! This refuses nothing. Whatever it does not take is read by its [fields](super::fields), which also say what is wrong with it.

use super::scanner::{plain_length, plain_natural, plain_text};
use crate::reading::BorrowedCall;
use crate::{Call, Encoding, MAX_CALL_BYTES, MAX_CLIENT_BYTES};

/// Reads the call that `text` begins with, and returns its length.
#[inline]
pub(super) fn read_call(text: &[u8], call: &mut Call) -> Option<usize> {
    let mut rest = Rest(text.strip_prefix(b"{")?);
    let (mut is_call, mut client, mut to, mut event) = (false, None, None, None);
    let (mut seq, mut at, mut ack, mut args) = (0, None, 0, &b"{}"[..]);
    loop {
        if rest.skip(br#""op":"call""#) {
            is_call = true;
        } else if rest.skip(br#""client":"#) {
            client = Some(rest.string()?);
        } else if rest.skip(br#""seq":"#) {
            seq = rest.number()?;
        } else if rest.skip(br#""at":"#) {
            at = Some(rest.number()?);
        } else if rest.skip(br#""ack":"#) {
            ack = rest.number()?;
        } else if rest.skip(br#""to":"#) {
            to = Some(rest.string()?);
        } else if rest.skip(br#""event":"#) {
            event = Some(rest.string()?);
        } else if rest.skip(br#""args":"#) && rest.0.starts_with(b"{") {
            args = rest.0.split_off(..plain_length(rest.0)?)?;
        } else {
            return None;
        }
        if !rest.skip(b",") {
            break;
        }
    }
    let length = rest.skip(b"}").then_some(text.len() - rest.0.len())?;
    let client = client.filter(|client| (1..=MAX_CLIENT_BYTES).contains(&client.len()))?;
    if !is_call || seq == 0 || length > MAX_CALL_BYTES || crate::message_pack::as_text(args).is_none() {
        return None;
    }
    let args = (Encoding::Json, args);
    BorrowedCall { client, seq, at: at?, ack, to: to?, event: event?, args }.copy_into(call).ok().map(|()| length)
}

struct Rest<'a>(&'a [u8]);

impl<'a> Rest<'a> {
    #[inline(always)]
    fn skip<const N: usize>(&mut self, literal: &[u8; N]) -> bool {
        self.0.strip_prefix(literal).map(|rest| self.0 = rest).is_some()
    }

    #[inline(always)]
    fn string(&mut self) -> Option<&'a str> {
        let text;
        (text, self.0) = plain_text(self.0)?;
        crate::message_pack::as_text(text)
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        let number;
        (number, self.0) = plain_natural(self.0)?;
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Found;
    use crate::json::read_message;

    const USUAL: &str = r#"{"op":"call","client":"c-é","seq":12,"at":1800000000000,"ack":0,"to":"/a:b","event":"e","args":{"x":[-10,true,{}],"y":"z"}}"#;

    #[test]
    fn the_usual_call_is_taken() {
        assert_eq!(read_call(USUAL.as_bytes(), &mut Call::default()), Some(USUAL.len()));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn what_is_taken_is_what_its_fields_say(
            edits in prop::collection::vec((0..USUAL.len(), 0..3_usize, r#"["0-9a\\,:{}\[\].e \n-]{0,2}|9{8}|null"#), 1..3),
            stray in prop::option::weighted(0.1, (0..USUAL.len() / 2, any::<u8>())),
        ) {
            let mut text = USUAL.as_bytes().to_vec();
            for (at, cut, with) in edits {
                text.splice(at.min(text.len())..(at + cut).min(text.len()), with.bytes());
            }
            stray.into_iter().for_each(|(at, byte)| text[2 * at - at / 8] = byte);
            let (mut quick, mut careful) = (Call::default(), Call::default());
            if let Some(length) = read_call(&text, &mut quick) {
                let found = read_message(&text[..length]).map(|fields| fields.client_message(&mut careful));
                prop_assert!(matches!(found, Ok(Found::Call)), "{found:?}");
                prop_assert_eq!(quick, careful);
            }
        }
    }
}
