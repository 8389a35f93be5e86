//! The world may change between a restore's questions and the moment at which it opens the subtree.

use loom_protocol::backup::{ADOPT, IMPORT, PROGRESS};

use crate::paused::Paused;
use crate::shire::Game;

pub(crate) fn a_resumed_restore_asks_about_an_upgrade_that_has_come_between() {
    let mut game = Game::with_farms("first", &["a"]);
    let restore = format!("restore {} --context /farm:a", game.back_up("/"));
    game.call(r#"/ raze {"farm":"a"}"#);
    let paused = Paused::start(&game.loom, &restore, |sent| sent.contains(IMPORT));
    game.restart(0, "cents");
    game.settle("b");
    game.loom.ends_with(1, &format!("{restore} --resume"), "may be from version 1 of /");
    game.loom.says(&format!("{restore} --resume --yes"), "Restored");
    assert_ne!(paused.finish().0, 0);
}

pub(crate) fn an_owner_that_leaves_at_the_last_moment_is_not_doubled() {
    for step in [IMPORT, ADOPT] {
        let game = Game::with_farms("first", &["a", "b"]);
        game.call("/farm:a lamb");
        game.call("/farm:a/sheep:dolly hang_bell");
        let restore = format!("restore {} --context /farm:a/sheep:dolly/bell:brass", game.back_up("/"));
        game.call("/farm:a cull");
        game.call("/farm:a lamb");
        let paused = Paused::start(&game.loom, &restore, move |sent| sent.contains(step));
        game.call(r#"/ drive {"from":"/farm:a","to":"/farm:b"}"#);
        let (code, said) = paused.finish();
        assert!(code == 1 && said.contains("is now /farm:b/sheep:dolly"), "{said}");
        game.loom.ends_with(1, &format!("{restore} --resume"), "is now /farm:b/sheep:dolly");
        game.loom.ends_with(3, "call /farm:a/sheep:dolly hang_bell", "no_such_context");
        game.loom.says(&format!("{restore} --resume --yes"), "Restored");
        assert!(game.call(&format!("/farm:a/sheep:dolly/bell:brass {PROGRESS}")).is_null());
    }
}
