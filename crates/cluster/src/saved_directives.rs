//! Saves a directory's bans and rules apart from its other records, in many items of node metadata. There may be tens of
//! thousands, and a change of one then writes only its item.

use std::collections::BTreeMap;

use loom_units::stable_hash;

use crate::{Cursor, Directive, Directory};

/// This is a disk format.
const ITEMS: u64 = 64;

/// Knows which items are out of date.
#[derive(Debug, Default)]
pub struct SavedDirectives {
    /// The directory's place, and its count of changes of directives, when they were last saved.
    cursor: Cursor,
    changes: u64,
    /// Whether the items have directives that the directory has forgotten.
    has_forgotten: bool,
}

fn item_of(subject_or_target: &str) -> u64 {
    stable_hash(subject_or_target.as_bytes()) % ITEMS
}

fn name_of(item: u64) -> String {
    format!("directives {item}")
}

impl SavedDirectives {
    /// The names of all the items that there may be.
    pub fn names() -> impl Iterator<Item = String> {
        (0..ITEMS).map(name_of)
    }

    /// What an item holds.
    pub fn decode(item: &[u8]) -> postcard::Result<Vec<Directive>> {
        postcard::from_bytes(item)
    }

    /// The directory has forgotten some, which must not fill it again after a restart.
    pub fn note_forgetting(&mut self) {
        self.has_forgotten = true;
    }

    /// The items that must be written for the disk to have all that the directory has, each with its name.
    pub fn take_changed(&mut self, directory: &Directory) -> Vec<(String, Vec<u8>)> {
        if self.changes == directory.directive_changes() && !self.has_forgotten {
            return Vec::new();
        }
        let changed = directory.directives_since(self.cursor).filter_map(|(_, directive)| match directive {
            Directive::Rule(rule) => Some(item_of(&rule.target)),
            Directive::Ban(ban) => Some(item_of(&ban.subject)),
            Directive::Gate(_) => None,
        });
        let items = changed.chain((0..ITEMS).filter(|_| self.has_forgotten));
        let mut items = BTreeMap::from_iter(items.map(|item| (item, Vec::new())));
        *self = Self { cursor: directory.cursor(), changes: directory.directive_changes(), has_forgotten: false };
        for rule in directory.rules() {
            items.entry(item_of(&rule.target)).and_modify(|item| item.push(Directive::Rule(rule.clone())));
        }
        for ban in directory.bans() {
            items.entry(item_of(&ban.subject)).and_modify(|item| item.push(Directive::Ban(ban.clone())));
        }
        let encode = |item: &[Directive]| postcard::to_stdvec(item).expect("a directive always encodes");
        items.iter().map(|(&item, directives)| (name_of(item), encode(directives))).collect()
    }
}

#[test]
fn one_more_ban_writes_a_small_share_and_the_items_hold_exactly_what_the_directory_has() {
    use crate::{BanRecord, MAX_BANS, Record};
    let (mut directory, mut saved, mut disk) = (Directory::default(), SavedDirectives::default(), BTreeMap::new());
    let ban =
        |number: usize, until_ms| Record::Ban(BanRecord { subject: number.to_string().into(), version: 2, until_ms });
    let mut save = |saved: &mut SavedDirectives, directory: &Directory| {
        let items = saved.take_changed(directory);
        let written: usize = items.iter().map(|(_, bytes)| bytes.len()).sum();
        disk.extend(items);
        let kept = SavedDirectives::names().filter_map(|name| SavedDirectives::decode(disk.get(&name)?).ok()).flatten();
        assert_eq!(
            kept.filter(|it| directory.directive(&it.topic()).as_ref() == Some(it)).count(),
            directory.bans().len()
        );
        written
    };
    (0..MAX_BANS).for_each(|number| _ = directory.merge(Default::default(), ban(number, 0)));
    let whole = save(&mut saved, &directory);
    directory.merge(Default::default(), ban(7, u64::MAX));
    assert!((1..whole / 40).contains(&save(&mut saved, &directory)));
    assert_eq!(save(&mut saved, &directory), 0);
    assert_eq!(directory.forget_old_directives(u64::MAX / 2).len(), MAX_BANS - 1);
    saved.note_forgetting();
    assert!((64..100).contains(&save(&mut saved, &directory)));
}
