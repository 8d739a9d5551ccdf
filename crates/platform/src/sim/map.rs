//! A mapped file. As on a real machine, a bit that flips in the file flips under whoever has it mapped.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The bytes of a file, in one place for as long as anybody has them.
pub struct Map(pub Arc<[AtomicU8]>);

impl Map {
    pub fn of(bytes: &[u8]) -> Map {
        Map(bytes.iter().copied().map(AtomicU8::new).collect())
    }

    pub fn flip(&self, at: usize, mask: u8) {
        if let Some(byte) = self.0.get(at) {
            byte.fetch_xor(mask, Relaxed);
        }
    }
}

impl AsRef<[u8]> for Map {
    #[allow(unsafe_code)]
    fn as_ref(&self) -> &[u8] {
        // SAFETY: an `AtomicU8` is laid out as a `u8`. The bytes change only in `flip`, which is the very fault that a
        // real map is open to. A simulation has one thread, so no read is under way then.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len()) }
    }
}
