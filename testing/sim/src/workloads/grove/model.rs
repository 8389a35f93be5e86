//! What the grove's events should do, on a plain tree in memory and one at a time.

use std::collections::BTreeMap;

use loom_protocol::Path;

use super::{GroveEvent, Step, mix};

/// The values that an event read, or the code of its rejection.
pub(super) type Verdict = Result<Vec<u64>, &'static str>;

const PANIC: &str = "handler_failed";

#[derive(Clone, Default)]
pub(super) struct Branch {
    digest: u64,
    tally: i64,
    ballast: usize,
    timers: Vec<u64>,
    pub(super) branches: BTreeMap<String, Branch>,
}

/// Something that an event did, which shows elsewhere than in its reply.
#[derive(Clone, Debug)]
pub(super) enum Deed {
    Stirred(Path),
    ReadDigest(Path),
    Emitted(Path, u64),
    /// The branch at the first path was deleted, or went to the second.
    Left(Path, Option<Path>),
    Sent {
        from: Path,
        to: u64,
        id: u64,
    },
    Armed(u64),
    /// Its branch was deleted, before or after it rang.
    Disarmed(u64),
}

pub(super) fn child_path(owner: &Path, name: &str) -> Path {
    owner.child("branch", name).expect("programs have well-formed names")
}

impl Branch {
    /// Runs an event on the root. A rejected one changes nothing, and leaves no deeds.
    pub(super) fn apply(&mut self, event: &GroveEvent, deeds: &mut Vec<Deed>) -> Verdict {
        self.atomically(deeds, |root, deeds| match event {
            GroveEvent::Plant(branch, _) => {
                root.branches.entry(branch.clone()).or_default();
                Ok(Vec::new())
            }
            GroveEvent::Run(at, steps) => root.find(at).ok_or("no_such_context")?.run(at, steps, deeds),
            GroveEvent::Survey(at) => Ok(root.find(at).ok_or("no_such_context")?.survey(at, deeds)),
            GroveEvent::Transplant { from, branch, to } => {
                let moved = root.find(from).and_then(|from| from.branches.remove(branch)).ok_or("missing")?;
                moved.leave(&child_path(from, branch), Some(child_path(to, branch)), deeds);
                root.find(to).ok_or("missing")?.adopt(branch, moved).map(|()| Vec::new())
            }
            GroveEvent::Letters(_) => Ok(Vec::new()),
            GroveEvent::Nonsense(..) => Err("a refusal, with no stamp"),
        })
    }

    pub(super) fn find(&mut self, path: &Path) -> Option<&mut Self> {
        path.segments().try_fold(self, |owner, (_, name)| owner.branches.get_mut(name))
    }

    pub(super) fn size(&self) -> usize {
        1 + self.branches.values().map(Self::size).sum::<usize>()
    }

    fn atomically(
        &mut self,
        deeds: &mut Vec<Deed>,
        body: impl FnOnce(&mut Self, &mut Vec<Deed>) -> Verdict,
    ) -> Verdict {
        let (before, done) = (self.clone(), deeds.len());
        body(self, deeds).inspect_err(|_| {
            *self = before;
            deeds.truncate(done);
        })
    }

    fn run(&mut self, at: &Path, steps: &[Step], deeds: &mut Vec<Deed>) -> Verdict {
        let mut seen = Vec::new();
        for step in steps {
            if let Step::Mix(id) | Step::Emit(id) | Step::Send(id, _) = *step {
                self.digest = mix(self.digest, id);
                deeds.push(Deed::Stirred(at.clone()));
            }
            match step {
                Step::Mix(_) => {}
                Step::Emit(id) | Step::Announce(id) => deeds.push(Deed::Emitted(at.clone(), *id)),
                &Step::Send(id, to) => deeds.push(Deed::Sent { from: at.clone(), to, id }),
                Step::Digest => {
                    seen.push(self.digest);
                    deeds.push(Deed::ReadDigest(at.clone()));
                }
                Step::Add(amount) => self.tally += amount,
                Step::Tally => seen.push(self.tally as u64),
                Step::Fail => return Err("failed"),
                Step::Panic => return Err(PANIC),
                Step::Ballast(bytes) | Step::Noise(bytes) => self.ballast = *bytes,
                Step::Create(name) => seen.push(self.adopt(name, Self::default()).is_ok().into()),
                Step::Delete(name) => {
                    seen.push(self.branches.contains_key(name).into());
                    if let Some(gone) = self.branches.remove(name) {
                        gone.leave(&child_path(at, name), None, deeds);
                        gone.disarm(deeds);
                    }
                }
                Step::Call(name, steps) => seen.extend(self.call(at, name, steps, deeds)?),
                Step::Try(name, steps) => seen.extend(swallow(self.call(at, name, steps, deeds))?),
                Step::Each(steps) => {
                    for name in self.branches.keys().cloned().collect::<Vec<_>>() {
                        seen.extend(swallow(self.call(at, &name, steps, deeds))?);
                    }
                }
                Step::Sink(name, beneath) => {
                    let moved = self.branches.remove(name).ok_or("missing")?;
                    moved.leave(&child_path(at, name), Some(child_path(&child_path(at, beneath), name)), deeds);
                    self.branches.get_mut(beneath).ok_or("missing")?.adopt(name, moved)?;
                }
                Step::Raise(name, beneath) => {
                    let moved = self.branches.get_mut(beneath).and_then(|owner| owner.branches.remove(name));
                    let moved = moved.ok_or("missing")?;
                    moved.leave(&child_path(&child_path(at, beneath), name), Some(child_path(at, name)), deeds);
                    self.adopt(name, moved)?;
                }
                Step::Arm(id, _) => {
                    self.timers.push(*id);
                    deeds.push(Deed::Armed(*id));
                }
            }
        }
        Ok(seen)
    }

    fn call(&mut self, at: &Path, name: &str, steps: &[Step], deeds: &mut Vec<Deed>) -> Verdict {
        let child = self.branches.get_mut(name).ok_or("missing")?;
        child.atomically(deeds, |child, deeds| child.run(&child_path(at, name), steps, deeds))
    }

    fn adopt(&mut self, name: &str, branch: Self) -> Result<(), &'static str> {
        if self.branches.contains_key(name) {
            return Err("taken");
        }
        self.branches.insert(name.to_owned(), branch);
        Ok(())
    }

    fn leave(&self, at: &Path, to: Option<Path>, deeds: &mut Vec<Deed>) {
        for (name, branch) in &self.branches {
            branch.leave(&child_path(at, name), to.as_ref().map(|to| child_path(to, name)), deeds);
        }
        deeds.push(Deed::Left(at.clone(), to));
    }

    fn disarm(self, deeds: &mut Vec<Deed>) {
        deeds.extend(self.timers.into_iter().map(Deed::Disarmed));
        self.branches.into_values().for_each(|branch| branch.disarm(deeds));
    }

    fn survey(&self, at: &Path, deeds: &mut Vec<Deed>) -> Vec<u64> {
        let mut seen = if at.is_root() {
            Vec::new()
        } else {
            vec![self.digest, self.tally as u64, self.ballast as u64, self.branches.len() as u64]
        };
        deeds.push(Deed::ReadDigest(at.clone()));
        for (name, branch) in &self.branches {
            seen.extend(branch.survey(&child_path(at, name), deeds));
        }
        seen
    }
}

fn swallow(verdict: Verdict) -> Verdict {
    verdict.or_else(|code| if code == PANIC { Err(code) } else { Ok(Vec::new()) })
}
