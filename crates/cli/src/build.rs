//! `loom build`: an application's release build, optionally guided by the profile of a training run.
//!
//! A profile-guided build compiles twice. The first build counts the branches that it takes while the training runs, and
//! the second is optimized for those counts. A process normally writes its counts when it exits, and a node that is
//! killed would write none. So the first build keeps them in a mapped file, which LLVM calls continuous mode.
//! That mode can't record which function an indirect call reaches, and its files are unreadable unless that is turned off.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use crate::screen::Screen;

const NO_VALUE_PROFILE: &str = "-Cllvm-args=-disable-vp";
/// The end of the name of the global allocator's entry point for zeroed memory.
const ZEROING_ALLOCATOR: &str = "___rust_alloc_zeroed";
/// So many of the profile's busiest functions are looked for in the build that uses it.
const CHECKED_FUNCTIONS: usize = 20;

#[derive(clap::Args)]
pub(crate) struct BuildArgs {
    /// Optimize for what the training command does. Needs `llvm-profdata`
    #[arg(long, requires = "training")]
    profile_guided: bool,
    /// The package to build, in a workspace of several
    #[arg(long, short)]
    package: Option<String>,
    /// A command that puts the application under its usual load. It finds the build to run first in its $PATH
    #[arg(last = true, requires = "profile_guided")]
    training: Vec<OsString>,
}

pub(crate) fn build(args: &BuildArgs, screen: Screen) -> Result<()> {
    let programs = if args.profile_guided { build_guided(args)? } else { compile(&mut cargo_build(args))?.programs };
    let lines = Vec::from_iter(programs.iter().map(|program| program.display().to_string()));
    screen.show(&json!({ "programs": programs }), |_| lines.join("\n"))
}

fn build_guided(args: &BuildArgs) -> Result<Vec<PathBuf>> {
    let compiler = Compiler::find()?;
    let merger = compiler.profile_merger()?;
    let metadata: Value =
        serde_json::from_str(&output_of(cargo().args(["metadata", "--no-deps", "--format-version=1"]))?)?;
    let folder = Path::new(metadata["target_directory"].as_str().context("cargo names no target folder")?)
        .join("profile-guided");
    let counts = folder.join("counts");
    let profile = folder.join("merged.profdata");
    let compile_with = |name: &str, flags: &[String]| {
        let mut command = cargo_build(args);
        // With a target named, the flags spare build scripts and macros.
        command.args(["--target", &compiler.host, "--target-dir"]).arg(folder.join(name));
        // Cargo hashes the release profile's settings into every function's name, so the builds differ in flags alone.
        add_compiler_flags(&mut command, flags);
        compile(&mut command)
    };

    eprintln!("1 of 3: building with counters");
    let counting = [
        format!("-Cprofile-generate={}", counts.display()),
        "-Cllvm-args=-runtime-counter-relocation".into(),
        NO_VALUE_PROFILE.into(),
    ];
    let programs = compile_with("counting", &counting)?.programs;

    eprintln!("2 of 3: training");
    let files = train(&args.training, &programs[0], &counts)?;
    // A process that was killed as it started leaves half a file, which is skipped.
    output_of(Command::new(&merger).args(["merge", "--failure-mode=all", "-o"]).arg(&profile).args(files))?;

    eprintln!("3 of 3: building for the profile");
    let mut optimizing = vec![format!("-Cprofile-use={}", profile.display()), NO_VALUE_PROFILE.into()];
    let found = output_of(Command::new(&merger).args(["show", "--function", ZEROING_ALLOCATOR]).arg(&profile))?;
    optimizing.extend(keep_zeroing_allocator(&found));
    let built = compile_with("optimized", &optimizing)?;
    let summary = output_of(Command::new(merger).args(["show", &format!("--topn={CHECKED_FUNCTIONS}")]).arg(&profile))?;
    check_profile_matches(&summary, &built.files)?;
    Ok(built.programs)
}

/// The flag that forbids inlining [`ZEROING_ALLOCATOR`], if this listing of a profile's functions has it.
///
/// With a profile, thin link-time optimization can inline that function into all its callers in a unit, and mark it for
/// deletion. LLVM 22 may then merge an allocation and a `memset` into a new call of it, and crashes on that call.
fn keep_zeroing_allocator(functions: &str) -> Option<String> {
    let mut names = functions.lines().filter_map(|line| line.trim().strip_suffix(':'));
    let name = names.find(|name| name.ends_with(ZEROING_ALLOCATOR))?;
    Some(format!("-Cllvm-args=-force-attribute={name}:noinline"))
}

/// The compiler silently ignores the counts of functions whose names it does not meet.
fn check_profile_matches(summary: &str, files: &[PathBuf]) -> Result<()> {
    let names = summary.lines().filter_map(|line| Some(line.split_once(", max count = ")?.0.trim()));
    // A private function's name follows that of its unit of code.
    let mut missing = Vec::from_iter(names.filter_map(|name| name.rsplit(';').next()));
    // A plain name, such as `main`, is the same in every build, and so are those of the allocator's entry points.
    missing.retain(|name| (name.starts_with("_ZN") || name.starts_with("_R")) && !name.contains("___rustc"));
    let busiest = missing.len();
    for file in files {
        let bytes = std::fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
        missing.retain(|name| memchr::memmem::find(&bytes, name.as_bytes()).is_none());
    }
    // Inlining removes many names, but other settings change them all.
    ensure!(
        missing.len() < busiest,
        "the profile does not match the build, which has none of its {busiest} busiest functions. \
         The training must run the program that it finds in $PATH, and must not change the project or its settings"
    );
    Ok(())
}

/// Runs the training, and returns the files of counts that it left.
fn train(training: &[OsString], program: &Path, counts: &Path) -> Result<Vec<PathBuf>> {
    if counts.exists() {
        std::fs::remove_dir_all(counts)?;
    }
    std::fs::create_dir_all(counts)?;
    let mut path = Vec::from_iter(program.parent().map(Path::to_owned));
    path.extend(std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()));
    let status = Command::new(&training[0])
        .args(&training[1..])
        .env("PATH", std::env::join_paths(path)?)
        .env("LLVM_PROFILE_FILE", counts.join("%c%p.profraw"))
        .stdout(std::io::stderr())
        .status()
        .with_context(|| format!("can't start {}", training[0].display()))?;
    ensure!(status.success(), "the training failed ({status})");

    let mut files = Vec::new();
    for entry in std::fs::read_dir(counts)? {
        files.push(entry?.path());
    }
    ensure!(!files.is_empty(), "the training never ran {}; have it start that by its bare name", program.display());
    Ok(files)
}

struct Compiler {
    host: String,
    llvm_major: String,
    sysroot: PathBuf,
}

impl Compiler {
    fn find() -> Result<Self> {
        let version = output_of(Command::new("rustc").arg("-vV"))?;
        let host = version.lines().find_map(|line| line.strip_prefix("host: ")).context("rustc names no host")?;
        Ok(Self {
            host: host.to_owned(),
            llvm_major: llvm_major(&version).context("rustc names no version of LLVM")?.to_owned(),
            sysroot: output_of(Command::new("rustc").args(["--print", "sysroot"]))?.trim().into(),
        })
    }

    /// An `llvm-profdata` that reads what this compiler writes. The format changes between major versions of LLVM.
    fn profile_merger(&self) -> Result<PathBuf> {
        let Self { host, llvm_major: wanted, sysroot } = self;
        let of_rustup = sysroot.join("lib/rustlib").join(host).join("bin/llvm-profdata");
        for candidate in [of_rustup, format!("llvm-profdata-{wanted}").into(), "llvm-profdata".into()] {
            let version = output_of(Command::new(&candidate).args(["merge", "--version"])).unwrap_or_default();
            if llvm_major(&version) == Some(wanted) {
                return Ok(candidate);
            }
        }
        bail!(
            "a profile-guided build needs the `llvm-profdata` of LLVM {wanted}: run `rustup component add llvm-tools`, \
             or install your system's package `llvm-{wanted}`"
        )
    }
}

fn llvm_major(version: &str) -> Option<&str> {
    let (_, number) = version.split_once("LLVM version")?;
    number.trim_start_matches([':', ' ']).split('.').next()
}

fn cargo() -> Command {
    Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
}

fn cargo_build(args: &BuildArgs) -> Command {
    let mut command = cargo();
    command.args(["build", "--release", "--message-format=json-render-diagnostics"]);
    if let Some(package) = &args.package {
        command.args(["--package", package]);
    }
    command
}

/// Keeps the user's own flags. Cargo takes those of the environment in place of any that are configured.
fn add_compiler_flags(cargo: &mut Command, flags: &[String]) {
    match std::env::var("RUSTFLAGS") {
        Ok(own) => {
            let all = Vec::from_iter(own.split_whitespace().chain(flags.iter().map(String::as_str)));
            cargo.env("CARGO_ENCODED_RUSTFLAGS", all.join("\x1f"))
        }
        Err(_) => cargo.arg("--config").arg(format!("build.rustflags={}", json!(flags))),
    };
}

struct Built {
    /// At least one.
    programs: Vec<PathBuf>,
    /// The programs, and the libraries that they were linked from. Those keep their names if the programs are stripped.
    files: Vec<PathBuf>,
}

fn compile(cargo: &mut Command) -> Result<Built> {
    let (mut programs, mut files) = (Vec::new(), Vec::new());
    for line in output_of(cargo.stderr(Stdio::inherit()))?.lines() {
        let message: Value = serde_json::from_str(line).unwrap_or_default();
        programs.extend(message["executable"].as_str().map(PathBuf::from));
        let outputs = message["filenames"].as_array().into_iter().flatten().filter_map(Value::as_str);
        files.extend(outputs.filter(|file| file.ends_with(".rlib")).map(PathBuf::from));
    }
    ensure!(!programs.is_empty(), "this package has no program; name the one that does with `--package`");
    files.extend(programs.clone());
    Ok(Built { programs, files })
}

fn output_of(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("can't start {program}"))?;
    ensure!(output.status.success(), "{program} failed\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

#[test]
fn a_profile_of_other_names_is_refused() {
    let summary = "Top 2 functions with the largest internal block counts: \n  \
                   game.1-cgu.0;_ZN4game5trade17h01E, max count = 90\n  _ZN4game4walk17h02E, max count = 7\n  \
                   main, max count = 1\n  _RNvCs1_7___rustc12___rust_alloc, max count = 1\n";
    let library = tempfile::NamedTempFile::new().unwrap();
    let check = |names: &str| {
        std::fs::write(&library, names).unwrap();
        check_profile_matches(summary, &[library.path().into()])
    };
    assert!(check("\0_ZN4game5trade17h01E\0").is_ok());
    let error = check("\0_ZN4game5trade17h03E\0main\0_RNvCs1_7___rustc12___rust_alloc\0").unwrap_err();
    assert!(error.to_string().contains("none of its 2 busiest"));
}

#[test]
fn the_zeroing_allocator_is_named_as_the_profile_names_it() {
    let functions = "Counters:\n  _RNvCs1_7___rustc19___rust_alloc_zeroed:\n    Hash: 0x07\n    Counters: 6\n";
    assert_eq!(
        keep_zeroing_allocator(functions).unwrap(),
        "-Cllvm-args=-force-attribute=_RNvCs1_7___rustc19___rust_alloc_zeroed:noinline"
    );
    assert_eq!(keep_zeroing_allocator("Functions shown: 0\n"), None);
}

#[test]
fn the_compiler_and_the_tools_spell_their_versions_differently() {
    assert_eq!(llvm_major("release: 1.95.0\nLLVM version: 22.1.2\n"), Some("22"));
    assert_eq!(llvm_major("Debian LLVM version 14.0.6\n  Optimized build.\n"), Some("14"));
    assert_eq!(llvm_major(""), None);
}
