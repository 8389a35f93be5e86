//! An auction house, to show timers and follow-up events.
//!
//! Bidders and lots don't own each other, so neither can call the other. They send follow-ups, and the coins travel
//! with them: a bid takes its coins along, and they come back if the bid is refused or beaten. A timer closes the lot.

use std::time::Duration;

use loom::prelude::*;

/// What every new member is given.
const WELCOME_COINS: i64 = 1_000;
/// A lot stays open at least this long after a bid, so that nobody wins by bidding last.
const LAST_CALL: Duration = Duration::from_secs(10);

#[loom::refusal]
enum Refusal {
    /// You have only {coins} coins.
    NotEnoughCoins { coins: i64 },
    /// A bid must be above {highest}.
    TooLow { highest: u32 },
    /// The lot is closed.
    Closed,
}

#[loom::context(subscribe = true)]
struct House {
    members: Children<Member>,
    lots: Children<Lot>,
    /// The numbers of the newest lots are those of these entries.
    catalogue: Recent<(), 20>,
    opened: Outputs<Address<Lot>>,
}

#[loom::context(owner = House, subscribe = caller.is_target())]
struct Member {
    coins: Counter,
    notices: Outputs<Notice>,
}

#[loom::context(owner = House, subscribe = true)]
struct Lot {
    listing: Value<Listing>,
    changes: Outputs<Listing>,
}

#[loom::data]
struct Notice {
    coins: i64,
    text: String,
}

#[loom::data]
#[derive(Default)]
struct Listing {
    title: Text<80>,
    seller: Option<Address<Member>>,
    leader: Option<Address<Member>>,
    highest: u32,
    closes_ms: u64,
    closed: bool,
}

#[loom::events]
impl House {
    /// Makes sure that a member exists, and returns its coins.
    #[event(allow = caller.is(&name))]
    fn join(&self, name: Name) -> i64 {
        if let Some(member) = self.members.create(&name) {
            member.receive(WELCOME_COINS, "Welcome!");
        }
        self.members.get_or_create(&name).coins()
    }

    /// Puts something up for auction.
    #[event(allow = caller.is(&seller))]
    fn sell(&self, cx: &Cx<Self>, seller: Name, title: Text<80>, seconds: Bounded<1, 86_400>) -> Address<Lot> {
        let number = Name::from(self.catalogue.push(()));
        let lasts = Duration::from_secs(seconds.get().unsigned_abs());
        self.lots.get_or_create(&number).open(cx.address().child(&seller), title, lasts);
        let lot = cx.address().child(&number);
        self.opened.emit(lot.clone());
        lot
    }

    /// Lists the newest lots.
    #[event(read_only, allow = true)]
    fn lots(&self, cx: &Cx<Self>) -> Vec<Address<Lot>> {
        self.catalogue.entries().into_iter().map(|(number, ())| cx.address().child(&number.into())).collect()
    }
}

#[loom::events]
impl Member {
    /// Bids on a lot. The coins are gone until the bid is refused or beaten.
    #[event(allow = caller.is_target())]
    fn bid(&self, cx: &Cx<Self>, lot: Address<Lot>, amount: u32) -> Result<(), Refusal> {
        if self.coins() < amount.into() {
            return Err(Refusal::NotEnoughCoins { coins: self.coins() });
        }
        self.receive(-i64::from(amount), &format!("You bid {amount}."));
        cx.send(&lot).offer(cx.address(), amount);
        Ok(())
    }

    #[on_rejected(Lot::offer)]
    fn refund(&self, undelivered: &Undelivered, amount: u32) {
        self.receive(amount.into(), &undelivered.rejection().message);
    }

    #[internal]
    fn receive(&self, coins: i64, why: &str) {
        self.coins.add(coins);
        self.notices.emit(Notice { coins: self.coins(), text: why.to_owned() });
    }

    #[internal]
    fn coins(&self) -> i64 {
        self.coins.get()
    }
}

#[loom::events]
impl Lot {
    #[event(read_only, allow = true)]
    fn view(&self) -> Listing {
        self.listing.get()
    }

    #[internal]
    fn open(&self, cx: &Cx<Self>, seller: Address<Member>, title: Text<80>, lasts: Duration) {
        self.stay_open(cx, Listing { title, seller: Some(seller), ..Listing::default() }, lasts);
    }

    #[internal]
    fn offer(&self, cx: &Cx<Self>, bidder: Address<Member>, amount: u32) -> Result<(), Refusal> {
        let listing = self.view();
        if listing.closed {
            return Err(Refusal::Closed);
        }
        if amount <= listing.highest {
            return Err(Refusal::TooLow { highest: listing.highest });
        }
        if let Some(beaten) = &listing.leader {
            cx.send(beaten).receive(listing.highest.into(), &format!("You were outbid for {}.", listing.title));
        }
        self.stay_open(cx, Listing { leader: Some(bidder), highest: amount, ..listing }, LAST_CALL);
        Ok(())
    }

    #[internal]
    fn close(&self, cx: &Cx) {
        let listing = self.view();
        if let (Some(seller), Some(winner)) = (&listing.seller, &listing.leader) {
            cx.send(seller).receive(listing.highest.into(), &format!("You sold {}.", listing.title));
            cx.send(winner).receive(0, &format!("You won {}!", listing.title));
        }
        self.publish(Listing { closed: true, ..listing });
    }

    fn stay_open(&self, cx: &Cx<Self>, listing: Listing, at_least: Duration) {
        let closes_ms = listing.closes_ms.max(cx.now_ms() + at_least.as_millis() as u64);
        // Setting a timer again replaces it, so the lot closes once.
        cx.timer("close").at(closes_ms).close();
        self.publish(Listing { closes_ms, ..listing });
    }

    fn publish(&self, listing: Listing) {
        self.changes.emit(listing.clone());
        self.listing.set(listing);
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<House>()
}

#[cfg(test)]
mod tests {
    use loom::testing::{Sandbox, json};

    use super::*;

    #[test]
    fn the_highest_bid_wins_and_every_other_coin_comes_back() {
        let house = Sandbox::<House>::new();
        for name in ["ada", "bob", "cy"] {
            house.call("/", "join", json!({ "name": name })).unwrap();
        }
        let coins = || ["ada", "bob", "cy"].map(|name| house.at::<Member>(&format!("/member:{name}")).coins());
        let lot = house.call("/", "sell", json!({"seller": "ada", "title": "a lamp", "seconds": 60})).unwrap();
        let bid = |name: &str, amount: u32| {
            house.call_as(name, &format!("/member:{name}"), "bid", json!({"lot": lot, "amount": amount})).unwrap()
        };

        bid("bob", 100);
        bid("cy", 90);
        assert_eq!(coins(), [1000, 900, 1000]);
        assert_eq!(house.outputs("/member:cy").last().unwrap()["text"], "A bid must be above 100.");

        house.advance(Duration::from_secs(55));
        bid("cy", 150);
        house.advance(Duration::from_secs(9));
        assert_eq!(coins(), [1000, 1000, 850], "the late bid kept the lot open");

        house.advance(Duration::from_secs(1));
        bid("bob", 500);
        assert_eq!(coins(), [1150, 1000, 850]);
    }
}
