//! A checkpoint in instalments, which keeps what it has done if its term ends.
//!
//! Each of its segments is listed by an interim manifest as soon as it is closed. That covers no more of the log than the last
//! manifest did, so the tail is replayed over those segments. It is right as long as they hold only what writes of the tail have
//! made. Any part of an image will do, unless that clears cells. The next leader images the tail again, and leaves out what they have.

use std::cmp::Ordering;

use loom_pages::{Malformed, Write, squash, writes};

use super::segments::Segments;
use crate::{DiskError, Reader};

#[derive(Clone, Copy)]
pub struct Instalments {
    /// How many of the newest segments are instalments of earlier terms.
    pub carried: usize,
    /// The weight of the first. Later ones grow with what has been done, so that there are few, and only a share of it can be lost.
    pub first_bytes: u64,
}

/// What the `carried` segments lack of a squashed `delta` of a page. `None` if they need no further image of it.
pub(super) fn left_to_image(
    reader: &dyn Reader,
    carried: &mut Segments,
    (key, is_settled): (&[u8], bool),
    delta: Vec<u8>,
) -> Result<Option<Vec<u8>>, DiskError> {
    let chain = carried.chain(reader, key)?;
    let Some((_, newest)) = chain.first() else { return Ok(Some(delta)) };
    let (mut images, mut done) = (Vec::new(), Vec::new());
    for &link in chain.iter().rev() {
        if link.1.is_whole {
            Write::ERASE.encode(&mut images);
        }
        images.extend(carried.read(reader, &[link])?);
    }
    squash(&images, &mut done)?;
    drop(images);
    Ok(Some(remainder(&done, &delta)?).filter(|rest| !rest.is_empty() || newest.is_settled != is_settled))
}

/// A run that has the same effect as `all` on any page that `done` has just been applied to. All three are squashed.
fn remainder(done: &[u8], all: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (mut done, mut all) = (writes(done).flatten().peekable(), writes(all).flatten().peekable());
    // The last prefix that each clears. A squashed run is sorted, and clears none within another.
    let (mut done_clears, mut all_clears, mut clears_again) = (None, None, false);
    let mut rest = Vec::new();
    loop {
        let order = match (done.peek(), all.peek()) {
            (None, None) => return Ok(rest),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
            (Some(&old), Some(&new)) => rank(old).cmp(&rank(new)),
        };
        let (old, new) = (done.next_if(|_| order.is_le()), all.next_if(|_| order.is_ge()));
        let (key, is_cell) = rank(old.or(new).expect("one of them has come first"));
        let is_under = |prefix: Option<&[u8]>| prefix.is_some_and(|prefix| key.starts_with(prefix));
        if !is_cell {
            done_clears = old.map(Write::key).or(done_clears);
            if let Some(clear) = new {
                (all_clears, clears_again) = (Some(key), !is_under(done_clears));
                clears_again.then(|| clear.encode(&mut rest));
            }
        } else if clears_again && is_under(all_clears) {
            new.inspect(|new| new.encode(&mut rest));
        } else if old != new {
            let removal = |prefix| is_under(prefix).then_some(Write::Remove(key));
            let had = net_effect([removal(done_clears), old])?;
            let wanted = net_effect([removal(done_clears), old, removal(all_clears), new])?;
            if wanted != had {
                rest.extend(if is_under(all_clears) { wanted } else { net_effect([new])? });
            }
        }
    }
}

/// The order of a squashed run.
fn rank(write: Write<'_>) -> (&[u8], bool) {
    (write.key(), !matches!(write, Write::Clear(_)))
}

/// Of some writes to one cell.
fn net_effect<const N: usize>(writes: [Option<Write<'_>>; N]) -> Result<Vec<u8>, Malformed> {
    let (mut run, mut net) = (Vec::new(), Vec::new());
    writes.into_iter().flatten().for_each(|write| write.encode(&mut run));
    squash(&run, &mut net).map(|()| net)
}

#[cfg(test)]
mod tests {
    use loom_pages::{Series, SeriesItem, fold};
    use loom_units::Random;

    use super::*;

    fn any_run(random: &mut Random) -> Vec<u8> {
        let (mut run, mut squashed) = (Vec::new(), Vec::new());
        for _ in 0..random.below(12) {
            let key = Vec::from_iter((0..random.below(4)).map(|_| random.below(2) as u8));
            let mut series = Vec::new();
            Series::new(0, 0, 0).encode(&mut series);
            SeriesItem { number: 1 + random.below(3), time: 0, bytes: b"item" }.encode(&mut series);
            let write =
                [Write::Put(&key, &series), Write::Join(&key, &series), Write::Remove(&key), Write::Clear(&key)];
            write[random.below(7) as usize / 2].encode(&mut run);
        }
        squash(&run, &mut squashed).unwrap();
        squashed
    }

    #[test]
    fn the_remainder_has_the_effect_of_the_whole_run_and_is_written_only_once() {
        let mut random = Random(1);
        for _ in 0..50_000 {
            let [page, done, all] = [(); 3].map(|()| any_run(&mut random));
            let rest = remainder(&done, &all).unwrap();
            assert_eq!(fold(&[&page, &done, &rest]), fold(&[&page, &done, &all]), "{page:?} {done:?} {all:?}");
            assert!(writes(&rest).flatten().map(rank).is_sorted_by(|one, other| one < other));
            let mut both = Vec::new();
            squash(&[done, rest].concat(), &mut both).unwrap();
            assert_eq!(remainder(&both, &all), Ok(Vec::new()));
        }
    }
}
