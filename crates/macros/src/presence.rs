//! `#[on_join]` and `#[on_leave]`: an event and a method that Loom calls by names of its own.

use syn::meta::ParseNestedMeta;
use syn::{Error, LitStr, Result};

/// The name of the event of `#[on_join]`.
pub(crate) const ATTEND: &str = "loom.attend";
/// The name of the method of `#[on_leave]`.
pub(crate) const ON_LEAVE: &str = "loom.left";

pub(crate) const DEFAULT_GRACE_MS: u64 = 10_000;

/// With less than a second, a client could not even change nodes.
pub(crate) fn grace_ms(meta: &ParseNestedMeta<'_>) -> Result<u64> {
    let text: LitStr = meta.value()?.parse()?;
    match loom_durations::parse(&text.value()).map(|grace| grace.as_millis()) {
        Ok(ms @ 1000..=3_600_000) => Ok(ms as u64),
        _ => Err(Error::new_spanned(text, "write a time from 1 s to 1 h, such as \"3s\"")),
    }
}
