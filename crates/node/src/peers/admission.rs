//! Whom a node works with. Both ends decide in the handshake, before any address, link or packet of the other's counts.
//!
//! A node refuses one of another cluster, and one whose [history](Standing) is that of a copy. It also refuses a second
//! claimant of a name, for as long as the process that holds the name still answers.

use std::num::NonZeroUsize;
use std::time::Duration;

use loom_lane::{ClusterId, ClusterMismatch, Standing};
use loom_units::{Moment, NodeId};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::config::Config;
use crate::inbox::Input;
use crate::known_peers::identities::Holder;
use crate::node::{Node, Notice};
use crate::os::clock;
use crate::peer_protocol::handshake::{BadHandshake, Hello, Purpose, Refusal, read_verdict, write_verdict};
use crate::transport::stream::{self, Stream};

/// How long the holder of a name has to answer. A node that has moved away from a dead machine waits this long.
const PROBE_LIMIT: Duration = Duration::from_millis(1500);

/// The dialler's part of a handshake. `dialled` is the address that this node had for the other, if it had one.
pub(super) async fn introduce(
    node: &Node,
    stream: &mut Stream,
    purpose: Purpose,
    dialled: Option<&str>,
) -> Result<Hello, BadHandshake> {
    own_hello(node, purpose).await.write(stream).await?;
    let hello = Hello::read(stream).await?;
    note_if_stranger(node, &hello);
    if let Some(refusal) = &hello.refusal {
        give_way_if_claimant(node, refusal);
        return Err(part(node, &hello, refusal, false));
    }
    let holder = node.peer_identities.holder(&hello);
    let verdict = judge(node, &hello, holder.as_ref(), dialled).await;
    write_verdict(stream, &verdict).await?;
    match verdict {
        Some(refusal) => Err(part(node, &hello, &refusal, true)),
        None => admit(node, &hello, holder).map(|()| hello),
    }
}

/// The other part, once the dialler has said `hello`. Returns whether the two go on.
pub(super) async fn receive(node: &Node, stream: &mut Stream, hello: &Hello) -> Result<bool, BadHandshake> {
    let own = own_hello(node, hello.purpose).await;
    if hello.purpose == Purpose::Probe {
        own.write(stream).await?;
        return Ok(false);
    }
    note_if_stranger(node, hello);
    let holder = node.peer_identities.holder(hello);
    let refusal = match is_unvouched(node, hello) {
        true => Some(Refusal::Unvouched),
        false => judge(node, hello, holder.as_ref(), None).await,
    };
    // It is noted first, since the other may exit when it hears of it.
    let is_refused = refusal.as_ref().map(|refusal| part(node, hello, refusal, true)).is_some();
    Hello { refusal, ..own }.write(stream).await?;
    if is_refused {
        return Ok(false);
    }
    if let Some(refusal) = read_verdict(stream).await? {
        part(node, hello, &refusal, false);
        return Ok(false);
    }
    Ok(admit(node, hello, holder).is_ok())
}

/// Whether a running node of `cluster` has this node's name at that address.
pub(crate) async fn is_name_held_at(config: &Config, cluster: ClusterId, address: &str) -> bool {
    let found = probe(config, &config.settings.identity.name, address).await;
    found.is_some_and(|holder| holder.standing.cluster == Some(cluster))
}

fn note_if_stranger(node: &Node, hello: &Hello) {
    let peer = NodeId::of(&hello.name);
    if peer != node.id && node.address_of(peer).is_none() {
        node.peer_identities.note_stranger(hello);
    }
}

/// The history of a node that was away is a prefix of its own cluster's and of a copy's alike. But its seeds and its saved
/// addresses lead to its own. So it never follows a node that dials it from somewhere else, until those have told of that one.
fn is_unvouched(node: &Node, dialler: &Hello) -> bool {
    node.address_of(NodeId::of(&dialler.name)).is_none_or(|known| known != dialler.peer_address)
        && node.peer_identities.is_behind(&dialler.standing)
        && node.peer_identities.cluster_mismatch(&dialler.standing).is_none()
}

async fn judge(node: &Node, hello: &Hello, holder: Option<&Holder>, dialled: Option<&str>) -> Option<Refusal> {
    let (identity, peer) = (&node.config.settings.identity, NodeId::of(&hello.name));
    if peer == node.id && hello.generation == identity.generation {
        return None;
    } else if let Some(cluster_mismatch) = node.peer_identities.cluster_mismatch(&hello.standing) {
        return Some(Refusal::Mismatched(cluster_mismatch));
    } else if peer == node.id {
        return Some(Refusal::Namesake { address: identity.peer_address.clone(), uptime: uptime() });
    } else if holder.is_some_and(|holder| holder.generation == hello.generation) {
        return None;
    }
    // Gossip may know of a later holder than this node has met.
    let met = holder.map(|holder| holder.address.clone());
    let gossiped = node.address_of(peer).filter(|address| Some(address) != met.as_ref());
    let rival_at = async |address: Option<String>| {
        let found = probe(&node.config, &hello.name, &address.filter(|address| Some(&**address) != dialled)?).await?;
        let is_rival =
            found.generation != hello.generation && node.peer_identities.cluster_mismatch(&found.standing).is_none();
        is_rival.then_some(Refusal::Namesake { address: found.peer_address, uptime: found.uptime })
    };
    let (first, second) = tokio::join!(rival_at(met), rival_at(gossiped));
    first.or(second)
}

/// Asks who is at an address. Neither end takes note of the other.
async fn probe(config: &Config, name: &str, address: &str) -> Option<Hello> {
    let ask = |socket: TcpStream| async move {
        let mut stream = stream::connect(socket, config.tls().as_ref().map(|tls| &tls.to_peers)).await?;
        bare_hello(config, Purpose::Probe).write(&mut stream).await?;
        Some(Hello::read(&mut stream).await?).filter(|hello| hello.name == name).ok_or(BadHandshake::Stranger)
    };
    timeout(PROBE_LIMIT, config.resolver.dial(address, PROBE_LIMIT, ask)).await.ok()?.ok()
}

fn admit(node: &Node, hello: &Hello, judged_against: Option<Holder>) -> Result<(), BadHandshake> {
    if NodeId::of(&hello.name) != node.id {
        if !node.peer_identities.admit(hello, judged_against.as_ref()) {
            let refusal = node.peer_identities.cluster_mismatch(&hello.standing).map(Refusal::Mismatched);
            return Err(refusal.map_or(BadHandshake::Overtaken, |refusal| part(node, hello, &refusal, true)));
        }
        node.refusals.forget(hello);
    }
    Ok(())
}

/// Reports a refusal, which `is_ours` or the other's, and ends any links that were made before its reason was known.
fn part(node: &Node, hello: &Hello, refusal: &Refusal, is_ours: bool) -> BadHandshake {
    let why = node.refusals.note(hello, refusal, is_ours);
    let is_final = matches!(refusal, Refusal::Mismatched(ClusterMismatch::OtherCluster | ClusterMismatch::Diverged(_)));
    if is_final && node.peer_identities.dismiss(hello) {
        node.tell_lanes(|| Input::Unlink(NodeId::of(&hello.name), hello.generation));
    }
    if matches!(refusal, Refusal::Mismatched(ClusterMismatch::Diverged(_)))
        && let Some(shard) = node.peer_identities.revived_shard(hello)
    {
        tracing::error!(node = hello.name, address = hello.peer_address, "met the cluster that has replaced this node");
        node.notify(Notice::Revived(shard));
    }
    let other_cluster = matches!(refusal, Refusal::Mismatched(ClusterMismatch::OtherCluster));
    let other_cluster = other_cluster.then_some((hello.in_company, hello.uptime));
    BadHandshake::Refused { why, may_pass: refusal.may_pass(), other_cluster }
}

/// A node that this one has dialled knows another by its name. A node that any other has admitted never gives way, nor does
/// the elder of two that are both new.
fn give_way_if_claimant(node: &Node, refusal: &Refusal) {
    if let Refusal::Namesake { address, uptime: holders } = refusal
        && uptime() < *holders
        && !node.peer_identities.is_in_company()
    {
        let name = &node.config.settings.identity.name;
        node.notify(Notice::Halt(format!(
            "the node at {address} is already called `{name}`. If that one was started from a copy of this data \
             directory, stop it and start this one again. If this is a new machine, give it another --name and an empty data \
             directory. To make a new cluster of copied directories, use the `fork` command"
        )));
    }
}

async fn own_hello(node: &Node, purpose: Purpose) -> Hello {
    let standing = node.peer_identities.excerpt().await;
    Hello { standing, in_company: node.peer_identities.is_in_company(), ..bare_hello(&node.config, purpose) }
}

/// One that says nothing of the cluster.
pub(super) fn bare_hello(config: &Config, purpose: Purpose) -> Hello {
    let identity = &config.settings.identity;
    Hello {
        name: identity.name.clone(),
        generation: identity.generation,
        peer_address: identity.peer_address.clone(),
        purpose,
        lanes: NonZeroUsize::new(identity.lanes).expect("a node has a lane"),
        uptime: uptime(),
        in_company: false,
        standing: Standing::default(),
        refusal: None,
    }
}

fn uptime() -> Duration {
    clock::moment() - Moment(0)
}
