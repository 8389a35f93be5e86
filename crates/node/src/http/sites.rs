//! Keeps other sites' web pages from an insecure node, on which a request without a token is an operator's.
//!
//! A browser names the page's site in `Origin`, also for a WebSocket. It leaves that out of a `GET` to the page's own site,
//! whose name an attacker can point at this machine. That name is then in `Host`.

use std::net::IpAddr;

use hyper::header::{self, HeaderMap};
use loom_protocol::{CallError, ErrorCode};

/// Refuses a request that a foreign page may have sent. `allowed` are the hosts that the operator has named.
pub(super) fn check(headers: &HeaderMap, from: IpAddr, allowed: &[String]) -> Result<(), CallError> {
    let is_from_here = from.to_canonical().is_loopback();
    let is_known =
        |host: &str| is_this_machine(host) || allowed.iter().any(|it| host_of(it).eq_ignore_ascii_case(host));
    let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).to_ascii_lowercase());

    // Whoever has a page on the node's own network can reach a port that is open to that network anyway.
    let is_good_origin = text(header::ORIGIN).is_none_or(|origin| {
        let host = origin.split_once("://").map(|(_, authority)| host_of(authority));
        host.is_some_and(|host| is_known(host) || (!is_from_here && is_on_private_network(host)))
    });
    let is_good_host = text(header::HOST).is_none_or(|authority| {
        let host = host_of(&authority);
        is_known(host) || !is_public_name(host)
    });
    // Programs on other machines dial the node by names that it can't know.
    let is_good_host = is_good_host || (!is_from_here && !is_from_browser(headers));
    if is_good_origin && is_good_host {
        return Ok(());
    }
    let why = "this node is insecure, and so answers no other site's pages. To let a host in, name it in --allow-sites";
    Err(CallError::new(ErrorCode::Forbidden, why))
}

/// No page can leave out its language, or set a header that begins with `Sec-`. Node.js names a language too, and a mode without a site.
fn is_from_browser(headers: &HeaderMap) -> bool {
    let is_node_js = headers.contains_key("sec-fetch-mode") && !headers.contains_key("sec-fetch-site");
    headers.contains_key(header::ACCEPT_LANGUAGE) && !is_node_js
}

/// The host of `host` or `host:port`, without the brackets of an IPv6 address.
fn host_of(authority: &str) -> &str {
    match authority.strip_prefix('[') {
        Some(rest) => rest.split_once(']').map_or(authority, |(host, _)| host),
        None => authority.split_once(':').map_or(authority, |(host, _)| host),
    }
}

fn is_this_machine(host: &str) -> bool {
    host == "localhost" || host.ends_with(".localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn is_public_name(host: &str) -> bool {
    host.contains('.') && host.parse::<IpAddr>().is_err()
}

fn is_on_private_network(host: &str) -> bool {
    match host.parse() {
        Ok(IpAddr::V4(ip)) => ip.is_private(),
        Ok(IpAddr::V6(ip)) => ip.is_unique_local(),
        Err(_) => !is_public_name(host),
    }
}

#[test]
fn only_pages_of_this_machine_its_network_or_a_named_host_are_let_in() {
    // For each: whether it is let in from this machine, and from another.
    for (origin, host, expected) in [
        (None, "127.0.0.1:7700", [true, true]),
        (None, "node", [true, true]),
        (None, "n1.game.example:7700", [true, true]),
        (None, "rebound.example:7700", [false, true]),
        (Some("http://localhost:5173"), "[::1]:7700", [true, true]),
        (Some("http://[::1]:7701"), "localhost:7700", [true, true]),
        (Some("https://N1.game.example"), "localhost", [true, true]),
        (Some("http://192.168.1.4:7700"), "192.168.1.5:7700", [false, true]),
        (Some("http://n2:7700"), "n1:7700", [false, true]),
        (Some("http://203.0.113.9"), "localhost", [false, false]),
        (Some("http://localhost.other.example"), "localhost", [false, false]),
        (Some("http://rebound.example:7700"), "rebound.example:7700", [false, false]),
        (Some("null"), "localhost", [false, false]),
    ] {
        let named = [(header::HOST, host)].into_iter().chain(origin.map(|origin| (header::ORIGIN, origin)));
        let headers = named.map(|(name, value)| (name, header::HeaderValue::from_static(value))).collect();
        let is_let_in = |from: [u8; 4]| check(&headers, from.into(), &["n1.game.example".into()]).is_ok();
        assert_eq!([[127, 0, 0, 1], [192, 168, 1, 4]].map(is_let_in), expected, "{origin:?} to {host}");
    }
}

#[test]
fn a_browser_on_another_machine_reads_nothing_under_a_strangers_name() {
    let is_let_in = |host| {
        let named = [(header::HOST, host), (header::ACCEPT_LANGUAGE, "en")];
        let headers = named.into_iter().map(|(name, value)| (name, header::HeaderValue::from_static(value))).collect();
        check(&headers, [192, 168, 1, 4].into(), &["n1.game.example".into()]).is_ok()
    };
    assert_eq!(["rebound.example:7700", "n1.game.example", "192.168.1.5:7700"].map(is_let_in), [false, true, true]);
}
