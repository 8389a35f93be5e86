//! Dials of names, with a name server and listeners that the tests control.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use loom_net::{Resolver, Unreachable};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

const NAME: &str = "node.test:1";
/// A dial that waited for this limit would fail its test.
const NEVER: Duration = Duration::from_secs(3600);
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than an answer stays fresh.
const A_WHILE: Duration = Duration::from_millis(1100);

/// It hangs while it has no answer, and denies the name if the answer is empty.
#[derive(Default)]
struct NameServer {
    answer: Mutex<Option<Vec<SocketAddr>>>,
    changed: Condvar,
    queries: AtomicUsize,
}

impl NameServer {
    fn start(answer: Option<Vec<SocketAddr>>, patience: Duration) -> (Arc<Self>, Resolver) {
        let server = Arc::new(Self { answer: answer.into(), ..Self::default() });
        let asked = server.clone();
        let resolver = Resolver::with(patience, move |_| {
            asked.queries.fetch_add(1, SeqCst);
            let answer = asked.changed.wait_while(asked.answer.lock().unwrap(), |answer| answer.is_none()).unwrap();
            answer.clone().filter(|all| !all.is_empty()).ok_or_else(|| io::Error::other("no such name"))
        });
        (server, resolver)
    }

    fn set(&self, answer: Option<Vec<SocketAddr>>) {
        *self.answer.lock().unwrap() = answer;
        self.changed.notify_all();
    }
}

/// Greets each connection with this byte. The right one is 1.
async fn listener(greeting: u8) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let _gone = socket.write_u8(greeting).await;
        }
    });
    address
}

/// It refuses connections until it listens.
fn bound() -> (Socket, SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

async fn dial_name(resolver: &Resolver, name: &str) -> Result<SocketAddr, Unreachable<&'static str>> {
    let shake_hands = |mut socket: TcpStream| async move {
        let address = socket.peer_addr().unwrap();
        if matches!(socket.read_u8().await, Ok(1)) { Ok(address) } else { Err("a stranger") }
    };
    timeout(PATIENCE, resolver.dial(name, NEVER, shake_hands)).await.expect("the dial ends")
}

async fn dial(resolver: &Resolver) -> Result<SocketAddr, Unreachable<&'static str>> {
    dial_name(resolver, NAME).await
}

#[tokio::test]
async fn addresses_that_drop_hang_refuse_or_lead_to_a_stranger_are_passed_and_then_tried_last() {
    let ((full, dropping), (unread, hanging), (_closed, refusing)) = (bound(), bound(), bound());
    full.listen(0).unwrap();
    let _fills_its_queue = TcpStream::connect(dropping).await.unwrap();
    unread.listen(8).unwrap();
    let good = listener(1).await;
    let (_, resolver) = NameServer::start(Some(vec![dropping, hanging, refusing, listener(0).await, good]), NEVER);
    assert_eq!(dial(&resolver).await.unwrap(), good);
    assert_eq!(resolver.resolve(NAME).await.unwrap()[0], good);
}

#[tokio::test]
async fn the_last_good_addresses_outlast_a_name_server_that_denies_lies_or_hangs() {
    let (good, (_closed, refusing)) = (listener(1).await, bound());
    let (server, resolver) = NameServer::start(Some(vec![good]), NEVER);
    assert_eq!(dial(&resolver).await.unwrap(), good);
    for answer in [Some(vec![]), Some(vec![refusing]), None] {
        server.set(answer);
        sleep(A_WHILE).await;
        assert_eq!(dial(&resolver).await.unwrap(), good);
    }
}

#[tokio::test]
async fn a_name_that_moves_is_followed_though_its_old_address_still_answers() {
    let (old, new) = (listener(1).await, listener(1).await);
    let (server, resolver) = NameServer::start(Some(vec![old]), NEVER);
    assert_eq!(dial(&resolver).await.unwrap(), old);
    server.set(Some(vec![new]));
    sleep(A_WHILE).await;
    resolver.confirm(NAME).await.unwrap();
    assert_eq!(dial(&resolver).await.unwrap(), new);
}

#[tokio::test]
async fn a_slow_look_up_does_not_lead_back_to_where_a_name_has_moved_from() {
    let (old, new) = (listener(1).await, listener(1).await);
    let (server, resolver) = NameServer::start(Some(vec![old]), NEVER);
    assert_eq!(dial(&resolver).await.unwrap(), old);
    server.set(Some(vec![new]));
    sleep(A_WHILE).await;
    resolver.confirm(NAME).await.unwrap();
    server.set(None);
    sleep(A_WHILE).await;
    assert_eq!(resolver.resolve(NAME).await.unwrap(), [new, old]);
}

#[tokio::test]
async fn one_slow_look_up_outlives_the_dials_that_gave_up_on_it() {
    let (server, resolver) = NameServer::start(None, Duration::from_millis(10));
    for _ in 0..20 {
        assert_eq!(dial(&resolver).await.unwrap_err().to_string(), "the name server has not answered yet");
    }
    let good = listener(1).await;
    server.set(Some(vec![good]));
    resolver.confirm(NAME).await.unwrap();
    assert_eq!(server.queries.load(SeqCst), 1);
    assert_eq!(dial(&resolver).await.unwrap(), good);
}

#[tokio::test]
async fn a_caller_is_dialled_back_while_its_name_does_not_resolve_but_its_refusal_proves_nothing() {
    let (good, (_closed, refusing)) = (listener(1).await, bound());
    let (_, resolver) = NameServer::start(None, NEVER);
    let [name, other] = [good, refusing].map(|at| format!("node.test:{}", at.port()));
    resolver.note_caller(&name, good.ip());
    assert_eq!(dial_name(&resolver, &name).await.unwrap(), good);
    resolver.note_caller(&other, good.ip());
    assert!(!dial_name(&resolver, &other).await.unwrap_err().is_refusal());
}

#[tokio::test]
async fn a_failure_says_what_is_wrong_with_the_name_and_with_each_address() {
    let (stranger, (_closed, refusing)) = (listener(0).await, bound());
    let (_, resolver) = NameServer::start(Some(vec![]), NEVER);
    resolver.restore(NAME, vec![stranger, refusing]);
    resolver.confirm(NAME).await.unwrap_err();
    let failure = dial(&resolver).await.unwrap_err();
    let expected =
        format!("its name does not resolve (no such name), and at {stranger}: a stranger, and at {refusing}: ");
    assert!(failure.to_string().starts_with(&expected) && failure.is_refusal(), "{failure}");
}

#[tokio::test]
async fn the_two_families_take_turns() {
    let all = ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:1"].map(|address| address.parse().unwrap());
    let (_, resolver) = NameServer::start(Some(all.into()), NEVER);
    assert_eq!(resolver.resolve(NAME).await.unwrap(), [all[0], all[3], all[1], all[2]]);
}
