//! Leaders of busy shards that fall silent, and those that only seem to.

use loom_sim::{EventHandle, Violation};
use loom_units::{Moment, ShardId};

use crate::stage::*;

/// Room 0, which is called every 5 ms.
struct BusyRoom {
    stage: Stage,
    shard: ShardId,
    client: usize,
    open: Vec<(EventHandle, Moment)>,
    longest_wait_ms: u128,
    was_led_elsewhere: bool,
}

impl BusyRoom {
    fn new() -> Result<Self, Violation> {
        let mut stage = stage()?;
        let (shard, client) = (stage.shard_of(walk(0, 0))?, stage.add_client(Some(GATEWAY)));
        let mut room = Self { stage, shard, client, open: Vec::new(), longest_wait_ms: 0, was_led_elsewhere: false };
        room.play(1000)?;
        Ok(room)
    }

    fn play(&mut self, for_ms: u64) -> Verdict {
        for _ in 0..for_ms / 5 {
            self.open.push((self.stage.submit(self.client, walk(0, 0)), self.stage.cluster.time()));
            self.stage.run_for(ms(5))?;
            self.longest_wait_ms = self.longest_wait_ms.max((self.stage.cluster.time() - self.open[0].1).as_millis());
            self.open.retain(|&(call, _)| self.stage.outcome(call).is_none());
            self.was_led_elsewhere |= self.stage.cluster.leader(self.shard).is_some_and(|leader| leader != FIRST);
        }
        Ok(())
    }

    fn pause(&mut self, nodes: &[usize], for_ms: u64) -> Verdict {
        nodes.iter().for_each(|&node| self.stage.cluster.set_paused(node, true));
        self.play(for_ms)?;
        nodes.iter().for_each(|&node| self.stage.cluster.set_paused(node, false));
        Ok(())
    }

    fn finish_under_the_same_leader(mut self) -> Verdict {
        self.play(1000)?;
        assert!(!self.was_led_elsewhere, "the leader was deposed");
        self.stage.finish()
    }
}

#[test]
fn a_busy_shard_serves_again_within_450_ms_of_its_leaders_silence() -> Verdict {
    let mut room = BusyRoom::new()?;
    room.pause(&[FIRST], 1000)?;
    assert!(room.was_led_elsewhere && room.longest_wait_ms < 450, "a call waited for {} ms", room.longest_wait_ms);
    room.stage.finish()
}

/// TCP repeats a lost packet after 200 ms, and those behind it wait.
#[test]
fn a_lost_packet_on_each_of_its_links_does_not_depose_a_busy_leader() -> Verdict {
    let mut room = BusyRoom::new()?;
    room.stage.cluster.hold_if_any(|packet| packet.from == FIRST);
    room.play(250)?;
    room.stage.release_all();
    room.finish_under_the_same_leader()
}

#[test]
fn a_leader_whose_machine_has_stalled_before_is_given_the_whole_timeout() -> Verdict {
    let mut room = BusyRoom::new()?;
    for stall_ms in [250, 450] {
        room.pause(&[FIRST], stall_ms)?;
        room.play(1000)?;
    }
    room.finish_under_the_same_leader()
}

#[test]
fn followers_that_stalled_with_their_leader_give_it_the_whole_timeout() -> Verdict {
    let mut room = BusyRoom::new()?;
    room.stage.cluster.set_paused(FIRST, true);
    room.play(30)?;
    room.pause(&Vec::from_iter((0..7).filter(|&node| node != FIRST)), 370)?;
    room.pause(&[FIRST], 50)?;
    room.finish_under_the_same_leader()
}

#[test]
fn a_leader_whose_calls_end_is_given_the_whole_timeout_again() -> Verdict {
    let mut room = BusyRoom::new()?;
    room.stage.run_for(ms(500))?;
    room.pause(&[FIRST], 390)?;
    room.finish_under_the_same_leader()
}

/// One of these followers is the heir.
#[test]
fn a_busy_shard_serves_again_within_a_second_if_any_follower_falls_silent_with_its_leader() -> Verdict {
    for other in (0..7).filter(|node| ![FIRST, GATEWAY].contains(node)) {
        let mut room = BusyRoom::new()?;
        room.pause(&[FIRST, other], 1500)?;
        assert!(room.was_led_elsewhere && room.longest_wait_ms < 1000, "with n{other}: {} ms", room.longest_wait_ms);
        room.stage.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_wakes_during_the_election_leaves_its_shard_with_a_leader() -> Verdict {
    for stall_ms in (350..=400).step_by(5) {
        let mut room = BusyRoom::new()?;
        room.pause(&[FIRST], stall_ms)?;
        room.play(1000)?;
        assert!(room.longest_wait_ms < 600, "after {stall_ms} ms, a call waited for {} ms", room.longest_wait_ms);
        room.stage.finish()?;
    }
    Ok(())
}
