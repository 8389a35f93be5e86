//! A game's backend: heroes with unique names who travel and pay each other by name, guild banks with auctions, arenas under
//! reused names, and purchases. Every context keeps a diary of its letters, which a judge collects.

use std::io::{BufRead, BufReader, Write};
use std::time::Duration;

use loom::prelude::*;

#[loom::context]
struct World {
    realms: Children<Realm>,
    guilds: Children<Guild>,
}

#[loom::context(owner = World, placement = Apart)]
struct Realm {
    heroes: Children<Hero>,
    arenas: Children<Arena>,
}

#[loom::context(owner = Realm, findable = true)]
struct Arena {
    heroes: Children<Hero>,
}

#[loom::context(owner = [Realm, Arena], unique, findable = true)]
struct Hero {
    life: Value<u64>,
    gold: Value<i64>,
    lines: Value<u64>,
    diary: Map<u64, Line>,
}

#[loom::context(owner = World, placement = Apart)]
struct Guild {
    gold: Value<i64>,
    lines: Value<u64>,
    diary: Map<u64, Line>,
    bids: Map<u32, (Name, u32)>,
}

#[loom::data]
struct Letter {
    id: Name,
    to: Name,
    gold: u32,
    is_unwanted: bool,
}

#[loom::data]
struct Line {
    what: String,
    letter: Letter,
    ms: u64,
}

#[loom::data]
struct Account {
    life: u64,
    gold: i64,
    lines: u64,
    diary: Vec<(u64, Line)>,
}

#[loom::data]
enum Step {
    /// With `told`, the hero is detached for that realm, and then attached elsewhere.
    Travel {
        hero: Name,
        realm: Address<Realm>,
        arena: Option<Name>,
        told: Option<Address<Realm>>,
    },
    Carry {
        hero: Name,
        to: Address<Realm>,
    },
    EndMatch {
        realm: Address<Realm>,
        arena: Name,
    },
    Pay {
        hero: Name,
        letters: Vec<(Name, u32, bool)>,
    },
    SignUp {
        realm: Address<Realm>,
        hero: Name,
        life: u64,
    },
    Retire {
        hero: Name,
    },
}

#[loom::refusal]
enum Refusal {
    /// There is no such hero or place.
    Missing,
    /// That name is taken.
    Taken,
    /// The letter is not wanted.
    Unwanted,
    /// The bid is too low.
    TooLow,
}

fn owner_of(hero: &Address<Hero>) -> Result<Address<Realm>, Address<Arena>> {
    let owner = hero.path().parent().unwrap();
    owner.clone().try_into().map_err(|_| owner.try_into().ok().unwrap())
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, name: Name) {
        self.realms.create(&name);
        self.guilds.create(&name);
    }

    #[event]
    fn raze(&self, name: Name) -> bool {
        self.realms.delete(&name)
    }

    #[event(home = realm)]
    fn sign_up(cx: &Cx<Self>, realm: Address<Realm>, hero: Name, life: u64) -> Result<(), Refusal> {
        cx.create_unique(&realm.child::<Hero>(&hero)).ok_or(Refusal::Taken)?.be_born(life);
        Ok(())
    }

    #[event(home = near)]
    fn retire(cx: &Cx<Self>, near: Address<Realm>, hero: Name) -> Result<Account, Refusal> {
        let _ = near;
        let address = cx.address_of::<Hero>(&hero).ok_or(Refusal::Missing)?;
        let account = cx.owned(&address).ok_or(Refusal::Missing)?.collect();
        match owner_of(&address) {
            Ok(realm) => cx.owned(&realm).ok_or(Refusal::Missing)?.bury(&hero),
            Err(arena) => cx.owned(&arena).ok_or(Refusal::Missing)?.bury(&hero),
        }
        Ok(account)
    }

    #[event(home = near)]
    fn life_of(cx: &Cx<Self>, near: Address<Realm>, hero: Name) -> Option<u64> {
        let _ = near;
        cx.named::<Hero>(&hero).map(|hero| hero.who())
    }

    /// Takes a hero from wherever it is to a realm, or into an arena there, which is made if need be.
    #[event(home = realm)]
    fn travel(cx: &Cx<Self>, hero: Name, realm: Address<Realm>, arena: Option<Name>) -> Result<bool, Refusal> {
        let from = owner_of(&cx.address_of::<Hero>(&hero).ok_or(Refusal::Missing)?);
        let to = arena.as_ref().map_or(Ok(realm.clone()), |arena| Err(realm.child::<Arena>(arena)));
        if from == to {
            return Ok(false);
        }
        let parcel = match from {
            Ok(from) => cx.owned(&from).ok_or(Refusal::Missing)?.leave(&hero, &realm, &arena)?,
            Err(from) => cx.owned(&from).ok_or(Refusal::Missing)?.leave(&hero, &realm, &arena)?,
        };
        cx.owned(&realm).ok_or(Refusal::Missing)?.arrive(parcel, arena).map(|()| true)
    }

    /// Several steps in one event.
    #[event(home = near)]
    fn script(cx: &Cx<Self>, near: Address<Realm>, steps: Vec<Step>) -> Result<Vec<Option<Account>>, Refusal> {
        let _ = near;
        let run = |step| match step {
            Step::Travel { hero, realm, arena, told } => {
                let from = owner_of(&cx.address_of::<Hero>(&hero).ok_or(Refusal::Missing)?);
                let (bound_for, into) = told.map_or((realm.clone(), arena.clone()), |told| (told, None));
                let parcel = match from {
                    Ok(from) => cx.owned(&from).ok_or(Refusal::Missing)?.leave(&hero, &bound_for, &into)?,
                    Err(from) => cx.owned(&from).ok_or(Refusal::Missing)?.leave(&hero, &bound_for, &into)?,
                };
                cx.owned(&realm).ok_or(Refusal::Missing)?.arrive(parcel, arena).map(|()| None)
            }
            Step::Carry { hero, to } => {
                let Err(arena) = owner_of(&cx.address_of::<Hero>(&hero).ok_or(Refusal::Missing)?) else {
                    return Ok(None);
                };
                let from: Address<Realm> = arena.path().parent().unwrap().try_into().ok().unwrap();
                let name = arena.to_name();
                if cx.owned(&to.child::<Arena>(&name)).is_some() {
                    return Ok(None);
                }
                let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.give_arena(&name, &to)?;
                cx.owned(&to).ok_or(Refusal::Missing)?.take_arena(parcel).map(|()| None)
            }
            Step::EndMatch { realm, arena } => Ok(cx.owned(&realm).and_then(|it| it.end_match(arena).ok()).and(None)),
            Step::Pay { hero, letters } => {
                cx.named::<Hero>(&hero).ok_or(Refusal::Missing)?.pay(letters);
                Ok(None)
            }
            Step::SignUp { realm, hero, life } => {
                cx.create_unique(&realm.child::<Hero>(&hero)).ok_or(Refusal::Taken)?.be_born(life);
                Ok(None)
            }
            Step::Retire { hero } => {
                let address = cx.address_of::<Hero>(&hero).ok_or(Refusal::Missing)?;
                let account = cx.owned(&address).ok_or(Refusal::Missing)?.collect();
                match owner_of(&address) {
                    Ok(realm) => cx.owned(&realm).ok_or(Refusal::Missing)?.bury(&hero),
                    Err(arena) => cx.owned(&arena).ok_or(Refusal::Missing)?.bury(&hero),
                }
                Ok(Some(account))
            }
        };
        steps.into_iter().map(run).collect()
    }

    /// Gives an arena, with its heroes, to another realm.
    #[event(home = from)]
    fn carry(cx: &Cx<Self>, arena: Name, from: Address<Realm>, to: Address<Realm>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.give_arena(&arena, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.take_arena(parcel)
    }
}

fn detach(
    heroes: &Children<Hero>,
    hero: &Name,
    realm: &Address<Realm>,
    arena: &Option<Name>,
) -> Result<Parcel<Hero>, Refusal> {
    match arena {
        Some(arena) => heroes.detach(hero, &realm.child::<Arena>(arena)),
        None => heroes.detach(hero, realm),
    }
    .ok_or(Refusal::Missing)
}

#[loom::events]
impl Realm {
    #[internal]
    fn leave(&self, hero: &Name, realm: &Address<Realm>, arena: &Option<Name>) -> Result<Parcel<Hero>, Refusal> {
        detach(&self.heroes, hero, realm, arena)
    }

    #[internal]
    fn arrive(&self, parcel: Parcel<Hero>, arena: Option<Name>) -> Result<(), Refusal> {
        match arena {
            Some(arena) => self.arenas.get_or_create(&arena).arrive(parcel),
            None => self.heroes.attach(parcel).map(drop).map_err(|_| Refusal::Taken),
        }
    }

    #[internal]
    fn bury(&self, hero: &Name) {
        self.heroes.delete(hero);
    }

    #[internal]
    fn give_arena(&self, arena: &Name, to: &Address<Realm>) -> Result<Parcel<Arena>, Refusal> {
        self.arenas.detach(arena, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn take_arena(&self, parcel: Parcel<Arena>) -> Result<(), Refusal> {
        self.arenas.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }

    /// Ends a match: its heroes come back to the realm, and the arena is deleted.
    #[event]
    fn end_match(&self, cx: &Cx<Self>, arena: Name) -> Result<(), Refusal> {
        for parcel in self.arenas.get(&arena).ok_or(Refusal::Missing)?.dismiss(&cx.address()) {
            self.heroes.attach(parcel).map_err(|_| Refusal::Taken)?;
        }
        self.arenas.delete(&arena);
        Ok(())
    }

    #[query]
    fn census(&self) -> Vec<(Option<Name>, Vec<Name>)> {
        let arenas = self.arenas.names().into_iter();
        let arenas = arenas.map(|name| (Some(name.clone()), self.arenas.get(&name).unwrap().census()));
        arenas.chain([(None, self.heroes.names())]).collect()
    }
}

#[loom::events]
impl Arena {
    #[internal]
    fn leave(&self, hero: &Name, realm: &Address<Realm>, arena: &Option<Name>) -> Result<Parcel<Hero>, Refusal> {
        detach(&self.heroes, hero, realm, arena)
    }

    #[internal]
    fn arrive(&self, parcel: Parcel<Hero>) -> Result<(), Refusal> {
        self.heroes.attach(parcel).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn bury(&self, hero: &Name) {
        self.heroes.delete(hero);
    }

    #[internal]
    fn dismiss(&self, to: &Address<Realm>) -> Vec<Parcel<Hero>> {
        self.heroes.names().iter().filter_map(|hero| self.heroes.detach(hero, to)).collect()
    }

    #[query]
    fn census(&self) -> Vec<Name> {
        self.heroes.names()
    }
}

/// What heroes and guilds have in common.
macro_rules! book_keeping {
    ($kind:ty) => {
        impl $kind {
            fn note<C>(&self, cx: &Cx<C>, what: &str, letter: &Letter, sign: i64) {
                self.gold.update(|gold| *gold += sign * i64::from(letter.gold));
                let number = self.lines.update(|lines| std::mem::replace(lines, *lines + 1));
                self.diary.insert(&number, Line { what: what.into(), letter: letter.clone(), ms: cx.now_ms() });
            }

            fn post<C>(&self, cx: &Cx<C>, to: Name, gold: u32, is_unwanted: bool) -> Name {
                let letter = Letter { id: cx.unique_id(), to, gold, is_unwanted };
                self.note(cx, "sent", &letter, -1);
                cx.send_named::<Hero>(&letter.to).receive(letter.clone());
                letter.id
            }
        }
    };
}

book_keeping!(Hero);
book_keeping!(Guild);

#[loom::task(concurrency = 16, timeout = "5s", backoff = "1s", deadline = "1h")]
async fn charge(task: &Task, order: (String, u32)) -> Result<bool, Retry> {
    let key = task.key().to_owned();
    let ask = move || -> std::io::Result<bool> {
        let mut provider = std::net::TcpStream::connect(&order.0)?;
        provider.set_read_timeout(Some(Duration::from_secs(4)))?;
        writeln!(provider, "{key} {}", order.1)?;
        let mut answer = String::new();
        BufReader::new(provider).read_line(&mut answer)?;
        answer.trim().parse().map_err(std::io::Error::other)
    };
    Ok(tokio::task::spawn_blocking(ask).await??)
}

#[loom::events]
impl Hero {
    #[internal]
    fn be_born(&self, life: u64) {
        self.life.set(life);
    }

    #[event(read_only)]
    fn who(&self) -> u64 {
        self.life.get()
    }

    #[event]
    fn collect(&self) -> Account {
        Account { life: self.life.get(), gold: self.gold.get(), lines: self.lines.get(), diary: self.diary.take() }
    }

    #[event]
    fn pay(&self, cx: &Cx, letters: Vec<(Name, u32, bool)>) -> Vec<Name> {
        letters.into_iter().map(|(to, gold, is_unwanted)| self.post(cx, to, gold, is_unwanted)).collect()
    }

    #[internal]
    fn receive(&self, cx: &Cx, letter: Letter) -> Result<(), Refusal> {
        if letter.is_unwanted {
            return Err(Refusal::Unwanted);
        }
        self.note(cx, "got", &letter, 1);
        Ok(())
    }

    #[on_rejected(Hero::receive)]
    fn take_back(&self, cx: &Cx, why: &Undelivered, letter: Letter) {
        self.note(cx, &format!("back {} {}", why.rejection().code, why.rejection().message), &letter, 1);
    }

    #[event]
    fn bid(&self, cx: &Cx, guild: Address<Guild>, me: Name, lot: u32, gold: u32) -> Name {
        let letter = Letter { id: cx.unique_id(), to: loom::name!("guild"), gold, is_unwanted: false };
        self.note(cx, "bid", &letter, -1);
        cx.send(&guild).offer(me, lot, letter.clone());
        letter.id
    }

    #[on_rejected(Guild::offer)]
    fn bid_is_back(&self, cx: &Cx, why: &Undelivered, letter: Letter) {
        self.note(cx, &format!("back {}", why.rejection().code), &letter, 1);
    }

    #[event]
    fn buy(&self, cx: &Cx<Self>, provider: String, gold: u32) -> String {
        cx.start::<charge>((provider, gold))
    }

    #[on_finished(charge)]
    fn credit(&self, cx: &Cx, order: (String, u32), is_paid: bool) {
        let letter = Letter { id: cx.unique_id(), to: loom::name!("shop"), gold: order.1, is_unwanted: false };
        self.note(cx, if is_paid { "bought" } else { "declined" }, &letter, is_paid.into());
    }
}

#[loom::events]
impl Guild {
    #[event]
    fn collect(&self) -> Account {
        Account { life: 0, gold: self.gold.get(), lines: self.lines.get(), diary: self.diary.take() }
    }

    #[event]
    fn pay(&self, cx: &Cx, letters: Vec<(Name, u32, bool)>) -> Vec<Name> {
        letters.into_iter().map(|(to, gold, is_unwanted)| self.post(cx, to, gold, is_unwanted)).collect()
    }

    #[on_rejected(Hero::receive)]
    fn take_back(&self, cx: &Cx, why: &Undelivered, letter: Letter) {
        self.note(cx, &format!("back {} {}", why.rejection().code, why.rejection().message), &letter, 1);
    }

    #[internal]
    fn offer(&self, cx: &Cx<Self>, bidder: Name, lot: u32, letter: Letter) -> Result<(), Refusal> {
        match self.bids.insert(&lot, (bidder, letter.gold)) {
            Some((_, best)) if best >= letter.gold => return Err(Refusal::TooLow),
            Some((loser, gold)) => drop(self.post(cx, loser, gold, false)),
            None => cx.timer(&lot.to_string()).after(Duration::from_secs(2)).close(lot),
        }
        self.note(cx, "got", &letter, 1);
        Ok(())
    }

    /// The winner gets a tenth back.
    #[internal]
    fn close(&self, cx: &Cx, lot: u32) {
        let (winner, gold) = self.bids.remove(&lot).expect("a timer fires once");
        self.post(cx, winner, gold / 10, false);
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
