//! The runs behind the figures of `docs/performance.md`.

/// A scenario, and how it is played.
pub(super) struct Workload {
    pub name: &'static str,
    /// A file in `scenarios/`, and flags of `emberfall play`. Every release must know them, so that builds can be compared.
    pub play: &'static str,
    pub load: Load,
    /// The processors that all nodes have together.
    pub node_cpus: usize,
    /// Settings of every node. A release ignores those that it does not have.
    pub environment: &'static [(&'static str, &'static str)],
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Load {
    /// A rate that the nodes should carry. The answers are checked.
    Paced,
    /// Far more than the nodes can carry.
    Excessive,
    /// A script of faults or moves, which sets the run's length. The answers are checked.
    Scripted,
}

const fn on_eight_cpus(name: &'static str, load: Load, play: &'static str) -> Workload {
    Workload { name, play, load, node_cpus: 8, environment: &[] }
}

const fn whole_world(name: &'static str, play: &'static str) -> Workload {
    let environment = &[("LOOM_DISK_MIB", "32000"), ("LOOM_MEMORY_MIB", "9000")];
    Workload { name, play, load: Load::Paced, node_cpus: 24, environment }
}

pub(super) const ALL: &[Workload] = &[
    whole_world("world", "full-peak.toml --nodes 6 --cores 4 --max-open 4"),
    whole_world("world-1m", "full-peak.toml --nodes 6 --cores 4 --max-open 4 --rate-scale 0.6667"),
    on_eight_cpus("trades-full", Load::Excessive, "trade.toml --rate-scale 3.33"),
    on_eight_cpus("trades-300k", Load::Paced, "trade.toml --rate-scale 0.5"),
    on_eight_cpus("trades-450k", Load::Paced, "trade.toml --rate-scale 0.75"),
    on_eight_cpus("trades-600k", Load::Paced, "trade.toml"),
    on_eight_cpus("trades-750k", Load::Paced, "trade.toml --rate-scale 1.25"),
    on_eight_cpus("room-full", Load::Excessive, "one-room.toml --rate-scale 25"),
    on_eight_cpus("game-300k", Load::Paced, "game.toml"),
    on_eight_cpus("game-100k", Load::Paced, "game.toml --rate-scale 0.3333"),
    on_eight_cpus("game-100k-web", Load::Paced, "game.toml --rate-scale 0.3333 --encoding json --secure"),
    on_eight_cpus("five-nodes", Load::Paced, "five-nodes.toml"),
    on_eight_cpus("real-players", Load::Paced, "real-players.toml --socket-per-player"),
    on_eight_cpus("watched-hot-room", Load::Scripted, "watched-hot-room.toml --socket-per-player"),
    on_eight_cpus("hot-move", Load::Scripted, "hot-move.toml --seconds 62"),
    on_eight_cpus("silent-machine", Load::Scripted, "silent-machine.toml"),
    on_eight_cpus("small-evening", Load::Scripted, "small-evening.toml --secure"),
];
