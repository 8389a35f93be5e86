//! `call`, `find`, `name` and `watch`: the command as an ordinary client.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use console::style;
use loom_client::{Committed, Encoding, Error, Path, Update};
use loom_protocol::ErrorCode;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::connection::Connection;
use crate::screen::Screen;
use crate::search::{self, Target};

#[derive(Args)]
#[command(after_help = "Example: loom call /region:7/room:12 say '{\"player\": \"99\", \"text\": \"hello\"}'")]
pub(crate) struct CallArgs {
    /// The target's path, or KIND:NAME for one that is findable
    context: Target,
    /// The event's name
    event: String,
    /// The arguments as JSON, or - to read them from standard input
    #[arg(default_value = "{}")]
    args: String,
    /// If the target has changed owner, call it where it went
    #[arg(long)]
    follow: bool,
    /// How long to keep trying
    #[arg(long, default_value = "30s", value_parser = loom_durations::parse)]
    timeout: Duration,
}

pub(crate) async fn call(mut call: CallArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let text = if call.args == "-" { std::io::read_to_string(std::io::stdin())? } else { call.args };
    // PowerShell begins what it pipes with a byte order mark.
    let args: Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .context("the arguments must be JSON, in single quotes for the shell, as in '{\"x\": 1}'")?;
    let session = cluster.client(Encoding::Json).await?.session();
    let spinner = screen.spinner(format!("Calling {}", call.event));
    let answer = async {
        match &mut call.context {
            Target::Named(kind, name) => session.call_named::<Value>((kind, name), &call.event, &args).await,
            Target::At(path) if call.follow => session.call_following(path, &call.event, &args).await,
            Target::At(path) => session.call(path, &call.event, &args).await,
        }
    };
    let Committed { stamp, value } = timeout(call.timeout, answer).await.map_err(|_| {
        anyhow!("no outcome in time, and the event may still take effect; `loom status` and `loom waits` may say why")
    })??;
    drop(spinner);
    screen.show(&json!({"stamp": stamp.to_string(), "ok": value}), |reply| format!("{:#}", reply["ok"]))
}

#[derive(Args)]
#[command(allow_missing_positional = true)]
pub(crate) struct FindArgs {
    /// Its kind. Unless that is given and findable, all shards are searched, which only an operator may ask for
    kind: Option<String>,
    /// Its name, or KIND:NAME
    name: String,
    /// How long to keep trying for a findable kind
    #[arg(long, default_value = "30s", value_parser = loom_durations::parse)]
    timeout: Duration,
}

pub(crate) async fn find(args: FindArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let FindArgs { kind: Some(kind), name, timeout: limit } = &args else {
        return search::find(&args.name, cluster, screen).await;
    };
    let session = cluster.client(Encoding::Json).await?.session();
    let spinner = screen.spinner(format!("Looking for {kind}:{name}"));
    let found =
        timeout(*limit, session.find(kind, name)).await.context("no answer in time; `loom status` may say why")?;
    drop(spinner);
    if matches!(&found, Err(Error::Refused(error)) if error.code == ErrorCode::BadRequest) {
        return search::find(&format!("{kind}:{name}"), cluster, screen).await;
    }
    let path = found?.with_context(|| format!("no {kind} has the name {name}"))?;
    screen.show(&json!({ "context": path }), |_| path.to_string())
}

pub(crate) fn name(subject: &str, screen: Screen) -> Result<()> {
    let name = loom_client::name_of_subject(subject);
    screen.show(&json!({ "subject": subject, "name": name }), |_| name.to_string())
}

#[derive(Args)]
pub(crate) struct WatchArgs {
    /// Whose outputs
    context: Path,
    /// Start at the output with this number, and not from now on
    #[arg(long)]
    from: Option<u64>,
    /// Stop after this many outputs
    #[arg(long)]
    count: Option<u64>,
}

pub(crate) async fn watch(args: WatchArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let context = &args.context;
    let mut updates = cluster.client(Encoding::Json).await?.subscribe(context, args.from).await?;
    if !screen.json {
        eprintln!("Watching {context} from output {}.", updates.first());
    }
    let mut seen = 0;
    while Some(seen) != args.count {
        match updates.next().await? {
            Update::Output(output) => {
                let (n, stamp, data) = (output.n, output.stamp.to_string(), output.data.to_json()?);
                let line = json!({"op": "output", "context": context, "n": n, "stamp": stamp, "data": data});
                screen.show(&line, |line| format!("{:>6}  {}", style(n).dim(), line["data"]))?;
                seen += 1;
            }
            Update::Gap { next } => {
                let line = json!({"op": "gap", "context": context, "next": next});
                screen.show(&line, |_| format!("Outputs before {next} are no longer kept."))?;
            }
        }
    }
    Ok(())
}
