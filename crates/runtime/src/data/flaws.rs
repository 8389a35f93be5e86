//! What keeps a type from surviving JSON. Such a type may be stored and passed between contexts, but no client may see it.

use std::any::type_name;

/// What a type's values are in JSON, as far as an option or a map around it has to know.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JsonForm {
    /// Never null, and read from a key's text as it was written.
    Fixed,
    /// Always null.
    Null,
    /// Null for `None`.
    Optional,
    /// A number of any kind.
    Number,
    /// Any value, null too.
    Any,
}

/// Why two values of a type are one in JSON, or one value is two.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    /// An option of a type with this form, whose `Some` may be null.
    SomeIsNull(JsonForm),
    /// A map whose keys have this form.
    Key(JsonForm),
    /// A `RawValue`, which only an argument must not hold.
    JsonText,
}

/// A part of a type that does not survive JSON.
pub(crate) struct Flaw {
    cause: Cause,
    /// The part's Rust type.
    part: &'static str,
    /// The member or the type of the author's that holds it directly, if any.
    within: Option<String>,
}

/// Finds the flaws of one type.
pub type FindFlaws = fn() -> Flaws;

/// Those of one type.
#[derive(Default)]
pub struct Flaws {
    found: Vec<Flaw>,
    /// The named types that are being described, each with the member that is.
    open: Vec<(String, Option<&'static str>)>,
}

impl Flaws {
    pub(super) fn enter(&mut self, name: &str) {
        self.open.push((name.to_owned(), None));
    }

    pub(super) fn leave(&mut self) {
        self.open.pop();
    }

    pub(super) fn set_member(&mut self, name: Option<&'static str>) {
        if let Some((_, member)) = self.open.last_mut() {
            *member = name;
        }
    }

    pub(super) fn note<Part>(&mut self, cause: Cause) {
        let within = self.place();
        self.found.push(Flaw { cause, part: type_name::<Part>(), within });
    }

    /// Takes over those of a key, which has been described apart.
    pub(super) fn adopt(&mut self, of_key: Self) {
        let place = self.place();
        let placed = |flaw: Flaw| Flaw { within: flaw.within.or_else(|| place.clone()), ..flaw };
        self.found.extend(of_key.found.into_iter().map(placed));
    }

    fn place(&self) -> Option<String> {
        let (name, member) = self.open.last()?;
        Some(member.map_or_else(|| name.clone(), |member| format!("{name}.{member}")))
    }

    /// Each flaw of what clients get, or else of an argument, as what is wrong and what to write instead.
    pub(crate) fn explain(self, is_argument: bool) -> impl Iterator<Item = (String, &'static str)> {
        let matters = move |flaw: &Flaw| is_argument || !matches!(flaw.cause, Cause::JsonText);
        self.found.into_iter().filter(matters).map(|Flaw { cause, part, within }| {
            let (why, remedy) = cause.explain();
            let within = within.map(|place| format!(", in `{place}`")).unwrap_or_default();
            (format!("`{}`{within}: {why}", without_modules(part)), remedy)
        })
    }
}

impl Cause {
    fn explain(self) -> (&'static str, &'static str) {
        match self {
            Self::SomeIsNull(JsonForm::Null) => ("`Some(())` and `None` are both `null`", "Use a `bool`."),
            Self::SomeIsNull(JsonForm::Any) => {
                ("`Some` of null and `None` are both `null`", "Leave out the `Option`, since its contents can be null.")
            }
            Self::SomeIsNull(_) => (
                "`Some(None)` and `None` are both `null`",
                "Use a `#[loom::data]` enum with a variant for each case, such as `enum Change<T> { Keep, Clear, Set(T) }`.",
            ),
            Self::Key(JsonForm::Optional) => (
                "the key `None` is the text \"null\"",
                "Use a `#[loom::data]` enum as the key, such as `enum Payee { Nobody, Guild(Name) }`, or a list of pairs.",
            ),
            Self::Key(_) => ("every key comes back as text", "Use keys of a fixed type, or a list of pairs."),
            Self::JsonText => (
                "it is another value in JSON than in binary, so a retry would not be recognized",
                "Use a `loom::Raw` or a `serde_json::Value`.",
            ),
        }
    }
}

/// A type's name as an author writes it.
fn without_modules(name: &str) -> String {
    let words = name.split_inclusive(|letter: char| !letter.is_alphanumeric() && !"_:".contains(letter));
    words.map(|word| word.rsplit_once("::").map_or(word, |(_, last)| last)).collect()
}
