//! How busy a shard's lane is and is about to be, and how much more it can take.

use std::time::Duration;

use loom_units::Moment;

use super::Sample;
use crate::Load;

/// Above this share of a core, queues begin to show in the p99, so a shard sheds load.
pub(super) const HOT: f32 = 0.62;
/// It sheds down to this, and fills no other beyond it while there is a choice.
pub(super) const COMFORTABLE: f32 = 0.48;
/// It takes back contexts that have cooled up to this. On a slow machine, merely leading a shard takes almost as much.
pub(super) const COOL: f32 = 0.55;
/// Above this share of its memory, a shard sheds contexts and takes none.
pub(super) const FULL: f32 = 0.9;
/// It takes contexts that merely want room only below this.
pub(super) const ROOMY: f32 = 0.6;

/// The time constants of the two averages whose difference is the trend.
const QUICK: f32 = 0.4;
const SLOW: f32 = 2.0;
/// The slow average of events falls more slowly still, so that getting over a stall is not taken for a rise.
const SLOW_FALL: f32 = 20.0;
/// How long the averages take to catch up with a step, in seconds.
const CATCHING_UP: f32 = 2.0 * SLOW;
/// Events must be this far above their slow average to be rising, rather than noisy.
const RISING: f32 = 1.15;
/// The most that a trend may add to the measured share of the core, as a factor.
const MAX_PROJECTION: f32 = 1.3;
/// How long admitted load takes to show in the measurements.
const ADMISSION_SHOWS: f32 = 1.0;

#[derive(Debug, Default)]
pub(super) struct Pressure {
    pub(super) load: Load,
    slow_cpu: f32,
    slow_events_per_s: f32,
    /// The share of a core that moves admitted lately will take, and that is not measured yet.
    pub(super) admitted: f32,
    /// Until then, a rise in events is the doing of an arrival or a failover, and no trend.
    level_until: Moment,
}

impl Pressure {
    pub(super) fn new(now: Moment) -> Self {
        Self { level_until: now + Duration::from_secs_f32(CATCHING_UP), ..Self::default() }
    }

    pub(super) fn observe(&mut self, sample: &Sample) {
        let seconds = sample.elapsed.as_secs_f32().max(1e-3);
        let blend = |old: f32, new: f32, span: f32| old + (new - old) * seconds / (seconds + span);
        let rate = sample.events as f32 / seconds;
        let events_per_s = blend(self.load.events_per_s, rate, QUICK);
        self.load = Load {
            cpu: blend(self.load.cpu, sample.cpu, QUICK),
            events_per_s: if events_per_s < 0.05 { 0.0 } else { events_per_s },
            contexts: sample.contexts,
            resident_bytes: sample.resident_bytes,
            memory: sample.memory,
            apart: self.load.apart,
        };
        self.slow_cpu = blend(self.slow_cpu, sample.cpu, SLOW);
        self.slow_events_per_s = blend(
            self.slow_events_per_s,
            events_per_s,
            if events_per_s < self.slow_events_per_s { SLOW_FALL } else { SLOW },
        );
        self.admitted = blend(self.admitted, 0.0, ADMISSION_SHOWS);
    }

    pub(super) fn admit(&mut self, now: Moment, cpu: f32) {
        self.admitted += cpu;
        self.level_until = now + Duration::from_secs_f32(CATCHING_UP);
    }

    /// Takes a share of the load out of the averages, which would otherwise go on calling for moves.
    pub(super) fn relieve(&mut self, share: f32) {
        let rest = (1.0 - share).clamp(0.0, 1.0);
        for figure in [&mut self.load.cpu, &mut self.load.events_per_s, &mut self.slow_cpu, &mut self.slow_events_per_s]
        {
            *figure *= rest;
        }
    }

    /// The share of the core to plan for. While events are rising it is what the next seconds will bring. Otherwise
    /// it must have lasted, so that a checkpoint or a snapshot moves nothing.
    pub(super) fn outlook(&self, now: Moment) -> f32 {
        let rise = self.load.events_per_s / self.slow_events_per_s.max(1.0);
        match (rise > RISING, now >= self.level_until) {
            (true, true) => self.load.cpu * rise.min(MAX_PROJECTION),
            (true, false) => self.load.cpu.min(self.slow_cpu * MAX_PROJECTION),
            (false, _) => self.load.cpu.min(self.slow_cpu),
        }
    }

    /// The share of the core that is taken or promised.
    pub(super) fn committed(&self) -> f32 {
        self.load.cpu + self.admitted
    }
}
