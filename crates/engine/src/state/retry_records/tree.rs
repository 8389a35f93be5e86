//! Stores an address's retry records in pages of bounded size, however many there are.
//!
//! They form a B-tree whose root is the address's own page, so that the usual few records need no other page. A
//! *branch* has pointers and no records. A pointer's key is [`RECORD_POINTER`] and then a bound: the child has the keys
//! below that bound that no earlier child has. The last pointer's bound is above every key. No leaf but the root is
//! empty. Pages are never merged, since records are all forgotten in time.

use loom_pages::{Pen, Position, Series, Survey, Write};
use smallvec::SmallVec;

use super::hints::Hint;
use crate::state::layout::{CLIENT, Key, RECORD_PAGE, RECORD_POINTER, SENDER, join};
use crate::state::record_charges::{charge, charge_by_length};
use crate::state::record_key::is_record;
use crate::state::{OWN_PAGE, Page, Slot, State};

const LAST_POINTER: &[u8] = &[RECORD_POINTER[0], 0xff];
/// The keys of pointers and records lie from [`RECORD_POINTER`] up to this.
const PAST_RECORDS: &[u8] = &[SENDER[0] + 1];
const _: () = assert!(RECORD_POINTER[0] + 1 == CLIENT[0] && CLIENT[0] + 1 == SENDER[0]);
/// A branch with fewer pointers is not split, however long they are.
const MIN_POINTERS_TO_SPLIT: usize = 4;

/// The branches above a leaf, from the root down, each with the key of the pointer that was followed.
type Trail = SmallVec<[(Slot, Key); 2]>;

/// Where a record is, or belongs, until the address's records next change.
#[derive(Clone, Copy)]
pub(crate) struct RecordPlace {
    home: Slot,
    leaf: Slot,
    position: Option<Position>,
    /// The state's count of changes to records, when this was found.
    changes: u64,
}

impl Page {
    /// Whether it has pointers in place of records.
    #[inline(always)]
    pub(in crate::state) fn is_branch(&self) -> bool {
        self.cells.get(LAST_POINTER).is_some()
    }

    /// Whether its records may grow by so much.
    #[inline(always)]
    fn has_capacity(&self, growth: usize, limit: usize) -> bool {
        self.cells.bytes() + growth <= limit || self.cells.bytes_between(RECORD_POINTER, PAST_RECORDS) + growth <= limit
    }
}

impl State {
    /// The record at the address whose page is `home`.
    #[inline]
    pub(crate) fn record(&mut self, home: Slot, key: &[u8]) -> Option<&[u8]> {
        let place = self.find_record(home, key);
        self.record_at(place)
    }

    /// Shows `visit` the records whose keys start with `prefix`, in order, until it returns false.
    pub(crate) fn scan_records(&mut self, home: Slot, prefix: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) {
        let mut from = Key::from_slice(prefix);
        while from.starts_with(prefix) {
            let mut trail = Trail::new();
            let leaf = self.descend(home, &from, &mut trail);
            for (key, value) in self.pages[leaf].cells.scan_from(&from) {
                if !key.starts_with(prefix) || !visit(key, value) {
                    return;
                }
            }
            let Some((_, bound)) = trail.iter().rfind(|(_, pointer)| pointer[..] != *LAST_POINTER) else { return };
            from = Key::from_slice(&bound[RECORD_POINTER.len()..]);
        }
    }

    #[inline]
    pub(crate) fn put_record(&mut self, home: Slot, key: &[u8], value: &[u8]) {
        debug_assert!(is_record(key));
        self.accounts.note_written(charge(&self.pages[home].path, key, value));
        loop {
            let mut trail = Trail::new();
            let leaf = self.descend(home, key, &mut trail);
            let old = self.pages[leaf].cells.get(key).map(<[u8]>::len);
            let growth = old.map_or(key.len() + value.len(), |old| value.len().saturating_sub(old));
            if growth == 0 || self.has_capacity(leaf, growth) {
                return self.write_record(leaf, key, Some(value));
            }
            if leaf == home {
                self.push_down(home);
                continue;
            }
            if old.is_some() {
                self.write_record(leaf, key, None);
            }
            // A record that is larger than a page has one to itself.
            if self.pages[leaf].cells.is_empty() {
                return self.write_record(leaf, key, Some(value));
            }
            self.split_leaf(home, leaf, key, trail);
        }
    }

    /// Finds where a record is, or belongs.
    #[inline(always)]
    pub(crate) fn find_record(&mut self, home: Slot, key: &[u8]) -> RecordPlace {
        let page = &self.pages[home];
        let (leaf, position) =
            if page.is_branch() { self.find_in_tree(home, key) } else { (home, page.cells.find(key)) };
        RecordPlace { home, leaf, position, changes: self.record_changes }
    }

    /// Finds a record and surveys it for a join with this floor. It first looks at `guess` in the address's own page, since no other
    /// page has a record that is there.
    #[inline(always)]
    pub(crate) fn survey_record(
        &mut self,
        home: Slot,
        key: &[u8],
        guess: Position,
        floor: u64,
    ) -> Option<(RecordPlace, Survey)> {
        let mut place = RecordPlace { home, leaf: home, position: Some(guess), changes: self.record_changes };
        let mut record = self.pages[home].cells.value_near(guess, key);
        if record.is_none() {
            place = self.seek_record(home, key);
            record = self.record_at(place);
        }
        Some((place, Survey::of(record, floor)?))
    }

    #[inline(never)]
    fn seek_record(&mut self, home: Slot, key: &[u8]) -> RecordPlace {
        self.find_record(home, key)
    }

    /// Adds an [item](Survey::append) to the record that was surveyed at `place`, if the two then have at most `capacity`.
    /// False if anything is unusual, and then nothing has been done.
    #[inline(always)]
    pub(crate) fn append_to_record(
        &mut self,
        (place, survey): &(RecordPlace, Survey),
        key: &[u8],
        capacity: usize,
        (item, write): ((u64, u64, usize), impl FnOnce(&mut Pen<'_>)),
    ) -> bool {
        if !self.snapshots.is_empty() || place.changes != self.record_changes {
            return false;
        }
        let (limit, page) = (self.record_page_bytes(), &mut self.pages[place.leaf]);
        let (position, old) = match place.position {
            Some(position) if let Some(old) = page.cells.value_near(position, key) => (Some(position), old),
            // A run has shifted the cells of its page.
            Some(_) if let Some(position) = page.cells.find(key) => (Some(position), page.cells.value_at(position)),
            _ => (None, &[][..]),
        };
        let Some(new) = survey.append(old, item, &mut self.pad, write) else { return false };
        let (old_bytes, new_bytes) = (position.map(|_| old.len()), new.cell().len());
        let growth = old_bytes.map_or(key.len().wrapping_add(new_bytes), |old| new_bytes.saturating_sub(old));
        if new.change_bytes().wrapping_add(survey.item_bytes as usize) > capacity
            || (growth > 0 && !page.has_capacity(growth, limit))
        {
            return false;
        }
        let charge = |bytes| charge_by_length(&page.path, key, bytes);
        let (old_charge, new_charge) = (old_bytes.map_or(0, charge), charge(new_bytes));
        // A move counts a page's records as they were before the change.
        if old_charge != new_charge && !self.log.captures.is_empty() {
            return false;
        }
        self.accounts.note_written(charge(new.change_bytes()));
        self.record_changes += 1;
        page.cells.put_joined(position, key, new.cell());
        page.log_write(&mut self.log, &mut self.resident_bytes, Write::Join(key, new.into_change()));
        self.change_charge(place.leaf, key, old_charge, new_charge);
        true
    }

    #[inline(always)]
    pub(crate) fn record_at(&self, place: RecordPlace) -> Option<&[u8]> {
        place.position.map(|position| self.pages[place.leaf].cells.value_at(position))
    }

    /// Joins a series to the record with this key. Usually only that series is logged, and not the whole record.
    pub(crate) fn join_record(&mut self, place: RecordPlace, key: &[u8], series: &[u8]) {
        let mut joined = std::mem::take(&mut self.joined);
        Series::join_cells(self.record_at(place), series, &mut joined);
        self.put_joined(place, key, series, &joined);
        joined.clear();
        joined.shrink_to(self.accounts.limits().page_bytes);
        self.joined = joined;
    }

    #[inline(always)]
    fn put_joined(&mut self, place: RecordPlace, key: &[u8], series: &[u8], joined: &[u8]) {
        let RecordPlace { home, leaf, position, .. } = place;
        let old = self.record_at(place);
        let growth = old.map_or(key.len() + joined.len(), |old| joined.len().saturating_sub(old.len()));
        if growth > 0 && !self.has_capacity(leaf, growth) {
            return self.put_record(home, key, joined);
        }
        let path = &self.pages[leaf].path;
        let (old_charge, new_charge) = (old.map_or(0, |old| charge(path, key, old)), charge(path, key, joined));
        self.accounts.note_written(charge(path, key, series));
        self.change_charge(leaf, key, old_charge, new_charge);
        self.preserve(leaf);
        self.record_changes += 1;
        self.pages[leaf].cells.put_joined(position, key, joined);
        self.log_write(leaf, Write::Join(key, series));
    }

    pub(crate) fn remove_record(&mut self, home: Slot, key: &[u8]) {
        let mut trail = Trail::new();
        let mut page = self.descend(home, key, &mut trail);
        self.write_record(page, key, None);
        while self.pages[page].cells.is_empty() {
            self.note_vacated(page);
            let Some((branch, pointer)) = trail.pop() else { break };
            self.write(branch, Write::Remove(&pointer));
            if pointer[..] == *LAST_POINTER {
                self.widen_last_pointer(branch);
            }
            page = branch;
        }
    }

    #[inline(never)]
    fn find_in_tree(&mut self, home: Slot, key: &[u8]) -> (Slot, Option<Position>) {
        if let Some((leaf, position)) = self.follow_hint(home, key) {
            self.pages[leaf].recently_used = true;
            return (leaf, Some(position));
        }
        let leaf = self.descend_with(home, key, |_, _| {});
        let position = self.pages[leaf].cells.find(key);
        if let Some(position) = position {
            self.record_hints.set(home, key, Hint::new(leaf, self.map.version, position));
        }
        (leaf, position)
    }

    /// A record is in only one page of its tree. So a page of that address which has the key is the right one, if it was part
    /// of the tree or was loaded under the present map.
    #[inline(always)]
    fn follow_hint(&self, home: Slot, key: &[u8]) -> Option<(Slot, Position)> {
        let hint = self.record_hints.get(home, key).filter(|hint| hint.map_version == self.map.version)?;
        let page = self.pages.get(hint.slot())?;
        let is_right =
            page.number != OWN_PAGE && page.cells.is_at(hint.position, key) && page.path == self.pages[home].path;
        is_right.then_some((hint.slot(), hint.position))
    }

    /// The leaf where `key` belongs, with the way there.
    fn descend(&mut self, home: Slot, key: &[u8], trail: &mut Trail) -> Slot {
        self.descend_with(home, key, |branch, pointer| trail.push((branch, Key::from_slice(pointer))))
    }

    #[inline(always)]
    fn descend_with(&mut self, home: Slot, key: &[u8], mut follow: impl FnMut(Slot, &[u8])) -> Slot {
        let mut page = home;
        while self.pages[page].is_branch() {
            let sought = join(&[RECORD_POINTER, key]);
            let next = self.pages[page].cells.first_after(&sought);
            let (pointer, child) = next.expect("the last bound is above every key");
            follow(page, pointer);
            let number = child.try_into().map(u64::from_be_bytes).expect("a pointer holds a page's number");
            page = self.open_record_page(home, number);
        }
        page
    }

    #[inline]
    fn has_capacity(&self, page: Slot, growth: usize) -> bool {
        self.pages[page].has_capacity(growth, self.record_page_bytes())
    }

    #[inline(always)]
    fn record_page_bytes(&self) -> usize {
        self.accounts.limits().page_bytes.min(self.max_record_page_bytes)
    }

    /// The clock only rises for an address, so no number is used twice.
    fn new_record_page(&mut self, home: Slot) -> Slot {
        let number = self.tick().clock | RECORD_PAGE;
        let path = self.pages[home].path.clone();
        self.admit_page(&path, number, Default::default())
    }

    fn point(&mut self, branch: Slot, pointer: &[u8], child: Slot) {
        let number = self.pages[child].number;
        self.write(branch, Write::Put(pointer, &number.to_be_bytes()));
    }

    /// The keys of a page's pointers or records.
    fn tree_keys(&self, page: Slot) -> Vec<Key> {
        let keys = self.pages[page].cells.scan_from(RECORD_POINTER).map(|(key, _)| key);
        keys.take_while(|&key| key < PAST_RECORDS).map(Key::from_slice).collect()
    }

    fn move_cells(&mut self, keys: &[Key], from: Slot, to: Slot) {
        for key in keys {
            let value = self.pages[from].cells.get(key).expect("its key was just listed").to_vec();
            if is_record(key) {
                self.write_record(to, key, Some(&value));
                self.write_record(from, key, None);
            } else {
                self.write(to, Write::Put(key, &value));
                self.write(from, Write::Remove(key));
            }
        }
    }

    /// Makes the tree one level deeper.
    #[cold]
    fn push_down(&mut self, home: Slot) {
        let child = self.new_record_page(home);
        self.move_cells(&self.tree_keys(home), home, child);
        self.point(home, LAST_POINTER, child);
    }

    /// Splits a leaf where `key` is to go, which then belongs to the smaller half. Only that half is written again, so
    /// a client whose records come in order fills one page after another, and a large record never moves.
    #[cold]
    fn split_leaf(&mut self, home: Slot, leaf: Slot, key: &[u8], mut trail: Trail) {
        let (keys, sibling) = (self.tree_keys(leaf), self.new_record_page(home));
        let (lower, upper) = keys.split_at(keys.partition_point(|other| other[..] < *key));
        let (mut branch, pointer) = trail.pop().expect("only the root has no branch above it");
        let cells = &self.pages[leaf].cells;
        if 2 * cells.bytes_before(key) < cells.bytes() {
            self.move_cells(lower, leaf, sibling);
            self.point(branch, &join(&[RECORD_POINTER, &upper[0]]), sibling);
        } else {
            self.move_cells(upper, leaf, sibling);
            self.point(branch, &join(&[RECORD_POINTER, key]), leaf);
            self.point(branch, &pointer, sibling);
        }

        while !self.has_capacity(branch, 0) {
            let pointers = self.tree_keys(branch);
            if pointers.len() < MIN_POINTERS_TO_SPLIT {
                break;
            }
            let Some((above, _)) = trail.pop() else { return self.push_down(home) };
            let (lower, sibling) = (&pointers[..pointers.len() / 2], self.new_record_page(home));
            self.move_cells(lower, branch, sibling);
            self.widen_last_pointer(sibling);
            self.point(above, &lower[lower.len() - 1], sibling);
            branch = above;
        }
    }

    /// Gives a branch's last pointer, if it has any, the bound that is above every key.
    fn widen_last_pointer(&mut self, branch: Slot) {
        let last = self.pages[branch].cells.scan(RECORD_POINTER).last();
        if let Some((pointer, child)) = last.map(|(pointer, child)| (Key::from_slice(pointer), child.to_vec())) {
            self.write(branch, Write::Remove(&pointer));
            self.write(branch, Write::Put(LAST_POINTER, &child));
        }
    }
}

#[cfg(test)]
mod tests {
    use loom_protocol::{Caller, Path, Role};
    use loom_units::ShardId;

    use super::*;
    use crate::state::record_key::client_key;
    use crate::state::{Committed, Damaged};

    struct NoPages;

    impl Committed for NoPages {
        fn read(&self, _: &[u8]) -> Result<Vec<u8>, Damaged> {
            Ok(Vec::new())
        }

        fn keys(&self, _: &[u8], _: Option<&[u8]>, _: usize) -> Result<Vec<Vec<u8>>, Damaged> {
            Ok(Vec::new())
        }
    }

    #[test]
    fn a_hint_never_gives_another_addresss_record_or_one_that_is_gone() {
        let limits = crate::RecordLimits { page_bytes: 512, ..Default::default() };
        let mut state = State::load(ShardId(1), Box::new(NoPages), Default::default(), limits).unwrap();
        let mut admit = |space: usize| state.admit(&format!("/room:{space}").parse().unwrap(), Default::default());
        // A client has one hint for all of these.
        let homes = Vec::from_iter((0..=1 << 16).map(&mut admit).filter(|slot| slot % (1 << 16) == 0));
        let (mut random, mut model) = (loom_units::Random(1), std::collections::BTreeMap::new());
        for step in 0..40_000_u32 {
            let home = homes[random.below(2) as usize];
            let key = client_key(&Caller::new("s", Role::Player), &random.below(200).to_string());
            match random.below(8) {
                0 if model.remove(&(home, key.clone())).is_some() => state.remove_record(home, &key),
                1 | 2 => {
                    let value = step.to_le_bytes().repeat(1 + random.below(20) as usize);
                    state.put_record(home, &key, &value);
                    model.insert((home, key.clone()), value);
                }
                _ => {}
            }
            assert_eq!(state.record(home, &key), model.get(&(home, key.clone())).map(Vec::as_slice));
        }
    }

    #[test]
    fn a_hint_does_not_outlast_a_change_of_the_map() {
        let limits = crate::RecordLimits { page_bytes: 64, ..Default::default() };
        let mut state = State::load(ShardId(1), Box::new(NoPages), Default::default(), limits).unwrap();
        let (home, key) =
            (state.admit(&Path::root(), Default::default()), client_key(&Caller::new("s", Role::Player), "c"));
        state.put_record(home, &key, &[1; 100]);
        assert!(state.record(home, &key).is_some());

        // The address comes back with another tree, while the old leaf is still in memory.
        state.map.give(crate::Route { prefix: Path::root(), shard: ShardId(2), epoch: 1 }, &mut state.log);
        state.map.take(&crate::state::Subtree::whole(Path::root()), 2, &mut state.log);
        let leaf = state.new_record_page(home);
        state.point(home, LAST_POINTER, leaf);
        assert_eq!(state.record(home, &key), None);
    }

    #[test]
    fn a_place_outlasts_changes_to_fields_but_none_to_records() {
        let mut state = State::load(ShardId(1), Box::new(NoPages), Default::default(), Default::default()).unwrap();
        let (home, key) =
            (state.admit(&Path::root(), Default::default()), client_key(&Caller::new("s", Role::Player), "c"));
        let survey = |state: &mut State| state.survey_record(home, &key, Position::default(), 0).unwrap();
        let append = |state: &mut State, surveyed, seq| {
            state.append_to_record(surveyed, &key, 1000, ((seq, 0, 1), |pen: &mut Pen<'_>| pen.bytes(b"r")))
        };
        let without = survey(&mut state);
        assert!(append(&mut state, &without, 1));
        assert!(!append(&mut state, &without, 2), "the record would be taken for missing");

        // Out of the page itself, and into a leaf.
        let head = state.record(home, &key).unwrap().to_vec();
        state.remove_record(home, &key);
        state.put_record(home, &key, &head);
        let with = survey(&mut state);
        state.write(home, Write::Put(b"\0an entry before it", b"entry"));
        assert!(append(&mut state, &with, 2));
        assert!(Series::decode(state.record(home, &key).unwrap()).unwrap().items().map(|it| it.number).eq([1, 2]));
    }
}
