//! `cargo xtask measure`: makes the manual's figures for one machine again.
//!
//! Each build plays this checkout's scenarios with its own runner. Builds take turns at each workload, so that a machine
//! whose speed drifts treats them alike.

mod figures;
mod workloads;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use figures::{Figures, Row};
use workloads::{Load, Workload};

const RUNNER_CPUS: usize = 8;
/// Beyond so many million events, the checker replays some regions and adds up the gold of all.
const CHECKED_MILLIONS: &str = "5";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// What to play [default: all that this machine has the processors for]
    #[arg(value_parser = PossibleValuesParser::new(workloads::ALL.iter().map(|workload| workload.name)))]
    workloads: Vec<String>,
    /// An `emberfall` to measure, such as another checkout's. Repeat this to compare builds [default: build this checkout's]
    #[arg(long = "program", value_name = "FILE", value_parser = existing_path)]
    programs: Vec<PathBuf>,
    /// How often each build plays each workload
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// The length of a run without faults or moves. Its first 10 s count only for latency
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(20..))]
    seconds: u32,
    /// The nodes get 8 processors from this one on, or 24 for `world`. The runner gets the next 8
    #[arg(long, default_value_t = 0, value_name = "N")]
    first_cpu: u16,
    /// Where the nodes keep their data
    #[arg(long, default_value = "/dev/shm", value_name = "FOLDER", value_parser = existing_path)]
    data: PathBuf,
}

fn existing_path(text: &str) -> std::io::Result<PathBuf> {
    std::fs::canonicalize(text)
}

pub(crate) fn measure(args: &Args) -> Result<()> {
    let workloads = args.chosen_workloads(std::thread::available_parallelism()?.get())?;
    let programs = if args.programs.is_empty() { vec![build()?] } else { args.programs.clone() };
    std::fs::create_dir_all("target")?;
    let reports = tempfile::Builder::new().prefix("measured-").tempdir_in("target")?.keep();
    println!("Each run's report is kept in {}", reports.display());
    for (build, program) in (1..).zip(&programs) {
        println!("Build {build} is {}", program.display());
    }

    let mut rows = Vec::from_iter(
        workloads.iter().flat_map(|&workload| (1..=programs.len()).map(move |build| Row::new(workload, build))),
    );
    for run in 1..=args.runs {
        for row in &mut rows {
            let name = format!("{}-build{}-run{run}", row.workload.name, row.build);
            let figures = args.play(row.workload, &programs[row.build - 1], &reports.join(&name));
            match &figures {
                Ok(figures) => println!("{name}: {figures}"),
                Err(error) => println!("{name}: {error:#}"),
            }
            row.runs.push(figures.ok());
        }
    }
    println!("\n{}", figures::table(&rows));
    ensure!(rows.iter().all(Row::passed), "some runs failed; their reports are in {}", reports.display());
    Ok(())
}

fn build() -> Result<PathBuf> {
    let paths = crate::output_of(&mut crate::cargo("run --quiet --package loom-cli -- build"))?;
    paths.lines().map(PathBuf::from).find(|path| path.ends_with("emberfall")).context("the build made no `emberfall`")
}

impl Args {
    fn chosen_workloads(&self, cpus: usize) -> Result<Vec<&'static Workload>> {
        let mut chosen = Vec::new();
        for workload in workloads::ALL {
            let (name, needed) = (workload.name, self.runner_cpus(workload).end);
            if self.workloads.iter().any(|named| named == name) {
                ensure!(needed <= cpus, "`{name}` needs {needed} processors, and there are {cpus}");
                chosen.push(workload);
            } else if self.workloads.is_empty() && needed <= cpus {
                chosen.push(workload);
            } else if self.workloads.is_empty() {
                println!("`{name}` is left out, since it needs {needed} processors");
            }
        }
        ensure!(!chosen.is_empty(), "no workload fits {cpus} processors; play `scenarios/small-evening.toml` instead");
        Ok(chosen)
    }

    fn node_cpus(&self, workload: &Workload) -> Range<usize> {
        let first = usize::from(self.first_cpu);
        first..first + workload.node_cpus
    }

    fn runner_cpus(&self, workload: &Workload) -> Range<usize> {
        let first = self.node_cpus(workload).end;
        first..first + RUNNER_CPUS
    }

    /// Plays once, and leaves `report` as text, as JSON and as a page.
    fn play(&self, workload: &Workload, program: &Path, report: &Path) -> Result<Figures> {
        let list = |cpus: Range<usize>| format!("{}-{}", cpus.start, cpus.end - 1);
        let [text, json, page] = ["txt", "json", "html"].map(|extension| report.with_extension(extension));
        let mut play = Command::new(program);
        play.arg("play").args(format!("scenarios/{}", workload.play).split(' '));
        play.args(["--server-cpus", &list(self.node_cpus(workload)), "--load-cpus", &list(self.runner_cpus(workload))]);
        play.args(["--threads", &RUNNER_CPUS.to_string()]).arg("--data").arg(&self.data);
        play.arg("--json").arg(&json).arg("--html").arg(page).envs(workload.environment.iter().copied());
        if workload.load != Load::Scripted {
            play.args(["--seconds", &self.seconds.to_string()]);
        }
        if workload.load == Load::Excessive {
            play.arg("--no-check");
        } else {
            play.args(["--check-millions", CHECKED_MILLIONS]);
        }
        let log = std::fs::File::create(&text)?;
        let status = play.stdout(log.try_clone()?).stderr(log).status();
        let status = status.with_context(|| format!("can't start {}", program.display()))?;
        ensure!(json.exists(), "the run could not be made ({status}); see {}", text.display());
        Figures::parse(&std::fs::read_to_string(json)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(workloads: &[&str], cpus: usize) -> Result<Vec<&'static str>> {
        let workloads = workloads.iter().map(ToString::to_string).collect();
        let args = Args { workloads, programs: Vec::new(), runs: 1, seconds: 20, first_cpu: 0, data: PathBuf::new() };
        Ok(args.chosen_workloads(cpus)?.iter().map(|workload| workload.name).collect())
    }

    #[test]
    fn a_workload_is_never_played_on_too_few_processors() {
        assert_eq!(chosen(&[], 32).unwrap().len(), workloads::ALL.len());
        assert!(!chosen(&[], 31).unwrap().contains(&"world"));
        assert_eq!(chosen(&["five-nodes"], 16).unwrap(), ["five-nodes"]);
        assert!(chosen(&["world"], 16).unwrap_err().to_string().contains("needs 32 processors"));
        assert!(chosen(&[], 8).is_err());
    }

    #[test]
    fn every_workload_has_its_scenario() {
        for workload in workloads::ALL {
            let file = workload.play.split(' ').next().unwrap();
            assert!(Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios").join(file).exists(), "{file}");
        }
    }
}
