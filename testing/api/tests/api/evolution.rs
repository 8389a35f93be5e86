//! State that an older build wrote: upgrades, changed bounds, and what can no longer be read.

use loom::testing::{Sandbox, json};

use crate::name;

mod first {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Guild {
        heroes: Children<Hero>,
    }

    #[loom::context(owner = Guild)]
    struct Hero {
        silver: Value<u32>,
        title: Value<String>,
        deeds: Recent<u8, 4>,
    }

    #[loom::events]
    impl Guild {
        #[event]
        pub(super) fn enlist(&self, hero: Name, silver: u32, title: String) {
            self.heroes.get_or_create(&hero).equip(silver, title);
        }
    }

    #[loom::events]
    impl Hero {
        #[event]
        fn equip(&self, silver: u32, title: String) {
            self.silver.set(silver);
            if !title.is_empty() {
                self.title.set(title);
            }
            for deed in 1..=5 {
                self.deeds.push(deed);
            }
        }
    }
}

/// Silver became copper, `deeds` shrank, and by mistake `title` changed its type without an upgrade.
mod second {
    use loom::prelude::*;

    #[loom::context]
    pub(super) struct Guild {
        heroes: Children<Hero>,
    }

    #[loom::context(owner = Guild, version = 2)]
    pub(super) struct Hero {
        copper: Counter,
        title: Value<u8>,
        deeds: Recent<u8, 2>,
    }

    #[loom::events]
    impl Guild {
        #[event]
        pub(super) fn enlist(&self, hero: Name) {
            self.heroes.create(&hero);
        }

        #[event(read_only)]
        fn copper(&self) -> Vec<i64> {
            self.heroes.at_once(|hero| hero.copper())
        }
    }

    #[loom::events]
    impl Hero {
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, cx: &Cx<Self>, from: u32) {
            assert_eq!(from, 1);
            self.copper.add(i64::from(cx.former::<Value<u32>>("silver").take()) * 100 + 1);
        }

        #[event(read_only)]
        fn copper(&self) -> i64 {
            self.copper.get()
        }

        #[event(read_only)]
        fn cheat(&self) {
            self.copper.add(1);
        }

        #[event]
        fn promote(&self) {
            self.title.set(1);
        }

        #[event(read_only)]
        pub(super) fn deeds(&self) -> Vec<(u64, u8)> {
            self.deeds.entries()
        }
    }
}

fn upgraded() -> Sandbox<second::Guild> {
    let guild = Sandbox::<first::Guild>::new();
    guild.root().enlist(name("ada"), 3, "the bold".into());
    guild.root().enlist(name("bob"), 5, String::new());
    assert!(guild.check_build::<second::Guild>().unwrap_err().contains("`title` was text, and is u8"));
    guild.force_upgrade()
}

#[test]
fn an_upgrade_runs_once_on_first_use_even_by_a_read_and_not_for_new_contexts() {
    let guild = upgraded();
    guild.root().enlist(name("cy"));
    assert_eq!(guild.inspect_stored("/hero:ada")["$version"], 1);
    assert_eq!(guild.call("/hero:ada", "copper", json!({})), Ok(json!(301)));
    assert_eq!(guild.inspect_stored("/hero:ada")["$version"], 2);
    for _ in 0..2 {
        assert_eq!(guild.call("/", "copper", json!({})), Ok(json!([301, 501, 0])));
    }
}

#[test]
fn inspecting_shows_upgraded_state_and_stores_nothing() {
    let guild = upgraded();
    for _ in 0..2 {
        let shown = guild.inspect("/hero:ada");
        assert_eq!([&shown["copper"], &shown["$version"], &shown["$stored_version"]], [301, 2, 1]);
        assert_eq!(guild.inspect_stored("/hero:ada")["copper"], 0);
    }
    assert_eq!(guild.call_as("ada", "/hero:ada", "loom.upgrade", json!({})).unwrap_err().code, "forbidden");
    for was_due in [true, false] {
        assert_eq!(guild.call("/hero:ada", "loom.upgrade", json!({})), Ok(json!({ "upgraded": was_due })));
    }
    assert_eq!(guild.inspect("/hero:ada"), guild.inspect_stored("/hero:ada"));
    assert_eq!(guild.inspect("/hero:ada")["copper"], 301);
}

#[test]
fn an_upgrade_does_not_let_a_read_only_event_write() {
    assert_eq!(upgraded().call("/hero:ada", "cheat", json!({})).unwrap_err().code, "handler_failed");
}

#[test]
fn a_bounded_list_may_change_its_bound() {
    assert_eq!(upgraded().at::<second::Hero>("/hero:ada").deeds(), [(4, 4), (5, 5)]);
}

#[test]
fn unreadable_state_fails_its_context_alone_and_is_not_overwritten() {
    let guild = upgraded();
    let declined = guild.call("/hero:ada", "promote", json!({})).unwrap_err();
    assert!(declined.code == "handler_failed" && declined.message.contains("/hero:ada"), "{declined}");
    assert_eq!(guild.inspect("/hero:ada")["title"]["stored"], "the bold");
    assert_eq!(guild.call("/hero:bob", "promote", json!({})), Ok(json!({})));
}

#[test]
fn an_older_build_refuses_state_that_was_upgraded_and_serves_the_rest() {
    let guild = upgraded();
    guild.call("/hero:bob", "promote", json!({})).unwrap();
    let guild = guild.force_upgrade::<first::Guild>();
    let equip = |hero| guild.call(hero, "equip", json!({"silver": 1, "title": ""}));
    assert!(equip("/hero:bob").unwrap_err().message.contains("version 2"));
    assert!(equip("/hero:ada").is_ok());
}
