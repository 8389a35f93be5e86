//! Ladders, each with a sorted map, a leaderboard and children. An event is a list of steps, at one ladder or at several.

use loom::prelude::*;

/// The root.
#[loom::context]
pub struct League {
    ladders: Children<Ladder>,
}

/// All that can be read by ranges.
#[loom::context(owner = League, placement = Apart)]
pub struct Ladder {
    /// By item and price.
    offers: Map<(u32, i64), String>,
    scores: Ranked<u32, i64>,
    rungs: Children<Rung>,
}

/// It is only listed.
#[loom::context(owner = Ladder)]
pub struct Rung {}

/// One use of a ladder, which yields some numbers.
#[loom::data]
#[derive(Copy)]
pub enum Step {
    /// Stores an offer of so many bytes.
    Offer((u32, i64), usize),
    /// Removes one.
    Withdraw((u32, i64)),
    /// Removes an item's cheapest offer, and yields its price.
    Buy(u32),
    /// Yields the prices of so many offers after this one.
    After((u32, i64), usize),
    /// The same backwards, from this one on.
    DownFrom((u32, i64), usize),
    /// Yields the price of the offer that has so many after it.
    FromEnd(usize),
    /// Yields how many offers an item has.
    Count(u32),
    /// Removes all offers.
    CloseMarket,
    /// Sets a player's score.
    Score(u32, i64),
    /// Removes it.
    Retire(u32),
    /// Yields a player's rank.
    Rank(u32),
    /// Yields so many lines from this rank on.
    Page(u64, usize),
    /// Removes all scores.
    EndSeason,
    /// Creates a rung, or deletes it if it exists.
    Toggle(u32),
    /// Yields so many rungs after this one.
    RungsAfter(u32, usize),
    /// Undoes the steps that came with it.
    Fail,
}

/// Why steps were undone.
#[loom::refusal]
pub enum Refusal {
    /// A step asked for that.
    Failed,
}

#[loom::events]
impl League {
    #[event]
    fn found(&self, ladder: Name) {
        self.ladders.create(&ladder);
    }

    /// A ladder whose steps fail yields nothing, and the others go on.
    #[event(home = at)]
    fn tour(cx: &Cx<Self>, at: Address<Ladder>, visits: Vec<(Address<Ladder>, Vec<Step>)>) -> Vec<i64> {
        let _ = at;
        let visit = |(ladder, steps)| cx.owned::<Ladder>(&ladder)?.play(steps).ok();
        visits.into_iter().filter_map(visit).flatten().collect()
    }

    /// The same for steps that only read.
    #[query(home = at)]
    fn survey(cx: &Cx<Self>, at: Address<Ladder>, visits: Vec<(Address<Ladder>, Vec<Step>)>) -> Vec<i64> {
        Self::tour(cx, at, visits)
    }
}

#[loom::events]
impl Ladder {
    #[query]
    fn look(&self, steps: Vec<Step>) -> Result<Vec<i64>, Refusal> {
        self.play(steps)
    }

    #[event]
    fn play(&self, steps: Vec<Step>) -> Result<Vec<i64>, Refusal> {
        let mut seen = Vec::new();
        let price = |((_, price), _)| price;
        for step in steps {
            match step {
                Step::Offer(key, bytes) => _ = self.offers.insert(&key, "x".repeat(bytes)),
                Step::Withdraw(key) => _ = self.offers.remove(&key),
                Step::Buy(item) => {
                    let cheapest = self.offers.starting_with(&item).next();
                    seen.extend(cheapest.inspect(|(key, _)| _ = self.offers.remove(key)).map(price));
                }
                Step::After(key, most) => seen.extend(self.offers.range(..).after(Some(&key)).take(most).map(price)),
                Step::DownFrom(key, most) => seen.extend(self.offers.range(..=key).rev().take(most).map(price)),
                Step::FromEnd(skipped) => seen.extend(self.offers.range(..).nth_back(skipped).map(price)),
                Step::Count(item) => seen.push(self.offers.starting_with(&item).count() as i64),
                Step::CloseMarket => self.offers.clear(),
                Step::Score(player, score) => _ = self.scores.insert(&player, score),
                Step::Retire(player) => _ = self.scores.remove(&player),
                Step::Rank(player) => seen.extend(self.scores.rank(&player).map(|rank| rank as i64)),
                Step::Page(from, most) => {
                    let lines = self.scores.page(from, most).into_iter();
                    seen.extend(lines.flat_map(|line| [line.rank as i64, line.key.into(), line.score]));
                }
                Step::EndSeason => self.scores.clear(),
                Step::Toggle(rung) => {
                    let name = Name::from(u64::from(rung));
                    if !self.rungs.delete(&name) {
                        self.rungs.create(&name);
                    }
                }
                Step::RungsAfter(rung, most) => {
                    let names = self.rungs.names_after(&rung.to_string(), most);
                    seen.extend(names.iter().filter_map(|name| name.parse::<i64>().ok()));
                }
                Step::Fail => return Err(Refusal::Failed),
            }
        }
        Ok(seen)
    }
}

#[loom::events]
impl Rung {}
