//! `tasks`: the calls to the outside that are parked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use loom_client::{Operator, Path};
use serde_json::Value;
use serde_json::json;

use crate::connection::Connection;
use crate::listing::{Listing, change, report, report_retry};
use crate::screen::{Column, Form, Screen, text};

const LISTING: Listing =
    Listing { endpoint: "tasks", field: "tasks", columns: COLUMNS, if_empty: "No task is parked." };

const COLUMNS: &[Column] = &[
    Column("ID", "id", Form::Text),
    Column("TASK", "task", Form::Text),
    Column("PARKED", "at", Form::Ago),
    Column("MAY BE APPLIED", "may_be_applied", Form::Text),
    Column("BECAUSE", "why", Form::Text),
];

/// How often a task is looked for whose context keeps changing owner.
const MAX_ROUNDS: usize = 16;
const PAUSE_PER_ROUND: Duration = Duration::from_millis(20);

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
    Retry {
        #[command(flatten)]
        choice: Choice,
        /// Also those that may have run under other keys, before their events were restored from a backup
        #[arg(long)]
        even_if_applied: bool,
    },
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
        Some(Action::Retry { choice, even_if_applied }) => {
            // Another context may be at a deleted one's address by now, and would get its result.
            let has_context = |task: &Value| task["orphaned"] != true;
            let body = json!({ "even_if_applied": even_if_applied, "even_if_orphaned": choice.from.is_none() });
            let retry = async |ids: &[String]| pursue(&operator, "tasks/retry", ids, &body, has_context).await;
            let Tally { found, asked, left } = choice.apply(&operator, has_context, even_if_applied, retry).await?;
            report_retry(screen, "Retried", found, asked, left)
        }
        Some(Action::Discard { choice, yes }) => {
            let discard = async |ids: &[String]| {
                if !yes && !ids.is_empty() {
                    screen.confirm(&format!(
                        "Tasks that may have had an effect, and will never get a result: {}.",
                        ids.len()
                    ))?;
                }
                pursue(&operator, "tasks/discard", ids, &json!({}), |_| true).await
            };
            let Tally { found, asked, .. } = choice.apply(&operator, |_| true, true, discard).await?;
            report(screen, "Discarded", found, asked)
        }
    }
}

/// Changes tasks, and returns how many. One whose id has changed meanwhile, since its context has left, is found again by its key.
async fn pursue(
    operator: &Operator,
    endpoint: &str,
    ids: &[String],
    body: &Value,
    is_wanted: fn(&Value) -> bool,
) -> Result<usize> {
    let (mut ids, mut changed, mut left) = (ids.to_vec(), 0, Vec::new());
    for _ in 0..MAX_ROUNDS {
        let asked = std::mem::take(&mut ids);
        let found = change(operator, endpoint, &asked, body.clone()).await?;
        changed += found;
        if found == asked.len() {
            break;
        }
        let by_key: BTreeMap<_, _> = asked.iter().filter_map(|id| Some((id.rsplit_once('@')?.1, id))).collect();
        let look = |task: &Value| {
            if by_key.get(&*text(&task["key"])).is_some_and(|id| task["id"] != **id) {
                if is_wanted(task) { &mut ids } else { &mut left }.push(text(&task["id"]));
            }
        };
        LISTING.visit(operator, &Path::root(), None, usize::MAX, look).await?;
    }
    left.extend(ids);
    if let Some(first) = left.first() {
        bail!(
            "{changed} tasks were dealt with, but {} are still parked, such as {first}: their contexts have been deleted \
             meanwhile, or keep changing owner",
            left.len()
        );
    }
    Ok(changed)
}

struct Tally {
    found: usize,
    asked: usize,
    /// Those that are left out because they may have been applied.
    left: usize,
}

impl Choice {
    /// Has `change` deal with each chosen task once, even if it is parked again meanwhile.
    ///
    /// A listing is no snapshot, and misses a task that goes to where it has looked already. So it is repeated until none has arrived
    /// anywhere while it was made.
    async fn apply(
        self,
        operator: &Operator,
        is_wanted: fn(&Value) -> bool,
        even_if_applied: bool,
        change: impl AsyncFn(&[String]) -> Result<usize>,
    ) -> Result<Tally> {
        let Some(subtree) = &self.from else {
            return Ok(Tally { found: change(&self.ids).await?, asked: self.ids.len(), left: 0 });
        };
        let is_chosen = |task: &Value| is_wanted(task) && self.task.as_ref().is_none_or(|kind| task["task"] == **kind);
        let query = [("context", subtree.as_str()), ("limit", "1")];
        let arrivals = async || anyhow::Ok(operator.get::<Value>(LISTING.endpoint, &query).await?["arrivals"].take());
        let (mut found, mut asked, mut keys) = (0, 0, BTreeSet::new());
        for round in 0..MAX_ROUNDS {
            tokio::time::sleep(PAUSE_PER_ROUND * round as u32).await;
            let before = arrivals().await?;
            let (mut ids, left) = LISTING.choose(operator, subtree, is_chosen, even_if_applied).await?;
            let is_whole = !before.is_null() && before == arrivals().await?;
            // A restore in place can park one key at two addresses, so only earlier rounds count.
            ids.retain(|id| !keys.contains(&key_of(id)));
            keys.extend(ids.iter().map(|id| key_of(id)));
            asked += ids.len();
            found += change(&ids).await?;
            if is_whole {
                return Ok(Tally { found, asked, left });
            }
        }
        bail!(
            "{found} tasks were dealt with, but some may have been missed, since contexts with parked tasks keep changing owner"
        )
    }
}

fn key_of(id: &str) -> Option<String> {
    id.rsplit_once('@')?.1.split('.').next().map(str::to_owned)
}
