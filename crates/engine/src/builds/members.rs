//! The names under which any build of a cluster has stored members of structs.

use std::collections::{BTreeMap, BTreeSet};

use loom_protocol::Path;
use loom_protocol::schema::Kind;

use super::kind_of;
use crate::state::FieldId;

/// By kind, and by the number of the field. An alias is not among them, since no build is known to have written it.
#[derive(Default)]
pub(crate) struct StoredMembers(BTreeMap<String, BTreeMap<u32, BTreeSet<String>>>);

impl StoredMembers {
    pub(super) fn of<'a>(kinds: impl Iterator<Item = &'a Kind>) -> Self {
        let mut all = Self::default();
        for kind in kinds {
            for field in kind.fields.keys() {
                let names = all.0.entry(kind.name.clone()).or_default().entry(FieldId::of(field).number()).or_default();
                for (name, members) in kind.read_in_field(field) {
                    names.insert(name.to_owned());
                    names.extend(members[name].names.written.clone());
                }
            }
        }
        all
    }

    pub(crate) fn contains(&self, context: &Path, field: FieldId, name: &str) -> bool {
        let names = self.0.get(kind_of(context)).and_then(|fields| fields.get(&field.number()));
        names.is_some_and(|names| names.contains(name))
    }
}
