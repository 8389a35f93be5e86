//! Halls and pawns that number all that happens to them, for the `tally_` checks.
//!
//! Each touch of a context makes a `Line`, which is its result, an output and a fact at once.

use std::io::Write;
use std::time::{Duration, SystemTime};

use loom::prelude::*;

#[loom::refusal]
enum Refusal {
    AsAsked,
    Missing,
    Taken,
}

/// The `n`th thing that has happened to the context that the event `who` created.
#[loom::data]
struct Line {
    who: String,
    n: u64,
    path: String,
    sort: String,
    id: String,
    saw: String,
    now: u64,
    rates: Vec<u64>,
}

impl loom::Fact for Line {
    const FEED: &str = "lines";
}

#[loom::data]
struct Rate {
    revision: u64,
}

impl loom::Row for Rate {
    type Key = u64;
    const TABLE: &str = "rates";
}

/// `sort` gives the numbers their meanings.
#[loom::data]
struct Deed {
    id: String,
    sort: String,
    a: u64,
    b: u64,
    c: u64,
    to: String,
}

/// Notes each try in the file `$TRIES`, takes `a` ms, and ends as `to` says. A result has `c` letters.
#[loom::task(concurrency = 32, timeout = "3s", backoff = "50ms", deadline = "1h")]
async fn errand(task: &Task, deed: Deed) -> Result<String, Retry> {
    let time = SystemTime::UNIX_EPOCH.elapsed()?;
    let mark = u64::from(time.subsec_nanos());
    let line = format!("{} {} {mark} {}\n", deed.id, task.key(), time.as_millis());
    std::fs::File::options().create(true).append(true).open(std::env::var("TRIES")?)?.write_all(line.as_bytes())?;
    tokio::time::sleep(Duration::from_millis(deed.a)).await;
    match (deed.to.as_str(), mark / 1000 % 20) {
        ("later", _) => Err(Retry::after(Duration::from_millis(deed.b), "as asked")),
        ("operator", _) | ("luck", 0) => Err(Retry::by_operator("as asked")),
        ("luck", 1..6) => Err(Retry::because("bad luck")),
        _ => Ok(noise(mark, deed.c)),
    }
}

/// Text that hardly compresses, and that begins with `seed`.
fn noise(seed: u64, size: u64) -> String {
    let mut state = seed;
    let letters = (0..size).map(|_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        char::from(b'0' + (state >> 58) as u8)
    });
    format!("{seed} {}", letters.collect::<String>())
}

/// The seed of a `noise` plus its size, or 0 if it is damaged.
fn weight(text: &str) -> u64 {
    let (seed, rest) = text.split_once(' ').unwrap_or_default();
    let (seed, size) = (seed.parse().unwrap_or(0), rest.len() as u64);
    if text == noise(seed, size) { seed + size } else { 0 }
}

#[loom::context]
struct World {
    halls: Children<Hall>,
    rates: Shared<Rate>,
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, id: String, name: Name) -> Result<Vec<Line>, Refusal> {
        Ok(vec![self.halls.create(&name).ok_or(Refusal::Taken)?.born(id)])
    }

    #[event]
    fn publish(&self, revision: u64) {
        (0..2).for_each(|key| self.rates.stage(&key, Rate { revision }));
        self.rates.publish();
    }

    #[event(home = from)]
    fn travel(
        cx: &Cx<Self>,
        id: String,
        name: Name,
        from: Address<Hall>,
        to: Address<Hall>,
    ) -> Result<Vec<Line>, Refusal> {
        let (parcel, left) = cx.owned(&from).ok_or(Refusal::Missing)?.give(id.clone(), &name, &to)?;
        Ok(vec![left, cx.owned(&to).ok_or(Refusal::Missing)?.take(id, parcel)?])
    }

    #[event(home = from)]
    fn both(cx: &Cx<Self>, from: Address<Hall>, to: Address<Hall>, deeds: (Deed, Deed)) -> Result<Vec<Line>, Refusal> {
        let there = cx.owned(&to).ok_or(Refusal::Missing)?.act(deeds.0)?;
        Ok([there, cx.owned(&from).ok_or(Refusal::Missing)?.act(deeds.1)?].concat())
    }

    #[event(read_only)]
    fn census(&self) -> Vec<(String, u64)> {
        self.halls.at_once(|hall| hall.census()).concat()
    }
}

macro_rules! book {
    ($kind:ident ($($options:tt)*) { $($fields:tt)* } { $($methods:tt)* }) => {
        #[loom::context($($options)*)]
        struct $kind {
            #[visible]
            who: Value<String>,
            #[visible]
            n: Value<u64>,
            goods: Map<u64, String>,
            here: Presence,
            said: Outputs<Line>,
            lines: Feed<Line>,
            $($fields)*
        }

        #[loom::events]
        impl $kind {
            #[event]
            fn act(&self, cx: &Cx<Self>, deed: Deed) -> Result<Vec<Line>, Refusal> {
                let (Deed { a, b, c, .. }, id) = (deed.clone(), deed.id.clone());
                let mut saw = 0;
                let mut see = |key: u64, text: Option<String>| saw += text.map_or(0, |it| (key % 97 + 1) * weight(&it));
                match deed.sort.as_str() {
                    "fill" => (a..a + b).for_each(|key| see(key, self.goods.insert(&key, noise(self.n.get() + key, c)))),
                    "cut" => (a..a + b).for_each(|key| see(key, self.goods.remove(&key))),
                    "weigh" => self.goods.range(a..a + b).for_each(|(key, text)| see(key, Some(text))),
                    "clear" => self.goods.clear(),
                    "timer" => cx.timer(&id).after(Duration::from_millis(a)).ring(id.clone()),
                    "beat" => cx.timer("beat").every(Duration::from_millis(a)).ring(id),
                    "hush" => _ = cx.timer("beat").cancel(),
                    "task" => _ = cx.start::<errand>(deed.clone()),
                    "send" => match deed.to.parse::<Address<Pawn>>() {
                        Ok(pawn) => cx.send(&pawn).mail(id, a == 1, noise(1, c)),
                        Err(_) => cx.send(&deed.to.parse::<Address<Hall>>().expect("a hall")).mail(id, a == 1, noise(1, c)),
                    },
                    "fail" => return Err(Refusal::AsAsked),
                    _ => {}
                }
                Ok(vec![self.line(cx, &deed.sort, deed.id, saw.to_string())])
            }

            #[query]
            fn count(&self) -> Vec<(String, u64)> {
                vec![(self.who.get(), self.n.get())]
            }

            #[internal]
            fn born(&self, cx: &Cx<Self>, id: String) -> Line {
                self.who.set(id.clone());
                self.line(cx, "born", id, String::new())
            }

            #[internal]
            fn mail(&self, cx: &Cx<Self>, id: String, fails: bool, load: String) -> Result<(), Refusal> {
                self.line(cx, "mail", id, weight(&load).to_string());
                if fails { Err(Refusal::AsAsked) } else { Ok(()) }
            }

            #[on_rejected(Hall::mail)]
            fn back_from_hall(&self, cx: &Cx<Self>, id: String, fails: bool, load: String, undelivered: &Undelivered) {
                drop((fails, load));
                self.line(cx, "back", id, undelivered.rejection().code.to_string());
            }

            #[on_rejected(Pawn::mail)]
            fn back_from_pawn(&self, cx: &Cx<Self>, id: String, fails: bool, load: String, undelivered: &Undelivered) {
                drop((fails, load));
                self.line(cx, "back", id, undelivered.rejection().code.to_string());
            }

            #[internal]
            fn ring(&self, cx: &Cx<Self>, id: String) {
                self.line(cx, "ring", id, cx.missed_periods().to_string());
            }

            #[on_finished(errand)]
            fn finished(&self, cx: &Cx<Self>, deed: Deed, result: String) {
                self.line(cx, "finished", deed.id, weight(&result).wrapping_sub(deed.c).to_string());
            }

            #[on_join(allow = true, grace = "3s")]
            fn joined(&self, cx: &Cx<Self>, visit: &Visit) {
                self.line(cx, "join", visit.id.to_string(), String::new());
            }

            #[on_leave]
            fn left(&self, cx: &Cx<Self>, visit: Visit, why: Left) {
                self.line(cx, "leave", visit.id.to_string(), format!("{why:?}"));
            }

            $($methods)*
        }

        impl $kind {
            fn line(&self, cx: &Cx<Self>, sort: &str, id: String, saw: String) -> Line {
                let n = self.n.get() + 1;
                self.n.set(n);
                let rates = cx.shared::<Rate>().entries().into_iter().map(|(_, rate)| rate.revision).collect();
                let (who, path) = (self.who.get(), cx.address().to_string());
                let line = Line { who, n, path, sort: sort.into(), id, saw, now: cx.now_ms(), rates };
                self.said.emit(line.clone());
                self.lines.push(line.clone());
                line
            }
        }
    };
}

book! {
    Hall (owner = World, placement = Apart) {
        #[visible]
        pawns: Children<Pawn>,
    } {
        #[event]
        fn spawn(&self, id: String, name: Name) -> Result<Vec<Line>, Refusal> {
            Ok(vec![self.pawns.create(&name).ok_or(Refusal::Taken)?.born(id)])
        }

        #[event]
        fn banish(&self, id: String, name: Name) -> Result<Vec<Line>, Refusal> {
            let line = self.pawns.get(&name).ok_or(Refusal::Missing)?.note("died".to_string(), id);
            self.pawns.delete(&name);
            Ok(vec![line])
        }

        #[event]
        fn everyone(&self, deed: Deed) -> Result<Vec<Line>, Refusal> {
            let results = self.pawns.at_once(|pawn| pawn.act(deed.clone()));
            Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
        }

        #[event(read_only)]
        fn census(&self) -> Vec<(String, u64)> {
            [vec![(self.who.get(), self.n.get())], self.pawns.at_once(|pawn| pawn.count()).concat()].concat()
        }

        #[internal]
        fn give(&self, id: String, name: &Name, to: &Address<Hall>) -> Result<(Parcel<Pawn>, Line), Refusal> {
            let line = self.pawns.get(name).ok_or(Refusal::Missing)?.note("left".to_string(), id);
            Ok((self.pawns.detach(name, to).ok_or(Refusal::Missing)?, line))
        }

        #[internal]
        fn take(&self, id: String, parcel: Parcel<Pawn>) -> Result<Line, Refusal> {
            Ok(self.pawns.attach(parcel).map_err(|_| Refusal::Taken)?.note("came".to_string(), id))
        }
    }
}

book! {
    Pawn (owner = Hall) {} {
        #[internal]
        fn note(&self, cx: &Cx<Self>, sort: String, id: String) -> Line {
            self.line(cx, &sort, id, String::new())
        }
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
