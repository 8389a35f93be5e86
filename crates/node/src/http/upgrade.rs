//! `GET /v1/ws`: agrees on a WebSocket, and hands the bare connection to a lane.

use hyper::header::{self, HeaderValue};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use loom_protocol::{CallError, Encoding, ErrorCode};
use tungstenite::handshake::server::create_response_with_body;

use super::{Request, Response, Sender};
use crate::inbox::{Input, NewWebSocket};
use crate::limits::Permit;
use crate::node::Node;
use crate::transport::stream::{self, Stream};

pub(super) struct Upgrade {
    pending: OnUpgrade,
    encoding: Encoding,
    /// The lane that the client has asked for.
    lane: Option<u8>,
    /// Absent if the request had no token.
    pub(super) sender: Option<Sender>,
}

impl Upgrade {
    pub(super) fn begin(node: &Node, request: Request) -> Result<(Response, Self), CallError> {
        if node.is_stopping() {
            return Err(CallError::new(ErrorCode::Unavailable, "this node is stopping: connect to another"));
        }
        let malformed = |why: String| CallError::new(ErrorCode::BadRequest, why);
        let mut response: Response = create_response_with_body(&request, Default::default)
            .map_err(|error| malformed(format!("this path takes a WebSocket: {error}")))?;

        // A client that names no subprotocol gets JSON.
        let mut encoding = Encoding::Json;
        if request.headers().contains_key(header::SEC_WEBSOCKET_PROTOCOL) {
            let offers = request.headers().get_all(header::SEC_WEBSOCKET_PROTOCOL).into_iter();
            let mut offers = offers.filter_map(|value| value.to_str().ok()).flat_map(|list| list.split(','));
            let known = offers.find_map(|name| Encoding::from_subprotocol(name.trim()));
            encoding = known.ok_or_else(|| malformed("the subprotocols are loom.json and loom.binary".into()))?;
            let chosen = HeaderValue::from_static(encoding.subprotocol());
            response.headers_mut().insert(header::SEC_WEBSOCKET_PROTOCOL, chosen);
        }

        // It is only a hint, and may be from before a restart with fewer cores.
        let mut query = form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes());
        let lane = query.find(|(name, _)| name == "lane").and_then(|(_, lane)| lane.parse().ok());
        let lane = lane.filter(|&lane| usize::from(lane) < node.lanes.len());

        Ok((response, Self { pending: hyper::upgrade::on(request), encoding, lane, sender: None }))
    }

    pub(super) async fn finish(self, node: &Node, permit: Permit, by_address: Option<Permit>) {
        let Self { pending, encoding, lane, sender } = self;
        // The client may have left meanwhile.
        let Ok(Ok(parts)) = pending.await.map(|upgraded| upgraded.downcast::<TokioIo<Stream>>()) else { return };
        let Ok(socket) = stream::into_socket(parts.io.into_inner()) else { return };
        let (grant, permit_for_grant) = sender.map(|sender| (sender.grant, sender.permit)).unzip();
        let Some(callers_permit) = permit_for_grant.or(by_address) else { return };
        let errand = grant.is_none().then(|| node.connection_limits.errand());
        let websocket = NewWebSocket {
            socket,
            early_bytes: parts.read_buf.to_vec(),
            encoding,
            grant,
            callers_permit,
            permit,
            is_pinned: lane.is_some(),
        };
        let inbox = lane.map_or_else(|| node.next_inbox(), |lane| &node.lanes[usize::from(lane)].inbox);
        inbox.push(Input::WebSocket(Box::new(websocket), errand));
    }
}
