//! Where the encoder's bytes go: to the heap, to the stack, or nowhere.

/// Takes the encoder's bytes.
pub trait Sink {
    /// Whether only the number of bytes matters. It may then be too high, if that saves a branch.
    const ONLY_COUNTS: bool = false;

    fn length(&self) -> usize;

    fn put(&mut self, bytes: &[u8]);

    /// Moves the bytes from `header` on in front of those from `body` on. Some lengths are known only at the end.
    fn move_header(&mut self, body: usize, header: usize);
}

impl Sink for Vec<u8> {
    #[inline]
    fn length(&self) -> usize {
        self.len()
    }

    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn move_header(&mut self, body: usize, header: usize) {
        self[body..].rotate_left(header - body);
    }
}

/// Keeps none of the bytes.
#[derive(Default)]
pub struct Tally {
    length: usize,
}

impl Sink for Tally {
    const ONLY_COUNTS: bool = true;

    #[inline]
    fn length(&self) -> usize {
        self.length
    }

    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
    }

    #[inline]
    fn move_header(&mut self, _: usize, _: usize) {}
}

/// The encoder writes a byte or two at a time. A `SmallVec` makes two calls to `memmove` of each such write.
pub struct Buffer {
    length: usize,
    small: [u8; 128],
    /// Holds everything, once `length` has passed the end of `small`.
    large: Vec<u8>,
}

impl Default for Buffer {
    #[inline]
    fn default() -> Self {
        Self { length: 0, small: [0; 128], large: Vec::new() }
    }
}

impl Buffer {
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.small.get(..self.length).unwrap_or(&self.large)
    }

    #[cold]
    fn spill(&mut self, bytes: &[u8]) {
        self.large.extend_from_slice(self.small.get(..self.length).unwrap_or_default());
        self.large.extend_from_slice(bytes);
    }
}

impl Sink for Buffer {
    #[inline]
    fn length(&self) -> usize {
        self.length
    }

    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        match self.small.get_mut(self.length..self.length + bytes.len()) {
            Some(space) => space.copy_from_slice(bytes),
            None => self.spill(bytes),
        }
        self.length += bytes.len();
    }

    fn move_header(&mut self, body: usize, header: usize) {
        let bytes = self.small.get_mut(..self.length).unwrap_or(&mut self.large);
        bytes[body..].rotate_left(header - body);
    }
}
