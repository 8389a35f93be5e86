//! `dead-letters`: the follow-ups that were rejected, and that no handler took back.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::{Args, Subcommand};
use loom_client::{Operator, Path};
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::listing::{Listing, change, report};
use crate::screen::{Column, Form, Screen, text};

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
    Column("UNDONE", "undone", Form::Text),
    Column("MAY BE UNDONE", "may_be_undone", Form::Text),
    Column("RECEIVER UNKNOWN", "receiver_unknown", Form::Text),
    Column("NOT HANDLED BECAUSE", "why", Form::Text),
];

/// Why a retry of a subtree's letters leaves one. Each has its field in a listed letter, and in the command's JSON.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Obstacle {
    field: &'static str,
    reason: &'static str,
    advice: &'static str,
}

const UNDONE: Obstacle =
    Obstacle { field: "undone", reason: "a restore has undone their sending", advice: "Discard those." };
const MAY_BE_UNDONE: Obstacle = Obstacle {
    field: "may_be_undone",
    reason: "a restore may have undone their sending",
    advice: "To retry those too, add --even-if-undone and --even-if-applied.",
};
const MAY_BE_APPLIED: Obstacle = Obstacle {
    field: "may_be_applied",
    reason: "they may have had their effects before a restore",
    advice: "To retry those too, add --even-if-applied.",
};
const RECEIVER_UNKNOWN: Obstacle = Obstacle {
    field: "receiver_unknown",
    reason: "they have never met their receivers",
    advice: "To send those to the contexts that have their addresses now, add --to-occupant.",
};

/// How many letters were left for each reason.
type Left = BTreeMap<&'static Obstacle, usize>;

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
        /// Also send those that have never met their receivers, each to the context at its address, unless that address still
        /// knows of another that it may be for
        #[arg(long, conflicts_with = "to")]
        to_occupant: bool,
        /// Also send those that may have had their effects before their senders were restored from a backup
        #[arg(long)]
        even_if_applied: bool,
        /// Also send those of which it is not known whether a restore has given their senders back what they carry
        #[arg(long, requires = "even_if_applied")]
        even_if_undone: bool,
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
        Some(Action::Retry { choice, to, to_occupant, even_if_applied, even_if_undone, drop_retired }) => {
            let mut obstacles = vec![&UNDONE];
            obstacles.extend((!even_if_undone).then_some(&MAY_BE_UNDONE));
            obstacles.extend((!even_if_applied).then_some(&MAY_BE_APPLIED));
            obstacles.extend((to.is_none() && !to_occupant).then_some(&RECEIVER_UNKNOWN));
            let (ids, left) = choice.ids(&operator, &obstacles).await?;
            let body = json!({
                "to": to,
                "to_occupant": to_occupant,
                "even_if_applied": even_if_applied,
                "even_if_undone": even_if_undone,
                "drop_retired": drop_retired,
            });
            let found = change(&operator, "dead-letters/retry", &ids, body).await?;
            if left.is_empty() {
                report(screen, "Sent again", found, ids.len())
            } else {
                report_left(screen, found, &left)
            }
        }
        Some(Action::Discard { choice, yes }) => {
            let (ids, _) = choice.ids(&operator, &[]).await?;
            if !yes && !ids.is_empty() {
                screen.confirm(&format!("Dead letters that will never be applied: {}.", ids.len()))?;
            }
            let found = change(&operator, "dead-letters/discard", &ids, json!({})).await?;
            report(screen, "Discarded", found, ids.len())
        }
    }
}

fn report_left(screen: Screen, found: usize, left: &Left) -> Result<()> {
    let (mut answer, mut said) = (json!({ "found": found }), format!("Sent again: {found}."));
    for (Obstacle { field, reason, advice }, count) in left {
        answer[field] = json!(count);
        said += &format!(" Left, since {reason}: {count}. {advice}");
    }
    screen.show(&answer, |_| said.clone())
}

impl Choice {
    /// All are listed before any is retried, since one that is rejected again would be listed anew.
    /// Those of a subtree that meet one of the `obstacles` are only counted, under the first.
    async fn ids(self, operator: &Operator, obstacles: &[&'static Obstacle]) -> Result<(Vec<String>, Left)> {
        let (mut ids, mut left) = (self.ids, Left::new());
        if let Some(subtree) = &self.from {
            let choose = |letter: &Value| match obstacles.iter().find(|obstacle| letter[obstacle.field] == true) {
                Some(obstacle) => *left.entry(obstacle).or_default() += 1,
                None => ids.push(text(&letter["id"])),
            };
            LISTING.visit(operator, subtree, None, usize::MAX, choose).await?;
        }
        Ok((ids, left))
    }
}
