//! A parked task goes with a context that changes owner, and keeps its key. So its retry or discard goes after it.

use loom_protocol::Path;
use serde_json::{Value, json};

use super::Progress;
use super::error::ApiError;

const MAX_ADDRESSES: usize = 256;

#[derive(Debug)]
pub(super) struct Pursuit {
    /// Each is asked once, in order.
    addresses: Vec<Path>,
    answered: usize,
    sought: u64,
    found: u64,
}

impl Pursuit {
    pub(super) fn new(address: Path, sought: usize) -> Self {
        Self { addresses: vec![address], answered: 0, sought: sought as u64, found: 0 }
    }

    pub(super) fn address(&self) -> &Path {
        &self.addresses[self.answered]
    }

    /// Takes the answer of [`Self::address`]. Gives the operator's, unless another address is to be asked.
    pub(super) fn take(&mut self, answer: &Value) -> Progress {
        self.found += answer["found"].as_u64().unwrap_or(0);
        self.answered += 1;
        for address in answer["elsewhere"].as_array().into_iter().flatten().filter_map(|it| it.as_str()?.parse().ok()) {
            if self.addresses.len() <= MAX_ADDRESSES && !self.addresses.contains(&address) {
                self.addresses.push(address);
            }
        }
        if self.found >= self.sought || self.answered == self.addresses.len() {
            return Ok(Some(json!({ "found": self.found })));
        }
        if self.answered == MAX_ADDRESSES {
            let why = format!("{} tasks were dealt with, and the others can't be traced. List them again", self.found);
            return Err(ApiError::bad_request(why));
        }
        Ok(None)
    }
}
