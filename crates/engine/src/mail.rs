//! The engine's outgoing messages. Those that tell of a batch's writes are held here until it has committed.

use std::collections::VecDeque;

use crate::{Address, Message};

/// Emptied lists that are kept for their capacity.
const MAX_SPARE_LISTS: usize = 4;

type Letters = Vec<(Address, Message)>;

/// Messages on their way out.
#[derive(Default)]
pub(crate) struct Mail {
    ready: Letters,
    /// For the open batch.
    holding: Letters,
    /// For each batch that is sealed and not yet committed.
    held: VecDeque<Letters>,
    spare: Vec<Letters>,
}

impl Mail {
    #[inline]
    pub(crate) fn send(&mut self, to: Address, message: Message) {
        self.ready.push((to, message));
    }

    #[inline]
    pub(crate) fn send_after_commit(&mut self, to: Address, message: Message) {
        self.holding.push((to, message));
    }

    /// Whether anything waits for the open batch.
    pub(crate) fn is_holding(&self) -> bool {
        !self.holding.is_empty()
    }

    /// The open batch has been sealed.
    pub(crate) fn seal(&mut self) {
        let fresh = self.spare.pop().unwrap_or_default();
        self.held.push_back(std::mem::replace(&mut self.holding, fresh));
    }

    /// The oldest sealed batch has committed.
    pub(crate) fn release(&mut self) {
        let mut letters = self.held.pop_front().expect("only a sealed batch can commit");
        if self.ready.is_empty() {
            std::mem::swap(&mut self.ready, &mut letters);
        }
        self.ready.append(&mut letters);
        if self.spare.len() < MAX_SPARE_LISTS {
            self.spare.push(letters);
        }
    }

    pub(crate) fn ready(&mut self) -> &mut Letters {
        &mut self.ready
    }
}
