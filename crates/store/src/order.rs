//! Lists a tail's keys in order. A lane does that, so they are sorted a group at a time, and only when someone asks.

use super::listing::Listing;
use super::tail::{Place, Tail};

const SORTED_AT_ONCE: usize = 8192;

#[derive(Default)]
pub(super) struct Order {
    /// Copies of the keys. They lie all over the tail's batches, where each would cost a miss of the cache.
    bytes: Vec<u8>,
    /// Where each starts and ends, and its page. The first `sorted` are in sorted groups.
    keys: Vec<(u32, u32, Place)>,
    sorted: usize,
}

impl Order {
    pub(super) fn list(&mut self, tail: &Tail, listing: &mut Listing<'_>) {
        let Self { bytes, keys, sorted } = self;
        for key in tail.keys_from(keys.len()) {
            keys.push((bytes.len() as u32, (bytes.len() + key.len()) as u32, keys.len() as Place));
            bytes.extend_from_slice(key);
        }
        let key_of = |&(start, end, _): &(u32, u32, Place)| &bytes[start as usize..end as usize];
        if let Some(group) = keys.get_mut(*sorted..*sorted + SORTED_AT_ONCE) {
            group.sort_unstable_by_key(key_of);
            *sorted += SORTED_AT_ONCE;
        }
        let (from, (groups, others)) = (listing.from(), keys.split_at(*sorted));
        let mut offer = |it: &(u32, u32, Place)| listing.offer_with(key_of(it), || tail.was_just_erased(it.2));
        for group in groups.chunks(SORTED_AT_ONCE) {
            group[group.partition_point(|it| key_of(it) < from)..].iter().all(&mut offer);
        }
        others.iter().filter(|it| key_of(it) >= from).for_each(|it| _ = offer(it));
    }
}

#[test]
fn it_lists_the_same_keys_however_many_groups_are_sorted() {
    let key = |number: u32| (number * 7919 % 20_000).to_be_bytes();
    let (mut batch, mut tail, mut order) = (loom_pages::Batch::default(), Tail::default(), Order::default());
    (0..20_000).for_each(|number| batch.write(&key(number), loom_pages::Write::Put(b"k", b"v")));
    tail.add_logged(batch.take()).unwrap();
    for first in [0_u32, 12_345, 19_998, 77] {
        let from = first.to_be_bytes();
        let mut listing = Listing::new(&[], &from, 5);
        order.list(&tail, &mut listing);
        assert!(listing.into_keys().into_keys().eq((first..20_000).take(5).map(u32::to_be_bytes)));
    }
    assert_eq!(order.sorted, 2 * SORTED_AT_ONCE);
}
