//! Where a cluster is, and how to talk to it.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use loom_protocol::{Encoding, Timeouts};

use crate::token::TokenSource;

/// The settings of a [`Client`](crate::Client) or an [`Operator`](crate::Operator). Not `Debug`: it holds a token.
///
/// ```
/// use loom_client::{Encoding, Settings};
///
/// # let (ca_pem, token) = ("", "");
/// let settings = Settings::new(["n0.example.com:7700", "n1.example.com:7700"])
///     .authority(ca_pem)
///     .token(token)
///     .encoding(Encoding::Json);
/// ```
#[derive(Clone)]
#[must_use]
pub struct Settings {
    pub(crate) addresses: Vec<String>,
    pub(crate) encoding: Encoding,
    /// Absent until the user has chosen. A token then turns TLS on.
    pub(crate) trust: Option<Trust>,
    pub(crate) token_source: Option<TokenSource>,
    /// The source always gives the same token, so nothing is gained by waiting for another.
    pub(crate) is_token_fixed: bool,
    pub(crate) silence: Duration,
    pub(crate) max_connections: usize,
}

/// Whose certificates to accept.
#[derive(Clone)]
pub(crate) enum Trust {
    Authority(Vec<u8>),
    System,
    /// No TLS.
    Anybody,
}

impl Settings {
    /// Starts from the addresses of some nodes or of a load balancer, with the binary encoding and no token. Each is
    /// `host:port` or a URL, and may end in a path prefix. An `https` or `wss` URL turns TLS on.
    pub fn new(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            addresses: addresses.into_iter().map(Into::into).collect(),
            encoding: Encoding::Binary,
            trust: None,
            token_source: None,
            is_token_fixed: false,
            silence: Timeouts::STANDARD.silence(),
            max_connections: 64,
        }
    }

    /// Sets the encoding of connections and arguments.
    pub fn encoding(self, encoding: Encoding) -> Self {
        Self { encoding, ..self }
    }

    /// Uses TLS, and trusts only this authority: the contents of a cluster's `ca.pem`.
    pub fn authority(self, pem: impl Into<Vec<u8>>) -> Self {
        Self { trust: Some(Trust::Authority(pem.into())), ..self }
    }

    /// Uses TLS, and trusts the operating system's authorities.
    pub fn system_authorities(self) -> Self {
        Self { trust: Some(Trust::System), ..self }
    }

    /// Uses no TLS even with a token, as under `dev`. Anybody on the way can then read the token.
    pub fn without_tls(self) -> Self {
        Self { trust: Some(Trust::Anybody), ..self }
    }

    /// Presents this token for as long as the client runs. A token turns TLS on, by default with the system's authorities.
    ///
    /// Everything fails with `unauthorized` while a node refuses it and no other takes it.
    pub fn token(self, token: impl Into<String>) -> Self {
        let token = token.into();
        Self { is_token_fixed: true, ..self.token_source(move || std::future::ready(Ok::<_, String>(token.clone()))) }
    }

    /// Gets tokens from `fetch`: at first, whenever half of a token's life has passed, and when a node refuses one.
    /// This turns TLS on too.
    pub fn token_source<F, E>(self, fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        let source: TokenSource = Arc::new(move || fetch().map_err(|error| error.to_string()).boxed());
        Self { token_source: Some(source), is_token_fixed: false, ..self }
    }

    /// Leaves a node that has been silent for this long, pings notwithstanding, as soon as another answers. It counts
    /// fourfold while the network itself seems starved. The default is a second. With calls open on a
    /// quick network, another node is tried after three tenths of it.
    ///
    /// A call or result that takes longer
    /// than that to cross the network gets through only after a few tries, so raise it where that is usual.
    pub fn silence(self, silence: Duration) -> Self {
        Self { silence, ..self }
    }

    /// Opens connections to follow `via` only while there are fewer than this. The default is 64.
    pub fn max_connections(self, max_connections: usize) -> Self {
        Self { max_connections, ..self }
    }
}
