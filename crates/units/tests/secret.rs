//! This is a program of its own, since a process gets its secret only once.

use std::hash::BuildHasher;

use loom_units::{HashMap, TableHashing, set_hash_secret, stable_digest, table_hash};

#[test]
fn a_secret_changes_the_hashes_of_tables_and_no_hash_that_is_sent() {
    let hashes =
        || [table_hash(b"name"), TableHashing::default().hash_one("name"), TableHashing::default().hash_one(7)];
    let without = hashes();
    assert_eq!(std::thread::spawn(hashes).join().unwrap(), without);
    let earlier: HashMap<_, _> = (0..100).map(|number| (number.to_string(), number)).collect();

    set_hash_secret([1, 2, 3, 4]);
    for (with, without) in hashes().into_iter().zip(without) {
        assert_ne!(with, without);
    }
    assert!((0..100).all(|number| earlier[&number.to_string()] == number));
    assert_eq!(stable_digest(b""), 0x1e92_4b9d_7377_00d7);
}
