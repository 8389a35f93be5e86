//! Login services and certificates, which come and change while nodes run.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use loom_client::{Operator, Settings};
use loom_protocol::Role;
use rustix::process::{Pid, Signal, kill_process};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use serde_json::{Value, json};

use crate::support::{Fixture, code, eventually};

/// A login service with one key at a time, which it publishes at a URL.
struct Service {
    url: String,
    key: Arc<Mutex<(u32, rcgen::KeyPair)>>,
}

impl Service {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/keys", listener.local_addr().unwrap());
        let key = Arc::new(Mutex::new((0, rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap())));
        let published = key.clone();
        std::thread::spawn(move || {
            for mut socket in listener.incoming().map(Result::unwrap) {
                BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                let (kid, pair) = &*published.lock().unwrap();
                let [x, y] = [1..33, 33..65].map(|part| BASE64.encode(&pair.public_key_raw()[part]));
                let set = json!({"keys": [{"kty": "EC", "crv": "P-256", "kid": kid.to_string(), "x": x, "y": y}]});
                let _has_left = write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{set}");
            }
        });
        Self { url, key }
    }

    fn rotate(&self) {
        let mut key = self.key.lock().unwrap();
        *key = (key.0 + 1, rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap());
    }

    fn token(&self, tier: &str) -> String {
        let (kid, pair) = &*self.key.lock().unwrap();
        let exp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600;
        let claims = json!({"iss": "login", "aud": "game", "sub": "ada", "exp": exp, "role": "operator", "tier": tier, "email": "a@b"});
        let header = Header { kid: Some(kid.to_string()), ..Header::new(Algorithm::ES256) };
        jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ec_der(&pair.serialize_der())).unwrap()
    }
}

fn write(fixture: &Fixture, file: &str, text: &str) {
    fs::write(fixture.keys().folder.path().join(file), text).unwrap();
}

fn advice(fixture: &Fixture) -> String {
    fixture.cluster.operator().get::<Value>(&fixture.cluster.address(0), "/v1/status").unwrap()["advice"].to_string()
}

#[test]
fn a_login_service_is_added_and_changes_its_key_and_handlers_see_its_chosen_claims_on_every_shard() {
    let (fixture, service) = (Fixture::secure(3, &[]), Service::start());
    fixture.socket(0, "server").call("build", json!({"name": "a"}));
    let elsewhere = fixture.cluster.name((fixture.cluster.host_of("/").unwrap() + 1) % 3);
    let order = json!({"context": "/vault:a", "node": elsewhere});
    eventually("a move", || fixture.cluster.operator().post(&fixture.cluster.address(0), "/v1/move", &order).is_ok());
    let entry = "[[issuers]]\nissuer = 'login'\naudience = 'game'\nprefix = 'login:'\nclaims = ['tier']";
    write(&fixture, "issuers.toml", &format!("{entry}\njwks = '{}'", service.url));

    for node in 0..3 {
        eventually("the issuer", || fixture.try_socket(node, Some(&service.token("gold"))).is_ok());
        let mut ada = fixture.try_socket(node, Some(&service.token("gold"))).unwrap().of(&format!("c{node}"));
        assert_eq!(ada.call("whoami", json!({}))["ok"], "login:ada");
        assert_eq!(ada.call("claim", json!({"name": "tier"}))["ok"], r#""gold""#);
        assert_eq!(ada.call("claim", json!({"name": "email"}))["ok"], "null");

        assert_eq!(ada.subscribe("/")["op"], "subscribed");
        ada.send(&json!({"op": "auth", "token": service.token("lead")}));
        assert_eq!(code(&ada.next().unwrap()), "unauthorized", "what the old claims allowed must be asked for again");
        assert_eq!(code(&ada.call("claim", json!({"name": "tier"}))), "forbidden");
    }
    let old = service.token("gold");
    assert_eq!(fixture.http("GET /v1/status", Some(&old), "").status, 403);
    service.rotate();
    eventually("the new key", || fixture.http("GET /v1/schema", Some(&service.token("gold")), "").status == 200);
    eventually("the old key's end", || fixture.http("GET /v1/schema", Some(&old), "").status == 401);
    assert!(fixture.metric("loom_tokens_refused_total") > 0.0);
}

/// Puts a self-signed certificate in the place of a public one. Returns what a browser that trusts it would do.
fn issue(fixture: &Fixture, last_year: i32) -> impl Fn(&Fixture) -> bool + use<> {
    let mut params = rcgen::CertificateParams::new(["play.test".into()]).unwrap();
    params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = params.self_signed(&key).unwrap();
    write(fixture, "public.key", &key.serialize_pem());
    write(fixture, "public.pem", &certificate.pem());
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = Arc::new(config.with_no_client_auth());
    move |fixture| {
        let mut browser = ClientConnection::new(config.clone(), "play.test".try_into().unwrap()).unwrap();
        TcpStream::connect(fixture.cluster.address(0)).and_then(|mut socket| browser.complete_io(&mut socket)).is_ok()
    }
}

#[test]
fn a_public_certificate_is_renewed_a_bad_one_is_told_of_and_the_operators_tools_go_on_working() {
    let fixture = Fixture::secure(1, &[]);
    let mut socket = fixture.player("ada");
    let authority = fs::read(loom_keys::authority_certificate(fixture.keys().folder.path())).unwrap();
    let token = fixture.keys().token("admin", Role::Operator);
    let settings = Settings::new([fixture.cluster.address(0)])
        .authority(["\u{feff}".as_bytes(), &authority].concat())
        .token(token);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let advice_beside_it = || {
        let operator = Operator::new(settings.clone()).unwrap();
        runtime.block_on(operator.get::<Value>("status", &[])).map(|status| status["advice"].to_string())
    };

    let first = issue(&fixture, 3000);
    eventually("the first certificate", || first(&fixture));
    let second = issue(&fixture, 3001);
    kill_process(Pid::from_raw(fixture.cluster.pid(0).unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    eventually("the renewal", || second(&fixture));
    assert!(!first(&fixture));

    let _expired = issue(&fixture, 2001);
    eventually("advice", || advice_beside_it().unwrap().contains("the new public.pem has expired"));
    assert!(second(&fixture));
    assert_eq!(socket.count(), 1, "neither the signal nor a renewal ends a connection");
}

#[test]
fn a_secret_that_is_spoilt_is_told_of_and_its_tokens_stay_good() {
    let fixture = Fixture::secure(1, &[]);
    assert_eq!(fixture.metric("loom_key_faults"), 0.0);
    write(&fixture, "token.secret", "short");
    eventually("the metric", || fixture.metric("loom_key_faults") == 1.0);
    assert!(advice(&fixture).contains("token.secret"));
}

#[test]
fn a_new_secret_ends_the_old_tokens_on_open_connections_too() {
    let fixture = Fixture::secure(1, &[]);
    let mut socket = fixture.socket(0, "server");
    assert_eq!(socket.count(), 1);
    write(&fixture, "token.secret", &"new".repeat(20));
    eventually("a refusal", || {
        let call = socket.prepare("/", "count", json!({}));
        socket.send(&call);
        socket.next().unwrap()["error"]["code"] == "unauthorized"
    });
}

#[test]
fn a_certificate_that_is_about_to_expire_is_told_of() {
    let fixture = Fixture::secure(1, &[]);
    assert_eq!(fixture.metric("loom_certificates_overdue"), 0.0);
    let authority = fs::read_to_string(fixture.keys().folder.path().join("ca.key")).unwrap();
    let mut issuer = rcgen::CertificateParams::default();
    issuer.distinguished_name.push(rcgen::DnType::CommonName, "Loom cluster authority");
    let issuer = rcgen::Issuer::new(issuer, rcgen::KeyPair::from_pem(&authority).unwrap());
    let (mut params, key) = (
        rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap(),
        rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(),
    );
    params.not_after = (SystemTime::now() + std::time::Duration::from_secs(86_400)).into();
    write(&fixture, "public.key", &key.serialize_pem());
    write(&fixture, "public.pem", &params.signed_by(&key, &issuer).unwrap().pem());
    eventually("the metric", || fixture.metric("loom_certificates_overdue") == 1.0);
    assert_eq!(fixture.metric("loom_certificate_expiry_timestamp_seconds"), params.not_after.unix_timestamp() as f64);
    assert!(advice(&fixture).contains("public.pem expires on"));
    eventually("a warning", || fixture.log(0).contains("public.pem expires on"));
}
