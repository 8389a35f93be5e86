//! An application whose towns are deleted and restored in place, so that its files from an earlier version of Loom hold marked work.
//!
//! Those files hold its stored schema too, so don't change what it stores.

use std::time::Duration;

use loom::prelude::*;

use crate::archive::{Latch, is_closed, scan};

/// A record of the feed.
#[loom::data]
pub struct Coinage {
    label: String,
}

impl loom::Fact for Coinage {
    const FEED: &str = "coinage";
    const KEEP: Duration = Duration::from_secs(1_500_000_000);
}

/// The root.
#[loom::context]
pub struct Treasury {
    towns: Children<Town>,
}

/// Pays purses.
#[loom::context(owner = Treasury, placement = Apart)]
pub struct Town {
    purses: Children<Purse>,
    coinage: Feed<Coinage>,
    /// The pages of the tasks that have ended.
    scanned: Value<Vec<u32>>,
}

/// Keeps what it is paid.
#[loom::context(owner = Town, placement = WithOwner)]
pub struct Purse {
    latch: Value<Latch>,
    coins: Map<String, u32>,
}

#[loom::events]
impl Treasury {
    /// Creates a town.
    #[event]
    pub fn found(&self, town: Name) {
        self.towns.get_or_create(&town);
    }

    /// Deletes a town.
    #[event]
    pub fn raze(&self, town: Name) {
        self.towns.delete(&town);
    }
}

#[loom::events]
impl Town {
    /// Creates a purse.
    #[event]
    pub fn open(&self, purse: Name) {
        self.purses.get_or_create(&purse);
    }

    /// Deletes a purse.
    #[event]
    pub fn close(&self, purse: Name) {
        self.purses.delete(&purse);
    }

    /// Sends a coin.
    #[event]
    pub fn pay(&self, cx: &Cx<Self>, purse: Address<Purse>, coin: String) {
        cx.send(&purse).receive(coin);
    }

    /// Pays `near` in an hour. In five seconds it pays `far` twice, records a fact and starts a task.
    #[event]
    pub fn plan(&self, cx: &Cx<Self>, label: String, near: Address<Purse>, far: Address<Purse>) {
        cx.timer("wages").after(Duration::from_secs(3600)).pay_wages(near);
        cx.timer("strike").after(Duration::from_secs(5)).strike(label, far);
        cx.start::<scan>(1);
    }

    /// The pages of the tasks that have ended.
    #[query]
    pub fn scanned(&self) -> Vec<u32> {
        self.scanned.get()
    }

    #[internal]
    fn pay_wages(&self, cx: &Cx<Self>, purse: Address<Purse>) {
        cx.send(&purse).receive("wages".into());
    }

    #[internal]
    fn strike(&self, cx: &Cx<Self>, label: String, far: Address<Purse>) {
        cx.send(&far).receive("let across".into());
        cx.send(&far).receive("held".into());
        self.coinage.push(Coinage { label });
        cx.start::<scan>(2);
    }

    #[on_finished(scan)]
    fn note_scan(&self, page: u32) {
        self.scanned.update(|pages| pages.push(page));
    }
}

#[loom::events]
impl Purse {
    /// From now on, coins for this purse are postponed while the archive is closed.
    #[event]
    pub fn fit_latch(&self) {
        self.latch.set(Latch::FITTED);
    }

    /// How often each coin has come.
    #[query]
    pub fn coins(&self) -> Vec<(String, u32)> {
        self.coins.entries()
    }

    #[internal]
    fn receive(&self, cx: &Cx<Self>, coin: String) {
        if is_closed() {
            // A latch is no text, so this build can't read it.
            cx.former::<Value<String>>("latch").get();
        }
        self.coins.update(&coin, |times| *times += 1);
    }
}
