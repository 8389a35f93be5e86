//! The demo's check that no gold is made or lost. Its bots mint none, but whoever tries the demo may.

use std::fmt;
use std::time::{Duration, Instant};

use loom_local::Operator;
use serde::Serialize;
use serde_json::{Value, json};

/// After so long without an audit, nothing is claimed of the gold.
const OVERDUE: Duration = Duration::from_secs(4);

#[derive(Default, Serialize)]
pub(super) struct Gold {
    /// These two are of the last wrong audit, or else of the last.
    expected: u64,
    audited: u64,
    audits: u64,
    mismatches: u64,
    /// How often players or regions were added or removed. They bring or take gold of which the world keeps no account.
    recounts: u64,
    /// All gold less what `fund` has minted.
    #[serde(skip)]
    unminted: i128,
    #[serde(skip)]
    census: Census,
    #[serde(skip)]
    audited_at: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Census {
    players: u64,
    regions: u64,
}

pub(super) struct Audit {
    gold: u64,
    minted: u64,
    census: Census,
}

impl Audit {
    /// There is none if the cluster does not answer, or if gold was minted or a region opened meanwhile.
    pub(super) fn take(operator: &Operator, address: &str) -> Option<Self> {
        let world = || Some(operator.get::<Value>(address, "/v1/inspect?context=/").ok()?["fields"].take());
        let before = world()?;
        let reply = operator.post(address, "/v1/call", &json!({ "to": "/", "event": "audit", "args": {} })).ok()?;
        let world = world().filter(|after| *after == before)?;
        let census =
            Census { players: reply["ok"]["players"].as_u64()?, regions: world["regions"].as_array()?.len() as u64 };
        Some(Self { gold: reply["ok"]["gold"].as_u64()?, minted: world["minted"].as_u64()?, census })
    }
}

impl Gold {
    pub(super) fn new(gold: u64, players: u64, regions: u64) -> Self {
        Self { expected: gold, unminted: gold.into(), census: Census { players, regions }, ..Self::default() }
    }

    pub(super) fn judge(&mut self, audit: &Audit) {
        let unminted = i128::from(audit.gold) - i128::from(audit.minted);
        if audit.census != self.census {
            (self.census, self.unminted) = (audit.census, unminted);
            self.recounts += 1;
        }
        let is_wrong = unminted != self.unminted;
        if is_wrong || self.mismatches == 0 {
            self.expected = (self.unminted + i128::from(audit.minted)).try_into().unwrap_or_default();
            self.audited = audit.gold;
        }
        self.mismatches += u64::from(is_wrong);
        self.audits += 1;
        self.audited_at = Some(Instant::now());
    }

    /// How long ago the last audit was.
    pub(super) fn age(&self) -> Option<Duration> {
        self.audited_at.map(|at| at.elapsed())
    }
}

impl fmt::Display for Gold {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { expected, audited, audits, mismatches, recounts, .. } = self;
        match self.age() {
            _ if *mismatches > 0 => write!(out, "{mismatches} WRONG AUDITS, last {audited} of {expected}"),
            Some(age) if age > OVERDUE => write!(out, "gold not audited for {} s", age.as_secs()),
            _ if *recounts > 0 => write!(out, "all gold found since players or regions were added or removed"),
            _ => write!(out, "all gold found in {audits} audits"),
        }
    }
}

#[test]
fn gold_that_is_minted_or_spawned_is_no_mismatch_but_any_other_is() {
    let mut check = Gold::new(100, 4, 1);
    for (gold, minted, players, expected) in [
        (100, 0, 4, "all gold found in 1 audits"),
        (107, 7, 4, "all gold found in 2 audits"),
        (157, 7, 5, "all gold found since players or regions were added or removed"),
        (157, 8, 5, "1 WRONG AUDITS, last 157 of 158"),
        (158, 8, 5, "1 WRONG AUDITS, last 157 of 158"),
    ] {
        check.judge(&Audit { gold, minted, census: Census { players, regions: 1 } });
        assert_eq!(check.to_string(), expected);
    }
}
