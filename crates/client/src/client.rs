//! The handle to a pool of connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use loom_protocol::{Encoding, Path};
use tokio::sync::oneshot;

use crate::hub::{self, Command, Handle};
use crate::transport::Transport;
use crate::{Error, Mirror, Session, Settings, Subscription};

/// Connections to a cluster, shared by any number of [`Session`]s and [`Subscription`]s. Cheap to clone.
///
/// It runs until it, and all that was made from it, is dropped.
///
/// ```
/// use loom_client::{Client, Settings};
///
/// # async fn example() -> Result<(), loom_client::Error> {
/// let client = Client::connect(Settings::new(["127.0.0.1:7700", "127.0.0.1:7701"])).await?;
/// // Each player's events keep their order, and neither waits for the other's.
/// let (ada, bob) = (client.session(), client.session());
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    hub: Handle,
    transport: Arc<Transport>,
    sessions_made: AtomicU64,
    mirrors_made: AtomicU64,
}

impl Client {
    /// Waits for the first connection. Fails if every address does, with [`Error::Refused`] if a node has refused the
    /// token. After the first connection, the client keeps dialling.
    pub async fn connect(settings: Settings) -> Result<Self, Error> {
        let client = Self::start(settings)?;
        let (answer, answered) = oneshot::channel();
        client.0.hub.send(Command::AwaitConnection(answer));
        answered.await.map_err(|_| Error::Stopped)?.map(|()| client)
    }

    /// Returns at once, and connects whenever it can. Calls wait until then. Must be called inside a tokio runtime.
    pub fn start(settings: Settings) -> Result<Self, Error> {
        let transport = Transport::new(settings)?;
        Ok(Self(Arc::new(Shared {
            hub: hub::spawn(transport.clone()),
            transport,
            sessions_made: 0.into(),
            mirrors_made: 0.into(),
        })))
    }

    /// A new sender of events, with an order of its own. It costs no message, and little memory.
    pub fn session(&self) -> Session {
        Session::new(self.0.hub.clone(), self.encoding(), self.0.sessions_made.fetch_add(1, Ordering::Relaxed))
    }

    /// Subscribes to a context's outputs, from the one numbered `from`, or else from now on.
    ///
    /// It returns once a node has confirmed, so the outputs of every event sent after that will be seen.
    pub async fn subscribe(&self, context: &Path, from: Option<u64>) -> Result<Subscription, Error> {
        Subscription::open(self.0.hub.clone(), context, from).await
    }

    /// Mirrors a context's view. It returns with a copy that reflects every event which was answered before.
    pub async fn mirror(&self, context: &Path) -> Result<Mirror, Error> {
        Mirror::open(self.0.hub.clone(), self.0.mirrors_made.fetch_add(1, Ordering::Relaxed), context).await
    }

    /// The cluster's time, in Unix ms.
    pub fn time(&self) -> u64 {
        self.0.transport.clock.unix_ms()
    }

    /// The encoding of this client's connections. Arguments in it are sent as they are.
    pub fn encoding(&self) -> Encoding {
        self.0.transport.settings.encoding
    }
}
