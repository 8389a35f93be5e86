//! Which fields of a refusal reach clients.

use std::fmt;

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
