//! Looks for running nodes of the cluster that a rescue or a restore is to replace. They would go on confirming events that the
//! new cluster never has.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use loom_net::Address;
use loom_protocol::CLUSTER_HEADER;
use reqwest::redirect::Policy;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::file::Header;

/// So many of the longest fill a quarter of a backup's header.
const MAX_ADDRESSES: usize = 1024;
const ASKED_AT_ONCE: usize = 256;
const NAMED_AT_MOST: usize = 5;
const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// Those of the nodes' client addresses that are worth asking, and whether any node is left out.
pub(super) fn addresses<'a>(all: impl Iterator<Item = &'a String>) -> (Vec<String>, bool) {
    let all = BTreeSet::from_iter(all);
    let asked = Vec::from_iter(all.iter().copied().filter(|it| !it.is_empty()).take(MAX_ADDRESSES).cloned());
    let has_others = asked.len() < all.len();
    (asked, has_others)
}

/// What the operator must know if the backup does not tell where to look for all of its cluster's nodes.
pub(super) fn unasked(header: &Header) -> Option<String> {
    (header.nodes.is_empty() || header.has_other_nodes).then(|| {
        "The backup lacks addresses of its cluster's nodes, so those can't be asked whether they still run. Whatever they go on to \
         confirm would be missing from the new cluster. Stop them for good first. --stopped-at says when you have done so."
            .into()
    })
}

/// Fails if a node of the cluster runs at one of the addresses, or may only be paused there.
pub(super) async fn check_stopped(cluster: Option<&str>, addresses: &[String]) -> Result<()> {
    let Some(cluster) = cluster else { return Ok(()) };
    // The old cluster's authority may be lost. No token is sent, and a false answer can only refuse the command.
    let client = reqwest::Client::builder()
        .tls_danger_accept_invalid_certs(true)
        .no_proxy()
        .redirect(Policy::none())
        .connect_timeout(CONNECT_WITHIN)
        .timeout(ANSWER_WITHIN)
        .pool_max_idle_per_host(0)
        .build()?;
    let addresses = stream::iter(addresses.iter().filter_map(|address| Address::parse(address)));
    let signs = addresses.map(|address| sign_of_life(&client, cluster, address)).buffer_unordered(ASKED_AT_ONCE);
    let signs: BTreeSet<_> = signs.filter_map(std::future::ready).take(NAMED_AT_MOST).collect().await;
    ensure!(
        signs.is_empty(),
        "the cluster {cluster} has not been stopped: {}. Whatever it goes on to confirm would be missing from the new one. Stop \
         all of its nodes first. To make a copy beside it, as for testing, add --as-copy",
        Vec::from_iter(signs).join("; ")
    );
    Ok(())
}

async fn sign_of_life(client: &reqwest::Client, cluster: &str, address: Address) -> Option<String> {
    let ask = async |scheme: &str| {
        address.suits(scheme == "https").then_some(())?;
        let request = client.get(format!("{scheme}://{}{}/livez", address.authority, address.prefix));
        Some(request.header(CLUSTER_HEADER, cluster).send().await)
    };
    let outcomes = <[_; 2]>::from(tokio::join!(ask("http"), ask("https")));
    let (answers, faults): (Vec<_>, Vec<_>) = outcomes.into_iter().flatten().partition(Result::is_ok);
    if answers.iter().flatten().any(|answer| answer.headers().get(CLUSTER_HEADER).is_some_and(|id| id == cluster)) {
        return Some(format!("its node at {address} answers"));
    }
    let has_timed_out = faults.into_iter().filter_map(Result::err).any(|fault| fault.is_timeout());
    // A silent handshake of TLS fails just as a connection does that is never made.
    let connects =
        async || matches!(timeout(CONNECT_WITHIN, TcpStream::connect(&address.host_and_port)).await, Ok(Ok(_)));
    (answers.is_empty() && has_timed_out && connects().await)
        .then(|| format!("{address} takes connections and is silent, as a paused node is"))
}
