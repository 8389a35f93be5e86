//! How the parts of a tuple are stored in a key. This is a disk format.

/// The longest run of zeros that [`write_part`] writes as one.
const LONG_RUN: u8 = 127;

/// Appends `part` so that its end shows, and its order stays. Integers are mostly zeros, so a run of `n` zeros takes two bytes:
///
/// | a zero, then | stands for |
/// | --- | --- |
/// | `n`, from 0 to 126 | the part's last `n` bytes, and its end |
/// | 127 | so many zeros, whatever follows |
/// | `255 - n` | zeros before another byte. More of them sort earlier |
#[inline]
#[doc(hidden)]
pub fn write_key_part(part: &[u8], bytes: &mut impl Extend<u8>) {
    let mut zeros = 0;
    for &byte in part {
        if byte == 0 {
            zeros += 1;
            if zeros == LONG_RUN {
                bytes.extend([0, std::mem::take(&mut zeros)]);
            }
            continue;
        }
        if zeros > 0 {
            bytes.extend([0, !std::mem::take(&mut zeros)]);
        }
        bytes.extend([byte]);
    }
    bytes.extend([0, zeros]);
}

/// Takes the first part off a stored key.
#[doc(hidden)]
pub fn read_key_part<B: Default + Extend<u8>>(bytes: &mut &[u8]) -> Option<B> {
    let mut part = B::default();
    loop {
        let byte = *bytes.split_off_first()?;
        if byte != 0 {
            part.extend([byte]);
            continue;
        }
        let run = *bytes.split_off_first()?;
        part.extend(std::iter::repeat_n(0, run.min(!run).into()));
        if run < LONG_RUN {
            return Some(part);
        }
    }
}
