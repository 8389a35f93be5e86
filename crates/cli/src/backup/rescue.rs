//! Makes a backup of what is left on the disks of a stopped cluster, and tells what that may lack.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use loom_protocol::backup::Extent;
use loom_protocol::operator::Ban;
use loom_replica::BestReplica;
use loom_rescue::{Rescue, Side, Sort};
use loom_units::ShardId;
use serde_json::json;

use super::destination::Destination;
use super::disks::{Directory, Disks};
use super::file::{Header, Totals, Writer};
use super::{bans, clocks, old_nodes, summary};
use crate::screen::Screen;

#[derive(Args)]
#[command(after_help = STEPS)]
pub(crate) struct RescueArgs {
    /// The backup to write
    file: PathBuf,
    /// The data directories of all nodes that still have one, or copies of them
    #[arg(required = true)]
    directories: Vec<PathBuf>,
    /// The id of the cluster to rescue [default: that of most directories]
    #[arg(long, value_name = "ID", value_parser = |id: &str| u64::from_str_radix(id, 16))]
    cluster: Option<u64>,
    /// Replace the file if it exists, once the new one is whole
    #[arg(long)]
    force: bool,
    /// Go on although nodes of the cluster still run, since the backup is not to replace it
    #[arg(long, env = "LOOM_RESTORE_AS_COPY", value_parser = clap::builder::BoolishValueParser::new())]
    as_copy: bool,
}

const STEPS: &str = "\
When a shard has lost more disks than it tolerates:
  1. Stop every node, and only then copy or mount each data directory on one machine.
  2. Run `loom rescue world.backup DIRECTORY...`, and read what it prints.
  3. Take the old cluster's id from every node: --cluster, and `cluster.id` among the keys.
  4. Start the nodes with new, empty directories, and run `loom restore world.backup`.

Give each node's latest disk. An earlier copy or snapshot can pass for it, and hide that events are missing.
No directory is changed, so a rescue can be repeated if another disk turns up. TMPDIR needs room for the nodes' logs.
The exit code is 4 if the backup is written, but may lack confirmed events or hold some in part.";

/// Ends a rescue that has written its backup, and has told why that may be wrong.
#[derive(Debug)]
pub(crate) struct NotProvenWhole;

impl fmt::Display for NotProvenWhole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the rescued world is not proven whole")
    }
}

impl std::error::Error for NotProvenWhole {}

pub(crate) async fn rescue(args: &RescueArgs, screen: Screen) -> Result<()> {
    let scratch = std::env::temp_dir();
    check_outside(&args.file, &args.directories)?;
    check_outside(&scratch.join("scratch"), &args.directories).context("TMPDIR must name another folder")?;
    let destination = Destination::open(&args.file, args.force)?;
    ensure!(!destination.is_stdout(), "a rescue prints its report to standard output; name a file for the backup");

    let bar = screen.spinner(String::new());
    let disks = Disks::read(&args.directories, args.cluster, &scratch, &bar)?;
    let found = disks.shards.iter().filter_map(|(&shard, best)| Some((shard, best.as_ref()?.doubts.is_empty())));
    let found = BTreeMap::from_iter(found);
    if found.is_empty() {
        bail!("nothing is left to rescue:\n{}", Vec::from_iter(disks.directories.iter().flat_map(remarks)).join("\n"));
    }
    if !args.as_copy {
        bar.set_message("Looking for nodes that still run");
        old_nodes::check_stopped(disks.id().as_deref(), &disks.addresses).await?;
    }
    bar.set_message("Putting the world together");
    let open = |shard| disks.pages(shard);
    let lacks = |shard, commit| disks.shards[&shard].as_ref().is_none_or(|best| best.lacks(commit));
    let rescue = Rescue::new(&found, &open, lacks).context(FAILED_MEANWHILE)?;

    bar.set_message("Writing the backup");
    let has_left_out = rescue.findings.iter().any(|finding| finding.sort == Sort::LeftOut);
    let side_file = has_left_out.then(|| args.file.with_added_extension("left-out"));
    let beside = side_file.as_ref().map(|path| Destination::open(path, args.force)).transpose()?;
    let header = header(&rescue, &disks)?;
    let bans = bans::of_directory(&disks.remembered, header.at);
    let totals = write(&rescue, &header, &bans, destination.partial(), beside.as_ref().map(Destination::partial))?;
    beside.map(Destination::deliver).transpose()?;
    destination.deliver()?;
    drop(bar);

    let report = Report { args, disks: &disks, rescue: &rescue, side_file, totals };
    screen.show(&report.to_json(&header), |_| report.to_text())?;
    if report.is_whole() { Ok(()) } else { Err(NotProvenWhole.into()) }
}

const FAILED_MEANWHILE: &str = "a directory has changed, or a disk has failed, while it was read";

/// Refuses a file that would change one of the directories.
fn check_outside(file: &Path, directories: &[PathBuf]) -> Result<()> {
    let folder = std::path::absolute(file)?.parent().and_then(|folder| folder.canonicalize().ok());
    let is_around = |directory: &&PathBuf| {
        directory.canonicalize().is_ok_and(|it| folder.as_ref().is_some_and(|folder| folder.starts_with(it)))
    };
    match directories.iter().find(is_around) {
        Some(directory) => bail!("{} is within {}, which is not to be changed", file.display(), directory.display()),
        None => Ok(()),
    }
}

fn header(rescue: &Rescue<'_>, disks: &Disks) -> Result<Header> {
    let Extent { root, without } = Rescue::extent();
    Ok(Header {
        root,
        without,
        stamp: rescue.stamp,
        at: SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?,
        layout: Rescue::LAYOUT,
        application: String::new(),
        running: disks.running(),
        owners: [].into(),
        needs: Vec::new(),
        oldest_disk_at: disks.directories.iter().filter(|it| it.skipped.is_none()).filter_map(|it| it.written_at).min(),
        // The cells of `/` tell.
        has_tables: None,
        lineage: None,
        issuers: disks.remembered.issuers().to_vec(),
        root_shard: disks.remembered.root_shard().map(|shard| format!("{:016x}", shard.0)),
        cluster: disks.id(),
        nodes: disks.addresses.clone(),
        has_other_nodes: disks.has_other_nodes,
    })
}

fn write(rescue: &Rescue<'_>, header: &Header, bans: &[Ban], file: &File, side_file: Option<&File>) -> Result<Totals> {
    let begin = |file| -> Result<_> {
        let mut writer = Writer::new(BufWriter::new(file), header.clone())?;
        rescue.kinds.iter().try_for_each(|kind| writer.kind(kind.clone()))?;
        writer.bans(bans)?;
        Ok(writer)
    };
    let (mut world, mut left_out) = (begin(file)?, side_file.map(begin).transpose()?);
    rescue.write(|side, parts| match side {
        Side::World => world.chunk(parts),
        Side::LeftOut => left_out.as_mut().expect("each context that is left out has a finding").chunk(parts),
    })?;
    left_out.map(Writer::finish).transpose()?;
    world.finish()
}

fn remarks(Directory { path, skipped, damage, is_assumed_latest, written_at }: &Directory) -> Vec<String> {
    let written = written_at.filter(|_| skipped.is_none()).map(clocks::time_of);
    let written = written.map(|time| format!("{path} was last written at {}.", crate::dates::to_the_second(time)));
    let assumed = is_assumed_latest.then(|| {
        format!(
            "{path} is behind other disks, and is needed to prove a shard intact. If it is an earlier copy or snapshot of its \
             node's disk, confirmed events may be missing."
        )
    });
    let skipped = skipped.iter().map(|why| format!("{path} is skipped: {why}."));
    skipped
        .chain(damage.iter().map(|what| format!("{path} is damaged: {what}.")))
        .chain(written)
        .chain(assumed)
        .collect()
}

struct Report<'a> {
    args: &'a RescueArgs,
    disks: &'a Disks,
    rescue: &'a Rescue<'a>,
    side_file: Option<PathBuf>,
    totals: Totals,
}

impl Report<'_> {
    fn is_whole(&self) -> bool {
        self.unproven() == 0 && self.rescue.findings.is_empty()
    }

    /// A node that was down may still have a replica of a shard that has retired.
    fn shards(&self) -> impl Iterator<Item = (&ShardId, &Option<BestReplica>)> {
        self.disks.shards.iter().filter(|&(&shard, _)| !self.rescue.does_without(shard))
    }

    fn unproven(&self) -> usize {
        self.shards().filter(|(_, best)| best.as_ref().is_none_or(|best| !best.doubts.is_empty())).count()
    }

    fn to_json(&self, header: &Header) -> serde_json::Value {
        let shards = self.shards().map(|(&shard, best)| {
            json!({
                "id": format!("{:016x}", shard.0),
                "node": best.as_ref().map(|best| best.node()),
                "intact": best.as_ref().is_some_and(|best| best.doubts.is_empty()),
                "doubts": best.as_ref().map_or(&[][..], |best| &best.doubts),
                "subtrees": self.rescue.subtrees(shard),
            })
        });
        let mut report = summary(header, &self.totals);
        report["whole"] = json!(self.is_whole());
        let assumed = self.disks.directories.iter().filter(|directory| directory.is_assumed_latest);
        report["assumed_latest"] = assumed.map(|directory| directory.path.as_str()).collect();
        report["directories"] = json!(self.disks.directories);
        report["shards"] = shards.collect();
        report["findings"] = json!(self.rescue.findings);
        report["left_out"] = json!(self.side_file.as_ref().map(|path| path.display().to_string()));
        report
    }

    fn to_text(&self) -> String {
        let mut lines = Vec::from_iter(self.disks.directories.iter().flat_map(remarks));
        for (&shard, best) in self.shards() {
            match best {
                None => lines.push(format!("The shard {:016x} is lost: no replica of it can be read.", shard.0)),
                Some(best) if best.doubts.is_empty() => {}
                Some(best) => {
                    let subtrees = Vec::from_iter(self.rescue.subtrees(shard).iter().map(ToString::to_string));
                    lines.push(format!(
                        "The shard {:016x} is taken from {}, and is not proven intact: {}. It has {}.",
                        shard.0,
                        best.node(),
                        best.doubts.join("; "),
                        if subtrees.is_empty() { "no context".into() } else { subtrees.join(", ") }
                    ));
                }
            }
        }
        lines.extend(self.rescue.findings.iter().map(|finding| finding.message.clone()));
        lines.extend(self.side_file.iter().map(|path| format!("What is left out is in {}.", path.display())));
        let (name, Totals { contexts, bytes }) = (self.args.file.display(), self.totals);
        let shards = self.shards().count();
        lines.push(format!(
            "{name} holds {} contexts, {}. Shards that are proven intact: {} of {shards}.",
            HumanCount(contexts),
            HumanBytes(bytes),
            shards - self.unproven()
        ));
        lines.push(match self.is_whole() {
            true => "It has every confirmed event, unless a directory is an old copy of its node's disk.".into(),
            false => {
                "It is NOT proven whole. Confirmed events may be missing from the subtrees above, and an event that \
                      also touched another shard may be there in part. Check your application's invariants, or restore \
                      an earlier backup."
                    .into()
            }
        });
        lines.join("\n")
    }
}
