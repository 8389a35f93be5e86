//! What one trade costs a node in each encoding: `cargo bench -p loom-protocol`.

use std::hint::black_box;
use std::time::Instant;

use loom_protocol::{Call, Encoding, NodeMessage, Outcome, Payload, Reply, Stamp};
use serde_json::{Value, json};

const MESSAGES_PER_FRAME: u32 = 16;

/// The best of many short rounds, which a busy machine disturbs least.
fn report(what: &str, mut frame: impl FnMut() -> usize) {
    const FRAMES: u32 = 500;
    let round = |_| {
        let start = Instant::now();
        (0..FRAMES).for_each(|_| _ = black_box(frame()));
        start.elapsed() / (FRAMES * MESSAGES_PER_FRAME)
    };
    let best = (0..100).map(round).min().unwrap_or_default();
    println!("{what:<44} {:>5} ns {:>4} bytes", best.as_nanos(), frame() / MESSAGES_PER_FRAME as usize);
}

fn fill(encoding: Encoding, out: &mut Vec<u8>, append: impl Fn(&mut Vec<u8>)) -> usize {
    out.clear();
    let start = encoding.open_frame(out);
    (0..MESSAGES_PER_FRAME).for_each(|_| append(out));
    encoding.close_frame(start, out);
    out.len()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = json!({"seller": "1204", "buyer": "77310", "item": "item41", "count": 1, "price": 73});
    let result = json!({"entry": 9120, "fee": 3, "seller_gold": 1070, "buyer_gold": 927});
    let result = Payload::from_value(Encoding::Binary, &result)?;
    let outcome = Outcome::Ok(Stamp { clock: 0xa41f2, shard: 0x9a41_c077_33e1_0100 }, result.clone());
    let reply = NodeMessage::Reply(Reply {
        client: "c81f3".into(),
        seq: 170,
        outcome,
        via: None,
        lane: None,
        stages: None,
        window: None,
    });
    let mut out = Vec::new();
    for encoding in [Encoding::Json, Encoding::Binary] {
        let (to, args) = ("/region:7/room:12".parse()?, Payload::from_value(encoding, &args)?);
        let call =
            Call { client: "c81f3".into(), seq: 170, at: 1_798_761_600_123, ack: 169, to, event: "trade".into(), args };
        fill(encoding, &mut out, |out| encoding.append_call(&call, out));
        report(&format!("{encoding:?}: read a call"), || {
            encoding.decode_client_frame(&out, |message| drop(black_box(message)));
            out.len()
        });
        if encoding == Encoding::Json {
            report("  for comparison, into a serde_json::Value", || {
                drop(black_box(serde_json::from_slice::<Value>(&out)));
                out.len()
            });
        }
        report(&format!("{encoding:?}: write a reply"), || {
            fill(encoding, &mut out, |out| encoding.append_node_message(&reply, out))
        });
    }
    report("a result from MessagePack to JSON", || {
        fill(Encoding::Json, &mut out, |out| drop(result.write_as(Encoding::Json, out)))
    });
    report("  for comparison, through a serde_json::Value", || {
        fill(Encoding::Json, &mut out, |out| {
            drop(result.to_value::<Value>().map(|value| serde_json::to_writer(out, &value)))
        })
    });
    Ok(())
}
