//! What kind of cluster to start.

use std::path::PathBuf;
use std::str::FromStr;

use crate::Access;

/// What kind of cluster to start. The default is five one-core, insecure nodes of the running program.
///
/// ```
/// use loom_local::Options;
///
/// let options = Options { nodes: 7, cores: 2, ..Options::new("target/release/emberfall") };
/// ```
#[derive(Clone, Debug)]
pub struct Options {
    /// A program with a `node` subcommand; by default, the running one.
    pub binary: Option<PathBuf>,
    /// How many nodes.
    pub nodes: usize,
    /// Each node's `--cores`.
    pub cores: usize,
    /// How many zones the nodes are dealt into, in turn; 0 for none.
    pub zones: usize,
    /// Holds all nodes to these processors. They share them, unless there is exactly one for each lane.
    pub cpus: Option<CpuList>,
    /// More flags for every node.
    pub flags: Vec<String>,
    /// More environment variables for every node.
    pub environment: Vec<(String, String)>,
    /// Whether the nodes accept orders to cut and delay their links.
    pub allow_faults: bool,
    /// With this, the nodes are not `--insecure`, and `flags` must name their keys. That folder has the cluster's id for as long as it runs.
    pub access: Option<Access>,
    /// Where the cluster's temporary folder is made; by default, in the system's.
    pub parent_folder: Option<PathBuf>,
    /// Where the nodes' data goes and stays, so that a later cluster of as many nodes goes on from it. By default it is
    /// removed with everything else.
    pub data_folder: Option<PathBuf>,
    /// Whether an insecure node takes a caller that presents a token, such as `player:ada`, for whoever that names.
    pub believe_tokens: bool,
    /// Where the nodes' logs go and stay; by default they are removed with everything else.
    pub log_folder: Option<PathBuf>,
    /// The first node's client port, with the others following; by default, any free ones.
    pub first_port: Option<u16>,
}

impl Options {
    /// The default cluster, of another program.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self { binary: Some(binary.into()), ..Self::default() }
    }

    /// The folder that `flags` or `environment` give the nodes as `--keys`.
    pub(crate) fn keys(&self) -> Option<PathBuf> {
        let joined = self.flags.iter().find_map(|flag| flag.strip_prefix("--keys="));
        let apart = self.flags.iter().skip_while(|flag| *flag != "--keys").nth(1);
        let variable = self.environment.iter().find(|(name, _)| name == "LOOM_KEYS").map(|(_, value)| value);
        joined.or(apart.or(variable).map(String::as_str)).map(PathBuf::from)
    }

    /// The processors that a node is held to. One that joins later has none of its own.
    pub(crate) fn cpus_of(&self, node: usize) -> Option<CpuList> {
        let all = &self.cpus.as_ref()?.0;
        let own = all.get(node * self.cores..(node + 1) * self.cores).filter(|_| all.len() == self.nodes * self.cores);
        Some(CpuList(own.unwrap_or(all).to_vec()))
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            binary: None,
            nodes: 5,
            cores: 1,
            zones: 0,
            cpus: None,
            flags: Vec::new(),
            environment: Vec::new(),
            allow_faults: true,
            access: None,
            parent_folder: None,
            data_folder: None,
            believe_tokens: false,
            log_folder: None,
            first_port: None,
        }
    }
}

/// Processors by number, written like `0-7,16`.
///
/// ```
/// use loom_local::CpuList;
///
/// assert_eq!("0-2,8".parse::<CpuList>().unwrap(), CpuList(vec![0, 1, 2, 8]));
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuList(pub Vec<usize>);

impl FromStr for CpuList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const MAX_CPUS: usize = 1024;
        let mut cpus = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.parse::<usize>(), last.parse::<usize>()) {
                (Ok(first), Ok(last)) if first <= last && last < MAX_CPUS => cpus.extend(first..=last),
                _ => return Err(format!("`{range}` is no range of processors; write them like 0-7,16")),
            }
        }
        Ok(Self(cpus))
    }
}

impl std::fmt::Display for CpuList {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}

#[test]
fn cpu_lists_parse() {
    assert_eq!("0-2,7".parse(), Ok(CpuList(vec![0, 1, 2, 7])));
    assert!("3-1".parse::<CpuList>().is_err());
}
