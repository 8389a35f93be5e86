//! A view of many entries is copied only for one who may see it, and all work on it is done in slices.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use loom_protocol::ErrorCode;
use loom_protocol::schema::Audience;
use loom_views::{Assembly, Group, IsDeclared, KindView, Shown, ViewField, ViewShape, Viewer, Views};
use serde_json::Value;

use super::bench::*;
use super::*;
use crate::message::view_stream::{News, Record, Step, ViewFeed};

const TILES: u64 = 50_000;

/// The root has tiles, which are each in one of two groups, and a viewers' map whose values name a group.
struct Table {
    world: Standalone,
    assembly: Assembly,
    /// How often a tile has been rendered.
    shown: Arc<AtomicUsize>,
    fed_bytes: usize,
    last_feed: Option<ViewFeed>,
    /// How long a commit takes, and when the next ends.
    commits: (Duration, Moment),
}

impl Table {
    fn new() -> Self {
        let mut world = world_of(|scope, method, number| match method {
            "paint" => {
                (0..number).for_each(|tile| scope.put(FieldId::of("tiles"), &tile.to_be_bytes(), &[tile as u8 % 2]))
            }
            "pave" => (0..64).for_each(|tile| {
                scope.put(FieldId::of("tiles"), &(TILES + number * 64 + tile).to_be_bytes(), &[0; 16 << 10])
            }),
            "seat" => scope.put(FieldId::of("seats"), b"someone", &[number as u8]),
            "flip" => {
                (0..number).for_each(|tile| scope.put(FieldId::of("tiles"), &tile.to_be_bytes(), &[2 + tile as u8 % 2]))
            }
            "reseat" => {
                scope.clear(FieldId::of("seats"));
                scope.put(FieldId::of("seats"), b"someone", &[number as u8]);
            }
            _ => scope.clear(FieldId::of("tiles")),
        });
        commit(&mut world, "paint", TILES);
        let shown = Arc::new(AtomicUsize::new(0));
        let (count, groups) = (shown.clone(), |value: Option<&[u8]>| Some(vec![Group::of(value?[0])]));
        let show = move |key: &[u8], value: Option<&[u8]>, _: IsDeclared<'_>| {
            count.fetch_add(1, Relaxed);
            let member = u64::from_be_bytes(key.try_into().ok()?).to_string().into();
            Some(Shown { member, value: value?.to_vec(), groups: groups(value) })
        };
        let fields =
            vec![ViewField { name: "tiles", audience: Audience::Everybody, shape: ViewShape::Map(Arc::new(show)) }];
        let mut views = Views::default();
        views.add(
            "",
            KindView {
                version: 1,
                fields,
                viewers: Some((FieldId::of("seats"), Arc::new(move |value, _| groups(value)))),
                groups: None,
            },
        );
        let mut assembly = Assembly::new(world.now.moment, GATEWAY.0, Path::root(), Arc::new(views), 1).screened();
        assembly.expect(world.now.moment, &viewer(), false);
        Self { world, assembly, shown, fed_bytes: 0, last_feed: None, commits: (Duration::ZERO, Moment(0)) }
    }

    fn step(&mut self) {
        let (mut asks, shown) = (Vec::new(), self.shown.load(Relaxed));
        self.assembly.poll(self.world.now.moment, |ask| asks.push(ask));
        assert!(self.shown.load(Relaxed) - shown < 5000, "one turn has rendered too much");
        for ask in asks {
            hand(&mut self.world, Incoming::Gateway(GATEWAY, FromGateway::View(Box::new(ask))));
        }
        let (now, shard) = (self.world.now, &mut self.world.shards[0]);
        if now.moment >= self.commits.1 {
            self.commits.1 = now.moment + self.commits.0;
            shard.turn(now);
        } else {
            shard.engine.work(now, true);
        }
        self.world.now.moment = self.world.now.moment + Duration::from_millis(2);
        for message in self.world.shards[0].engine.outbox().drain(..) {
            if let Outgoing::Gateway(_, ToGateway::View(feed)) = message {
                self.fed_bytes += postcard::to_stdvec(&feed).unwrap().len();
                self.last_feed = Some((*feed).clone());
                self.assembly.handle_feed(self.world.now.moment, *feed);
            }
        }
    }

    fn step_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.world.now.moment + Duration::from_secs(10);
        while !is_done(self) {
            assert!(self.world.now.moment < deadline, "the view is not getting on");
            self.step();
        }
    }

    fn catch_up(&mut self) {
        let question = self.assembly.question();
        self.step_until(|table| table.assembly.answered() >= question);
    }

    /// Runs an event, and leaves its feeds to [`Self::step`].
    fn play(&mut self, method: &str, number: u64) {
        send(&mut self.world, method, number);
        self.step();
    }

    /// Brings a copy up to date, and checks that it has just the tiles of this group.
    fn check_copy(&mut self, copy: &mut (Value, Option<Stamp>), group: Option<u64>) {
        self.catch_up();
        self.assembly.check(&viewer(), None, None).unwrap();
        let (cache, mut slices) = (self.assembly.cache(), 1);
        let mut picking = cache.begin_picking(copy.1);
        while !cache.pick_some(&viewer(), &mut picking) {
            slices += 1;
        }
        assert!(slices > 1, "one turn has picked too much");
        picking.into_changes().iter().for_each(|change| change.apply(&mut copy.0).unwrap());
        copy.1 = cache.stamp();
        let tiles = (0..TILES).filter(|tile| Some(tile % 2) == group);
        assert!(copy.0["tiles"] == tiles.map(|tile| (tile.to_string(), tile % 2)).collect::<Value>());
    }
}

fn viewer() -> Viewer {
    Viewer::new(&player(), false)
}

#[test]
fn a_player_without_a_seat_has_nothing_copied_and_is_let_in_once_he_has_one() {
    let mut table = Table::new();
    table.catch_up();
    assert_eq!(table.assembly.check(&viewer(), None, None).err().map(|error| error.code), Some(ErrorCode::Forbidden));
    assert!(table.fed_bytes < 1000 && table.shown.load(Relaxed) == 0, "{} bytes were copied", table.fed_bytes);

    table.play("seat", 0);
    table.assembly.expect(table.world.now.moment, &viewer(), false);
    table.check_copy(&mut Default::default(), Some(0));
}

#[test]
fn a_copy_follows_changes_that_take_many_slices() {
    let (mut table, mut copy) = (Table::new(), Default::default());
    table.play("seat", 0);
    table.check_copy(&mut copy, Some(0));
    table.play("seat", 1);
    table.check_copy(&mut copy, Some(1));
    table.play("clear", 0);
    table.check_copy(&mut copy, None);
}

#[test]
fn a_rendering_starts_over_with_its_stream() {
    let mut table = Table::new();
    table.play("seat", 1);
    table.step_until(|table| table.shown.load(Relaxed) > 10_000);
    assert!(!table.assembly.is_settled());
    let over = ViewFeed { news: News::Over, ..table.last_feed.take().unwrap() };
    assert!(table.assembly.handle_feed(table.world.now.moment, over));
    table.check_copy(&mut Default::default(), Some(1));
}

/// How many tiles are rendered before a change of one is shown, if the stream `starts_over` as after a move, or does not.
fn rendered_before_a_change(starts_over: bool) -> usize {
    let mut table = Table::new();
    table.play("seat", 0);
    table.catch_up();
    let before = table.shown.load(Relaxed);
    if starts_over {
        let over = ViewFeed { news: News::Over, ..table.last_feed.take().unwrap() };
        assert!(table.assembly.handle_feed(table.world.now.moment, over));
    }
    table.play("paint", 1);
    table.catch_up();
    table.shown.load(Relaxed) - before
}

#[test]
fn a_change_does_not_wait_for_the_whole_view() {
    assert!(rendered_before_a_change(false) < 5000);
}

#[test]
fn a_change_does_not_wait_for_the_whole_view_after_a_move() {
    assert!(rendered_before_a_change(true) < 5000, "gateway-10: changes pause while all is rendered again");
}

#[test]
fn clearing_one_field_renders_no_other() {
    let (mut table, mut copy) = (Table::new(), Default::default());
    table.play("seat", 0);
    table.check_copy(&mut copy, Some(0));
    let before = table.shown.load(Relaxed);
    table.play("reseat", 1);
    table.check_copy(&mut copy, Some(1));
    assert_eq!(table.shown.load(Relaxed), before);
}

#[test]
fn what_one_event_has_changed_is_rendered_in_slices() {
    let (mut table, mut copy) = (Table::new(), Default::default());
    table.play("seat", 0);
    table.check_copy(&mut copy, Some(0));
    table.play("flip", TILES);
    table.check_copy(&mut copy, None);
}

#[test]
fn one_who_sees_little_of_a_large_view_joins_it_and_changes_groups_in_one_slice() {
    let (mut table, mut copy, mut stamp) = (Table::new(), Value::Null, None);
    table.play("flip", 4);
    for (group, tiles) in [(2, serde_json::json!({"0": 2, "2": 2})), (3, serde_json::json!({"1": 3, "3": 3}))] {
        table.play("seat", group);
        table.assembly.expect(table.world.now.moment, &viewer(), false);
        table.catch_up();
        let cache = table.assembly.cache();
        let changes = cache.changes_within(&viewer(), stamp, usize::MAX).expect("it takes one slice");
        changes.iter().for_each(|change| change.apply(&mut copy).unwrap());
        assert_eq!(copy["tiles"], tiles);
        stamp = cache.stamp();
    }
}

/// Whether a view of about so many MiB has its first update within the 10 s that are promised, if a commit takes 200 ms.
fn is_first_update_in_time(mebibytes: u64) -> bool {
    let mut table = Table::new();
    (0..mebibytes).for_each(|number| commit(&mut table.world, "pave", number));
    commit(&mut table.world, "seat", 0);
    table.commits.0 = Duration::from_millis(200);
    let deadline = table.world.now.moment + Duration::from_secs(10);
    while table.assembly.answered() == 0 && table.world.now.moment < deadline {
        table.step();
    }
    assert!(table.fed_bytes > 16 << 20, "the copy is not getting on");
    table.assembly.answered() > 0
}

#[test]
fn several_slices_of_a_first_copy_share_a_commit() {
    assert!(is_first_update_in_time(16));
}

#[test]
fn a_huge_view_has_its_first_update_in_time() {
    assert!(is_first_update_in_time(64), "gateway-10: the first update is late");
}

/// The update that is being picked would tell its client that it is in sync.
#[test]
fn a_view_that_is_held_answers_no_question_though_it_has_grown_too_large() {
    let mut table = Table::new();
    table.play("seat", 0);
    table.catch_up();
    table.assembly.hold(true);
    let over = ViewFeed { news: News::Over, ..table.last_feed.take().unwrap() };
    assert!(table.assembly.handle_feed(table.world.now.moment, over));
    let question = table.assembly.question();
    table.step_until(|table| table.last_feed.is_some());
    let mut feed = table.last_feed.take().unwrap();
    let News::Slice(slice) = &mut feed.news else { panic!("the new copy has not begun") };
    let mut records = Vec::new();
    let step = Step::Put(b"a huge cell", &vec![0; 129 << 20]);
    Record { stamp: Stamp::default(), path: "/", step }.append_to(&mut records);
    (slice.number, slice.records) = (slice.number + 1, records.into());
    assert!(table.assembly.handle_feed(table.world.now.moment, feed));
    table.step();
    assert!(table.assembly.answered() < question);
    table.assembly.hold(false);
    table.step();
    assert!(table.assembly.has_given_up());
}
