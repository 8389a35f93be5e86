//! Measures a change to a view, and makes it in a copy.

use serde_json::Value;

use crate::{BadPayload, Change, Payload};

impl Change {
    /// The most bytes that it takes in a message, in either encoding.
    pub fn bytes(&self) -> usize {
        let keys: usize = self.keys().iter().map(|key| key.len() + 3).sum();
        let binary = keys + self.value().map_or(0, |value| value.bytes.len()) + 8;
        binary.max(self.json().len() + 1)
    }

    /// Makes the change in a copy. It fails if the value is malformed, or the member's parent is no object.
    pub fn apply(&self, view: &mut Value) -> Result<(), BadPayload> {
        let value = self.value().map(Payload::to_json).transpose()?;
        let Some((last, way)) = self.keys().split_last() else {
            *view = value.ok_or_else(|| BadPayload("a whole view can't be removed".into()))?;
            return Ok(());
        };
        let parent = way.iter().try_fold(view, |object, key| object.get_mut(key.as_str()));
        let Some(parent) = parent.and_then(Value::as_object_mut) else {
            return Err(BadPayload(format!("the copy has no object at {way:?}")));
        };
        match value {
            Some(value) => parent.insert(last.to_string(), value),
            None => parent.remove(last.as_str()),
        };
        Ok(())
    }
}
