//! How the load machines of one run hand each other travellers, and in the end what each needs to check its rooms.
//!
//! Every machine has a TCP connection to every other. It sends travellers on it while it plays, and then one history.

use std::io::{BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use emberfall_check::History;

use crate::plan::{Part, RoomId};

/// How long another machine gets to start, and to end its play.
const PATIENCE: Duration = Duration::from_secs(120);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
const TRAVELLER: u8 = 1;
const EXTRACT: u8 = 2;

/// A player who has nothing open, and is now in this room.
#[derive(Clone, Copy)]
pub(crate) struct Traveller {
    pub player: u32,
    pub room: RoomId,
}

enum Message {
    Traveller(Traveller),
    /// The sender is dropped when it has been written.
    Extract(Box<History>, Sender<()>),
}

pub(crate) struct Meeting {
    listener: TcpListener,
    /// By part, with none for this one. Each has a thread that writes, so that no load thread waits for the network.
    outboxes: Vec<Option<Sender<Message>>>,
}

/// What the other machines send when their play has ended.
pub(crate) struct Extracts {
    received: Receiver<Result<History>>,
    count: usize,
}

impl Meeting {
    /// `addresses` has one for each part, in order. Returns when all of them listen.
    pub(crate) fn open(addresses: &[String], part: Part) -> Result<Self> {
        ensure!(addresses.len() == part.count as usize, "`--meet` needs an address for each of {} parts", part.count);
        let own = &addresses[part.index as usize];
        let listener = TcpListener::bind(own).with_context(|| format!("listening on {own}"))?;
        let mut outboxes = Vec::new();
        for address in addresses {
            outboxes.push(if address == own { None } else { Some(open_outbox(address)?) });
        }
        Ok(Self { listener, outboxes })
    }

    /// Takes the other machines' connections, and passes each traveller who comes to `welcome`.
    pub(crate) fn listen(&self, welcome: impl Fn(Traveller) + Clone + Send + 'static) -> Result<Extracts> {
        let (listener, count) = (self.listener.try_clone()?, self.outboxes.len() - 1);
        let (deliver, received) = channel();
        std::thread::spawn(move || {
            for stream in listener.incoming().take(count) {
                let (deliver, welcome) = (deliver.clone(), welcome.clone());
                std::thread::spawn(move || {
                    _ = deliver.send(stream.map_err(Into::into).and_then(|it| read(it, welcome)))
                });
            }
        });
        Ok(Extracts { received, count })
    }

    pub(crate) fn send_traveller(&self, to: u32, traveller: Traveller) {
        self.send(to, Message::Traveller(traveller));
    }

    /// Sends each machine its extract, which is the last that it is sent. Returns when they have left.
    pub(crate) fn send_extracts(&self, extracts: impl Iterator<Item = (u32, History)>) {
        let (pending, written) = channel();
        for (to, extract) in extracts {
            self.send(to, Message::Extract(Box::new(extract), pending.clone()));
        }
        drop(pending);
        let _ = written.recv_timeout(PATIENCE);
    }

    fn send(&self, to: u32, message: Message) {
        // A machine that is gone is noticed when its own extract does not come.
        if let Some(outbox) = &self.outboxes[to as usize] {
            let _ = outbox.send(message);
        }
    }
}

impl Extracts {
    /// Waits until every other machine has ended its play, and returns all that they sent as one history.
    pub(crate) fn gather(&self) -> Result<History> {
        let mut all = History::default();
        for _ in 0..self.count {
            all.merge(self.received.recv_timeout(PATIENCE).context("another load machine is silent")??);
        }
        Ok(all)
    }
}

fn open_outbox(address: &str) -> Result<Sender<Message>> {
    let began = Instant::now();
    let stream = loop {
        match TcpStream::connect(address) {
            Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(REDIAL_AFTER),
            result => break result.with_context(|| format!("reaching the load machine at {address}"))?,
        }
    };
    stream.set_nodelay(true)?;
    let (outbox, messages) = channel();
    std::thread::spawn(move || write(stream, &messages));
    Ok(outbox)
}

fn write(stream: TcpStream, messages: &Receiver<Message>) -> Result<()> {
    let mut stream = BufWriter::new(stream);
    while let Ok(first) = messages.recv() {
        for message in std::iter::once(first).chain(messages.try_iter()) {
            match message {
                Message::Traveller(Traveller { player, room }) => {
                    stream.write_all(&[&[TRAVELLER][..], &player.to_le_bytes(), &room.to_le_bytes()].concat())?;
                }
                Message::Extract(history, _pending) => {
                    stream.write_all(&[EXTRACT])?;
                    history.write_to(&mut stream)?;
                }
            }
        }
        stream.flush()?;
    }
    Ok(())
}

fn read(stream: TcpStream, welcome: impl Fn(Traveller)) -> Result<History> {
    let mut stream = BufReader::new(stream);
    while read_array(&mut stream)? == [TRAVELLER] {
        let player = u32::from_le_bytes(read_array(&mut stream)?);
        let room = u32::from_le_bytes(read_array(&mut stream)?);
        welcome(Traveller { player, room });
    }
    Ok(History::read_from(stream)?)
}

fn read_array<const N: usize>(stream: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).context("another load machine has gone")?;
    Ok(bytes)
}
