//! Pages, folding and squashing all agree with a plain sorted map.

use std::collections::BTreeMap;

use loom_pages::{Batch, Cells, Index, KeyHash, Write, fold, runs, squash, writes};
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
fn a_huge_cell_does_not_disturb_its_neighbours() {
    let mut cells = Cells::default();
    for (key, length) in [(b"a", 1), (b"c", 1), (b"b", 9 << 20), (b"a", 5 << 20), (b"d", 2), (b"b", 3)] {
        cells.apply(Write::Put(key, &vec![7; length]));
    }
    assert_eq!(cells.scan(&[]).map(|(_, value)| value.len()).collect::<Vec<_>>(), [5 << 20, 3, 1, 2]);
}

#[test]
fn a_batch_keeps_its_bytes() {
    let mut batch = Batch::default();
    batch.write(b"p", Write::Put(b"k", b"v"));
    batch.write(b"p", Write::Remove(b"j"));
    batch.write(b"q", Write::ERASE);
    let bytes = batch.take();
    assert_eq!(bytes, b"\x01p\x06\x04k\x01v\x05j\x01q\x01\x02");
    let (page, run) = runs(&bytes).last().unwrap().unwrap();
    assert_eq!((page, writes(run).next()), (&b"q"[..], Some(Ok(Write::ERASE))));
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
