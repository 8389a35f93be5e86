//! Looks for a changed variant in a value that can't be compared, where an untagged enum does not note which one it writes.
//!
//! The type's schema shows whether several variants could have written the value. If so, only `Debug` can still say which did.

mod overlap;

use std::fmt::Debug;
use std::marker::PhantomData;

use schemars::JsonSchema;
use serde::Serialize;

use self::overlap::{Overlaps, overlaps};
use crate::likeness::{Likeness, RoundTrip};

/// Asks any type for what it has: an inherent function wins over [`NoWitness`]'s where there is one.
pub struct Witness<T: ?Sized>(PhantomData<T>);

impl<T: Serialize + JsonSchema + ?Sized> Witness<T> {
    /// Where several variants could have written `value`.
    pub fn overlaps(value: &T) -> Option<Overlaps> {
        Some(overlaps(value))
    }
}

impl<T: Debug + ?Sized> Witness<T> {
    /// What `Debug` says.
    pub fn show(value: &T) -> Option<String> {
        Some(format!("{value:?}"))
    }
}

/// The functions of [`Witness`], for a type that has no schema or no `Debug`.
pub trait NoWitness<T: ?Sized> {
    /// None.
    fn overlaps(_: &T) -> Option<Overlaps> {
        None
    }

    /// None.
    fn show(_: &T) -> Option<String> {
        None
    }
}

impl<T: ?Sized> NoWitness<T> for Witness<T> {}

/// Judges further, if the best comparison has found an unknown `likeness`. What is still unknown then is left to the encodings.
#[inline]
pub fn doubt<T: ?Sized>(
    likeness: Likeness,
    [written, read]: [&T; 2],
    overlaps: fn(&T) -> Option<Overlaps>,
    show: fn(&T) -> Option<String>,
) -> Likeness {
    if likeness != Likeness::Unknown {
        return likeness;
    }
    let overlaps = overlaps(written);
    let [written, read] = [written, read].map(|value| show(value).unwrap_or_default());
    if overlaps.as_ref().is_some_and(Overlaps::is_empty) {
        // No schema describes the keys of a map. A skipped map loses its keys, and gains none.
        let [written, read] = [&written, &read].map(|shown| names_in_keys(shown));
        let has_gained = read.iter().any(|name| count(&read, name) > count(&written, name));
        return if has_gained { Likeness::Different } else { Likeness::Unknown };
    }
    judge(&overlaps.unwrap_or_default(), &written, &read)
}

/// How to check a type of which only the schema is known.
pub(crate) fn by_schema<T: Serialize + JsonSchema>() -> RoundTrip<T> {
    RoundTrip::Checked(|written, read| doubt(Likeness::Unknown, [written, read], Witness::<T>::overlaps, |_| None))
}

fn judge(overlaps: &Overlaps, written: &str, read: &str) -> Likeness {
    let (written, read) = (names(written), names(read));
    // A `Debug` that is written by hand may hide the variant. The schema has the name that `rename_all` makes.
    let letters = |name: &str| name.to_lowercase().replace(['_', '-'], "");
    let is_shown = |variant: &Option<String>| match variant.as_deref().map(letters) {
        Some(variant) => written.iter().any(|name| letters(name) == variant),
        None => !written.is_empty(),
    };
    // A skipped field loses names, and mostly gains none but `None`. Another variant brings its own.
    let is_variant = |name: &str| overlaps.iter().flatten().flatten().any(|variant| letters(variant) == letters(name));
    let is_gained = |name: &&str| count(&read, name) > count(&written, name) && *name != "None";
    let is_lost = |name: &&str| count(&read, name) < count(&written, name) && is_variant(name);
    if written != read && (read.iter().any(is_gained) || written.iter().any(is_lost)) {
        Likeness::Different
    } else if overlaps.iter().all(|variants| variants.iter().any(is_shown)) {
        Likeness::Unknown
    } else {
        Likeness::Doubtful
    }
}

/// The words that may be names of variants. They are sorted, since a hash table is shown in another order each time.
fn names(shown: &str) -> Vec<&str> {
    let words = shown.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let mut names = Vec::from_iter(words.filter(|word| word.starts_with(char::is_uppercase)));
    names.sort_unstable();
    names
}

/// Those of them that are before a colon within braces, and not in quotes.
fn names_in_keys(shown: &str) -> Vec<&str> {
    // The words of the entries that are open and have had no colon yet. For each open bracket, where its entry's words begin.
    let (mut found, mut words, mut open) = (Vec::new(), Vec::new(), Vec::new());
    let (mut quote, mut is_escaped) = (None, false);
    for piece in shown.split_inclusive(|letter: char| !letter.is_alphanumeric() && letter != '_') {
        let mark = piece.chars().next_back().filter(|letter| !letter.is_alphanumeric() && *letter != '_');
        let word = mark.and_then(|mark| piece.strip_suffix(mark)).unwrap_or(piece);
        if quote.is_some() {
            let is_plain = !is_escaped || !word.is_empty();
            quote.take_if(|quote| is_plain && mark == Some(*quote));
            is_escaped = is_plain && mark == Some('\\');
            continue;
        }
        words.extend(Some(word).filter(|word| word.starts_with(char::is_uppercase)));
        match (mark, open.last()) {
            (Some('"' | '\''), _) => quote = mark,
            (Some(bracket @ ('{' | '(' | '[')), _) => open.push((bracket, words.len())),
            (Some('}' | ')' | ']'), _) => drop(open.pop()),
            (Some(':'), Some(&('{', start))) => found.extend(words.drain(start..)),
            (Some(','), Some(&('{', start))) => words.truncate(start),
            _ => {}
        }
    }
    found.sort_unstable();
    found
}

fn count(sorted: &[&str], name: &str) -> usize {
    sorted.partition_point(|it| *it <= name) - sorted.partition_point(|it| *it < name)
}
