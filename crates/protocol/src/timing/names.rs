//! The stages and the causes. Their order is their number in `loom.binary` and between nodes, so new ones go last.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Defines an enum whose variants each have a name and a meaning, which is also their documentation.
macro_rules! named {
    ($(#[$about:meta])* $kind:ident { $($variant:ident $name:literal $meaning:literal,)* }) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum $kind {
            $(#[doc = $meaning] #[serde(rename = $name)] $variant,)*
        }

        impl $kind {
            /// All of them, in the order of their numbers.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Its name in JSON, in metrics and in reports.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// What it stands for, in a sentence.
            pub fn meaning(self) -> &'static str {
                match self {
                    $(Self::$variant => $meaning,)*
                }
            }

            /// A name that this version does not know gives `Unknown`.
            pub fn from_name(name: &str) -> Self {
                Self::ALL.iter().copied().find(|known| known.as_str() == name).unwrap_or(Self::Unknown)
            }

            /// A number that this version does not know gives `Unknown`.
            pub(crate) fn from_number(number: u8) -> Self {
                Self::ALL.get(usize::from(number)).copied().unwrap_or(Self::Unknown)
            }
        }

        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(self.as_str())
            }
        }
    };
}

named! {
    /// Where a call is.
    ///
    /// ```
    /// use loom_protocol::timing::Stage;
    ///
    /// assert_eq!(Stage::from_name("queued"), Stage::Queued);
    /// assert_eq!(Stage::from_name("from a later version"), Stage::Unknown);
    /// ```
    Stage {
        Unknown "unknown" "Somewhere that this version has no name for.",
        Client "client" "At its client, to be sent or sent again.",
        Unread "unread" "In a socket or an inbox that has not been read. Its length is an upper bound.",
        Behind "behind" "At its gateway, behind its client's earlier call.",
        Transit "transit" "On its way between its gateway and its shard.",
        Queued "queued" "At its shard, while earlier batches are made.",
        Blocked "blocked" "At its shard, waiting for something that it names.",
        Running "running" "In the open batch, while that batch's events run.",
        Sealing "sealing" "In the open batch, waiting for the seal.",
        Replicating "replicating" "In a batch that a quorum has yet to flush and acknowledge.",
        Writing "writing" "Answered, and waiting for the end of the turn to be written.",
    }
}

named! {
    /// What takes a call's time.
    ///
    /// ```
    /// for cause in loom_protocol::timing::Cause::ALL {
    ///     println!("{}: {}", cause.as_str(), cause.meaning());
    /// }
    /// ```
    Cause {
        Unknown "unknown" "Nothing measured this time.",
        Events "events" "The lane ran events: slow handlers, many of them, or the engine's upkeep.",
        Clients "clients" "The lane read, routed and answered clients' calls.",
        Peers "peers" "The lane read and wrote its links to other nodes.",
        Replication "replication" "The lane sealed, appended and applied log entries.",
        Control "control" "The lane did gossip, balancing or an operator's request.",
        Pacing "pacing" "The lane left clients' calls to gather in their sockets.",
        Core "core" "The thread was ready, but another thread or process had its core.",
        Blocked "blocked" "The lane stood still in its work: a disk read, a handler asleep, or the host.",
        Paused "paused" "The lane woke late: its process was stopped, or the host withheld the core.",
        Relay "relay" "A packet waited for the lane that has the link, or for the end of a turn.",
        BatchWindow "batch_window" "The batch was kept open for more events.",
        Admission "admission" "The shard started no more events: its log or the context was full.",
        Lock "lock" "An event across shards held a lock, or was ahead in its queue.",
        Move "move" "The context was moving to another shard.",
        SnapshotRead "snapshot_read" "A read of many shards had stopped writes.",
        OtherShard "other_shard" "The event waited for a shard that it had called.",
        EarlierCall "earlier_call" "The same client's earlier call had not ended.",
        Quarantine "quarantine" "The handler was suspected of never returning.",
        Election "election" "The shard had no leader that could be reached.",
        LateFollower "late_follower" "The follower that was sent the batch first did not acknowledge it.",
        LogQueue "log_queue" "The disk was busy with an earlier flush of the log.",
        Flush "flush" "The disk wrote and flushed the log.",
        Network "network" "Packets had been written at one end of a link, and had not come at the other.",
        Client "client" "The client itself was late to send or to read.",
        Backoff "backoff" "The client waited before it sent the call again.",
        Overloaded "overloaded" "The node turned the call away for lack of room.",
        Disconnected "disconnected" "The client's connection broke, or it had none.",
        SilentNode "silent_node" "The node fell silent, until the client left it.",
        Window "window" "The client held the call back, since its own window or its connection's was full.",
    }
}
