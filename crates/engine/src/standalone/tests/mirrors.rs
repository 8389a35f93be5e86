//! A view that is assembled while a subtree is being restored.

use loom_protocol::backup::{self, Chunk, Import, Opened, Read};

use super::bench::*;
use super::*;
use crate::view::{Assembly, Viewer};

#[test]
fn a_view_that_was_copied_during_a_restore_shows_the_subtree_once_its_owner_lists_it() {
    let handler = |scope: &Scope, _: &str, _| assert!(scope.create_child("kind", "saved"));
    let (mut old, mut new) = (world_of(handler), world_of(handler));
    let child = Path::root().child("kind", "saved").unwrap();
    commit(&mut old, "create", 0);
    let Opened { snapshot, stamp, .. } = operate(&mut old, &child, backup::OPEN, &()).to_value().unwrap();
    let read = Read { snapshot, from: None, without: Vec::new() };
    let Chunk { parts, .. } = operate(&mut old, &child, backup::READ, &read).to_value().unwrap();

    operate(&mut new, &child, backup::IMPORT, &Import { stamp, parts, restore: Default::default() });
    let mut assembly = Assembly::new(new.now.moment, GATEWAY.0, Path::root(), new.application.views(), 1);
    assert!(new.catch_up(&mut assembly));
    operate(&mut new, &Path::root(), backup::ADOPT, &child);
    assert!(new.catch_up(&mut assembly));
    let view = views::snapshot(&assembly, &Viewer::new(&player(), true));
    assert_eq!(view, serde_json::json!({"children": {"saved": {}}}));
}
