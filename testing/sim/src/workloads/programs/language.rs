//! The programs that events carry.
//!
//! A program has one register. Each instruction that learns something mixes it in, and writes, branches and arguments
//! take their values from it. So one wrong answer anywhere shows in the event's result, or in the state that it leaves.

use loom::Name;

/// A context beneath the one that runs the program, as the names on the way down.
pub(super) type Descent = Vec<Name>;

/// One instruction.
#[loom::data]
pub enum Op {
    /// Reads the value.
    Get,
    /// Sets the value to the register.
    Set,
    /// Adds to the counter without reading it.
    Add(i64),
    /// Reads the counter.
    Sum,
    /// Sets an entry of the map to the register, and reads what was there.
    Insert(u32),
    /// Reads an entry of the map.
    Lookup(u32),
    /// Removes an entry of the map.
    Remove(u32),
    /// Reads the whole map.
    Entries,
    /// Reads the whole map, and clears it.
    TakeEntries,
    /// Draws a random number.
    Random,
    /// Reads the event's time and its caller.
    Facts,
    /// Emits the register.
    Emit,
    /// Returns an error, if the method can.
    Fail,
    /// Panics, with the register in the message.
    Panic,

    /// Lists the children.
    Names,
    /// Creates a child.
    Create(Name),
    /// Deletes a child and all that it owns.
    Delete(Name),
    /// Asks `cx.owned` whether a context exists.
    Probe(Descent),
    /// Asks `cx.owned` about one name after another beneath a context, until one is free.
    FirstFree(Descent),
    /// Has one context give a child to another. Either may be this one.
    Give {
        /// The owner so far.
        from: Descent,
        /// The child.
        name: Name,
        /// The new owner.
        to: Descent,
    },
    /// Keeps a reference for [`Target::Kept`], whatever becomes of its context.
    Keep(Target),
    /// Runs a program at a context, if that exists.
    Call(Target, Method, Vec<Op>),
    /// Runs a program at every child at once.
    Each(Method, Vec<Op>),
    /// Runs programs here, as the items of `cx.at_once`. They share the register.
    AtOnce(Vec<Vec<Op>>),

    /// Runs a program so many times.
    Repeat(u32, Vec<Op>),
    /// Runs a program at most so many times, until the register is a multiple of four.
    Until(u32, Vec<Op>),
    /// Runs a program if the register is odd.
    IfOdd(Vec<Op>),

    /// Sends a program to any context, as a follow-up.
    Send(Descent, Vec<Op>),
    /// Sets a timer to run a program.
    Arm {
        /// The timer's name.
        timer: Name,
        /// How soon.
        wait_ms: u64,
        /// Whether it repeats.
        repeats: bool,
        /// The program.
        ops: Vec<Op>,
    },
    /// Cancels a timer.
    Cancel(Name),

    /// Sets a field of so many bytes.
    Store(usize),
    /// Calls a context with an argument of so many bytes, and has it return so many.
    Exchange(Target, usize, usize),
    /// Uses a key of so many bytes.
    LongKey(usize),
    /// Creates a chain of so many contexts with long names, and deletes it again.
    Dig(u32),
}

/// How a program gets a reference.
#[loom::data]
pub enum Target {
    /// With `Children::get`.
    Child(Name),
    /// With `Children::get_or_create`.
    Ensured(Name),
    /// With `cx.owned`.
    Owned(Descent),
    /// From the last [`Op::Keep`].
    Kept,
}

/// Which method runs a called program, and what the caller makes of its answer.
#[loom::data]
#[derive(Copy)]
pub enum Method {
    /// It returns nothing.
    Silent,
    /// It returns nothing, and gets the caller's register as an argument.
    Told,
    /// It returns its register.
    Valued,
    /// The same, and gets the caller's register as an argument.
    Chained,
    /// It returns `Some(())` or `None`.
    Optional,
    /// It is a read-only event.
    Reading,
    /// It may return an error, after which the caller goes on.
    Handled,
    /// It may return an error, which the caller passes on.
    Checked,
    /// It returns nothing or an error, which the caller passes on.
    Confirmed,
}
