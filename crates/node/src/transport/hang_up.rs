//! Tells whether a client has closed its end of a connection that nobody is reading.

use std::os::fd::{AsRawFd, RawFd};

use tokio::net::TcpStream;

/// Elsewhere, `poll` reports the peer's end as a hang-up.
#[cfg(target_os = "linux")]
const PEER_HAS_CLOSED: libc::c_short = libc::POLLRDHUP;
#[cfg(not(target_os = "linux"))]
const PEER_HAS_CLOSED: libc::c_short = libc::POLLHUP;

/// It means something only while its socket is open. A copy of the descriptor would halve the node's connections.
#[derive(Clone, Copy)]
pub(crate) struct HangUp(RawFd);

impl HangUp {
    pub(crate) fn of(socket: &TcpStream) -> Self {
        Self(socket.as_raw_fd())
    }

    pub(crate) fn has_happened(self) -> bool {
        let mut asked = libc::pollfd { fd: self.0, events: PEER_HAS_CLOSED, revents: 0 };
        // SAFETY: `asked` outlives the call, which only looks at the descriptor, and takes any number for one.
        #[expect(unsafe_code, reason = "the HTTP server owns the socket, and does not tell of its end")]
        let ready = unsafe { libc::poll(&raw mut asked, 1, 0) };
        ready > 0
    }
}
