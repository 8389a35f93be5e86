//! Runs the command behind a relay that holds back one of its calls, and all that follows, as if it had been paused there.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use crate::shell::Shell;

pub(crate) struct Paused {
    go_on: Sender<()>,
    command: JoinHandle<(i32, String)>,
}

/// Sees each message before the node does.
type Gate = Mutex<dyn FnMut(&str) + Send>;

impl Paused {
    /// Returns once the command has sent a message that `stops_at` picks. The cluster must have only one node.
    pub(crate) fn start(
        loom: &Shell,
        arguments: &str,
        mut stops_at: impl FnMut(&str) -> bool + Send + 'static,
    ) -> Self {
        let ((news, has_stopped), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel::<()>());
        let (mut stop, ended) = (Some(news.clone()), news);
        let gate: Arc<Gate> = Arc::new(Mutex::new(move |message: &str| {
            if let Some(stop) = stop.take_if(|_| stops_at(message)) {
                let _ = (stop.send(true), may_go_on.recv());
            }
        }));
        let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), loom.0.clone());
        let (relayed, arguments) = (Shell(listener.local_addr().unwrap().to_string()), arguments.to_owned());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (node, gate) = (node.clone(), gate.clone());
                thread::spawn(move || relay(client, TcpStream::connect(node)?, &gate));
            }
        });
        let command = thread::spawn(move || {
            let ending = relayed.run(&arguments);
            let _ = ended.send(false);
            ending
        });
        assert!(has_stopped.recv().unwrap(), "it ended without that message: {:?}", command.join());
        Self { go_on, command }
    }

    /// Lets the command run to its end. Returns what [`Shell::run`] does.
    pub(crate) fn finish(self) -> (i32, String) {
        drop(self.go_on);
        self.command.join().unwrap()
    }
}

/// Of the operator's requests, the gate sees only a few.
fn relay_requests(mut client: impl BufRead, mut node: TcpStream, gate: &Gate) -> io::Result<()> {
    while let sent @ [_, ..] = client.fill_buf()? {
        let (text, length) = (String::from_utf8_lossy(sent), sent.len());
        if ["POST /v1/bans", "POST /v1/rules", "POST /v1/backup/read", "GET /v1/tasks", r#"{"restoring":false}"#]
            .iter()
            .any(|it| text.contains(it))
        {
            gate.lock().unwrap()(&text);
        }
        node.write_all(sent)?;
        client.consume(length);
    }
    Ok(())
}

fn relay(client: TcpStream, mut node: TcpStream, gate: &Gate) -> io::Result<()> {
    let (mut answers, mut to_client) = (node.try_clone()?, client.try_clone()?);
    thread::spawn(move || (io::copy(&mut answers, &mut to_client), to_client.shutdown(Shutdown::Both)));
    let (mut client, mut head) = (BufReader::new(client), String::new());
    while !head.ends_with("\r\n\r\n") && client.read_line(&mut head)? > 0 {}
    if !head.starts_with("GET /v1/ws") {
        return relay_requests(head.as_bytes().chain(client), node, gate);
    }
    node.write_all(head.as_bytes())?;
    loop {
        let (frame, message) = read_frame(&mut client)?;
        gate.lock().unwrap()(&String::from_utf8_lossy(&message));
        node.write_all(&frame)?;
    }
}

/// A client's WebSocket frame as it was sent, and its payload without the mask.
fn read_frame(client: &mut impl Read) -> io::Result<(Vec<u8>, Vec<u8>)> {
    let mut frame = Vec::new();
    let mut take = |count: usize| {
        let mut bytes = vec![0; count];
        client.read_exact(&mut bytes)?;
        frame.extend(&bytes);
        io::Result::Ok(bytes)
    };
    let length = match take(2)?[1] & 0x7f {
        126 => take(2)?,
        127 => take(8)?,
        short => vec![short],
    };
    let (mask, masked) = (take(4)?, take(length.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))?);
    Ok((frame, masked.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect()))
}
