//! Shops whose orders go to a slow provider, one at a time on each node, and must get there within three seconds.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddrV4, TcpStream};

use loom::prelude::*;

#[loom::context]
struct World {
    shops: Children<Shop>,
}

#[loom::context(owner = World, placement = Apart)]
struct Shop {
    placed: Counter,
}

/// Sends its key as a line, and waits for a line.
#[loom::task(concurrency = 1, deadline = "3s")]
async fn place(task: &Task, provider: SocketAddrV4) -> Result<(), Retry> {
    let request = format!("{} {}\n", task.key(), task.context());
    let ask = move || {
        let mut stream = TcpStream::connect(provider)?;
        stream.write_all(request.as_bytes())?;
        BufReader::new(stream).read_line(&mut String::new())
    };
    tokio::task::spawn_blocking(ask).await??;
    Ok(())
}

#[loom::events]
impl World {
    #[event]
    fn open(&self, shop: Name) {
        self.shops.create(&shop);
    }
}

#[loom::events]
impl Shop {
    #[event]
    fn order(&self, cx: &Cx<Self>, provider: SocketAddrV4) {
        cx.start::<place>(provider);
    }

    #[on_finished(place)]
    fn placed(&self, _result: ()) {
        self.placed.add(1);
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
