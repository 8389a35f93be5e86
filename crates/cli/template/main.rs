//! A chat server. A context is a struct, an event is a method, and `/room:lobby` is a room's path.

use loom::prelude::*;

#[loom::context]
struct World {
    rooms: Children<Room>,
}

#[loom::context(owner = World, subscribe = true)]
struct Room {
    history: Recent<Message, 50>,
    said: Outputs<Message>,
}

#[loom::data]
struct Message {
    name: Name,
    text: Text<280>,
}

#[loom::refusal]
enum Refusal {
    /// There is a room of that name already.
    Exists,
}

#[loom::events]
impl World {
    /// Creates a room.
    #[event]
    fn open(&self, room: Name) -> Result<(), Refusal> {
        self.rooms.create(&room).ok_or(Refusal::Exists)?;
        Ok(())
    }
}

#[loom::events]
impl Room {
    /// Speaks to the room, and returns the message's number.
    #[event(allow = caller.is(&name))]
    fn say(&self, name: Name, text: Text<280>) -> u64 {
        let message = Message { name, text };
        self.said.emit(message.clone());
        self.history.push(message)
    }

    /// Returns the last messages, with their numbers.
    #[event(read_only, allow = true)]
    fn history(&self) -> Vec<(u64, Message)> {
        self.history.entries()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}

#[test]
fn a_room_hears_what_is_said() {
    use loom::testing::{Sandbox, json};

    let world = Sandbox::<World>::new();
    world.call("/", "open", json!({"room": "lobby"})).unwrap();

    let hello = json!({"name": "ada", "text": "hello"});
    assert_eq!(world.call("/room:lobby", "say", hello.clone()), Ok(json!(1)));
    assert_eq!(world.outputs("/room:lobby"), [hello]);
}
