//! Reads what a backup takes from the root shard's nodes: the stored schemas, and the bans.
//!
//! If they are away, a subtree's backup asks the nodes of its own shards, provided that the operator can do without the latest bans.

use anyhow::{Context, Result};
use loom_client::{Error, Operator, Path};
use loom_protocol::backup::Opened;
use loom_protocol::operator::Ban;
use loom_protocol::schema::{Kind, Remembered};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

pub(super) struct Keepers<'a> {
    operator: &'a Operator,
    is_of_subtree: bool,
    are_needed: bool,
    are_away: bool,
}

impl<'a> Keepers<'a> {
    pub(super) fn new(operator: &'a Operator, root: &Path, are_needed: bool) -> Self {
        Self { operator, is_of_subtree: !root.is_root(), are_needed, are_away: false }
    }

    /// None if the keepers are away.
    pub(super) async fn kinds(&mut self) -> Result<Vec<Kind>> {
        match self.ask::<Remembered>("stored-schema").await {
            Err(error) if self.is_of_subtree && is_absence(&error) => Err(error).context(
                "only the root shard knows the latest bans, and it is out of reach; to back up the subtree without those, add \
                 --without-latest-bans",
            ),
            answer => Ok(answer?.map(|remembered| remembered.kinds).unwrap_or_default()),
        }
    }

    /// They cover every build that wrote before the cut.
    pub(super) async fn schemas(&mut self, cut: &Opened) -> Result<Remembered> {
        Ok(self.read("stored-schema", cut).await?)
    }

    /// Those that last.
    pub(super) async fn bans(&mut self, cut: &Opened) -> Result<Vec<Ban>> {
        #[derive(Deserialize)]
        struct Listed {
            bans: Vec<Ban>,
        }
        Ok(self.read::<Listed>("bans", cut).await.context("the bans can't be read")?.bans)
    }

    async fn read<T: DeserializeOwned>(&mut self, endpoint: &str, cut: &Opened) -> Result<T, Error> {
        match self.ask(endpoint).await? {
            Some(answer) => Ok(answer),
            None => self.operator.post(&format!("backup/{endpoint}"), &json!({ "shards": cut.shards })).await,
        }
    }

    async fn ask<T: DeserializeOwned>(&mut self, endpoint: &str) -> Result<Option<T>, Error> {
        if self.are_away {
            return Ok(None);
        }
        match self.operator.get(endpoint, &[]).await {
            Err(error) if !self.are_needed && is_absence(&error) => {
                eprintln!(
                    "warning: the root shard is out of reach, so the backup has the bans that the subtree's nodes know"
                );
                self.are_away = true;
                Ok(None)
            }
            answer => answer.map(Some),
        }
    }
}

fn is_absence(error: &Error) -> bool {
    error.code().is_none_or(|code| code == "unavailable")
}
