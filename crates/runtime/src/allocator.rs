//! The global allocator: mimalloc, behind a cache of the blocks that each thread has freed last.
//!
//! mimalloc uses a freed block again only after all other free blocks of its page. A lane's heap is far larger than the
//! processor's cache, so most allocations would wait for memory (`journal/decisions/warm-blocks.md`).
#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The alignment of cached blocks, and the size of the smallest.
const ALIGN: usize = 16;
const MAX_CACHED: usize = 4096;
const CLASSES: usize = Class::of_size(MAX_CACHED).index + 1;
/// What one thread keeps of each class. That is about what a lane allocates of one for a batch.
const BYTES_IN_CLASS: usize = 48 << 10;

/// The allocator with which Loom is measured. The feature `mimalloc` makes it the program's own.
///
/// ```
/// use std::alloc::GlobalAlloc;
///
/// static ALLOCATOR: &(dyn GlobalAlloc + Sync) = &loom::Allocator;
/// ```
pub struct Allocator;

/// Blocks of one size. There are four classes to each doubling, as in mimalloc.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

/// One thread's free blocks of one class. Each starts with the address of the one that was freed before it.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more bytes it may take. That is none before the thread has a [`Closer`], and after that has been dropped.
    space: Cell<usize>,
}

/// Empties its thread's stacks as the thread ends.
struct Closer;

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), space: Cell::new(0) } }; CLASSES] };
    static HAS_OPENED: Cell<bool> = const { Cell::new(false) };
    static CLOSER: Closer = const { Closer };
}

impl Class {
    #[inline(always)]
    fn of(size: usize, align: usize) -> Option<Self> {
        (size <= MAX_CACHED && align <= ALIGN).then(|| Self::of_size(size))
    }

    #[inline(always)]
    const fn of_size(size: usize) -> Self {
        let last = size.saturating_sub(1);
        let doublings = ((last / (4 * ALIGN)) | 1).ilog2() as usize;
        let steps = (last / ALIGN) >> doublings;
        Self { index: 4 * doublings + steps, bytes: ((steps + 1) * ALIGN) << doublings }
    }

    #[inline(always)]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGN) }
    }

    /// The block that this thread freed last, if it has any.
    #[inline(always)]
    fn pop(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let Stack { top, space } = &stacks[self.index];
            let block = Some(top.get()).filter(|block| !block.is_null())?;
            // SAFETY: `push` wrote this address, and the block has been the stack's since.
            top.set(unsafe { block.cast::<*mut u8>().read() });
            space.set(space.get() + self.bytes);
            // A batch's blocks are freed together, and may have left the cache by the next batch.
            // SAFETY: the top is null or a block of the stack's, which starts with an address.
            unsafe { top.get().cast::<usize>().as_ref() }.into_iter().for_each(loom_pages::prefetch);
            Some(block)
        })
    }

    /// Keeps a block, unless the stack has no room.
    ///
    /// # Safety
    /// The block is of this class, and nothing uses it any more.
    #[inline(always)]
    unsafe fn push(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let Stack { top, space } = &stacks[self.index];
            let Some(left) = space.get().checked_sub(self.bytes) else { return false };
            space.set(left);
            // SAFETY: every class has the size and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            true
        })
    }

    #[inline(never)]
    fn allocate(self) -> *mut u8 {
        // The flag comes first, in case that registering a destructor allocates.
        if !HAS_OPENED.replace(true) && CLOSER.try_with(|_| {}).is_ok() {
            STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.space.set(BYTES_IN_CLASS)));
        }
        // SAFETY: no class is empty.
        unsafe { MiMalloc.alloc(self.layout()) }
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        for class in (ALIGN..=MAX_CACHED).step_by(ALIGN).map(Class::of_size) {
            while let Some(block) = class.pop() {
                // SAFETY: it was allocated with this layout.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
            STACKS.with(|stacks| stacks[class.index].space.set(0));
        }
    }
}

// SAFETY: a layout always has the same class, and mimalloc sees only that class's layout for it, which is no smaller and no less
// aligned. A block is on at most one stack, and only between being freed and being allocated again.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Class::of(layout.size(), layout.align()) {
            Some(class) => class.pop().unwrap_or_else(|| class.allocate()),
            // SAFETY: the caller's duties are the same.
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that was allocated for this layout.
        unsafe {
            match Class::of(layout.size(), layout.align()) {
                Some(class) if class.push(block) => {}
                Some(class) => MiMalloc.dealloc(block, class.layout()),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same, and a new block has the layout's size.
        unsafe {
            if Class::of(layout.size(), layout.align()).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new size. Both blocks have the lesser of the two sizes.
        unsafe {
            match (Class::of(layout.size(), layout.align()), Class::of(size, layout.align())) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use loom_units::Random;

    use super::*;

    /// A block, and what a plain vector holds after the same steps.
    struct Twins {
        block: *mut u8,
        layout: Layout,
        plain: Vec<u8>,
    }

    unsafe impl Send for Twins {}

    impl Twins {
        fn check_and_fill(&mut self, byte: u8) {
            assert!(self.block.addr().is_multiple_of(self.layout.align()));
            assert!(unsafe { MiMalloc.usable_size(self.block) } >= self.layout.size());
            assert_eq!(unsafe { std::slice::from_raw_parts(self.block, self.plain.len()) }, self.plain);
            unsafe { self.block.write_bytes(byte, self.layout.size()) };
            self.plain = vec![byte; self.layout.size()];
        }
    }

    fn take_steps(mut held: Vec<Twins>, mut random: Random) -> Vec<Twins> {
        for step in 0..20_000 {
            let longest = [40, 300, 6000][random.below(3) as usize];
            let layout = Layout::from_size_align(1 + random.below(longest) as usize, 1 << random.below(7)).unwrap();
            let mut twins = if held.is_empty() || random.below(10) < [7, 2][step / 5000 % 2] {
                match random.below(2) {
                    0 => Twins { block: unsafe { Allocator.alloc(layout) }, layout, plain: Vec::new() },
                    _ => Twins {
                        block: unsafe { Allocator.alloc_zeroed(layout) },
                        layout,
                        plain: vec![0; layout.size()],
                    },
                }
            } else {
                let mut twins = held.swap_remove(random.below(held.len() as u64) as usize);
                if random.below(4) > 0 {
                    twins.check_and_fill(0xdd);
                    unsafe { Allocator.dealloc(twins.block, twins.layout) };
                    continue;
                }
                twins.block = unsafe { Allocator.realloc(twins.block, twins.layout, layout.size()) };
                twins.layout = Layout::from_size_align(layout.size(), twins.layout.align()).unwrap();
                twins.plain.truncate(layout.size());
                twins
            };
            twins.check_and_fill(random.next_u64() as u8);
            held.push(twins);
        }
        held
    }

    #[test]
    fn blocks_keep_their_bytes_though_they_outlive_their_threads() {
        let mut held = Vec::new();
        for seed in 0..8 {
            held = std::thread::spawn(move || take_steps(held, Random(seed))).join().unwrap();
        }
        assert!(!held.is_empty());
    }

    #[test]
    fn sizes_share_an_index_only_if_they_share_a_class() {
        for size in 2..=MAX_CACHED {
            let (below, class) = (Class::of_size(size - 1), Class::of_size(size));
            assert!((size..size + ALIGN.max(size / 4)).contains(&class.bytes));
            assert_eq!(class.index, below.index + usize::from(class.bytes != below.bytes));
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        let layout = Layout::new::<[u64; 9]>();
        unsafe {
            let block = Allocator.alloc(layout);
            Allocator.dealloc(block, layout);
            assert_eq!(Allocator.alloc(layout), block);
            Allocator.dealloc(block, layout);
        }
    }
}
