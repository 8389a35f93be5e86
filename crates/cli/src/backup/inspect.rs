//! Shows one context of a backup, without a cluster.

use std::io::BufReader;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use loom_client::Path;
use loom_engine::StoredContext;
use loom_protocol::backup::Part;
use serde_json::json;

use super::file::Chunks;
use super::selection;
use crate::screen::Screen;

/// `entry` narrows it down to one key of one map.
pub(crate) async fn inspect(
    context: &Path,
    entry: Option<(String, String)>,
    from: &std::path::Path,
    at: Option<SystemTime>,
    screen: Screen,
) -> Result<()> {
    let (name, wanted) = (from.display(), |part: &Part| part.context == *context);
    let read = async {
        let (mut reader, header) = Chunks::new(BufReader::new(selection::open(from, at, wanted).await?))?;
        let mut parts = Vec::new();
        while let Some(chunk) = reader.chunk()? {
            parts.extend(chunk.into_iter().filter(wanted));
        }
        anyhow::Ok((header, reader.reader.kinds, parts))
    };
    let (header, kinds, parts) = read.await.with_context(|| format!("can't read {name}"))?;
    let taken = crate::dates::to_the_ms(header.taken());
    let exists = parts.iter().any(|part| part.exists) || context.is_root() && header.root.is_root();
    ensure!(exists, "the backup of {taken} holds {}, and has no context {context}", header.contents());
    let stored = StoredContext::read(context, &parts, &kinds);
    let StoredContext { mut fields, mut children } = stored.context("the backup is damaged")?;
    if let Some((field, key)) = entry {
        let value = fields.get(&field).and_then(|entries| entries.get(&key));
        let value =
            value.with_context(|| format!("in the backup of {taken}, `{field}` of {context} has no entry {key}"))?;
        (fields, children) = ([(field, json!({ key: value }))].into_iter().collect(), Vec::new());
    }
    let stamp = header.stamp.to_string();
    let answer = json!({ "context": context, "at": header.at, "stamp": stamp, "fields": fields, "children": children });
    screen.show(&answer, |answer| {
        let owns = if children.is_empty() { String::new() } else { format!("\nIt owns {}.", children.join(", ")) };
        format!("{context} as of {taken}\n{:#}{owns}", answer["fields"])
    })
}
