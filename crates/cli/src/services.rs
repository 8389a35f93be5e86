//! `feed` and `attend`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use loom_client::{Batch, Encoding, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::delivery::Delivery;
use crate::screen::Screen;

#[derive(Args)]
#[command(after_help = "Each line is a record, or {\"missed\":N} for records that are no longer kept.")]
pub(crate) struct FeedArgs {
    /// The feed's name
    feed: String,
    /// Go on from where this consumer stopped, and acknowledge what has been written, which must go to a file. Without it, all that is kept is printed
    #[arg(long)]
    consumer: Option<String>,
    /// Keep waiting for more records
    #[arg(short, long)]
    follow: bool,
}

const NEEDS_FILE: &str = "nothing is acknowledged, since the output is not a file, and a program behind a pipe may lose \
    what it has read. Add `>> FILE` to this command. Once it has ended, load that file, and then remove it";

pub(crate) async fn feed(args: FeedArgs, cluster: &Connection) -> Result<()> {
    let name = args.consumer.as_deref().unwrap_or("loom.nobody");
    let mut consumer = cluster.client(Encoding::Json).await?.feed(&args.feed, name)?;
    let mut output = Delivery::open()?;
    // The records are printed all the same, or they would expire behind a pipeline whose exit code nobody reads.
    let is_refused = args.consumer.is_some() && !output.is_durable;
    if is_refused && args.follow {
        eprintln!("warning: {NEEDS_FILE}");
    }
    loop {
        let batch: Batch<Value> = if args.follow { consumer.next().await } else { consumer.next_or_empty().await }?;
        let missed = (batch.missed > 0).then(|| json!({ "missed": batch.missed }));
        let lines = missed.into_iter().chain(batch.records.iter().map(|record| json!(record)));
        let lines = Vec::from_iter(lines.map(|line| line.to_string()));
        if !lines.is_empty() {
            output.deliver(&lines.join("\n"))?;
        }
        if args.consumer.is_some() && output.is_durable {
            consumer.ack().await?;
        }
        if batch.behind == 0 && !args.follow {
            ensure!(!is_refused, NEEDS_FILE);
            return Ok(());
        }
    }
}

#[derive(Args)]
pub(crate) struct AttendArgs {
    /// The context's path
    context: Path,
    /// The arguments of its `#[on_join]` method, as JSON
    #[arg(default_value = "{}")]
    args: String,
}

pub(crate) async fn attend(attend: AttendArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let args: Value = serde_json::from_str(&attend.args).context("the arguments must be JSON, as in '{\"x\": 1}'")?;
    let mut visit = cluster.client(Encoding::Json).await?.attend(&attend.context, &args).await?;
    screen
        .show(&json!({ "visit": visit.id() }), |_| format!("Attending {}. Press Ctrl-C to leave.", attend.context))?;
    let ended = tokio::select! {
        why = visit.ended() => Some(why),
        _ = tokio::signal::ctrl_c() => None,
    };
    let why = if let Some(why) = ended { why } else { visit.leave().await };
    ensure!(why == "left", "the visit has ended: {why}");
    Ok(())
}
