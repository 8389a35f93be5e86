//! Accounts with unique names, which come, change region and go, while regions write to them by name.

use loom::prelude::*;

/// Why the realm says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such region or account.
    Missing,
    /// That name is taken.
    Taken,
}

/// What one account has received, oldest first.
#[loom::data]
pub struct Inbox {
    /// The account's name.
    pub name: Name,
    /// The ids of the letters.
    pub letters: Vec<u64>,
}

/// All that one region knows.
#[loom::data]
pub struct Annals {
    /// Of the accounts that it owns.
    pub open: Vec<Inbox>,
    /// Of the accounts that were closed here.
    pub closed: Vec<Inbox>,
    /// The ids of the letters that it has sent, oldest first, each with the name on it.
    pub sent: Vec<(Name, u64)>,
    /// Those that came back.
    pub returned: Vec<(Name, u64)>,
}

/// The root.
#[loom::context]
pub struct Realm {
    regions: Children<Region>,
}

/// Owns accounts, and sends letters.
#[loom::context(owner = Realm, placement = Apart)]
pub struct Region {
    accounts: Children<Account>,
    closed: Value<Vec<Inbox>>,
    sent: Value<Vec<(Name, u64)>>,
    returned: Value<Vec<(Name, u64)>>,
}

/// Receives letters.
#[loom::context(owner = Region, unique, findable = caller.is_target())]
pub struct Account {
    letters: Value<Vec<u64>>,
}

#[loom::events]
impl Realm {
    /// Creates a region.
    #[event]
    pub fn found(&self, region: Name) {
        self.regions.create(&region);
    }

    /// Deletes a region, with its accounts.
    #[event]
    pub fn raze(&self, region: Name) {
        self.regions.delete(&region);
    }

    /// Creates an account, unless one has that name in any region.
    #[event(home = region, allow = caller.is(&name))]
    pub fn sign_up(cx: &Cx<Self>, region: Address<Region>, name: Name) -> Result<(), Refusal> {
        cx.create_unique(&region.child::<Account>(&name)).map(drop).ok_or(Refusal::Taken)
    }

    /// Takes an account to another region.
    #[event(home = from)]
    pub fn emigrate(cx: &Cx<Self>, name: Name, from: Address<Region>, to: Address<Region>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.leave(&name, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.arrive(parcel)
    }

    /// The same, though it says that the account is bound for the region `told`.
    #[event(home = from)]
    pub fn stray(
        cx: &Cx<Self>,
        name: Name,
        from: Address<Region>,
        told: Address<Region>,
        to: Address<Region>,
    ) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.leave(&name, &told)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.arrive(parcel)
    }

    /// Reads every region's annals.
    #[event(read_only)]
    pub fn annals(&self) -> Vec<Annals> {
        self.regions.at_once(|region| region.annals())
    }
}

#[loom::events]
impl Region {
    /// Deletes an account, and keeps its inbox.
    #[event]
    pub fn close(&self, name: Name) -> Result<(), Refusal> {
        let inbox = self.accounts.get(&name).ok_or(Refusal::Missing)?.inbox();
        self.closed.update(|closed| closed.push(inbox));
        self.accounts.delete(&name);
        Ok(())
    }

    /// Sends `count` letters, whose ids start at `first`.
    #[event]
    pub fn write(&self, cx: &Cx, to: Name, first: u64, count: u64) {
        for id in first..first + count {
            self.sent.update(|sent| sent.push((to.clone(), id)));
            cx.send_named::<Account>(&to).receive(id);
        }
    }

    #[on_rejected(Account::receive)]
    fn take_back(&self, undelivered: &Undelivered, id: u64) {
        let name = undelivered.name().parse().expect("a context's name is a name");
        self.returned.update(|returned| returned.push((name, id)));
    }

    #[internal]
    fn leave(&self, name: &Name, to: &Address<Self>) -> Result<Parcel<Account>, Refusal> {
        self.accounts.detach(name, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn arrive(&self, account: Parcel<Account>) -> Result<(), Refusal> {
        self.accounts.attach(account).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn annals(&self) -> Annals {
        let open = self.accounts.at_once(|account| account.inbox());
        Annals { open, closed: self.closed.get(), sent: self.sent.get(), returned: self.returned.get() }
    }
}

#[loom::events]
impl Account {
    /// Reads the inbox.
    #[event(read_only, allow = caller.is_target())]
    pub fn inbox(&self, cx: &Cx<Self>) -> Inbox {
        Inbox { name: cx.address().name().parse().expect("a context's name is a name"), letters: self.letters.get() }
    }

    #[internal]
    fn receive(&self, id: u64) {
        self.letters.update(|letters| letters.push(id));
    }
}

/// The path of the context that lists the account with this name.
pub fn bucket_of(name: &str) -> String {
    format!("/loom.names:{}", loom_units::stable_hash(format!("account:{name}").as_bytes()) % 256)
}
