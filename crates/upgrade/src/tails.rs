//! Reads a cell that may end after any of its parts.

use loom_layout::layout::Damaged;
use serde::Deserialize;

/// What has not been read yet.
pub(crate) struct Tails<'a>(pub(crate) &'a [u8]);

impl<'a> Tails<'a> {
    pub(crate) fn next<T: Deserialize<'a>>(&mut self) -> Result<T, Damaged> {
        let (part, rest) = postcard::take_from_bytes(self.0).map_err(|_| Damaged)?;
        self.0 = rest;
        Ok(part)
    }

    /// None if the cell ends here.
    pub(crate) fn optional<T: Deserialize<'a>>(&mut self) -> Result<Option<T>, Damaged> {
        if self.0.is_empty() { Ok(None) } else { self.next().map(Some) }
    }

    pub(crate) fn or_default<T: Deserialize<'a> + Default>(&mut self) -> Result<T, Damaged> {
        Ok(self.optional()?.unwrap_or_default())
    }
}
