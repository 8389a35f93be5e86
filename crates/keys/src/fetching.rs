//! Fetches a key set from its URL: when to, and which answers to believe.
//!
//! A login service may stand behind caches, and one old answer must not throw its players out. So an answer that drops a key
//! counts only once the next has dropped one too, and not at all while its headers show it to be older than the set in force.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, ensure};
use serde_json::Value;
use ureq::Agent;
use ureq::http::HeaderMap;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::tls;

/// How long a key that its issuer has withdrawn is still trusted, at most.
pub(crate) const FETCH_INTERVAL: Duration = Duration::from_secs(300);
/// Anybody can cause a fetch by presenting a token with an unknown key.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after each failure in a row is twice the last, up to this.
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// It allows for a slow name server.
const FETCH_LIMIT: Duration = Duration::from_secs(30);
const MAX_SET_BYTES: u64 = 1 << 20;
/// An answer's age is given in whole seconds.
const AGE_ROUNDING: Duration = Duration::from_secs(2);

/// A key set, as one fetch has brought it.
pub(crate) struct Answer {
    pub(crate) text: String,
    dates: Dates,
}

#[derive(Clone, Copy)]
struct Dates {
    fetched: Instant,
    /// How long caches had kept it by then.
    age: Duration,
    modified: Option<SystemTime>,
}

/// What one URL's answers have been like.
#[derive(Default)]
pub(crate) struct Fetcher {
    in_force: Option<Dates>,
    /// Since when each answer has dropped a key that is in force.
    dropping_since: Option<Instant>,
    /// How many fetches in a row have brought nothing to believe.
    failures: u32,
    /// How long the last answer has asked to be left alone.
    retry_after: Duration,
}

impl Fetcher {
    pub(crate) fn fetch(&mut self, url: &str, folder: &Path, authority: Option<&str>) -> anyhow::Result<Answer> {
        (self.failures, self.retry_after) = (self.failures.saturating_add(1), Duration::ZERO);
        let (fetched, failed) = (Instant::now(), || format!("can't fetch {url}"));
        let mut response = agent(url, folder, authority)?.get(url).call().with_context(failed)?;
        let headers = response.headers();
        if !response.status().is_success() {
            let until = || date(headers, "retry-after")?.duration_since(date(headers, "date")?).ok();
            self.retry_after = seconds(headers, "retry-after").or_else(until).unwrap_or_default();
            return Err(anyhow!("http status: {}", response.status().as_u16()).context(failed()));
        }
        let (age, modified) = (seconds(headers, "age").unwrap_or_default(), date(headers, "last-modified"));
        let text = response.body_mut().with_config().limit(MAX_SET_BYTES).read_to_string().with_context(failed)?;
        Ok(Answer { text, dates: Dates { fetched, age, modified } })
    }

    /// Whether the answer is to replace the set `in_force`.
    pub(crate) fn believes(&mut self, Answer { text, dates }: &Answer, in_force: &str) -> bool {
        let drops_a_key =
            keys(in_force).zip(keys(text)).is_some_and(|(old, new)| old.iter().any(|key| !new.contains(key)));
        let is_repeated = self.dropping_since.is_some();
        self.dropping_since = drops_a_key.then(|| self.dropping_since.unwrap_or(dates.fetched));
        let is_older = self.in_force.is_some_and(|old| dates.precede(&old));
        // A service that has put an earlier file back means it, so no header holds a withdrawal off for long.
        let is_lasting = self.dropping_since.is_some_and(|since| dates.fetched - since >= FETCH_INTERVAL);
        if drops_a_key && !is_lasting && (is_older || !is_repeated) {
            return false;
        }
        let newest = self.in_force.filter(|_| is_older && !drops_a_key).unwrap_or(*dates);
        *self = Self { in_force: Some(newest), ..Self::default() };
        true
    }

    /// How long no fetch is to begin, whoever asks for one. Nodes that fail together don't come back together.
    pub(crate) fn pause(&self) -> Duration {
        let backoff = MIN_INTERVAL.saturating_mul(1 << self.failures.saturating_sub(1).min(8)).min(MAX_BACKOFF);
        let jitter = RandomState::new().hash_one(()) as f64 / u64::MAX as f64 / 2.0;
        let pause = backoff.max(self.retry_after.min(FETCH_INTERVAL));
        pause + (pause - MIN_INTERVAL).mul_f64(jitter)
    }
}

impl Dates {
    fn precede(&self, other: &Self) -> bool {
        self.modified.zip(other.modified).is_some_and(|(own, others)| own < others)
            || self.age > other.age.saturating_add(self.fetched - other.fetched).saturating_add(AGE_ROUNDING)
    }
}

fn keys(set: &str) -> Option<Vec<Value>> {
    serde_json::from_value(serde_json::from_str::<Value>(set).ok()?.get_mut("keys")?.take()).ok()
}

fn seconds(headers: &HeaderMap, name: &str) -> Option<Duration> {
    headers.get(name)?.to_str().ok()?.parse().ok().map(Duration::from_secs)
}

fn date(headers: &HeaderMap, name: &str) -> Option<SystemTime> {
    httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok()
}

fn agent(url: &str, folder: &Path, authority: Option<&str>) -> anyhow::Result<Agent> {
    let authorities = match authority {
        Some(file) => tls::certificates(folder, file)?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let is_secure = url.starts_with("https");
    ensure!(!is_secure || !authorities.is_empty(), "this machine trusts no authority, so {url} needs a `ca`");
    let roots: Vec<_> = authorities.iter().map(|it| Certificate::from_der(it).to_owned()).collect();
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&roots))
        .unversioned_rustls_crypto_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config =
        Agent::config_builder().tls_config(tls.build()).timeout_global(Some(FETCH_LIMIT)).http_status_as_error(false);
    Ok(if is_secure { config.https_only(true) } else { config.max_redirects(0).proxy(None) }.build().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH: &str = r#"{"keys": [{"kid": "old"}, {"kid": "new"}]}"#;
    const ONE: &str = r#"{"keys": [{"kid": "old"}]}"#;

    /// Which answers are believed. Each has its text, the second at which it comes, its age, and when it was modified.
    fn believed(answers: &[(&str, u64, u64, Option<u64>)]) -> Vec<bool> {
        let (mut fetcher, mut in_force, began) = (Fetcher::default(), "", Instant::now());
        let mut verdicts = Vec::new();
        for &(text, at, age, modified) in answers {
            let [at, age] = [at, age].map(Duration::from_secs);
            let modified = modified.map(|at| SystemTime::UNIX_EPOCH + Duration::from_secs(at));
            let answer = Answer { text: text.into(), dates: Dates { fetched: began + at, age, modified } };
            verdicts.push(fetcher.believes(&answer, in_force));
            in_force = if verdicts.last() == Some(&true) { text } else { in_force };
        }
        verdicts
    }

    #[test]
    fn a_key_is_withdrawn_by_the_second_answer_in_a_row_that_lacks_it() {
        let answers = [ONE, BOTH, ONE, BOTH, ONE, ONE].map(|text| (text, 0, 0, None));
        assert_eq!(believed(&answers), [true, true, false, true, false, true]);
    }

    #[test]
    fn answers_that_are_older_than_the_set_in_force_withdraw_nothing_until_they_have_lasted() {
        let by_age = [(BOTH, 0, 0, None), (ONE, 10, 240, None), (ONE, 12, 242, None), (ONE, 14, 0, None)];
        assert_eq!(believed(&by_age), [true, false, false, true]);
        let by_date = [(BOTH, 0, 0, Some(9)), (ONE, 10, 0, Some(5)), (ONE, 300, 0, Some(5)), (ONE, 310, 0, Some(5))];
        assert_eq!(believed(&by_date), [true, false, false, true]);
    }

    #[test]
    fn a_service_that_refuses_is_left_alone_for_as_long_as_it_asks() {
        use std::io::{Read, Write};
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/keys", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (header, stream) in ["Retry-After: 60", "Server: mock"].into_iter().zip(listener.incoming()) {
                let mut stream = stream.unwrap();
                assert!(stream.read(&mut [0; 4096]).unwrap() > 0);
                write!(stream, "HTTP/1.1 429 Too Many\r\n{header}\r\nContent-Length: 0\r\n\r\n").unwrap();
            }
        });
        let mut fetcher = Fetcher::default();
        for seconds in [60..90, 4..6] {
            assert!(fetcher.fetch(&url, Path::new("."), None).is_err());
            assert!(seconds.contains(&fetcher.pause().as_secs()));
        }
    }
}
