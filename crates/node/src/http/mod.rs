//! The client port: HTTP, and the upgrade to a WebSocket. It runs on the acceptor, off the lanes' threads, so a storm of
//! handshakes delays no event.

mod call;
mod dashboard;
mod event_metrics;
mod handshakes;
mod metrics;
mod operator;
mod probes;
mod sites;
mod status;
mod upgrade;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use loom_keys::Grant;
use loom_protocol::{CallError, ErrorCode, Role};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use self::call::Names;
use self::handshakes::Handshakes;
use self::upgrade::Upgrade;
use crate::limits::{BodyMemory, ByteMeter, Permit, cost};
use crate::logging::Throttle;
use crate::node::{Node, check_agreed};
use crate::os::clock;
use crate::transport::hang_up::HangUp;
use crate::transport::stream;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// How long a connection may take over a request's head, counted from the last response. Longer than common clients
/// keep an idle connection, so that they are the ones to close it.
const HEAD_LIMIT: Duration = Duration::from_secs(100);
const BODY_LIMIT: Duration = Duration::from_secs(30);
/// How long a request waits for the keys of its token's issuer.
const KEYS_LIMIT: Duration = Duration::from_secs(2);
/// How long it waits for a node that has just started to check its clock, which that gives up after 2 s.
const CLOCK_LIMIT: Duration = Duration::from_secs(4);
const MAX_HEAD_BYTES: usize = 64 << 10;
/// How much of a body that is too large is read and thrown away, so that its sender gets to read the refusal.
const MAX_DISCARDED_BYTES: usize = 64 << 20;
const JSON: &str = "application/json";

type Request = hyper::Request<Incoming>;
type Response = hyper::Response<Full<Bytes>>;

/// One connection to the client port.
struct Visit {
    node: Arc<Node>,
    names: Arc<Names>,
    handshakes: Arc<Handshakes>,
    from: IpAddr,
    hang_up: HangUp,
    /// Absent on an insecure node.
    by_address: Option<Permit>,
    /// Likewise.
    meter: Option<Arc<ByteMeter>>,
    has_had_request: AtomicBool,
    /// Set once a request was granted an upgrade.
    upgrade: Mutex<Option<Upgrade>>,
    /// What its buffers keep between requests, which counts against the latest sender.
    idle_memory: Mutex<Option<BodyMemory>>,
}

/// The sender of a request that has a valid token, and is within its subject's limits.
struct Sender {
    grant: Grant,
    permit: Permit,
}

/// The body of a response, which keeps a part of its caller's limits until it is sent. So one that reads none can't pile them up.
struct Unsent<T> {
    body: Bytes,
    _kept: T,
}

impl<T> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

/// Serves the client port.
pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    static REFUSALS: Throttle = Throttle::new();
    let names = Arc::new(Names::default());
    let handshakes = Arc::new(Handshakes::new());
    loop {
        let (socket, from) = stream::next_connection(&listener).await;
        while node.connection_limits.is_making_way() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if let Some((permit, by_address)) = permits(&node, from) {
            let (has_had_request, upgrade, idle_memory) = Default::default();
            let meter = by_address.as_ref().map(|by_address| Arc::new(node.connection_limits.meter(by_address)));
            let visit = Visit {
                node: node.clone(),
                names: names.clone(),
                handshakes: handshakes.clone(),
                from,
                hang_up: HangUp::of(&socket),
                by_address,
                meter,
                has_had_request,
                upgrade,
                idle_memory,
            };
            tokio::spawn(visit.serve_until_evicted(socket, permit));
        } else if let Some(skipped) = REFUSALS.pass() {
            tracing::warn!(%from, skipped, "refused a client: over the open-file limit, or --address-connections");
        }
    }
}

fn permits(node: &Node, from: IpAddr) -> Option<(Permit, Option<Permit>)> {
    let by_address =
        if node.config.keys.is_some() { Some(node.connection_limits.permit_for_address(from)?) } else { None };
    Some((node.connection_limits.permit_for_connection()?, by_address))
}

impl Visit {
    async fn serve_until_evicted(self, socket: TcpStream, permit: Permit) {
        let meter = self.meter.clone();
        let eviction = async {
            match meter {
                Some(meter) => meter.eviction().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = self.serve(socket, permit) => {}
            () = eviction => {}
        }
    }

    async fn serve(self, socket: TcpStream, permit: Permit) {
        if let Some(by_address) = &self.by_address {
            by_address.account().pay(cost::HANDSHAKE).await;
        }
        let tls = self.node.tls();
        let tls = tls.as_ref().map(|tls| &tls.for_clients);
        let accept = |socket| stream::accept(socket, tls, self.meter.clone());
        let accepted = async {
            if tls.is_some() {
                self.handshakes.run(socket, self.from, accept).await
            } else {
                Some(accept(socket).await)
            }
        };
        let Ok(Some(Ok(stream))) = timeout(HANDSHAKE_LIMIT, accepted).await else {
            return;
        };
        let service = service_fn(|request| async { Ok::<_, Infallible>(self.serve_request(request).await) });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_LIMIT)
            .max_buf_size(MAX_HEAD_BYTES)
            .auto_date_header(false)
            // A call goes on when its sender hangs up, so its request must too, or it would leave its sender's limits.
            .half_close(true)
            .serve_connection(TokioIo::new(stream), service);
        let _client_misbehaved = connection.with_upgrades().await;
        if let Some(upgrade) = self.upgrade.into_inner() {
            upgrade.finish(&self.node, permit, self.by_address).await;
        }
    }

    /// Answers a request, and charges it to its sender, or else to its address.
    async fn serve_request(&self, mut request: Request) -> Response {
        let is_first = !self.has_had_request.swap(true, Relaxed);
        let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let head_bytes = headers.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let sender = authenticate_patiently(&self.node, &request).await.and_then(|grant| {
            Ok(Sender { permit: self.node.connection_limits.permit_for_caller(&grant.caller)?, grant })
        });
        if let Ok(sender) = &sender {
            sender.permit.account().charge(clock::moment(), if is_first { cost::HANDSHAKE } else { cost::TOKEN });
            if is_first && let Some(by_address) = &self.by_address {
                by_address.account().refund(cost::HANDSHAKE);
            }
        }

        let mut serving = None;
        if let Some(meter) = &self.meter {
            match &sender {
                Ok(sender) => serving = Some(meter.begin_serving(&sender.permit, head_bytes)),
                Err(_) => meter.note_stranger(),
            }
            request.extensions_mut().insert(meter.clone());
        }
        let (mut head, body) = self.respond(request, sender.as_ref().map_err(Clone::clone)).await.into_parts();
        drop(serving);
        if sender.as_ref().is_ok_and(|sender| !self.may_stay_idle(sender)) {
            head.headers.entry(header::CONNECTION).or_insert(HeaderValue::from_static("close"));
        }
        let Ok(mut body) = body.collect().await.map(|whole| whole.to_bytes());
        let bytes = (head_bytes + body.len()) as u64;
        match (sender, &self.by_address) {
            (Ok(sender), _) => {
                sender.permit.account().charge(clock::moment(), bytes);
                match &mut *self.upgrade.lock() {
                    Some(upgrade) => upgrade.sender = Some(sender),
                    None => body = Bytes::from_owner(Unsent { body, _kept: sender.permit }),
                }
            }
            // It has waited for its turn already, before the handshake.
            (Err(_), Some(by_address)) if is_first => by_address.account().charge(clock::moment(), bytes),
            (Err(_), Some(by_address)) => by_address.account().pay(cost::TOKEN + bytes).await,
            (Err(_), None) => {}
        }
        Response::from_parts(head, Full::new(body))
    }

    fn may_stay_idle(&self, sender: &Sender) -> bool {
        let bytes = self.meter.as_ref().map_or(0, |meter| meter.idle_bytes(MAX_HEAD_BYTES));
        let mut idle_memory = self.idle_memory.lock();
        *idle_memory = None;
        *idle_memory = sender.permit.reserve_idle(bytes);
        idle_memory.is_some()
    }

    async fn respond(&self, request: Request, sender: Result<&Sender, CallError>) -> Response {
        let config = &self.node.config;
        if config.keys.is_none()
            && let Err(error) = sites::check(request.headers(), self.from, &config.allowed_sites)
        {
            return refusal(&error);
        }
        let is_cross_origin = request.headers().contains_key(header::ORIGIN);
        let mut response = self.route(request, sender).await.unwrap_or_else(|error| refusal(&error));
        let (status, headers) = (response.status(), response.headers_mut());
        let now = SystemTime::UNIX_EPOCH + Duration::from_millis(self.node.cluster_time());
        headers.extend(httpdate::fmt_http_date(now).try_into().map(|date: HeaderValue| (header::DATE, date)));
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // Any page may call a secure node, as the dashboard of another does. Tokens are not cookies, so it gains no rights.
        if is_cross_origin {
            let allowances = [
                (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
                (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
                (header::ACCESS_CONTROL_EXPOSE_HEADERS, "date"),
                (header::ACCESS_CONTROL_MAX_AGE, "7200"),
            ];
            headers.extend(allowances.map(|(name, value)| (name, HeaderValue::from_static(value))));
        }
        response
    }

    async fn route(&self, request: Request, sender: Result<&Sender, CallError>) -> Result<Response, CallError> {
        let (node, uri) = (&self.node, request.uri().clone());
        let check = |verdict| {
            self.handshakes.note_health_check(self.from);
            Ok(probes::answer(verdict))
        };
        match (request.method().clone(), uri.path()) {
            (Method::POST, "/v1/call") => call::answer(node, &self.names, sender?, self.hang_up, request).await,
            (Method::GET, "/v1/ws") => {
                // Browsers can't set headers on a WebSocket, and send `auth` instead.
                if request.headers().contains_key(header::AUTHORIZATION) {
                    sender?;
                }
                let (response, upgrade) = Upgrade::begin(node, request)?;
                *self.upgrade.lock() = Some(upgrade);
                Ok(response)
            }
            (Method::GET, "/v1/schema") => {
                sender?;
                Ok(respond(200, JSON, node.application.schema()))
            }
            (Method::GET | Method::HEAD, "/healthz") => check(probes::serving(node)),
            (Method::GET | Method::HEAD, "/livez") => {
                check(probes::alive(node)).map(|it| probes::confirm_cluster(node, &request, it))
            }
            (Method::GET | Method::HEAD, "/caughtupz") => check(probes::caught_up(node)),
            (Method::GET | Method::HEAD, "/readyz") => check(probes::ready(node)),
            (Method::GET, "/metrics") => {
                require_operator(sender?)?;
                Ok(respond(200, metrics::CONTENT_TYPE, metrics::render(node)))
            }
            (Method::OPTIONS, _) => Ok(respond(204, JSON, "")),
            (
                _,
                "/v1/call" | "/v1/ws" | "/v1/schema" | "/healthz" | "/livez" | "/caughtupz" | "/readyz" | "/metrics",
            ) => Ok(wrong_method()),
            (Method::GET | Method::POST, path) if let Some(endpoint) = path.strip_prefix("/v1/") => {
                let operator = require_operator(sender?)?;
                // `loom status` must work in a flood too.
                self.handshakes.note_health_check(self.from);
                operator::answer(node, operator, endpoint, request).await
            }
            (Method::GET | Method::HEAD, path) => Ok(dashboard::file(path, &request)),
            _ => Ok(wrong_method()),
        }
    }
}

/// The first token of a key that its issuer has just added waits here, while the issuer's keys are fetched.
/// So does the first of a new issuer, and any token at a node that has yet to check its clock.
async fn authenticate_patiently(node: &Node, request: &Request) -> Result<Grant, CallError> {
    let began = Instant::now();
    loop {
        let limit = if node.checked_time().is_some() { KEYS_LIMIT } else { CLOCK_LIMIT };
        match authenticate(node, request) {
            Err(error) if error.code == ErrorCode::Unavailable && began.elapsed() < limit => {
                tokio::time::sleep(KEYS_LIMIT / 50).await;
            }
            outcome => return outcome,
        }
    }
}

/// Who sent a request.
fn authenticate(node: &Node, request: &Request) -> Result<Grant, CallError> {
    let credentials =
        request.headers().get(header::AUTHORIZATION).and_then(|value| str::from_utf8(value.as_bytes()).ok());
    let bearer = credentials.and_then(|it| it.split_once(' ')).filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    let is_for_founding = matches!(request.uri().path(), "/v1/init" | "/v1/status");
    let time = if is_for_founding { node.founding_time() } else { node.checked_time() };
    match bearer.and_then(|(_, token)| node.grant(token.trim(), time)) {
        Some(Ok(grant)) if matches!(request.uri().path(), "/v1/call" | "/v1/ws") => {
            check_agreed(&grant).map(|()| grant)
        }
        Some(grant) => grant,
        None if node.config.keys.is_none() => Ok(Grant::of_insecure_node()),
        None => Err(CallError::new(ErrorCode::Unauthorized, "send a token, as `Authorization: Bearer TOKEN`")),
    }
}

fn require_operator(sender: &Sender) -> Result<&Sender, CallError> {
    match sender.grant.caller.role {
        Role::Operator => Ok(sender),
        _ => Err(CallError::new(ErrorCode::Forbidden, "this needs a token with the operator role")),
    }
}

/// The body comes with what it counts for, which is to be kept until the request has its answer.
async fn read_body(sender: &Sender, request: Request, limit: usize) -> Result<(Vec<u8>, BodyMemory), CallError> {
    let meter = request.extensions().get::<Arc<ByteMeter>>().cloned();
    let read = async {
        let (mut incoming, mut body, mut length) = (request.into_body(), Ok(Vec::new()), 0);
        let mut memory = sender.permit.body_memory();
        while length <= limit + MAX_DISCARDED_BYTES
            && let Some(frame) = incoming.frame().await
        {
            let data = frame.ok()?.into_data().unwrap_or_default();
            length += data.len();
            if let Some(meter) = &meter {
                meter.note_body(data.len());
            }
            sender.permit.account().pay(cost::FRAME + data.len() as u64).await;
            if let Ok(kept) = &mut body
                && length <= limit
            {
                kept.extend_from_slice(&data);
                if let Err(error) = memory.set(length) {
                    body = Err(error);
                    memory = sender.permit.body_memory();
                }
            }
        }
        Some((body.map(|body| (body, memory)), length))
    };
    match timeout(BODY_LIMIT, read).await {
        Ok(Some((body, length))) if length <= limit => body,
        Ok(Some(_)) => Err(CallError::new(ErrorCode::TooLarge, "the request's body is too large")),
        // A pause of this node or of the network does that to a good request.
        _ => Err(CallError::new(ErrorCode::Unavailable, "the request's body did not arrive whole")),
    }
}

fn respond(status: u16, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// An error that is not tied to an event.
fn refusal(error: &CallError) -> Response {
    let mut fields = json!({"code": error.code, "message": error.message, "retry": error.code.is_retryable()});
    if let Some(after_ms) = error.after_ms {
        fields["after_ms"] = after_ms.into();
    }
    respond(error.code.http_status(), JSON, json!({"op": "error", "error": fields}).to_string())
}

fn wrong_method() -> Response {
    let mut response = refusal(&CallError::new(ErrorCode::BadRequest, "this path does not take this method"));
    *response.status_mut() = StatusCode::METHOD_NOT_ALLOWED;
    response
}
