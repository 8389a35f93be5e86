//! What `dead-letters` and `tasks` share: reading a long list, and changing what is in it by ids of the form `PATH@…`.

use anyhow::{Result, ensure};
use loom_client::{Error, Operator, Path};
use serde_json::{Value, json};

use crate::screen::{Column, Screen, rows, table, text};

/// The most that one request may list or name.
const PER_REQUEST: usize = 1000;

/// A list of the operator's API.
pub(crate) struct Listing {
    pub(crate) endpoint: &'static str,
    /// The field of the answer that has the items.
    pub(crate) field: &'static str,
    pub(crate) columns: &'static [Column],
    pub(crate) if_empty: &'static str,
}

impl Listing {
    /// The ids of the subtree's items that are chosen, and how many more are left out because they may have been applied.
    pub(crate) async fn choose(
        &self,
        operator: &Operator,
        subtree: &Path,
        is_chosen: impl Fn(&Value) -> bool,
        even_if_applied: bool,
    ) -> Result<(Vec<String>, usize)> {
        let (mut ids, mut left) = (Vec::new(), 0);
        let choose = |item: &Value| match even_if_applied || item["may_be_applied"] != true {
            _ if !is_chosen(item) => {}
            true => ids.push(crate::screen::text(&item["id"])),
            false => left += 1,
        };
        self.visit(operator, subtree, None, usize::MAX, choose).await?;
        Ok((ids, left))
    }

    pub(crate) async fn show(
        &self,
        operator: &Operator,
        screen: Screen,
        subtree: &Path,
        after: Option<String>,
        limit: usize,
    ) -> Result<()> {
        let mut items = Vec::new();
        let next = self.visit(operator, subtree, after, limit, |item| items.push(item.clone())).await?;
        screen.show(&json!({self.field: items, "next": next}), |_| {
            let listed = table(&items, self.columns, self.if_empty);
            match &next {
                Some(next) => format!("{listed}\nThere may be more. To see them, add: --after {next}"),
                None => listed,
            }
        })
    }

    /// Visits up to `limit` items, and returns where to go on if there may be more.
    pub(crate) async fn visit(
        &self,
        operator: &Operator,
        subtree: &Path,
        mut after: Option<String>,
        mut limit: usize,
        mut visit: impl FnMut(&Value),
    ) -> Result<Option<String>> {
        while limit > 0 {
            let wanted = limit.min(PER_REQUEST).to_string();
            let mut query = vec![("context", subtree.as_str()), ("limit", &wanted)];
            query.extend(after.as_deref().map(|after| ("after", after)));
            let answer: Value = operator.get(self.endpoint, &query).await?;
            let silent = &answer["missing_shards"];
            ensure!(
                rows(silent).is_empty(),
                "these shards did not answer: {}; see `loom status`, and try again",
                text(silent)
            );
            for item in rows(&answer[self.field]) {
                visit(item);
                limit = limit.saturating_sub(1);
            }
            after = answer["next"].as_str().map(str::to_owned);
            if after.is_none() {
                break;
            }
        }
        Ok(after)
    }
}

/// Returns how many of them were still there.
pub(crate) async fn change(operator: &Operator, endpoint: &str, ids: &[String], mut body: Value) -> Result<usize> {
    fn address(id: &str) -> Option<&str> {
        Some(id.rsplit_once('@')?.0)
    }
    let batches = ids.chunk_by(|a, b| address(a) == address(b)).flat_map(|ids| ids.chunks(PER_REQUEST));
    let (mut found, mut batches) = (0, Vec::from_iter(batches.rev()));
    while let Some(ids) = batches.pop() {
        body["ids"] = json!(ids);
        match operator.post::<Value>(endpoint, &body).await {
            // Together they are too large for one event, which has changed nothing.
            Err(Error::Operator { message, .. }) if message.ends_with("EVENT_BYTES") && ids.len() > 1 => {
                batches.extend(ids.rchunks(ids.len().div_ceil(2)));
            }
            answer => found += answer?["found"].as_u64().unwrap_or(0) as usize,
        }
    }
    Ok(found)
}

pub(crate) fn report(screen: Screen, done: &str, found: usize, named: usize) -> Result<()> {
    screen.show(&json!({ "found": found }), |_| match named.saturating_sub(found) {
        0 => format!("{done}: {found}."),
        absent => format!("{done}: {found}. Unknown, or already retried or discarded: {absent}."),
    })
}

/// The same, for a retry that has `left` some out because they may have been applied.
pub(crate) fn report_retry(screen: Screen, verb: &str, found: usize, asked: usize, left: usize) -> Result<()> {
    if left == 0 {
        return report(screen, verb, found, asked);
    }
    screen.show(&json!({ "found": found, "may_be_applied": left }), |_| {
        format!(
            "{verb}: {found}. Left, since they may have had their effects before a restore: {left}. To retry those too, add \
             --even-if-applied."
        )
    })
}
