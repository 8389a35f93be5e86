//! Checks the addresses in a node's settings, so that a mistake is named at the start and not met at each dial.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use anyhow::{bail, ensure};

/// Without the spaces and the empty entries that a typed list has.
pub(crate) fn seeds(given: &[String]) -> anyhow::Result<Vec<String>> {
    let seeds = given.iter().map(|seed| seed.trim()).filter(|seed| !seed.is_empty());
    let check = |seed: &str| {
        let has_name =
            seed.rsplit_once(':').is_some_and(|(host, port)| is_host_name(host) && port.parse::<u16>().is_ok());
        ensure!(has_name || seed.parse::<SocketAddr>().is_ok(), "the seed `{seed}` is not HOST:PORT");
        Ok(seed.to_owned())
    };
    seeds.map(check).collect()
}

/// The host, as it is written before a port. A container's variable is empty if what it comes from is missing.
pub(crate) fn advertised_host(given: &str) -> anyhow::Result<Option<String>> {
    let host = given.trim();
    let bare = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(host);
    ensure!(
        !bare.parse::<IpAddr>().is_ok_and(|address| address.is_unspecified()),
        "--advertise is `{host}`, which others can't dial: give this machine's own name or address"
    );
    if bare.parse::<Ipv6Addr>().is_ok() {
        Ok(Some(format!("[{bare}]")))
    } else if host.is_empty() || is_host_name(host) {
        Ok(Some(host.to_owned()).filter(|host| !host.is_empty()))
    } else {
        bail!("--advertise is `{host}`, but takes only a host: the ports are those of --listen and --peer-listen")
    }
}

/// The address that clients are given in `via`, which is empty for `none`. A blank one counts as not set.
pub(crate) fn public(given: &str) -> anyhow::Result<Option<String>> {
    let given = given.trim();
    if given.is_empty() || given.eq_ignore_ascii_case("none") {
        return Ok((!given.is_empty()).then(String::new));
    }
    let Some(address) = loom_net::Address::parse(given) else {
        bail!("--public-address is `{given}`, but takes HOST:PORT, a URL such as https://n1.game.example, or `none`")
    };
    ensure!(
        !address.host.parse::<IpAddr>().is_ok_and(|host| host.is_unspecified()),
        "--public-address is `{given}`, which clients can't dial"
    );
    Ok(Some(given.into()))
}

/// An IPv4 address counts too.
fn is_host_name(host: &str) -> bool {
    !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeds_are_taken_as_typed_or_named() {
        let typed = ["a.test:1", " 10.0.0.1:2 ", "", "[::1]:3"].map(String::from);
        assert_eq!(seeds(&typed).unwrap(), ["a.test:1", "10.0.0.1:2", "[::1]:3"]);
        for bad in ["a.test", ":1", "a:1 b:1", "a:1;b:1", "https://a:1", "\"a:1\"", "::1:3", "a:70000"] {
            assert!(seeds(&[bad.into()]).unwrap_err().to_string().contains(bad));
        }
    }

    #[test]
    fn a_public_address_is_one_that_clients_take_or_none() {
        for (given, taken) in [
            (" a.test:1", Some("a.test:1")),
            ("wss://a.test/n1", Some("wss://a.test/n1")),
            ("None", Some("")),
            ("", None),
        ] {
            assert_eq!(public(given).unwrap().as_deref(), taken);
        }
        for bad in ["a.test", "0.0.0.0:1", "ftp://a.test", "a.test:1, b.test:1"] {
            assert!(public(bad).unwrap_err().to_string().contains("--public-address"));
        }
    }

    #[test]
    fn only_a_host_is_advertised() {
        for (given, host) in [("a.test ", Some("a.test")), ("::1", Some("[::1]")), ("[::1]", Some("[::1]")), ("", None)]
        {
            assert_eq!(advertised_host(given).unwrap().as_deref(), host);
        }
        for bad in ["10.0.0.1:7800", "[::1]:7800", "https://a.test", "0.0.0.0", "::", "$(POD_IP)"] {
            assert!(advertised_host(bad).unwrap_err().to_string().contains("--advertise"));
        }
    }
}
