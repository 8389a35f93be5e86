//! An application whose payments can be kept on their way for as long as a test likes.

use loom::prelude::*;

#[loom::refusal]
enum Refusal {
    Taken,
    Unwanted,
}

#[loom::context]
pub(crate) struct Mint {
    regions: Children<Region>,
    motto: Value<String>,
}

#[loom::context(owner = Mint)]
pub(crate) struct Region {
    accounts: Children<Account>,
}

#[loom::context(owner = Region, unique, version = 2)]
pub(crate) struct Account {
    coins: Counter,
    gate: Value<Option<String>>,
    is_proud: Value<bool>,
    bags: Children<Bag>,
}

#[loom::context(owner = Account)]
pub(crate) struct Bag {}

#[loom::events]
impl Mint {
    #[event]
    fn sign_up(&self, cx: &Cx<Self>, region: Name, name: Name) -> Result<(), Refusal> {
        self.regions.get_or_create(&region);
        let account = cx.create_unique(&cx.address().child::<Region>(&region).child::<Account>(&name));
        account.ok_or(Refusal::Taken)?.furnish();
        Ok(())
    }

    #[event]
    fn raze(&self, region: Name) {
        self.regions.delete(&region);
    }

    #[event]
    fn proclaim(&self, motto: String) {
        self.motto.set(motto);
    }
}

#[loom::events]
impl Region {}

#[loom::events]
impl Account {
    #[upgrade]
    fn upgrade(&self, _from: u32) {
        panic!("an account is created with the present version");
    }

    #[internal]
    fn furnish(&self) {
        self.bags.create(&loom::name!("main"));
    }

    #[event]
    fn buy_bag(&self) {
        self.bags.create(&loom::name!("spare"));
    }

    /// Pays one coin by address, and one by name.
    #[event]
    fn pay(&self, cx: &Cx, to: Address<Self>) {
        cx.send(&to).receive();
        self.pay_named(cx, to.name().parse().unwrap());
    }

    #[event]
    fn pay_named(&self, cx: &Cx, to: Name) {
        cx.send_named::<Self>(&to).receive();
    }

    #[internal]
    fn receive(&self, cx: &Cx<Self>) -> Result<(), Refusal> {
        // A gate that is shut can't be read as a number, so the payment is postponed.
        cx.former::<Value<Option<u32>>>("gate").get();
        if self.is_proud.get() {
            return Err(Refusal::Unwanted);
        }
        self.coins.add(1);
        Ok(())
    }

    #[event]
    fn gate(&self, shut: bool) {
        self.gate.set(shut.then(|| "shut".into()));
    }

    #[event]
    fn be_proud(&self) {
        self.is_proud.set(true);
    }

    #[event(read_only)]
    fn coins(&self) -> String {
        format!("has {} coins", self.coins.get())
    }
}

#[loom::events]
impl Bag {}
