//! Tables that the root publishes for every context.

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

#[loom::data]
struct Spell(u32);

impl loom::Row for Spell {
    type Key = (Name, u32);
    const TABLE: &str = "spells";
}

#[loom::data]
struct Motto(String);

impl loom::Row for Motto {
    type Key = u32;
    const TABLE: &str = "mottoes";
}

#[loom::context]
struct School {
    spells: Shared<Spell>,
    mottoes: Shared<Motto>,
    towers: Children<Tower>,
}

#[loom::context(owner = School)]
struct Tower {}

#[loom::events]
impl School {
    #[event]
    fn stage(&self, level: u32, cost: u32) {
        self.spells.stage(&(name("fire"), level), Spell(cost));
    }

    #[event]
    fn discard(&self) {
        self.spells.discard_draft();
    }

    /// Returns what a tower reads in the same event.
    #[event]
    fn publish(&self, fails: bool) -> Vec<u32> {
        self.spells.publish();
        assert!(!fails);
        self.costs()
    }

    #[event]
    fn proclaim(&self) {
        self.mottoes.stage(&0, Motto("lux".into()));
        self.mottoes.publish();
    }

    #[event]
    fn costs(&self) -> Vec<u32> {
        self.towers.get_or_create(&name("north")).costs()
    }
}

#[loom::events]
impl Tower {
    #[query]
    fn costs(&self, cx: &Cx) -> Vec<u32> {
        cx.shared::<Spell>().entries().into_iter().map(|(_, spell)| spell.0).collect()
    }

    #[query]
    fn look_up(&self, cx: &Cx, level: u32) -> (Option<Spell>, Option<Motto>) {
        (cx.shared::<Spell>().get(&(name("fire"), level)), cx.shared::<Motto>().get(&0))
    }
}

#[test]
fn a_draft_is_seen_only_once_it_is_published_and_replaces_its_whole_table() {
    for school in [Sandbox::<School>::new(), Sandbox::together()] {
        school.root().stage(3, 30);
        school.root().stage(1, 10);
        assert!(school.call("/", "publish", json!({"fails": true})).is_err());
        assert!(school.root().publish(false).is_empty());
        school.root().proclaim();
        school.root().stage(9, 90);
        assert_eq!(school.root().costs(), [10, 30]);
        assert_eq!(school.inspect("/")["spells"], json!({"published_rows": 2, "staged_rows": 1}));

        school.root().discard();
        school.root().stage(2, 20);
        assert_eq!(school.root().publish(false), [10, 30]);
        let look_up = |level| school.at::<Tower>("/tower:north").look_up(level);
        assert_eq!([look_up(1).0, look_up(2).0, look_up(3).0], [None, Some(Spell(20)), None]);
        school.root().publish(false);
        assert_eq!(look_up(2), (None, Some(Motto("lux".into()))));
    }
}

#[test]
#[should_panic(expected = "the field `charms` of `annex` has rows whose `TABLE` is `spells`")]
fn a_table_has_the_name_of_its_field() {
    #[loom::context]
    struct Annex {
        charms: Shared<Spell>,
    }

    #[loom::events]
    impl Annex {
        #[event]
        fn publish(&self) {
            self.charms.publish();
        }
    }

    loom::application::<Annex>();
}
