//! Which entries of a stored struct a closure can reach. A member may be stored under any name, also under another's.

use std::marker::PhantomData;

/// Members' names in the source, each with that of its entry.
pub type Names = &'static [(&'static str, &'static str)];

/// A struct whose serde attributes are known. Written by `#[loom::data]`.
pub trait StoredNames {
    /// Those of the members that have an entry of their own.
    const NAMES: Names;
}

impl<T: StoredNames> StoredNames for Box<T> {
    const NAMES: Names = T::NAMES;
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

/// Stands for the type of some part of an argument, which no macro can name.
pub struct Part<T: ?Sized>(PhantomData<T>);

/// The part of an `A` that a function gives. It is not called.
pub fn part_of<A, T: ?Sized>(_: fn(&A) -> &T) -> Part<T> {
    Part(PhantomData)
}

impl<T: StoredNames> Part<T> {
    /// Those of its type. This wins over [`NoStoredNames`].
    pub fn stored_names(&self) -> Names {
        T::NAMES
    }
}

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
