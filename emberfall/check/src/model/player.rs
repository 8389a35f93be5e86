//! A player in the model. One who came from outside the focus is a stranger: what its replies reveal is taken on
//! trust the first time, and held against it from then on.

use crate::{Answer, Digest, Items, Name};

pub(super) struct Player {
    pub(super) gold: u64,
    /// Whether an `inspect` has seen the latest change.
    pub(super) confirmed: bool,
    steps: Option<u64>,
    position: Option<(i32, i32)>,
    digest: Option<Digest>,
    spawned_with: Option<Items>,
    /// Bought less sold. Far smaller than a copy of the inventory.
    traded: Vec<(Name, i64)>,
}

impl Player {
    pub(super) fn new(gold: u32, items: &Items) -> Self {
        let digest = items.0.iter().fold(Digest(0), |digest, &(item, count)| digest.with_items(item, count.into()));
        Self {
            steps: Some(0),
            position: Some((0, 0)),
            digest: Some(digest),
            spawned_with: Some(items.clone()),
            ..Self::stranger(gold.into())
        }
    }

    pub(super) fn stranger(gold: u64) -> Self {
        Self {
            gold,
            confirmed: false,
            steps: None,
            position: None,
            digest: None,
            spawned_with: None,
            traded: Vec::new(),
        }
    }

    pub(super) fn prefetch(&self) {
        std::hint::black_box((self.gold, self.steps, self.traded.first().copied(), self.traded.last().copied()));
    }

    pub(super) fn walk(&mut self, x: i32, y: i32, observed: Answer) -> Answer {
        let steps = match (self.steps, observed) {
            (Some(steps), _) => steps.wrapping_add(1),
            (None, Answer::Walked { steps }) => steps,
            (None, _) => 1,
        };
        (self.steps, self.position, self.confirmed) = (Some(steps), Some((x, y)), false);
        Answer::Walked { steps }
    }

    pub(super) fn inspect(&mut self, observed: Answer) -> Answer {
        if let Answer::Inspected { items, x, y, steps, .. } = observed {
            self.digest.get_or_insert(items);
            self.position.get_or_insert((x, y));
            self.steps.get_or_insert(steps);
        }
        self.confirmed = true;
        let (x, y) = self.position.unwrap_or_default();
        Answer::Inspected {
            gold: self.gold,
            items: self.digest.unwrap_or_default(),
            x,
            y,
            steps: self.steps.unwrap_or(0),
        }
    }

    pub(super) fn view(&self, name: Name) -> Option<Digest> {
        Some(Digest::of_player(name, self.gold, self.digest?, self.position?, self.steps?))
    }

    /// Whether the player has at least `count` of `item`, if that is known.
    pub(super) fn has(&self, item: Name, count: u32) -> Option<bool> {
        let at_first = self.spawned_with.as_ref()?.0.iter().find(|held| held.0 == item).map_or(0, |held| held.1);
        let since = self.traded.iter().find(|held| held.0 == item).map_or(0, |held| held.1);
        Some(i64::from(at_first) + since >= count.into())
    }

    /// Takes one side of a trade, and returns the new gold.
    pub(super) fn exchange(&mut self, item: Name, count: i64, gold: i64) -> u64 {
        match self.traded.iter_mut().find(|held| held.0 == item) {
            Some(held) => held.1 += count,
            None => self.traded.push((item, count)),
        }
        self.digest = self.digest.map(|digest| digest.with_items(item, count.cast_unsigned()));
        self.gold = self.gold.wrapping_add_signed(gold);
        self.confirmed = false;
        self.gold
    }
}
