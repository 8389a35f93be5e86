//! Events with flat arguments and plain types, which take the engine's quick ways. `checks/transactions/model_of_plain_types.py` has its model.

use std::collections::BTreeMap;
use std::time::Duration;

use loom::prelude::*;

#[loom::refusal]
enum Refusal {
    Failed,
}

#[loom::data]
enum Sort {
    Plain,
    Sharp(u32),
    Magic { level: i8, word: String },
}

#[loom::data]
struct Item {
    id: u64,
    power: i64,
    owner: Option<Name>,
    sort: Sort,
    at: (i16, u8),
    weight: f64,
}

#[loom::data]
#[derive(Default)]
struct Bag {
    items: Vec<Item>,
    counts: BTreeMap<Name, u32>,
    marks: BTreeMap<i64, bool>,
    note: String,
}

/// A program is flat. The `length` steps after a call are the callee's.
#[loom::data]
enum Op {
    Set { which: u8, value: i64 },
    Read(u8),
    Bump { which: u8, by: i64 },
    Reset(u8),
    Add { which: u8, by: i64 },
    Sum(u8),
    TakeSum(u8),
    Put { key: Name, value: i64 },
    Get(Name),
    Grow { key: Name, by: i64 },
    Remove(Name),
    Entries,
    Len,
    Clear,
    Fill { from: u32, count: u32, value: i64 },
    Number { key: i64, value: i64 },
    Numbers { from: i64, most: u32 },
    Push(i64),
    Latest,
    Score { key: Name, value: i64 },
    Rank(Name),
    Emit(i64),
    Create(Name),
    Delete(Name),
    Names,
    Child { name: Name, length: u32 },
    Tell { name: Name, length: u32 },
    Each { length: u32 },
    Post { top: Name, id: u64, length: u32 },
    Alarm { id: u64, ms: u64, length: u32 },
    Fail,
    Panic,
}

#[loom::context]
struct World {
    nodes: Children<Node>,
}

#[loom::context(owner = [World, Self])]
struct Node {
    #[visible]
    nodes: Children<Node>,
    #[visible]
    v0: Value<i64>,
    #[visible]
    v1: Value<i64>,
    #[visible]
    v2: Value<i64>,
    #[visible]
    v3: Value<i64>,
    #[visible]
    v4: Value<i64>,
    #[visible]
    v5: Value<i64>,
    #[visible]
    v6: Value<i64>,
    #[visible]
    v7: Value<i64>,
    #[visible]
    c0: Counter,
    #[visible]
    c1: Counter,
    #[visible]
    gold: Map<Name, i64>,
    #[visible]
    numbers: Map<i64, i64>,
    #[visible]
    bags: Map<String, Bag>,
    #[visible]
    latest: Recent<i64, 5>,
    #[visible]
    board: Ranked<Name, i64>,
    news: Outputs<(u64, Vec<i64>)>,
}

const MISSING: i64 = -7;

fn fold(numbers: impl IntoIterator<Item = i64>) -> i64 {
    numbers.into_iter().fold(0, |sum: i64, it| sum.wrapping_mul(31).wrapping_add(it))
}

fn of_text(text: &str) -> i64 {
    fold(text.bytes().map(i64::from))
}

#[loom::events]
impl World {
    #[event]
    fn plant(&self, name: Name) {
        self.nodes.get_or_create(&name);
    }

    #[event(home = from, allow = true)]
    fn pay(
        cx: &Cx<Self>,
        from: Address<Node>,
        to: Address<Node>,
        item: Name,
        count: u32,
    ) -> Result<(i64, i64), Refusal> {
        let left = cx.owned(&from).ok_or(Refusal::Failed)?.spend(&item, count)?;
        Ok((left, cx.owned(&to).ok_or(Refusal::Failed)?.earn(item, count)))
    }

    #[event(home = from, allow = true)]
    fn travel(cx: &Cx<Self>, from: Address<Node>, name: Name, to: Address<Node>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Failed)?.leave(&name, &to).ok_or(Refusal::Failed)?;
        cx.owned(&to).ok_or(Refusal::Failed)?.arrive(parcel)
    }
}

impl Node {
    fn value(&self, which: u8) -> &Value<i64> {
        let Self { v0, v1, v2, v3, v4, v5, v6, v7, .. } = self;
        [v0, v1, v2, v3, v4, v5, v6, v7][usize::from(which)]
    }

    fn counter(&self, which: u8) -> &Counter {
        if which == 0 { &self.c0 } else { &self.c1 }
    }

    fn interpret(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<i64>, Refusal> {
        let (mut out, mut ops) = (Vec::new(), ops.into_iter());
        let inner = |result: Option<Result<Vec<i64>, Refusal>>| result.map_or(vec![-2], |it| it.unwrap_or(vec![-3]));
        while let Some(op) = ops.next() {
            let mut next = |length: u32| Vec::from_iter(ops.by_ref().take(length as usize));
            match op {
                Op::Set { which, value } => self.value(which).set(value),
                Op::Read(which) => out.push(self.value(which).get()),
                Op::Bump { which, by } => self.value(which).update(|it| *it = it.wrapping_add(by)),
                Op::Reset(which) => out.push(self.value(which).take()),
                Op::Add { which, by } => self.counter(which).add(by),
                Op::Sum(which) => out.push(self.counter(which).get()),
                Op::TakeSum(which) => out.push(self.counter(which).take()),
                Op::Put { key, value } => out.push(self.gold.insert(&key, value).unwrap_or(MISSING)),
                Op::Get(key) => out.push(self.gold.get(&key).unwrap_or(MISSING)),
                Op::Grow { key, by } => self.gold.update(&key, |it| *it = it.wrapping_add(by)),
                Op::Remove(key) => out.push(self.gold.remove(&key).unwrap_or(MISSING)),
                Op::Entries => out.push(fold(self.gold.entries().into_iter().flat_map(|(k, v)| [of_text(&k), v]))),
                Op::Len => out.push(self.gold.len() as i64),
                Op::Clear => self.gold.clear(),
                Op::Fill { from, count, value } => {
                    (from..from + count).for_each(|n| _ = self.gold.insert(&Name::from(u64::from(n)), value));
                }
                Op::Number { key, value } => out.push(self.numbers.insert(&key, value).unwrap_or(MISSING)),
                Op::Numbers { from, most } => {
                    out.push(fold(self.numbers.range(from..).take(most as usize).flat_map(|(k, v)| [k, v])));
                }
                Op::Push(value) => out.push(self.latest.push(value) as i64),
                Op::Latest => out.push(fold(self.latest.entries().into_iter().flat_map(|(n, v)| [n as i64, v]))),
                Op::Score { key, value } => out.push(self.board.insert(&key, value).unwrap_or(MISSING)),
                Op::Rank(key) => out.push(self.board.rank(&key).map_or(MISSING, |it| it as i64)),
                Op::Emit(value) => self.news.emit((0, vec![value])),
                Op::Create(name) => out.push(self.nodes.create(&name).is_some().into()),
                Op::Delete(name) => out.push(self.nodes.delete(&name).into()),
                Op::Names => out.push(fold(self.nodes.names().iter().map(|it| of_text(it)))),
                Op::Child { name, length } => {
                    let ops = next(length);
                    out.extend(inner(self.nodes.get(&name).map(|child| child.step(ops))));
                }
                Op::Tell { name, length } => {
                    let ops = next(length);
                    self.nodes.get(&name).into_iter().for_each(|child| child.tell(ops.clone()));
                }
                Op::Each { length } => {
                    let ops = next(length);
                    out.extend(self.nodes.at_once(|child| inner(Some(child.step(ops.clone())))).concat());
                }
                Op::Post { top, id, length } => {
                    let to: Address<Node> = format!("/node:{top}").parse().expect("it is an address");
                    cx.send(&to).deliver(id, next(length));
                }
                Op::Alarm { id, ms, length } => {
                    cx.timer(&id.to_string()).after(Duration::from_millis(ms)).deliver(id, next(length));
                }
                Op::Fail => return Err(Refusal::Failed),
                Op::Panic => std::panic::resume_unwind(Box::new("as asked")),
            }
        }
        Ok(out)
    }
}

#[loom::events]
impl Node {
    #[event(allow = true)]
    fn run(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<i64>, Refusal> {
        self.interpret(cx, ops)
    }

    #[event(read_only, allow = true)]
    fn look(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<i64>, Refusal> {
        self.interpret(cx, ops)
    }

    #[query(allow = true)]
    fn peek(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<i64>, Refusal> {
        self.interpret(cx, ops)
    }

    #[event(allow = true)]
    fn earn(&self, item: Name, count: u32) -> i64 {
        self.c0.add(1);
        self.gold.update(&item, |it| {
            *it = it.wrapping_add(count.into());
            *it
        })
    }

    #[event(allow = true)]
    fn spend(&self, item: &Name, count: u32) -> Result<i64, Refusal> {
        let left = self.gold.get(item).unwrap_or(0).wrapping_sub(count.into());
        self.gold.insert(item, left);
        if left % 5 == 0 { Err(Refusal::Failed) } else { Ok(left) }
    }

    #[event(allow = count != 4_000_000_001)]
    fn give(&self, from: Name, to: Name, item: Name, count: u32) -> Result<(i64, i64, u64), Refusal> {
        let left = self.nodes.get(&from).ok_or(Refusal::Failed)?.spend(&item, count)?;
        let got = self.nodes.get(&to).ok_or(Refusal::Failed)?.earn(item, count);
        self.news.emit((0, vec![left, got]));
        Ok((left, got, self.latest.push(got)))
    }

    #[query(allow = true)]
    fn balance(&self, item: Name) -> Option<i64> {
        self.gold.get(&item)
    }

    #[event(allow = true)]
    fn store(&self, key: String, bag: Option<Bag>) -> Option<Bag> {
        match bag {
            Some(bag) => self.bags.insert(&key, bag),
            None => self.bags.remove(&key),
        }
    }

    #[query(allow = true)]
    fn bags(&self) -> Vec<(String, Bag)> {
        self.bags.entries()
    }

    /// A follow-up or a timer tells of its result in an output, which has its stamp.
    #[internal]
    fn deliver(&self, cx: &Cx<Self>, id: u64, ops: Vec<Op>) {
        self.news.emit((id, self.interpret(cx, ops).unwrap_or(vec![-3])));
    }

    #[internal]
    fn step(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<i64>, Refusal> {
        self.interpret(cx, ops)
    }

    /// An error ends it, and undoes nothing.
    #[internal]
    fn tell(&self, cx: &Cx<Self>, ops: Vec<Op>) {
        let _ = self.interpret(cx, ops);
    }

    #[internal]
    fn leave(&self, name: &Name, to: &Address<Node>) -> Option<Parcel<Node>> {
        self.nodes.detach(name, to)
    }

    #[internal]
    fn arrive(&self, parcel: Parcel<Node>) -> Result<(), Refusal> {
        self.nodes.attach(parcel).map(drop).map_err(|_| Refusal::Failed)
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
