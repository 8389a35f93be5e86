//! The client port: HTTP, and the upgrade to a WebSocket. It runs on the acceptor, off the lanes' threads, so a storm of
//! handshakes delays no event.

mod arrivals;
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
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{HeaderMap, Method, StatusCode, Uri};
use hyper_util::rt::{TokioIo, TokioTimer};
use loom_keys::Grant;
use loom_protocol::{CallError, ErrorCode, Role};
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpStream;
use tokio::time::timeout;

pub(crate) use self::arrivals::serve;
use self::call::Names;
use self::handshakes::Handshakes;
use self::upgrade::Upgrade;
use crate::limits::{Account, BodyMemory, ByteMeter, Permit, cost};
use crate::node::{Node, check_agreed};
use crate::os::clock;
use crate::proxies::Origin;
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
    origin: Origin,
    hang_up: HangUp,
    /// Absent on an insecure node. A shared connection has that of its latest request's client.
    by_address: Mutex<Option<Permit>>,
    /// Absent on an insecure node.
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
        if let Some(address) = self.address_account() {
            address.pay(cost::HANDSHAKE).await;
        }
        let tls = self.node.tls();
        let tls = tls.as_ref().map(|tls| &tls.for_clients);
        let accept = |socket| stream::accept(socket, tls, self.meter.clone());
        let accepted = async {
            if tls.is_some() {
                self.handshakes.run(socket, self.origin, accept).await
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
            upgrade.finish(&self.node, permit, self.by_address.into_inner()).await;
        }
    }

    fn address_account(&self) -> Option<Arc<Account>> {
        self.by_address.lock().as_ref().map(Permit::share_account)
    }

    /// Has a shared connection count against the client of its new request. False if that has no room for it.
    fn pass_to(&self, client: IpAddr, head_bytes: usize) -> bool {
        let Some(meter) = &self.meter else { return true };
        let mut by_address = self.by_address.lock();
        *by_address = None;
        *by_address = self.node.connection_limits.permit_for_address(client);
        by_address.as_ref().is_some_and(|by_address| meter.pass_to(by_address, head_bytes).is_ok())
    }

    /// A proxy would blame the node for a closed connection, so the client gets an answer. It waits for that as for any other,
    /// or else it could have the proxy dial again and again. Meanwhile the connection is one of those that make way.
    async fn turn_away(&self, client: IpAddr) -> Response {
        arrivals::log_refusal(client);
        if let Some(meter) = &self.meter {
            meter.note_stranger();
        }
        self.node.connection_limits.account_of_address(client).pay(cost::HANDSHAKE).await;
        let why = "this address has too many connections at this node, or they take too much memory";
        let mut response = refusal(&CallError::new(ErrorCode::Overloaded, why));
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        response
    }

    /// Answers a request, and charges it to its sender, or else to its address.
    async fn serve_request(&self, mut request: Request) -> Response {
        let is_first = !self.has_had_request.swap(true, Relaxed);
        let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
        let head_bytes = headers.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let (from, is_shared) =
            (self.node.config.proxies.client(self.origin, request.headers()), self.origin.is_shared);
        if is_shared && !self.pass_to(from, head_bytes) {
            return self.turn_away(from).await;
        }
        let sender = authenticate_patiently(&self.node, &request).await.and_then(|grant| {
            Ok(Sender { permit: self.node.connection_limits.permit_for_caller(&grant.caller)?, grant })
        });
        if let Ok(sender) = &sender {
            sender.permit.account().charge(clock::moment(), if is_first { cost::HANDSHAKE } else { cost::TOKEN });
            if is_first
                && !is_shared
                && let Some(address) = self.address_account()
            {
                address.refund(cost::HANDSHAKE);
            }
            if sender.grant.caller.role == Role::Player && self.node.config.proxies.includes(from) {
                warn_of_unnamed_player(from);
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
        let (mut head, body) = self.respond(request, from, sender.as_ref().map_err(Clone::clone)).await.into_parts();
        drop(serving);
        let may_stay = match &sender {
            Ok(sender) => self.may_stay_idle(sender),
            // Its next client is not to answer for buffers that a stranger has grown.
            Err(_) => !(is_shared && self.meter.as_ref().is_some_and(|meter| meter.has_grown())),
        };
        if !may_stay {
            head.headers.entry(header::CONNECTION).or_insert(HeaderValue::from_static("close"));
        }
        let Ok(mut body) = body.collect().await.map(|whole| whole.to_bytes());
        let bytes = (head_bytes + body.len()) as u64;
        match (sender, self.address_account()) {
            (Ok(sender), _) => {
                sender.permit.account().charge(clock::moment(), bytes);
                match &mut *self.upgrade.lock() {
                    Some(upgrade) => upgrade.sender = Some(sender),
                    None => body = Bytes::from_owner(Unsent { body, _kept: sender.permit }),
                }
            }
            // The proxy has dialled for this request, or loses the connection to it.
            (Err(_), Some(address)) if is_shared && (is_first || self.upgrade.lock().is_some()) => {
                address.pay(cost::HANDSHAKE + bytes).await;
            }
            // It has waited for its turn already, before the handshake.
            (Err(_), Some(address)) if is_first => address.charge(clock::moment(), bytes),
            (Err(_), Some(address)) => address.pay(cost::TOKEN + bytes).await,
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

    async fn respond(&self, request: Request, from: IpAddr, sender: Result<&Sender, CallError>) -> Response {
        let config = &self.node.config;
        if config.keys.is_none()
            && let Err(error) = sites::check(request.headers(), from, &config.allowed_sites)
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
            self.handshakes.note_health_check(self.origin);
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
                self.handshakes.note_health_check(self.origin);
                operator::answer(node, operator, endpoint, request).await
            }
            (Method::GET | Method::HEAD, path) => Ok(dashboard::file(path, &request)),
            _ => Ok(wrong_method()),
        }
    }
}

/// It is what shows that a proxy does not do as the settings say.
fn warn_of_unnamed_player(proxy: IpAddr) {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(
            %proxy,
            "a player came from one of --proxies without an address of its own. If that is a proxy, its players share one \
             address's limits and can forge addresses, until it sends what --proxy-protocol or --proxy-header says"
        );
    });
}

/// The first token of a key that its issuer has just added waits here, while the issuer's keys are fetched.
/// So does the first of a new issuer, and any token at a node that has yet to check its clock.
async fn authenticate_patiently(node: &Node, request: &Request) -> Result<Grant, CallError> {
    let began = Instant::now();
    loop {
        let limit = if node.checked_time().is_some() { KEYS_LIMIT } else { CLOCK_LIMIT };
        match authenticate(node, request.uri(), request.headers()) {
            Err(error) if error.code == ErrorCode::Unavailable && began.elapsed() < limit => {
                tokio::time::sleep(KEYS_LIMIT / 50).await;
            }
            outcome => return outcome,
        }
    }
}

/// Who sent a request.
fn authenticate(node: &Node, uri: &Uri, headers: &HeaderMap) -> Result<Grant, CallError> {
    let credentials = headers.get(header::AUTHORIZATION).and_then(|value| str::from_utf8(value.as_bytes()).ok());
    let bearer = credentials.and_then(|it| it.split_once(' ')).filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    let is_for_founding = matches!(uri.path(), "/v1/init" | "/v1/status");
    let time = if is_for_founding { node.founding_time() } else { node.checked_time() };
    match bearer.and_then(|(_, token)| node.grant(token.trim(), time)) {
        Some(Ok(grant)) if matches!(uri.path(), "/v1/call" | "/v1/ws") => check_agreed(&grant).map(|()| grant),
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
///
/// The sender chooses when its body comes, so its token is judged again then.
async fn read_body(
    node: &Node,
    sender: &Sender,
    request: Request,
    limit: usize,
) -> Result<(Vec<u8>, BodyMemory), CallError> {
    let (head, mut incoming) = request.into_parts();
    let meter = head.extensions.get::<Arc<ByteMeter>>();
    let read = async {
        let (mut body, mut length) = (Ok(Vec::new()), 0);
        let mut memory = sender.permit.body_memory();
        while length <= limit + MAX_DISCARDED_BYTES
            && let Some(frame) = incoming.frame().await
        {
            let data = match frame {
                Ok(frame) => frame.into_data().unwrap_or_default(),
                Err(error) => return is_malformed(&error).then(|| (Err(malformed_body()), 0)),
            };
            length += data.len();
            if let Some(meter) = meter {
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
    let read = timeout(BODY_LIMIT, read).await;
    let mut grant = sender.grant.clone();
    if !node.upholds(&mut grant) && authenticate(node, &head.uri, &head.headers)?.caller != sender.grant.caller {
        return Err(CallError::new(ErrorCode::Unavailable, "the token's issuer has changed during this request"));
    }
    match read {
        Ok(Some((body, length))) if length <= limit => body,
        Ok(Some(_)) => Err(CallError::new(ErrorCode::TooLarge, "the request's body is too large")),
        // A pause of this node or of the network does that to a good request.
        _ => Err(CallError::new(ErrorCode::Unavailable, "the request's body did not arrive whole")),
    }
}

/// Whether a body has broken the rules of its framing, and has not merely been cut short.
fn is_malformed(error: &hyper::Error) -> bool {
    use std::io::ErrorKind::{InvalidData, InvalidInput};
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<std::io::Error>());
    cause.is_some_and(|cause| matches!(cause.kind(), InvalidData | InvalidInput))
}

fn malformed_body() -> CallError {
    CallError::new(ErrorCode::BadRequest, "the request's chunks are malformed")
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
