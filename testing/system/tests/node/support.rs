//! Clusters of the `unruly` application, and plain blocking clients.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use loom_keys::{KeysArgs, TokenArgs};
use loom_local::{Access, LocalCluster, Options};
use loom_protocol::{Role, Timeouts};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::{Value, json};
use tempfile::TempDir;
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_unruly");
/// Only a broken node takes this long, however busy the machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);

pub(crate) trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

pub(crate) struct Fixture {
    pub(crate) cluster: LocalCluster,
    pub(crate) keys: Option<Keys>,
}

pub(crate) struct Keys {
    pub(crate) folder: TempDir,
    /// Trusts the cluster's authority, and has no certificate of its own.
    pub(crate) client: Arc<ClientConfig>,
}

impl Keys {
    pub(crate) fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        KeysArgs { keys: folder.path().into(), hosts: Vec::new(), renew: false }.make().unwrap();
        let client = Arc::new(trusting(folder.path()).with_no_client_auth());
        Self { folder, client }
    }

    pub(crate) fn token_for(&self, subject: &str, role: Role, valid_for: Duration) -> String {
        TokenArgs { keys: self.folder.path().into(), subject: subject.into(), role, valid_for }.make().unwrap()
    }

    pub(crate) fn token(&self, subject: &str, role: Role) -> String {
        self.token_for(subject, role, Duration::from_secs(3600))
    }
}

pub(crate) fn trusting(folder: &Path) -> rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(loom_keys::authority_certificate(folder)).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots)
}

impl Fixture {
    pub(crate) fn insecure(nodes: usize) -> Self {
        Self { cluster: LocalCluster::start(Options { nodes, ..Options::new(PROGRAM) }).unwrap(), keys: None }
    }

    pub(crate) fn secure(nodes: usize, flags: &[&str]) -> Self {
        Self::secure_with_cores(nodes, 1, flags)
    }

    pub(crate) fn secure_with_cores(nodes: usize, cores: usize, flags: &[&str]) -> Self {
        Self::secure_with(Options { nodes, cores, ..Options::new(PROGRAM) }, flags)
    }

    pub(crate) fn secure_with(options: Options, flags: &[&str]) -> Self {
        let keys = Keys::new();
        let authority = std::fs::read_to_string(loom_keys::authority_certificate(keys.folder.path())).unwrap();
        let access = Some(Access { authority, token: keys.token("admin", Role::Operator) });
        let flags = [flags, &["--keys", keys.folder.path().to_str().unwrap()]].concat();
        let flags = flags.into_iter().map(String::from).collect();
        let options = Options { flags, access, allow_faults: false, ..options };
        Self { cluster: LocalCluster::start(options).unwrap(), keys: Some(keys) }
    }

    pub(crate) fn keys(&self) -> &Keys {
        self.keys.as_ref().unwrap()
    }

    pub(crate) fn connect(&self, node: usize) -> Box<dyn Stream> {
        connect(&self.cluster.address(node), self.keys.as_ref().map(|keys| &keys.client))
    }

    /// A WebSocket, past its `hello`, with the token in the upgrade request. A refusal is its status.
    pub(crate) fn try_socket(&self, node: usize, token: Option<&str>) -> Result<Socket, u16> {
        self.try_socket_at(node, "", token)
    }

    /// The same, with a query after the path.
    pub(crate) fn try_socket_at(&self, node: usize, query: &str, token: Option<&str>) -> Result<Socket, u16> {
        let mut request = ClientRequestBuilder::new(format!("ws://node/v1/ws{query}").parse().unwrap())
            .with_sub_protocol("loom.json");
        if let Some(token) = token {
            request = request.with_header("Authorization", format!("Bearer {token}"));
        }
        let config = tungstenite::protocol::WebSocketConfig::default()
            .read_buffer_size(4096)
            .max_frame_size(None)
            .max_message_size(None);
        let raw = match tungstenite::client::client_with_config(request, self.connect(node), Some(config)) {
            Ok((raw, _)) => raw,
            Err(tungstenite::HandshakeError::Failure(tungstenite::Error::Http(refusal))) => {
                return Err(refusal.status().as_u16());
            }
            Err(_) => return Err(0),
        };
        let mut socket = Socket { raw, hello: Value::Null, unread: VecDeque::new(), client: "c".into(), seq: 0 };
        socket.hello = socket.next().unwrap();
        Ok(socket)
    }

    /// A WebSocket that may do anything, with a client name of its own.
    pub(crate) fn socket(&self, node: usize, client: &str) -> Socket {
        let token = self.keys.as_ref().map(|keys| keys.token("server", Role::Server));
        self.try_socket(node, token.as_deref()).unwrap().of(client)
    }

    pub(crate) fn player(&self, name: &str) -> Socket {
        self.try_socket(0, Some(&self.keys().token(name, Role::Player))).unwrap()
    }

    /// One request to the first node, such as `GET /healthz`.
    pub(crate) fn http(&self, request: &str, token: Option<&str>, body: &str) -> Response {
        let authorization = token.map_or(String::new(), |token| format!("Authorization: Bearer {token}\r\n"));
        let headers = format!("Host: node\r\nConnection: close\r\n{authorization}Content-Length: {}\r\n", body.len());
        let text = exchange(self.connect(0), format!("{request} HTTP/1.1\r\n{headers}\r\n{body}").as_bytes());
        let text = String::from_utf8(text).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap_or_else(|| panic!("{request} got {text:?}"));
        Response { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }

    pub(crate) fn metric(&self, name: &str) -> f64 {
        let (_, page) = self.cluster.operator().request(&self.cluster.address(0), "/metrics", None).unwrap();
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    pub(crate) fn log(&self, node: usize) -> String {
        String::from_utf8_lossy(&std::fs::read(self.cluster.log_file(node)).unwrap()).into_owned()
    }
}

pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) head: String,
    pub(crate) body: String,
}

impl Response {
    pub(crate) fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap_or_else(|_| panic!("not JSON: {}", self.body))
    }
}

pub(crate) fn connect(address: &str, tls: Option<&Arc<ClientConfig>>) -> Box<dyn Stream> {
    wrap(TcpStream::connect(address).unwrap(), tls)
}

pub(crate) fn wrap(socket: TcpStream, tls: Option<&Arc<ClientConfig>>) -> Box<dyn Stream> {
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    let Some(config) = tls else { return Box::new(socket) };
    Box::new(StreamOwned::new(ClientConnection::new(config.clone(), "localhost".try_into().unwrap()).unwrap(), socket))
}

/// Sends bytes, and returns all that comes back until the node closes the connection, which it must.
pub(crate) fn exchange(mut stream: Box<dyn Stream>, bytes: &[u8]) -> Vec<u8> {
    let _refused_early = stream.write_all(bytes).and_then(|()| stream.flush());
    let mut answer = Vec::new();
    if let Err(error) = stream.read_to_end(&mut answer) {
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the node kept the connection open");
    }
    answer
}

pub(crate) struct Socket {
    pub(crate) raw: WebSocket<Box<dyn Stream>>,
    pub(crate) hello: Value,
    unread: VecDeque<Value>,
    client: String,
    seq: u64,
}

impl Socket {
    /// Gives its calls this client's name.
    pub(crate) fn of(self, client: &str) -> Self {
        Self { client: client.into(), ..self }
    }

    pub(crate) fn send(&mut self, message: &Value) {
        self.raw.send(Message::text(message.to_string())).unwrap();
    }

    /// The next message, or `None` once the node has closed the connection.
    pub(crate) fn next(&mut self) -> Option<Value> {
        while self.unread.is_empty() {
            match self.raw.read() {
                Ok(Message::Text(text)) => match serde_json::from_str(&text).unwrap() {
                    Value::Array(messages) => self.unread.extend(messages),
                    message => return Some(message),
                },
                Err(tungstenite::Error::Io(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                    panic!("the node fell silent")
                }
                Ok(Message::Close(_)) | Err(_) => return None,
                Ok(_) => {}
            }
        }
        self.unread.pop_front()
    }

    /// The same, without the advice on windows that a slow node may give at any time.
    fn next_answer(&mut self) -> Option<Value> {
        std::iter::from_fn(|| self.next()).find(|message| message["op"] != "window")
    }

    /// The client's next call, not sent yet.
    pub(crate) fn prepare(&mut self, to: &str, event: &str, args: Value) -> Value {
        self.seq += 1;
        let (client, seq, at) = (&self.client, self.seq, &self.hello["time"]);
        json!({"op": "call", "client": client, "seq": seq, "at": at, "to": to, "event": event, "args": args})
    }

    /// Sends a message until its answer is not a retryable error. `None` if the connection ends first.
    pub(crate) fn settle(&mut self, message: &Value) -> Option<Value> {
        let mut answer = None;
        eventually("a final answer", || {
            answer = self.raw.send(Message::text(message.to_string())).ok().and_then(|()| self.next_answer());
            answer.as_ref().is_none_or(|answer| answer["error"]["retry"] != true)
        });
        answer
    }

    /// Sends the calls in one frame, and again those that a slowed node has turned away. Returns one final reply for each.
    pub(crate) fn settle_all(&mut self, mut calls: Vec<Value>) -> Vec<Value> {
        let (began, mut replies) = (Instant::now(), Vec::new());
        eventually("final answers", || {
            self.send(&calls.clone().into());
            let mut refusals = BTreeMap::new();
            for _ in 0..calls.len() {
                let reply = self.next_answer().expect("the connection stays open");
                let at = calls.iter().position(|call| call["seq"] == reply["seq"]).unwrap_or_else(|| panic!("{reply}"));
                if reply["error"]["retry"] == true {
                    refusals.insert(reply["seq"].as_u64(), (reply, began.elapsed()));
                } else {
                    calls.remove(at);
                    replies.push(reply);
                }
            }
            // The later ones may have been refused for its sake.
            if let Some((first, waited)) = refusals.values().next() {
                let is_for_slowness = code(first) == "overloaded" || *waited > Timeouts::STANDARD.leader_silence();
                assert!(is_for_slowness, "{first} came after {waited:?}");
            }
            calls.is_empty()
        });
        replies
    }

    /// The final reply to a new call to the root.
    pub(crate) fn call(&mut self, event: &str, args: Value) -> Value {
        let call = self.prepare("/", event, args);
        self.settle(&call).expect("the connection stays open")
    }

    /// Sends one more `count`, and returns the total.
    pub(crate) fn count(&mut self) -> i64 {
        let reply = self.call("count", json!({}));
        reply["ok"].as_i64().unwrap_or_else(|| panic!("{reply}"))
    }

    pub(crate) fn subscribe(&mut self, context: &str) -> Value {
        self.settle(&json!({"op": "subscribe", "context": context})).unwrap()
    }
}

pub(crate) fn code(message: &Value) -> &str {
    message["error"]["code"].as_str().or(message["rejected"]["code"].as_str()).unwrap_or("no error")
}

pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn garbage(seed: u64, bytes: usize) -> Vec<u8> {
    let mut random = loom_units::Random(seed);
    (0..bytes).map(|_| random.next_u64() as u8).collect()
}
