//! Serde, as the derives of a tagged `#[loom::data]` enum see it.
//!
//! Serde reads such an enum through a buffer, which knows none of the forms that JSON gives to keys and floats. So each field is read
//! by [`read_part`]. A named one can't say so with `deserialize_with`, since it could then no longer be absent.

pub use ::serde::*;

/// Decodes a field of a variant.
#[inline]
pub fn read_part<'de, D: Deserializer<'de>, T: Deserialize<'de>>(part: D) -> Result<T, D::Error> {
    loom_protocol::values::read_buffered(part)
}

struct Part<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Part<T> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(part: D) -> Result<Self, D::Error> {
        read_part(part).map(Self)
    }
}

#[allow(missing_docs, reason = "each item stands for Serde's of the same name")]
pub mod de {
    use ::serde::de::MapAccess as Plain;
    pub use ::serde::de::*;

    /// The methods that the derive calls by this trait's name.
    pub trait MapAccess<'de>: Plain<'de> {
        #[inline]
        fn next_key<K: Deserialize<'de>>(&mut self) -> Result<Option<K>, Self::Error> {
            Plain::next_key(self)
        }

        #[inline]
        fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Self::Error> {
            Plain::next_key_seed(self, seed)
        }

        #[inline]
        fn next_value<V: Deserialize<'de>>(&mut self) -> Result<V, Self::Error> {
            Plain::next_value(self).map(|super::Part(value)| value)
        }

        #[inline]
        fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Self::Error> {
            Plain::next_value_seed(self, seed)
        }
    }

    impl<'de, A: Plain<'de>> MapAccess<'de> for A {}
}
