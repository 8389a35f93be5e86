//! Keeps one fresh token for all of a client's connections.

use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::time::timeout;

use crate::clock::Clock;

pub(crate) type TokenSource = Arc<dyn Fn() -> BoxFuture<'static, Result<String, String>> + Send + Sync>;

/// The source is asked no more often than this, even if it fails or gives expired tokens.
const MIN_USE_MS: u64 = 500;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A token that can't be replaced is given up this long before it expires, so that no call arrives after that.
const LAST_USE_MS: u64 = 1000;

pub(crate) struct Tokens {
    source: TokenSource,
    state: Mutex<State>,
    /// Held while the source is asked.
    fetching: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    token: String,
    /// On the cluster's clock.
    expires_ms: u64,
    is_refused: bool,
    /// Why the latest fetch failed, if it did.
    fault: Option<String>,
    /// On the steady clock, so that a token's age survives a correction of the cluster's.
    asked_at: Option<Instant>,
}

impl State {
    fn is_due(&self, clock: &Clock) -> bool {
        let life_left_ms = if self.is_refused { 0 } else { self.expires_ms.saturating_sub(clock.unix_ms()) };
        self.asked_at.is_none_or(|at| at.elapsed().as_millis() as u64 >= life_left_ms.max(MIN_USE_MS))
    }

    fn is_nearly_over(&self, clock: &Clock) -> bool {
        self.expires_ms.saturating_sub(clock.unix_ms()) < LAST_USE_MS
    }
}

impl Tokens {
    pub(crate) fn new(source: TokenSource) -> Self {
        Self { source, state: Mutex::default(), fetching: tokio::sync::Mutex::default() }
    }

    /// A token with at least half its life left, if the source gives one; or else the last one while it lasts.
    pub(crate) async fn get(&self, clock: &Clock) -> Result<String, String> {
        if self.state().is_due(clock) {
            let _fetching = self.fetching.lock().await;
            // Another link may have had the turn before.
            if self.state().is_due(clock) {
                let fetched = self.fetch().await;
                let mut state = self.state();
                match fetched {
                    Ok(token) => *state = State { expires_ms: expiry_ms(&token), token, ..State::default() },
                    Err(why) => state.fault = Some(why),
                }
                state.asked_at = Some(Instant::now());
            }
        }
        let state = self.state();
        match state.fault.as_ref().filter(|_| state.is_nearly_over(clock)) {
            Some(why) => Err(format!("no token could be had: {why}")),
            None => Ok(state.token.clone()),
        }
    }

    /// Whether the token is about to expire while the source fails, or has yet to answer.
    pub(crate) fn is_lapsing(&self, clock: &Clock) -> bool {
        let state = self.state();
        state.is_nearly_over(clock) && (state.fault.is_some() || self.fetching.try_lock().is_err())
    }

    /// A node has refused this token, so the source is asked again, whatever its life.
    pub(crate) fn handle_refusal(&self, token: &str) {
        let mut state = self.state();
        state.is_refused |= state.token == token;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// The source is the user's code, and runs in a link's task, which must live to say that it has closed.
    async fn fetch(&self) -> Result<String, String> {
        let fetching = AssertUnwindSafe(async { (self.source)().await }).catch_unwind();
        timeout(FETCH_TIMEOUT, fetching).await.map_err(|_| "timed out")?.map_err(|_| "the source panicked")?
    }
}

/// Equal for two tokens only if they have the same issuer, subject, role and audience. A node may take the role from the last.
pub(crate) fn caller_of(token: &str) -> Arc<str> {
    const CLAIMS: [&str; 6] = ["iss", "sub", "role", "aud", "azp", "client_id"];
    match claims_of(token).filter(|claims| !claims["sub"].is_null()) {
        Some(claims) => CLAIMS.map(|name| claims[name].to_string()).join(":").into(),
        None => token.into(),
    }
}

pub(crate) fn expiry_ms(token: &str) -> u64 {
    claims_of(token).and_then(|claims| claims["exp"].as_f64()).map_or(u64::MAX, |seconds| (seconds * 1000.0) as u64)
}

fn claims_of(token: &str) -> Option<serde_json::Value> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
}
