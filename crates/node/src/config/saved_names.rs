//! The last good addresses of names. They are kept in the data directory, for a restart while the name server is down.
//!
//! The file is only a cache, so a damaged one counts as empty.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use loom_net::Resolver;

const FILE: &str = "addresses.json";
/// How long a dial waits for the first addresses of a name. The look-up goes on, and a later dial uses its answer.
const PATIENCE: Duration = Duration::from_millis(1500);

pub(crate) type Saved = BTreeMap<String, Vec<SocketAddr>>;

/// A resolver that knows what the node's last process knew.
pub(crate) fn resolver(data: &Path) -> Resolver {
    let resolver = Resolver::new(PATIENCE);
    for (address, found) in load(data) {
        resolver.restore(&address, found);
    }
    resolver
}

fn load(data: &Path) -> Saved {
    fs::read(data.join(FILE)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
}

pub(crate) fn save(data: &Path, saved: &Saved) -> io::Result<()> {
    let draft = data.join(FILE).with_extension("new");
    fs::write(&draft, serde_json::to_vec(saved)?)?;
    fs::rename(draft, data.join(FILE))
}
