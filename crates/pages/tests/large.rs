//! Pages with many rows of leaves, against a plain sorted map.

use std::collections::BTreeMap;

use loom_pages::{Cells, Write, size_of_cell};
use loom_units::Random;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Some keys are short, and many share more than the sixteen bytes by which rows and leaves are first compared.
fn draw_key(random: &mut Random) -> Vec<u8> {
    let mut key = vec![0, [0, 1, 0x80, 0xff][random.below(4) as usize], random.below(3) as u8, 0xff];
    if random.below(200) > 0 {
        key.extend(std::iter::repeat_n(7, 14 * random.below(2) as usize));
        key.extend((random.below(600) as u16).to_be_bytes());
    }
    key
}

fn assert_same(cells: &Cells, model: &Model) {
    assert!(cells.scan(&[]).eq(model.iter().map(|(key, value)| (&key[..], &value[..]))));
    assert_eq!(cells.bytes(), model.iter().map(|(key, value)| size_of_cell(key, value)).sum::<usize>());
}

fn assert_ordered(cells: &Cells, model: &Model, random: &mut Random) {
    let (start, end) = (draw_key(random), draw_key(random));
    let between = || model.range(start.clone()..).take_while(|(key, _)| **key < end);
    assert_eq!(cells.count_between(&start, &end), between().count());
    assert_eq!(
        cells.bytes_between(&start, &end),
        between().map(|(key, value)| size_of_cell(key, value)).sum::<usize>()
    );
    assert_eq!(cells.last_before(&end).map(|cell| cell.0), model.range(..end).next_back().map(|cell| &cell.0[..]));
    assert_eq!(cells.get(&start), model.get(&start).map(Vec::as_slice));
    let left = model.range(start.clone()..).count();
    for n in [0, 3, random.below(left as u64 + 1) as usize, left.saturating_sub(1), left, usize::MAX] {
        assert_eq!(cells.nth_from(&start, n), model.range(start.clone()..).nth(n).map(|cell| &cell.0[..]));
    }
}

#[test]
fn a_page_counts_finds_cuts_and_copies_its_cells_at_any_size() {
    let (mut random, mut cells, mut model, mut times_large) = (Random(1), Cells::default(), Model::new(), 0);
    for _ in 0..150 {
        let (copy, copied) = (cells.clone(), model.clone());
        let removals = random.below(4);
        for _ in 0..1 << random.below(13) {
            let key = draw_key(&mut random);
            if random.below(3) < removals {
                cells.apply(Write::Remove(&key));
                model.remove(&key);
            } else {
                let value = vec![random.below(256) as u8; [1, 300, 700][random.below(3) as usize]];
                cells.apply(Write::Put(&key, &value));
                model.insert(key, value);
            }
        }
        // This cell then lies outside the leaves.
        let (joined, series) = (draw_key(&mut random), vec![1; 3]);
        cells.apply(Write::Remove(&joined));
        (0..5).for_each(|_| cells.apply(Write::Join(&joined, &series)));
        model.insert(joined, series);
        times_large += u32::from(cells.is_large());
        let prefix = &draw_key(&mut random)[..[0, 2, 2, 2, 3, 3, 3, 3, 4, 4][random.below(10) as usize]];
        let removed: Model = model.extract_if(.., |key, _| key.starts_with(prefix)).collect();
        if random.below(4) == 0 {
            cells.apply(Write::Clear(prefix));
        } else {
            let taken = cells.take(prefix);
            assert_same(&taken, &removed);
            assert_same(&cells, &model);
            if random.below(4) == 0 {
                let mut run = Vec::new();
                taken.encode(&[], &mut run);
                cells.apply_run(&run).unwrap();
            } else {
                cells.put_back(taken);
            }
            model.extend(removed);
        }
        assert_same(&cells, &model);
        assert_same(&copy, &copied);
        for _ in 0..10 {
            assert_ordered(&cells, &model, &mut random);
        }
    }
    assert!((50..150).contains(&times_large), "{times_large}");
}
