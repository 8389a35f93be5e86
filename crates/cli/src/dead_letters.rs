//! `dead-letters`: the follow-ups that were rejected, and that no handler took back.

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use loom_client::{Operator, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, rows, table, text};

/// The most that one request may list or name.
const PER_REQUEST: usize = 1000;

const COLUMNS: &[Column] = &[
    Column("ID", "id", Form::Text),
    Column("KEPT", "at", Form::Ago),
    Column("TO", "to", Form::Text),
    Column("EVENT", "event", Form::Text),
    Column("REJECTED WITH", "code", Form::Text),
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
        None => {
            let mut letters = Vec::new();
            let next =
                list(&operator, &args.from, args.after, args.limit, |letter| letters.push(letter.clone())).await?;
            screen.show(&json!({"dead_letters": letters, "next": next}), |_| {
                let listed = table(&letters, COLUMNS, "There are no dead letters.");
                match &next {
                    Some(next) => format!("{listed}\nThere may be more. To see them, add: --after {next}"),
                    None => listed,
                }
            })
        }
        Some(Action::Retry { choice, to }) => {
            let ids = choice.ids(&operator).await?;
            let found = change(&operator, "dead-letters/retry", &ids, to.as_ref()).await?;
            report(screen, "Sent again", found, ids.len())
        }
        Some(Action::Discard { choice, yes }) => {
            let ids = choice.ids(&operator).await?;
            if !yes && !ids.is_empty() {
                screen.confirm(&format!("Dead letters that will never be applied: {}.", ids.len()))?;
            }
            let found = change(&operator, "dead-letters/discard", &ids, None).await?;
            report(screen, "Discarded", found, ids.len())
        }
    }
}

impl Choice {
    /// All are listed before any is retried, since one that is rejected again would be listed anew.
    async fn ids(self, operator: &Operator) -> Result<Vec<String>> {
        let mut ids = self.ids;
        if let Some(subtree) = &self.from {
            list(operator, subtree, None, usize::MAX, |letter| ids.push(text(&letter["id"]))).await?;
        }
        Ok(ids)
    }
}

/// Visits up to `limit` dead letters, and returns where to go on if there may be more.
async fn list(
    operator: &Operator,
    subtree: &Path,
    mut after: Option<String>,
    mut limit: usize,
    mut visit: impl FnMut(&Value),
) -> Result<Option<String>> {
    while limit > 0 {
        let wanted = limit.min(PER_REQUEST).to_string();
        let mut query = vec![("context", subtree.as_str()), ("limit", &wanted)];
        query.extend(after.as_deref().map(|after| ("after", after)));
        let answer: Value = operator.get("dead-letters", &query).await?;
        let silent = &answer["missing_shards"];
        ensure!(
            rows(silent).is_empty(),
            "these shards did not answer: {}; see `loom status`, and try again",
            text(silent)
        );
        for letter in rows(&answer["dead_letters"]) {
            visit(letter);
            limit = limit.saturating_sub(1);
        }
        after = answer["next"].as_str().map(str::to_owned);
        if after.is_none() {
            break;
        }
    }
    Ok(after)
}

/// Returns how many of them were still there.
async fn change(operator: &Operator, endpoint: &str, ids: &[String], to: Option<&Path>) -> Result<usize> {
    fn sender(id: &str) -> Option<&str> {
        Some(id.rsplit_once('@')?.0)
    }
    let mut found = 0;
    for ids in ids.chunk_by(|a, b| sender(a) == sender(b)).flat_map(|ids| ids.chunks(PER_REQUEST)) {
        let answer: Value = operator.post(endpoint, &json!({"ids": ids, "to": to})).await?;
        found += answer["found"].as_u64().unwrap_or(0) as usize;
    }
    Ok(found)
}

fn report(screen: Screen, done: &str, found: usize, named: usize) -> Result<()> {
    screen.show(&json!({ "found": found }), |_| match named.saturating_sub(found) {
        0 => format!("{done}: {found}."),
        absent => format!("{done}: {found}. Unknown, or already retried or discarded: {absent}."),
    })
}
