//! Ranges of maps, tuple keys, leaderboards, and pages of children.

#![expect(dead_code, reason = "some of these builds are only compared")]

use std::ops::Bound;

use loom::prelude::*;
use loom::testing::{Sandbox, json};

use crate::name;

/// A root type with these options, fields and methods.
macro_rules! root {
    ($name:ident($($options:tt)*) { $($fields:tt)* } $($methods:tt)*) => {
        #[loom::context($($options)*)]
        struct $name { $($fields)* }

        #[loom::events]
        impl $name { $($methods)* }
    };
}

macro_rules! verdict {
    ($old:ty => $new:ty) => {{
        root!(Old() { f: $old });
        root!(New() { f: $new });
        Sandbox::<Old>::together().check_build::<New>()
    }};
}

#[loom::refusal]
enum Refusal {
    Undone,
}

fn keys<K, V>(entries: impl Iterator<Item = (K, V)>) -> Vec<K> {
    entries.map(|(key, _)| key).collect()
}

#[test]
fn a_range_is_read_from_both_ends_and_sees_the_events_own_writes() {
    root!(Shelf() { before: Map<i32, ()>, books: Map<i32, bool>, after: Map<i32, ()> }
        #[event]
        fn check(&self) {
            let books = &self.books;
            self.before.insert(&0, ());
            self.after.insert(&0, ());
            assert!(books.is_empty() && books.first().is_none() && books.last().is_none());
            (-3..=3).for_each(|key| _ = books.insert(&key, key > 0));
            assert_eq!((books.first(), books.last(), books.len()), (Some((-3, false)), Some((3, true)), 7));
            assert_eq!(keys(books.range(-1..2)), [-1, 0, 1]);
            assert_eq!(keys(books.range((Bound::Excluded(-1), Bound::Included(2))).rev()), [2, 1, 0]);
            assert_eq!(keys(books.range(..).after(Some(&-2)).before(Some(&1))), [-1, 0]);
            assert_eq!(keys(books.range(0..2).after(Some(&-9)).before(Some(&9))), [0, 1]);
            assert_eq!(keys(books.range(..3).skip(4)), [1, 2]);
            assert!(books.range(..0).nth(3).is_none());

            let inverted = || books.range((Bound::Included(2), Bound::Excluded(-2)));
            assert_eq!((inverted().count(), inverted().next(), inverted().next_back()), (0, None, None));
            let mut both = books.range(0..=1);
            assert_eq!([both.next_back(), both.next(), both.next_back()], [Some((1, true)), Some((0, false)), None]);
            assert_eq!(both.after(Some(&-9)).count(), 0);

            let thinned = books.range(..).inspect(|(key, _)| _ = books.remove(&(key + 1)));
            assert_eq!(keys(thinned), [-3, -1, 1, 3]);
            books.clear();
            assert_eq!((self.before.len(), books.len(), self.after.len()), (1, 0, 1));
        }
    );
    Sandbox::<Shelf>::new().root().check();
}

/// To read each entry would pass `EVENT_STEPS`.
#[test]
fn entries_are_skipped_unread_from_either_end() {
    root!(Inbox() { letters: Map<u32, ()> }
        #[event]
        fn check(&self) {
            (0..3000).for_each(|number| _ = self.letters.insert(&number, ()));
            for skipped in 0..3000 {
                assert_eq!(keys(self.letters.range(..).skip(skipped).take(1)), [skipped as u32]);
                assert_eq!(keys(self.letters.range(..).rev().skip(skipped).take(1)), [2999 - skipped as u32]);
            }
            let mut few = self.letters.range(5..9);
            assert_eq!([few.nth_back(1), few.next(), few.nth_back(1), few.next()], [Some((7, ())), Some((5, ())), None, None]);
            assert_eq!(self.letters.range(..).nth_back(usize::MAX), None);
        }
    );
    Sandbox::<Inbox>::together().root().check();
}

/// With a list of locks, each of these took quadratic time.
#[test]
fn an_event_across_shards_may_read_very_many_stretches() {
    root!(Town() { markets: Children<Market> }
        #[event]
        fn open(&self, items: u32) {
            self.markets.get_or_create(&name("a")).open(items);
        }

        #[event]
        fn sell_out(&self, items: u32) -> (usize, usize) {
            let market = self.markets.get_or_create(&name("a"));
            (market.count_stocked(items), market.drain())
        }
    );
    root!(Market(owner = Town) { offers: Map<(u32, u32), ()> }
        #[internal]
        fn open(&self, items: u32) {
            (0..items).for_each(|item| _ = self.offers.insert(&(item, 1), ()));
        }

        #[internal]
        fn count_stocked(&self, items: u32) -> usize {
            (0..items).filter_map(|item| self.offers.starting_with(&item).next()).count()
        }

        #[internal]
        fn drain(&self) -> usize {
            std::iter::from_fn(|| self.offers.remove(&self.offers.first()?.0)).count()
        }
    );
    let town = Sandbox::<Town>::new();
    town.root().open(50_000);
    assert_eq!(town.root().sell_out(50_000), (50_000, 50_000));
}

#[test]
fn the_empty_text_is_a_key_like_any_other_and_a_bound_may_be_longer_than_any_key() {
    root!(Words() { words: Map<String, u32> }
        #[event]
        fn check(&self) {
            for word in ["b", "", "a"] {
                self.words.insert(&word.into(), 1);
            }
            assert_eq!(keys(self.words.range(..).rev()), ["b", "a", ""]);
            assert_eq!(keys(self.words.range(.."a".repeat(100_000))), ["", "a"]);
            assert_eq!(self.words.len(), 3);
        }
    );
    Sandbox::<Words>::new().root().check();
}

#[test]
fn tuple_keys_are_found_by_their_first_parts_and_shown_as_json() {
    root!(Market() { #[visible] offers: Map<(Name, i64, u32), bool> }
        #[event]
        fn check(&self) {
            for (item, price, number) in [("axe", 7, 1), ("ax", 256, 2), ("ax", -1, 3), ("ax", 256, 0)] {
                self.offers.insert(&(name(item), price, number), true);
            }
            let numbers = |keys: Vec<(Name, i64, u32)>| Vec::from_iter(keys.iter().map(|key| key.2));
            assert_eq!(numbers(keys(self.offers.starting_with(&name("ax")))), [3, 0, 2]);
            assert_eq!(numbers(keys(self.offers.starting_with(&(name("ax"), 256)).rev())), [2, 0]);
            assert_eq!(self.offers.starting_with(&name("a")).count(), 0);
        }
    );
    let market = Sandbox::<Market>::new();
    market.root().check();
    let shown =
        json!({r#"["ax",-1,3]"#: true, r#"["ax",256,0]"#: true, r#"["ax",256,2]"#: true, r#"["axe",7,1]"#: true});
    assert_eq!(market.inspect("/")["offers"], shown);
    assert_eq!(market.view("/").unwrap()["offers"], shown);
}

root!(Board() { #[visible] scores: Ranked<u32, (u32, i64)> }
    #[event]
    fn submit(&self, player: u32, points: u32, time: i64) {
        self.scores.insert(&player, (points, -time));
    }

    #[event]
    fn fill(&self, players: u32) {
        (0..players).for_each(|player| self.scores.update(&player, |score| score.0 += player * 7919 % players));
    }

    #[event]
    fn reset(&self, is_undone: bool) -> Result<(), Refusal> {
        self.scores.remove(&1);
        self.scores.clear();
        self.fill(20_000);
        self.scores.clear();
        self.submit(5, 1, 0);
        if is_undone { Err(Refusal::Undone) } else { Ok(()) }
    }

    #[event(read_only)]
    fn rank(&self, player: u32) -> (Option<u64>, usize) {
        (self.scores.rank(&player), self.scores.len())
    }

    #[event(read_only)]
    fn page(&self, from: u64, most: usize) -> Vec<Standing<u32, (u32, i64)>> {
        self.scores.page(from, most)
    }
);

#[test]
fn the_highest_score_is_first_and_ties_go_to_the_lesser_key() {
    let board = Sandbox::<Board>::new();
    for (player, points, time) in [(1, 5, 0), (4, 9, 20), (3, 9, 10), (2, 9, 20), (1, 10, 30)] {
        board.root().submit(player, points, time);
    }
    let ranks = |from, most| Vec::from_iter(board.root().page(from, most).iter().map(|line| (line.rank, line.key)));
    assert_eq!(ranks(0, 9), [(1, 1), (2, 3), (3, 2), (4, 4)]);
    assert_eq!((ranks(3, 1), ranks(5, 1), ranks(u64::MAX, usize::MAX)), (vec![(3, 2)], vec![], vec![]));
    assert_eq!((board.root().rank(2), board.root().rank(9)), ((Some(3), 4), (None, 4)));
    assert_eq!(board.inspect("/")["scores"][1], json!([3, [9, -10]]));
    assert_eq!(
        board.view("/").unwrap()["scores"],
        json!({"1": [10, -30], "2": [9, -20], "3": [9, -10], "4": [9, -20]})
    );
}

#[test]
fn a_large_board_is_whole_after_a_clearing_that_is_undone_and_empty_after_one_that_stands() {
    let board = Sandbox::<Board>::new();
    board.root().fill(50_000);
    assert!(board.root().reset(true).is_err());
    for player in [0, 1, 5, 31_337, 49_999] {
        let (points, key) = (player * 7919 % 50_000, player);
        let rank = u64::from(50_000 - points);
        assert_eq!(board.root().rank(player), (Some(rank), 50_000));
        assert_eq!(board.root().page(rank, 1), [Standing { rank, key, score: (points, 0) }]);
    }
    assert_eq!(board.inspect("/")["scores"][1000], "… and 49000 more");
    assert!(board.root().reset(false).is_ok());
    assert_eq!(board.inspect("/")["scores"], json!([[5, [1, 0]]]));
}

#[test]
fn an_applications_own_key_may_be_a_score() {
    #[loom::data]
    #[derive(Default)]
    struct Lap {
        ms: u32,
    }

    impl std::fmt::Display for Lap {
        fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            self.ms.fmt(f)
        }
    }

    /// A faster lap is the higher score.
    impl loom::Key for Lap {
        fn to_bytes(&self) -> impl AsRef<[u8]> {
            (!self.ms).to_be_bytes()
        }

        fn from_bytes(bytes: &[u8]) -> Option<Self> {
            Some(Self { ms: !u32::from_be_bytes(bytes.try_into().ok()?) })
        }
    }

    root!(Track() { laps: Ranked<u32, Lap> }
        #[event]
        fn drive(&self, driver: u32, ms: u32) {
            self.laps.update(&driver, |lap| lap.ms = ms);
        }
    );
    let track = Sandbox::<Track>::new();
    for (driver, ms) in [(1, 100), (2, 255), (1, 300)] {
        track.root().drive(driver, ms);
    }
    assert_eq!(track.inspect("/")["laps"], json!([[2, {"ms": 255}], [1, {"ms": 300}]]));
}

#[test]
fn children_are_paged_by_name() {
    root!(Town() { houses: Children<House>, housemaids: Children<Housemaid> }
        #[event]
        fn check(&self) {
            self.housemaids.create(&name("a"));
            assert!(self.houses.is_empty());
            for house in ["c", "a", "ab", "b"] {
                self.houses.create(&name(house));
            }
            assert_eq!(self.houses.names_after("", 2), [name("a"), name("ab")]);
            assert_eq!(self.houses.names_after("ab", 9), [name("b"), name("c")]);
            assert_eq!((self.houses.names_after("c", 9), self.houses.len()), (vec![], 4));
        }
    );
    root!(House(owner = Town) {});
    root!(Housemaid(owner = Town) {});
    Sandbox::<Town>::new().root().check();
}

#[test]
fn a_deploy_may_widen_the_parts_of_keys_and_scores_but_not_change_how_they_are_stored() {
    assert_eq!(verdict!(Map<(Name, u32), bool> => Map<(String, u64), bool>), Ok(()));
    assert_eq!(verdict!(Ranked<u32, (i32, u32)> => Ranked<u64, (i64, u64)>), Ok(()));
    for (verdict, said) in [
        (verdict!(Map<(Name, u32), bool> => Map<(Name, i64), bool>), "the keys of `f`"),
        (verdict!(Map<(u32, u32), bool> => Map<(u32, u32, u32), bool>), "the keys of `f`"),
        (verdict!(Map<u32, bool> => Map<(u32, u32), bool>), "the keys of `f`"),
        (verdict!(Ranked<Name, u32> => Ranked<Name, i64>), "the scores of `f`"),
        (verdict!(Map<Name, u32> => Ranked<Name, u32>), "is a ranked field"),
    ] {
        assert!(verdict.as_ref().is_err_and(|why| why.contains(said)), "{verdict:?}");
    }
}

#[test]
fn an_upgrade_to_or_from_a_leaderboard_must_rewrite_its_entries() {
    root!(Plain() { scores: Map<u32, u32> }
        #[event]
        fn fill(&self) {
            (1..=3).for_each(|player| _ = self.scores.insert(&player, player));
        }
    );
    macro_rules! upgraded {
        ($name:ident, $version:literal, $field:ty $(, $former:ty)?) => {
            root!($name(version = $version) { scores: $field }
                #[upgrade(converts = ["scores"])]
                fn upgrade(&self, _cx: &Cx<Self>, _from: u32) {
                    $(for (player, score) in _cx.former::<$former>("scores").take() {
                        self.scores.insert(&player, score);
                    })?
                }
            );
        };
    }
    upgraded!(Converted, 2, Ranked<u32, u32>, Map<u32, u32>);
    upgraded!(Unconverted, 2, Ranked<u32, u32>);
    upgraded!(Signed, 3, Ranked<u32, i64>);
    upgraded!(HalfBack, 3, Map<u32, u32>, Map<u32, u32>);
    upgraded!(Back, 3, Map<u32, u32>, Ranked<u32, u32>);
    fn upgrades<R: loom::Root>(world: &Sandbox<R>) -> bool {
        world.call("/", "loom.upgrade", json!({})).is_ok()
    }
    let plain = || {
        let world = Sandbox::<Plain>::new();
        world.root().fill();
        world
    };
    let converted = || {
        let world = plain().upgrade::<Converted>();
        assert!(upgrades(&world));
        world
    };
    assert_eq!(converted().inspect("/")["scores"], json!([[3, 3], [2, 2], [1, 1]]));
    assert!(upgrades(&converted().upgrade::<Back>()));
    assert!(!upgrades(&plain().upgrade::<Unconverted>()));
    assert!(!upgrades(&converted().upgrade::<Signed>()));
    assert!(!upgrades(&converted().upgrade::<HalfBack>()));
}
