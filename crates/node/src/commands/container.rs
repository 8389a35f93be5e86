//! The `init` and `probe` commands, with which a container needs no program but the application.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use clap::builder::BoolishValueParser;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper_util::rt::TokioIo;
use loom_keys::{Tls, TokenArgs};
use loom_lane::ClusterId;
use loom_net::Resolver;
use loom_protocol::Role;
use rustls::ClientConfig;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::config::cluster_id;
use crate::transport::stream;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// For a question. A node gives `init` up after 25 s, and says why.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const INIT_LIMIT: Duration = Duration::from_secs(30);
/// A token is made for each request. This allows for a wrong clock.
const TOKEN_LIFE: Duration = Duration::from_secs(3600);

/// How to reach one node.
#[derive(Clone, Debug, clap::Args)]
struct Target {
    /// The node's client port.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700")]
    address: String,
    /// A folder with the cluster's `ca.pem`.
    #[arg(long, env = "LOOM_KEYS", value_name = "DIR")]
    keys: Option<PathBuf>,
    /// The node is insecure.
    #[arg(long, env = "LOOM_INSECURE", value_parser = BoolishValueParser::new())]
    insecure: bool,
}

/// Founds a cluster once its first nodes have met, and waits until it is ready. A founded one is left as it is.
#[derive(Clone, clap::Args)]
#[command(mut_args = crate::args::unless_blank)]
pub struct InitArgs {
    #[command(flatten)]
    target: Target,
    /// How many nodes to wait for.
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// How many machines may be lost at once: 2 needs five machines, 1 needs three, 0 needs one.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=2))]
    tolerate: u8,
    /// An operator's token [default: one made with `token.secret` in --keys]
    #[arg(long, env = "LOOM_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// How long to keep trying, in seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
    /// Writes the cluster's id into `cluster.id` in --keys, for nodes that share that folder.
    #[arg(long, requires = "keys")]
    save_id: bool,
}

/// Asks a node for one of its health checks, and fails unless that passes.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_args = crate::args::unless_blank)]
pub struct ProbeArgs {
    /// Which check.
    #[arg(default_value = "readyz", value_parser = ["livez", "healthz", "caughtupz", "readyz"])]
    check: String,
    #[command(flatten)]
    target: Target,
}

impl InitArgs {
    /// Runs the command.
    pub fn run(&self) -> anyhow::Result<()> {
        let port = ClientPort::of(&self.target)?;
        let mut obstacle = String::new();
        let attempts = async {
            loop {
                let error = match self.attempt(&port, self.token()?.as_deref()).await {
                    Ok(cluster) => return Ok(cluster),
                    Err(error) => format!("{error:#}"),
                };
                if error != obstacle {
                    eprintln!("waiting: {error}");
                    obstacle = error;
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let outcome = block_on(async { timeout(Duration::from_secs(self.wait.into()), attempts).await })?;
        let cluster = outcome.unwrap_or_else(|_| Err(anyhow!("gave up after {} s: {obstacle}", self.wait)))?;
        println!("The cluster is ready.");
        if let Some(keys) = &self.target.keys {
            if self.save_id {
                let file = keys.join(cluster_id::FILE);
                cluster_id::write(&file, cluster).with_context(|| format!("can't write {}", file.display()))?;
            } else {
                println!(
                    "Its id is {cluster}. Give that to every node, as --cluster or as `cluster.id` among its keys."
                );
            }
        }
        Ok(())
    }

    fn token(&self) -> anyhow::Result<Option<String>> {
        match (&self.token, &self.target.keys) {
            (Some(token), _) => Ok(Some(token.trim().to_owned())),
            (None, None) => Ok(None),
            (None, Some(keys)) => {
                let args = TokenArgs {
                    keys: keys.clone(),
                    subject: "init".into(),
                    role: Role::Operator,
                    valid_for: TOKEN_LIFE,
                };
                args.make().map(Some).context("without token.secret, give an operator's token as LOOM_TOKEN")
            }
        }
    }

    /// Takes the next step, and returns the cluster's id once that is ready. Nodes refuse a second founding, so any number of
    /// these may run at any time.
    async fn attempt(&self, port: &ClientPort, token: Option<&str>) -> anyhow::Result<ClusterId> {
        let status: Value = serde_json::from_str(&port.request("/v1/status", token, None).await?)?;
        if status["founded"] == true {
            return id_if_ready(&status);
        }
        let met = status["nodes"].as_array().into_iter().flatten().filter(|node| node["state"] == "up").count();
        ensure!(met >= self.nodes, "{met} of {} nodes have met", self.nodes);
        let answer = port.request("/v1/init", token, Some(json!({"tolerate": self.tolerate}))).await?;
        println!("The cluster was founded, with {met} nodes.");
        id_if_ready(&serde_json::from_str(&answer)?)
    }
}

/// From a node's `status`, or its answer to `init`.
fn id_if_ready(answer: &Value) -> anyhow::Result<ClusterId> {
    let advice = answer["advice"][0].as_str().map(|advice| format!(". {advice}")).unwrap_or_default();
    ensure!(answer["ready"] == true && answer["restoring"] != true, "the cluster is founded, but not ready{advice}");
    answer["cluster"].as_str().unwrap_or_default().parse().map_err(anyhow::Error::msg)
}

impl ProbeArgs {
    /// Runs the command.
    pub fn run(&self) -> anyhow::Result<()> {
        let port = ClientPort::of(&self.target)?;
        print!("{}", block_on(port.request(&format!("/{}", self.check), None, None))??);
        Ok(())
    }
}

struct ClientPort {
    address: String,
    tls: Option<Arc<ClientConfig>>,
    resolver: Resolver,
}

impl ClientPort {
    fn of(target: &Target) -> anyhow::Result<Self> {
        let tls = match (&target.keys, target.insecure) {
            (Some(folder), false) => Some(Tls::to_client_port(folder)?),
            (None, true) => None,
            _ => bail!("pass either --keys DIR or --insecure, as for the node"),
        };
        Ok(Self { address: target.address.clone(), tls, resolver: Resolver::new(ANSWER_LIMIT) })
    }

    /// A `GET` without a body, or a `POST` with one. Anything but a 200 is an error.
    async fn request(&self, path: &str, token: Option<&str>, body: Option<Value>) -> anyhow::Result<String> {
        let (mut request, limit) =
            if body.is_some() { (Request::post(path), INIT_LIMIT) } else { (Request::get(path), ANSWER_LIMIT) };
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let body = Full::new(Bytes::from(body.map(|body| body.to_string()).unwrap_or_default()));
        let request = request.header("host", &self.address).body(body)?;
        let secure = |socket| async { timeout(ANSWER_LIMIT, stream::connect(socket, self.tls.as_ref())).await? };
        let exchange = async {
            let stream = self.resolver.dial(&self.address, ANSWER_LIMIT, secure).await?;
            let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
            // It ends by itself when the sender and the response are dropped.
            tokio::spawn(connection);
            let (head, body) = sender.send_request(request).await?.into_parts();
            let text = String::from_utf8(body.collect().await?.to_bytes().into())?;
            ensure!(head.status == 200, "{}: {}", head.status, text.trim());
            Ok(text)
        };
        let answer = timeout(limit, exchange).await.unwrap_or_else(|_| Err(anyhow!("no answer came")));
        answer.with_context(|| format!("{}{path}", self.address))
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(work))
}
