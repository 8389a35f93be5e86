//! Blocking operator calls, to any node of any cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loom_protocol::operator::{Placement, Status};
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// What it takes to talk to secure nodes.
///
/// ```no_run
/// use loom_local::{Access, Operator};
///
/// let access = Access { authority: std::fs::read_to_string("keys/ca.pem")?, token: std::env::var("LOOM_TOKEN")? };
/// let operator = Operator::new(Some(&access))?;
/// # anyhow::Ok(())
/// ```
#[derive(Clone)]
pub struct Access {
    /// The cluster's certificate authority, in PEM.
    pub authority: String,
    /// A token with the operator's role.
    pub token: String,
}

impl std::fmt::Debug for Access {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Access").finish_non_exhaustive()
    }
}

/// Makes HTTP calls to nodes. Cheap to clone.
///
/// ```no_run
/// use serde_json::json;
///
/// let operator = loom_local::Operator::new(None)?;
/// let reply = operator.post("127.0.0.1:7700", "/v1/call", &json!({"to": "/", "event": "visit", "args": {}}))?;
/// println!("{}", reply["ok"]);
/// # anyhow::Ok(())
/// ```
#[derive(Clone)]
pub struct Operator {
    agent: ureq::Agent,
    scheme: &'static str,
    authorization: Option<String>,
    timeout: Duration,
}

impl Operator {
    /// For secure nodes with `access`, and insecure ones without.
    pub fn new(access: Option<&Access>) -> Result<Self> {
        // A kept connection would outlive the node's process, and fail the first call after a restart.
        let mut config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(0);
        if let Some(access) = access {
            let authority =
                Certificate::from_pem(access.authority.as_bytes()).context("reading the certificate authority")?;
            let tls = TlsConfig::builder()
                .root_certs(RootCerts::new_with_certs(&[authority]))
                .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
            config = config.tls_config(tls.build());
        }
        Ok(Self {
            agent: config.build().into(),
            scheme: if access.is_some() { "https" } else { "http" },
            authorization: access.map(|access| format!("Bearer {}", access.token)),
            timeout: Duration::from_secs(60),
        })
    }

    /// The same, but giving up on each call after `timeout` rather than a minute.
    pub fn within(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A `GET` without a body or a `POST` with one, such as of `/v1/status`. Returns the HTTP status and the body.
    pub fn request(&self, address: &str, path: &str, body: Option<&Value>) -> Result<(u16, String)> {
        let mut request = ureq::http::Request::builder()
            .method(if body.is_some() { "POST" } else { "GET" })
            .uri(format!("{}://{address}{path}", self.scheme))
            .header("content-type", "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header("authorization", authorization);
        }
        let request = request.body(body.map(Value::to_string).unwrap_or_default())?;
        let request = self.agent.configure_request(request).timeout_global(Some(self.timeout)).build();
        let mut response = self.agent.run(request).with_context(|| format!("asking {address} for {path}"))?;
        Ok((response.status().as_u16(), response.body_mut().read_to_string()?))
    }

    /// A `GET` that must succeed.
    pub fn get<T: DeserializeOwned>(&self, address: &str, path: &str) -> Result<T> {
        self.expect_success(address, path, None)
    }

    /// A `POST` that must succeed.
    pub fn post(&self, address: &str, path: &str, body: &Value) -> Result<Value> {
        self.expect_success(address, path, Some(body))
    }

    /// The cluster as one node sees it.
    pub fn status(&self, address: &str) -> Result<Status> {
        self.get(address, "/v1/status")
    }

    /// Where a context is.
    pub fn locate(&self, address: &str, context: &str) -> Result<Placement> {
        self.get(address, &format!("/v1/where?context={context}"))
    }

    fn expect_success<T: DeserializeOwned>(&self, address: &str, path: &str, body: Option<&Value>) -> Result<T> {
        let (status, text) = self.request(address, path, body)?;
        ensure!((200..300).contains(&status), "{address} answered {path} with {status}: {text}");
        let text = if text.is_empty() { "null" } else { &text };
        serde_json::from_str(text).with_context(|| format!("{address} answered {path} with {text}"))
    }
}
