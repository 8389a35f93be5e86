//! Pages, folding and squashing all agree with a plain sorted map.

use std::collections::BTreeMap;

use loom_pages::{Batch, Cells, Index, KeyHash, Position, Series, SeriesItem, Write, fold, runs, squash, writes};
use loom_units::Random;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn model_of(cells: &Cells) -> Model {
    cells.scan(&[]).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

fn random_run(random: &mut Random, model: &mut Model) -> Vec<u8> {
    let mut run = Vec::new();
    for _ in 0..random.below(600) {
        let mut key = vec![2; [0, 0, 5, 14, 30][random.below(5) as usize]];
        key.extend((0..1 + random.below(4)).map(|_| random.below(5) as u8));
        let length = if random.below(60) == 0 { random.below(5000) } else { random.below(90) };
        let length = if random.below(2) == 0 { length % 14 } else { length };
        let value = vec![random.next_u64() as u8; length as usize];
        match random.below(100) {
            0 => {
                Write::Clear(&key).encode(&mut run);
                model.retain(|other, _| !other.starts_with(&key));
            }
            1..20 => {
                Write::Remove(&key).encode(&mut run);
                model.remove(&key);
            }
            // Enough joins in a row move a cell into the page itself, and another out of it.
            20..24 => {
                for number in 1..=random.below(7) {
                    let (mut series, mut joined) = (Vec::new(), Vec::new());
                    Series::new(number - 1, 0, 0).encode(&mut series);
                    SeriesItem { number, time: number, bytes: &value }.encode(&mut series);
                    if number == 1 {
                        Write::Remove(&key).encode(&mut run);
                        model.remove(&key);
                    }
                    Write::Join(&key, &series).encode(&mut run);
                    Series::join_cells(model.get(&key).map(Vec::as_slice), &series, &mut joined);
                    model.insert(key.clone(), joined);
                }
            }
            _ => {
                Write::Put(&key, &value).encode(&mut run);
                model.insert(key, value);
            }
        }
    }
    run
}

#[test]
fn every_way_of_applying_writes_gives_the_same_page() {
    for seed in 0..300 {
        let (mut random, mut model) = (Random(seed), Model::new());
        let (first, second) = (random_run(&mut random, &mut model), random_run(&mut random, &mut model));
        let mut squashed = Vec::new();
        squash(&second, &mut squashed).unwrap();
        let replayed_twice = [&first[..], &second, &first, &second].concat();
        for run in [[&first[..], &second].concat(), fold(&[&first, &squashed]).unwrap(), replayed_twice] {
            let cells = Cells::from_run(&run).unwrap();
            assert_eq!(model_of(&cells), model, "seed {seed}");
            assert!(model.iter().all(|(key, value)| cells.get(key) == Some(value)));
            let below: usize = model.range(..vec![3]).map(|(key, value)| key.len() + value.len() + 4).sum();
            assert_eq!(cells.bytes_before(&[3]), below);
            assert_eq!(cells.scan(&[2]).count(), model.keys().filter(|key| key[0] == 2).count());
            assert_eq!(cells.bytes(), model.iter().map(|(key, value)| key.len() + value.len() + 4).sum::<usize>());
        }
    }
}

#[test]
fn a_page_is_encoded_in_any_parts_and_its_run_applies_over_any_other() {
    for seed in 0..300 {
        let (mut random, mut model, mut other) = (Random(seed), Model::new(), Model::new());
        let cells = Cells::from_run(&random_run(&mut random, &mut model)).unwrap();
        let puts = |prefix: &[u8]| {
            let mut run = Vec::new();
            let cells = model.iter().filter(|(key, _)| key.starts_with(prefix));
            cells.for_each(|(key, value)| Write::Put(key, value).encode(&mut run));
            run
        };
        for prefix in [&[][..], &[1], &[2], &[2; 6], &[2; 15]] {
            let mut run = Vec::new();
            cells.encode(prefix, &mut run);
            assert_eq!(run, puts(prefix), "seed {seed}");
        }
        let (mut run, mut from, bytes) = (Vec::new(), Some(&[][..]), 1 + random.below(6000) as usize);
        while let Some(start) = from {
            let before = run.len();
            from = cells.encode_from(start, bytes, &mut run);
            let last = writes(&run[before..]).flatten().last().map_or(0, Write::encoded_len);
            assert!(run.len() - before - last < bytes && (from.is_none() || run.len() - before >= bytes));
        }
        assert_eq!(run, puts(&[]), "seed {seed}");

        let mut mixed = Cells::from_run(&random_run(&mut random, &mut other)).unwrap();
        mixed.apply_run(&run).unwrap();
        other.extend(model);
        assert_eq!((mixed.scan(&[]).count(), model_of(&mixed)), (other.len(), other), "seed {seed}");
    }
}

#[test]
fn sorted_puts_replace_a_cell_that_was_joined_to() {
    let (mut cells, mut run) = (Cells::default(), Vec::new());
    cells.apply(Write::Join(b"key 20", &[1, 1, 1]));
    (10..40).for_each(|number| Write::Put(format!("key {number}").as_bytes(), b"new").encode(&mut run));
    cells.apply_run(&run).unwrap();
    assert_eq!((cells.scan(&[]).count(), cells.get(b"key 20")), (30, Some(&b"new"[..])));
}

#[test]
fn a_guess_from_any_page_never_changes_what_is_found() {
    let mut guesses = vec![Position::default()];
    for seed in 0..100 {
        let (mut random, mut model) = (Random(seed), Model::new());
        let run = random_run(&mut random, &mut model);
        let cells = Cells::from_run(&run).unwrap();
        // Some of these have been removed since.
        for key in writes(&run).flatten().map(Write::key) {
            let next = model.iter().find(|(other, _)| other[..] > *key);
            assert_eq!(cells.first_after(key), next.map(|(key, value)| (&key[..], &value[..])));
            let Some((&first, rest @ [_, ..])) = key.split_first_chunk() else { continue };
            guesses.extend(cells.find(key));
            for guess in [guesses[guesses.len() - 1], guesses[random.below(guesses.len() as u64) as usize]] {
                let value = model.get(key).map(Vec::as_slice);
                assert_eq!(cells.find_near(guess, key).map(|found| cells.value_at(found)), value);
                assert!(cells.value_if(guess, first, rest).is_none_or(|found| Some(found) == value));
                assert!(cells.value_near(guess, key).is_none_or(|found| Some(found) == value));
                cells.fetch_cell(guess, first, rest, true, &mut loom_pages::AtOnce);
            }
        }
    }
}

#[test]
fn a_huge_cell_does_not_disturb_its_neighbours() {
    let mut cells = Cells::default();
    for (key, length) in [(b"a", 1), (b"c", 1), (b"b", 9 << 20), (b"a", 5 << 20), (b"d", 2), (b"b", 3)] {
        cells.apply(Write::Put(key, &vec![7; length]));
    }
    assert_eq!(cells.scan(&[]).map(|(_, value)| value.len()).collect::<Vec<_>>(), [5 << 20, 3, 1, 2]);
}

#[test]
fn a_batch_gives_back_its_writes_whatever_their_lengths() {
    let (mut random, mut batch, mut written) = (Random(1), Batch::default(), Vec::new());
    for _ in 0..2000 {
        let (page, value) = ([random.below(3) as u8], vec![7; random.below(300) as usize]);
        batch.write(&page, Write::Put(b"k", &value));
        written.push((page.to_vec(), value));
    }
    let (bytes, mut read) = (batch.take(), Vec::new());
    for (page, run) in runs(&bytes).map(Result::unwrap) {
        for write in writes(run) {
            let Ok(Write::Put(b"k", value)) = write else { panic!("{write:?} was not written") };
            read.push((page.to_vec(), value.to_vec()));
        }
    }
    assert!(read == written);
}

/// Replaying the log over an image that was taken anywhere within it relies on this.
#[test]
fn joins_may_be_replayed_over_any_later_state_and_squashed() {
    for seed in 0..2000 {
        let (mut random, mut log) = (Random(seed), Vec::new());
        for _ in 0..random.below(12) {
            let mut series = Vec::new();
            let (floor, mut run) = (random.below(6), Vec::new());
            Series::new(floor, random.below(9), random.below(2)).encode(&mut series);
            for number in (floor + 1..8).filter(|_| random.below(4) == 0) {
                SeriesItem { number, time: 10 - number, bytes: &[number as u8] }.encode(&mut series);
            }
            match random.below(12) {
                0 => Write::Put(b"k", &series).encode(&mut run),
                1 => Write::Remove(b"k").encode(&mut run),
                2 => Write::ERASE.encode(&mut run),
                _ => Write::Join(b"k", &series).encode(&mut run),
            }
            log.push(run);
        }
        let page = fold(&[&log.concat()]).unwrap();
        let imaged = random.below(log.len() as u64 + 1) as usize;
        let covered = random.below(imaged as u64 + 1) as usize;
        let (image, tail) = (fold(&[&log[..imaged].concat()]).unwrap(), log[covered..].concat());
        let mut squashed = Vec::new();
        squash(&tail, &mut squashed).unwrap();
        assert_eq!(fold(&[&image, &tail]).unwrap(), page, "seed {seed}");
        assert_eq!(fold(&[&image, &squashed]).unwrap(), page, "seed {seed}");
    }
}

#[test]
fn the_index_finds_what_it_holds_and_nothing_else() {
    let (mut random, mut index, mut held) = (Random(1), Index::default(), BTreeMap::new());
    for place in 0..20_000 {
        let key = random.below(300).to_be_bytes();
        let hash = KeyHash::of(&key);
        assert_eq!(index.places(hash).collect::<Vec<_>>(), Vec::from_iter(held.get(&key).copied()));
        match held.remove(&key) {
            Some(place) => index.remove(hash, place),
            None => {
                index.insert(hash, place);
                held.insert(key, place);
            }
        }
    }
}

#[test]
fn a_long_run_gives_the_same_page_though_it_is_applied_by_key() {
    for seed in 0..3 {
        let (mut random, mut model, mut run) = (Random(seed), Model::new(), Vec::new());
        while run.len() < 2 << 20 {
            run.extend(random_run(&mut random, &mut model));
        }
        assert_eq!(model_of(&Cells::from_run(&run).unwrap()), model, "seed {seed}");
        assert!(Cells::from_run(&[&run[..], &[0xff]].concat()).is_err());
    }
}
