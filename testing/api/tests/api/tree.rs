//! Owners and what they own: calling, creating, handing over and deleting.

use loom::prelude::*;
use loom::testing::{Sandbox, Value as Json, json};

use crate::name;

#[loom::refusal]
enum Refusal {
    Missing,
    Taken,
    Full,
}

#[loom::context]
struct Drive {
    folders: Children<Folder>,
}

#[loom::context(owner = [Drive, Self])]
struct Folder {
    folders: Children<Self>,
    files: Children<File>,
    returns: Outputs<String>,
}

#[loom::context(owner = Folder, findable = caller.is_target())]
struct File {
    bytes: Counter,
}

#[loom::events]
impl Drive {
    #[event]
    fn make(&self, folder: Name) {
        self.folders.get_or_create(&folder);
    }

    #[event]
    fn remove(&self, folder: Name) -> bool {
        self.folders.delete(&folder)
    }

    #[event]
    fn write_and_leave(&self, cx: &Cx<Self>, folder: Address<Folder>, to: Address<Folder>) -> Result<(), Refusal> {
        cx.owned(&folder).ok_or(Refusal::Missing)?.write_to_nobody();
        Self::shift(cx, name(folder.name()), folder.owner().ok_or(Refusal::Missing)?, to)
    }

    #[event(home = from)]
    fn shift(cx: &Cx<Self>, folder: Name, from: Address<Folder>, to: Address<Folder>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.give(&folder, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.receive(parcel)
    }

    /// Takes `/a/b` out, and goes on whatever becomes of it.
    #[event]
    fn mishandle(&self, cx: &Cx<Self>, how: Name) {
        let (a, z) = (self.folders.get("a").unwrap(), self.folders.get("z").unwrap());
        let to = cx.address().child(&name("z"));
        let parcel = a.give(&name("b"), &to).ok().unwrap();
        match &*how {
            "drop" => drop(parcel),
            "regret" => drop(z.receive_and_regret(parcel)),
            "copy" => {
                // As many are attached as were detached.
                drop(a.give(&name("other"), &to));
                let copy = rmp_serde::from_slice(&rmp_serde::to_vec(&parcel).unwrap()).unwrap();
                assert!(z.receive(parcel).is_ok() && a.receive(copy).is_ok());
            }
            "bounce" => {
                let copy = rmp_serde::from_slice(&rmp_serde::to_vec(&parcel).unwrap()).unwrap();
                assert!(z.receive_and_regret(parcel).is_err() && a.receive(copy).is_ok());
            }
            "there-and-back" => {
                assert!(z.receive(parcel).is_ok());
                let parcel = z.give(&name("b"), &cx.address().child(&name("a"))).ok().unwrap();
                assert!(a.receive(parcel).is_ok());
            }
            _ => assert!(a.give_and_regret(&name("other"), &to).is_err() && z.receive(parcel).is_ok()),
        }
    }
}

#[loom::events]
impl Folder {
    #[event]
    fn make(&self, folder: Name) {
        self.folders.get_or_create(&folder);
    }

    /// Writes to each file that has room, and returns how many had.
    #[event]
    fn write(&self, files: &[Name], bytes: u32) -> usize {
        files.iter().filter(|file| self.files.get_or_create(file).grow(bytes).is_ok()).count()
    }

    #[event(read_only)]
    fn size(&self) -> i64 {
        let folders = self.folders.at_once(|folder| folder.size());
        folders.into_iter().chain(self.files.at_once(|file| file.size())).sum()
    }

    #[event(read_only)]
    fn size_of(&self, cx: &Cx<Self>, folder: Address<Self>) -> Option<i64> {
        Some(cx.owned(&folder)?.size())
    }

    #[internal]
    fn write_to_nobody(&self, cx: &Cx) {
        cx.send(&Address::<Drive>::root().child::<Self>(&name("nobody"))).make(name("x"));
    }

    #[on_rejected(Folder::make)]
    fn returned(&self, folder: Name) {
        self.returns.emit(folder.to_string());
    }

    #[internal]
    fn give(&self, folder: &Name, to: &Address<Self>) -> Result<Parcel<Self>, Refusal> {
        self.folders.detach(folder, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn receive(&self, folder: Parcel<Self>) -> Result<(), Refusal> {
        self.folders.attach(folder).map(drop).map_err(|_| Refusal::Taken)
    }

    #[internal]
    fn give_and_regret(&self, folder: &Name, to: &Address<Self>) -> Result<(), Refusal> {
        self.give(folder, to).and(Err(Refusal::Full))
    }

    #[internal]
    fn receive_and_regret(&self, folder: Parcel<Self>) -> Result<(), Refusal> {
        self.receive(folder).and(Err(Refusal::Full))
    }
}

#[loom::events]
impl File {
    #[internal]
    fn grow(&self, bytes: u32) -> Result<(), Refusal> {
        self.bytes.add(bytes.into());
        if self.size() > 10 { Err(Refusal::Full) } else { Ok(()) }
    }

    #[internal]
    fn size(&self) -> i64 {
        self.bytes.get()
    }
}

/// `/a/b/c` holds the file `x` of 6 bytes, and `/z` is empty.
fn drive() -> Sandbox<Drive> {
    fill(Sandbox::new())
}

fn fill(drive: Sandbox<Drive>) -> Sandbox<Drive> {
    drive.root().make(name("a"));
    drive.root().make(name("z"));
    drive.at::<Folder>("/folder:a").make(name("b"));
    drive.at::<Folder>("/folder:a/folder:b").make(name("c"));
    drive.at::<Folder>("/folder:a/folder:b/folder:c").write(&[name("x")], 6);
    drive
}

fn shift(drive: &Sandbox<Drive>, from: &str, to: &str) -> Result<Json, String> {
    drive.call("/", "shift", json!({"folder": "b", "from": from, "to": to})).map_err(|declined| declined.code)
}

fn find(drive: &Sandbox<Drive>, file: &str) -> Json {
    drive.call("/", "loom.find", json!({"kind": "file", "name": file})).unwrap()["paths"].take()
}

#[test]
fn a_method_that_errs_is_undone_and_its_owner_goes_on() {
    let drive = drive();
    assert_eq!(drive.at::<Folder>("/folder:a/folder:b/folder:c").write(&[name("x"), name("y")], 5), 1);
    assert_eq!(drive.at::<Folder>("/folder:a").size(), 11);
}

#[test]
fn an_address_reaches_only_what_is_beneath() {
    let drive = drive();
    let size_of = |folder: &str| drive.at::<Folder>("/folder:a").size_of(folder.parse().unwrap());
    assert_eq!(size_of("/folder:a/folder:b/folder:c"), Some(6));
    assert_eq!(["/folder:a/folder:none", "/folder:a", "/folder:z"].map(size_of), [None; 3]);
    assert!("/file:x".parse::<Address<File>>().is_err() && "/".parse::<Address<Folder>>().is_err());
}

#[test]
fn a_context_changes_owner_with_all_that_it_owns() {
    let drive = drive();
    assert_eq!(shift(&drive, "/folder:a", "/folder:a/folder:b/folder:c"), Err("missing".into()));
    assert_eq!(shift(&drive, "/folder:a", "/folder:z"), Ok(json!({})));
    assert_eq!(["/folder:a", "/folder:z"].map(|folder| drive.at::<Folder>(folder).size()), [0, 6]);

    drive.at::<Folder>("/folder:a").make(name("b"));
    assert_eq!(shift(&drive, "/folder:z", "/folder:a"), Err("taken".into()));
    assert_eq!(drive.at::<Folder>("/folder:z").size(), 6);
}

#[test]
fn an_event_that_does_not_attach_each_parcel_once_is_rejected() {
    for drive in [drive(), fill(Sandbox::together())] {
        drive.at::<Folder>("/folder:a").make(name("other"));
        let sizes = || ["/folder:a", "/folder:z"].map(|folder| drive.at::<Folder>(folder).size());
        for how in ["drop", "regret", "copy"] {
            let declined = drive.call("/", "mishandle", json!({ "how": how })).unwrap_err();
            assert!(declined.code == "handler_failed" && declined.message.contains("parcel"), "{how}: {declined:?}");
            assert_eq!(sizes(), [6, 0]);
            assert_eq!(find(&drive, "x"), json!(["/folder:a/folder:b/folder:c/file:x"]));
        }
        for how in ["bounce", "there-and-back"] {
            drive.root().mishandle(name(how));
            assert_eq!(sizes(), [6, 0]);
            assert_eq!(find(&drive, "x"), json!(["/folder:a/folder:b/folder:c/file:x"]));
        }
        drive.root().mishandle(name("undo"));
        assert_eq!(sizes(), [0, 6]);
        assert_eq!(drive.inspect("/folder:a")["folders"], json!(["other"]));
    }
}

#[test]
fn deleting_a_context_deletes_what_it_owns() {
    let drive = drive();
    assert!(drive.root().remove(name("a")) && !drive.root().remove(name("a")));
    drive.root().make(name("a"));
    assert_eq!(drive.inspect("/folder:a"), json!({"folders": [], "files": []}));
    assert_eq!(drive.call("/folder:a/folder:b", "size", json!({})).unwrap_err().code, "no_such_context");
}

#[test]
fn a_name_is_found_wherever_its_owners_go_until_it_is_deleted() {
    let drive = drive();
    let (old, new) = ("/folder:a/folder:b/folder:c/file:x", "/folder:z/folder:b/folder:c/file:x");
    assert_eq!((find(&drive, "x"), find(&drive, "y")), (json!([old]), json!([])));
    shift(&drive, "/folder:a", "/folder:z").unwrap();
    assert_eq!(find(&drive, "x"), json!([new]));
    assert_eq!(drive.call(old, "loom.here", json!({})).unwrap_err().moved_to.unwrap().as_str(), new);
    assert_eq!(drive.call(new, "loom.here", json!({})), Ok(json!({})));

    drive.at::<Folder>("/folder:a").write(&[name("x")], 1);
    assert_eq!(find(&drive, "x"), json!(["/folder:a/file:x", new]));
    drive.root().remove(name("z"));
    assert_eq!(find(&drive, "x"), json!(["/folder:a/file:x"]));
}

#[test]
fn finding_follows_the_rule_of_its_kind() {
    let drive = drive();
    let find = |by, kind| drive.call_as(by, "/", "loom.find", json!({"kind": kind, "name": "x"})).map_err(|it| it.code);
    assert!(find("x", "file").is_ok());
    assert_eq!([find("y", "file"), find("x", "folder")], [Err("forbidden".into()), Err("bad_request".into())]);
}

#[test]
fn a_rejected_follow_up_finds_a_sender_that_has_changed_owner() {
    let drive = drive();
    drive.call("/", "write_and_leave", json!({"folder": "/folder:a/folder:b", "to": "/folder:z"})).unwrap();
    assert_eq!(drive.outputs("/folder:z/folder:b"), ["x"]);
}
