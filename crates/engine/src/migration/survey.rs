//! What a shard does after a salvage, before it serves again: it finds out what it owns.
//!
//! A shard owns a path because its own log says so, and a salvaged log may lack moves. Its shard would then own what it had
//! given away, or disown what it had taken. So it *surveys* the maps of all other shards, and owns exactly what none of
//! them does. Moves between the others don't change that, if all maps are from one instant at which no subtree is between
//! two owners. So a shard answers only while no sealed move is arriving, and the survey goes on until two rounds in a row
//! agree. That is all that safety needs. The others also start no moves for a moment, so that two rounds do agree.
//!
//! Shards that were salvaged together take turns, by their ids. Each treats the maps of the earlier ones as final.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use loom_pages::{Cells, Write};
use loom_protocol::Path;
use loom_units::{HashMap, Moment, ShardId, Term};

use super::ERASE_BUDGET;
use crate::background::Background;
use crate::core::Core;
use crate::eras::Eras;
use crate::message::{AttemptId, BetweenShards, MapReport};
use crate::routes::Route;
use crate::state::layout::{
    CLIENT, DEAD_LETTER_TALLY, DeadLetterTally, EXISTS, SHARD_PAGE, SURVEYED_ERA, decode, encode, is_record_page,
    page_key, parse_page_key,
};
use crate::state::{Damaged, Map, Scan, Share, read_table};

const ASK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Survey {
    pub(crate) began: Moment,
    /// The other shards. None until the lane has told of them.
    shards: Option<BTreeSet<ShardId>>,
    phase: Phase,
}

enum Phase {
    Asking {
        round: AttemptId,
        ask_at: Moment,
        reports: Reports,
        /// Those of the round before.
        earlier: Option<Reports>,
    },
    /// Going through the pages whose owner changes. `era` is the cluster's. `erased_in` is the last batch that has erased any.
    Adjusting { map: Map, era: u64, scans: Vec<Scan>, given_up: GivenUp, erased_in: u64 },
}

type Reports = BTreeMap<ShardId, MapReport>;

/// What the pages that the shard no longer owns count for.
#[derive(Default)]
struct GivenUp {
    contexts: u64,
    dead_letters: u64,
    share: Share,
}

impl Survey {
    /// None unless the shard has been salvaged since its last survey.
    pub(crate) fn load(core: &mut Core) -> Result<Option<Self>, Damaged> {
        let surveyed = read_table(&*core.state.committed, SHARD_PAGE)?.get(SURVEYED_ERA).map(decode).transpose()?;
        if core.term.era() <= surveyed.unwrap_or(0) {
            return Ok(None);
        }
        tracing::warn!(shard = ?core.shard, "this shard was salvaged, and serves once all others have said what they own");
        Ok(Some(Self { began: core.now.moment, shards: None, phase: Phase::new_round(core, None) }))
    }

    /// The cluster has at least these shards.
    pub(crate) fn note_shards(&mut self, me: ShardId, shards: impl Iterator<Item = ShardId>) {
        self.shards.get_or_insert_default().extend(shards.filter(|&shard| shard != me));
    }

    /// A shard whose answer it is waiting for.
    pub(crate) fn awaited(&self) -> Option<ShardId> {
        let Phase::Asking { reports, .. } = &self.phase else { return None };
        self.shards.iter().flatten().copied().find(|shard| !reports.contains_key(shard))
    }

    /// Another salvaged shard is asking. If it has the earlier turn, what it last said may no longer be true.
    pub(crate) fn note_rival(&mut self, core: &mut Core, rival: ShardId) {
        if rival < core.shard {
            self.phase = Phase::new_round(core, None);
        }
    }

    pub(crate) fn handle_report(
        &mut self,
        core: &mut Core,
        from: ShardId,
        answered: AttemptId,
        report: MapReport,
        clock: u64,
    ) {
        let (Phase::Asking { round, reports, .. }, Some(shards)) = (&mut self.phase, &mut self.shards) else { return };
        if answered != *round || report.is_salvaged && from < core.shard {
            return;
        }
        // What it stamps from now on comes after all that it has forgotten, as far as others have heard of that.
        core.state.advance_clock(clock);
        shards.extend(report.map.iter().map(|route| route.shard).filter(|&shard| shard != core.shard));
        reports.insert(from, report);
    }

    /// Takes the survey a step further. Call it only while no event or move is under way here.
    pub(crate) fn advance(&mut self, core: &mut Core, background: &mut Background) -> SurveyProgress {
        self.note_shards_of(core);
        let Some(shards) = &self.shards else { return SurveyProgress::Waiting };
        match &mut self.phase {
            Phase::Asking { round, ask_at, reports, .. } if shards.iter().any(|shard| !reports.contains_key(shard)) => {
                if core.now.moment >= *ask_at {
                    *ask_at = core.now.moment + ASK_EVERY;
                    for &shard in shards.iter().filter(|shard| !reports.contains_key(shard)) {
                        core.outbox.to_shard(shard, BetweenShards::Survey(*round));
                    }
                }
                return SurveyProgress::Waiting;
            }
            Phase::Asking { reports, earlier, .. } if earlier.as_ref() != Some(reports) => {
                let reports = std::mem::take(reports);
                self.phase = Phase::new_round(core, Some(reports));
            }
            Phase::Asking { round, reports, .. } => {
                // That number is above every clock of the round before, and every shard's clock has since passed it.
                let map = true_map(&core.state.map, core.shard, reports, round.number);
                let era = Term::cluster_era(reports.values().map(|report| report.since).chain([core.term]));
                let changed = changed_subtrees(&core.state.map, &map);
                let scans = changed.iter().map(|prefix| Scan::new(&core.state, page_key(prefix))).collect();
                self.phase = Phase::Adjusting { map, era, scans, given_up: GivenUp::default(), erased_in: 0 };
            }
            Phase::Adjusting { map, era, scans, given_up, erased_in } => match scans.last_mut() {
                Some(scan) if !scan.is_ready(&core.state) => return SurveyProgress::Waiting,
                Some(scan) => {
                    let keys: Vec<_> = std::iter::from_fn(|| scan.next(&mut core.state)).take(ERASE_BUDGET).collect();
                    keys.iter().for_each(|key| adjust_page(core, map, key, given_up));
                    if core.state.log.bytes() > 0 {
                        *erased_in = core.state.log.open();
                    }
                    if keys.len() < ERASE_BUDGET {
                        scans.pop();
                    }
                }
                // An owned page is loaded from the committed ones, which have the old copy until then.
                None if core.state.log.committed < *erased_in => return SurveyProgress::Waiting,
                None => {
                    core.take_in_eras(Eras::everywhere(*era));
                    finish(core, background, map, given_up);
                    return SurveyProgress::Done;
                }
            },
        }
        SurveyProgress::HasMore
    }

    fn note_shards_of(&mut self, core: &Core) {
        if self.shards.is_some() {
            self.note_shards(core.shard, core.state.map.routes().map(|route| route.shard));
        }
    }
}

/// See [`Survey::advance`].
#[derive(PartialEq, Eq)]
pub(crate) enum SurveyProgress {
    Waiting,
    /// There is more to do at once.
    HasMore,
    /// The open batch has the shard's true map.
    Done,
}

impl Phase {
    fn new_round(core: &mut Core, earlier: Option<Reports>) -> Self {
        Self::Asking { round: core.new_attempt(), ask_at: core.now.moment, reports: Reports::new(), earlier }
    }
}

/// Counts a page that the shard gives up, and erases one that it takes over: that can only be a part of an old copy.
fn adjust_page(core: &mut Core, map: &Map, key: &[u8], given_up: &mut GivenUp) {
    let (state, Some((path, number))) = (&mut *core.state, parse_page_key(key)) else { return };
    match (state.map.owns(&path), map.owns(&path)) {
        (false, true) => state.erase_unowned(&path, key),
        (true, false) if number.is_none_or(is_record_page) => {
            let resident = match number {
                None => state.resident(path.as_str()),
                Some(number) => state.find_record_page(&path, number),
            };
            let stored = match resident {
                Some(_) => Cells::default(),
                None => state.checked(read_table(&*state.committed, key)),
            };
            let cells = resident.map_or(&stored, |slot| &state.pages[slot].cells);
            given_up.share.include(&path, key, cells.scan(CLIENT));
            if number.is_none() {
                given_up.contexts += u64::from(cells.get(EXISTS).is_some());
                given_up.dead_letters += DeadLetterTally::from_cell(cells.get(DEAD_LETTER_TALLY)).count;
            }
        }
        _ => {}
    }
}

/// The sweep erases the pages that were given up.
fn finish(core: &mut Core, background: &mut Background, map: &Map, given_up: &GivenUp) {
    let (state, root) = (&mut *core.state, Path::root());
    let prefixes: BTreeSet<&Path> = state.map.routes().chain(map.routes()).map(|route| &route.prefix).collect();
    for context in prefixes.into_iter().filter(|prefix| map.owns(prefix) && !state.map.owns(prefix)) {
        tracing::error!(shard = ?core.shard, %context, "the salvage gave up the move that brought this subtree, which is now empty");
    }
    let contexts = state.totals.contexts + u64::from(map.owns(&root));
    state.totals.contexts = contexts.saturating_sub(given_up.contexts + u64::from(state.map.owns(&root)));
    background.dead_letters.change(given_up.dead_letters, 0, &mut state.log);
    for (account, bytes) in given_up.share.charges() {
        state.change_balance(account, bytes, 0);
    }
    state.map.replace(map, &mut state.log);
    state.log.write_table(SHARD_PAGE, Write::Put(SURVEYED_ERA, &encode(&core.term.era())));
    core.note_activity();
}

/// The outermost subtrees in which the two maps differ about what their shard owns.
fn changed_subtrees(old: &Map, new: &Map) -> Vec<Path> {
    let prefixes = old.routes().chain(new.routes()).map(|route| &route.prefix);
    let changed: BTreeSet<&Path> = prefixes.filter(|prefix| old.owns(prefix) != new.owns(prefix)).collect();
    let is_outermost =
        |path: &Path| !std::iter::successors(path.parent(), Path::parent).any(|it| changed.contains(&it));
    changed.iter().copied().filter(|path| is_outermost(path)).cloned().collect()
}

/// The map that the salvaged shard `me` must have, given its `own` and those of all others. `epoch` is above that of any
/// earlier move, and below that of any later one.
///
/// It names the owner of everything for which any map sends a call here, since the shard may have forgotten where that went.
fn true_map(own: &Map, me: ShardId, reports: &Reports, epoch: u64) -> Map {
    let others: HashMap<ShardId, Map> = reports.iter().map(|(&shard, it)| (shard, Map::of(shard, &it.map))).collect();
    let map_of = |shard| others.get(&shard).unwrap_or(own);
    let mut prefixes = BTreeSet::from([Path::root()]);
    // For each prefix, the shards that say that they own it as a root; and whether any map names this shard there.
    let mut claims: HashMap<&str, Vec<ShardId>> = HashMap::default();
    let mut leads_here: BTreeSet<&str> = own.routes().map(|route| route.prefix.as_str()).collect();
    for shard in reports.keys().copied().chain([me]) {
        for route in map_of(shard).routes() {
            prefixes.insert(route.prefix.clone());
            if route.shard == shard {
                claims.entry(route.prefix.as_str()).or_default().push(shard);
            } else if route.shard == me {
                leads_here.insert(route.prefix.as_str());
            }
        }
    }
    // Of salvaged shards that all claim a path, the last to get it has the newest state. What nobody claims comes here.
    let claim_to = |path: &Path| {
        let claimants = path.lineage().filter_map(|prefix| claims.get(prefix)).flatten();
        let routes = claimants.filter_map(|&shard| map_of(shard).route(path).filter(|route| route.shard == shard));
        let is_final = |shard| reports.get(&shard).is_some_and(|report| !report.is_salvaged);
        routes.max_by_key(|route| (is_final(route.shard), route.epoch, route.shard))
    };
    let owner_of = |path: &Path| claim_to(path).map_or(me, |route| route.shard);

    let mut routes = Vec::new();
    for prefix in &prefixes {
        let (shard, above) = (owner_of(prefix), prefix.parent().map(|parent| owner_of(&parent)));
        let is_named = leads_here.contains(prefix.as_str());
        let is_within_named = prefix.lineage().any(|it| leads_here.contains(it));
        let is_needed = match above {
            _ if shard == me => above != Some(me),
            Some(above) if above == me => true,
            _ => is_named || is_within_named && above != Some(shard),
        };
        if is_needed {
            routes.push(Route { prefix: prefix.clone(), shard, epoch });
        }
    }
    Map::of(me, &routes)
}

#[cfg(test)]
mod tests {
    use loom_units::Random;

    use super::*;
    use crate::state::map_tests::{PATHS, assert_all_in_reach, deliver, founded, move_and_tell, owner};
    use crate::state::{Log, Subtree};

    fn routes_of(map: &Map) -> Vec<Route> {
        map.routes().cloned().collect()
    }

    #[test]
    fn whatever_moves_any_shards_forget_each_path_has_one_owner_and_can_be_reached() {
        check_salvages(false);
    }

    #[test]
    fn that_also_holds_if_entries_are_absorbed_before_or_after_a_salvage() {
        check_salvages(true);
    }

    /// The shard 0 has `/`, and gave `/a:1` to 1, which moved it to 2. Both have been salvaged, and have forgotten that move.
    /// Returns the maps after their surveys, and what 2 had said of the move, which has yet to arrive.
    fn after_a_forgotten_move(tells: bool) -> (Vec<Map>, Route) {
        let (mut maps, log) = (founded(), &mut Log::default());
        let route = |shard, epoch| Route { prefix: PATHS[1].parse().unwrap(), shard: ShardId(shard), epoch };
        maps[0].give(route(1, 1), log);
        maps[1].take_from(ShardId(0), &Subtree::whole(route(1, 1).prefix), 1, log);
        for me in [1, 2] {
            let report = |shard: usize| MapReport {
                is_salvaged: me == 1 && shard == 2,
                since: Term::NONE,
                map: routes_of(&maps[shard]),
            };
            let others = (0..maps.len()).filter(|&shard| shard != me);
            let reports = others.map(|shard| (ShardId(shard as u64), report(shard))).collect();
            maps[me] = true_map(&maps[me], ShardId(me as u64), &reports, 1 + me as u64);
            if tells {
                maps[0].note_salvage(ShardId(me as u64));
            }
        }
        // The clocks that were lost may have been ahead of all others.
        (maps, route(2, 100))
    }

    #[test]
    fn late_word_of_a_move_that_a_salvage_has_undone_leads_nobody_astray() {
        let (mut maps, late) = after_a_forgotten_move(true);
        maps[0].note_relocation(&late, &mut Log::default());
        assert_all_in_reach(&maps, &[late.prefix], 0, &mut Random(0));
    }

    #[test]
    fn nor_does_it_make_a_second_owner_if_it_comes_to_a_leader_that_saw_no_survey() {
        let ((mut maps, late), log) = (after_a_forgotten_move(false), &mut Log::default());
        maps[0].note_relocation(&late, log);
        let subtree = maps[0].subtree(&Path::root());
        maps[0].give(Route { prefix: Path::root(), shard: ShardId(2), epoch: 101 }, log);
        maps[2].take_from(ShardId(0), &subtree, 101, log);
        assert_eq!(owner(&maps, &late.prefix), 1);
    }

    #[test]
    #[should_panic(expected = "relocated-1")]
    fn nor_does_it_then_make_a_circle() {
        let (mut maps, late) = after_a_forgotten_move(false);
        assert_all_in_reach(&maps, std::slice::from_ref(&late.prefix), 0, &mut Random(0));
        maps[0].note_relocation(&late, &mut Log::default());
        let reached = std::panic::catch_unwind(|| assert_all_in_reach(&maps, &[late.prefix], 0, &mut Random(0)));
        assert!(reached.is_ok(), "relocated-1: calls go round in a circle");
    }

    fn check_salvages(absorbs: bool) {
        let paths = PATHS.map(|path| path.parse::<Path>().unwrap());
        for seed in 0..5000 {
            let (mut random, mut maps, mut epoch) = (Random(seed), founded(), 0);
            let (mut history, mut under_way) = (Vec::new(), Vec::new());
            for _ in 0..3 {
                for _ in 0..random.below(25) {
                    history.push(maps.iter().map(routes_of).collect::<Vec<_>>());
                    epoch += 1;
                    move_and_tell(&mut maps, &paths, epoch, &mut random, &mut under_way);
                    under_way.retain(|_| absorbs);
                    for word in Vec::from_iter(under_way.extract_if(.., |_| random.below(1 + seed % 8) == 0)) {
                        deliver(&mut maps, word, &mut under_way);
                        assert_all_in_reach(&maps, &paths, seed, &mut Random(seed));
                    }
                }
                let owners = paths.each_ref().map(|path| owner(&maps, path));
                let mut salvaged: BTreeSet<usize> = (0..maps.len()).filter(|_| random.below(3) == 0).collect();
                let spared: Vec<usize> = (0..maps.len()).filter(|shard| !salvaged.contains(shard)).collect();
                for &shard in salvaged.iter().filter(|_| !history.is_empty()) {
                    let then = &history[random.below(history.len() as u64) as usize];
                    maps[shard] = Map::of(ShardId(shard as u64), &then[shard]);
                }
                while let Some(me) = salvaged.pop_first() {
                    let report = |shard| MapReport {
                        is_salvaged: salvaged.contains(&shard),
                        since: Term::NONE,
                        map: routes_of(&maps[shard]),
                    };
                    let others = (0..maps.len()).filter(|&shard| shard != me);
                    let reports = others.map(|shard| (ShardId(shard as u64), report(shard))).collect();
                    epoch += 1;
                    maps[me] = true_map(&maps[me], ShardId(me as u64), &reports, epoch);
                    maps.iter_mut().for_each(|map| map.note_survey(epoch));
                }
                for (path, before) in paths.iter().zip(owners) {
                    assert!(owner(&maps, path) == before || !spared.contains(&before), "seed {seed}: {path} was taken");
                }
                assert_all_in_reach(&maps, &paths, seed, &mut random);
            }
        }
    }
}
