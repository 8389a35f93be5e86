//! The operator's search for a name, which finds contexts of any kind.

use anyhow::{Result, bail, ensure};
use loom_client::Path;
use loom_protocol::{BadPath, is_name};
use serde_json::Value;

use crate::connection::Connection;
use crate::screen::{Screen, rows, text};

/// A context, as an operator gives it.
#[derive(Clone)]
pub(crate) enum Target {
    At(Path),
    Named(String, String),
}

impl std::str::FromStr for Target {
    type Err = BadPath;

    fn from_str(text: &str) -> Result<Self, BadPath> {
        match text.trim().split_once(':').filter(|(kind, name)| is_name(kind) && is_name(name)) {
            Some((kind, name)) => Ok(Self::Named(kind.into(), name.into())),
            None => text.trim().parse().map(Self::At),
        }
    }
}

impl Target {
    /// A name must be that of exactly one context.
    pub(crate) async fn path(&self, cluster: &Connection, screen: Screen) -> Result<Path> {
        let name = match self {
            Self::At(path) => return Ok(path.clone()),
            Self::Named(kind, name) => format!("{kind}:{name}"),
        };
        match &paths(&search(&name, cluster, screen).await?)[..] {
            [path] => Ok(path.parse()?),
            several => bail!("several contexts are called {name}, so give a path: {}", several.join(", ")),
        }
    }
}

pub(crate) async fn find(name: &str, cluster: &Connection, screen: Screen) -> Result<()> {
    let mut answer = search(name, cluster, screen).await?;
    answer["context"] = answer["found"][0]["context"].clone();
    screen.show(&answer, |answer| paths(answer).join("\n"))?;
    if answer["truncated"] == true && !screen.json {
        eprintln!("More contexts have that name.");
    }
    Ok(())
}

/// Fails unless something is found.
async fn search(name: &str, cluster: &Connection, screen: Screen) -> Result<Value> {
    let _spinner = screen.spinner(format!("Looking for {name}"));
    let answer: Value = cluster.operator()?.get("find", &[("name", name), ("limit", "100")]).await?;
    if rows(&answer["found"]).is_empty() {
        let silent = rows(&answer["missing_shards"]).len();
        ensure!(
            silent == 0,
            "{name} was not found, but {silent} of the shards did not answer; `loom status` may say why"
        );
        bail!("no context is called {name}");
    }
    Ok(answer)
}

fn paths(answer: &Value) -> Vec<String> {
    rows(&answer["found"]).iter().map(|found| text(&found["context"])).collect()
}
