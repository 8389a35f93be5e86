//! Follow-ups to contexts that change owner, and those that nobody takes.

use loom::prelude::*;
use loom::testing::{START_MS, Sandbox, Value as Json, json};
use loom_engine::Standalone;
use loom_protocol::backup::{IMPORT, Import, Part, WAKE};
use loom_protocol::{Caller, Encoding, Outcome, Payload, Role, Stamp};

use crate::name;

#[loom::refusal]
enum Refusal {
    Unwanted,
}

#[loom::refusal]
enum Lecture {
    /// {text}
    Given { text: String },
}

#[loom::context]
struct Town {
    houses: Children<House>,
}

#[loom::context(owner = [Town, Self])]
struct House {
    houses: Children<House>,
    diary: Outputs<String>,
}

#[loom::events]
impl Town {
    #[event]
    fn build(&self, house: Name) {
        self.houses.create(&house);
    }

    #[event]
    fn raze(&self, house: Name) {
        self.houses.delete(&house);
    }

    /// Without `arrives`, the house goes to another owner than it was bound for, and is razed there.
    #[event]
    fn shift(&self, cx: &Cx<Self>, house: Name, from: Address<House>, to: Address<House>, arrives: bool) {
        let parcel = cx.owned(&from).unwrap().give(&house, &to);
        if arrives {
            cx.owned(&to).unwrap().take(parcel);
        } else {
            let stranger = self.houses.get("c").unwrap();
            stranger.take(parcel);
            stranger.raze(&house);
        }
    }

    /// The sender leaves before it can hear of a rejection: to a new owner, or else for good.
    #[event]
    fn post_and_leave(&self, cx: &Cx<Self>, to: Address<House>, text: String, new_owner: Option<Address<House>>) {
        let (owner, house): (Address<House>, _) = (A.parse().unwrap(), name("x"));
        cx.owned(&owner.child::<House>(&house)).unwrap().post(vec![to], text);
        match new_owner {
            Some(to) => cx.owned(&to).unwrap().take(cx.owned(&owner).unwrap().give(&house, &to)),
            None => cx.owned(&owner).unwrap().raze(&house),
        }
    }
}

#[loom::events]
impl House {
    #[event]
    fn build(&self, house: Name) {
        self.houses.create(&house);
    }

    #[event]
    fn post(&self, cx: &Cx, to: Vec<Address<Self>>, text: String) {
        for (number, to) in to.iter().enumerate() {
            cx.send(to).letter(format!("{text} {number}"));
        }
    }

    #[event(allow = true)]
    fn scribble(&self, cx: &Cx, to: Address<Self>, bytes: usize) {
        cx.send(&to).note("x".repeat(bytes));
    }

    /// Each calls for two more that are as large, for `rounds` rounds, so ever more are on their way.
    #[event]
    fn spread(&self, cx: &Cx<Self>, rumour: String, rounds: u32) {
        for _ in (0..2).filter(|_| rounds > 0) {
            cx.send(&cx.address()).spread(rumour.clone(), rounds - 1);
        }
    }

    #[event]
    fn knock(&self, cx: &Cx, to: Address<Self>, bytes: usize) {
        cx.send(&to).note("x".repeat(bytes));
    }

    #[event(allow = true)]
    fn pester(&self, cx: &Cx, to: Address<Self>, times: u32) {
        (0..times).for_each(|_| cx.send(&to).plead());
    }

    #[internal]
    fn plead(&self) -> Result<(), Lecture> {
        Err(Lecture::Given { text: "€".repeat(1667) })
    }

    #[internal]
    fn letter(&self, cx: &Cx, text: String) {
        self.diary.emit(format!("{text} from {}", cx.caller().subject));
    }

    #[internal]
    fn note(&self, text: String) {
        self.diary.emit(text);
    }

    #[on_rejected(House::letter)]
    fn returned(&self, undelivered: &Undelivered, text: String) -> Result<(), Refusal> {
        self.diary.emit(format!("{text} came back from {}", undelivered.to()));
        if text.starts_with("junk") { Err(Refusal::Unwanted) } else { Ok(()) }
    }

    #[internal]
    fn give(&self, house: &Name, to: &Address<Self>) -> Parcel<Self> {
        self.houses.detach(house, to).unwrap()
    }

    #[internal]
    fn take(&self, house: Parcel<Self>) {
        assert!(self.houses.attach(house).is_ok());
    }

    #[internal]
    fn raze(&self, house: &Name) {
        self.houses.delete(house);
    }
}

const A: &str = "/house:a";
const B: &str = "/house:b";
const C: &str = "/house:c";
const NOWHERE: &str = "/house:none";

/// `a` owns an `x`, which owns a `y`.
fn town() -> Sandbox<Town> {
    let town = Sandbox::<Town>::new();
    for house in ["a", "b", "c"] {
        town.root().build(name(house));
    }
    town.at::<House>(A).build(name("x"));
    town.at::<House>(&x_in(A)).build(name("y"));
    town
}

fn x_in(owner: &str) -> String {
    format!("{owner}/house:x")
}

fn shift(town: &Sandbox<Town>, from: &str, to: &str, arrives: bool) {
    town.call("/", "shift", json!({"house": "x", "from": from, "to": to, "arrives": arrives})).unwrap();
}

fn post(town: &Sandbox<Town>, from: &str, to: &[&str], text: &str) {
    town.call(from, "post", json!({"to": to, "text": text})).unwrap();
}

fn kept(town: &Sandbox<Town>, field: &str) -> Vec<Json> {
    town.dead_letters().iter().map(|letter| letter[field].clone()).collect()
}

#[test]
fn follow_ups_go_after_a_context_whose_ancestor_changed_owner_twice() {
    let town = town();
    shift(&town, A, B, true);
    shift(&town, B, C, true);
    let old = "/house:a/house:x/house:y";
    post(&town, B, &[old, old], "hello");
    assert_eq!(town.outputs("/house:c/house:x/house:y"), ["hello 0 from /house:b", "hello 1 from /house:b"]);
    assert!(town.outputs(B).is_empty() && town.dead_letters().is_empty());
}

#[test]
fn a_redirected_follow_up_is_not_applied_to_a_namesake() {
    let town = town();
    shift(&town, A, B, true);
    town.at::<House>(B).raze(&name("x"));
    town.at::<House>(B).build(name("x"));
    post(&town, C, &[&x_in(A)], "hello");
    assert!(town.outputs(&x_in(B)).is_empty());
    assert_eq!(town.outputs(C), ["hello 0 came back from /house:a/house:x"]);
}

#[test]
fn the_forwarding_addresses_of_a_diverted_context_form_no_circle_and_end_in_a_rejection() {
    let town = town();
    shift(&town, A, B, true);
    shift(&town, B, A, false);
    for (from, to) in [(A, B), (B, C)] {
        let declined = town.call(&x_in(from), "build", json!({"house": "z"})).unwrap_err();
        assert_eq!(declined.moved_to.unwrap().as_str(), x_in(to));
    }
    post(&town, C, &[&x_in(A)], "hello");
    assert_eq!(town.outputs(C), ["hello 0 came back from /house:a/house:x"]);
}

#[test]
fn receivers_whose_paths_have_one_hash_each_get_their_own_in_order() {
    let houses = ["MaI9NqwKZ0e", "41jE-WQw6Ki"];
    let [first, second] = houses.map(|house| format!("/house:{house}"));
    assert_eq!(loom_units::stable_hash(first.as_bytes()), loom_units::stable_hash(second.as_bytes()));
    let town = town();
    for house in houses {
        town.root().build(name(house));
    }
    post(&town, A, &[&first, &second, &second, &first], "hello");
    assert_eq!(town.outputs(&first), ["hello 0 from /house:a", "hello 3 from /house:a"]);
    assert_eq!(town.outputs(&second), ["hello 1 from /house:a", "hello 2 from /house:a"]);
}

#[test]
fn a_rejection_that_is_not_handled_leaves_a_dead_letter() {
    let town = town();
    town.call(A, "knock", json!({"to": NOWHERE, "bytes": 2})).unwrap();
    post(&town, B, &[NOWHERE], "junk");
    post(&town, C, &[NOWHERE], "hello");
    town.call("/", "post_and_leave", json!({"to": NOWHERE, "text": "bye", "new_owner": null})).unwrap();
    assert_eq!(kept(&town, "sender"), [A, &x_in(A), B]);
    assert_eq!(kept(&town, "args"), ["xx", "bye 0", "junk 0"].map(|text| json!({"text": text})));
    assert_eq!(kept(&town, "code"), ["no_such_context"; 3]);
    assert_eq!(kept(&town, "why")[..2], ["its sender has no `#[on_rejected]` method for it", "its sender is gone"]);
}

#[test]
fn a_rejection_goes_after_its_sender_and_the_original_is_kept_if_that_fails() {
    let town = town();
    town.call("/", "post_and_leave", json!({"to": NOWHERE, "text": "bye", "new_owner": B})).unwrap();
    assert_eq!(town.outputs(&x_in(B)), ["bye 0 came back from /house:none"]);
    shift(&town, B, A, true);
    town.call("/", "post_and_leave", json!({"to": NOWHERE, "text": "junk", "new_owner": B})).unwrap();
    assert_eq!(kept(&town, "event"), ["letter"]);
    assert_eq!(kept(&town, "args"), [json!({"text": "junk 0"})]);
}

#[test]
fn at_the_bound_of_its_dead_letters_a_context_can_send_no_more_and_loses_none() {
    let town = town();
    let knock = |from| town.call(from, "knock", json!({"to": NOWHERE, "bytes": 4 << 20}));
    for _ in 0..4 {
        knock(A).unwrap();
    }
    let declined = knock(A).unwrap_err();
    assert!(declined.code == "handler_failed" && declined.message.contains("DEAD_LETTER_BYTES"), "{declined}");
    knock(B).unwrap();
    assert_eq!(kept(&town, "sender"), [A, A, A, A, B]);
}

#[test]
fn a_player_who_fills_a_shared_contexts_dead_letters_stops_only_his_own_sends() {
    let town = town();
    let scribble = |player, to, bytes: usize| town.call_as(player, A, "scribble", json!({"to": to, "bytes": bytes}));
    for _ in 0..4 {
        scribble("mallory", NOWHERE, 4 << 20).unwrap();
    }
    assert!(scribble("mallory", B, 1).unwrap_err().message.contains("DEAD_LETTER_BYTES"));
    scribble("bob", NOWHERE, 1).unwrap();
    scribble("bob", B, 2).unwrap();
    assert_eq!(town.outputs(B), ["xx"]);

    // Nobody gets a second 16 MiB.
    scribble("eve", NOWHERE, 64 << 10).unwrap();
    scribble("eve", NOWHERE, 1).unwrap_err();
    assert_eq!(town.dead_letters().len(), 6);
}

#[test]
fn long_rejections_of_one_players_follow_ups_stop_nobody_elses() {
    let town = town();
    // Their messages come to 350 MB, or to 287 MB as far as they are listed.
    town.call_as("mallory", A, "pester", json!({"to": B, "times": 70_000})).unwrap();
    town.call_as("bob", A, "scribble", json!({"to": B, "bytes": 2})).unwrap();
    assert_eq!(town.outputs(B), ["xx"]);
    let letters = town.dead_letters();
    assert_eq!(letters.len(), 70_000);
    // Both cuts would fall within a character.
    assert_eq!(letters[0]["message"], "€".repeat(4096 / 3));
    assert_eq!(letters[69_999]["message"], "€".repeat(128 / 3));
    assert!(letters.iter().all(|it| it["code"] == "given" && it["message"].as_str().unwrap().starts_with("€€€")));
}

#[test]
fn a_context_with_too_many_bytes_on_their_way_can_send_no_more() {
    let town = town();
    // The last round would have 192 MiB on its way.
    town.call(A, "spread", json!({"rumour": "x".repeat(12 << 20), "rounds": 4})).unwrap();
    let messages = kept(&town, "message");
    assert!(messages.iter().any(|why| why.to_string().contains("PENDING_FOLLOW_UP_BYTES")), "{messages:?}");
}

/// The cells are written out as the first release stored them.
#[test]
fn an_old_backups_follow_ups_are_delivered_and_one_that_is_unreadable_is_kept() {
    let cell = |key: &[u8], value: &[u8]| [&[key.len() as u8], key, &[value.len() as u8], value, &[1]].concat();
    let outbox =
        |seq: u64| [&[0x15], &loom_units::stable_hash(B.as_bytes()).to_be_bytes()[..], &seq.to_be_bytes()].concat();
    let note = |text: u8| [&b"\x08/house:b\x04note\x01\x08\x81\xa4text\xa1"[..], &[text]].concat();
    let pending = [cell(&outbox(1), &note(b'1')), cell(&outbox(2), b"\xff"), cell(&outbox(3), &note(b'3'))].concat();
    let part = |context: &str, cells: Vec<u8>| Part {
        context: context.parse().unwrap(),
        exists: true,
        sleeps: context == A,
        cells: [cell(&[0, 1], &[]), cells].concat().into(),
    };
    let parts = vec![part(A, [pending, cell(&[0x16], &[3])].concat()), part(B, Vec::new())];
    let parts = loom_upgrade::BackupUpgrade::new(3, START_MS).unwrap().convert(parts).unwrap().concat();

    let mut world = Standalone::new(loom::application::<Town>(), START_MS);
    let operator = Caller::new("", Role::Operator);
    let import =
        Import { stamp: Stamp { clock: 9, shard: 1 }, at: None, stopped_at: None, parts, restore: Default::default() };
    let import = Payload::from_value(Encoding::Binary, &import);
    for (event, args) in [(IMPORT, import), (WAKE, Payload::from_value(Encoding::Binary, &[A]))] {
        let outcome = world.call(&operator, &"/".parse().unwrap(), event, args.unwrap());
        assert!(matches!(outcome, Outcome::Ok(..)), "{outcome:?}");
    }
    world.advance(std::time::Duration::from_secs(1));
    let notes = world.outputs(&B.parse().unwrap(), 1);
    assert_eq!(Vec::from_iter(notes.iter().map(|output| output.data.to_json().unwrap())), ["1", "3"]);
    assert_eq!(Vec::from_iter(world.dead_letters().iter().map(|letter| letter.id.to_string())), ["/house:a@2"]);
}
