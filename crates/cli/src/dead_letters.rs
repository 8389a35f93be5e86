//! `dead-letters`: the follow-ups that were rejected, and that no handler took back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use loom_client::{Operator, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::listing::{Listing, change, report, report_retry};
use crate::screen::{Column, Form, Screen};

const OUTLASTS_FAILOVER: Duration = Duration::from_secs(30);

const LISTING: Listing = Listing {
    endpoint: "dead-letters",
    field: "dead_letters",
    columns: COLUMNS,
    if_empty: "There are no dead letters.",
};

const COLUMNS: &[Column] = &[
    Column("ID", "id", Form::Text),
    Column("KEPT", "at", Form::Ago),
    Column("TO", "to", Form::Text),
    Column("EVENT", "event", Form::Text),
    Column("REJECTED WITH", "code", Form::Text),
    Column("MAY BE APPLIED", "may_be_applied", Form::Text),
    Column("NOT HANDLED BECAUSE", "why", Form::Text),
];

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct DeadLettersArgs {
    #[command(subcommand)]
    action: Option<Action>,
    /// List only those that were sent from this subtree
    #[arg(long, value_name = "PATH", default_value = "/")]
    from: Path,
    /// List only those that come after this one
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// How many at most. With --json, their arguments are shown too
    #[arg(long, default_value_t = 50)]
    limit: usize,
}

#[derive(Subcommand)]
enum Action {
    /// Send dead letters again. Repeating this never applies one twice
    Retry {
        #[command(flatten)]
        choice: Choice,
        /// Send them to this context instead
        #[arg(long, value_name = "PATH")]
        to: Option<Path>,
        /// Also send those that may have had their effects before their senders were restored from a backup
        #[arg(long)]
        even_if_applied: bool,
        /// Also send those that have a value for a retired argument, which is then lost
        #[arg(long)]
        drop_retired: bool,
    },
    /// Give dead letters up for good
    Discard {
        #[command(flatten)]
        choice: Choice,
        /// Don't ask first
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Choice {
    /// Their ids, as they are listed
    ids: Vec<String>,
    /// All that were sent from this subtree; / stands for all there are
    #[arg(long, value_name = "PATH")]
    from: Option<Path>,
}

pub(crate) async fn run(args: DeadLettersArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    match args.action {
        None => LISTING.show(&operator, screen, &args.from, args.after, args.limit).await,
        Some(Action::Retry { choice, to, even_if_applied, drop_retired }) => {
            let (ids, left) = choice.ids(&operator, even_if_applied).await?;
            let body = json!({ "to": to, "even_if_applied": even_if_applied, "drop_retired": drop_retired });
            let found = change(&operator, "dead-letters/retry", &ids, body).await?;
            report_retry(screen, "Sent again", found, ids.len(), left)
        }
        Some(Action::Discard { choice, yes }) => {
            let (ids, _) = choice.ids(&operator, true).await?;
            if !yes && !ids.is_empty() {
                screen.confirm(&format!("Dead letters that will never be applied: {}.", ids.len()))?;
            }
            let found = change(&operator, "dead-letters/discard", &ids, json!({})).await?;
            report(screen, "Discarded", found, ids.len())
        }
    }
}

/// The addresses in a subtree at which dead letters are kept.
pub(crate) async fn senders(operator: &Operator, subtree: &Path) -> Result<Vec<Path>> {
    let (mut senders, start) = (BTreeSet::new(), Instant::now());
    let mut note = |letter: &Value| senders.extend(letter["sender"].as_str().map(String::from));
    while let Err(error) = LISTING.visit(operator, subtree, None, usize::MAX, &mut note).await {
        ensure!(start.elapsed() < OUTLASTS_FAILOVER, error);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    senders.iter().map(|sender| Ok(sender.parse()?)).collect()
}

impl Choice {
    /// All are listed before any is retried, since one that is rejected again would be listed anew.
    /// Also counts those that are left out because they may have been applied.
    async fn ids(self, operator: &Operator, even_if_applied: bool) -> Result<(Vec<String>, usize)> {
        let Some(subtree) = &self.from else { return Ok((self.ids, 0)) };
        LISTING.choose(operator, subtree, |_| true, even_if_applied).await
    }
}
