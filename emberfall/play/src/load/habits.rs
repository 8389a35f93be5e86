//! What sort of client each one is. That depends on its number alone, so a player stays the same when it travels to
//! another thread.

use crate::scenario::Clients;

/// The share of the clients that have each habit.
#[derive(Clone, Copy, Default)]
pub(super) struct Shares {
    never_ack: f64,
    ignore_window: f64,
    give_up: f64,
    mirror: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Habits {
    pub sends_acks: bool,
    pub ignores_windows: bool,
    /// Whether it gives up an event that is declined.
    pub gives_up: bool,
    pub mirrors_its_room: bool,
}

impl Shares {
    pub(super) fn of(clients: &Clients) -> Self {
        Self {
            never_ack: clients.never_ack(),
            ignore_window: clients.ignore_window(),
            give_up: clients.give_up(),
            mirror: clients.mirror(),
        }
    }

    /// Multiples of an irrational number spread evenly, so every room starts with its share of each kind.
    pub(super) fn habits_of(self, client: u32) -> Habits {
        let is_among = |share: f64, step: f64| (f64::from(client) * step).fract() < share;
        let gives_up = is_among(self.give_up, std::f64::consts::SQRT_2);
        Habits {
            // Only an `ack` tells that an event was given up.
            sends_acks: gives_up || !is_among(self.never_ack, 0.618_033_988_749_895),
            ignores_windows: is_among(self.ignore_window, std::f64::consts::E),
            gives_up,
            mirrors_its_room: is_among(self.mirror, std::f64::consts::LN_2),
        }
    }
}

#[test]
fn the_given_share_of_any_run_of_clients_never_acknowledges() {
    let silent = |never_ack| {
        let shares = Shares { never_ack, ..Shares::default() };
        (5000..5300).filter(|&client| !shares.habits_of(client).sends_acks).count()
    };
    assert_eq!((silent(0.0), silent(1.0)), (0, 300));
    assert!((96..=102).contains(&silent(0.33)));
}
