//! A node that is out of touch gives nothing old or empty as the cluster's, and the command goes on to its next address.

use loom_local::{LocalCluster, Options};

use crate::shell::Shell;
use crate::shire::Game;

pub(crate) fn commands_go_past_a_node_that_is_cut_off() {
    let old = Game::with_farms("first", &["a"]);
    let mut game =
        Game::of(LocalCluster::start(Options { allow_faults: true, ..Game::options("retired", 3) }).unwrap());
    let kinds_at = |game: &Game, node| {
        let answer = game.cluster.operator().get::<serde_json::Value>(&game.cluster.address(node), "/v1/stored-schema");
        answer.map(|answer| answer["kinds"].as_array().unwrap().len())
    };
    let before = kinds_at(&game, 1).unwrap();
    game.cluster.cut(&[0]).unwrap();
    Shell(game.cluster.address(1)).soon_says("ban mallory", "is banned");
    Shell(game.cluster.address(1)).soon_says("dead-letters", "no dead letters");

    game.loom.says("bans", "mallory");
    game.loom.says("dead-letters", "no dead letters");
    game.loom.says("ban eve", "is banned");
    game.loom.says(&format!("restore {}", old.back_up("/farm:a")), "Restored");
    assert!(kinds_at(&game, 1).unwrap() > before, "only the node that is cut off has heard of the backup's kinds");
    assert!(kinds_at(&game, 0).is_err());
}

pub(crate) fn commands_go_past_a_node_that_has_met_nobody() {
    let game = Game::with_farms("first", &["a"]);
    let empty = Game::of(LocalCluster::start_unfounded(Game::options("first", 1)).unwrap());
    let both = Shell(format!("{},{}", empty.loom.0, game.loom.0));
    for command in ["dead-letters", "tasks", "tasks retry --from /", "rules", "tree", "find farm:a", "waits", "bans"] {
        empty.loom.ends_with(1, command, "no cluster");
        both.says(command, "");
    }
    let id = game.loom.json("status")["cluster"].take();
    assert_eq!(both.json("status")["cluster"], id);
    assert_eq!(both.json(&format!("backup {}", game.file("world")))["cluster"], id);
    both.ends_with(1, "init --tolerate 0", "already");
    both.ends_with(3, &format!("restore {} --tolerate 0", game.file("world")), "not_empty");
    assert_eq!(empty.loom.json("status")["founded"], false);
}
