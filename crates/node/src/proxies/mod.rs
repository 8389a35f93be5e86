//! Whose connection or request it is, when it comes through a proxy.
//!
//! Only the proxies that the operator names are believed, and only in the way that the operator names. A proxy passes on
//! whatever else its client wrote, so a node that also looked there would let clients choose their addresses.

mod header;
pub(crate) mod preamble;

use std::net::IpAddr;

use anyhow::{Context, bail, ensure};
use hyper::header::{HeaderMap, HeaderName};
use ipnet::IpNet;

use crate::NodeArgs;

pub(crate) struct Proxies {
    ranges: Vec<IpNet>,
    /// Whether they begin a connection with the PROXY protocol.
    send_preambles: bool,
    header: Option<HeaderName>,
}

/// The other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Origin {
    pub(crate) address: IpAddr,
    /// It is a proxy that names a client in each request, and so may use the connection for one client after another.
    pub(crate) is_shared: bool,
}

impl Proxies {
    pub(crate) fn read(args: &NodeArgs) -> anyhow::Result<Self> {
        let given = args.proxies.iter().map(|range| range.trim()).filter(|range| !range.is_empty());
        let ranges = given.map(range).collect::<anyhow::Result<Vec<_>>>()?;
        let send_preambles = args.proxy_protocol == Some(true);
        let header = args.proxy_header.as_deref().map(str::trim).map(|name| {
            HeaderName::try_from(name).ok().with_context(|| {
                format!("--proxy-header is `{name}`, but takes the name of one header, such as X-Forwarded-For")
            })
        });
        let header = header.transpose()?;
        match (ranges.is_empty(), send_preambles || header.is_some()) {
            (false, false) => bail!(
                "--proxies needs to know how they give a client's address: add --proxy-protocol, or --proxy-header NAME"
            ),
            (true, true) => bail!(
                "--proxy-protocol and --proxy-header need --proxies, with the addresses from which your proxies connect"
            ),
            _ => Ok(Self { ranges, send_preambles, header }),
        }
    }

    pub(crate) fn includes(&self, address: IpAddr) -> bool {
        self.ranges.iter().any(|range| range.contains(&address))
    }

    pub(crate) fn may_send_preamble(&self, address: IpAddr) -> bool {
        self.send_preambles && self.includes(address)
    }

    /// Of a connection from this address, or whose preamble gives it.
    pub(crate) fn origin(&self, address: IpAddr) -> Origin {
        Origin { address, is_shared: self.header.is_some() && self.includes(address) }
    }

    /// Whose request it is. Each proxy adds the address that it was called from, so the list is read from its end, and the
    /// first address that is no proxy's is the client's. Where a proxy gives no address, the request is that proxy's own.
    pub(crate) fn client(&self, origin: Origin, headers: &HeaderMap) -> IpAddr {
        let mut client = origin.address;
        if let Some(name) = self.header.as_ref().filter(|_| origin.is_shared) {
            let mut hops = header::hops_from_last(headers, name);
            while self.includes(client)
                && let Some(Some(hop)) = hops.next()
            {
                client = hop;
            }
        }
        client
    }
}

fn range(given: &str) -> anyhow::Result<IpNet> {
    let Ok(range) = given.parse().or_else(|_| given.parse::<IpAddr>().map(IpNet::from)) else {
        bail!("--proxies has `{given}`, but takes addresses and ranges, such as 10.0.0.5 or 10.0.1.0/24")
    };
    let (address, whole) = (range.addr(), range.trunc());
    ensure!(
        range.prefix_len() > 0,
        "--proxies has `{given}`, which would let every client choose its own address: name only your proxies"
    );
    ensure!(range == whole, "--proxies has `{given}`: write {address} for that address, or {whole} for its range");
    ensure!(address == address.to_canonical(), "--proxies has `{given}`: write it as IPv4");
    Ok(range)
}

#[cfg(test)]
mod tests;
