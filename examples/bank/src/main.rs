//! A bank, to show what ownership buys: a transfer between any two accounts is one atomic event, on whichever machines
//! they live, and the books balance at every moment.

use loom::prelude::*;

type Cents = i64;

#[loom::refusal]
enum Refusal {
    /// That name is taken.
    Exists,
    /// There is no account {account}.
    NoSuchAccount { account: String },
    /// The account is {short} cents short.
    InsufficientFunds { short: Cents },
    /// The account is frozen.
    Frozen,
}

#[loom::context]
struct Bank {
    branches: Children<Branch>,
}

#[loom::context(owner = Bank, placement = Apart)]
struct Branch {
    accounts: Children<Account>,
}

/// An account is named after its holder.
#[loom::context(owner = Branch)]
struct Account {
    balance: Value<Cents>,
    frozen: Value<bool>,
    statement: Recent<Line, 100>,
}

#[loom::data]
struct Line {
    at_ms: u64,
    amount: Cents,
    memo: String,
}

#[loom::data]
struct Statement {
    balance: Cents,
    lines: Vec<Line>,
}

#[loom::events]
impl Bank {
    #[event]
    fn open_branch(&self, branch: Name) -> Result<(), Refusal> {
        self.branches.create(&branch).map(drop).ok_or(Refusal::Exists)
    }

    /// Moves money. It is the bank's event, since only the bank owns both accounts. But it needs none of the bank's
    /// own state, so it runs at the payer's account, and the bank is no bottleneck.
    #[event(home = from, allow = caller.is(from.name()))]
    fn transfer(cx: &Cx<Self>, from: Address<Account>, to: Address<Account>, cents: u32) -> Result<(), Refusal> {
        let open = |at: &Address<Account>| cx.owned(at).ok_or(Refusal::NoSuchAccount { account: at.to_string() });
        open(&from)?.book(-Cents::from(cents), &format!("to {to}"))?;
        // If this fails, the debit above never happened.
        open(&to)?.book(cents.into(), &format!("from {from}"))
    }

    /// Sums every account, as of one moment.
    #[event(read_only)]
    fn total(&self) -> Cents {
        self.branches.at_once(|branch| branch.total()).into_iter().sum()
    }
}

#[loom::events]
impl Branch {
    #[event]
    fn open_account(&self, holder: Name, deposit: u32) -> Result<(), Refusal> {
        self.accounts.create(&holder).ok_or(Refusal::Exists)?.book(deposit.into(), "opening deposit")
    }

    #[event(read_only)]
    fn total(&self) -> Cents {
        self.accounts.at_once(|account| account.balance()).into_iter().sum()
    }
}

#[loom::events]
impl Account {
    #[event(read_only, allow = caller.is_target())]
    fn statement(&self) -> Statement {
        let lines = self.statement.entries().into_iter().map(|(_, line)| line).collect();
        Statement { balance: self.balance(), lines }
    }

    #[event]
    fn freeze(&self, frozen: bool) {
        self.frozen.set(frozen);
    }

    #[internal]
    fn balance(&self) -> Cents {
        self.balance.get()
    }

    #[internal]
    fn book(&self, cx: &Cx, amount: Cents, memo: &str) -> Result<(), Refusal> {
        if self.frozen.get() {
            return Err(Refusal::Frozen);
        }
        let balance = self.balance() + amount;
        if balance < 0 {
            return Err(Refusal::InsufficientFunds { short: -balance });
        }
        self.balance.set(balance);
        self.statement.push(Line { at_ms: cx.now_ms(), amount, memo: memo.to_owned() });
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<Bank>()
}

#[cfg(test)]
mod tests {
    use loom::testing::{Sandbox, json};

    use super::*;

    const ADA: &str = "/branch:north/account:ada";
    const BOB: &str = "/branch:south/account:bob";

    fn bank() -> Sandbox<Bank> {
        let bank = Sandbox::new();
        for (branch, holder) in [("north", "ada"), ("south", "bob")] {
            bank.call("/", "open_branch", json!({ "branch": branch })).unwrap();
            bank.call(&format!("/branch:{branch}"), "open_account", json!({"holder": holder, "deposit": 100})).unwrap();
        }
        bank
    }

    #[test]
    fn only_the_payer_may_transfer_and_only_what_is_there() {
        let bank = bank();
        let transfer = |by, cents| bank.call_as(by, "/", "transfer", json!({"from": ADA, "to": BOB, "cents": cents}));
        assert_eq!(transfer("bob", 30).unwrap_err().code, "forbidden");
        transfer("ada", 30).unwrap();
        assert_eq!(transfer("ada", 75).unwrap_err().message, "The account is 5 cents short.");
        assert_eq!(bank.at::<Account>(BOB).balance(), 130);
        assert_eq!(bank.root().total(), 200);
    }

    #[test]
    fn a_credit_that_fails_undoes_the_debit() {
        let bank = bank();
        bank.at::<Account>(BOB).freeze(true);
        assert_eq!(bank.root().transfer(ADA.parse().unwrap(), BOB.parse().unwrap(), 30), Err(Refusal::Frozen));
        let statement = bank.at::<Account>(ADA).statement();
        assert_eq!((statement.balance, statement.lines.len()), (100, 1));
    }
}
