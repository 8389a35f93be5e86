//! Accepts the client port's connections, finds out whose each is, and lets it in within that address's limits.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Visit;
use super::call::Names;
use super::handshakes::Handshakes;
use crate::limits::Permit;
use crate::logging::Throttle;
use crate::node::Node;
use crate::proxies::Origin;
use crate::proxies::preamble::{self, Preamble};
use crate::transport::hang_up::HangUp;
use crate::transport::stream;

/// Allows for a few lost packets.
const PREAMBLE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Port {
    node: Arc<Node>,
    names: Arc<Names>,
    handshakes: Arc<Handshakes>,
}

/// Serves the client port.
pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    let port = Port { node, names: Arc::default(), handshakes: Arc::new(Handshakes::new()) };
    let (limits, proxies) = (&port.node.connection_limits, &port.node.config.proxies);
    loop {
        let (socket, from) = stream::next_connection(&listener).await;
        while limits.is_making_way() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let Some(permit) = limits.permit_for_connection() else {
            log_refusal(from);
            continue;
        };
        if proxies.may_send_preamble(from) {
            tokio::spawn(port.clone().serve_after_preamble(socket, from, permit));
        } else if let Some(visit) = port.admit(&socket, proxies.origin(from), &permit) {
            tokio::spawn(visit.serve_until_evicted(socket, permit));
        }
    }
}

impl Port {
    async fn serve_after_preamble(self, mut socket: TcpStream, proxy: IpAddr, permit: Permit) {
        static FAULTS: Throttle = Throttle::new();
        let proxies = &self.node.config.proxies;
        let origin = match self.await_preamble(&mut socket).await {
            Ok(Preamble::Absent) => proxies.origin(proxy),
            // An unknown client may have written what follows, so no header of it is believed.
            Ok(Preamble::Anonymous) => Origin { address: proxy, is_shared: false },
            Ok(Preamble::Client(address)) => proxies.origin(address),
            Err(error) => {
                // A health check may connect and leave.
                if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::TimedOut)
                    && let Some(skipped) = FAULTS.pass()
                {
                    tracing::warn!(%proxy, skipped, "closed a proxy's connection for its PROXY preamble: {error}");
                }
                return;
            }
        };
        if let Some(visit) = self.admit(&socket, origin, &permit) {
            visit.serve_until_evicted(socket, permit).await;
        }
    }

    async fn await_preamble(&self, socket: &mut TcpStream) -> io::Result<Preamble> {
        let (evict, eviction) = oneshot::channel();
        let _place = self.node.connection_limits.awaiting_preamble(move || {
            let _has_ended = evict.send(());
        });
        let late = |why| io::Error::new(io::ErrorKind::TimedOut, why);
        tokio::select! {
            biased;
            read = timeout(PREAMBLE_LIMIT, preamble::read(socket)) => read.map_err(|_| late("it took over 5 s"))?,
            _ = eviction => Err(late("too many are awaited")),
        }
    }

    /// A shared connection counts against no address until a request names one.
    fn admit(&self, socket: &TcpStream, origin: Origin, permit: &Permit) -> Option<Visit> {
        let limits = &self.node.connection_limits;
        let (by_address, meter) = if self.node.config.keys.is_none() {
            (None, None)
        } else if origin.is_shared {
            (None, Some(limits.shared_meter(permit)))
        } else {
            let Some(by_address) = limits.permit_for_address(origin.address) else {
                log_refusal(origin.address);
                return None;
            };
            let meter = limits.meter(&by_address);
            (Some(by_address), Some(meter))
        };
        let Self { node, names, handshakes } = self.clone();
        let (has_had_request, upgrade, idle_memory) = Default::default();
        Some(Visit {
            node,
            names,
            handshakes,
            origin,
            hang_up: HangUp::of(socket),
            by_address: Mutex::new(by_address),
            meter: meter.map(Arc::new),
            has_had_request,
            upgrade,
            idle_memory,
        })
    }
}

pub(super) fn log_refusal(from: IpAddr) {
    static REFUSALS: Throttle = Throttle::new();
    if let Some(skipped) = REFUSALS.pass() {
        tracing::warn!(%from, skipped, "refused a client: over the open-file limit, or --address-connections");
    }
}
