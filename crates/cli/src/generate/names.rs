//! Turns an application's names into ones that a language allows, and lays out text.

use std::collections::HashSet;

/// The names that are taken in one scope.
pub(super) struct Scope(HashSet<String>);

impl Scope {
    /// `reserved` has names with spaces between them.
    pub(super) fn new(reserved: &str) -> Self {
        Self(reserved.split_whitespace().map(String::from).collect())
    }

    /// Takes a name, with as many underscores after it as it needs to be new.
    pub(super) fn take(&mut self, wanted: &str) -> String {
        let mut name = identifier(wanted);
        while !self.0.insert(name.clone()) {
            name.push('_');
        }
        name
    }
}

pub(super) fn identifier(name: &str) -> String {
    let letters = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
    if letters.starts_with(|first: char| !first.is_ascii_digit()) { letters } else { format!("_{letters}") }
}

pub(super) fn is_identifier(name: &str) -> bool {
    identifier(name) == name
}

/// `open_room` becomes `OpenRoom`.
pub(super) fn pascal_case(name: &str) -> String {
    let words = name.split(|letter: char| !letter.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| word[..1].to_ascii_uppercase() + &word[1..]).collect()
}

/// A string's literal, which is the same in all three languages.
pub(super) fn quoted(text: &str) -> String {
    let mut literal = serde_json::Value::from(text).to_string();
    // These end a line in C#.
    for letter in ['\u{85}', '\u{2028}', '\u{2029}'] {
        literal = literal.replace(letter, &format!("\\u{:04x}", u32::from(letter)));
    }
    literal
}

pub(super) fn indented(text: &str, by: &str) -> String {
    let lines = text.lines().map(|line| if line.is_empty() { String::new() } else { format!("{by}{line}") });
    lines.collect::<Vec<_>>().join("\n")
}
