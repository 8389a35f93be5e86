//! `ban`, `unban` and `bans`.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Value, json};

use crate::connection::Connection;
use crate::screen::{Column, Form, Screen, rows, table};

/// The last moment that has a date with four digits.
const END_OF_DATES_MS: u64 = 253_402_300_799_000;

#[derive(Args)]
pub(crate) struct BanArgs {
    /// The subject as handlers see it, with its issuer's prefix if that has one
    subject: String,
    /// For how long, such as 7d. Without it, until `loom unban`
    #[arg(long = "for", value_name = "TIME", value_parser = loom_durations::parse)]
    duration: Option<Duration>,
}

pub(crate) async fn ban(BanArgs { subject, duration }: BanArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let seconds = duration.map(|duration| duration.as_secs());
    ensure!(seconds != Some(0), "--for must be a second or more. `loom unban` lifts a ban");
    let answer = change("bans", &subject, seconds, cluster).await?;
    screen.show(&answer, |ban| format!("{subject} is banned until {}. Its connections end within 2 s.", end_of(ban)))
}

pub(crate) async fn unban(subject: &str, cluster: &Connection, screen: Screen) -> Result<()> {
    let answer = change("bans/lift", subject, None, cluster).await?;
    screen.show(&answer, |_| format!("{subject} is not banned."))
}

/// Names the version that it replaces, so that a request which is held up on its way can't undo a later one.
async fn change(endpoint: &str, subject: &str, seconds: Option<u64>, cluster: &Connection) -> Result<Value> {
    let operator = cluster.operator()?;
    let known: Value = operator.get("bans", &[("subject", subject)]).await?;
    Ok(operator.post(endpoint, &json!({"subject": subject, "seconds": seconds, "version": known["version"]})).await?)
}

pub(crate) async fn list(cluster: &Connection, screen: Screen) -> Result<()> {
    let columns = [Column("SUBJECT", "subject", Form::Text), Column("UNTIL", "until", Form::Text)];
    screen.show(&cluster.operator()?.get("bans", &[]).await?, |answer| {
        let row = |ban: &Value| json!({"subject": ban["subject"], "until": end_of(ban)});
        table(&rows(&answer["bans"]).iter().map(row).collect::<Vec<_>>(), &columns, "Nobody is banned.")
    })
}

fn end_of(ban: &Value) -> String {
    let time = |ms| crate::dates::to_the_second(SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    ban["until"].as_u64().filter(|&ms| ms < END_OF_DATES_MS).map_or_else(|| "it is lifted".into(), time)
}
