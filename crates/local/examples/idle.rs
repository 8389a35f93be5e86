//! What a node costs while nothing happens, in clusters of different sizes. It should not depend on the size.
//!
//! ```text
//! cargo build --release && cargo run --release -p loom-local --example idle -- target/release/emberfall 50 200
//! ```

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use loom_local::{LocalCluster, Options};

/// The links that nodes open while they meet are closed after a minute without use.
const SETTLING: Duration = Duration::from_secs(70);
const MEASURED: Duration = Duration::from_secs(20);

/// A title, the metric, whether it is a rate, and its scale.
const COLUMNS: [(&str, &str, bool, f64); 5] = [
    ("links", "loom_peer_connections", false, 1.0),
    ("packets/s", "loom_peer_messages_sent_total", true, 1.0),
    ("KB/s", "loom_peer_bytes_sent_total", true, 1e-3),
    ("% of a core", "process_cpu_seconds_total", true, 100.0),
    ("MB", "process_resident_memory_bytes", false, 1e-6),
];

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let binary = arguments.next().context("give an application's binary, and then the numbers of nodes")?;
    for nodes in arguments {
        let began = Instant::now();
        let cluster = LocalCluster::start(Options { nodes: nodes.parse()?, ..Options::new(&binary) })?;
        println!("{nodes} nodes, serving after {:.1?}. For one node, the median and the most:", began.elapsed());
        sleep(SETTLING);
        let before = read_metrics(&cluster)?;
        sleep(MEASURED);
        let after = read_metrics(&cluster)?;
        for (title, metric, is_rate, scale) in COLUMNS {
            let of_node = |((then, old), (now, new)): (&(Instant, String), &(Instant, String))| {
                let (old, new) = (value(old, metric)?, value(new, metric)?);
                Ok(scale * if is_rate { (new - old) / (*now - *then).as_secs_f64() } else { new })
            };
            let mut figures = before.iter().zip(&after).map(of_node).collect::<Result<Vec<f64>>>()?;
            figures.sort_by(f64::total_cmp);
            println!("{title:>14} {:8.2} {:8.2}", figures[figures.len() / 2], figures[figures.len() - 1]);
        }
    }
    Ok(())
}

fn read_metrics(cluster: &LocalCluster) -> Result<Vec<(Instant, String)>> {
    let read = |address: &String| Ok((Instant::now(), cluster.operator().request(address, "/metrics", None)?.1));
    cluster.addresses().iter().map(read).collect()
}

fn value(page: &str, metric: &str) -> Result<f64> {
    let text = page.lines().find_map(|line| line.strip_prefix(metric)?.strip_prefix(' '));
    Ok(text.with_context(|| format!("there is no metric {metric}"))?.parse()?)
}
