//! Which tokens a node accepts, and how the key folder is guarded.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use loom_keys::{BadToken, KeysArgs, Tls, TokenChecker, TokenRules};
use loom_protocol::Role;
use serde_json::{Value, json};

const NOW_S: u64 = 1_800_000_000;

fn make_keys(folder: &Path, renew: bool) -> anyhow::Result<()> {
    KeysArgs { keys: folder.into(), hosts: vec!["*.example.com".into()], renew }.make()
}

fn signed_with(secret: &[u8], claims: &Value) -> String {
    jsonwebtoken::encode(&Header::default(), claims, &EncodingKey::from_secret(secret).unwrap()).unwrap()
}

fn verdict(checker: &TokenChecker, token: &str) -> Result<Role, BadToken> {
    checker.check(token, NOW_S * 1000).map(|grant| grant.caller.role)
}

#[test]
fn tokens_of_the_shared_secret() {
    let folder = tempfile::tempdir().unwrap();
    make_keys(folder.path(), false).unwrap();
    let checker = TokenChecker::load(folder.path(), &TokenRules::default()).unwrap();
    let secret = std::fs::read(folder.path().join("token.secret")).unwrap();
    for (claims, expected) in [
        (json!({"sub": "a", "role": "player", "exp": NOW_S + 1}), Ok(Role::Player)),
        (json!({"sub": "a", "role": "operator", "exp": NOW_S + 1, "more": 1}), Ok(Role::Operator)),
        (json!({"sub": "a", "role": "operator"}), Err(BadToken::Endless)),
        (json!({"sub": "a", "role": "operator", "exp": null}), Err(BadToken::Endless)),
        (json!({"sub": "a", "role": "player", "exp": NOW_S}), Err(BadToken::Expired)),
        (json!({"sub": "a", "role": "player", "exp": -1}), Err(BadToken::Expired)),
        (json!({"sub": "a", "role": "player", "exp": "never"}), Err(BadToken::Malformed)),
        (json!({"sub": "a", "role": "player", "exp": NOW_S + 900, "nbf": NOW_S + 600}), Err(BadToken::Early)),
        (json!({"sub": "a", "role": "admin"}), Err(BadToken::Malformed)),
        (json!({"sub": "a"}), Err(BadToken::Malformed)),
        (json!({"sub": "", "role": "player", "exp": NOW_S + 1}), Err(BadToken::Subject)),
        (json!({"sub": "/region:1", "role": "server", "exp": NOW_S + 1}), Err(BadToken::Subject)),
        (json!({"sub": "a", "role": "player", "aud": "the shop"}), Err(BadToken::Misdirected)),
    ] {
        assert_eq!(verdict(&checker, &signed_with(&secret, &claims)), expected, "{claims}");
    }

    let operator = json!({"sub": "a", "role": "operator", "exp": NOW_S + 1});
    let player = signed_with(&secret, &json!({"sub": "a", "role": "player", "exp": NOW_S + 1}));
    let (parts, claims) = (player.split('.').collect::<Vec<_>>(), BASE64.encode(operator.to_string()));
    for forgery in [
        signed_with(&[b'x'; 64], &operator),
        format!("{}.{claims}.{}", parts[0], parts[2]),
        format!("{}.{claims}.", parts[0]),
        format!("{}.{claims}.", BASE64.encode(r#"{"alg":"none"}"#)),
    ] {
        assert!(verdict(&checker, &forgery).is_err(), "{forgery}");
    }
}

#[test]
fn tokens_of_a_login_service() {
    let folder = tempfile::tempdir().unwrap();
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let (x, y) = pair.public_key_raw()[1..].split_at(32);
    let set =
        json!({"keys": [{"kty": "EC", "crv": "P-256", "kid": "k", "x": BASE64.encode(x), "y": BASE64.encode(y)}]});
    std::fs::write(folder.path().join("jwks.json"), set.to_string()).unwrap();
    let rules = TokenRules { issuer: Some("login".into()), audience: Some("game".into()), ..Default::default() };
    let checker = TokenChecker::load(folder.path(), &rules).unwrap();

    let sign = |pair: &rcgen::KeyPair, claims: &Value| {
        let key = EncodingKey::from_ec_der(&pair.serialize_der());
        jsonwebtoken::encode(&Header::new(Algorithm::ES256), claims, &key).unwrap()
    };
    let good = json!({"sub": "a", "role": "player", "iss": "login", "aud": "game", "exp": NOW_S + 1});
    assert_eq!(verdict(&checker, &sign(&pair, &good)), Ok(Role::Player));
    for misdirected in [
        json!({"sub": "a", "role": "player", "iss": "login", "aud": "shop"}),
        json!({"sub": "a", "role": "player", "iss": "other", "aud": "game"}),
        json!({"sub": "a", "role": "player"}),
    ] {
        assert_eq!(verdict(&checker, &sign(&pair, &misdirected)), Err(BadToken::Misdirected));
    }
    assert_eq!(
        verdict(&checker, &sign(&rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap(), &good)),
        Err(BadToken::Forged)
    );
    // The public key, passed off as a shared secret.
    assert_eq!(verdict(&checker, &signed_with(pair.public_key_raw(), &good)), Err(BadToken::Forged));
}

#[test]
fn keys_are_private_and_never_overwritten_by_accident() {
    let folder = tempfile::tempdir().unwrap();
    let read = |file| std::fs::read(folder.path().join(file)).unwrap();
    make_keys(folder.path(), false).unwrap();
    for secret in ["ca.key", "node.key", "token.secret"] {
        assert_eq!(folder.path().join(secret).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let before = ["ca.pem", "token.secret", "node.pem"].map(read);
    assert!(make_keys(folder.path(), false).unwrap_err().to_string().contains("--renew"));
    make_keys(folder.path(), true).unwrap();
    let after = ["ca.pem", "token.secret", "node.pem"].map(read);
    assert!(before[..2] == after[..2] && before[2] != after[2]);
    assert!(Tls::load(folder.path()).is_ok());
}

/// The verdict on a token of ES256, if its key has these further members and the key set these further keys.
fn verdict_of_a_login_key(members: Value, others: &[Value]) -> anyhow::Result<Result<Role, BadToken>> {
    let folder = tempfile::tempdir().unwrap();
    make_keys(folder.path(), false).unwrap();
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let (x, y) = pair.public_key_raw()[1..].split_at(32);
    let mut key = json!({"kty": "EC", "crv": "P-256", "x": BASE64.encode(x), "y": BASE64.encode(y)});
    key.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    let keys = [&[key], others].concat();
    std::fs::write(folder.path().join("jwks.json"), json!({"keys": keys}).to_string()).unwrap();
    let (claims, key) =
        (json!({"sub": "a", "iss": "login", "exp": NOW_S + 1}), EncodingKey::from_ec_der(&pair.serialize_der()));
    let token = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &key).unwrap();
    let rules = TokenRules { issuer: Some("login".into()), ..Default::default() };
    Ok(verdict(&TokenChecker::load(folder.path(), &rules)?, &token))
}

/// The control of the next three.
#[test]
fn a_key_for_signatures_is_trusted_beside_another() {
    let other = json!({"kty": "OKP", "crv": "Ed25519", "x": BASE64.encode([9; 32])});
    assert_eq!(verdict_of_a_login_key(json!({"use": "sig", "alg": "ES256"}), &[other]).unwrap(), Ok(Role::Player));
}

#[test]
fn a_key_of_an_unknown_type_is_skipped() {
    let other = json!({"kty": "OKP", "crv": "X25519", "x": BASE64.encode([9; 32])});
    let verdict = verdict_of_a_login_key(json!({}), &[other]).expect("jwks-1: the whole key set is refused");
    assert_eq!(verdict, Ok(Role::Player));
}

#[test]
fn a_key_for_encryption_signs_no_token() {
    let verdict = verdict_of_a_login_key(json!({"use": "enc"}), &[]).unwrap();
    assert!(verdict.is_err(), "jwks-2: the key's `use` is ignored");
}

#[test]
fn a_key_for_another_algorithm_signs_no_token() {
    let verdict = verdict_of_a_login_key(json!({"alg": "ES384"}), &[]).unwrap();
    assert!(verdict.is_err(), "jwks-2: the key's `alg` is ignored");
}

#[test]
fn a_key_is_held_to_its_operations_and_a_secret_is_still_refused() {
    let unknown = [json!({"kty": "AKP", "alg": "ML-DSA-44", "pub": "AA"}), json!({"kty": "RSA"}), json!(7)];
    assert_eq!(verdict_of_a_login_key(json!({"key_ops": ["verify"]}), &unknown).unwrap(), Ok(Role::Player));
    for members in [json!({"key_ops": ["deriveKey"]}), json!({"alg": "ECDH-ES"}), json!({"alg": "HS256"})] {
        assert_eq!(verdict_of_a_login_key(members, &[]).unwrap(), Err(BadToken::Forged));
    }
    assert!(verdict_of_a_login_key(json!({}), &[json!({"kty": "oct", "k": BASE64.encode([9; 32])})]).is_err());
}
