//! One feed for several gateways. A shard sends it once, and lanes pass it on (`docs/internals/feeds.md`).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Feed, GatewayId, ToGateway};
use crate::message::view_stream::{News, ViewFeed};

/// A feed, with the gateways that are still to get it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a multicast is boxed as a whole")]
pub enum Multicast {
    /// A context's new outputs.
    Outputs(Feed, Vec<GatewayId>),
    /// A round's effects on one part of a view.
    Effects(ByteBuf, Vec<Viewing>),
}

/// What one gateway's stream of a part adds to the effects that all get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Viewing {
    pub gateway: GatewayId,
    /// Its slice, without the records.
    pub feed: ViewFeed,
    /// How many bytes of the effects it has had already.
    pub skip: usize,
}

impl Multicast {
    /// A gateway that has missed feeds takes no multicasts for this long. Its relay can't tell that they don't arrive.
    pub const SHUNNED_FOR: Duration = Duration::from_secs(60);

    /// The gateways that are to get it.
    pub fn gateways(&self) -> Vec<GatewayId> {
        match self {
            Self::Outputs(_, to) => to.clone(),
            Self::Effects(_, to) => to.iter().map(|viewing| viewing.gateway).collect(),
        }
    }

    /// Splits off a copy for the gateways that `picks` accepts. The last of them take the feed itself.
    pub fn split_off(&mut self, picks: impl Fn(GatewayId) -> bool) -> Self {
        match self {
            Self::Outputs(feed, to) => {
                let (picked, outputs) =
                    (to.extract_if(.., |it| picks(*it)).collect(), std::mem::take(&mut feed.outputs));
                let copy = Feed { outputs, ..feed.clone() };
                if !to.is_empty() {
                    feed.outputs.clone_from(&copy.outputs);
                }
                Self::Outputs(copy, picked)
            }
            Self::Effects(effects, to) => {
                let picked = to.extract_if(.., |viewing| picks(viewing.gateway)).collect();
                Self::Effects(if to.is_empty() { std::mem::take(effects) } else { effects.clone() }, picked)
            }
        }
    }

    /// What the shard would have sent, if all of it is for one gateway.
    pub fn into_messages(self) -> Vec<ToGateway> {
        match self {
            Self::Outputs(feed, _) => vec![ToGateway::Feed(Box::new(feed))],
            Self::Effects(effects, to) => {
                let complete = |Viewing { mut feed, skip, .. }| {
                    let News::Slice(slice) = &mut feed.news else { return None };
                    slice.records = effects.get(skip..)?.to_vec().into();
                    Some(ToGateway::View(Box::new(feed)))
                };
                to.into_iter().filter_map(complete).collect()
            }
        }
    }
}
