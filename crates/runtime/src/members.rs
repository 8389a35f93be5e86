//! Which entries of a stored struct a closure can reach. A member may be stored under any name, also under another's.

use loom_units::stable_hash;

/// Members' names in the source, each with that of its entry.
pub type Names = &'static [(&'static str, &'static str)];

/// A struct with named members. Written by `#[loom::data]`.
#[diagnostic::on_unimplemented(
    message = "a variant of an internally tagged enum can't hold a `{Self}`, since the tag is written among its members",
    note = "let it hold a `#[loom::data]` struct with named members, or give the variant named members of its own"
)]
pub trait StoredNames {
    /// Those of all its members.
    const NAMES: Names;
    /// Those of the members that every value must have, and under that name alone. Only such a member can be a `home`.
    const PLAIN: Names;
}

impl<T: StoredNames> StoredNames for Box<T> {
    const NAMES: Names = T::NAMES;
    const PLAIN: Names = T::PLAIN;
}

/// Compiles only if the members of a `T` can be written beside the `tag` of an enum.
pub const fn check_beside_tag<T: StoredNames>(tag: &str) {
    let mut names = T::NAMES;
    while let [(_, name), rest @ ..] = names {
        let is_tag = stable_hash(name.as_bytes()) == stable_hash(tag.as_bytes());
        assert!(
            !is_tag,
            "a variant holds a struct that has a member with the name of the enum's tag: rename one of them"
        );
        names = rest;
    }
}

/// For a field whose values have no [`StoredNames`]. The field's inherent function wins where there is one.
pub trait NoStoredNames {
    /// None at all.
    #[inline]
    fn stored_names(&self) -> Names {
        &[]
    }
}

impl<F> NoStoredNames for F {}

/// All that the closure of an `update` uses of its struct.
#[derive(Clone, Copy)]
pub struct Used {
    /// By their names in the source.
    pub members: &'static [&'static str],
    /// Those of the struct.
    pub stored_names: Names,
}

impl Used {
    /// The names of their entries. None if one is not known to have an entry, since it may then stand for all of the struct.
    pub(crate) fn entries(self) -> Option<Vec<&'static str>> {
        self.members.iter().map(|member| Some(self.stored_names.iter().find(|(name, _)| name == member)?.1)).collect()
    }
}
