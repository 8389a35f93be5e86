//! The values that a scenario is made of. Each checks itself as it is read, which lets the parser name the line.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A number that is neither negative nor absurdly large.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub(crate) struct Amount(pub f64);

impl TryFrom<f64> for Amount {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        if (0.0..=1e9).contains(&value) { Ok(Self(value)) } else { Err("expected a number from 0 to 1,000,000,000") }
    }
}

/// The world, a region or a room, by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Place {
    World,
    Region(u32),
    Room(u32, u32),
}

impl Place {
    /// Whether `other` is this place or lies in it.
    pub(crate) fn contains(self, other: Self) -> bool {
        match (self, other) {
            (Self::World, _) => true,
            (Self::Region(region), Self::Room(owner, _)) => region == owner,
            _ => self == other,
        }
    }

    pub(crate) fn region(self) -> Option<u32> {
        match self {
            Self::World => None,
            Self::Region(region) | Self::Room(region, _) => Some(region),
        }
    }
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let beneath_world = || {
            let rest = text.strip_prefix("/region:")?;
            Some(match rest.split_once("/room:") {
                Some((region, room)) => Self::Room(region.parse().ok()?, room.parse().ok()?),
                None => Self::Region(rest.parse().ok()?),
            })
        };
        let place = if text == "/" { Some(Self::World) } else { beneath_world() };
        place.ok_or("expected a path like \"/\", \"/region:0\" or \"/region:0/room:0\"")
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::World => write!(f, "/"),
            Self::Region(region) => write!(f, "/region:{region}"),
            Self::Room(region, room) => write!(f, "/region:{region}/room:{room}"),
        }
    }
}

/// Events a second over time: linear between its points, and level before and after them.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Vec<(Amount, Amount)>")]
pub(crate) struct Rate(Vec<(f64, f64)>);

impl Rate {
    pub(crate) fn at(&self, second: f64) -> f64 {
        let next = self.0.partition_point(|&(at, _)| at <= second);
        let (from, low) = self.0[next.saturating_sub(1)];
        match self.0.get(next) {
            Some(&(to, high)) if next > 0 => low + (high - low) * (second - from) / (to - from),
            _ => low,
        }
    }

    pub(crate) fn scale(&mut self, factor: f64) {
        self.0.iter_mut().for_each(|(_, rate)| *rate *= factor);
    }

    pub(crate) fn peak(&self) -> f64 {
        self.0.iter().map(|&(_, rate)| rate).fold(0.0, f64::max)
    }

    /// About how many events a run of this length has.
    pub(crate) fn total(&self, seconds: u32) -> f64 {
        (0..seconds).map(|second| self.at(f64::from(second) + 0.5)).sum()
    }
}

impl TryFrom<Vec<(Amount, Amount)>> for Rate {
    type Error = &'static str;

    fn try_from(points: Vec<(Amount, Amount)>) -> Result<Self, Self::Error> {
        if points.is_empty() || !points.is_sorted_by_key(|(at, _)| at.0) {
            return Err("expected one or more [second, events/s] points, in the order of time");
        }
        Ok(Self(points.into_iter().map(|(at, rate)| (at.0, rate.0)).collect()))
    }
}

/// What a mix can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Walk,
    Trade,
    Say,
    Inspect,
    Look,
    Ledger,
    Travel,
    TravelFar,
    Respawn,
    Grant,
    SetTax,
    Collect,
    Audit,
    AuditWorld,
    Fund,
}

impl Kind {
    pub(crate) fn is_travel(self) -> bool {
        matches!(self, Self::Travel | Self::TravelFar)
    }

    /// Whether one of the game's servers sends it, rather than a player.
    pub(crate) fn is_servers(self) -> bool {
        matches!(self, Self::Grant | Self::SetTax | Self::Collect | Self::Audit | Self::AuditWorld | Self::Fund)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Kinds of event, with shares that add up to 1.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "BTreeMap<Kind, Amount>")]
pub(crate) struct Mix(pub Vec<(Kind, f64)>);

impl TryFrom<BTreeMap<Kind, Amount>> for Mix {
    type Error = &'static str;

    fn try_from(weights: BTreeMap<Kind, Amount>) -> Result<Self, Self::Error> {
        let total: f64 = weights.values().map(|weight| weight.0).sum();
        if total == 0.0 {
            return Err("a mix needs an event with a weight above 0");
        }
        Ok(Self(weights.into_iter().map(|(kind, weight)| (kind, weight.0 / total)).collect()))
    }
}

/// What a happening does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Action {
    Move,
    Kill,
    Wipe,
    Rewind,
    Pause,
    Cut,
    Drain,
    Join,
    Backup,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Whom a happening hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum Target {
    Host(Place),
    Replica(Place),
    Any,
    All,
}

impl Target {
    pub(crate) fn place(self) -> Option<Place> {
        match self {
            Self::Host(place) | Self::Replica(place) => Some(place),
            Self::Any | Self::All => None,
        }
    }
}

impl TryFrom<String> for Target {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let target = match (text.as_str(), text.strip_prefix("copy:")) {
            ("any", _) => Ok(Self::Any),
            ("all", _) => Ok(Self::All),
            (_, Some(path)) => path.parse().map(Self::Replica),
            (path, None) => path.parse().map(Self::Host),
        };
        target.map_err(|_| "expected the path of the world, a region or a room; \"copy:PATH\"; \"any\"; or \"all\"")
    }
}

#[test]
fn rates_are_linear_between_points_and_level_outside_them() {
    let rate = Rate(vec![(1.0, 10.0), (3.0, 30.0), (3.0, 0.0), (5.0, 4.0)]);
    assert_eq!([0.0, 2.0, 3.0, 4.0, 9.0].map(|second| rate.at(second)), [10.0, 20.0, 0.0, 2.0, 4.0]);
}
