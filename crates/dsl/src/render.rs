//! Writes JSON straight into a buffer.

use serde::Serialize;

/// Appends [`Piece`]s to a buffer.
#[macro_export]
macro_rules! emit {
    ($out:expr, $($piece:expr),+ $(,)?) => {{
        let out: &mut Vec<u8> = $out;
        $($crate::render::Piece::write_to($piece, out);)+
    }};
}
pub use emit;

/// A part of a JSON text. Strings and bytes are copied as they are.
pub trait Piece {
    /// Appends it to a buffer.
    fn write_to(self, out: &mut Vec<u8>);
}

/// A value that is written as JSON: in quotes and escaped, if it is a string.
pub struct Quoted<T>(pub T);

impl Piece for &[u8] {
    fn write_to(self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
}

impl Piece for &str {
    fn write_to(self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.as_bytes());
    }
}

impl<T: Serialize> Piece for Quoted<T> {
    fn write_to(self, out: &mut Vec<u8>) {
        serde_json::to_writer(out, &self.0).expect("plain values serialize, and memory takes all writes");
    }
}

macro_rules! integer_pieces {
    ($($integer:ty),+) => {$(
        impl Piece for $integer {
            fn write_to(self, out: &mut Vec<u8>) {
                itoa::Buffer::new().format(self).write_to(out);
            }
        }
    )+};
}
integer_pieces!(u16, u32, u64, usize);

/// At least the length of a text in a JSON string.
pub fn escaped_len(text: &str) -> usize {
    text.bytes().map(|byte| if byte < b' ' || byte == b'"' || byte == b'\\' { 6 } else { 1 }).sum()
}

/// Writes each item, with commas between them.
pub fn separated<T>(out: &mut Vec<u8>, items: impl IntoIterator<Item = T>, mut write: impl FnMut(&mut Vec<u8>, T)) {
    for (place, item) in items.into_iter().enumerate() {
        if place > 0 {
            out.push(b',');
        }
        write(out, item);
    }
}
