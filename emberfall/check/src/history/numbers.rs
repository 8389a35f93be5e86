//! A quick way to read the commonest results, which are a few whole numbers under known keys in a known order.
//!
//! It gives up on anything else, however well formed, and then `serde` has its turn.

use loom_protocol::{Encoding, Payload};

/// The values of an object that has exactly these keys, in this order and without spaces.
pub(super) fn read<const N: usize>(payload: &Payload, keys: [&str; N]) -> Option<[u64; N]> {
    let mut rest = payload.bytes.as_slice();
    let mut numbers = [0; N];
    for (at, key) in keys.into_iter().enumerate() {
        numbers[at] = match payload.encoding {
            Encoding::Json => {
                rest = rest.strip_prefix(if at == 0 { b"{\"" } else { b",\"" })?;
                rest = rest.strip_prefix(key.as_bytes())?.strip_prefix(b"\":")?;
                decimal(&mut rest)?
            }
            Encoding::Binary => {
                if at == 0 {
                    rest = rest.strip_prefix(&[rmp::Marker::FixMap(N as u8).to_u8()])?;
                }
                rest =
                    rest.strip_prefix(&[rmp::Marker::FixStr(key.len() as u8).to_u8()])?.strip_prefix(key.as_bytes())?;
                rmp::decode::read_int(&mut rest).ok()?
            }
        };
    }
    let end: &[u8] = if payload.encoding == Encoding::Json { b"}" } else { b"" };
    if rest == end { Some(numbers) } else { None }
}

fn decimal(rest: &mut &[u8]) -> Option<u64> {
    let digits = rest.split_off(..rest.iter().position(|byte| !byte.is_ascii_digit())?)?;
    if matches!(digits, [] | [b'0', _, ..]) {
        return None;
    }
    digits.iter().try_fold(0_u64, |number, digit| number.checked_mul(10)?.checked_add((digit - b'0').into()))
}

#[test]
fn whatever_it_reads_serde_reads_alike() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Pair {
        fee: u64,
        gold: u64,
    }
    for encoding in [Encoding::Json, Encoding::Binary] {
        for (fee, gold) in [(0, 10), (300, u64::MAX), (127, 70_000)] {
            let whole = Payload::from_value(encoding, &Pair { fee, gold }).unwrap();
            assert_eq!(read(&whole, ["fee", "gold"]), Some([fee, gold]));
            for (at, byte) in (0..whole.bytes.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                let mut damaged = whole.clone();
                damaged.bytes[at] = byte;
                if let Some(numbers) = read(&damaged, ["fee", "gold"]) {
                    let Pair { fee, gold } = damaged.to_value().unwrap();
                    assert_eq!(numbers, [fee, gold]);
                }
            }
        }
    }
}
