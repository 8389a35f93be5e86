//! An application with cheap and dear events of every origin, and ways to grow large.

use std::time::Duration;

use loom::prelude::*;

#[loom::context]
pub(crate) struct Arcade {
    booths: Children<Booth>,
}

#[loom::context(owner = Arcade)]
pub(crate) struct Booth {
    coins: Counter,
    prizes: Map<u32, u32>,
    winners: Recent<u32, 1200>,
}

#[loom::refusal]
enum Refusal {
    /// The coin is bent.
    Bent,
}

#[loom::events]
impl Arcade {
    #[event]
    fn open(&self, booth: Name) {
        self.booths.create(&booth);
    }
}

#[loom::events]
impl Booth {
    #[event]
    fn pay(&self, coins: i64) -> Result<(), Refusal> {
        self.coins.add(coins);
        if coins > 0 { Ok(()) } else { Err(Refusal::Bent) }
    }

    #[query]
    fn takings(&self) -> i64 {
        self.coins.get()
    }

    /// Has `spin` run by a timer, for so long each time.
    #[event]
    fn switch_on(&self, cx: &Cx<Self>, every_ms: u64, for_ms: u64) {
        cx.timer("motor").every(Duration::from_millis(every_ms)).spin(for_ms);
    }

    #[event]
    fn spin(&self, ms: u64) {
        std::thread::sleep(Duration::from_millis(ms));
    }

    #[event]
    fn stock(&self, prizes: u32) {
        for prize in 0..prizes {
            self.prizes.insert(&prize, prize);
            self.winners.push(prize);
        }
    }

    #[event]
    fn book(&self, cx: &Cx<Self>, from: u64, to: u64) {
        (from..to).for_each(|ticket| cx.timer(&Name::from(ticket)).after(Duration::from_secs(86_400)).pay(1));
    }

    #[event]
    fn cancel(&self, cx: &Cx<Self>, ticket: Name) {
        cx.timer(&ticket).cancel();
    }
}
