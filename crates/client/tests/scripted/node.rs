//! The node's end of a connection, which a test plays by hand.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use loom_client::{Client, Encoding, Settings};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};

/// Far from any test machine's own clock.
pub(crate) const CLUSTER_TIME: u64 = 1_000_000_000_000;
/// Only a failing test waits this long.
const GIVE_UP: Duration = Duration::from_secs(60);

pub(crate) struct Node {
    pub(crate) address: String,
    listener: TcpListener,
    pub(crate) tls: Option<Arc<rustls::ServerConfig>>,
}

pub(crate) struct Connection {
    pub(crate) authorization: Option<String>,
    incoming: mpsc::UnboundedReceiver<Value>,
    /// `None` makes the node fall silent, with the socket left open.
    outgoing: mpsc::UnboundedSender<Option<Value>>,
}

impl Node {
    pub(crate) async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Self { address: listener.local_addr().unwrap().to_string(), listener, tls: None }
    }

    /// A busy machine must not look like a silent node.
    pub(crate) fn settings(&self) -> Settings {
        Settings::new([&self.address]).encoding(Encoding::Json).silence(GIVE_UP).without_tls()
    }

    pub(crate) async fn with_client() -> (Self, Client, Connection) {
        let node = Self::new().await;
        let client = Client::start(node.settings()).unwrap();
        let connection = node.accept().await;
        (node, client, connection)
    }

    pub(crate) async fn accept(&self) -> Connection {
        let (stream, _) = tokio::time::timeout(GIVE_UP, self.listener.accept()).await.unwrap().unwrap();
        match self.tls.clone().map(tokio_rustls::TlsAcceptor::from) {
            Some(tls) => Connection::open(tls.accept(stream).await.unwrap()).await,
            None => Connection::open(stream).await,
        }
    }

    pub(crate) async fn refuse_token(&self) {
        let (stream, _) = tokio::time::timeout(GIVE_UP, self.listener.accept()).await.unwrap().unwrap();
        let refuse = |_: &Request, _| Err(Response::builder().status(401).body(()).unwrap().map(|()| None));
        assert!(tokio_tungstenite::accept_hdr_async(stream, refuse).await.is_err());
    }

    pub(crate) async fn fail_handshake(&self) {
        let (stream, _) = self.listener.accept().await.unwrap();
        assert!(tokio_rustls::TlsAcceptor::from(self.tls.clone().unwrap()).accept(stream).await.is_err());
    }
}

impl Connection {
    async fn open(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Self {
        let mut authorization = None;
        let agree = |request: &Request, mut response: Response| {
            authorization = request.headers().get("authorization").map(|value| value.to_str().unwrap().to_owned());
            response.headers_mut().insert("sec-websocket-protocol", "loom.json".parse().unwrap());
            Ok(response)
        };
        let mut socket = tokio_tungstenite::accept_hdr_async(stream, agree).await.unwrap();
        let (received, incoming) = mpsc::unbounded_channel();
        let (outgoing, mut to_send) = mpsc::unbounded_channel::<Option<Value>>();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    Some(Ok(frame)) = socket.next() => if let Message::Text(text) = frame {
                        let messages: Vec<Value> = serde_json::from_str(&text).unwrap();
                        for message in messages.into_iter().filter(|message| message["op"] != "ping" && message["op"] != "guide") {
                            drop(received.send(message));
                        }
                    },
                    message = to_send.recv() => match message {
                        Some(Some(message)) => drop(socket.send(Message::text(message.to_string())).await),
                        Some(None) => std::future::pending().await,
                        None => return,
                    },
                }
            }
        });
        let connection = Self { authorization, incoming, outgoing };
        connection.send(json!({"op": "hello", "node": "n", "time": CLUSTER_TIME}));
        connection
    }

    pub(crate) async fn receive(&mut self) -> Value {
        tokio::time::timeout(GIVE_UP, self.incoming.recv()).await.expect("the client sends something").unwrap()
    }

    pub(crate) fn send(&self, message: Value) {
        self.outgoing.send(Some(message)).unwrap();
    }

    pub(crate) fn fall_silent(&self) {
        self.outgoing.send(None).unwrap();
    }

    /// Answers a call with these fields.
    pub(crate) fn reply(&self, call: &Value, mut fields: Value) {
        let head = json!({"op": "reply", "client": call["client"], "seq": call["seq"], "stamp": "0".repeat(32)});
        fields.as_object_mut().unwrap().extend(head.as_object().unwrap().clone());
        self.send(fields);
    }

    pub(crate) fn refuse_for_now(&self, call: &Value) {
        self.reply(call, json!({"error": {"code": "unavailable", "message": "", "retry": true}}));
    }

    pub(crate) fn emit(&self, numbers: impl IntoIterator<Item = u64>) {
        let output = |n| json!({"op": "output", "context": "/", "n": n, "stamp": "0".repeat(32), "data": n});
        self.send(numbers.into_iter().map(output).collect());
    }
}
