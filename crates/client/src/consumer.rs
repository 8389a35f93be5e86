//! Reading a feed of committed facts.

use std::time::Duration;

use loom_protocol::facts::{self, Place};
use loom_protocol::{BadPayload, Path};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::{Client, Error, Session};

/// How often a feed is asked that has nothing new. Shards send it their records about as often.
const POLL_EVERY: Duration = Duration::from_millis(100);

/// One consumer's reading of a feed, from where it last acknowledged. It gets each record at least once.
///
/// ```
/// # async fn example(client: loom_client::Client) -> Result<(), loom_client::Error> {
/// let mut trades = client.feed("trades", "warehouse")?;
/// loop {
///     let batch = trades.next::<serde_json::Value>().await?;
///     println!("{} records came, and {} were missed.", batch.records.len(), batch.missed);
///     trades.ack().await?;
/// }
/// # }
/// ```
pub struct Consumer {
    session: Session,
    feed: Path,
    place: Place,
}

/// The next records of a feed.
///
/// ```
/// fn is_complete<T>(batch: &loom_client::Batch<T>) -> bool {
///     batch.missed == 0
/// }
/// ```
#[derive(Clone, Debug, Deserialize)]
pub struct Batch<T> {
    /// In the order in which they reached the feed.
    pub records: Vec<Fact<T>>,
    /// How many records since the last batch are no longer kept.
    pub missed: u64,
    /// How many later records the feed had.
    pub behind: u64,
    cursor: String,
}

/// One record of a feed.
///
/// ```
/// fn key<T>(fact: &loom_client::Fact<T>) -> &str {
///     &fact.id
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fact<T> {
    /// The same each time that this record is delivered, and no other record's.
    pub id: String,
    /// That of the event which recorded it.
    pub stamp: String,
    /// The event's time, in Unix ms.
    pub time: u64,
    /// The context that recorded it.
    pub context: Path,
    /// The subject of the event's caller.
    pub caller: String,
    /// What was recorded.
    pub data: T,
}

impl Client {
    /// Reads the feed `name` as `consumer`. That takes the token of a server or an operator.
    pub fn feed(&self, name: &str, consumer: &str) -> Result<Consumer, Error> {
        let no_name = |_| Error::BadArguments(BadPayload(format!("`{name}` can't be the name of a feed")));
        let place = Place { consumer: consumer.into(), cursor: None };
        Ok(Consumer { session: self.session(), feed: facts::address_of(name).map_err(no_name)?, place })
    }
}

impl Consumer {
    /// Waits for the next batch that has any records, or has missed any. Safe to cancel.
    pub async fn next<T: DeserializeOwned + 'static>(&mut self) -> Result<Batch<T>, Error> {
        loop {
            let batch = self.next_or_empty().await?;
            if !batch.records.is_empty() || batch.missed > 0 {
                return Ok(batch);
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// The same, without waiting for more to be recorded.
    pub async fn next_or_empty<T: DeserializeOwned + 'static>(&mut self) -> Result<Batch<T>, Error> {
        let batch: Batch<T> = self.call(facts::READ).await?;
        self.place.cursor = Some(batch.cursor.clone());
        Ok(batch)
    }

    /// Has the cluster remember that this consumer is done with all the batches that it has had.
    pub async fn ack(&self) -> Result<(), Error> {
        self.call::<IgnoredAny>(facts::ACK).await.map(drop)
    }

    /// A call expires in a long outage. It is then made anew, since a feed's calls do no harm twice.
    async fn call<T: DeserializeOwned + 'static>(&self, event: &str) -> Result<T, Error> {
        match self.session.call(&self.feed, event, &self.place).await.map(|answer| answer.value) {
            Err(error) if error.code() == Some("expired") => {}
            outcome => return outcome,
        }
        Ok(self.session.call(&self.feed, event, &self.place).await?.value)
    }
}
