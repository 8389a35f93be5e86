//! Which entries of a stored struct a closure can reach. A member may be stored under any name, also under another's.

/// Members' names in the source, each with that of its entry.
pub type Names = &'static [(&'static str, &'static str)];

/// A struct whose serde attributes are known. Written by `#[loom::data]`.
pub trait StoredNames {
    /// Those of the members that have an entry of their own.
    const NAMES: Names;
    /// Those of the members that every value must have, and under that name alone. Only such a member can be a `home`.
    const PLAIN: Names;
}

impl<T: StoredNames> StoredNames for Box<T> {
    const NAMES: Names = T::NAMES;
    const PLAIN: Names = T::PLAIN;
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
