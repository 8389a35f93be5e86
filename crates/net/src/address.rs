//! Where a node, or a proxy before several, is reached: `host:port` or a URL, either with a path prefix or without.

use http::Uri;

/// An address that a user has typed, or a node has given in `via`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Address {
    /// As it was given.
    text: String,
    /// Whether its scheme has TLS, if it has a scheme.
    pub is_secure: Option<bool>,
    /// Without the brackets of an IPv6 address.
    pub host: String,
    /// What a [`Resolver`](crate::Resolver) dials.
    pub host_and_port: String,
    /// The value of the `Host` header.
    pub authority: String,
    /// Empty, or a path without a final slash.
    pub prefix: String,
}

impl Address {
    /// Also takes the URL of a node's WebSocket. `None` if it is malformed.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim();
        let (is_secure, rest) = match text.split_once("://") {
            None => (None, text),
            Some((scheme, rest)) => match &*scheme.to_ascii_lowercase() {
                "http" | "ws" => (Some(false), rest),
                "https" | "wss" => (Some(true), rest),
                _ => return None,
            },
        };
        let is_plain = rest.is_ascii() && !rest.contains(['?', '#', '@', '\\']);
        let uri: Uri = format!("ws://{rest}").parse().ok().filter(|_| is_plain)?;
        let (host, authority) = (uri.host().filter(|host| !host.is_empty())?, uri.authority()?.as_str());
        let usual_port = is_secure.map(|is_secure| if is_secure { 443 } else { 80 });
        let port = if authority == host { usual_port? } else { uri.port_u16()? };
        let path = uri.path().trim_end_matches('/');
        Some(Self {
            text: text.into(),
            is_secure,
            host: host.trim_matches(['[', ']']).into(),
            host_and_port: format!("{host}:{port}"),
            authority: authority.into(),
            prefix: path.strip_suffix("/v1/ws").unwrap_or(path).into(),
        })
    }

    /// A client uses TLS with every node or with none, so that no hint can lead its token into the open.
    pub fn suits(&self, uses_tls: bool) -> bool {
        self.is_secure.is_none_or(|is_secure| is_secure == uses_tls)
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.text)
    }
}

#[test]
fn a_url_has_its_schemes_port_and_loses_the_sockets_path() {
    for (text, host_and_port, prefix) in [
        (" a.test:1 ", "a.test:1", ""),
        ("[::1]:1/loom/", "[::1]:1", "/loom"),
        ("HTTPS://a.test/eu/loom", "a.test:443", "/eu/loom"),
        ("ws://a.test/v1/ws", "a.test:80", ""),
    ] {
        let address = Address::parse(text).unwrap();
        assert_eq!((&*address.host_and_port, &*address.prefix), (host_and_port, prefix));
    }
}
