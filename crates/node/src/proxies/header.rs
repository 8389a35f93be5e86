//! Reads a forwarding header from its end. Its start is whatever the client sent, and must not change how the rest is read.

use std::net::{IpAddr, SocketAddr};

use hyper::header::{FORWARDED, HeaderMap, HeaderName};

/// The address of each entry, or `None` for an entry without one. `Forwarded` has the form of RFC 7239, and any other header
/// is a list of addresses.
pub(super) fn hops_from_last(headers: &HeaderMap, name: &HeaderName) -> impl Iterator<Item = Option<IpAddr>> {
    let entries = headers.get_all(name).into_iter().rev().flat_map(|line| parts_from_last(line.as_bytes(), b','));
    entries.map(move |entry| address(if name == FORWARDED { value_of_for(entry)? } else { entry }))
}

/// A separator within quotes is none. A proxy may quote the client's `Host` in its own entry.
fn parts_from_last(text: &[u8], separator: u8) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let (text, mut is_quoted) = (rest?, false);
        let is_escaped = |at: usize| text[..at].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 1;
        let found = (0..text.len()).rev().find(|&at| {
            is_quoted ^= text[at] == b'"' && !is_escaped(at);
            text[at] == separator && !is_quoted
        });
        rest = found.map(|at| &text[..at]);
        Some(text[found.map_or(0, |at| at + 1)..].trim_ascii())
    })
}

fn value_of_for(entry: &[u8]) -> Option<&[u8]> {
    let mut pairs = parts_from_last(entry, b';').filter_map(|pair| pair.split_at_checked("for=".len()));
    pairs.find(|(name, _)| name.eq_ignore_ascii_case(b"for=")).map(|(_, value)| value)
}

/// With or without a port.
fn address(text: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(text).ok()?.trim_matches('"');
    let with_port = text.parse().map(|it: SocketAddr| it.ip());
    with_port.or_else(|_| text.trim_matches(['[', ']']).parse()).ok().map(|it| it.to_canonical())
}
