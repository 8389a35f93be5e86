//! Those who use the cluster, each as the protocol tells them to: clients, subscribers and an operator.

mod backup_taker;
mod client;
mod mirrorer;
mod operator;
mod subscriber;
mod visitor;

use std::time::Duration;

use loom_lane::ConnectionId;
use loom_protocol::{Outcome, Output, Path, Payload};
use loom_units::{Moment, Random};

pub(crate) use self::backup_taker::{Backup, BackupTaker};
pub(crate) use self::client::Client;
pub use self::mirrorer::Sights;
pub(crate) use self::mirrorer::{Mirrorer, Sight};
pub(crate) use self::operator::Operator;
pub(crate) use self::subscriber::Subscriber;
pub use self::visitor::Hearing;
pub(crate) use self::visitor::Visitor;
use crate::cluster::Cluster;
use crate::dice::{Dice, ms};

/// "A client leaves a node that has been silent for a second."
const SILENCE: Duration = ms(1000);
/// A gateway's interest in a context lapses 3 to 5 s after its last subscriber has left.
const MIN_ABSENCE: Duration = ms(3000);

/// What a client asks for.
#[derive(Clone, Debug)]
pub struct Request {
    /// The target.
    pub to: Path,
    /// The event's name.
    pub event: &'static str,
    /// Its arguments.
    pub args: Payload,
    /// Whether it deserves `bad_request` or `unknown_event`.
    pub is_malformed: bool,
}

/// One event, from its first sending to its final reply.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub(crate) client: usize,
    pub(crate) seq: u64,
    pub(crate) request: Request,
    pub(crate) is_query: bool,
    /// How often its client had sent it when it ended.
    pub(crate) copies: u32,
    /// The call's `at`, once it has been sent.
    pub(crate) at: u64,
    pub(crate) sent: Moment,
    pub(crate) ending: Option<(Moment, Outcome)>,
    /// What other copies of a query got afterwards. Its workload must judge these too.
    pub(crate) later_answers: Vec<(Moment, Outcome)>,
    /// Whether its timers may have been set, or set again, by clocks that were far ahead. Known once the run has been healed.
    pub(crate) has_late_timers: bool,
}

impl Exchange {
    /// Whether it expired, so that nobody knows if it took effect.
    pub(crate) fn is_in_doubt(&self) -> bool {
        matches!(self.ending, Some((_, Outcome::Error(_))))
            && !self.request.is_malformed
            && !self.is_query
            && !self.is_given_up()
    }

    /// Whether its client gave it up because every copy was declined, so that it must never take effect.
    pub(crate) fn is_given_up(&self) -> bool {
        matches!(&self.ending, Some((_, Outcome::Error(error))) if error.is_declined)
    }
}

/// What one subscriber saw. It starts from the first output, and always resumes where it left off. When its subscription
/// ends, it subscribes to the next context to live at the same path.
#[derive(Clone, Debug)]
pub struct Feed {
    pub(crate) context: Path,
    pub(crate) outputs: Vec<(Moment, Output)>,
    /// For each end: how many outputs came before it, and where the context went.
    pub(crate) ends: Vec<(usize, Option<Path>)>,
    /// Whether it was away or cut off for so long that it was rightly told of a gap. It stops there.
    pub(crate) has_lapsed: bool,
}

/// A connection to some node, that is replaced when it goes silent.
#[derive(Default)]
struct Uplink {
    connection: Option<ConnectionId>,
    silent_since: Option<Moment>,
    /// The node to use, for a script that cares.
    pinned: Option<usize>,
}

impl Uplink {
    /// True if there is now a new connection.
    fn maintain(&mut self, cluster: &mut Cluster, random: &mut Random) -> bool {
        if let Some(connection) = self.connection {
            let now = cluster.time();
            self.silent_since =
                cluster.responsive_since(connection).is_none().then(|| self.silent_since.unwrap_or(now));
            // Some leave sooner, as when the socket is reset.
            if self.silent_since.is_none_or(|since| now - since < SILENCE && !random.one_in(50)) {
                return false;
            }
            self.pinned = None;
            self.hang_up(cluster);
        }
        self.connection = cluster.connect(self.pinned.unwrap_or_else(|| random.index(cluster.size())));
        self.connection.is_some()
    }

    /// Now and then hangs up, and returns for how long to stay away.
    fn perhaps_leave(&mut self, cluster: &mut Cluster, random: &mut Random) -> Option<Duration> {
        (self.connection.is_some() && random.one_in(150)).then(|| {
            self.hang_up(cluster);
            MIN_ABSENCE + ms(random.below(2200))
        })
    }

    fn hang_up(&mut self, cluster: &mut Cluster) {
        self.silent_since = None;
        self.connection.take().into_iter().for_each(|connection| cluster.disconnect(connection));
    }
}
