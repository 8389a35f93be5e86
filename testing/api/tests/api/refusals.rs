//! Which fields of a refusal reach clients.

use std::borrow::Cow;
use std::fmt;
use std::net::IpAddr;
use std::num::{NonZero, Saturating, Wrapping};
use std::rc::Rc;
use std::sync::Arc;

use loom::Refuse;
use loom::prelude::*;
use loom::testing::{Value, json};

use crate::name;

#[loom::data]
struct Card(String);

impl fmt::Display for Card {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "****{}", &self.0[4..])
    }
}

#[loom::refusal]
enum Refusal {
    /// The bid of {bid} by {bidder} is too low.
    TooLow { bid: u64, bidder: Name, reserve: u64 },
    /// The card {card} was declined.
    Declined { card: Card },
    /// The word begins with {word:.1}, and {{answer}} is no {{{guess}}}.
    Wrong { word: String, answer: u32, guess: bool },
    /// {non_zero} {wrapping} {saturating} {boxed} {counted} {shared} {borrowed} {host} {card}
    Forms {
        non_zero: NonZero<u32>,
        wrapping: Wrapping<u8>,
        saturating: Saturating<i8>,
        boxed: Box<str>,
        counted: Rc<str>,
        shared: Arc<String>,
        borrowed: Cow<'static, str>,
        host: IpAddr,
        card: Box<Card>,
    },
}

fn fields(refusal: &Refusal) -> Value {
    json!(refusal.rejection().fields)
}

#[test]
fn a_client_gets_no_more_of_a_refusal_than_its_message_shows() {
    let too_low = Refusal::TooLow { bid: 3, bidder: name("ada"), reserve: 90 };
    assert_eq!(fields(&too_low), json!({"bid": 3, "bidder": "ada"}));
    assert_eq!(fields(&Refusal::Declined { card: Card("12345678".into()) }), json!(null));
    assert_eq!(fields(&Refusal::Wrong { word: "sesame".into(), answer: 42, guess: true }), json!({"guess": true}));
}

#[test]
fn it_gets_a_quoted_number_or_text_in_any_of_its_forms() {
    let forms = Refusal::Forms {
        non_zero: NonZero::new(7).unwrap(),
        wrapping: Wrapping(8),
        saturating: Saturating(-9),
        boxed: "a".into(),
        counted: "b".into(),
        shared: Arc::new("c".into()),
        borrowed: "d".into(),
        host: [10, 0, 0, 1].into(),
        card: Box::new(Card("12345678".into())),
    };
    let all_but_the_card = json!({
        "non_zero": 7, "wrapping": 8, "saturating": -9,
        "boxed": "a", "counted": "b", "shared": "c", "borrowed": "d", "host": "10.0.0.1",
    });
    assert_eq!(fields(&forms), all_but_the_card);
}
