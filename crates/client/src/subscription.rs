//! The reader's end of a subscription.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::Stream;
use loom_protocol::Path;
use tokio::sync::{mpsc, oneshot};

use crate::hub::{Command, Handle, Subscriber};
use crate::{Error, Update};

/// With this many updates unread, the flow stops until half are read, and then resumes where it stopped.
const UNREAD_UPDATES: usize = 8192;

/// A context's outputs, each once and in order, whichever nodes fail. Dropping it unsubscribes.
///
/// ```
/// # async fn example(client: loom_client::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let mut lobby = client.subscribe(&"/room:lobby".parse()?, None).await?;
/// loop {
///     println!("{:?}", lobby.next().await?);
/// }
/// # }
/// ```
pub struct Subscription {
    first: u64,
    updates: mpsc::Receiver<Result<Update, Error>>,
    context: Path,
    hub: Handle,
}

impl Drop for Subscription {
    /// Tells the node at once, since a subscription counts against its limit until then.
    fn drop(&mut self) {
        self.updates.close();
        self.hub.send(Command::Unsubscribe(self.context.clone()));
    }
}

impl Subscription {
    pub(crate) async fn open(hub: Handle, context: &Path, from: Option<u64>) -> Result<Self, Error> {
        let (sender, updates) = mpsc::channel(UNREAD_UPDATES);
        let (confirmed, confirmation) = oneshot::channel();
        let subscriber = Subscriber { next: from.map(|n| n.max(1)), confirmed: Some(confirmed), updates: sender };
        hub.send(Command::Subscribe(context.clone(), subscriber));
        // It is made first, so that it is dropped if its caller stops waiting.
        let mut subscription = Self { first: 0, updates, context: context.clone(), hub };
        match confirmation.await {
            Ok(first) => subscription.first = first,
            Err(_) => return Err(subscription.next().await.err().unwrap_or(Error::Stopped)),
        }
        Ok(subscription)
    }

    /// The number of the output at which this subscription began.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// Waits for the next update. An error ends the subscription. If the context was deleted or changed owner, it is
    /// [`Error::Ended`], and follows the last output. Safe to cancel.
    pub async fn next(&mut self) -> Result<Update, Error> {
        self.updates.recv().await.unwrap_or(Err(Error::Stopped))
    }
}

impl Stream for Subscription {
    type Item = Result<Update, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.updates.poll_recv(context)
    }
}
