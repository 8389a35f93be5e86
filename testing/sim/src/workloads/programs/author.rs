//! Draws programs.
//!
//! It does not know the tree. There are so few names that most of them are in use, and instructions often meet at the
//! same context. Each author leaves out some kinds of instruction, since a mix of everything would mostly fail early.

use loom::Name;
use loom_engine::limits;
use loom_protocol::Path;
use loom_units::Random;

use super::language::{Descent, Method, Op, Target};
use super::{NAMES, ProgramEvent, node_path};
use crate::dice::Dice;

const METHODS: [Method; 9] = {
    use Method::*;
    [Silent, Told, Valued, Chained, Optional, Reading, Handled, Checked, Confirmed]
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Topic {
    Reads,
    Writes,
    Chance,
    Errors,
    Panics,
    Tree,
    Searches,
    Owners,
    StaleReferences,
    Calls,
    AtOnce,
    Loops,
    Later,
}

pub(super) struct Author {
    /// A topic that is here twice is twice as likely.
    topics: Vec<Topic>,
    methods: Vec<Method>,
    names: &'static [&'static str],
    random: Random,
}

/// What a program may contain.
#[derive(Clone, Copy)]
struct Room {
    /// How many more programs may be nested in it.
    depth: u32,
    may_write: bool,
}

impl Author {
    /// Without `later`, it writes neither timers nor follow-ups.
    pub(super) fn new(mut random: Random, later: bool) -> Self {
        use Topic::*;
        let mut topics = vec![Reads, Reads, Writes, Writes, Calls, Calls, Calls];
        for topic in [Chance, Errors, Tree, Searches, Owners, StaleReferences, Calls, AtOnce, Loops] {
            topics.extend(std::iter::repeat_n(topic, random.pick(&[0, 1, 1, 3])));
        }
        if random.one_in(4) {
            topics.push(Panics);
        }
        if later && random.one_in(2) {
            topics.push(Later);
        }
        let methods = (0..random.pick(&[2, 5, 20])).map(|_| random.pick(&METHODS)).collect();
        Self { topics, methods, names: &NAMES[..random.pick(&[2, 2, 3])], random }
    }

    /// The events that make a tree three deep.
    pub(super) fn set_up(&self) -> Vec<ProgramEvent> {
        let mut events = Vec::new();
        for name in self.all_names() {
            let create: Vec<_> = self.all_names().map(Op::Create).collect();
            let ops = [create.clone(), vec![Op::Each(Method::Valued, create)]].concat();
            events.extend([ProgramEvent::Plant(name.clone()), ProgramEvent::Run(node_path(&[name]), ops)]);
        }
        events
    }

    pub(super) fn all_names(&self) -> impl Iterator<Item = Name> + use<> {
        self.names.iter().map(|name| name.parse().expect("these are names"))
    }

    pub(super) fn context(&mut self) -> Path {
        node_path(&self.descent(&[1, 1, 1, 2, 2, 3, 4]))
    }

    pub(super) fn event(&mut self) -> ProgramEvent {
        let at = node_path(&self.descent(&[1, 1, 1, 1, 2, 2, 3]));
        let room = Room { depth: self.random.pick(&[2, 3, 4]), may_write: true };
        match self.random.below(20) {
            0 => ProgramEvent::Survey,
            1..4 => {
                let may_write = self.random.one_in(5);
                ProgramEvent::Read(at, self.program(Room { may_write, ..room }))
            }
            4..7 => {
                let room = Room { depth: room.depth - 1, ..room };
                let calls = (0..=self.random.below(3)).map(|_| (self.context(), self.method(), self.program(room)));
                ProgramEvent::Relay(at, calls.collect())
            }
            _ => ProgramEvent::Run(at, self.program(room)),
        }
    }

    /// An event that makes up to so many calls, one after another.
    pub(super) fn chain(&mut self, most: u32) -> ProgramEvent {
        let length = most / 2 + self.random.below(u64::from(most / 2)) as u32;
        let work = self.random.pick(&[&[Op::Add(1)][..], &[Op::Random, Op::Get, Op::Set], &[Op::Sum]]).to_vec();
        let call = Op::Call(Target::Ensured(self.name()), self.method(), work);
        // Other events may change what it has read here, and with that the arguments of all its calls.
        let mut ops = vec![self.random.pick(&[Op::Random, Op::Get]), Op::Repeat(length, vec![call])];
        if self.random.one_in(2) {
            ops = vec![Op::Call(Target::Ensured(self.name()), self.method(), ops)];
        }
        ProgramEvent::Run(node_path(&[self.name()]), ops)
    }

    /// An event that comes near a limit or passes it, in one context or only in several together.
    pub(super) fn excess(&mut self) -> ProgramEvent {
        let parts = 1 + self.random.index(3);
        let percent = self.random.pick(&[30, 90, 110]);
        let share = |limit: usize| limit / 100 * percent / parts;
        let load = match self.random.below(8) {
            0 => Op::Repeat(share(limits::EVENT_STEPS as usize) as u32, vec![Op::Sum]),
            1 | 2 => Op::Store(share(limits::EVENT_BYTES)),
            3 => Op::Exchange(Target::Ensured(self.name()), share(limits::CALL_BYTES), 0),
            4 => Op::Exchange(Target::Ensured(self.name()), 0, share(limits::CALL_BYTES)),
            5 => Op::LongKey(limits::KEY_BYTES + self.random.index(2)),
            6 => Op::Dig(8 + self.random.below(4) as u32),
            _ => {
                let call = Op::Call(Target::Ensured(self.name()), self.method(), vec![Op::Add(1)]);
                Op::Repeat(share(limits::CALLS_IN_SEQUENCE as usize) as u32, vec![call])
            }
        };
        let (mut ops, mut items) = (Vec::new(), Vec::new());
        for _ in 0..parts {
            let mut part = vec![load.clone()];
            for _ in 0..self.random.below(3) {
                if self.random.one_in(5) {
                    part.push(Op::Fail);
                }
                part = vec![Op::Call(Target::Ensured(self.name()), self.method(), part)];
            }
            if self.random.one_in(3) { items.push(part) } else { ops.extend(part) }
        }
        ops.push(Op::AtOnce(items));
        ops.extend(self.program(Room { depth: 0, may_write: true }));
        ProgramEvent::Run(node_path(&[self.name()]), ops)
    }

    fn name(&mut self) -> Name {
        self.random.pick(self.names).parse().expect("these are names")
    }

    fn descent(&mut self, lengths: &[usize]) -> Descent {
        (0..self.random.pick(lengths)).map(|_| self.name()).collect()
    }

    fn method(&mut self) -> Method {
        self.random.pick(&self.methods)
    }

    fn target(&mut self, room: Room) -> Target {
        match self.random.below(10) {
            0..3 if room.may_write => Target::Ensured(self.name()),
            0..7 => Target::Child(self.name()),
            _ => Target::Owned(self.descent(&[1, 2, 2, 3])),
        }
    }

    fn program(&mut self, room: Room) -> Vec<Op> {
        let mut ops = Vec::new();
        for _ in 0..=self.random.below(4) {
            self.write(room, &mut ops);
        }
        ops
    }

    /// Adds an instruction, or a few that belong together.
    fn write(&mut self, room: Room, ops: &mut Vec<Op>) {
        let (key, choice) = (self.random.below(3) as u32, self.random.below(12));
        let inner = Room { depth: room.depth.saturating_sub(1), ..room };
        let topic = match self.random.pick(&self.topics) {
            Topic::Calls | Topic::AtOnce | Topic::Loops | Topic::StaleReferences | Topic::Later if room.depth == 0 => {
                self.random.pick(&[Topic::Reads, Topic::Writes])
            }
            topic => topic,
        };
        let op = match topic {
            Topic::Writes | Topic::Tree | Topic::Owners | Topic::StaleReferences | Topic::Later if !room.may_write => {
                Op::Get
            }
            Topic::Reads => self.random.pick(&[Op::Get, Op::Get, Op::Sum, Op::Sum, Op::Lookup(key), Op::Entries]),
            Topic::Writes => match choice {
                0..3 => Op::Set,
                3..6 => Op::Add(self.random.below(200) as i64 - 99),
                6..8 => Op::Insert(key),
                8 => self.random.pick(&[Op::Remove(key), Op::TakeEntries]),
                _ => Op::Emit,
            },
            Topic::Chance if choice == 0 => Op::Facts,
            Topic::Chance => Op::Random,
            Topic::Errors if choice < 4 => Op::Fail,
            Topic::Errors => Op::IfOdd(vec![Op::Fail]),
            Topic::Panics if choice < 3 => Op::Panic,
            Topic::Panics => Op::IfOdd(vec![Op::Get, Op::IfOdd(vec![Op::Panic])]),
            Topic::Tree => match choice {
                0..2 => Op::Names,
                2..8 => Op::Create(self.name()),
                _ => Op::Delete(self.name()),
            },
            Topic::Searches if choice < 4 => Op::FirstFree(self.descent(&[0, 1, 2])),
            Topic::Searches => Op::Probe(self.descent(&[1, 2, 3])),
            Topic::Owners => {
                Op::Give { from: self.descent(&[0, 1, 1, 2]), name: self.name(), to: self.descent(&[0, 1, 1, 2]) }
            }
            Topic::StaleReferences => {
                ops.push(Op::Keep(self.target(room)));
                for _ in 0..self.random.below(3) {
                    let (name, to) = (self.name(), self.descent(&[1]));
                    let give = Op::Give { from: Vec::new(), name: name.clone(), to };
                    ops.push(self.random.pick(&[Op::Delete(name.clone()), Op::Create(name), give]));
                }
                Op::Call(Target::Kept, self.method(), self.program(inner))
            }
            Topic::Calls => Op::Call(self.target(room), self.method(), self.program(inner)),
            Topic::AtOnce if choice < 5 => Op::Each(self.method(), self.program(inner)),
            Topic::AtOnce => Op::AtOnce((0..2 + self.random.below(2)).map(|_| self.program(inner)).collect()),
            Topic::Loops => match choice {
                0..5 => Op::Repeat(2 + self.random.below(2) as u32, self.program(inner)),
                5..8 => Op::Until(5, self.program(inner)),
                _ => Op::IfOdd(self.program(inner)),
            },
            Topic::Later => match choice {
                0..6 => Op::Send(self.descent(&[1, 2, 3]), self.program(inner)),
                6..11 => {
                    let wait_ms = self.random.pick(&[0, 100, 100, 700, 5000]);
                    let repeats = wait_ms > 100 && self.random.one_in(3);
                    Op::Arm { timer: self.name(), wait_ms, repeats, ops: self.program(inner) }
                }
                _ => Op::Cancel(self.name()),
            },
        };
        ops.push(op);
    }
}
