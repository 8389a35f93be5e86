//! How a [`Rejection`] is stored and sent between nodes.
//!
//! Stored rejections have three members, and `postcard` can't tell that a fourth is missing. So there a refusal's fields follow its
//! code, which is never longer than a name otherwise.

use std::borrow::Cow;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::{Path, Rejection};

const BEFORE_FIELDS: char = '\0';

#[derive(Serialize, Deserialize)]
#[serde(rename = "Rejection")]
struct Readable {
    code: String,
    message: String,
    moved_to: Option<Path>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fields: Option<Box<Value>>,
}

impl Serialize for Rejection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            let Self { code, message, moved_to, fields } = self.clone();
            return Readable { code: code.into(), message, moved_to, fields }.serialize(serializer);
        }
        let with_fields = |fields| Cow::Owned(format!("{}{BEFORE_FIELDS}{fields}", self.code));
        let code = self.fields.as_ref().map_or(Cow::Borrowed(self.code.as_str()), with_fields);
        (code, &self.message, &self.moved_to).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rejection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let Readable { code, message, moved_to, fields } = Readable::deserialize(deserializer)?;
            return Ok(Self { code: code.into(), message, moved_to, fields });
        }
        let (code, message, moved_to): (String, _, _) = Deserialize::deserialize(deserializer)?;
        let (code, fields) = code.split_once(BEFORE_FIELDS).unwrap_or((&code, "null"));
        Ok(Self {
            code: code.into(),
            message,
            moved_to,
            fields: serde_json::from_str(fields).map_err(D::Error::custom)?,
        })
    }
}
