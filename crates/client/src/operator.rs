//! The operator's calls, over HTTP. [`Operator::get`] and [`Operator::post`] reach those of `docs/operator-api.md`
//! that have no method here.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use loom_net::{Address, Order};
use loom_protocol::Path;
use loom_protocol::operator::{Placement, Status};
use loom_protocol::values::{Sender, read_json};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::transport::{ByteStream, Fault, Transport};
use crate::{Error, Settings};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// For a `GET`. A `POST` has no limit while its node lives, since a drain takes as long as it takes.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// For a `GET` that a node which is out of touch has answered already. All may be, in a cluster that is sick.
const SECOND_OPINION_TIMEOUT: Duration = Duration::from_secs(2);
/// A `POST` is given up when its node has answered no probe for so many times the allowed silence.
const SILENCES_BEFORE_GIVING_UP: u32 = 15;
const MAX_RESPONSE_BYTES: usize = 256 << 20;

/// Sends requests to the first node that can be reached and is in touch with its cluster, and stays with it. Cheap to clone.
///
/// ```
/// use loom_client::{Operator, Settings};
///
/// # async fn example() -> Result<(), loom_client::Error> {
/// let operator = Operator::new(Settings::new(["127.0.0.1:7700"]))?;
/// if operator.status().await?.tolerates >= 2 {
///     operator.drain("n3").await?;
/// }
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Operator {
    transport: Arc<Transport>,
    /// The position of the address that last answered.
    preferred: Arc<AtomicUsize>,
}

/// A move that has happened.
///
/// ```
/// # async fn example(operator: loom_client::Operator) -> Result<(), loom_client::Error> {
/// for moved in operator.moves().await? {
///     println!("{} went to {}, and paused for {} ms.", moved.context, moved.to, moved.pause_ms);
/// }
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, Deserialize)]
pub struct Move {
    /// What moved.
    pub context: Path,
    /// The node that it left.
    pub from: String,
    /// The node that it went to.
    pub to: String,
    /// When, in Unix ms.
    pub at: u64,
    /// How long its events waited.
    pub pause_ms: f64,
    /// The reason, such as `hot` or `operator`.
    pub why: String,
}

impl Operator {
    /// Opens no connection yet.
    pub fn new(settings: Settings) -> Result<Self, Error> {
        Ok(Self { transport: Transport::new(settings)?, preferred: Arc::default() })
    }

    /// Founds the cluster, to survive the loss of `tolerate` machines (by default, two).
    pub async fn init(&self, tolerate: Option<u8>) -> Result<(), Error> {
        let body = tolerate.map_or(json!({}), |tolerate| json!({"tolerate": tolerate}));
        self.post::<Value>("init", &body).await.map(drop)
    }

    /// The cluster's health and nodes.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("status", &[]).await
    }

    /// Where a context lives.
    pub async fn locate(&self, context: &Path) -> Result<Placement, Error> {
        self.get("where", &[("context", context.as_str())]).await
    }

    /// Moves a context to a node, and returns how long its events waited.
    pub async fn move_context(&self, context: &Path, node: &str) -> Result<Duration, Error> {
        let answer: Value = self.post("move", &json!({"context": context, "node": node})).await?;
        let pause = answer["pause_ms"].as_f64().and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok());
        pause.ok_or_else(|| Error::NoAnswer("`pause_ms` is missing".into()))
    }

    /// The whole cluster's recent moves, oldest first.
    pub async fn moves(&self) -> Result<Vec<Move>, Error> {
        #[derive(Deserialize)]
        struct Moves {
            moves: Vec<Move>,
        }
        self.get("moves", &[("all", "true")]).await.map(|Moves { moves }| moves)
    }

    /// Empties a node, and returns when it can be stopped without a client noticing.
    pub async fn drain(&self, node: &str) -> Result<(), Error> {
        self.post::<Value>("drain", &json!({"node": node})).await.map(drop)
    }

    /// Gets `/v1/ENDPOINT`. If a node fails meanwhile, asks the next.
    pub async fn get<T: DeserializeOwned>(&self, endpoint: &str, query: &[(&str, &str)]) -> Result<T, Error> {
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let separator = if query.is_empty() { "" } else { "?" };
        self.request(&format!("/v1/{endpoint}{separator}{query}"), None).await
    }

    /// Posts to `/v1/ENDPOINT`. Once a node may have had the request, it is not sent to another, unless the first
    /// says that it is out of touch. If that node falls silent, this fails with [`Error::NoAnswer`].
    pub async fn post<T: DeserializeOwned>(&self, endpoint: &str, body: &Value) -> Result<T, Error> {
        self.request(&format!("/v1/{endpoint}"), Some(body)).await
    }

    async fn request<T: DeserializeOwned>(&self, target: &str, body: Option<&Value>) -> Result<T, Error> {
        let addresses = &self.transport.addresses;
        let first = self.preferred.load(Ordering::Relaxed);
        let (mut faults, mut doubtful) = (Vec::new(), Vec::<(StatusCode, Bytes)>::new());
        let mut untried =
            VecDeque::from_iter((first..addresses.len()).chain(0..first).map(|index| (index, Order::AsBefore)));
        let mut asked = Vec::new();
        while let Some((index, order)) = untried.pop_front() {
            let address = &addresses[index];
            let has_answer = doubtful.iter().any(|(status, _)| status.is_success());
            let limit = if has_answer { SECOND_OPINION_TIMEOUT } else { READ_TIMEOUT };
            let dialled =
                self.transport.dial(address, order, DIAL_TIMEOUT, |stream, at| async move { Ok((stream, at)) }).await;
            if let Ok((_, at)) = &dialled {
                if asked.contains(&(index, *at)) {
                    continue;
                }
                asked.push((index, *at));
                // One name may stand for all nodes.
                if asked.iter().filter(|(other, _)| *other == index).count() < self.transport.breadth(address) {
                    untried.push_back((index, Order::InTurn));
                }
            }
            let answer = match dialled {
                Ok((stream, at)) if body.is_some() => {
                    let answer = tokio::select! {
                        answer = self.exchange(stream, address, target, body) => answer,
                        () = self.until_silent(address, at) => Err("the node has fallen silent".into()),
                    };
                    Ok(answer.map_err(|fault| Error::NoAnswer(format!("{address}: {fault}")))?)
                }
                Ok((stream, _)) => within(limit, self.exchange(stream, address, target, None)).await,
                Err(fault) => Err(fault),
            };
            match answer {
                Ok((status, said)) if (body.is_none() || !status.is_success()) && is_out_of_touch(&said) => {
                    doubtful.push((status, said));
                }
                Ok((status, body)) => {
                    self.preferred.store(index, Ordering::Relaxed);
                    return interpret(status, &body);
                }
                Err(fault) => faults.push(format!("{address}: {fault}")),
            }
        }
        // A node that knows of no cluster has the least to say.
        let best = doubtful
            .iter()
            .min_by_key(|(status, _)| (!status.is_success(), *status == StatusCode::PRECONDITION_FAILED));
        let (status, body) = best.ok_or_else(|| Error::Unreachable(faults.join("; ")))?;
        interpret(*status, body)
    }

    /// A machine that loses power closes no connection, so its node is probed on others. Any answer is a sign of life.
    async fn until_silent(&self, address: &Address, at: SocketAddr) {
        let silence = self.transport.settings.silence;
        let probe = || async {
            // The name's other addresses may lead to other nodes.
            let stream = self.transport.secure(loom_net::connect(at, DIAL_TIMEOUT).await?, address).await?;
            self.exchange(stream, address, "/livez", None).await
        };
        let answered = || async {
            sleep(silence).await;
            while within(DIAL_TIMEOUT + silence, probe()).await.is_err() {
                sleep(silence).await;
            }
        };
        while timeout(silence.saturating_mul(SILENCES_BEFORE_GIVING_UP), answered()).await.is_ok() {}
    }

    async fn exchange(
        &self,
        stream: Box<dyn ByteStream>,
        address: &Address,
        target: &str,
        body: Option<&Value>,
    ) -> Result<(StatusCode, Bytes), Fault> {
        let target = format!("{}{target}", address.prefix);
        let mut request = match body {
            Some(_) => Request::post(target).header("content-type", "application/json"),
            None => Request::get(target),
        };
        let token = self.transport.token().await?;
        if let Some(token) = &token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let body = Full::new(Bytes::from(body.map(Value::to_string).unwrap_or_default()));
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        // It ends by itself when the sender and the response are dropped.
        tokio::spawn(connection);
        let (head, body) =
            sender.send_request(request.header("host", &address.authority).body(body)?).await?.into_parts();
        if let Some((tokens, token)) = self.transport.tokens.as_ref().zip(token).filter(|_| head.status == 401) {
            tokens.handle_refusal(&token);
        }
        Ok((head.status, Limited::new(body, MAX_RESPONSE_BYTES).collect().await?.to_bytes()))
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    timeout(limit, work).await.map_err(|_| "timed out")?
}

fn is_out_of_touch(body: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Mark {
        out_of_touch: bool,
    }
    serde_json::from_slice(body).is_ok_and(|Mark { out_of_touch }| out_of_touch)
}

fn interpret<T: DeserializeOwned>(status: StatusCode, body: &[u8]) -> Result<T, Error> {
    if status.is_success() {
        // An answer may hold an application's values, which nest more deeply than `serde_json` allows by itself.
        return read_json(&String::from_utf8_lossy(body), Sender::Node)
            .map_err(|error| Error::NoAnswer(error.to_string()));
    }
    let answer: Value = serde_json::from_slice(body).unwrap_or_default();
    let field = |name: &str| answer["error"][name].as_str().map(str::to_owned);
    Err(Error::Operator {
        status: status.as_u16(),
        code: field("code").unwrap_or_else(|| format!("http_{}", status.as_u16())),
        message: field("message").unwrap_or_else(|| status.to_string()),
    })
}

#[test]
fn an_answer_may_hold_the_deepest_value() {
    let levels = usize::from(loom_protocol::VALUE_DEPTH);
    let body = format!(r#"{{"dead_letters":[{{"args":{}{}}}]}}"#, "[".repeat(levels), "]".repeat(levels));
    assert_eq!(interpret::<Value>(StatusCode::OK, body.as_bytes()).unwrap().to_string(), body);
}
