//! The addresses on a node's command line: how it finds its cluster, and finds out that its disk is another's.

use std::net::SocketAddr;
use std::time::Duration;

use loom_units::{Moment, NodeId};

use super::Action;
use super::neighbours::Neighbours;
use super::state::State;
use crate::Health;

const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);
/// A list of every node's address must not make every node talk to all: only so many are greeted at a time.
const GREETINGS_PER_ROUND: usize = 8;
/// All nodes may lose touch at once, and they have the same few seeds. So in the end a node of a large cluster greets only one in
/// this time for each node that it knows. The seeds together are then greeted 100 times a second.
const RETRY_PER_NODE: Duration = Duration::from_millis(10);
/// After a seed turns out to be another cluster's, the rest get this long to say that they are ours.
const DOUBT: Duration = Duration::from_millis(1500);
/// Where neither side has company, the one that has run this much longer is taken to be the real cluster.
const SENIORITY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Seeds {
    seeds: Vec<Seed>,
    /// How many seeds were given. Those that are this node's own addresses are not kept.
    given: usize,
    next_seed: usize,
    next_round: Moment,
    retry: Duration,
    /// Whether we have heard from any node of our own founded cluster.
    in_company: bool,
    /// Whether a seed has been among those.
    vouched_for: bool,
    foreign: Option<(Moment, String)>,
}

#[derive(Debug)]
struct Seed {
    address: String,
    node: Option<NodeId>,
    answered: bool,
    /// It has turned us away as a member of another running cluster, and has not started later than this node.
    is_foreign: bool,
}

impl Seeds {
    pub(super) fn new(addresses: &[String], state: &mut State) -> Self {
        let others = addresses.iter().filter(|&address| *address != state.own.peer_address);
        let seeds: Vec<_> = others
            .map(|address| Seed { address: address.clone(), node: None, answered: false, is_foreign: false })
            .collect();
        Self {
            next_seed: state.random.below(seeds.len() as u64) as usize,
            seeds,
            given: addresses.len(),
            next_round: state.started,
            retry: FIRST_RETRY,
            in_company: false,
            vouched_for: false,
            foreign: None,
        }
    }

    pub(super) fn in_company(&self) -> bool {
        self.in_company
    }

    /// Whether more than half of the seeds have answered, counting this node if it is one, when so many have not. Two parts
    /// of a network can't both say that. A node without seeds has nobody to ask.
    pub(super) fn have_mostly_answered(&self, silent: usize) -> bool {
        silent == 0 || silent * 2 < self.given
    }

    /// The seeds other than this node: each one's address, and its node if that is known to be up.
    pub(super) fn others<'a>(&'a self, state: &'a State) -> impl Iterator<Item = (&'a str, Option<NodeId>)> {
        self.seeds.iter().map(|seed| (seed.address.as_str(), seed.node.filter(|&node| state.directory.is_up(node))))
    }

    pub(super) fn greeted(&mut self, now: Moment, address: &str, node: NodeId, state: &State, peers: &mut Neighbours) {
        // A name that leads only to this node is kept, since other nodes' addresses may be added to it.
        if node == state.id && address.parse::<SocketAddr>().is_ok() {
            self.seeds.retain(|seed| seed.address != address);
        } else if let Some(seed) = self.seeds.iter_mut().find(|seed| seed.address == address) {
            seed.node = Some(node);
            if node != state.id {
                peers.visit(now, node);
            }
        }
    }

    /// A node that is not another cluster's has spoken.
    pub(super) fn heard(&mut self, from: NodeId, is_fellow: bool) {
        self.in_company |= is_fellow;
        for seed in self.seeds.iter_mut().filter(|seed| seed.node == Some(from)) {
            seed.answered = true;
            self.vouched_for |= is_fellow;
        }
    }

    /// A node of another cluster has turned us away.
    pub(super) fn turned_away(&mut self, now: Moment, from: NodeId, in_company: bool, uptime: Duration, state: &State) {
        // Only a seed can show that this node is in the wrong cluster.
        if let Some(seed) = self.seeds.iter().find(|seed| seed.node == Some(from)) {
            self.turned_away_at(now, &seed.address.clone(), in_company, uptime, state);
        }
    }

    /// The same for the seed at this address.
    pub(super) fn turned_away_at(
        &mut self,
        now: Moment,
        seed: &str,
        in_company: bool,
        uptime: Duration,
        state: &State,
    ) {
        let our_uptime = now - state.started;
        let is_senior = uptime > our_uptime + SENIORITY;
        // A seed that is alone, or has only just started, may itself be the one with the wrong disk.
        let is_established = in_company && uptime + SENIORITY > our_uptime;
        self.seeds.iter_mut().filter(|it| it.address == seed).for_each(|it| it.is_foreign = is_established);
        let are_all_foreign = self.seeds.iter().filter(|it| it.is_foreign).count() == self.given;
        if is_senior || (is_established && (are_all_foreign || !self.in_company)) {
            self.foreign.get_or_insert_with(|| (now + DOUBT, seed.to_owned()));
        }
    }

    pub(super) fn turn(&mut self, now: Moment, state: &mut State, is_isolated: bool) -> Moment {
        if let Some((_, address)) = self.foreign.take_if(|(halt_at, _)| now >= *halt_at)
            && !self.vouched_for
        {
            state.actions.push_back(Action::Halt(format!(
                "this data directory belongs to another cluster than the seed {address}. Give the right --data or \
                 --seeds. Keep the directory until you know which of the two clusters has your data"
            )));
        }
        let doubt_ends = self.foreign.as_ref().map_or(Moment::NEVER, |&(halt_at, _)| halt_at);
        let has_joined = self.vouched_for && !is_isolated;
        // Nodes that seem to be down may be up at new addresses, to which only a seed's name leads.
        let misses_nodes = state.directory.nodes().any(|(_, node)| node.health == Health::Down);
        let is_wanted = |seed: &Seed| {
            let is_missed = misses_nodes && !seed.node.is_some_and(|node| state.directory.is_up(node));
            is_isolated || is_missed || !(has_joined || seed.answered)
        };
        if !self.seeds.iter().any(is_wanted) {
            return doubt_ends;
        }
        if now >= self.next_round {
            let share = RETRY_PER_NODE * state.directory.nodes().len() as u32;
            let (pause, most) =
                if has_joined || (self.retry == SLOWEST_RETRY || self.vouched_for) && share > SLOWEST_RETRY {
                    (share.max(SLOWEST_RETRY), 1)
                } else {
                    (self.retry, GREETINGS_PER_ROUND)
                };
            self.next_round = now + pause;
            self.retry = (self.retry + self.retry / 2).min(SLOWEST_RETRY);
            let mut greetings = 0;
            for _ in 0..self.seeds.len() {
                self.next_seed = (self.next_seed + 1) % self.seeds.len();
                let seed = &mut self.seeds[self.next_seed];
                if has_joined && !is_wanted(seed) {
                    continue;
                }
                let mut up = state.directory.nodes().filter(|(_, node)| node.is_up());
                if let Some((id, _)) = up.find(|(_, node)| !is_isolated && node.peer_address == seed.address) {
                    (seed.node, seed.answered) = (Some(id), true);
                    self.vouched_for |= self.in_company;
                } else if is_wanted(seed) {
                    state.actions.push_back(Action::Greet(seed.address.clone()));
                    greetings += 1;
                }
                if greetings == most {
                    break;
                }
            }
        }
        self.next_round.min(doubt_ends)
    }
}
