//! Tokens of login services, and keys that change while a node runs.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use loom_keys::{BadToken, Caller, Keyring, KeysArgs, Role, Tls, TokenRules};
use serde_json::{Value, json};
use tempfile::TempDir;

const NOW_S: u64 = 1_800_000_000;

/// One key of a login service.
struct Signer(&'static str, rcgen::KeyPair);

impl Signer {
    fn new(kid: &'static str) -> Self {
        Self(kid, rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap())
    }

    fn set(&self) -> String {
        let (x, y) = self.1.public_key_raw()[1..].split_at(32);
        let key = json!({"kty": "EC", "crv": "P-256", "kid": self.0, "x": BASE64.encode(x), "y": BASE64.encode(y)});
        json!({"keys": [key]}).to_string()
    }

    /// A token of `ada`, from `one` and for `game`, unless `changes` say otherwise.
    fn sign(&self, changes: Value) -> String {
        let header = Header { kid: Some(self.0.into()), ..Header::new(Algorithm::ES256) };
        jsonwebtoken::encode(&header, &claims(changes), &EncodingKey::from_ec_der(&self.1.serialize_der())).unwrap()
    }
}

fn claims(changes: Value) -> Value {
    let mut claims = json!({"sub": "ada", "iss": "one", "aud": "game", "exp": NOW_S + 1});
    claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    claims.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    claims
}

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        KeysArgs { keys: folder.path().into(), hosts: Vec::new(), renew: false }.make().unwrap();
        Self(folder)
    }

    fn path(&self, file: &str) -> PathBuf {
        self.0.path().join(file)
    }

    fn write(&self, file: &str, text: impl AsRef<[u8]>) -> &Self {
        fs::write(self.path(file), text).unwrap();
        self
    }

    fn try_load(&self, max_role: Option<Role>) -> anyhow::Result<Keyring> {
        let rules = TokenRules { issuer: Some("one".into()), audience: Some("game".into()), max_role, claims: vec![] };
        Keyring::load(self.0.path(), &rules, self.0.path())
    }

    fn load(&self) -> Keyring {
        self.try_load(None).unwrap()
    }
}

fn entry(issuer: &str, prefix: &str, more: &str) -> String {
    format!("[[issuers]]\nissuer = '{issuer}'\naudience = 'game'\nprefix = '{prefix}'\n{more}\n")
}

fn caller(keys: &Keyring, token: &str) -> Result<Caller, BadToken> {
    keys.tokens().check(token, NOW_S * 1000).map(|grant| grant.caller)
}

fn player(subject: &str) -> Result<Caller, BadToken> {
    Ok(Caller::new(subject, Role::Player))
}

fn faults(keys: &Keyring) -> String {
    keys.refresh();
    keys.faults().join("; ")
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_tokens_that_login_services_issue_are_players() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let keys = folder.write("jwks.json", format!("\u{feff}{}", key.set())).load();
    for (changes, expected) in [
        (json!({}), player("ada")),
        (json!({"role": "authenticated"}), player("ada")),
        (json!({"role": ["operator"]}), player("ada")),
        (json!({"aud": ["shop", "game"]}), player("ada")),
        (json!({"aud": null, "client_id": "game"}), player("ada")),
        (json!({"aud": null, "azp": "game"}), player("ada")),
        (json!({"groups": "g".repeat(9000)}), player("ada")),
        (json!({"groups": "g".repeat(20_000)}), Err(BadToken::TooLong)),
        (json!({"aud": "shop", "azp": "game"}), Err(BadToken::Misdirected)),
        (json!({"aud": null, "client_id": "shop"}), Err(BadToken::Misdirected)),
        (json!({"aud": null}), Err(BadToken::Misdirected)),
        (json!({"exp": null}), Err(BadToken::Endless)),
    ] {
        assert_eq!(caller(&keys, &key.sign(changes.clone())), expected, "{changes}");
    }
}

#[test]
fn a_role_that_earlier_releases_believed_is_refused_or_kept_but_never_lowered() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let [server, operator] = ["server", "operator"].map(|role| key.sign(json!({"role": role})));
    folder.write("jwks.json", key.set());
    assert_eq!(caller(&folder.load(), &server), Err(BadToken::Role));
    let keys = folder.try_load(Some(Role::Server)).unwrap();
    assert_eq!(caller(&keys, &server), Ok(Caller::new("ada", Role::Server)));
    assert_eq!(caller(&keys, &operator), Err(BadToken::Role));
    assert_eq!(caller(&keys, &key.sign(json!({}))), player("ada"));
}

#[test]
fn each_issuer_has_its_own_subjects_roles_and_claims() {
    let (folder, [one, shared]) = (Folder::new(), [Signer::new("k"), Signer::new("k")]);
    let secret = "s".repeat(32);
    let issuers = [
        entry("two", "two:", "jwks = 'shared.json'\nclaims = ['tier', 'bulk']"),
        entry("three", "three:", "jwks = 'shared.json'\nrole = 'server'\naudience-claim = 'azp'"),
        entry("four", "four:", "secret = 'four.secret'"),
    ];
    folder.write("jwks.json", one.set()).write("shared.json", shared.set()).write("four.secret", &secret);
    let keys = folder.write("issuers.toml", issuers.concat()).load();
    let of_four = claims(json!({"iss": "four"}));
    let of_four =
        jsonwebtoken::encode(&Header::default(), &of_four, &EncodingKey::from_secret(secret.as_bytes()).unwrap());
    for (token, expected) in [
        (one.sign(json!({})), player("ada")),
        (shared.sign(json!({"iss": "two"})), player("two:ada")),
        (shared.sign(json!({"iss": "two", "role": "operator"})), player("two:ada")),
        (shared.sign(json!({"iss": "three", "aud": "x", "azp": "game"})), Ok(Caller::new("three:ada", Role::Server))),
        (of_four.unwrap(), player("four:ada")),
        // No issuer can pose as another.
        (one.sign(json!({"sub": "two:ada"})), Err(BadToken::Subject)),
        (one.sign(json!({"iss": "two"})), Err(BadToken::Misdirected)),
        (shared.sign(json!({})), Err(BadToken::Misdirected)),
        (shared.sign(json!({"iss": "two", "bulk": "b".repeat(3000)})), Err(BadToken::TooLong)),
    ] {
        assert_eq!(caller(&keys, &token), expected);
    }
    let ada = caller(&keys, &shared.sign(json!({"iss": "two", "tier": {"level": 3}, "email": "a@b"}))).unwrap();
    assert_eq!((ada.claim("tier"), ada.claim("email")), (json!({"level": 3}), Value::Null));
}

#[test]
fn a_subject_does_not_depend_on_which_key_has_signed() {
    let (folder, [old, new]) = (Folder::new(), [Signer::new("old"), Signer::new("new")]);
    folder.write("jwks.json", old.set()).write("new.json", new.set());
    folder.write("issuers.toml", entry("one", "one:", "jwks = 'new.json'"));
    let error = format!("{:#}", folder.try_load(None).err().expect("one service has two prefixes"));
    assert!(error.contains("each player of one two subjects"), "{error}");

    // With other audiences, only a token shows that both would take it.
    let rules = TokenRules { issuer: Some("one".into()), audience: Some("shop".into()), ..Default::default() };
    let keys = Keyring::load(folder.0.path(), &rules, folder.0.path()).unwrap();
    assert_eq!(caller(&keys, &old.sign(json!({"aud": ["shop", "game"]}))), Err(BadToken::Ambiguous));
    assert_eq!(caller(&keys, &new.sign(json!({}))), player("one:ada"));
    assert_eq!(caller(&keys, &old.sign(json!({"aud": "shop"}))), player("ada"));

    std::fs::remove_file(folder.0.path().join("known-issuers.json")).unwrap();
    let keys = folder.write("issuers.toml", entry("one", "", "jwks = 'new.json'")).load();
    assert_eq!([&old, &new].map(|key| caller(&keys, &key.sign(json!({})))), [player("ada"), player("ada")]);
}

#[test]
fn entries_whose_callers_differ_must_have_tokens_that_clients_tell_apart() {
    let refusal = |claim: &str, prefix: &str, role: &str| {
        let (folder, more) = (Folder::new(), format!("jwks = 'two.json'\naudience-claim = '{claim}'"));
        let second = entry("two", prefix, &format!("{more}\nrole = '{role}'")).replace("'game'", "'shop'");
        folder.write("two.json", Signer::new("k").set()).write("issuers.toml", entry("two", "two:", &more) + &second);
        folder.try_load(None).err().map(|error| format!("{error:#}"))
    };
    for (prefix, role) in [("two:", "server"), ("shop:", "player")] {
        assert!(refusal("tenant", prefix, role).is_some_and(|why| why.contains("can't tell their tokens apart")));
        assert_eq!(refusal("azp", prefix, role), None);
    }
    assert_eq!(refusal("tenant", "two:", "player"), None);
}

#[test]
fn a_running_node_does_not_take_another_prefix() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let keys = folder.write("jwks.json", key.set()).write("two.json", key.set()).load();
    let two = |prefix| entry("two", prefix, "jwks = 'two.json'");
    folder.write("issuers.toml", two("two:"));
    assert_eq!(faults(&keys), "");
    for text in [two("second:"), entry("one", "one:", "jwks = 'jwks.json'") + &two("two:")] {
        folder.write("issuers.toml", &text);
        let fault = faults(&keys);
        assert_eq!(caller(&keys, &key.sign(json!({}))), player("ada"), "{text}");
        assert_eq!(caller(&keys, &key.sign(json!({"iss": "two"}))), player("two:ada"), "{text}");
        assert!(fault.contains("changes the prefix"), "{fault}");
    }
    folder.write("issuers.toml", entry("one", "", "jwks = 'jwks.json'") + &two("two:"));
    assert_eq!(faults(&keys), "");
}

#[test]
fn a_running_node_does_not_take_other_roles() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let two = |roles: &str| entry("two", "two:", &format!("jwks = 'two.json'\n{roles}"));
    let keys = folder.write("two.json", key.set()).write("issuers.toml", two("max-role = 'server'")).load();
    let tokens = [json!({"iss": "two"}), json!({"iss": "two", "role": "server"})].map(|claims| key.sign(claims));
    let roles = || tokens.each_ref().map(|token| caller(&keys, token).unwrap().role);
    // The first is what a file that is cut off between two lines would say.
    for text in [two(""), two("role = 'server'")] {
        folder.write("issuers.toml", &text);
        let fault = faults(&keys);
        assert_eq!(roles(), [Role::Player, Role::Server], "{text}");
        assert!(fault.contains("changes the roles"), "{fault}");
    }
}

#[test]
fn a_restart_changes_no_subject_or_role_until_the_operator_confirms_it() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let two = |prefix: &str, roles: &str| entry("two", prefix, &format!("jwks = 'two.json'\n{roles}"));
    folder.write("two.json", key.set()).write("issuers.toml", two("two:", "")).load();
    // An issuer is remembered while it is off the list.
    folder.write("issuers.toml", entry("three", "three:", "jwks = 'two.json'")).load();
    for (text, fault) in [(two("two:", "role = 'server'"), "changes the roles"), (two("2:", ""), "changes the prefix")]
    {
        let error = format!("{:#}", folder.write("issuers.toml", text).try_load(None).err().expect("it started"));
        assert!(error.contains(fault) && error.contains("known-issuers.json"), "{error}");
    }
    std::fs::remove_file(folder.0.path().join("known-issuers.json")).unwrap();
    assert_eq!(caller(&folder.load(), &key.sign(json!({"iss": "two"}))), player("2:ada"));
}

#[test]
fn a_mistake_in_the_issuers_is_named() {
    let (folder, file) = (Folder::new(), "jwks = 'set.json'");
    folder.write("set.json", Signer::new("k").set());
    for (text, words) in [
        (entry("a", "", file) + &entry("b", "", file), "the same players"),
        (entry("a", "a", file) + &entry("b", "ab", file), "the same players"),
        (entry("a", "/a", file), "may not begin with `/`"),
        (entry("a", "a:", "jwks = 'absent.json'"), "absent.json"),
        (entry("a", "a:", "jwks = 'http://login.invalid/keys'"), "must begin with https://"),
        (entry("a", "a:", ""), "needs either `jwks`"),
        (entry("a", "a:", "jwks_uri = 'set.json'"), "jwks_uri"),
        (entry("a", "a:", file).replace("prefix = 'a:'", ""), "needs a `prefix`"),
        (entry("a", "a:", file).replace("audience = 'game'", ""), "audience"),
        (String::new(), "lists no"),
    ] {
        let error = format!("{:#}", folder.write("issuers.toml", text).try_load(None).err().unwrap());
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn keys_follow_their_files_and_a_bad_file_leaves_the_old_ones_in_force() {
    let (folder, [old, new]) = (Folder::new(), [Signer::new("old"), Signer::new("new")]);
    let keys = folder.write("jwks.json", old.set()).load();
    let verdicts = || [&old, &new].map(|key| caller(&keys, &key.sign(json!({}))).is_ok());
    for bad in [Some(""), Some("<html>"), None] {
        bad.map_or_else(
            || fs::remove_file(folder.path("jwks.json")).unwrap(),
            |bad| _ = folder.write("jwks.json", bad),
        );
        assert!(faults(&keys).contains("jwks.json") && verdicts() == [true, false], "{bad:?}");
    }
    // One bad file holds up no other.
    folder.write("issuers.toml", "[[issuers").write("node.pem", "").write("jwks.json", new.set());
    assert!(!faults(&keys).contains("jwks.json") && keys.faults().len() == 2 && verdicts() == [false, true]);

    folder.write("two.json", old.set()).write("issuers.toml", entry("two", "two:", "jwks = 'two.json'"));
    assert!(!faults(&keys).contains("issuers.toml"));
    assert_eq!(caller(&keys, &old.sign(json!({"iss": "two"}))), player("two:ada"));
    folder.write("jwks.json", r#"{"keys": []}"#);
    keys.refresh();
    assert_eq!(verdicts(), [false, false]);
}

#[test]
fn a_secret_that_is_cut_short_is_not_taken() {
    let folder = Folder::new();
    let (keys, secret) = (folder.load(), fs::read(folder.path("token.secret")).unwrap());
    let is_taken = |secret: &[u8]| {
        let (claims, key) = (claims(json!({"aud": null, "role": "player"})), EncodingKey::from_secret(secret).unwrap());
        caller(&keys, &jsonwebtoken::encode(&Header::default(), &claims, &key).unwrap()).is_ok()
    };
    for length in [48, 0, 63] {
        folder.write("token.secret", &secret[..length]);
        assert!(faults(&keys).contains("token.secret") && is_taken(&secret), "{length}");
    }
    folder.write("token.secret", [b's'; 40]);
    assert!(faults(&keys).is_empty() && is_taken(&[b's'; 40]) && !is_taken(&secret));
}

fn issue_public_certificate(folder: &Folder, last_year: i32) {
    let (mut certificate, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
    certificate.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    folder.write("public.pem", certificate.self_signed(&key).unwrap().pem()).write("public.key", key.serialize_pem());
}

#[test]
fn a_certificate_is_replaced_only_by_one_that_works() {
    let (folder, stranger) = (Folder::new(), Folder::new());
    issue_public_certificate(&folder, 2001);
    let keys = folder.load();
    assert!(keys.tls().validities[1].is_overdue() && !keys.tls().validities[0].is_overdue());
    issue_public_certificate(&folder, 3001);
    assert_eq!(faults(&keys), "");
    let good = keys.tls();
    assert!(!good.validities[1].is_overdue());

    let copy = |files: &[&str]| files.iter().for_each(|file| _ = fs::copy(stranger.path(file), folder.path(file)));
    issue_public_certificate(&folder, 2002);
    assert!(faults(&keys).contains("has expired"));
    issue_public_certificate(&stranger, 3002);
    copy(&["public.pem"]);
    assert!(faults(&keys).contains("public.pem and public.key don't belong together"));
    fs::remove_file(folder.path("public.pem")).unwrap();
    assert!(faults(&keys).contains("public.pem is missing"));
    copy(&["node.pem", "node.key"]);
    assert!(faults(&keys).contains("node.pem is not signed by"));
    assert!(Arc::ptr_eq(&good, &keys.tls()));
}

/// Serves a text over HTTPS with the certificate in `folder`, or an error while there is none. Counts its requests.
fn serve(folder: &Path, state: Arc<Mutex<(Option<String>, u32)>>) -> String {
    let (listener, tls) = (TcpListener::bind("127.0.0.1:0").unwrap(), Tls::load(folder).unwrap().for_clients);
    let url = format!("https://{}/keys", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let mut stream =
                rustls::StreamOwned::new(rustls::ServerConnection::new(tls.clone()).unwrap(), socket.unwrap());
            BufReader::new(&mut stream).lines().map_while(Result::ok).find(String::is_empty);
            let mut state = state.lock().unwrap();
            state.1 += 1;
            let (status, body) = state.0.as_deref().map_or((503, ""), |body| (200, body));
            let response = format!("HTTP/1.1 {status} \r\nContent-Length: {}\r\n\r\n{body}", body.len());
            let _has_left = stream.write_all(response.as_bytes()).and_then(|()| stream.flush());
        }
    });
    url
}

#[test]
fn a_url_is_fetched_for_an_unknown_key_and_its_keys_outlast_an_outage_and_a_restart() {
    let (folder, [old, new]) = (Folder::new(), [Signer::new("old"), Signer::new("new")]);
    let service = Arc::new(Mutex::new((None, 0)));
    let url = serve(folder.0.path(), service.clone());
    let keys = folder.write("issuers.toml", entry("one", "", &format!("jwks = '{url}'\nca = 'ca.pem'"))).load();
    let (of_old, of_new) = (old.sign(json!({})), new.sign(json!({})));
    eventually(|| faults(&keys).contains(&url));
    assert_eq!(caller(&keys, &of_old), Err(BadToken::KeysAwaited));

    service.lock().unwrap().0 = Some(old.set());
    eventually(|| caller(&keys, &of_old) == player("ada"));
    let began = Instant::now();
    *service.lock().unwrap() = (Some(new.set()), 0);
    eventually(|| caller(&keys, &of_new) == player("ada"));
    eventually(|| caller(&keys, &of_old) == Err(BadToken::Forged));
    assert!(u64::from(service.lock().unwrap().1) <= 1 + began.elapsed().as_secs(), "unknown keys cause few fetches");

    service.lock().unwrap().0 = Some("<html>".into());
    keys.fetch_all();
    eventually(|| faults(&keys).contains("not a JSON Web Key Set"));
    assert_eq!(caller(&keys, &of_new), player("ada"));
    assert_eq!(caller(&folder.load(), &of_new), player("ada"));
}

#[test]
fn a_token_of_a_key_that_has_just_been_published_is_never_called_forged() {
    for id in ["new", "old"] {
        let (folder, old, new) = (Folder::new(), Signer::new("old"), Signer::new(id));
        let service = Arc::new(Mutex::new((Some(old.set()), 0)));
        let url = serve(folder.0.path(), service.clone());
        let keys = folder.write("issuers.toml", entry("one", "", &format!("jwks = '{url}'\nca = 'ca.pem'"))).load();
        eventually(|| caller(&keys, &old.sign(json!({}))) == player("ada"));
        service.lock().unwrap().0 = Some(new.set());
        let token = new.sign(json!({}));
        eventually(|| caller(&keys, &token).inspect_err(|why| assert_eq!(*why, BadToken::KeysAwaited)).is_ok());
    }
}

#[test]
fn a_coordinate_without_its_leading_zero_is_read() {
    let shortened = std::iter::repeat_with(|| Signer::new("k")).find_map(|key| {
        let mut set: Value = serde_json::from_str(&key.set()).unwrap();
        let x = BASE64.decode(set["keys"][0]["x"].as_str().unwrap()).unwrap();
        set["keys"][0]["x"] = BASE64.encode(x.strip_prefix(&[0])?).into();
        Some((key, set))
    });
    let (key, set) = shortened.unwrap();
    let keys = Folder::new().write("jwks.json", set.to_string()).load();
    assert_eq!(caller(&keys, &key.sign(json!({}))), player("ada"));
}

#[test]
fn a_url_with_a_certificate_of_another_authority_is_not_believed() {
    let (folder, stranger, key) = (Folder::new(), Folder::new(), Signer::new("k"));
    let url = serve(stranger.0.path(), Arc::new(Mutex::new((Some(key.set()), 0))));
    let keys = folder.write("issuers.toml", entry("one", "", &format!("jwks = '{url}'\nca = 'ca.pem'"))).load();
    eventually(|| faults(&keys).contains("certificate"));
    assert!(caller(&keys, &key.sign(json!({}))).is_err());
}

#[test]
fn a_modulus_with_a_leading_zero_is_read() {
    use aws_lc_rs::rsa::{KeyPair, KeySize, PublicKeyComponents};
    use aws_lc_rs::signature::{KeyPair as _, RSA_PKCS1_SHA256};

    let pair = KeyPair::generate(KeySize::Rsa2048).unwrap();
    let PublicKeyComponents::<Vec<u8>> { n, e } = pair.public_key().into();
    let set = json!({"keys": [{"kty": "RSA", "n": BASE64.encode([&[0], &n[..]].concat()), "e": BASE64.encode(e)}]});
    let signed = [json!({"alg": "RS256"}), claims(json!({}))].map(|part| BASE64.encode(part.to_string())).join(".");
    let mut signature = [0; 256];
    pair.sign(&RSA_PKCS1_SHA256, &aws_lc_rs::rand::SystemRandom::new(), signed.as_bytes(), &mut signature).unwrap();
    let keys = Folder::new().write("jwks.json", set.to_string()).load();
    assert_eq!(caller(&keys, &format!("{signed}.{}", BASE64.encode(signature))), player("ada"));
}

#[test]
fn the_key_folders_set_admits_only_the_issuer_that_an_operator_has_named() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let load = || Keyring::load(folder.0.path(), &TokenRules::default(), folder.0.path());
    let foreign = key.sign(json!({"aud": null, "client_id": "another game"}));
    let running = load().unwrap();
    folder.write("jwks.json", key.set()).write("copy.json", key.set());
    assert!(faults(&running).contains("--token-issuer") && caller(&running, &foreign).is_err());
    assert!(format!("{:#}", load().err().expect("it started")).contains("--token-issuer"));

    std::os::unix::fs::symlink("jwks.json", folder.path("link.json")).unwrap();
    for spelling in ["./jwks.json", folder.path("jwks.json").to_str().unwrap(), "link.json", "copy.json"] {
        folder.write("issuers.toml", entry("one", "one:", &format!("jwks = '{spelling}'")));
        for keys in [&running, &load().unwrap()] {
            assert_eq!(faults(keys).contains("--token-issuer"), spelling == "copy.json", "{spelling}");
            assert_eq!(caller(keys, &foreign), Err(BadToken::Misdirected), "{spelling}");
            assert_eq!(caller(keys, &key.sign(json!({"aud": null, "client_id": "game"}))), player("one:ada"));
        }
    }
}

#[test]
fn without_an_audience_no_token_is_taken_that_names_an_application() {
    let (folder, key) = (Folder::new(), Signer::new("k"));
    let rules = TokenRules { issuer: Some("one".into()), ..Default::default() };
    let keys = Keyring::load(folder.write("jwks.json", key.set()).0.path(), &rules, folder.0.path()).unwrap();
    assert_eq!(caller(&keys, &key.sign(json!({"aud": null}))), player("ada"));
    for claim in ["client_id", "azp"] {
        assert_eq!(caller(&keys, &key.sign(json!({"aud": null, claim: "shop"}))), Err(BadToken::Misdirected));
    }
}

#[test]
fn a_key_that_has_left_its_set_is_withdrawn_whatever_else_the_set_has() {
    for rest in [json!([]), json!([{"kty": "RSA"}]), json!([{"kty": "oct", "k": "AA"}])] {
        let (folder, key) = (Folder::new(), Signer::new("k"));
        let service = Arc::new(Mutex::new((Some(key.set()), 0)));
        let url = serve(folder.0.path(), service.clone());
        let issuers = entry("two", "two:", &format!("jwks = '{url}'\nca = 'ca.pem'"));
        let keys = folder.write("jwks.json", key.set()).write("issuers.toml", issuers).load();
        let taken = |keys: &Keyring| ["one", "two"].map(|iss| caller(keys, &key.sign(json!({"iss": iss}))).is_ok());
        eventually(|| taken(&keys) == [true; 2] && faults(&keys).is_empty());

        let set = json!({"keys": rest}).to_string();
        folder.write("jwks.json", &set);
        service.lock().unwrap().0 = Some(set);
        keys.fetch_all();
        keys.refresh();
        eventually(|| taken(&keys) == [false; 2]);
        keys.refresh();
        service.lock().unwrap().0 = None;
        fs::remove_file(folder.path("jwks.json")).unwrap();
        assert_eq!(taken(&folder.load()), [false; 2], "after a restart, beside {rest}");
    }
}

#[test]
fn an_issuer_is_withdrawn_whatever_is_wrong_with_the_others() {
    let other = |prefix, file| entry("three", prefix, &format!("jwks = '{file}'"));
    for rest in [other("three:", "absent.json"), other("3:", "set.json"), "# None is left.".into()] {
        let (folder, key) = (Folder::new(), Signer::new("k"));
        let both = entry("two", "two:", "jwks = 'set.json'") + &other("three:", "set.json");
        let keys = folder.write("set.json", key.set()).write("issuers.toml", both).load();
        folder.write("issuers.toml", &rest);
        keys.refresh();
        assert!(caller(&keys, &key.sign(json!({"iss": "two"}))).is_err(), "{rest}");
    }
}

#[test]
fn a_grant_lasts_until_its_issuers_new_set_has_been_read() {
    let (key, other) = (Signer::new("k"), Signer::new("other"));
    for (set, lasts) in [(key.set(), true), (other.set(), false)] {
        let (folder, listing) = (Folder::new(), |file| entry("two", "two:", &format!("jwks = '{file}'")));
        let keys = folder.write("old.json", key.set()).write("issuers.toml", listing("old.json")).load();
        let mut grant = keys.tokens().check(&key.sign(json!({"iss": "two"})), 0).unwrap();
        let mut lasts_after = |file, text| {
            folder.write(file, text);
            keys.refresh();
            keys.tokens().review(&mut grant, 0);
            grant.expires_ms > 0
        };
        assert!(lasts_after("issuers.toml", listing("new.json")));
        assert_eq!(lasts_after("new.json", set), lasts);
    }
}

/// Whether a node with these keys takes a link from one with the certificate of `peer`.
fn takes_link(keys: &Keyring, own: &Folder, peer: &Folder) -> bool {
    let dialler = Folder::new();
    for (from, file) in [(own, "ca.pem"), (peer, "node.pem"), (peer, "node.key")] {
        fs::copy(from.path(file), dialler.path(file)).unwrap();
    }
    let name = loom_keys::NODE_NAME.try_into().unwrap();
    let mut client = rustls::ClientConnection::new(Tls::load(dialler.0.path()).unwrap().to_peers, name).unwrap();
    let mut server = rustls::ServerConnection::new(keys.tls().for_peers.clone()).unwrap();
    let (mut near, mut far) = std::os::unix::net::UnixStream::pair().unwrap();
    std::thread::spawn(move || client.complete_io(&mut far).map(drop));
    server.complete_io(&mut near).is_ok()
}

#[test]
fn no_bad_certificate_keeps_an_old_authority_or_another_certificate_in_force() {
    for bad in ["public.pem", "public.key", "node.key"] {
        let (folder, leaked, new) = (Folder::new(), Folder::new(), Folder::new());
        let install = |from: &Folder| {
            ["ca.pem", "node.pem", "node.key"].map(|file| fs::copy(from.path(file), folder.path(file)).unwrap())
        };
        install(&leaked);
        issue_public_certificate(&folder, 3001);
        let keys = folder.load();
        assert!(takes_link(&keys, &leaked, &leaked));

        install(&new);
        folder.write(bad, "");
        assert!(faults(&keys).contains(bad));
        let own = if bad == "node.key" { &leaked } else { &new };
        assert_eq!([&leaked, &new].map(|peer| takes_link(&keys, own, peer)), [false, true], "{bad}");
    }
}
