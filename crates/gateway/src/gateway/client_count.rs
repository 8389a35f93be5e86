//! Estimates how many clients share a connection, in constant space (HyperLogLog).

use std::time::Duration;

use loom_units::Moment;

/// The estimate errs by about 13%.
const REGISTERS: usize = 64;
/// A client is counted for between one and two of these after its last call.
const PERIOD: Duration = Duration::from_secs(30);

pub(super) struct ClientCount {
    /// For this period and the last: the longest run of zeros, plus one, among the hashes that fell to each register.
    current: [u8; REGISTERS],
    previous: [u8; REGISTERS],
    period_ends: Moment,
}

impl ClientCount {
    pub(super) fn new(now: Moment) -> Self {
        Self { current: [0; REGISTERS], previous: [0; REGISTERS], period_ends: now + PERIOD }
    }

    /// The hash of a client's name is keyed, so nobody can choose names that count for more than they are.
    #[inline]
    pub(super) fn note(&mut self, now: Moment, hash: u64) {
        if now >= self.period_ends {
            self.previous = std::mem::replace(&mut self.current, [0; REGISTERS]);
            self.period_ends = now + PERIOD;
        }
        let register = &mut self.current[hash as usize % REGISTERS];
        *register = (*register).max(hash.leading_zeros() as u8 + 1);
    }

    pub(super) fn size(&self) -> f32 {
        let (mut sum, mut unused) = (0.0, 0.0);
        for (&current, &previous) in self.current.iter().zip(&self.previous) {
            let register = current.max(previous);
            sum += 0.5_f32.powi(register.into());
            unused += f32::from(register == 0);
        }
        let registers = REGISTERS as f32;
        let estimate = 0.709 * registers * registers / sum;
        // A small crowd is better told by the registers that it has left unused.
        if estimate < 2.5 * registers && unused > 0.0 { registers * (registers / unused).ln() } else { estimate }
    }
}

#[test]
fn a_crowd_of_any_size_is_counted_roughly_and_then_forgotten() {
    for size in [1, 10, 1000, 100_000] {
        let mut client_count = ClientCount::new(Moment(0));
        for client in (0..size).chain(0..size) {
            client_count.note(Moment(0), loom_units::table_hash(client.to_string().as_bytes()));
        }
        assert!((0.6..1.5).contains(&(client_count.size() / size as f32)), "{} for {size}", client_count.size());
        client_count.note(Moment(0) + PERIOD, loom_units::table_hash(b"last"));
        client_count.note(Moment(0) + 2 * PERIOD, loom_units::table_hash(b"last"));
        assert!(client_count.size() < 2.0);
    }
}
