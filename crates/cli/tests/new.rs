//! A newcomer's first minutes: `loom new`, `cargo test`, `dev`, and a first call.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Ends `dev`, whose nodes follow it.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn loom() -> Command {
    Command::new(env!("CARGO_BIN_EXE_loom"))
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_new_project_builds_passes_its_test_and_serves_from_five_nodes() {
    let parent = tempfile::tempdir().unwrap();
    let project = parent.path().join("my-chat");
    succeed(loom().arg("new").arg(&project));

    // Kept between runs, so that only the first one compiles the dependencies.
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("new-project");
    let cargo = |verb| {
        let mut cargo = Command::new(env!("CARGO"));
        succeed(cargo.args([verb, "--offline"]).current_dir(&project).env("CARGO_TARGET_DIR", &target))
    };
    assert!(cargo("test").contains("1 passed"));
    cargo("build");

    let help = Command::new(target.join("debug/my-chat")).arg("--help").env("MIMALLOC_VERBOSE", "1").output().unwrap();
    assert!(String::from_utf8_lossy(&help.stderr).contains("mimalloc: "), "it has another allocator than Emberfall");

    let mut dev = Command::new(target.join("debug/my-chat"));
    let mut dev = Running(dev.args(["dev", "--port", "0"]).stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(dev.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let address = lines.find_map(|line| Some(line.split_once("ws://")?.1.split_once('/')?.0.to_owned())).unwrap();
    let call = |arguments: &[&str]| succeed(loom().env("LOOM_ADDRESS", &address).arg("call").args(arguments));
    call(&["/", "open", r#"{"room": "lobby"}"#]);
    assert_eq!(call(&["/room:lobby", "say", r#"{"name": "ada", "text": "hello"}"#]).trim(), "1");
}

#[test]
fn a_new_projects_release_build_has_the_settings_of_looms_own() {
    let parent = tempfile::tempdir().unwrap();
    succeed(loom().args(["new", "chat", "--no-vendor"]).current_dir(&parent));
    let [project, workspace] =
        [parent.path().join("chat"), Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")].map(|folder| {
            let manifest: toml::Table = std::fs::read_to_string(folder.join("Cargo.toml")).unwrap().parse().unwrap();
            let mut profile = manifest["profile"]["release"].as_table().unwrap().clone();
            profile.entry("panic").or_insert("unwind".into());
            profile
        });
    assert_eq!(project, workspace);
}

/// The packages that a project is built from, each with its folder unless it comes from the registry.
fn packages_of(project: &Path, flags: &[&str]) -> String {
    let mut cargo = Command::new(env!("CARGO"));
    succeed(cargo.args(["tree", "--offline", "--locked", "--prefix", "none"]).args(flags).current_dir(project))
}

#[test]
fn a_new_project_needs_nothing_outside_its_folder_and_its_rules_need_no_node() {
    let parent = tempfile::tempdir().unwrap();
    succeed(loom().args(["new", "chat"]).current_dir(&parent));
    let project = parent.path().canonicalize().unwrap().join("elsewhere");
    std::fs::rename(parent.path().join("chat"), &project).unwrap();

    let ignored = std::fs::read_to_string(project.join(".gitignore")).unwrap();
    assert!(ignored.lines().any(|line| line == "/keys"), "`loom keys` puts secrets there");
    let packages = packages_of(&project, &[]);
    assert!(packages.contains("loom-node "));
    for package in packages.lines().filter(|package| package.starts_with("loom-")) {
        assert!(package.contains(project.to_str().unwrap()), "{package}");
    }
    let packages = packages_of(&project, &["--no-default-features"]);
    for heavy in ["loom-node ", "tokio ", "cc "] {
        assert!(!packages.lines().any(|package| package.starts_with(heavy)), "{heavy} is in {packages}");
    }
}

#[test]
fn a_copy_of_loom_is_replaced_whole_or_not_at_all() {
    let parent = tempfile::tempdir().unwrap();
    let (newer, older) = (parent.path().join("newer"), parent.path().join("older"));
    succeed(loom().arg("new").arg(&newer));
    succeed(loom().arg("new").arg(&older).arg("--source").arg(newer.join("vendor/loom")));
    let (added, removed) = ("vendor/loom/loom-runtime/src/added.rs", "vendor/loom/loom-runtime/src/removed.rs");
    std::fs::write(newer.join(added), "").unwrap();
    std::fs::write(older.join(removed), "").unwrap();

    std::fs::write(parent.path().join("loom-runtime-9.0.0.crate"), "damaged").unwrap();
    let output = loom().args(["vendor", "--source", ".."]).current_dir(&older).output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("can't be read"),
        "{output:?}"
    );
    assert!(older.join(removed).exists());

    succeed(loom().args(["vendor", "--source", "../newer/vendor/loom"]).current_dir(&older));
    assert!(older.join(added).exists() && !older.join(removed).exists());
    // Cargo decides by dates what to build again.
    let written = |file: std::path::PathBuf| file.metadata().unwrap().modified().unwrap();
    assert!(written(older.join(added)) >= written(newer.join(added)));
}

#[test]
fn a_project_is_not_made_without_a_source_and_never_takes_loom_from_a_registry() {
    let parent = tempfile::tempdir().unwrap();
    let new = ["new", "chat", "--source", "nowhere"];
    for flags in [&[][..], &["--no-vendor"]] {
        let output = loom().args(new).args(flags).current_dir(&parent).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--source"), "{output:?}");
        assert!(!parent.path().join("chat").exists());
    }

    succeed(loom().args(["new", "chat", "--no-vendor"]).current_dir(&parent));
    let manifest = std::fs::read_to_string(parent.path().join("chat/Cargo.toml")).unwrap();
    let manifest: toml::Table = manifest.parse().unwrap();
    let runtime = manifest["dependencies"]["loom-runtime"].as_table().unwrap();
    let checkout = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("runtime");
    assert_eq!((runtime["path"].as_str(), runtime.get("version")), (checkout.to_str(), None));
    assert!(!parent.path().join("chat/vendor").exists());
}

#[test]
fn a_bad_or_taken_name_is_refused_and_nothing_is_written() {
    let parent = tempfile::tempdir().unwrap();
    std::fs::create_dir(parent.path().join("taken")).unwrap();
    for (name, says) in [("9lives", "can't name"), ("loom", "is taken"), ("taken", "exists already")] {
        let output = loom().args(["new", name]).current_dir(&parent).output().unwrap();
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(says), "{output:?}");
        assert!(!parent.path().join(name).join("src").exists());
    }
}
