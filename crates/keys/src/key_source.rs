//! One issuer's keys, as its file or its URL last had them. Keys that can't be read leave the last good ones in force.

use std::collections::HashMap;
use std::fs;
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::{Mutex, RwLock};
use ureq::http::Uri;

use crate::fetching::{FETCH_INTERVAL, Fetcher};
use crate::key_set::{self, Flaw, Key};
use crate::{folder, token};

/// How soon a set is fetched again that could not be used.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A token that has been forgotten waits for one more fetch.
const MAX_DOUBTED: usize = 1 << 16;

/// Files are named from the key folder.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Location {
    Secret(String),
    File(String),
    Url { url: String, authority: Option<String> },
}

impl Location {
    pub(crate) fn url(url: String, authority: Option<String>) -> anyhow::Result<Self> {
        let uri: Uri = url.parse().with_context(|| format!("`{url}` is no URL"))?;
        let is_local = matches!(uri.host(), Some("localhost" | "127.0.0.1" | "[::1]"));
        ensure!(
            uri.scheme_str() == Some("https") || (uri.scheme_str() == Some("http") && is_local),
            "`{url}` must begin with https://, or anybody on the way could add a key"
        );
        Ok(Self::Url { url, authority })
    }

    fn name(&self) -> &str {
        let (Self::Secret(name) | Self::File(name) | Self::Url { url: name, .. }) = self;
        name
    }
}

pub(crate) struct KeySource {
    folder: PathBuf,
    location: Location,
    keys: RwLock<Arc<[Key]>>,
    state: Mutex<State>,
    /// Counts the changes of all that the node trusts.
    changes: Arc<AtomicU64>,
    /// For a URL: wakes the thread that fetches it, which ends when this is dropped.
    fetcher: Option<SyncSender<()>>,
    /// For a URL: the file that has its keys for the next start.
    cache: Option<PathBuf>,
}

#[derive(Default)]
struct State {
    /// What was read last, and why that was not taken, if it was not.
    read: Option<(String, Option<String>)>,
    /// Why the latest reading has brought no keys.
    fault: Option<String>,
    /// When the latest fetch began, of those that have ended.
    fetched: Option<Instant>,
    /// When each token that no key had signed was first seen, by its hash.
    doubted: HashMap<u64, Instant>,
    /// The text that the keys in force came from.
    in_force: String,
    /// Good keys that the cache lacks.
    unsaved: Option<String>,
}

impl KeySource {
    /// A file has no keys until it is [read](Self::read_file). A URL need not answer, since a node must start while a login service is down.
    pub(crate) fn open(
        folder: &Path,
        location: &Location,
        cache: Option<&Path>,
        changes: Arc<AtomicU64>,
    ) -> anyhow::Result<Arc<Self>> {
        let (keys, state) = (RwLock::new(Arc::from([])), Mutex::default());
        let source = Self {
            folder: folder.into(),
            location: location.clone(),
            keys,
            state,
            changes,
            fetcher: None,
            cache: None,
        };
        let Location::Url { url, .. } = location else { return Ok(Arc::new(source)) };
        let name = format!("key-set-{}.json", hex::encode(&digest(&SHA256, url.as_bytes()).as_ref()[..8]));
        let (wake, woken) = mpsc::sync_channel(1);
        let source = Arc::new(Self { fetcher: Some(wake), cache: cache.map(|cache| cache.join(name)), ..source });
        if let Some(saved) = source.cache.as_ref().and_then(|file| fs::read_to_string(file).ok()) {
            source.take(Ok(saved));
            *source.state.lock() = State::default();
        }
        let weak = Arc::downgrade(&source);
        std::thread::Builder::new().name("key-fetcher".into()).spawn(move || keep_fetching(&weak, &woken))?;
        Ok(source)
    }

    /// Reads a file for the first time, at a start. It must be good, though it need not have a usable key.
    pub(crate) fn read_file(&self) -> anyhow::Result<()> {
        if self.fetcher.is_some() {
            return Ok(());
        }
        match self.adopt(&folder::read(&self.folder, self.location.name())?, true) {
            Err(error) if error.downcast_ref() == Some(&Flaw::Useless) => Ok(()),
            outcome => outcome,
        }
    }

    pub(crate) fn keys(&self) -> Arc<[Key]> {
        self.keys.read().clone()
    }

    /// Whether no set has come from here yet, not even an empty one.
    pub(crate) fn is_unread(&self) -> bool {
        self.keys().is_empty() && self.state.lock().in_force.is_empty()
    }

    pub(crate) fn may_have_keys(&self) -> bool {
        self.fetcher.is_some() || !self.keys().is_empty()
    }

    /// Reads a file again, or saves what a URL has brought. Returns what is wrong, if anything.
    pub(crate) fn refresh(&self) -> Option<String> {
        if self.fetcher.is_none() {
            self.take(folder::read(&self.folder, self.location.name()));
        }
        let unsaved = self.state.lock().unsaved.take();
        if let Some((file, text)) = self.cache.as_ref().zip(unsaved) {
            let draft = file.with_extension("new");
            if fs::write(&draft, &text).and_then(|()| fs::rename(draft, file)).is_err() {
                // Or a restart would bring withdrawn keys back.
                let _is_gone = fs::remove_file(file);
                self.state.lock().unsaved.get_or_insert(text);
            }
        }
        self.state.lock().fault.clone()
    }

    pub(crate) fn fetch_soon(&self) {
        let _asked_already = self.fetcher.as_ref().map(|fetcher| fetcher.try_send(()));
    }

    /// No key here has signed this token. Returns whether one may still come, and then has it fetched. Only a fetch that began after
    /// the token was first seen can tell, since a service may sign with a key as soon as it has published that, under any id.
    pub(crate) fn await_key(&self, token: &str) -> bool {
        let mut state = self.state.lock();
        if self.fetcher.is_none() {
            return state.in_force.is_empty();
        }
        if state.doubted.len() >= MAX_DOUBTED {
            state.doubted.clear();
        }
        let hash = state.doubted.hasher().hash_one(token);
        let first_seen = *state.doubted.entry(hash).or_insert_with(Instant::now);
        let may_come = state.fault.is_some() || state.fetched.is_none_or(|began| began <= first_seen);
        if may_come {
            self.fetch_soon();
        }
        may_come
    }

    fn parse(&self, text: &str) -> anyhow::Result<(Vec<Key>, Option<Flaw>)> {
        match &self.location {
            Location::Secret(file) => {
                Ok((vec![Key::secret(token::secret(text).with_context(|| file.clone())?)?], None))
            }
            location => key_set::parse(text, location.name()),
        }
    }

    /// Only one thread at a time calls this.
    fn take(&self, text: anyhow::Result<String>) {
        let text = match text {
            Ok(text) => text,
            Err(error) => return self.state.lock().fault = Some(format!("{error:#}")),
        };
        let earlier = self.state.lock().read.take();
        let is_first = earlier.is_none();
        let (text, fault) = earlier.filter(|(earlier, _)| *earlier == text).unwrap_or_else(|| {
            let fault = self.adopt(&text, is_first).err().map(|error| format!("{error:#}"));
            (text, fault)
        });
        let mut state = self.state.lock();
        (state.fault, state.read) = (fault.clone(), Some((text, fault)));
    }

    fn adopt(&self, text: &str, is_first: bool) -> anyhow::Result<()> {
        let (keys, flaw) = self.parse(text)?;
        let (source, is_fetched) = (self.location.name(), self.fetcher.is_some());
        // Most of a secret still looks like one.
        let is_cut = self.state.lock().in_force.trim().strip_prefix(text.trim()).is_some_and(|rest| !rest.is_empty());
        ensure!(!is_cut, "{source} is cut short");
        if !is_first {
            tracing::info!(source, keys = keys.len(), "took new keys for tokens");
        }
        let mut state = self.state.lock();
        *self.keys.write() = keys.into();
        self.changes.fetch_add(1, SeqCst);
        (state.in_force, state.unsaved) = (text.to_owned(), is_fetched.then(|| text.to_owned()));
        flaw.map_or(Ok(()), Err).with_context(|| source.to_owned())
    }

    /// Returns how long the next fetch may wait after its pause.
    fn fetch(&self, fetcher: &mut Fetcher) -> Duration {
        let Location::Url { url, authority } = &self.location else { unreachable!("only a URL has a fetcher") };
        let began = Instant::now();
        let answer = fetcher.fetch(url, &self.folder, authority.as_deref());
        if answer.as_ref().is_ok_and(|answer| !fetcher.believes(answer, &self.state.lock().in_force)) {
            return Duration::ZERO;
        }
        self.take(answer.map(|answer| answer.text));
        let mut state = self.state.lock();
        state.fetched = Some(began);
        if state.fault.is_some() { RETRY_INTERVAL } else { FETCH_INTERVAL }
    }
}

fn keep_fetching(source: &Weak<KeySource>, woken: &Receiver<()>) {
    let mut fetcher = Fetcher::default();
    while let Some(interval) = source.upgrade().map(|source| source.fetch(&mut fetcher)) {
        std::thread::sleep(fetcher.pause());
        if woken.recv_timeout(interval) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}
