//! Arenas with fog of war, for the tests of mirrors. Every kind of field and of rule is in some view.

use loom::prelude::*;

/// Why an event changes nothing.
#[loom::refusal]
pub enum Refusal {
    /// There is no such arena or hero.
    Missing,
    /// That name is taken.
    Taken,
}

/// The root.
#[loom::context(kind = "skirmish")]
pub struct Skirmish {
    #[visible]
    arenas: Children<Arena>,
}

#[loom::events]
impl Skirmish {
    /// Opens an arena.
    #[event]
    pub fn open(&self, arena: Name) -> Result<(), Refusal> {
        self.arenas.create(&arena).map(drop).ok_or(Refusal::Taken)
    }

    /// Adds to the score of every arena.
    #[event]
    pub fn bless(&self, points: i64) {
        for arena in self.arenas.names() {
            self.arenas.get(&arena).expect("it is listed").cheer(points);
        }
    }

    /// Takes a hero to another arena.
    #[event]
    pub fn travel(&self, hero: Name, from: Name, to: Name) -> Result<(), Refusal> {
        let (from, destination) = (self.arenas.get(&from).ok_or(Refusal::Missing)?, self.arenas.get(&to));
        let address = format!("/arena:{to}").parse();
        let traveller = from.depart(hero, &address.expect("it is an arena's path"))?;
        destination.ok_or(Refusal::Missing)?.arrive(traveller)
    }
}

/// A piece on the board, which those see who watch its square.
#[loom::data]
pub struct Unit {
    /// Where it stands.
    pub square: u32,
    /// What a test looks for in the bytes that others are sent.
    pub secret: String,
}

/// A line of chat, which one player sees.
#[loom::data]
pub struct Whisper {
    /// For whom it is.
    pub to: Name,
    /// What a test looks for in the bytes that others are sent.
    pub secret: String,
}

/// Where a game is played.
#[loom::context(owner = Skirmish)]
pub struct Arena {
    /// The squares that each player watches.
    #[viewers(|squares: &Vec<u32>| squares.iter().map(Group::of).collect::<Vec<_>>())]
    seats: Map<Name, Vec<u32>>,
    #[visible(to = |unit: &Unit| [Group::of(unit.square)])]
    units: Map<u32, Unit>,
    #[visible(to = |line: &Whisper| [Group::named(&line.to)])]
    chat: Recent<Whisper, 3>,
    #[visible]
    score: Counter,
    #[visible]
    heroes: Children<Hero>,
    /// No mirror is sent this.
    plans: Value<String>,
}

#[loom::events]
impl Arena {
    /// Lets a player watch these squares.
    #[event]
    pub fn seat(&self, player: Name, squares: Vec<u32>) {
        self.seats.insert(&player, squares);
    }

    /// Ends a player's right to watch.
    #[event]
    pub fn kick(&self, player: Name) {
        self.seats.remove(&player);
    }

    /// Puts a unit on a square.
    #[event]
    pub fn place(&self, unit: u32, square: u32, secret: String) {
        self.plans.set(format!("{secret}-plan"));
        self.units.insert(&unit, Unit { square, secret });
    }

    /// Takes a unit off the board.
    #[event]
    pub fn raze(&self, unit: u32) {
        self.units.remove(&unit);
    }

    /// Empties the board and the chat.
    #[event]
    pub fn wipe(&self) {
        self.units.take();
        self.chat.take();
    }

    /// Speaks to one player.
    #[event]
    pub fn whisper(&self, to: Name, secret: String) {
        self.chat.push(Whisper { to, secret });
    }

    /// Does nothing, for any player.
    #[event(allow = true)]
    pub fn knock(&self) {}

    /// Adds to the score.
    #[event]
    pub fn cheer(&self, points: i64) {
        self.score.add(points);
    }

    /// Creates a hero, with three gems.
    #[event]
    pub fn summon(&self, hero: Name) -> Result<(), Refusal> {
        self.heroes.create(&hero).map(|hero| hero.earn(3)).ok_or(Refusal::Taken)
    }

    /// Deletes a hero.
    #[event]
    pub fn dismiss(&self, hero: Name) -> Result<(), Refusal> {
        if self.heroes.delete(&hero) { Ok(()) } else { Err(Refusal::Missing) }
    }

    /// Takes gems from one hero to another.
    #[event]
    pub fn give(&self, from: Name, to: Name, gems: i64) -> Result<(), Refusal> {
        self.heroes.get(&from).ok_or(Refusal::Missing)?.earn(-gems);
        self.heroes.get(&to).ok_or(Refusal::Missing)?.earn(gems);
        Ok(())
    }

    #[internal]
    fn depart(&self, hero: Name, to: &Address<Arena>) -> Result<Parcel<Hero>, Refusal> {
        self.heroes.detach(&hero, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn arrive(&self, hero: Parcel<Hero>) -> Result<(), Refusal> {
        self.heroes.attach(hero).map(drop).map_err(|_| Refusal::Taken)
    }
}

/// A player's figure, which those see who watch its square.
#[loom::context(owner = Arena, mirror = caller.is_target(), version = 2)]
pub struct Hero {
    #[visible]
    #[groups(|square: &u32| [Group::of(square)])]
    square: Value<u32>,
    #[visible(to = target)]
    gems: Counter,
}

#[loom::events]
impl Hero {
    /// Goes to a square.
    #[event]
    pub fn step(&self, square: u32) {
        self.square.set(square);
    }

    /// Adds to the gems.
    #[event]
    pub fn earn(&self, gems: i64) {
        self.gems.add(gems);
    }

    /// The first build gave a new hero no gems.
    #[upgrade]
    fn catch_up(&self, _from: u32) {
        self.gems.add(3);
    }
}

/// The first build, which can only make heroes that must be upgraded before they are shown.
pub mod first {
    use loom::prelude::*;

    use super::Refusal;

    /// The root.
    #[loom::context(kind = "skirmish")]
    pub struct Skirmish {
        arenas: Children<Arena>,
    }

    #[loom::events]
    impl Skirmish {
        /// Opens an arena.
        #[event]
        pub fn open(&self, arena: Name) -> Result<(), Refusal> {
            self.arenas.create(&arena).map(drop).ok_or(Refusal::Taken)
        }
    }

    #[loom::context(owner = Skirmish)]
    struct Arena {
        heroes: Children<Hero>,
    }

    #[loom::events]
    impl Arena {
        #[event]
        fn summon(&self, hero: Name) -> Result<(), Refusal> {
            self.heroes.create(&hero).map(drop).ok_or(Refusal::Taken)
        }
    }

    #[loom::context(owner = Arena)]
    struct Hero {}

    #[loom::events]
    impl Hero {}
}
