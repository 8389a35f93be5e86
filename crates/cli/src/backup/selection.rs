//! A backup as a restore reads it: checked whole first, read several times, and perhaps cut down to one subtree.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::os::fd::AsFd;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use loom_client::Path;
use loom_engine::{Surroundings, Survey};
use loom_protocol::Rejection;
use loom_protocol::backup::{Part, SPOOL_KIND};
use loom_protocol::operator::Ban;
use loom_protocol::schema::Kind;

use super::file::{Chunks, Header, Totals};
use super::place::Place;
use super::series;

/// What is to be restored of a verified file.
pub(super) struct Selection {
    file: File,
    /// The file's own.
    whole: Header,
    /// The header that a backup of just the selection would have.
    pub(super) header: Header,
    pub(super) totals: Totals,
    pub(super) kinds: Vec<Kind>,
    pub(super) bans: Vec<Ban>,
    pub(super) survey: Survey,
    pub(super) surroundings: Surroundings,
}

/// Opens a backup so that it can be read again. It may lack the parts that are not `wanted`.
///
/// `path` is a file, `-` for standard input, or a [`Place`], of whose backups `at` chooses one.
pub(super) async fn open(
    path: &std::path::Path,
    at: Option<SystemTime>,
    wanted: impl Fn(&Part) -> bool,
) -> Result<File> {
    if Place::is_remote(path) || path.is_dir() {
        return series::open(&Place::at(path)?, at, wanted).await;
    }
    // `/dev/stdin` can't be opened if it is a socket, or another user's pipe.
    let mut file = if path == "-" { io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(path)? };
    ensure!(at.is_none(), "it is one backup, and --at chooses among those of a directory");
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile().context("can't make a temporary file; TMPDIR says where")?;
    io::copy(&mut file, &mut copy)?;
    copy.rewind()?;
    Ok(copy)
}

impl Selection {
    /// Selects the subtree of `root`, or else all that the file holds.
    pub(super) fn verify(file: File, root: Option<Path>, bar: &ProgressBar) -> Result<Self> {
        let (mut reader, whole) = Chunks::new(BufReader::new(bar.wrap_read(&file)))?;
        let (extent, mut totals) = (whole.extent(), Totals::default());
        let mut header = match root.filter(|root| *root != whole.root) {
            Some(root) => Header { root, without: Vec::new(), ..whole.clone() },
            None => whole.clone(),
        };
        let (mut survey, mut surroundings) = (Survey::new(header.extent()), Surroundings::new(header.root.clone()));
        while let Some(parts) = reader.chunk()? {
            if let Some(Part { context, .. }) = parts.iter().find(|part| !extent.contains(&part.context)) {
                bail!("it says that it holds {}, but has a part of {context}", whole.contents());
            }
            if header.root != whole.root {
                parts.iter().try_for_each(|part| surroundings.add(part)).map_err(unsound)?;
            }
            let parts = within(&header.root, parts);
            parts.iter().try_for_each(|part| survey.add(part)).map_err(unsound)?;
            totals.add(&parts);
        }
        surroundings.finish();
        survey.finish().map_err(unsound)?;
        let is_there = header == whole || (extent.contains(&header.root) && totals.contexts > 0);
        ensure!(is_there, "it holds {}, and has no context {}", whole.contents(), header.root);
        if whole.root.is_root() {
            header.has_tables = Some(surroundings.has_tables || whole.has_tables == Some(true));
        }
        let (kinds, bans) = (reader.reader.kinds, reader.reader.bans);
        Ok(Self { file, whole, header, totals, kinds, bans, survey, surroundings })
    }

    /// The version that an owner of the selection had at the backup, if the file tells.
    pub(super) fn version_of_owner(&self, owner: &Path) -> Option<u32> {
        match self.whole.root.contains(owner) {
            true => Some(self.surroundings.owners.get(owner).copied().unwrap_or(1)),
            false => self.whole.owners.get(owner).copied(),
        }
    }

    /// Reads the selected parts from the start, a chunk at a time.
    ///
    /// A shard's spool of facts serves other subtrees too, and a deletion leaves it alone. So does a restore in place.
    pub(super) fn chunks(
        &self,
        is_in_place: bool,
        bar: &ProgressBar,
    ) -> Result<impl Iterator<Item = Result<Vec<Part>>>> {
        let mut file = &self.file;
        file.rewind()?;
        let (mut reader, header) = Chunks::new(BufReader::new(bar.wrap_read(file)))?;
        ensure!(header == self.whole, "the file changed while it was read");
        Ok(std::iter::from_fn(move || reader.chunk().transpose()).map(move |parts| {
            let mut parts = within(&self.header.root, parts?);
            parts.retain(|part| !is_in_place || part.context.last().is_none_or(|(kind, _)| kind != SPOOL_KIND));
            parts.iter_mut().try_for_each(|part| self.surroundings.settle(part)).map_err(unsound)?;
            Ok(parts)
        }))
    }
}

fn unsound(why: Rejection) -> anyhow::Error {
    anyhow!(why.message)
}

/// The calls that have expired at an owner of `root` have expired in the subtree too, so those parts are taken along.
fn within(root: &Path, parts: Vec<Part>) -> Vec<Part> {
    let select = |part: Part| match root.contains(&part.context) {
        true => Some(part),
        false if part.context.contains(root) && part.is_expiry() => Some(Part { context: root.clone(), ..part }),
        false => None,
    };
    parts.into_iter().filter_map(select).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::backup::file::Writer;

    fn part(context: &str, cells: &[u8]) -> Part {
        Part {
            context: context.parse().unwrap(),
            exists: cells.is_empty(),
            sleeps: false,
            cells: if cells.is_empty() { &[2, 0, 1, 0, 1] } else { cells }.to_vec().into(),
        }
    }

    fn select(root: &str, without: &[&str], parts: Vec<Part>, selected: Option<&str>) -> Result<Vec<Part>> {
        let header = json!({
            "root": root, "without": without, "stamp": {"clock": 0, "shard": 0}, "at": 1, "layout": 1, "application": "a"
        });
        let mut file = tempfile::tempfile().unwrap();
        let mut writer = Writer::new(&file, serde_json::from_value(header).unwrap()).unwrap();
        writer.chunk(parts).unwrap();
        writer.finish().unwrap();
        file.rewind().unwrap();
        let bar = ProgressBar::hidden();
        let selection = Selection::verify(file, selected.map(|root| root.parse().unwrap()), &bar)?;
        Ok(selection.chunks(true, &bar)?.collect::<Result<Vec<_>>>()?.concat())
    }

    #[test]
    fn a_file_with_a_part_outside_its_root_is_refused() {
        let is_sound = |root, without: &[&str], context| select(root, without, vec![part(context, &[])], None).is_ok();
        assert!(is_sound("/a:new", &[], "/a:new/b:c") && is_sound("/", &["a"], "/b:a"));
        assert!(
            !is_sound("/a:new", &[], "/a:newer") && !is_sound("/a:new", &[], "/") && !is_sound("/", &["a"], "/a:b")
        );
    }

    #[test]
    fn a_restore_in_place_leaves_a_spool_of_facts_alone() {
        let parts = vec![part("/a:1", &[]), part("/a:1/loom.spool:facts", &[1, 0x16, 1, 1, 1])];
        assert_eq!(select("/a:1", &[], parts, None).unwrap(), [part("/a:1", &[])]);
    }

    #[test]
    fn a_subtree_takes_along_what_has_expired_at_its_owners() {
        let expiry = [1, Part::EXPIRY_KEY, 1, 9, 1];
        let world = || {
            vec![
                part("/", &expiry),
                part("/", &[2, 0, 4, 0, 1]),
                part("/a:2", &expiry),
                part("/a:1", &[]),
                part("/a:10", &[]),
            ]
        };
        assert_eq!(select("/", &[], world(), Some("/a:1")).unwrap(), [part("/a:1", &expiry), part("/a:1", &[])]);
        assert!(select("/", &[], world(), Some("/a:3")).unwrap_err().to_string().contains("no context /a:3"));
    }
}
