//! Mends the tree, so that a context exists exactly if its owner lists it, and no context is in two places.
//!
//! A context is left out only on an intact shard's word that it has gone, or for a later self elsewhere. Any other is kept, and its
//! owners list it again.

use std::collections::{BTreeMap, BTreeSet};

use loom_engine::stored::{Damaged, Kind};
use loom_layout::addressee::Journey;
use loom_layout::layout::{CHILD, EXISTS, FORWARDING, Key, RESTORING, VERSION_FIELD, identity_of, join, write_counter};
use loom_layout::records::{Damage, Record};
use loom_pages::Cells;
use loom_protocol::Path;
use loom_protocol::backup::{Progress, Stage};
use loom_protocol::schema::Kind as StoredKind;

use super::finding::{Finding, Sort};
use super::world::World;

/// What the page of a path and that of its owner say.
#[derive(Clone, Copy, Default)]
struct Address {
    exists: bool,
    is_listed: bool,
    identity: u64,
    journey: Option<Journey>,
}

struct Tree<'t, 'w> {
    world: &'t mut World<'w>,
    kinds: &'t [StoredKind],
    findings: &'t mut Vec<Finding>,
    /// An owner comes before all that it owns.
    addresses: BTreeMap<Path, Address>,
    /// The contexts that the world is to have.
    kept: BTreeSet<Path>,
}

/// Returns the contexts that are stored, and that the world is not to have.
pub(super) fn mend(
    world: &mut World<'_>,
    kinds: &[StoredKind],
    findings: &mut Vec<Finding>,
) -> Result<BTreeSet<Path>, Damaged> {
    let mut addresses = BTreeMap::new();
    world.visit(false, |path, cells| note_page(path, &cells, &mut addresses, findings))?;
    let mut tree = Tree { world, kinds, findings, addresses, kept: BTreeSet::from([Path::root()]) };
    tree.keep_the_living();
    tree.drop_earlier_selves();
    tree.correct_pages();
    let Tree { addresses, kept, .. } = tree;
    Ok(addresses.into_iter().filter(|(path, it)| it.exists && !kept.contains(path)).map(|(path, _)| path).collect())
}

fn note_page(
    path: &Path,
    cells: &Cells,
    addresses: &mut BTreeMap<Path, Address>,
    findings: &mut Vec<Finding>,
) -> Result<(), Damaged> {
    let noted = cells.get(RESTORING).map(Progress::from_cell).transpose()?;
    if noted.is_some_and(|noted| (Stage::Naming..Stage::Waking).contains(&noted.stage)) {
        let message = format!("A restore of {path} had not ended, so that may hold only part of its backup.");
        findings.push(Finding::at(Sort::HalfRestored, path, message));
    }
    if cells.get(EXISTS).is_some() && !path.is_root() {
        let address = addresses.entry(path.clone()).or_default();
        (address.exists, address.identity, address.journey) =
            (true, identity_of(cells), Damage::unless_found(cells, Journey::so_far)?);
    }
    for (key, _) in cells.scan(CHILD) {
        let segment = str::from_utf8(&key[CHILD.len()..]).ok().and_then(|segment| segment.split_once(':'));
        let child = segment.and_then(|(kind, name)| path.child(kind, name).ok()).ok_or(Damaged)?;
        addresses.entry(child).or_default().is_listed = true;
    }
    Ok(())
}

fn listing(path: &Path) -> Key {
    let (kind, name) = path.last().expect("nobody lists the root");
    join(&[CHILD, kind.as_bytes(), b":", name.as_bytes()])
}

/// The path and its owners, without the root.
fn upwards(path: &Path) -> impl Iterator<Item = Path> {
    std::iter::successors(Some(path.clone()), Path::parent).filter(|path| !path.is_root())
}

impl Tree<'_, '_> {
    fn address(&self, path: &Path) -> Address {
        self.addresses.get(path).copied().unwrap_or_default()
    }

    /// Whether an intact shard says that no context is at this path.
    fn is_denied(&self, path: &Path) -> bool {
        let (address, owners) = (self.address(path), &self.world.owners);
        let is_owner_sure = path.parent().is_some_and(|owner| owners.is_sure(&owner));
        !address.exists && owners.is_sure(path) || !address.is_listed && is_owner_sure
    }

    fn keep_the_living(&mut self) {
        for (path, _) in self.addresses.iter().filter(|(_, address)| address.exists) {
            let unkept = Vec::from_iter(upwards(path).take_while(|above| !self.kept.contains(above)));
            // It goes with an owner that is left out, which has been reported.
            if unkept[1..].iter().any(|owner| self.address(owner).exists) {
                continue;
            }
            if !self.world.owners.is_sure(path) && unkept.iter().any(|above| self.is_denied(above)) {
                let message = format!(
                    "{path} is left out with all that it owns: an intact shard says that it was deleted or changed owner."
                );
                self.findings.push(Finding::at(Sort::LeftOut, path, message));
            } else {
                self.kept.extend(unkept);
            }
        }
    }

    /// A shard may have forgotten that a context has gone to another owner, or has been deleted and its unique name taken again.
    fn drop_earlier_selves(&mut self) {
        let is_unique = |kind: &str| {
            let mut builds = self.kinds.iter().filter(|it| it.name == kind).peekable();
            builds.peek().is_some() && builds.all(|it| it.unique)
        };
        let mut namesakes = BTreeMap::<_, Vec<&Path>>::new();
        for path in self.kept.iter().filter(|path| !path.is_root()) {
            let (kind, name) = path.last().expect("it is not the root");
            let identity = if is_unique(kind) { None } else { Some(self.address(path).identity) };
            if identity != Some(0) {
                namesakes.entry((kind, name, identity)).or_default().push(path);
            }
        }
        let (owners, mut earlier, mut twins) = (&self.world.owners, Vec::new(), Vec::new());
        for ((.., identity), mut paths) in namesakes.into_iter().filter(|(_, paths)| paths.len() > 1) {
            let leg = |path| self.address(path).journey.map(|journey| journey.leg);
            let journey = |path| self.address(path).journey.map(|journey| journey.id);
            let is_one_context =
                paths.iter().all(|path| self.address(path).identity == self.address(paths[0]).identity);
            paths.sort_by_key(|&path| {
                let exists = self.address(path).exists;
                (exists, owners.is_sure(path), leg(path).filter(|_| is_one_context), owners.clock_of(path))
            });
            let latest = paths.pop().expect("there are several");
            for path in paths {
                // A restore of a subtree may have brought an earlier self back on purpose, and namesakes may share an identity by chance.
                let may_have_left = !owners.is_sure(path) && leg(path) < leg(latest);
                if identity.is_none() || may_have_left && journey(path) == journey(latest) {
                    earlier.push((path.clone(), latest.clone()));
                } else if may_have_left {
                    twins.push((path.clone(), latest.clone()));
                }
            }
        }
        earlier.sort();
        for (path, latest) in earlier {
            if self.kept.contains(&path) && self.kept.contains(&latest) {
                let subtree = self.kept.range(path.clone()..).take_while(|it| it.as_str().starts_with(path.as_str()));
                for gone in Vec::from_iter(subtree.filter(|it| path.contains(it)).cloned()) {
                    self.kept.remove(&gone);
                }
                let message = format!("{path} is left out with all that it owns, since {latest} has come after it.");
                self.findings.push(Finding { sort: Sort::LeftOut, contexts: vec![path, latest], message });
            }
        }
        for (path, latest) in twins.into_iter().filter(|(path, it)| self.kept.contains(path) && self.kept.contains(it))
        {
            let message = format!("{path} seems to be {latest}, from before it changed owner. Both are kept.");
            self.findings.push(Finding { sort: Sort::Twins, contexts: vec![path, latest], message });
        }
    }

    fn correct_pages(&mut self) {
        for path in self.kept.iter().filter(|path| !path.is_root()) {
            let (address, owner) = (self.address(path), path.parent().expect("it is not the root"));
            if !address.exists {
                let kind = path.last().map(|(kind, _)| kind);
                let versions = self.kinds.iter().filter(|it| Some(&*it.name) == kind).map(|it| it.version);
                self.world.edit(path, Kind::Put, EXISTS, &[]);
                self.world.edit(path, Kind::Remove, FORWARDING, &[]);
                if let Some(version) = versions.max().filter(|&version| version > 1) {
                    self.world.edit(path, Kind::Put, &VERSION_FIELD.prefix(), write_counter(version.into()).bytes());
                }
                let message =
                    format!("{path} is lost. It is there again, empty, since contexts that it owns are left.");
                self.findings.push(Finding::at(Sort::Recreated, path, message));
            } else if !address.is_listed && (owner.is_root() || self.address(&owner).exists) {
                let message = format!("{path} is listed again by its owner, which had no record of it.");
                self.findings.push(Finding::at(Sort::Relisted, path, message));
            }
            if !address.is_listed {
                self.world.edit(&owner, Kind::Put, &listing(path), &[]);
            }
        }
        for (path, address) in self.addresses.iter().filter(|(path, it)| it.is_listed && !self.kept.contains(*path)) {
            let owner = path.parent().expect("nobody lists the root");
            if !self.kept.contains(&owner) {
                continue;
            }
            self.world.edit(&owner, Kind::Remove, &listing(path), &[]);
            if !address.exists {
                let fate = if self.world.owners.is_sure(path) { "was deleted or changed owner" } else { "is lost" };
                let message = format!("{path} {fate}, and is struck off its owner's list.");
                self.findings.push(Finding::at(Sort::Lost, path, message));
            }
        }
    }
}
