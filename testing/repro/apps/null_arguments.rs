//! Events whose arguments differ only in where they hold a `null`, for `checks/retries/roles_and_forms.py`.

use loom::prelude::*;

#[loom::data]
enum Change {
    Title(Option<String>),
    Guild(Option<String>),
}

#[loom::context]
struct World {
    changes: Counter,
}

#[loom::events]
impl World {
    #[event]
    fn change(&self, change: Change) -> String {
        self.changes.add(1);
        match change {
            Change::Title(title) => format!("title {title:?}"),
            Change::Guild(guild) => format!("guild {guild:?}"),
        }
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
