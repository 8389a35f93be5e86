//! Attending a context. A visit is begun and ended by events, and kept in between by a subscription to its address.

use std::convert::Infallible;
use std::time::Duration;

use loom_protocol::{Path, visit};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use crate::{Client, Error, Session};

/// The wait before a subscription is asked for again, if it has ended though its visit goes on.
const PAUSE: Duration = Duration::from_millis(50);

/// A stay at a context, which outlasts reconnections, moves and failovers. Dropping it leaves, if the runtime goes on.
///
/// ```
/// # async fn example(client: loom_client::Client, tavern: loom_client::Path) -> Result<(), loom_client::Error> {
/// let mut visit = client.attend(&tavern, &serde_json::json!({})).await?;
/// println!("The visit {} is over: {}.", visit.id().to_owned(), visit.ended().await);
/// # Ok(()) }
/// ```
pub struct Visit {
    id: String,
    end: watch::Receiver<Option<String>>,
    /// The visit is left when this is dropped.
    stay: Option<oneshot::Sender<Infallible>>,
}

#[derive(Serialize, Deserialize)]
struct Ticket {
    visit: String,
}

impl Ticket {
    /// Goes after the visit's context, however often that has changed owner.
    async fn call<R: DeserializeOwned>(&self, session: &Session, context: &mut Path, event: &str) -> Result<R, Error> {
        loop {
            match session.call_following(context, event, self).await {
                Ok(committed) => return Ok(committed.value),
                Err(error) => *context = error.moved_to().cloned().ok_or(error)?,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

#[derive(Deserialize)]
struct State {
    ended: Option<String>,
}

impl Client {
    /// Begins a visit to a context. `args` are those of its `#[on_join]` method, which may refuse.
    pub async fn attend(&self, context: &Path, args: &(impl Serialize + ?Sized)) -> Result<Visit, Error> {
        let mut context = context.clone();
        let ticket: Ticket = self.session().call_following(&mut context, visit::ATTEND, args).await?.value;
        let (client, id) = (self.clone(), ticket.visit.clone());
        let ((tell, end), (stay, is_left)) = (watch::channel(None), oneshot::channel());
        tokio::spawn(async move {
            let why = tokio::select! {
                why = client.keep(&mut context, &ticket) => why,
                _ = is_left => ticket.call::<IgnoredAny>(&client.session(), &mut context, visit::LEAVE).await.map(|_| "left".into()),
            };
            tell.send_replace(Some(why.unwrap_or_else(|error| error.code().unwrap_or("closed").into())));
        });
        Ok(Visit { id, end, stay: Some(stay) })
    }

    /// Keeps a visit until it has ended, and returns why.
    async fn keep(&self, context: &mut Path, ticket: &Ticket) -> Result<String, Error> {
        let session = self.session();
        loop {
            // Whatever ends the subscription, the query tells what that means for the visit.
            if let Ok(address) = context.child(visit::KIND, &ticket.visit)
                && let Ok(mut subscription) = self.subscribe(&address, None).await
            {
                while subscription.next().await.is_ok() {}
            }
            if let Some(why) = ticket.call::<State>(&session, context, visit::STATE).await?.ended {
                return Ok(why);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

impl Visit {
    /// The id that handlers see.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// Waits for its end, and returns why: `lapsed`, the reason of a dismissal, or an error's code such as `no_such_context`.
    pub async fn ended(&mut self) -> String {
        self.end.wait_for(Option::is_some).await.ok().and_then(|why| why.clone()).unwrap_or_else(|| "closed".into())
    }

    /// Ends it. Returns `left` once that has committed, or else as [`Self::ended`] does.
    pub async fn leave(mut self) -> String {
        self.stay.take();
        self.ended().await
    }
}
