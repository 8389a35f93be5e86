//! Looks names up, and remembers their last good addresses.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A name is not looked up again for this long. The system's resolver does not tell the records' own lifetime.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A healthy name server answers within this time. After it, dials go on with the addresses that are known.
const GRACE: Duration = Duration::from_millis(50);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Knows the addresses of each `host:port` that it has been asked for. Cheap to clone.
#[derive(Clone)]
pub struct Resolver {
    names: Arc<Mutex<HashMap<String, watch::Sender<Name>>>>,
    look_up: Arc<LookUp>,
    patience: Duration,
}

/// Why a name has no address.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unresolved {
    /// The look-up has ended, with this message of the system's.
    #[error("its name does not resolve ({0})")]
    Failed(String),
    /// The look-up goes on.
    #[error("the name server has not answered yet")]
    Slow,
}

/// Which of a name's addresses comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// The one that has worked last.
    AsBefore,
    /// The one that was dialled longest ago. That finds another node, where one that is cut off would answer as quickly as any.
    InTurn,
}

#[derive(Default)]
struct Name {
    /// What the latest look-up that succeeded has found.
    found: Vec<SocketAddr>,
    /// Where the latest dial that succeeded has led.
    worked: Option<SocketAddr>,
    /// The addresses that have been dialled, the latest last.
    dialled: Vec<SocketAddr>,
    /// Where the name's owner was seen to call from.
    seen: Option<SocketAddr>,
    /// When the look-up began that is under way.
    asked: Option<Instant>,
    /// When the latest look-up ended.
    answered: Option<Instant>,
    /// Why that one failed, if it did.
    failure: Option<String>,
}

/// What to dial.
pub(crate) struct Candidates {
    /// The best first. Never empty.
    pub(crate) addresses: Vec<SocketAddr>,
    /// The one that has worked last.
    pub(crate) worked: Option<SocketAddr>,
    /// The one that is only a guess, and so tells nothing by failing.
    pub(crate) guess: Option<SocketAddr>,
    /// Why the addresses may be out of date.
    pub(crate) doubt: Option<Unresolved>,
}

impl Resolver {
    /// Asks the system. A dial waits at most `patience` for the first addresses of a name, and the look-up goes on after it.
    pub fn new(patience: Duration) -> Self {
        Self::with(patience, |address| Ok(address.to_socket_addrs()?.collect()))
    }

    /// The same, but asks a function, which may block.
    pub fn with(
        patience: Duration,
        look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { names: Arc::default(), look_up: Arc::new(look_up), patience }
    }

    /// All that is worth dialling for a `host:port`, the best first.
    pub async fn resolve(&self, address: &str) -> Result<Vec<SocketAddr>, Unresolved> {
        Ok(self.candidates(address, Order::AsBefore).await?.addresses)
    }

    /// Starts a look-up, unless one is under way or has just ended.
    pub fn refresh(&self, address: &str) {
        let Some(name) = self.name(address) else { return };
        let is_due = name.send_if_modified(|name| {
            let is_due = name.asked.is_none() && name.answered.is_none_or(|at| at.elapsed() >= FRESH_FOR);
            if is_due {
                name.asked = Some(Instant::now());
            }
            is_due
        });
        if !is_due {
            return;
        }
        // A pool's threads would all be taken in an outage, and a runtime's would keep the program from ending.
        let (look_up, address, shared) = (self.look_up.clone(), address.to_owned(), name.clone());
        let thread = std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let answer = look_up(&address);
            let is_news = shared.borrow().failure.is_none() && !shared.borrow().found.is_empty();
            if let (Err(error), true) = (&answer, is_news) {
                tracing::warn!(address, %error, "a name no longer resolves: using its last good addresses");
            }
            shared.send_modify(|name| name.handle_answer(answer));
        });
        if let Err(error) = thread {
            name.send_modify(|name| name.handle_answer(Err(error)));
        }
    }

    /// Has a name looked up, and waits for the name server's answer, however long that takes.
    pub async fn confirm(&self, address: &str) -> Result<(), Unresolved> {
        let Some(name) = self.name(address) else { return Ok(()) };
        self.refresh(address);
        until_answered(&name).await;
        name.borrow().doubt().map_or(Ok(()), Err)
    }

    /// What the latest good look-up of a name has found.
    pub fn last_good(&self, address: &str) -> Vec<SocketAddr> {
        self.name(address).map(|name| name.borrow().found.clone()).unwrap_or_default()
    }

    /// Takes back what [`Self::last_good`] told an earlier process.
    pub fn restore(&self, address: &str, found: Vec<SocketAddr>) {
        if let Some(name) = self.name(address) {
            name.send_modify(|name| name.found = found);
        }
    }

    /// The owner of a name has called from this IP address, which is dialled last while the name does not resolve.
    pub fn note_caller(&self, address: &str, from: IpAddr) {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        if let Some((name, port)) = self.name(address).zip(port) {
            name.send_modify(|name| name.seen = Some(SocketAddr::new(from, port)));
            self.refresh(address);
        }
    }

    pub(crate) fn note_dial(&self, address: &str, at: SocketAddr) {
        if let Some(name) = self.name(address) {
            name.send_modify(|Name { dialled, found, .. }| {
                dialled.retain(|other| *other != at && found.contains(other));
                dialled.push(at);
            });
        }
    }

    pub(crate) fn note_success(&self, address: &str, at: SocketAddr) {
        if let Some(name) = self.name(address) {
            name.send_modify(|name| name.worked = Some(at));
        }
    }

    pub(crate) async fn candidates(&self, address: &str, order: Order) -> Result<Candidates, Unresolved> {
        if let Ok(literal) = address.parse() {
            return Ok(Candidates { addresses: vec![literal], worked: None, guess: None, doubt: None });
        }
        let name = self.name(address).expect("what is no IP address is a name");
        self.refresh(address);
        let deadline = {
            let name = name.borrow();
            let asked = name.asked.filter(|_| name.candidates(order).is_ok());
            asked.map_or_else(|| Instant::now() + self.patience, |asked| asked + GRACE)
        };
        let _may_be_slow = timeout_at(deadline, until_answered(&name)).await;
        name.borrow().candidates(order)
    }

    /// `None` for an IP address.
    fn name(&self, address: &str) -> Option<watch::Sender<Name>> {
        address.parse::<SocketAddr>().is_err().then(|| {
            self.names.lock().expect("nothing panics with the lock").entry(address.to_owned()).or_default().clone()
        })
    }
}

async fn until_answered(name: &watch::Sender<Name>) {
    name.subscribe().wait_for(|name| name.asked.is_none()).await.expect("the sender is borrowed");
}

impl Name {
    fn handle_answer(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        (self.asked, self.answered) = (None, Some(Instant::now()));
        match answer {
            Ok(found) if found.is_empty() => self.failure = Some("it has no address".into()),
            Ok(found) => (self.found, self.failure) = (alternate_families(found), None),
            Err(error) => self.failure = Some(error.to_string()),
        }
    }

    fn doubt(&self) -> Option<Unresolved> {
        self.failure.clone().map(Unresolved::Failed).or(self.asked.map(|_| Unresolved::Slow))
    }

    fn candidates(&self, order: Order) -> Result<Candidates, Unresolved> {
        let doubt = self.doubt();
        // An address that has worked comes first, unless the name has since been pointed elsewhere. Even then it comes
        // last, since a name server can be wrong. A look-up that is under way does not undo the answer before it.
        let has_answer = self.answered.is_some() && self.failure.is_none();
        let is_vouched_for = |worked: &SocketAddr| doubt.is_some() && (!has_answer || self.seen == Some(*worked));
        let first = self.worked.filter(|worked| self.found.contains(worked) || is_vouched_for(worked));
        let mut addresses = Vec::new();
        for address in first.iter().chain(&self.found).chain(&self.worked) {
            if !addresses.contains(address) {
                addresses.push(*address);
            }
        }
        if order == Order::InTurn {
            addresses.sort_by_key(|it| (!self.found.contains(it), self.dialled.iter().position(|other| other == it)));
        }
        let guess = self.seen.filter(|seen| doubt.is_some() && !addresses.contains(seen));
        addresses.extend(guess);
        if addresses.is_empty() {
            return Err(doubt.unwrap_or(Unresolved::Slow));
        }
        Ok(Candidates { addresses, worked: first, guess, doubt })
    }
}

/// When a route is broken, all addresses of its family are dead together.
fn alternate_families(found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let (mut counts, is_v6_first) = ([0, 0], found[0].is_ipv6());
    let rank = |address: SocketAddr| {
        let family = usize::from(address.is_ipv6() != is_v6_first);
        counts[family] += 1;
        (counts[family], family, address)
    };
    let mut ranked: Vec<_> = found.into_iter().map(rank).collect();
    ranked.sort_unstable();
    ranked.into_iter().map(|(.., address)| address).collect()
}
