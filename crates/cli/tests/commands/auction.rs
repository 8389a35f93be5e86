//! An application with three levels that can live apart, long values on each, and timers that fail until it is mended.

use std::time::Duration;

use loom::prelude::*;

#[loom::context]
pub(crate) struct Auction {
    halls: Children<Hall>,
}

#[loom::context(owner = Auction)]
pub(crate) struct Hall {
    lots: Children<Lot>,
    numbers: Value<Vec<u32>>,
}

#[loom::context(owner = Hall)]
pub(crate) struct Lot {
    bidders: Children<Bidder>,
    numbers: Value<Vec<u32>>,
    is_mended: Value<bool>,
}

#[loom::context(owner = Lot)]
pub(crate) struct Bidder {
    numbers: Value<Vec<u32>>,
    won: Value<Vec<u32>>,
}

#[loom::refusal]
enum Refusal {
    Missing,
    Taken,
}

fn in_place(numbers: &Value<Vec<u32>>) -> usize {
    numbers.get().into_iter().zip(0..).filter(|(number, place)| number == place).count()
}

#[loom::events]
impl Auction {
    #[event]
    fn build(&self, hall: Name, lot: Name, numbers: u32) {
        self.halls.get_or_create(&hall).build(&lot, numbers);
    }

    #[event(home = from)]
    fn carry(cx: &Cx<Self>, lot: Name, from: Address<Hall>, to: Address<Hall>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.give(&lot, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.take(parcel)
    }
}

#[loom::events]
impl Hall {
    #[internal]
    fn build(&self, lot: &Name, numbers: u32) {
        self.numbers.set((0..numbers).collect());
        self.lots.get_or_create(lot).build(numbers);
    }

    #[internal]
    fn give(&self, lot: &Name, to: &Address<Self>) -> Result<Parcel<Lot>, Refusal> {
        self.lots.detach(lot, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn take(&self, lot: Parcel<Lot>) -> Result<(), Refusal> {
        self.lots.attach(lot).map(drop).map_err(|_| Refusal::Taken)
    }

    #[event(read_only)]
    fn count(&self) -> usize {
        in_place(&self.numbers)
    }
}

#[loom::events]
impl Lot {
    #[internal]
    fn build(&self, numbers: u32) {
        self.numbers.set((0..numbers).collect());
        self.bidders.get_or_create(&loom::name!("ada")).build(numbers);
    }

    #[event]
    fn open(&self, cx: &Cx<Self>, rounds: u32, apart_ms: u64) {
        for round in 0..rounds {
            cx.timer(&round.to_string()).after(Duration::from_millis(apart_ms * u64::from(round))).close(round);
        }
    }

    /// Fails only after it has written at the bidder.
    #[internal]
    fn close(&self, round: u32) {
        self.bidders.get_or_create(&loom::name!("ada")).win(round);
        assert!(self.is_mended.get(), "the hammer is broken");
    }

    #[event]
    fn mend(&self) {
        self.is_mended.set(true);
    }

    #[event(read_only)]
    fn count(&self) -> usize {
        in_place(&self.numbers)
    }
}

#[loom::events]
impl Bidder {
    #[internal]
    fn build(&self, numbers: u32) {
        self.numbers.set((0..numbers).collect());
    }

    #[internal]
    fn win(&self, round: u32) {
        self.won.update(|won| won.push(round));
    }

    #[event(read_only)]
    fn won(&self) -> Vec<u32> {
        let mut won = self.won.get();
        won.sort_unstable();
        won
    }

    #[event(read_only)]
    fn count(&self) -> usize {
        in_place(&self.numbers)
    }
}
