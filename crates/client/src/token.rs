//! Keeps one fresh token for all of a client's connections.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::clock::Clock;

pub(crate) type TokenSource = Arc<dyn Fn() -> BoxFuture<'static, Result<String, String>> + Send + Sync>;

/// The source is asked no more often than this, even if it fails or gives expired tokens.
const SHORTEST_USE_MS: u64 = 500;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Tokens {
    source: TokenSource,
    latest: Mutex<Option<Fetched>>,
}

struct Fetched {
    token: Result<String, String>,
    /// On the cluster's clock.
    expires_ms: u64,
    /// On the steady clock, so that a token's age survives a correction of the cluster's.
    at: std::time::Instant,
}

impl Tokens {
    pub(crate) fn new(source: TokenSource) -> Self {
        Self { source, latest: Mutex::new(None) }
    }

    /// A token with at least half its life left, if the source gives one; or else the last one while it lasts.
    pub(crate) async fn get(&self, clock: &Clock) -> Result<String, String> {
        let mut latest = self.latest.lock().await;
        if let Some(fetched) = &*latest {
            let age_ms = fetched.at.elapsed().as_millis() as u64;
            if age_ms < fetched.expires_ms.saturating_sub(clock.unix_ms()).max(SHORTEST_USE_MS) {
                return fetched.token.clone();
            }
        }
        let fresh = self.fetch().await;
        let still_good = latest.take().filter(|old| old.expires_ms > clock.unix_ms()).and_then(|old| old.token.ok());
        let token = fresh.or_else(|why| still_good.ok_or(format!("no token could be had: {why}")));
        let expires_ms = token.as_deref().map_or(0, |token| expiry_ms(token).unwrap_or(u64::MAX));
        latest.insert(Fetched { token, expires_ms, at: std::time::Instant::now() }).token.clone()
    }

    /// The source is the user's code, and runs in a link's task, which must live to say that it has closed.
    async fn fetch(&self) -> Result<String, String> {
        let fetching = AssertUnwindSafe(async { (self.source)().await }).catch_unwind();
        timeout(FETCH_TIMEOUT, fetching).await.map_err(|_| "timed out")?.map_err(|_| "the source panicked")?
    }
}

/// Equal for two tokens only if they have the same subject and role.
pub(crate) fn caller_of(token: &str) -> Arc<str> {
    match claims_of(token).filter(|claims| !claims["sub"].is_null()) {
        Some(claims) => format!("{}:{}", claims["role"], claims["sub"]).into(),
        None => token.into(),
    }
}

fn expiry_ms(token: &str) -> Option<u64> {
    Some((claims_of(token)?["exp"].as_f64()? * 1000.0) as u64)
}

fn claims_of(token: &str) -> Option<serde_json::Value> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
}
