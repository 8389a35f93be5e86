//! Reads the keys that check tokens' signatures.

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub(crate) struct Key {
    pub(crate) id: Option<String>,
    key: DecodingKey,
    /// Allows only the algorithms of the key's own family, so that a public key can't be passed off as a secret.
    validation: Validation,
}

/// Its keys are read one by one, so that one of an unknown type does not spoil the others.
#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

/// The usable keys of a JSON Web Key Set, and what is wrong with it otherwise.
pub(crate) fn parse(text: &str, source: &str) -> anyhow::Result<(Vec<Key>, Option<Flaw>)> {
    let set: KeySet = serde_json::from_str(text).with_context(|| format!("{source} is not a JSON Web Key Set"))?;
    let (secrets, others): (Vec<_>, Vec<_>) = set.keys.iter().partition(|members| members["kty"] == "oct");
    let mut keys = Vec::new();
    for &members in &others {
        match Key::public(members.clone()) {
            Ok(key) => keys.push(key),
            // Login services add such keys unasked, and RFC 7517 says to ignore them.
            Err(why) => tracing::warn!(kid = %members["kid"], %why, "a key in {source} is ignored"),
        }
    }
    let is_useless = keys.is_empty() && !others.is_empty();
    Ok((keys, if secrets.is_empty() { is_useless.then_some(Flaw::Useless) } else { Some(Flaw::HasSecret) }))
}

/// What can be wrong with a set that is well formed. Such a set still withdraws every key that it lacks.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("it has no key that can check a token")]
    Useless,
    #[error("it may hold public keys only")]
    HasSecret,
}

impl Key {
    pub(crate) fn secret(secret: &[u8]) -> anyhow::Result<Self> {
        Ok(Self::new(None, DecodingKey::from_secret(secret)?))
    }

    /// A token's claims, if this key has signed it. None of them is checked.
    pub(crate) fn open<T: DeserializeOwned>(&self, token: &str) -> Result<T, ErrorKind> {
        let opened = jsonwebtoken::decode(token, &self.key, &self.validation);
        opened.map(|token| token.claims).map_err(|error| error.into_kind())
    }

    /// An error says why the key checks no tokens.
    fn public(mut members: Value) -> anyhow::Result<Self> {
        // Java writes a modulus with a leading zero, which RFC 7518 mentions and the library refuses.
        if let Some(modulus) = members["n"].as_str().and_then(|text| BASE64.decode(text.trim_end_matches('=')).ok()) {
            members["n"] = BASE64.encode(modulus.strip_prefix(&[0]).unwrap_or(&modulus)).into();
        }
        // Some services drop a coordinate's leading zeros. The library takes such a key, and then refuses all its tokens.
        if let Some((_, bytes)) = [("P-256", 32), ("P-384", 48)].into_iter().find(|(curve, _)| members["crv"] == *curve)
        {
            for name in ["x", "y"] {
                let given = BASE64.decode(members[name].as_str().unwrap_or_default().trim_end_matches('='))?;
                let number = &given[given.iter().take_while(|&&byte| byte == 0).count()..];
                ensure!((1..=bytes).contains(&number.len()), "its `{name}` does not fit its curve");
                members[name] = BASE64.encode([&vec![0; bytes - number.len()], number].concat()).into();
            }
        }
        let key = Jwk::deserialize(&members).context("its type is unknown, or it is malformed")?;
        let common = &key.common;
        let is_for_signatures = common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
        let may_verify = common.key_operations.as_ref().is_none_or(|all| all.contains(&KeyOperations::Verify));
        ensure!(is_for_signatures && may_verify, "its `use` or `key_ops` says that it is not for checking signatures");
        let decoding = DecodingKey::from_jwk(&key).context("its type is unknown, or it is malformed")?;
        let mut key = Self::new(common.key_id.clone(), decoding);
        if let Some(name) = members["alg"].as_str() {
            // RFC 9864's name for EdDSA on that curve.
            let only = if name == "Ed25519" { Some(Algorithm::EdDSA) } else { name.parse().ok() };
            key.validation.algorithms.retain(|&algorithm| Some(algorithm) == only);
            ensure!(!key.validation.algorithms.is_empty(), "its `alg` is no known signature with such a key");
        }
        Ok(key)
    }

    fn new(id: Option<String>, key: DecodingKey) -> Self {
        let mut validation = Validation::new_for_family(key.family());
        // Times go by the cluster's clock and not this machine's, and each issuer has its own rules for the audience.
        (validation.validate_exp, validation.validate_nbf, validation.validate_aud) = (false, false, false);
        validation.required_spec_claims.clear();
        Self { id, key, validation }
    }
}
