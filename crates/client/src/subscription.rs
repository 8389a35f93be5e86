//! The reader's end of a subscription.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::Stream;
use loom_protocol::{Output, Path};
use tokio::sync::{mpsc, oneshot};

use crate::hub::{Command, Subscriber};
use crate::{Client, Error};

/// With this many updates unread, the flow stops until half are read, and then resumes where it stopped.
const UNREAD_UPDATES: usize = 8192;

/// A context's outputs, each once and in order, whichever nodes fail. Dropping it unsubscribes.
pub struct Subscription {
    first: u64,
    updates: mpsc::Receiver<Result<Update, Error>>,
    _keeps_running: Client,
}

/// What a [`Subscription`] yields.
#[derive(Clone, Debug, PartialEq)]
pub enum Update {
    /// The next output.
    Output(Arc<Output>),
    /// Some outputs are no longer kept, because the reader was away or behind for too long.
    Gap {
        /// The number of the output that follows.
        next: u64,
    },
}

impl Subscription {
    pub(crate) async fn open(client: Client, context: &Path, from: Option<u64>) -> Result<Self, Error> {
        let (sender, mut updates) = mpsc::channel(UNREAD_UPDATES);
        let (confirmed, confirmation) = oneshot::channel();
        let subscriber = Subscriber { next: from.map(|n| n.max(1)), confirmed: Some(confirmed), updates: sender };
        client.command(Command::Subscribe(context.clone(), subscriber));
        match confirmation.await {
            Ok(first) => Ok(Self { first, updates, _keeps_running: client }),
            Err(_) => Err(updates.recv().await.and_then(Result::err).unwrap_or(Error::Stopped)),
        }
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
