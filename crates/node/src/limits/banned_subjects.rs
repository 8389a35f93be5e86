//! The subjects that an operator has banned. The first lane hears of them, and every thread that lets callers in asks here.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use loom_protocol::{CallError, ErrorCode};
use parking_lot::RwLock;

/// The last moment that has an HTTP date.
const END_OF_DATES_MS: u64 = 253_402_300_799_000;

#[derive(Default)]
pub(crate) struct BannedSubjects {
    /// When each ban ends, in Unix ms.
    until: RwLock<HashMap<Box<str>, u64>>,
    changes: AtomicU64,
}

impl BannedSubjects {
    pub(crate) fn set(&self, subject: &str, until_ms: u64, now_ms: u64) {
        let mut until = self.until.write();
        if until.len() >= 2 * loom_lane::MAX_BANS {
            until.retain(|_, until_ms| *until_ms > now_ms);
        }
        until.insert(subject.into(), until_ms);
        self.changes.fetch_add(1, SeqCst);
    }

    /// Whoever was not banned at one value of this is not banned for as long as it stays.
    #[inline]
    pub(crate) fn changes(&self) -> u64 {
        self.changes.load(SeqCst)
    }

    pub(crate) fn check(&self, subject: &str, now_ms: u64) -> Result<(), CallError> {
        let why = match self.until.read().get(subject) {
            Some(&until_ms) if until_ms >= END_OF_DATES_MS => "the token's subject is banned".into(),
            Some(&until_ms) if until_ms > now_ms => {
                let date = httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + Duration::from_millis(until_ms));
                format!("the token's subject is banned until {date}")
            }
            _ => return Ok(()),
        };
        Err(CallError::new(ErrorCode::Unauthorized, why))
    }
}
