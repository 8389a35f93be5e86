//! Raw WebSockets and HTTP.

use std::collections::{BTreeMap, VecDeque};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

/// Only a failing test waits this long.
const GIVE_UP: Duration = Duration::from_secs(60);

pub(crate) struct Socket {
    pub(crate) raw: WebSocket<TcpStream>,
    pub(crate) hello: Value,
    unread: VecDeque<Value>,
}

impl Socket {
    pub(crate) fn open(address: &str) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(GIVE_UP)).unwrap();
        stream.set_nodelay(true).unwrap();
        let request = ClientRequestBuilder::new(format!("ws://{address}/v1/ws").parse().unwrap());
        let (raw, _) = tungstenite::client(request.with_sub_protocol("loom.json"), stream).unwrap();
        let mut socket = Self { raw, hello: Value::Null, unread: VecDeque::new() };
        socket.hello = socket.receive();
        socket
    }

    pub(crate) fn send(&mut self, message: &Value) {
        self.raw.send(Message::text(message.to_string())).unwrap();
    }

    pub(crate) fn receive(&mut self) -> Value {
        while self.unread.is_empty() {
            match self.raw.read().expect("the node sends something") {
                Message::Text(text) => match serde_json::from_str(&text).unwrap() {
                    Value::Array(messages) => self.unread.extend(messages),
                    message => self.unread.push_back(message),
                },
                other => assert!(other.is_ping(), "{other:?}"),
            }
            // A node that is busy may send one at any time.
            for window in self.unread.iter().filter(|message| message["op"] == "window") {
                assert!(window["calls"].as_u64() >= Some(1), "{window}");
            }
            self.unread.retain(|message| message["op"] != "window");
        }
        self.unread.pop_front().unwrap()
    }

    /// Sends one message, and returns the next that comes, whatever it is.
    pub(crate) fn ask(&mut self, message: &Value) -> Value {
        self.send(message);
        self.receive()
    }

    /// The call's final reply.
    pub(crate) fn settle(&mut self, call: &Value) -> Value {
        self.settle_all(std::slice::from_ref(call)).remove(0)
    }

    /// Sends the calls in one frame, and those without an outcome again, until each has its final reply.
    pub(crate) fn settle_all(&mut self, calls: &[Value]) -> Vec<Value> {
        let id = |message: &Value| (message["client"].to_string(), message["seq"].as_u64());
        let mut finals = BTreeMap::new();
        eventually("final replies", || {
            let open: Vec<_> = calls.iter().filter(|call| !finals.contains_key(&id(call))).collect();
            self.send(&json!(open));
            let replies: Vec<_> = open.iter().map(|_| self.receive()).collect();
            replies.iter().for_each(|reply| assert_eq!(reply["op"], "reply", "{reply}"));
            let last_error = replies.iter().find(|reply| is_retryable(reply)).cloned();
            finals.extend(replies.into_iter().filter(|reply| !is_retryable(reply)).map(|reply| (id(&reply), reply)));
            last_error.map_or(Ok(()), Err)
        });
        calls.iter().map(|call| finals[&id(call)].clone()).collect()
    }
}

pub(crate) fn is_retryable(reply: &Value) -> bool {
    reply["error"]["retry"] == true
}

/// A reply without the fields that may differ between duplicates of its call.
pub(crate) fn outcome(reply: &Value) -> Value {
    assert!(reply["stamp"].is_string(), "{reply}");
    json!([reply["stamp"], reply["ok"], reply["rejected"]])
}

/// The message with some fields replaced.
pub(crate) fn with(message: &Value, changes: Value) -> Value {
    let mut message = message.clone();
    message.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    message
}

pub(crate) fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Result<T, Value>) -> T {
    let start = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(last) => assert!(start.elapsed() < GIVE_UP, "gave up waiting for {what}: {last}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) headers: ureq::http::HeaderMap,
    /// A string, if it is not JSON.
    pub(crate) body: Value,
}

/// A `POST` if there is a body, and otherwise a `GET`.
pub(crate) fn request(address: &str, target: &str, body: Option<&str>) -> Response {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(GIVE_UP));
    let (agent, url) = (config.build().new_agent(), format!("http://{address}{target}"));
    let response = body.map_or_else(|| agent.get(&url).call(), |body| agent.post(&url).send(body));
    let (head, mut body) = response.unwrap().into_parts();
    let text = body.read_to_string().unwrap();
    Response {
        status: head.status.as_u16(),
        headers: head.headers,
        body: serde_json::from_str(&text).unwrap_or(text.into()),
    }
}

/// Repeats the request while its answer is retryable.
pub(crate) fn settle_request(address: &str, target: &str, body: Option<&Value>) -> Response {
    eventually(target, || {
        let response = request(address, target, body.map(Value::to_string).as_deref());
        if matches!(response.status, 429 | 503) { Err(response.body) } else { Ok(response) }
    })
}
