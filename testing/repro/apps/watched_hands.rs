//! A card table. A spectator follows one player, and sees the hints for that player. Hands are for their holders alone.

use loom::prelude::*;

fn its_player(player: &Name) -> [Group; 1] {
    [Group::named(player)]
}

#[loom::context]
struct Table {
    #[viewers(its_player)]
    seats: Map<Name, Name>,
    #[visible(to = its_player)]
    hints: Map<String, Name>,
    #[visible]
    players: Children<Player>,
}

#[loom::context(owner = Table)]
struct Player {
    #[visible(to = target)]
    hand: Value<String>,
}

#[loom::events]
impl Table {
    #[event(allow = true)]
    fn sit(&self, cx: &Cx, follows: Name) {
        self.seats.insert(&cx.caller_name(), follows);
    }

    #[event]
    fn deal(&self, player: Name, hand: String) {
        self.players.get_or_create(&player).take(hand);
        self.hints.insert(&"your turn".to_owned(), player);
    }
}

#[loom::events]
impl Player {
    #[internal]
    fn take(&self, hand: String) {
        self.hand.set(hand);
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<Table>()
}
