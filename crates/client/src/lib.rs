//! The Rust client for Loom.
//!
//! A [`Client`] keeps a few connections to a cluster. It reconnects, sends unanswered calls again in order and resumes
//! subscriptions and [`Mirror`]s, so a failing node costs its user time and nothing else.
//!
//! ```no_run
//! use loom_client::{Client, Settings, Update};
//! use serde_json::{Value, json};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(Settings::new(["127.0.0.1:7700", "127.0.0.1:7701"])).await?;
//! let room = "/region:7/room:12".parse()?;
//! let mut outputs = client.subscribe(&room, None).await?;
//!
//! // A session's events take effect in the order of these lines, though both are in flight at once.
//! let session = client.session();
//! let said = session.call::<Value>(&room, "say", &json!({"player": "99", "text": "hello"}));
//! let seen = session.call::<Value>(&room, "look", &json!({}));
//! println!("{} then {}", said.await?.stamp, seen.await?.value);
//!
//! while let Update::Output(output) = outputs.next().await? {
//!     println!("{}", output.data.to_json()?);
//! }
//! # Ok(()) }
//! ```
//!
//! [`Operator`] makes the operator's calls. [`Outbox`] is the ordering rule alone, for programs with their own I/O,
//! [`LaneTraffic`] the rule on when to dial a lane, [`FramePacer`] that on when a frame leaves, and [`Vigil`] that on when a node is silent.

mod client;
mod clock;
mod consumer;
mod error;
mod find;
mod frame_pacer;
mod hub;
mod lane_traffic;
mod link;
mod mirror;
mod operator;
mod outbox;
mod roaming;
mod session;
mod settings;
mod silence;
mod subscription;
mod token;
mod transport;
mod visit;

pub use client::Client;
pub use consumer::{Batch, Consumer, Fact};
pub use error::Error;
pub use frame_pacer::FramePacer;
pub use hub::Update;
pub use lane_traffic::LaneTraffic;
pub use loom_protocol::operator::{NodeStatus, Placement, Status};
pub use loom_protocol::{
    CallError, Encoding, ErrorCode, Outcome, Output, Path, Payload, Rejection, Stamp, name_of_subject,
};
/// The time, as an [`Outbox`] is told it.
///
/// ```
/// let started = std::time::Instant::now();
/// let now = loom_client::Moment(0) + started.elapsed();
/// ```
pub use loom_units::Moment;
pub use mirror::Mirror;
pub use operator::{Move, Operator};
pub use outbox::{Outbox, Sending};
pub use roaming::{Course, Errand, Roaming};
pub use session::{Answer, Committed, MAX_OPEN_CALLS, Session};
pub use settings::Settings;
pub use silence::{Action as VigilAction, Haste, Pulse, Vigil};
pub use subscription::Subscription;
pub use visit::Visit;
