//! A backup that f884216 wrote. `testing/system/tests/old_data/README.md` tells what it holds.

use loom_local::{LocalCluster, Options};

use crate::APPLICATION;
use crate::shell::Shell;

pub(crate) fn it_is_restored_with_all_that_it_held() {
    let environment = vec![(APPLICATION.into(), "archive".into())];
    let cluster = LocalCluster::start(Options { nodes: 1, environment, ..Options::default() }).unwrap();
    let (shell, file) = (Shell::of(&cluster), cluster.folder().join("archive.backup"));
    std::fs::write(&file, include_bytes!("../../../../testing/system/tests/old_data/archive.backup")).unwrap();
    shell.says(&format!("restore {}", file.display()), "Restored");
    shell.says("tasks retry --from /", "2");

    let (a, b) = ("--json call /wing:a contents", "--json call /wing:b contents");
    for state in ["Über", r#"{"Lent":{"days":-3}}"#, r#"["shelf 1",1]"#, r#""visits":8"#, "[[6,6],[7,7],[8,8]]"] {
        shell.says(a, state);
    }
    shell.says(b, r#""books":[1,5]"#);
    shell.soon_says(a, r#"["task 1 2",1],["task 5 6",1],["timer checkpointed",1],["timer logged",1]"#);
    shell.soon_says(b, r#"[["follow-up checkpointed",1],["follow-up logged",1]]"#);
    for round in ["checkpointed", "logged"] {
        shell.soon_says(a, &format!("daily {round}"));
        shell.soon_says("--json dead-letters", &format!("dead letter {round}"));
        shell.ends_with(3, &format!(r#"call / enrol {{"wing":"/wing:a","name":"{round}","books":0}}"#), "taken");
    }
}
