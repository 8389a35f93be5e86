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

/// A way to prefetch.
pub trait Fetch {
    /// Takes a value, without reading it.
    fn add<T: ?Sized>(&mut self, value: &T);
}

/// Prefetches each value as it comes, for a loop that does little else.
pub struct AtOnce;

impl Fetch for AtOnce {
    #[inline(always)]
    fn add<T: ?Sized>(&mut self, value: &T) {
        prefetch(value);
    }
}

impl Fetch for Burst {
    #[inline(always)]
    fn add<T: ?Sized>(&mut self, value: &T) {
        Burst::add(self, value);
    }
}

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

/// Prefetches the first `bytes` of a value that begins a line. For a constant that takes no loop.
#[inline(always)]
pub fn prefetch_start<T>(value: *const T, bytes: usize) {
    for line in 0..bytes.div_ceil(LINE) {
        prefetch_line(value.addr().wrapping_add(line * LINE));
    }
}

const LINE: usize = 64;

#[inline(always)]
fn prefetch_lines(addresses: Range<usize>) {
    let mut line = addresses.start & !(LINE - 1);
    while line < addresses.end {
        prefetch_line(line);
        line = line.wrapping_add(LINE);
    }
}

#[inline(always)]
pub(crate) fn prefetch_line(address: usize) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
    // SAFETY: a prefetch reads nothing and never faults, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(std::ptr::without_provenance(address));
    }
}
