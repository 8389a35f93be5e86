//! The scenario format of `emberfall/README.md`. Whatever is wrong with a file is told with its line.

mod values;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, anyhow};
use serde::Deserialize;
use toml::Spanned;
pub(crate) use values::{Action, Amount, Kind, Mix, Place, Rate, Target};

const MAX_ROOMS: u64 = 10_000_000;
const MAX_PLAYERS: u32 = 500_000_000;
const MAX_TEXT_BYTES: usize = 1024;
const NOWHERE: &str = "the world has no such place";

/// A world, streams of traffic, and things that happen.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    #[serde(default)]
    pub seed: u64,
    #[serde(default = "number::<_, 5>")]
    pub nodes: usize,
    #[serde(default = "number::<_, 1>")]
    pub cores: usize,
    pub seconds: u32,
    pub world: World,
    #[serde(default, rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(default)]
    pub watch: Watch,
    #[serde(default)]
    pub clients: Clients,
    #[serde(default, rename = "happen")]
    pub happenings: Vec<Happening>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct World {
    pub regions: Spanned<u32>,
    pub rooms_per_region: Spanned<u32>,
    pub players: Spanned<u32>,
    #[serde(default = "number::<_, 1000>")]
    pub gold: u32,
    pub item_kinds: Spanned<u32>,
    #[serde(default)]
    pub crowding: Amount,
    #[serde(default)]
    pub crowd: BTreeMap<Place, Spanned<u32>>,
    #[serde(default)]
    pub treasury: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Stream {
    pub name: Spanned<String>,
    pub within: Spanned<Place>,
    pub rate: Rate,
    #[serde(default)]
    pub skew: Amount,
    #[serde(default)]
    pub reshuffle: Amount,
    burst: Option<Spanned<u32>>,
    text_bytes: Option<Spanned<usize>>,
    towards: Option<Spanned<Place>>,
    pub mix: Mix,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Watch {
    #[serde(default)]
    pub rooms: usize,
    /// For some rooms, how many subscribe who do not play, each on a socket of its own.
    #[serde(default)]
    pub audience: BTreeMap<Place, Spanned<u32>>,
    /// Each player subscribes to its room, on a socket of its own. The command line sets this.
    #[serde(skip)]
    pub socket_per_player: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Clients {
    duplicate: Option<Spanned<f64>>,
    never_ack: Option<Spanned<f64>>,
    ignore_window: Option<Spanned<f64>>,
    give_up: Option<Spanned<f64>>,
    mirror: Option<Spanned<f64>>,
    /// A player who mirrors its room does not subscribe to it as well.
    #[serde(default)]
    pub mirror_only: bool,
    deadline_ms: Option<u32>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Happening {
    pub at: Amount,
    #[serde(rename = "do")]
    pub action: Spanned<Action>,
    #[serde(default)]
    pub on: Vec<Spanned<Target>>,
    pub seconds: Option<Amount>,
    #[serde(default)]
    pub every: Amount,
}

fn number<T: From<u16>, const N: u16>() -> T {
    N.into()
}

impl Stream {
    pub(crate) fn burst(&self) -> u32 {
        self.burst.as_ref().map_or(1, |burst| *burst.get_ref())
    }

    pub(crate) fn text_bytes(&self) -> usize {
        self.text_bytes.as_ref().map_or(40, |bytes| *bytes.get_ref())
    }

    pub(crate) fn towards(&self) -> Option<Place> {
        self.towards.as_ref().map(|place| *place.get_ref())
    }

    fn validate(&self, world: &World) -> Result<(), Mistake> {
        for place in std::iter::once(&self.within).chain(&self.towards) {
            require(place, |&place| world.has(place), NOWHERE)?;
        }
        if let Some(burst) = &self.burst {
            require(burst, |events| (1..=1000).contains(events), "a burst is 1 to 1,000 events")?;
        }
        if let Some(bytes) = &self.text_bytes {
            require(bytes, |&bytes| bytes <= MAX_TEXT_BYTES, "a text has at most 1,024 bytes")?;
        }
        Ok(())
    }
}

impl Clients {
    /// The share of answered calls that are sent once more.
    pub(crate) fn duplicate(&self) -> f64 {
        self.duplicate.as_ref().map_or(0.0, |share| *share.get_ref())
    }

    /// The share of clients that never send `ack`.
    pub(crate) fn never_ack(&self) -> f64 {
        self.never_ack.as_ref().map_or(0.0, |share| *share.get_ref())
    }

    /// The share of clients that ignore their windows.
    pub(crate) fn ignore_window(&self) -> f64 {
        self.ignore_window.as_ref().map_or(0.0, |share| *share.get_ref())
    }

    /// Whether the scenario says what its clients do under overload.
    pub(crate) fn expect_overload(&self) -> bool {
        self.ignore_window() > 0.0 || self.give_up() > 0.0 || self.deadline_ms.is_some()
    }

    /// The share of clients that give an event up when it is declined.
    pub(crate) fn give_up(&self) -> f64 {
        self.give_up.as_ref().map_or(0.0, |share| *share.get_ref())
    }

    /// The share of players that mirror their rooms.
    pub(crate) fn mirror(&self) -> f64 {
        self.mirror.as_ref().map_or(0.0, |share| *share.get_ref())
    }

    /// For how long a player holds an event back, unsent, before it gives it up.
    pub(crate) fn deadline(&self) -> Option<std::time::Duration> {
        self.deadline_ms.map(|ms| std::time::Duration::from_millis(ms.into()))
    }
}

/// Where in the file, and what is wrong there.
type Mistake = (Range<usize>, &'static str);

fn require<T>(value: &Spanned<T>, holds: impl FnOnce(&T) -> bool, complaint: &'static str) -> Result<(), Mistake> {
    if holds(value.get_ref()) { Ok(()) } else { Err((value.span(), complaint)) }
}

impl Scenario {
    /// The most events/s that all streams offer together.
    pub(crate) fn peak_rate(&self) -> f64 {
        let rate_at = |second: u32| self.streams.iter().map(|stream| stream.rate.at(second.into())).sum();
        (0..=self.seconds).map(rate_at).fold(0.0, f64::max)
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate().map_err(|(span, complaint)| {
            let number = text[..span.start].matches('\n').count();
            anyhow!("line {}: {complaint}\n    {}", number + 1, text.lines().nth(number).unwrap_or_default())
        })?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<(), Mistake> {
        self.world.validate()?;
        for (index, stream) in self.streams.iter().enumerate() {
            let unique = |name: &String| self.streams[..index].iter().all(|other| other.name.get_ref() != name);
            require(&stream.name, unique, "another stream has this name")?;
            stream.validate(&self.world)?;
        }
        for (&place, count) in &self.watch.audience {
            let is_a_room = matches!(place, Place::Room(..)) && self.world.has(place);
            require(count, |_| is_a_room, "an audience needs a room of this world")?;
        }
        let Clients { duplicate, never_ack, ignore_window, give_up, mirror, .. } = &self.clients;
        for share in [duplicate, never_ack, ignore_window, give_up, mirror].into_iter().flatten() {
            require(share, |share| (0.0..=1.0).contains(share), "a share is from 0 to 1")?;
        }
        self.happenings.iter().try_for_each(|happening| happening.validate(&self.world))
    }
}

impl World {
    fn has(&self, place: Place) -> bool {
        let (regions, rooms) = (*self.regions.get_ref(), *self.rooms_per_region.get_ref());
        match place {
            Place::World => true,
            Place::Region(region) => region < regions,
            Place::Room(region, room) => region < regions && room < rooms,
        }
    }

    fn validate(&self) -> Result<(), Mistake> {
        require(&self.regions, |&count| count > 0, "a world needs a region")?;
        let rooms = u64::from(*self.regions.get_ref()) * u64::from(*self.rooms_per_region.get_ref());
        require(&self.rooms_per_region, |_| (1..=MAX_ROOMS).contains(&rooms), "a world has 1 to 10,000,000 rooms")?;
        require(&self.players, |&count| count <= MAX_PLAYERS, "a world has at most 500,000,000 players")?;
        require(&self.item_kinds, |count| (1..=10_000).contains(count), "there are 1 to 10,000 item kinds")?;
        let (players, mut crowded) = (u64::from(*self.players.get_ref()), 0);
        for (&place, count) in &self.crowd {
            crowded += u64::from(*count.get_ref());
            let is_a_room = matches!(place, Place::Room(..)) && self.has(place);
            require(count, |_| is_a_room, "a crowd needs a room of this world")?;
            require(count, |_| crowded <= players, "the crowds outnumber the world's players")?;
        }
        Ok(())
    }
}

impl Happening {
    fn validate(&self, world: &World) -> Result<(), Mistake> {
        let action = &self.action;
        require(
            action,
            |&action| matches!(action, Action::Join | Action::Backup) || !self.on.is_empty(),
            "this needs `on`",
        )?;
        require(action, |_| self.every.0 == 0.0 || self.every.0 >= 0.01, "`every` is 0, or at least 0.01")?;
        for target in &self.on {
            require(target, |target| target.place().is_none_or(|place| world.has(place)), NOWHERE)?;
            let movable = |target: &Target| *action.get_ref() != Action::Move || matches!(target, Target::Host(_));
            require(target, movable, "only a path can be moved")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");

    #[test]
    fn every_shipped_scenario_parses() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap() {
            let path = file.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "toml") {
                let text = std::fs::read_to_string(&path).unwrap();
                Scenario::parse(&text).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
            }
        }
    }

    #[test]
    fn mistakes_name_their_line() {
        for (right, wrong) in [
            ("regions = 3", "regions = 0"),
            ("crowding = 0.5", "crowding = -1"),
            ("crowding = 0.5", "crowdng = 0.5"),
            ("room:0\" = 200", "room:99\" = 200"),
            ("room:0\" = 200", "room:0\" = 2001"),
            ("within = \"/region:0/room:0\"", "within = \"/region:9\""),
            ("within = \"/region:0/room:0\"", "within = \"region\""),
            ("[[0, 290]]", "[[5, 290], [4, 1]]"),
            ("burst = 4", "burst = 0"),
            ("rooms = 10", "audience = { \"/region:0\" = 5 }"),
            ("walk = 45", "run = 45"),
            ("do = \"kill\"", "do = \"maim\""),
            ("duplicate = 0.01", "duplicate = 2"),
            ("duplicate = 0.01", "never_ack = 1.5"),
            ("duplicate = 0.01", "give_up = 2"),
        ] {
            let line = SMOKE.lines().position(|line| line.contains(right)).unwrap() + 1;
            let error = Scenario::parse(&SMOKE.replacen(right, wrong, 1)).unwrap_err().to_string();
            assert!(error.contains(&format!("line {line}")), "{wrong}: {error}");
        }
    }
}
