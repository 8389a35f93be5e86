//! Reaches the buffer in which Serde keeps the parts of a tagged enum, and whose types are private.

use std::any::type_name;

use serde::Deserialize;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{DeserializeSeed, Deserializer, IntoDeserializer, SeqAccess};

/// Whether this type fills or reads Serde's buffers.
#[inline]
pub(super) fn is_of_buffer<T>() -> bool {
    type_name::<T>().starts_with("serde::private::de::content::Content")
}

/// Decodes a `T` from a buffer, which takes `part` over without a copy if that is one.
///
/// So `T` meets one type of decoder whatever `D` is. Otherwise a recursive type would have guards compiled around guards without end.
pub(super) fn by_way_of_buffer<'de, D: Deserializer<'de>, T: Deserialize<'de>>(part: D) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(tag = "tag")]
    enum Buffered<T> {
        Part { value: T },
    }

    let items = TagAndPart { tag: Some("Part"), part: Some(part) };
    Buffered::deserialize(SeqAccessDeserializer::new(items)).map(|Buffered::Part { value }| value)
}

struct TagAndPart<D> {
    tag: Option<&'static str>,
    part: Option<D>,
}

impl<'de, D: Deserializer<'de>> SeqAccess<'de> for TagAndPart<D> {
    type Error = D::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, D::Error> {
        match self.tag.take() {
            Some(tag) => seed.deserialize(tag.into_deserializer()).map(Some),
            None => self.part.take().map(|part| seed.deserialize(part)).transpose(),
        }
    }
}
