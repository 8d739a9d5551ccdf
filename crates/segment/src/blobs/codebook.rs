//! Up to 4,096 strings, the *tokens*, and a code for each. A blob is stored as the codes of the tokens that it is cut into.
//!
//! ```text
//! blob = code* one*                      packed lowest bit first; ones fill the last byte
//! code = (class: 4 bits) (place in the class: as many bits as that class has)
//! ```
//!
//! Common tokens are in small classes. That comes close to a Huffman code, and a length is found in a
//! register. So the cache misses for a blob's tokens overlap, which matters since a fetch finds its codebook cold.

use super::tokenizer::Tokenizer;
use crate::codec::{prefetch, u64_at};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Weak};

pub const CLASS_BITS: u32 = 4;
pub const CLASSES: usize = 1 << CLASS_BITS;
pub const MAX_PLACE_BITS: u32 = 12;
/// Decoding loads whole words, and so up to this much beyond a blob.
pub const OVERREAD: usize = size_of::<u64>();
/// A word that is loaded from any bit on holds so many whole codes.
const CODES_PER_WORD: u32 = (u64::BITS - 7) / (CLASS_BITS + MAX_PLACE_BITS);
/// So many tokens are on their way into the cache before the first is copied.
const TOKENS_AT_ONCE: usize = 42 * CODES_PER_WORD as usize;
const TOKENS_IN_A_COPY: usize = TOKENS_AT_ONCE / 2;

/// Its bytes, then zeros, and last its length. One load and one store copy it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(align(16))]
pub struct Token([u8; Token::MAX_BYTES + 1]);

impl Token {
    const MAX_BYTES: usize = 15;

    /// As much of the front of a string as fits.
    pub fn new(bytes: &[u8]) -> Token {
        let len = bytes.len().min(Token::MAX_BYTES);
        let mut token = [0; _];
        token[..len].copy_from_slice(&bytes[..len]);
        token[Token::MAX_BYTES] = len as u8;
        Token(token)
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0[..usize::from(self.0[Token::MAX_BYTES]) % self.0.len()]
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Codebook {
    /// Class by class. Every single byte is among them.
    tokens: Vec<Token>,
    /// Each class's first token.
    firsts: [u16; CLASSES],
    /// The bits of a place in each class, in four bits each.
    widths: u64,
    /// The size of the sample that it was made from, and the share of such blobs' bytes that it stores.
    pub(super) sample_bytes: usize,
    pub(super) ratio: f64,
}

impl Codebook {
    pub(super) fn new(tokens: Vec<Token>, widths: [u32; CLASSES]) -> Codebook {
        assert!(CLASS_BITS + widths[CLASSES - 1] >= u8::BITS, "the ones that fill a byte must be no whole code");
        let firsts = std::array::from_fn(|class| widths[..class].iter().map(|width| 1 << width).sum());
        let widths = widths.iter().rfold(0, |all, &width| all << 4 | u64::from(width));
        Codebook { tokens, firsts, widths, sample_bytes: 0, ratio: 1.0 }
    }

    pub(super) fn with_record(self, sample_bytes: usize, ratio: f64) -> Codebook {
        Codebook { sample_bytes, ratio, ..self }
    }

    /// The one copy of it in this process. A store's segments mostly have the same, and then only one need be in the cache.
    pub fn shared(self: Arc<Codebook>) -> Arc<Codebook> {
        static IN_USE: Mutex<Vec<Weak<Codebook>>> = Mutex::new(Vec::new());
        let mut in_use = IN_USE.lock();
        in_use.retain(|other| other.strong_count() > 0);
        in_use.iter().filter_map(Weak::upgrade).find(|other| *other == self).unwrap_or_else(|| {
            in_use.push(Arc::downgrade(&self));
            self
        })
    }

    /// What it adds to a segment.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.tokens[..])
    }

    /// Appends a blob, given what is stored of it and [`OVERREAD`] bytes more.
    pub fn decode(&self, stored: &[u8], out: &mut Vec<u8>) {
        let (mut position, mut numbers) = (0, [0; TOKENS_AT_ONCE]);
        // Where a vector's length lives in memory, appending to it would make each token wait for the last.
        let mut buffer = [0; TOKENS_IN_A_COPY * size_of::<Token>()];
        loop {
            let count = self.read_codes(stored, &mut position, &mut numbers);
            for numbers in numbers[..count].chunks(TOKENS_IN_A_COPY) {
                let mut len = 0;
                for token in numbers.iter().map(|&number| &self.tokens[usize::from(number)]) {
                    buffer[len..][..size_of::<Token>()].copy_from_slice(&token.0);
                    len += token.bytes().len();
                }
                out.extend_from_slice(&buffer[..len]);
            }
            if count < TOKENS_AT_ONCE {
                return;
            }
        }
    }

    /// Finds the numbers of the tokens from a bit on, and starts loading those. Tells how many there are.
    #[inline(always)]
    fn read_codes(&self, stored: &[u8], position: &mut usize, numbers: &mut [u16; TOKENS_AT_ONCE]) -> usize {
        let (end, mut count) = (8 * (stored.len() - OVERREAD), 0);
        for numbers in numbers.as_chunks_mut::<{ CODES_PER_WORD as usize }>().0 {
            let mut word = u64_at(stored, *position / 8) >> (*position % 8);
            for number in numbers {
                let class = word as usize % CLASSES;
                let width = self.width(class);
                *position += (CLASS_BITS + width) as usize;
                if *position > end {
                    return count;
                }
                *number = self.firsts[class] + ((word >> CLASS_BITS) as u16 & ((1 << width) - 1));
                prefetch(&self.tokens, usize::from(*number));
                word >>= CLASS_BITS + width;
                count += 1;
            }
        }
        count
    }

    #[inline(always)]
    fn width(&self, class: usize) -> u32 {
        (self.widths >> (4 * class)) as u32 & 15
    }
}

/// Turns blobs into a codebook's codes.
pub struct Encoder {
    tokenizer: Tokenizer,
    /// By token.
    codes: Vec<Code>,
    stored: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Code {
    value: u16,
    bits: u8,
}

impl Encoder {
    pub fn new(codebook: &Codebook) -> Encoder {
        let of_class = |class: usize| {
            let width = codebook.width(class);
            let bits = (CLASS_BITS + width) as u8;
            (0..1 << width).map(move |place: u16| Code { value: place << CLASS_BITS | class as u16, bits })
        };
        let codes = (0..CLASSES).flat_map(of_class).take(codebook.tokens.len()).collect();
        Encoder { tokenizer: Tokenizer::new(&codebook.tokens), codes, stored: Vec::new() }
    }

    /// Encodes the blobs that lie one after another in `plain`, up to these ends, and hands each to `each`.
    pub fn encode(&mut self, plain: &[u8], ends: &[usize], mut each: impl FnMut(&[u8])) {
        let Encoder { tokenizer, codes, stored } = self;
        tokenizer.cut(plain, ends, |tokens| {
            stored.resize(stored.len().max(size_of_val(tokens) + size_of::<u64>()), 0);
            let mut len = 0;
            let mut pending = 0u64;
            let mut filled = 0;
            for tokens in tokens.chunks(CODES_PER_WORD as usize) {
                for &token in tokens {
                    let Code { value, bits } = codes[usize::from(token)];
                    pending |= u64::from(value) << filled;
                    filled += usize::from(bits);
                }
                stored[len..][..size_of::<u64>()].copy_from_slice(&(pending | u64::MAX << filled).to_le_bytes());
                len += filled / 8;
                pending >>= filled / 8 * 8;
                filled %= 8;
            }
            each(&stored[..len + filled.div_ceil(8)]);
        });
    }
}

#[test]
fn only_equal_codebooks_share_a_copy() {
    let of = |token: &[u8]| Arc::new(Codebook::new(vec![Token::new(token)], [4; CLASSES])).shared();
    let (oak, ash) = (of(b"oak"), of(b"ash"));
    assert!(Arc::ptr_eq(&oak, &of(b"oak")) && oak != ash);
}
