//! Who is online, and their chat.

use loom::prelude::*;

use crate::Refusal;
use crate::world::World;

/// Players attend the tavern for as long as they play, each at a table.
#[loom::context(owner = World, placement = Apart, subscribe = true)]
pub(crate) struct Tavern {
    here: Presence,
    #[visible]
    #[viewers(|table: &u32| [Group::of(table)])]
    tables: Map<Name, u32>,
    news: Outputs<News>,
}

/// What is heard in the tavern.
#[loom::data]
#[serde(rename_all = "snake_case")]
enum News {
    Came {
        who: Name,
    },
    Went {
        who: Name,
        why: Left,
    },
    /// Only the speaker's table hears this.
    Said {
        who: Name,
        text: Text<280>,
    },
}

#[loom::events]
impl Tavern {
    /// Sits down. A player who comes on a second device leaves on the first.
    #[on_join(allow = true, grace = "5s")]
    fn joined(&self, visit: &Visit, table: u32) {
        for older in self.here.of(&visit.name) {
            self.here.dismiss(&older, &loom::name!("replaced"));
        }
        self.tables.insert(&visit.name, table);
        self.news.emit(News::Came { who: visit.name.clone() });
    }

    #[on_leave]
    fn left(&self, visit: Visit, why: Left) {
        self.tables.remove(&visit.name);
        self.news.emit(News::Went { who: visit.name, why });
    }

    /// Speaks to the caller's table.
    #[event(allow = true)]
    fn say(&self, cx: &Cx<Self>, text: Text<280>) -> Result<(), Refusal> {
        let who = cx.caller_name();
        let table = self.tables.get(&who).ok_or(Refusal::NotHere)?;
        self.news.emit_to_group(cx, &Group::of(table), News::Said { who, text });
        Ok(())
    }
}
