//! The grove's handlers. A branch runs whatever steps its client sends, so random programs reach all of the API.

use std::time::Duration;

use loom::prelude::*;

use super::{Letter, Step, mix, noise};

/// Owns the top branches and the postboxes, which are never deleted.
#[loom::context]
pub(super) struct Root {
    branches: Children<Branch>,
    postboxes: Children<Postbox>,
}

/// Owns others of its kind, to any depth.
#[loom::context(owner = [Root, Self])]
pub(super) struct Branch {
    /// Depends on all that was mixed into it, and on the order.
    digest: Value<u64>,
    tally: Counter,
    ballast: Value<String>,
    /// The repeating timers that have rung once.
    rung: Map<u64, bool>,
    branches: Children<Branch>,
    outputs: Outputs<u64>,
}

/// Lists the follow-ups that reach it.
#[loom::context(owner = Root)]
pub(super) struct Postbox {
    letters: Value<Vec<Letter>>,
}

/// Why a program ends early.
#[loom::refusal]
pub(super) enum Refusal {
    /// It was told to fail.
    Failed,
    /// There is no such branch.
    Missing,
    /// That name is taken.
    Taken,
}

fn name(text: &str) -> Name {
    text.parse().expect("programs have well-formed names")
}

fn postbox(number: u64) -> Address<Postbox> {
    Address::<Root>::root().child(&number.into())
}

#[loom::events]
impl Root {
    #[event]
    fn plant(&self, branch: Name, postbox: Name) {
        self.branches.create(&branch);
        self.postboxes.create(&postbox);
    }

    /// Gives one of `from`'s branches to `to`, anywhere in the grove.
    #[event(home = from)]
    fn transplant(cx: &Cx<Self>, from: Address<Branch>, branch: Name, to: Address<Branch>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.give_up(branch, to.clone())?;
        cx.owned(&to).ok_or(Refusal::Missing)?.adopt(parcel)
    }

    #[event(read_only)]
    fn survey(&self) -> Vec<u64> {
        self.branches.at_once(|branch| branch.survey()).concat()
    }
}

#[loom::events]
impl Branch {
    /// Returns every value that the steps read.
    #[event]
    fn run(&self, cx: &Cx<Self>, steps: Vec<Step>) -> Result<Vec<u64>, Refusal> {
        let mut seen = Vec::new();
        let child = |branch: &str| self.branches.get(branch).ok_or(Refusal::Missing);
        let stir = |id: u64| self.digest.set(mix(self.digest.get(), id));
        for step in steps {
            match step {
                Step::Mix(id) => stir(id),
                Step::Digest => seen.push(self.digest.get()),
                Step::Add(amount) => self.tally.add(amount),
                Step::Tally => seen.push(self.tally.get() as u64),
                Step::Fail => return Err(Refusal::Failed),
                // A real panic would also print itself.
                Step::Panic => std::panic::resume_unwind(Box::new("it was told to")),
                Step::Ballast(bytes) => self.ballast.set("x".repeat(bytes)),
                Step::Noise(bytes) => self.ballast.set(noise(bytes)),
                Step::Create(branch) => seen.push(self.branches.create(&name(&branch)).is_some().into()),
                Step::Delete(branch) => seen.push(self.branches.delete(&branch).into()),
                Step::Call(branch, steps) => seen.extend(child(&branch)?.run(steps)?),
                Step::Try(branch, steps) => {
                    seen.extend(child(&branch).and_then(|child| child.run(steps)).unwrap_or_default())
                }
                Step::Each(steps) => {
                    seen.extend(self.branches.at_once(|child| child.run(steps.clone()).unwrap_or_default()).concat())
                }
                Step::Sink(branch, beneath) => {
                    let parcel = self.give_up(name(&branch), cx.address().child(&name(&beneath)))?;
                    child(&beneath)?.adopt(parcel)?;
                }
                Step::Raise(branch, beneath) => self.adopt(child(&beneath)?.give_up(name(&branch), cx.address())?)?,
                Step::Emit(id) => {
                    stir(id);
                    self.outputs.emit(id);
                }
                Step::Announce(id) => self.outputs.emit(id),
                Step::Send(id, to) => {
                    stir(id);
                    cx.send(&postbox(to)).receive(Letter::Sent(id));
                }
                Step::Arm(id, wait_ms) => {
                    let (name, wait) = (id.to_string(), Duration::from_millis(wait_ms));
                    if id % 2 == 1 { cx.timer(&name).every(wait) } else { cx.timer(&name).after(wait) }.ring(id);
                }
            }
        }
        Ok(seen)
    }

    #[event(read_only)]
    fn survey(&self) -> Vec<u64> {
        let beneath = self.branches.at_once(|branch| branch.survey());
        let own =
            vec![self.digest.get(), self.tally.get() as u64, self.ballast.get().len() as u64, beneath.len() as u64];
        [own, beneath.concat()].concat()
    }

    #[internal]
    fn give_up(&self, branch: Name, to: Address<Branch>) -> Result<Parcel<Branch>, Refusal> {
        self.branches.detach(&branch, &to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn adopt(&self, parcel: Parcel<Branch>) -> Result<(), Refusal> {
        self.branches.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn ring(&self, cx: &Cx<Self>, id: u64) {
        if id % 2 == 1 && self.rung.insert(&id, true).is_some() {
            self.rung.remove(&id);
            cx.timer(&id.to_string()).cancel();
        }
        cx.send(&postbox(0)).receive(Letter::Rang(id));
    }
}

#[loom::events]
impl Postbox {
    /// Also passes each letter that a step sent on to the first postbox, which refuses it.
    #[internal]
    fn receive(&self, cx: &Cx, letter: Letter) {
        if let Letter::Sent(id) = letter {
            cx.send(&postbox(0)).refuse(id);
        }
        self.letters.update(|letters| letters.push(letter));
    }

    #[internal]
    fn refuse(&self, id: u64) -> Result<(), Refusal> {
        self.letters.update(|letters| letters.push(Letter::Returned(id)));
        Err(Refusal::Failed)
    }

    #[on_rejected(Postbox::refuse)]
    fn take_back(&self, id: u64) {
        self.letters.update(|letters| letters.push(Letter::Returned(id)));
    }

    #[event(read_only)]
    fn letters(&self) -> Vec<Letter> {
        self.letters.get()
    }
}
