//! Reads one context of a backup by the backup's stored schema, where no application is at hand.

use std::collections::BTreeMap;

use loom_protocol::backup::{Extent, Part};
use loom_protocol::schema::{Kind, ROOT, Type, read_key_part};
use loom_protocol::{Encoding, Path, Payload};
use serde_json::{Map, Value, json};

use super::fragments;
use crate::records::{Record, StoredManifest};
use crate::state::layout::{CHILD, FieldId, MANIFEST, VERSION_FIELD, read_counter};
use crate::state::manifest::Manifest;

/// A context's state for people, just as it is stored.
#[derive(Debug, Default)]
pub struct StoredContext {
    /// Those that have been written. One that no stored schema names goes by its id.
    pub fields: Map<String, Value>,
    /// Each as `kind:name`.
    pub children: Vec<String>,
}

/// A field's cells, by the rest of their keys.
type Cells<'a> = BTreeMap<&'a [u8], Vec<u8>>;

impl StoredContext {
    /// From all of the context's parts. Nothing if they are malformed.
    pub fn read(context: &Path, parts: &[Part], kinds: &[Kind]) -> Option<Self> {
        let (mut stored, mut fields) = (Self::default(), BTreeMap::<[u8; 4], Cells<'_>>::new());
        for part in parts {
            for fragment in fragments(part, &Extent::default()).ok()? {
                if let Some((field, rest)) = FieldId::split(fragment.key) {
                    fields.entry(field.prefix()).or_default().entry(rest).or_default().extend(fragment.value);
                } else if let Some(child) = fragment.key.strip_prefix(CHILD) {
                    stored.children.push(String::from_utf8_lossy(child).into());
                }
            }
        }
        let version = fields.remove(&VERSION_FIELD.prefix()).and_then(|mut cells| cells.pop_first());
        let version = version.and_then(|(_, cell)| u32::try_from(read_counter(Some(&cell))?).ok());
        stored.fields.extend(version.map(|version| ("$version".into(), version.into())));

        let mut kinds =
            Vec::from_iter(kinds.iter().filter(|it| it.name == context.last().map_or(ROOT, |(kind, _)| kind)));
        kinds.sort_by_key(|kind| kind.version != version.unwrap_or(1));
        let tables = kinds.iter().flat_map(|kind| &kind.fields).filter(|(_, field)| field.shape == "shared");
        let manifest = tables.clone().next().and_then(|_| fields.remove(&MANIFEST.prefix())?.pop_first());
        let manifest = manifest.map(|(_, cell)| StoredManifest::from_cell(&cell)).transpose().ok()?;
        let manifest = Manifest::new(manifest, version.unwrap_or(1));
        for (name, table) in tables {
            // Another version may have had another sort of field under this name.
            if kinds.iter().find_map(|kind| kind.fields.get(name)) != Some(table) {
                continue;
            }
            let labels = [format!("{name}.draft"), name.clone()];
            for (side, label) in manifest.draft_and_published(FieldId::of(name)).into_iter().zip(labels) {
                let rows = fields.remove(&side.prefix());
                stored.fields.extend(rows.map(|rows| (label, show_field("map", table.key.as_ref(), rows))));
            }
        }
        for (id, cells) in fields {
            let declared =
                kinds.iter().flat_map(|kind| &kind.fields).find(|(name, _)| FieldId::of(name).prefix() == id);
            let name = declared.map_or_else(|| format!("#{:06x}", u32::from_be_bytes(id)), |(name, _)| name.clone());
            let (shape, key) = declared.map_or(("", None), |(_, field)| (&*field.shape, field.key.as_ref()));
            stored.fields.insert(name, show_field(shape, key, cells));
        }
        Some(stored)
    }
}

fn show_field(shape: &str, key: Option<&Type>, mut cells: Cells<'_>) -> Value {
    if shape == "recent" {
        let count = cells.remove(&[][..]).map(show_value);
        let mut entries = Vec::from_iter(cells.into_values().map(show_value));
        entries.sort_by_key(|entry| entry[0].as_u64());
        return json!({ "count": count, "entries": entries });
    }
    let has_keys = matches!(shape, "map" | "ranked") || cells.len() > 1;
    if !has_keys && let Some(only) = cells.remove(&[][..]) {
        return show_value(only);
    }
    let label = |stored: &[u8]| match key.and_then(|key| show_key(key, stored)) {
        Some(Value::String(text)) => text,
        Some(other) => other.to_string(),
        None => stored.escape_ascii().to_string(),
    };
    cells.into_iter().map(|(stored, value)| (label(stored), show_value(value))).collect()
}

fn show_key(key: &Type, mut stored: &[u8]) -> Option<Value> {
    match key {
        Type::Integer { min: 0.., .. } => Some(u64::from_be_bytes(stored.try_into().ok()?).into()),
        Type::Integer { .. } => Some((i64::from_be_bytes(stored.try_into().ok()?) ^ i64::MIN).into()),
        Type::Tuple(parts) => {
            parts.iter().map(|part| show_key(part, &read_key_part::<Vec<u8>>(&mut stored)?)).collect()
        }
        Type::Special(_, form) => show_key(form, stored),
        _ => Some(str::from_utf8(stored).ok()?.into()),
    }
}

fn show_value(bytes: Vec<u8>) -> Value {
    let value = Payload { encoding: Encoding::Binary, bytes };
    value.to_json().unwrap_or_else(|_| json!({ "not_json": value.bytes.escape_ascii().to_string() }))
}
