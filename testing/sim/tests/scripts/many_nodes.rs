//! Among many machines, one that dies holds up nobody else (known-6).

use emberfall_check::Event;
use loom_sim::{Shape, Violation};

use crate::stage::*;

const NODES: usize = 100;
/// The nodes below this die in turn. They have the world, its regions, and rooms that nobody calls.
const VICTIMS: usize = 6;

/// Each other node has a room, which is called five times a second through yet another of them. Every 6 s a victim loses its
/// power, and returns after `away_ms`. Returns the longest wait in ms.
fn longest_wait(away_ms: u64) -> Result<u128, Violation> {
    let mut shape = Shape::of(NODES);
    (shape.tuning.is_balancing_off, shape.tuning.slow_call) = (true, ms(60_000));
    let mut stage = Stage::found(&shape, 1)?;
    for (node, context) in ["/", "/region:0", "/region:1", "/region:0/room:0", "/region:0/room:1"].iter().enumerate() {
        stage.place(&path(context), node)?;
    }
    let mut players = Vec::new();
    for node in VICTIMS..NODES {
        let number = 100 + node as u32;
        let spawn = Event::Spawn { room: room(number), player: name(number), gold: 0, items: Default::default() };
        assert!(committed(&stage.call(Event::OpenRoom { room: room(number) })?) && committed(&stage.call(spawn)?));
        stage.place(&room_path(number), node)?;
        players.push((stage.add_client(Some(VICTIMS + node * 7 % (NODES - VICTIMS))), number));
    }
    let (mut open, mut longest) = (Vec::new(), 0);
    for time in (0..(VICTIMS as u64 + 2) * 6000).step_by(20) {
        for victim in 0..VICTIMS {
            let death = 1000 + victim as u64 * 6000;
            if time == death {
                stage.cluster.power_off(victim);
            } else if time == death + away_ms {
                stage.cluster.start(victim);
            }
        }
        for &(client, number) in players.iter().skip(time as usize / 20 % 10).step_by(10) {
            open.push((stage.submit(client, walk(number, number)), stage.cluster.time()));
        }
        stage.run_for(ms(20))?;
        open.retain(|&(call, _)| stage.outcome(call).inspect(|outcome| assert!(committed(outcome))).is_none());
        longest = longest.max(open.first().map_or(0, |&(_, sent)| (stage.cluster.time() - sent).as_millis()));
    }
    stage.finish()?;
    Ok(longest)
}

#[test]
fn rooms_on_other_machines_keep_committing_while_machines_restart() -> Verdict {
    let wait = longest_wait(3000)?;
    assert!(wait < 300, "{wait} ms");
    Ok(())
}

/// Two are then out at once, and each is away for so long that its replicas are replaced.
#[test]
fn rooms_on_other_machines_keep_committing_while_replicas_are_replaced() -> Verdict {
    let wait = longest_wait(11_000)?;
    assert!(wait < 300, "{wait} ms");
    Ok(())
}
