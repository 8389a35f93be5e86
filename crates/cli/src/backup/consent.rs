//! What an operator has agreed to during one command, so that no question comes twice.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;

use anyhow::Result;

use crate::screen::Screen;

pub(super) struct Consent {
    pub(super) screen: Screen,
    to_all: bool,
    given: RefCell<BTreeSet<String>>,
}

/// Takes a restore's first steps back, so that a command which is ended at the question leaves nothing behind.
#[derive(Debug)]
pub(super) struct MustAsk(pub(super) Vec<String>);

impl fmt::Display for MustAsk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.join("\n"))
    }
}

impl std::error::Error for MustAsk {}

impl Consent {
    pub(super) fn new(screen: Screen, to_all: bool) -> Self {
        Self { screen, to_all, given: RefCell::default() }
    }

    /// Goes on only if the operator agrees to the harms, or has done so.
    pub(super) fn ask(&self, harms: Vec<String>) -> Result<()> {
        let open = self.open_among(harms);
        match open.0[..] {
            [] => {}
            _ if self.to_all => eprintln!("{open}"),
            _ => self.screen.confirm(&open.to_string())?,
        }
        self.given.borrow_mut().extend(open.0.iter().map(|harm| gist(harm)));
        Ok(())
    }

    /// The same, but it fails with [`MustAsk`] instead of waiting for an answer.
    pub(super) fn require(&self, harms: Vec<String>) -> Result<()> {
        let open = self.open_among(harms);
        if self.to_all || open.0.is_empty() { self.ask(open.0) } else { Err(open.into()) }
    }

    fn open_among(&self, mut harms: Vec<String>) -> MustAsk {
        harms.retain(|harm| !self.given.borrow().contains(&gist(harm)));
        MustAsk(harms)
    }
}

/// Indented lines say where contexts are at the moment, which may change faster than anybody can answer.
fn gist(harm: &str) -> String {
    harm.lines().filter(|line| !line.starts_with(' ')).collect()
}
