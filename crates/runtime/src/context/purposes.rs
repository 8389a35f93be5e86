//! Loom calls some methods for a purpose, such as a visit's beginning, and would never call a second one for it.
//!
//! Only constants can tell: a macro sees one block, and does not know which `#[cfg]` holds or which type a path names.

use loom_units::stable_hash;

/// What one method is called for.
pub struct Purpose {
    /// The kind of the receiver, if it is about follow-ups to one.
    pub kind: &'static str,
    /// The receiver's method, or else Loom's name for this one.
    pub method: &'static str,
    /// What to tell the author, if an earlier method has the same purpose.
    pub mistake: &'static str,
}

/// What is wrong, if two methods in these blocks have one purpose.
pub const fn check_purposes(blocks: &[&[Purpose]]) -> Result<(), &'static str> {
    let mut place = 0;
    while let Some(purpose) = nth(blocks, place) {
        let mut before = 0;
        while before < place
            && let Some(earlier) = nth(blocks, before)
        {
            if is_same(earlier.kind, purpose.kind) && is_same(earlier.method, purpose.method) {
                return Err(purpose.mistake);
            }
            before += 1;
        }
        place += 1;
    }
    Ok(())
}

const fn nth<'a>(blocks: &[&'a [Purpose]], place: usize) -> Option<&'a Purpose> {
    match blocks {
        [] => None,
        [first, ..] if place < first.len() => Some(&first[place]),
        [first, rest @ ..] => nth(rest, place - first.len()),
    }
}

const fn is_same(one: &str, other: &str) -> bool {
    one.len() == other.len() && stable_hash(one.as_bytes()) == stable_hash(other.as_bytes())
}
