use hyper::header::HeaderValue;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::preamble::{self, Preamble};
use super::*;

const PROXY: &str = "10.0.0.1";
const CLIENT: &str = "192.0.2.7";

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn read(settings: Value) -> anyhow::Result<Proxies> {
    Proxies::read(&NodeArgs::deserialize(settings).unwrap())
}

fn client(header: &str, from: &str, lines: &[(&'static str, &[u8])]) -> String {
    let proxies = read(json!({"proxies": ["10.0.0.0/24", " fd00::1", ""], "proxy-header": header})).unwrap();
    let lines = lines.iter().map(|(name, it)| (HeaderName::from_static(name), HeaderValue::from_bytes(it).unwrap()));
    proxies.client(proxies.origin(ip(from)), &lines.collect()).to_string()
}

#[test]
fn a_bad_setting_is_named_with_its_remedy() {
    let ranges = |range: &str| json!({"proxies": [range], "proxy-protocol": true});
    for (settings, words) in [
        (ranges("lb.example"), "`lb.example`, but takes addresses and ranges"),
        (ranges("10.0.0.1:443"), "takes addresses and ranges"),
        (ranges("10.0.0.0/33"), "takes addresses and ranges"),
        (ranges("0.0.0.0/0"), "every client choose"),
        (ranges("::/0"), "every client choose"),
        (ranges("10.1.2.3/8"), "10.1.2.3 for that address, or 10.0.0.0/8 for its range"),
        (ranges("::ffff:10.0.0.1"), "as IPv4"),
        (json!({"proxies": [PROXY]}), "add --proxy-protocol, or --proxy-header"),
        (json!({"proxies": [PROXY], "proxy-protocol": false}), "add --proxy-protocol"),
        (json!({"proxy-protocol": true}), "need --proxies"),
        (json!({"proxy-header": "Forwarded"}), "need --proxies"),
        (json!({"proxies": [PROXY], "proxy-header": "Forwarded, X-Real-IP"}), "the name of one header"),
    ] {
        let error = read(settings).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn only_named_proxies_are_believed_and_only_in_the_named_way() {
    let forged: [(_, &[u8]); 3] =
        [("x-forwarded-for", b"192.0.2.1"), ("forwarded", b"for=192.0.2.2"), ("x-real-ip", b"192.0.2.3")];
    for (header, named) in [("X-Forwarded-For", "192.0.2.1"), ("Forwarded", "192.0.2.2"), ("X-Real-IP", "192.0.2.3")] {
        assert_eq!(client(header, PROXY, &forged), named);
        assert_eq!(client(header, "fd00::1", &forged), named);
        assert_eq!(client(header, "10.0.1.1", &forged), "10.0.1.1");
    }
    assert_eq!(client("CF-Connecting-IP", PROXY, &forged), PROXY);

    let by_preamble = read(json!({"proxies": [PROXY], "proxy-protocol": true})).unwrap();
    assert_eq!([PROXY, CLIENT].map(|from| by_preamble.may_send_preamble(ip(from))), [true, false]);
    assert!(!by_preamble.origin(ip(PROXY)).is_shared);
    assert!(!read(json!({"proxies": [PROXY], "proxy-header": "a"})).unwrap().may_send_preamble(ip(PROXY)));
}

#[test]
fn nothing_that_a_client_writes_before_its_proxys_entry_counts() {
    let forgeries: [&[u8]; 9] =
        [b"192.0.2.1", b"10.0.0.2", b"for=192.0.2.1", b"for=\"192.0.2.1", b"\"", b"\\", b"\xff,,", b"unknown", b""];
    for (header, entry) in [("x-forwarded-for", CLIENT), ("forwarded", "proto=https;For=\"192.0.2.7:4711\"")] {
        for forged in forgeries {
            let appended = [forged, b", ", entry.as_bytes()].concat();
            assert_eq!(client(header, PROXY, &[(header, &appended)]), CLIENT);
            assert_eq!(client(header, PROXY, &[(header, forged), (header, entry.as_bytes())]), CLIENT);
        }
    }
    for host in ["a;for=192.0.2.1", "a,for=192.0.2.1;b=", r#"a\";for=192.0.2.1;b=\""#, r"a\\"] {
        for entry in [format!("for={CLIENT};host=\"{host}\""), format!("host=\"{host}\";for={CLIENT}")] {
            assert_eq!(client("forwarded", PROXY, &[("forwarded", entry.as_bytes())]), CLIENT, "{entry}");
        }
    }
}

#[test]
fn a_list_is_followed_through_proxies_to_the_first_other_address() {
    for (list, expected) in [
        ("192.0.2.1, 192.0.2.7, 10.0.0.2,fd00::1", CLIENT),
        ("192.0.2.7:4711", CLIENT),
        ("::ffff:192.0.2.7", CLIENT),
        ("2001:db8::7", "2001:db8::7"),
        ("[2001:db8::7]", "2001:db8::7"),
        ("[2001:db8::7]:4711", "2001:db8::7"),
        ("192.0.2.1, unknown, 10.0.0.2", "10.0.0.2"),
        ("192.0.2.1,", PROXY),
    ] {
        assert_eq!(client("x-forwarded-for", PROXY, &[("x-forwarded-for", list.as_bytes())]), expected, "{list}");
    }
    assert_eq!(client("forwarded", PROXY, &[("forwarded", b"for=192.0.2.1, proto=https")]), PROXY);
}

fn version_2(command: u8, family: u8, rest: &[u8]) -> Vec<u8> {
    [&b"\r\n\r\n\0\r\nQUIT\n"[..], &[command, family], &(rest.len() as u16).to_be_bytes(), rest].concat()
}

fn preambles() -> [(Vec<u8>, Preamble); 7] {
    let named = |address| Preamble::Client(ip(address));
    let addresses = [192, 0, 2, 7, 10, 0, 0, 1, 0, 1, 0, 2];
    [
        (b"PROXY TCP4 192.0.2.7 10.0.0.1 1 2\r\n".into(), named(CLIENT)),
        (b"PROXY TCP6 2001:db8::7 fd00::1 1 2\r\n".into(), named("2001:db8::7")),
        (b"PROXY TCP6 ::ffff:192.0.2.7 fd00::1 1 2\r\n".into(), named(CLIENT)),
        (b"PROXY UNKNOWN\r\n".into(), Preamble::Anonymous),
        (version_2(0x21, 0x11, &[&addresses[..], &[4, 0, 2, 0, 0]].concat()), named(CLIENT)),
        (version_2(0x20, 0x11, &addresses), Preamble::Anonymous),
        (version_2(0x20, 0, &[]), Preamble::Anonymous),
    ]
}

#[test]
fn a_part_of_a_preamble_is_waited_for_and_a_malformed_one_refused() {
    for (bytes, _) in preambles() {
        assert!((0..bytes.len()).all(|length| preamble::parse(&bytes[..length]).unwrap().is_none()), "{bytes:?}");
    }
    let endless = [&b"PROXY TCP4 "[..], &[b'1'; 200]].concat();
    // Its length leaves no room for its addresses, which must not be taken from what the client sends next.
    let too_short = [version_2(0x21, 0x21, &[0; 12]), vec![0; 99]].concat();
    let huge = version_2(0x21, 0x11, &[0; 5000])[..4096].to_vec();
    for bad in [b"PROXY TCP4 a b 1 2\r\n".into(), endless, huge, version_2(0x31, 0, &[]), too_short] {
        assert!(preamble::parse(&bad).is_err(), "{bad:?}");
    }
}

#[tokio::test]
async fn one_preamble_is_taken_and_all_that_follows_is_left() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let forged = &b"PROXY TCP4 192.0.2.1 10.0.0.1 1 2\r\n"[..];
    let proxied = preambles().map(|(bytes, preamble)| (bytes, preamble, forged));
    let direct = [&b"\x16\x03\x01"[..], b"POST /", b"\r\nGET /"].map(|rest| (Vec::new(), Preamble::Absent, rest));
    for (bytes, expected, rest) in proxied.into_iter().chain(direct) {
        let mut proxy = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut socket, _) = listener.accept().await.unwrap();
        let sent = [&bytes, rest].concat();
        proxy.write_all(&sent[..1]).await.unwrap();
        socket.readable().await.unwrap();
        let send_rest = async { proxy.write_all(&sent[1..]).await.and(proxy.shutdown().await) };
        let (found, ()) = tokio::try_join!(biased; preamble::read(&mut socket), send_rest).unwrap();
        let mut left = Vec::new();
        socket.read_to_end(&mut left).await.unwrap();
        assert_eq!((found, &left[..]), (expected, rest));
    }
}
