//! Brings memory into the processor's cache without waiting for it.

use std::ops::Range;

/// Starts to bring a value into the cache.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_lines(addresses_of(value));
}

/// Values that are prefetched one right after another.
///
/// A prefetch does wait for its address to be translated, and in a large heap that takes a walk through the page tables. The
/// walks overlap only if little other work lies between the prefetches.
#[derive(Default)]
pub struct Burst(Vec<Range<usize>>);

impl Burst {
    /// Adds a value, without reading it.
    #[inline(always)]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        let addresses = addresses_of(value);
        if self.0.last() != Some(&addresses) {
            self.0.push(addresses);
        }
    }

    /// Prefetches the values that have been added since the last call.
    #[inline]
    pub fn issue(&mut self) {
        self.0.drain(..).for_each(prefetch_lines);
    }
}

#[inline(always)]
fn addresses_of<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start.wrapping_add(size_of_val(value))
}

#[inline(always)]
fn prefetch_lines(addresses: Range<usize>) {
    const LINE: usize = 64;
    let mut line = addresses.start & !(LINE - 1);
    while line < addresses.end {
        #[cfg(target_arch = "x86_64")]
        #[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
        // SAFETY: a prefetch reads nothing and never faults, and every x86-64 processor has it.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(std::ptr::without_provenance(line));
        }
        line = line.wrapping_add(LINE);
    }
}
