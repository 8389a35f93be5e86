//! The directory of names while it hears late of changes of owner and deletions, which whole subtrees make.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use loom::prelude::*;
use loom::testing::{START_MS, Value as Json, json};
use loom_engine::{Application, Failure, Layout, Placement, Scope, Standalone, limits};
use loom_protocol::backup::RELIST;
use loom_protocol::{CallError, Caller, Encoding, Outcome, Path, Payload, Role};
use loom_units::Random;

#[loom::context]
struct Drive {
    folders: Children<Folder>,
    returned: Counter,
}

#[loom::context(owner = [Drive, Self])]
struct Folder {
    folders: Children<Self>,
    files: Children<File>,
}

#[loom::context(owner = Folder, unique)]
struct File {
    letters: Counter,
}

#[loom::events]
impl Drive {
    #[event]
    fn make(&self, folder: Name) {
        self.folders.get_or_create(&folder);
    }

    #[event]
    fn remove(&self, folder: Name) {
        self.folders.delete(&folder);
    }

    #[event]
    fn create(&self, cx: &Cx<Self>, file: Address<File>) -> bool {
        cx.create_unique(&file).is_some()
    }

    /// Creates `first` unless its name is taken, deletes a folder, and tries to create `second`.
    #[event]
    fn replace(&self, cx: &Cx<Self>, first: Address<File>, folder: Name, second: Address<File>) -> bool {
        cx.create_unique(&first);
        self.folders.delete(&folder);
        cx.create_unique(&second).is_some()
    }

    #[event]
    fn create_in_passing(
        &self,
        cx: &Cx<Self>,
        from: Address<Folder>,
        to: Address<Folder>,
        file: Address<File>,
    ) -> bool {
        let parcel = cx.owned(&from).unwrap().give(&loom::name!("in"), &to);
        let is_created = cx.create_unique(&file).is_some();
        cx.owned(&to).unwrap().receive(parcel);
        is_created
    }

    #[event]
    fn shift(&self, cx: &Cx<Self>, folder: Name, from: Address<Folder>, to: Address<Folder>) {
        cx.owned(&to).unwrap().receive(cx.owned(&from).unwrap().give(&folder, &to));
    }

    #[event]
    fn write(&self, cx: &Cx, to: Name) {
        cx.send_named::<File>(&to).receive();
    }

    #[on_rejected(File::receive)]
    fn take_back(&self) {
        self.returned.add(1);
    }

    #[event(read_only)]
    fn returned(&self) -> i64 {
        self.returned.get()
    }
}

#[loom::events]
impl Folder {
    #[event]
    fn make(&self, folder: Name) {
        self.folders.get_or_create(&folder);
    }

    #[event]
    fn remove(&self, folder: Name) {
        self.folders.delete(&folder);
    }

    #[event]
    fn nag(&self, cx: &Cx, to: Address<Self>, times: u32) {
        (0..times).for_each(|_| cx.send(&to).bear());
    }

    #[internal]
    fn bear(&self) {}

    #[internal]
    fn give(&self, folder: &Name, to: &Address<Self>) -> Parcel<Self> {
        self.folders.detach(folder, to).unwrap()
    }

    #[internal]
    fn receive(&self, folder: Parcel<Self>) {
        assert!(self.folders.attach(folder).is_ok());
    }
}

#[loom::events]
impl File {
    #[internal]
    fn receive(&self) {
        self.letters.add(1);
    }

    #[event(read_only)]
    fn letters(&self) -> i64 {
        self.letters.get()
    }
}

#[derive(Default)]
struct Delays {
    /// The senders whose changes are postponed.
    senders: BTreeSet<String>,
    /// How many more changes the root takes, if that is limited.
    at_root: Option<u32>,
    /// How many calls to folders have come from other shards.
    calls: usize,
}

struct Delayed(Arc<dyn Application>, Arc<Mutex<Delays>>);

impl Application for Delayed {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.0.admit(caller, to, event, args)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.0.may_subscribe(caller, context)
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        let mut delays = self.1.lock().unwrap();
        let at_root = delays.at_root.filter(|_| scope.path().is_root());
        if method.ends_with("bear") {
            return Err(Failure::Unable("not yet".into()));
        } else if method != RELIST {
            delays.calls += usize::from(scope.path().as_str().starts_with("/folder:"));
        } else if at_root == Some(0) || delays.senders.contains(&*scope.caller().subject) {
            return Err(Failure::Unable("not yet".into()));
        } else if let Some(left) = at_root {
            delays.at_root = Some(left - 1);
        }
        drop(delays);
        self.0.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &loom_engine::Undelivered) -> Result<(), Failure> {
        self.0.report(scope, undelivered)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.0.placement(kind)
    }

    fn schema(&self) -> String {
        self.0.schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.0.inspect(scope)
    }
}

struct World(Standalone, Arc<Mutex<Delays>>);

impl World {
    fn new(layout: Layout) -> Self {
        let delays = Arc::<Mutex<Delays>>::default();
        let application = Arc::new(Delayed(loom::application::<Drive>(), delays.clone()));
        Self(Standalone::with_layout(application, START_MS, layout), delays)
    }

    fn outcome(&mut self, to: &str, event: &str, args: &Json) -> Outcome {
        let server = Caller::new("server", Role::Server);
        self.0.call(&server, &to.parse().unwrap(), event, Payload::from_value(Encoding::Binary, args).unwrap())
    }

    fn call(&mut self, to: &str, event: &str, args: &Json) -> Json {
        match self.outcome(to, event, args) {
            Outcome::Ok(_, result) => result.to_value().unwrap(),
            other => panic!("{event} {args}: {other:?}"),
        }
    }

    /// Makes the folders on the way to a file, and the file unless its name is taken.
    fn create(&mut self, file: &str) -> bool {
        self.try_create(file).expect("the call must not wait")
    }

    /// The same, but None if the call is to be sent again.
    fn try_create(&mut self, file: &str) -> Option<bool> {
        let folders = std::iter::successors(file.parse::<Path>().unwrap().parent(), Path::parent);
        for folder in Vec::from_iter(folders).iter().rev().skip(1) {
            self.call(folder.parent().unwrap().as_str(), "make", &json!({"folder": folder.last().unwrap().1}));
        }
        match self.outcome("/", "create", &json!({ "file": file })) {
            Outcome::Ok(_, is_created) => Some(is_created.to_value().unwrap()),
            Outcome::Error(error) if error.code.is_retryable() => None,
            other => panic!("{file}: {other:?}"),
        }
    }

    fn shift(&mut self, from: &str, to: &str) {
        self.call("/", "make", &json!({"folder": to}));
        self.call(
            "/",
            "shift",
            &json!({"folder": "in", "from": format!("/folder:{from}"), "to": format!("/folder:{to}")}),
        );
    }

    /// Changes what is postponed, and waits until all of it has been tried again.
    fn delay(&mut self, change: impl FnOnce(&mut Delays)) {
        change(&mut self.1.lock().unwrap());
        self.0.advance(Duration::from_secs(31));
    }

    fn find(&mut self) -> Json {
        self.call("/", "loom.find", &json!({"kind": "file", "name": "x"}))["paths"].take()
    }
}

fn file_in(folder: &str) -> String {
    format!("/folder:{folder}/folder:in/folder:deep/file:x")
}

#[test]
fn no_change_is_overtaken_while_the_root_has_yet_to_create_its_bucket() {
    let mut world = World::new(Layout::Together);
    world.delay(|delays| delays.at_root = Some(0));
    assert!(world.create(&file_in("a")));
    world.shift("a", "b");
    world.shift("b", "a");
    world.delay(|delays| delays.at_root = Some(1));
    world.call("/", "remove", &json!({"folder": "a"}));
    assert!(world.create(&file_in("a")));
    for _ in 0..8 {
        world.delay(|delays| delays.at_root = Some(1));
        assert_eq!(world.find(), json!([file_in("a")]));
    }
}

#[test]
fn a_name_deep_in_a_subtree_has_one_holder_and_is_freed_whichever_senders_are_late() {
    const FOLDERS: [&str; 3] = ["a", "b", "c"];
    for seed in 0..60 {
        let mut random = Random(seed);
        let layout = [Layout::Together, Layout::Apart, Layout::Scattered { shards: 2, seed }][seed as usize % 3];
        let (mut world, mut holder) = (World::new(layout), None);
        // All of these steps take less time than a forwarding address lasts.
        for _ in 0..15 {
            let senders =
                FOLDERS.map(|top| ["", "/folder:in", "/folder:in/folder:deep"].map(|it| format!("/folder:{top}{it}")));
            let senders = senders.into_iter().flatten().filter(|_| random.below(2) == 0).collect();
            world.delay(|delays| delays.senders = senders);
            for _ in 0..3 {
                let folder = FOLDERS[random.below(3) as usize];
                match (holder, random.below(4)) {
                    (None, _) => match world.try_create(&file_in(folder)) {
                        Some(true) => holder = Some(folder),
                        Some(false) => panic!("seed {seed}: a name that nobody has is called taken"),
                        None => drop(world.call("/", "remove", &json!({ "folder": folder }))),
                    },
                    (Some(at), 0) => {
                        let (owner, folder) =
                            [("/".into(), at), (format!("/folder:{at}"), "in")][random.below(2) as usize].clone();
                        world.call(&owner, "remove", &json!({ "folder": folder }));
                        holder = None;
                    }
                    (Some(at), _) => {
                        world.shift(at, folder);
                        holder = Some(folder);
                    }
                }
                if let Some(file) = holder.map(file_in) {
                    assert!(!world.create("/folder:other/file:x"), "seed {seed}");
                    let before = world.call(&file, "letters", &json!({})).as_i64().unwrap();
                    world.call("/", "write", &json!({"to": "x"}));
                    assert_eq!(world.call(&file, "letters", &json!({})), before + 1, "seed {seed}");
                    assert!(!world.find().to_string().contains("parcel"), "seed {seed}");
                }
            }
        }
        world.delay(|delays| delays.senders.clear());
        assert_eq!(world.find(), json!(Vec::from_iter(holder.map(file_in))), "seed {seed}");
        assert_eq!(world.create("/folder:other/file:x"), holder.is_none(), "seed {seed}");
        assert_eq!(world.call("/", "returned", &json!({})), 0, "seed {seed}");
    }
}

/// It would wait for its own follow-ups.
#[test]
fn an_event_that_has_taken_the_holder_of_a_name_away_does_not_wait_for_the_name() {
    let scattered = (0..8).map(|seed| Layout::Scattered { shards: 2, seed });
    for layout in [Layout::Together, Layout::Apart].into_iter().chain(scattered) {
        let (mut world, other) = (World::new(layout), "/folder:other/file:x");
        assert!(world.create(&file_in("a")) && !world.create(other));
        world.call("/", "make", &json!({"folder": "b"}));
        let passing = json!({"from": "/folder:a", "to": "/folder:b", "file": other});
        assert_eq!(world.call("/", "create_in_passing", &passing), false);
        assert_eq!(world.call("/", "replace", &json!({"first": other, "folder": "b", "second": other})), false);
        let short_lived = json!({"first": "/folder:a/file:x", "folder": "a", "second": other});
        assert_eq!(world.call("/", "replace", &short_lived), false);
        assert!(world.create(other));
    }
}

/// Each call to that shard goes through all that the deletion has done there, so one for each owner takes quadratic time.
#[test]
fn deleting_a_subtree_on_another_shard_takes_no_more_calls_for_more_owners_of_names() {
    let seed = 2;
    // As `Layout::Scattered` places them.
    let is_away = |path: &str| Random(loom_units::stable_hash(path.as_bytes()) ^ seed).below(2) == 1;
    let calls = [1, 20].map(|owners| {
        let mut world = World::new(Layout::Scattered { shards: 2, seed });
        let top = (0..).find(|top| is_away(&format!("/folder:{top}"))).unwrap();
        let files = (0..).map(|n| format!("/folder:{top}/folder:{n}/file:{n}"));
        for file in files.filter(|file| is_away(file) && is_away(file.rsplit_once('/').unwrap().0)).take(owners) {
            assert!(world.create(&file));
        }
        world.delay(|delays| delays.calls = 0);
        world.call("/", "remove", &json!({"folder": top.to_string()}));
        world.1.lock().unwrap().calls
    });
    assert_eq!(calls[0], calls[1]);
}

/// Whether a folder can be deleted that owns a file, and has sent so many follow-ups that have yet to be applied.
fn deletes_an_owner_of_a_name(pending: i128) -> bool {
    let mut world = World::new(Layout::Together);
    assert!(world.create("/folder:a/file:x"));
    world.call("/", "make", &json!({"folder": "b"}));
    world.call("/folder:a", "nag", &json!({"to": "/folder:b", "times": pending}));
    match world.outcome("/", "remove", &json!({"folder": "a"})) {
        Outcome::Ok(..) => true,
        Outcome::Rejected(_, rejection) if rejection.message.contains("PENDING_FOLLOW_UPS") => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_owner_of_a_name_is_deleted_while_it_has_room_for_one_more_follow_up() {
    assert!(deletes_an_owner_of_a_name(limits::PENDING_FOLLOW_UPS - 1));
}

#[test]
#[should_panic(expected = "names-1")]
fn an_owner_of_a_name_is_deleted_though_it_has_no_room_for_a_follow_up() {
    assert!(deletes_an_owner_of_a_name(limits::PENDING_FOLLOW_UPS), "names-1: it must tell the directory itself");
}
