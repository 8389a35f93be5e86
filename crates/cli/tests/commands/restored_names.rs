//! `find` has every findable context of a subtree as soon as that is restored, and its owners too.

use loom::prelude::*;
use loom_local::{LocalCluster, Options};
use serde_json::json;

use crate::shell::Shell;

#[loom::context]
pub(crate) struct Port {
    docks: Children<Dock>,
}

#[loom::context(owner = Port, findable = true)]
struct Dock {
    ships: Children<Ship>,
}

#[loom::context(owner = Dock, findable = true)]
struct Ship {
    sailors: Children<Sailor>,
}

#[loom::context(owner = Ship, findable = true)]
struct Sailor {}

#[loom::events]
impl Port {
    #[event]
    fn launch(&self, dock: Name) {
        self.docks.get_or_create(&dock).launch();
    }

    #[event]
    fn raze(&self, dock: Name) {
        self.docks.delete(&dock);
    }
}

#[loom::events]
impl Dock {
    #[internal]
    fn launch(&self) {
        self.ships.get_or_create(&loom::name!("ark")).hire();
    }
}

#[loom::events]
impl Ship {
    #[internal]
    fn hire(&self) {
        self.sailors.create(&loom::name!("ada"));
    }
}

#[loom::events]
impl Sailor {}

pub(crate) fn a_deleted_subtree_is_found_again_and_is_struck_off_when_it_is_deleted_once_more() {
    let environment = vec![(crate::APPLICATION.into(), "port".into())];
    let cluster = LocalCluster::start(Options { nodes: 1, environment, ..Options::default() }).unwrap();
    let (loom, file) = (Shell::of(&cluster), cluster.folder().join("ark").display().to_string());
    let find = |kind: &str, name: &str| format!(r#"--json call / loom.find {{"kind":"{kind}","name":"{name}"}}"#);
    let paths = |kind, name| loom.json(&find(kind, name)["--json ".len()..])["ok"]["paths"].take();
    for dock in ["east", "west"] {
        loom.says(&format!(r#"call / launch {{"dock":"{dock}"}}"#), "{}");
    }
    loom.json(&format!("backup {file} --context /dock:east/ship:ark"));
    loom.says(r#"call / raze {"dock":"east"}"#, "{}");
    loom.says(&format!("restore {file}"), "Restored");
    assert_eq!(paths("dock", "east"), json!(["/dock:east"]));
    assert_eq!(paths("ship", "ark"), json!(["/dock:east/ship:ark", "/dock:west/ship:ark"]));
    assert_eq!(paths("sailor", "ada"), json!(["/dock:east/ship:ark/sailor:ada", "/dock:west/ship:ark/sailor:ada"]));

    loom.says(r#"call / raze {"dock":"east"}"#, "{}");
    loom.soon_says(&find("dock", "east"), r#""paths":[]"#);
    loom.soon_says(&find("ship", "ark"), r#""paths":["/dock:west/ship:ark"]"#);
    loom.soon_says(&find("sailor", "ada"), r#""paths":["/dock:west/ship:ark/sailor:ada"]"#);
}
