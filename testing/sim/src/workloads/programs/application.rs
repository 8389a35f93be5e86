//! The interpreter: an application like any other, whose handlers do what their arguments say.

use std::time::Duration;

use loom::prelude::*;
use loom_units::{Random, stable_hash};

use super::NAMES;
use super::language::{Method, Op, Target};

/// Owns the top nodes, which are never deleted.
#[loom::context]
pub(super) struct Root {
    nodes: Children<Node>,
}

/// Owns others of its kind, to any depth.
#[loom::context(owner = [Root, Self])]
pub(super) struct Node {
    value: Value<u64>,
    counter: Counter,
    map: Map<String, u64>,
    ballast: Value<String>,
    nodes: Children<Node>,
    outputs: Outputs<u64>,
}

/// Why a program ends early.
#[loom::refusal]
pub(super) enum Refusal {
    /// It was told to fail, with {register} in its register.
    Failed { register: u64 },
    /// There is no such node.
    Missing,
    /// That name is taken.
    Taken,
}

/// Kept short, for people who read traces.
fn mix(register: u64, value: u64) -> u64 {
    Random(Random(register).next_u64() ^ value).next_u64() >> 40
}

fn hash(text: impl AsRef<str>) -> u64 {
    stable_hash(text.as_ref().as_bytes())
}

fn descend(from: Address<Node>, names: &[Name]) -> Address<Node> {
    names.iter().fold(from, |owner, name| owner.child(name))
}

/// Every event's result starts with these, which tell apart the runs that different leaders made of it.
fn facts<C>(cx: &Cx<C>) -> Vec<u64> {
    vec![cx.now_ms(), cx.random() >> 16]
}

/// Runs `ops` at `node`, and returns what the caller learns from it.
fn call(node: &Ref<Node>, method: Method, ops: &[Op], register: u64) -> Result<u64, Refusal> {
    let ops = ops.to_vec();
    Ok(match method {
        Method::Silent | Method::Told => {
            node.act(ops, if matches!(method, Method::Told) { register } else { 0 });
            0
        }
        Method::Valued => node.compute(ops, 0),
        Method::Chained => node.compute(ops, register),
        Method::Optional => node.decide(ops).is_some().into(),
        Method::Reading => node.read(ops)?.into_iter().fold(0, mix),
        Method::Handled => node.attempt(ops).unwrap_or_else(|refusal| match refusal {
            Refusal::Failed { register } => register,
            Refusal::Missing => 1,
            Refusal::Taken => 2,
        }),
        Method::Checked => node.attempt(ops)?,
        Method::Confirmed => node.confirm(ops).map(|()| 0)?,
    })
}

#[loom::events]
impl Root {
    #[event]
    fn plant(&self, cx: &Cx, name: Name) -> Vec<u64> {
        self.nodes.create(&name);
        facts(cx)
    }

    /// Runs programs anywhere in the tree, from the shard of `home`.
    #[event(home = home)]
    fn relay(
        cx: &Cx<Self>,
        home: Address<Node>,
        calls: Vec<(Address<Node>, Method, Vec<Op>)>,
    ) -> Result<Vec<u64>, Refusal> {
        let mut seen = facts(cx);
        seen.push(cx.owned(&home).is_some().into());
        for (address, method, ops) in calls {
            if let Some(node) = cx.owned(&address) {
                seen.push(call(&node, method, &ops, seen[seen.len() - 1])?);
            }
        }
        Ok(seen)
    }

    #[event(read_only)]
    fn survey(&self, cx: &Cx) -> Vec<u64> {
        [facts(cx), self.nodes.at_once(|node| node.describe()).concat()].concat()
    }
}

#[loom::events]
impl Node {
    #[event]
    fn run(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<u64>, Refusal> {
        Ok([facts(cx), vec![self.attempt(cx, ops)?]].concat())
    }

    #[event(read_only)]
    fn read(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<Vec<u64>, Refusal> {
        self.run(cx, ops)
    }

    #[internal]
    fn act(&self, cx: &Cx<Self>, ops: Vec<Op>, register: u64) {
        self.compute(cx, ops, register);
    }

    /// It can't return an error, so what it did before a failure stands.
    #[internal]
    fn compute(&self, cx: &Cx<Self>, ops: Vec<Op>, register: u64) -> u64 {
        let mut machine = Machine { node: self, cx, register, kept: None };
        let failed = machine.run(&ops).is_err();
        mix(machine.register, failed.into())
    }

    #[internal]
    fn decide(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Option<()> {
        self.compute(cx, ops, 0).is_multiple_of(2).then_some(())
    }

    #[internal]
    fn attempt(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<u64, Refusal> {
        let mut machine = Machine { node: self, cx, register: 0, kept: None };
        machine.run(&ops)?;
        Ok(machine.register)
    }

    #[internal]
    fn confirm(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<(), Refusal> {
        self.attempt(cx, ops).map(drop)
    }

    /// A follow-up or a timer. Nobody gets its answer, so it emits that.
    #[internal]
    fn later(&self, cx: &Cx<Self>, ops: Vec<Op>) -> Result<(), Refusal> {
        self.outputs.emit(self.attempt(cx, ops)?);
        Ok(())
    }

    #[on_rejected]
    fn note_rejection(&self, undelivered: &Undelivered) {
        self.outputs.emit(mix(hash(&undelivered.rejection().code), hash(&undelivered.rejection().message)));
    }

    #[internal]
    fn give_up(&self, name: Name, to: Address<Node>) -> Result<Parcel<Node>, Refusal> {
        self.nodes.detach(&name, &to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn adopt(&self, parcel: Parcel<Node>) -> Result<(), Refusal> {
        self.nodes.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn exchange(&self, given: String, wanted: usize) -> String {
        self.counter.add(given.len() as i64);
        "x".repeat(wanted)
    }

    /// All the state of a subtree.
    #[internal]
    fn describe(&self, cx: &Cx<Self>) -> Vec<u64> {
        let map = self.map.entries().into_iter().fold(0, |digest, (key, value)| mix(digest, hash(key) ^ value));
        let ballast = self.ballast.get().len() as u64;
        let own = vec![mix(0, hash(cx.address().path())), self.value.get(), self.counter.get() as u64, map, ballast];
        [own, self.nodes.at_once(|node| node.describe()).concat()].concat()
    }
}

/// One method's run of a program.
struct Machine<'a> {
    node: &'a Node,
    cx: &'a Cx<Node>,
    register: u64,
    kept: Option<Ref<Node>>,
}

impl Machine<'_> {
    fn run(&mut self, ops: &[Op]) -> Result<(), Refusal> {
        for op in ops {
            self.step(op)?;
        }
        Ok(())
    }

    fn learn(&mut self, value: impl Into<u64>) {
        self.register = mix(self.register, value.into());
    }

    fn learn_entries(&mut self, entries: Vec<(String, u64)>) {
        for (key, value) in entries {
            self.learn(hash(key) ^ value);
        }
    }

    fn owned(&self, names: &[Name]) -> Option<Ref<Node>> {
        self.cx.owned(&descend(self.cx.address(), names))
    }

    fn find(&self, target: &Target) -> Option<Ref<Node>> {
        match target {
            Target::Child(name) => self.node.nodes.get(name),
            Target::Ensured(name) => Some(self.node.nodes.get_or_create(name)),
            Target::Owned(names) => self.owned(names),
            Target::Kept => self.kept.clone(),
        }
    }

    fn step(&mut self, op: &Op) -> Result<(), Refusal> {
        let Self { node, cx, register, .. } = *self;
        match op {
            Op::Get => self.learn(node.value.get()),
            Op::Set => node.value.set(register),
            Op::Add(amount) => node.counter.add(*amount),
            Op::Sum => self.learn(node.counter.get() as u64),
            Op::Insert(key) => self.learn(node.map.insert(&key.to_string(), register).unwrap_or(1)),
            Op::Lookup(key) => self.learn(node.map.get(&key.to_string()).unwrap_or(1)),
            Op::Remove(key) => self.learn(node.map.remove(&key.to_string()).unwrap_or(1)),
            Op::Entries => self.learn_entries(node.map.entries()),
            Op::TakeEntries => self.learn_entries(node.map.take()),
            Op::Random => self.learn(cx.random()),
            Op::Facts => self.learn(cx.now_ms() ^ hash(cx.caller().subject)),
            Op::Emit => node.outputs.emit(register),
            Op::Fail => return Err(Refusal::Failed { register }),
            // A real panic would also print itself.
            Op::Panic => std::panic::resume_unwind(Box::new(format!("it was told to, at {register}"))),

            Op::Names => self.learn(node.nodes.names().iter().fold(0, |digest, name| mix(digest, hash(&**name)))),
            Op::Create(name) => self.learn(node.nodes.create(name).is_some()),
            Op::Delete(name) => self.learn(node.nodes.delete(name)),
            Op::Probe(names) => self.learn(self.owned(names).is_some()),
            Op::FirstFree(names) => self.learn(self.first_free(names)),
            Op::Give { from, name, to } => self.give(from, name, to)?,
            Op::Keep(target) => self.kept = self.find(target),
            Op::Call(target, method, ops) => match self.find(target) {
                Some(callee) => self.learn(call(&callee, *method, ops, register)?),
                None => self.learn(false),
            },
            Op::Each(method, ops) => {
                for answer in node.nodes.at_once(|child| call(&child, *method, ops, register)) {
                    self.learn(answer?);
                }
            }
            Op::AtOnce(items) => {
                for answer in cx.at_once(items, |ops| self.run(ops)) {
                    self.learn(answer.is_ok());
                }
            }

            Op::Repeat(times, ops) => {
                for _ in 0..*times {
                    self.run(ops)?;
                }
            }
            Op::Until(most, ops) => {
                for _ in 0..*most {
                    self.run(ops)?;
                    if self.register.is_multiple_of(4) {
                        break;
                    }
                }
            }
            Op::IfOdd(ops) if register % 2 == 1 => self.run(ops)?,
            Op::IfOdd(_) => {}

            Op::Send(names, ops) => {
                if let Some((top, rest)) = names.split_first() {
                    cx.send(&descend(Address::<Root>::root().child(top), rest)).later(ops.clone());
                }
            }
            Op::Arm { timer, wait_ms, repeats, ops } => {
                let (timer, wait) = (cx.timer(timer), Duration::from_millis(*wait_ms));
                if *repeats { timer.every(wait) } else { timer.after(wait) }.later(ops.clone());
            }
            Op::Cancel(timer) => self.learn(cx.timer(timer).cancel()),

            Op::Store(bytes) => node.ballast.set("x".repeat(*bytes)),
            Op::Exchange(target, given, wanted) => {
                let returned = self.find(target).map(|callee| callee.exchange("x".repeat(*given), *wanted));
                self.learn(returned.unwrap_or_default().len() as u64);
            }
            Op::LongKey(bytes) => self.learn(node.map.contains(&"k".repeat(*bytes))),
            Op::Dig(0) => {}
            Op::Dig(depth) => {
                let name: Name = "n".repeat(64).parse().expect("a name may be this long");
                self.learn(node.nodes.get_or_create(&name).compute(vec![Op::Dig(depth - 1)], 0));
                node.nodes.delete(&name);
            }
        }
        Ok(())
    }

    /// It ends only because some name is free.
    fn first_free(&self, owner: &[Name]) -> u64 {
        let owner = descend(self.cx.address(), owner);
        let mut tried = 0;
        loop {
            let known = NAMES.get(tried as usize).and_then(|name| name.parse().ok());
            if self.cx.owned(&owner.child::<Node>(&known.unwrap_or_else(|| Name::from(tried)))).is_none() {
                return tried;
            }
            tried += 1;
        }
    }

    fn give(&self, from: &[Name], name: &Name, to: &[Name]) -> Result<(), Refusal> {
        let new_owner = descend(self.cx.address(), to);
        let parcel = match from {
            [] => self.node.give_up(name.clone(), new_owner)?,
            _ => self.owned(from).ok_or(Refusal::Missing)?.give_up(name.clone(), new_owner)?,
        };
        match to {
            [] => self.node.adopt(parcel),
            _ => self.owned(to).ok_or(Refusal::Missing)?.adopt(parcel),
        }
    }
}
