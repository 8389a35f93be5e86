//! `tasks`: the calls to the outside that are parked.

use anyhow::Result;
use clap::{Args, Subcommand};
use loom_client::{Operator, Path};
use serde_json::Value;
use serde_json::json;

use crate::connection::Connection;
use crate::listing::{Listing, change, report};
use crate::screen::{Column, Form, Screen, text};

const LISTING: Listing =
    Listing { endpoint: "tasks", field: "tasks", columns: COLUMNS, if_empty: "No task is parked." };

const COLUMNS: &[Column] = &[
    Column("ID", "id", Form::Text),
    Column("TASK", "task", Form::Text),
    Column("PARKED", "at", Form::Ago),
    Column("BECAUSE", "why", Form::Text),
];

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct TasksArgs {
    #[command(subcommand)]
    action: Option<Action>,
    /// List only those of this subtree
    #[arg(long, value_name = "PATH", default_value = "/")]
    from: Path,
    /// List only those that come after this one
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// How many at most. With --json, their inputs and results are shown too
    #[arg(long, default_value_t = 50)]
    limit: usize,
}

#[derive(Subcommand)]
enum Action {
    /// Let parked tasks go on, with the same keys. One whose context was deleted must be named by its id
    Retry(Choice),
    /// Give parked tasks up for good
    Discard {
        #[command(flatten)]
        choice: Choice,
        /// Don't ask first
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Args)]
struct Choice {
    /// Their ids, as they are listed
    #[arg(required_unless_present = "from", conflicts_with_all = ["from", "task"])]
    ids: Vec<String>,
    /// All that are parked in this subtree; / stands for all there are
    #[arg(long, value_name = "PATH")]
    from: Option<Path>,
    /// Of those, only the ones of this kind
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
}

pub(crate) async fn run(args: TasksArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let operator = cluster.operator()?;
    match args.action {
        None => LISTING.show(&operator, screen, &args.from, args.after, args.limit).await,
        Some(Action::Retry(choice)) => {
            // Another context may be at a deleted one's address by now, and would get its result.
            let ids = choice.ids(&operator, |task| task["orphaned"] != true).await?;
            let found = change(&operator, "tasks/retry", &ids, json!({})).await?;
            report(screen, "Retried", found, ids.len())
        }
        Some(Action::Discard { choice, yes }) => {
            let ids = choice.ids(&operator, |_| true).await?;
            if !yes && !ids.is_empty() {
                screen.confirm(&format!(
                    "Tasks that may have had an effect, and will never get a result: {}.",
                    ids.len()
                ))?;
            }
            let found = change(&operator, "tasks/discard", &ids, json!({})).await?;
            report(screen, "Discarded", found, ids.len())
        }
    }
}

impl Choice {
    /// All are listed before any is retried, since one that is parked again would be listed anew.
    async fn ids(self, operator: &Operator, is_wanted: fn(&Value) -> bool) -> Result<Vec<String>> {
        let mut ids = self.ids;
        if let Some(subtree) = &self.from {
            let choose = |task: &Value| {
                if is_wanted(task) && self.task.as_ref().is_none_or(|kind| task["task"] == **kind) {
                    ids.push(text(&task["id"]));
                }
            };
            LISTING.visit(operator, subtree, None, usize::MAX, choose).await?;
        }
        Ok(ids)
    }
}
