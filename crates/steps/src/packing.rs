//! Candidates as they travel: one or two bytes each.
//!
//! Everything is a sequence of 32-bit numbers in blocks of 128, each block a byte that gives its width in bits and
//! then the packed numbers. A block of seqs is two such blocks: the low halves of their gaps, then the high halves,
//! which are nearly always zero and so take one byte.

use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;
use epochal_model::{Error, ErrorKind, Seq};
use serde::{Deserialize, Serialize};

const BLOCK: usize = BitPacker4x::BLOCK_LEN;

/// Seqs, none of which is below the one before.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedSeqs {
    len: usize,
    first: Seq,
    gaps: Bytes,
}

/// A frequency for each candidate of a probe. Where only presence matters, that is a bit each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedFrequencies(Bytes);

impl PackedSeqs {
    pub fn new(seqs: &[Seq]) -> PackedSeqs {
        let [first, ..] = *seqs else { return PackedSeqs::default() };
        let mut bytes = Vec::with_capacity(2 * seqs.len());
        for start in (1..seqs.len()).step_by(BLOCK) {
            let block = &seqs[start - 1..seqs.len().min(start + BLOCK)];
            let mut pack_half = |shift: u32| {
                let mut halves = [0; BLOCK];
                let pairs = block.iter().zip(&block[1..]);
                halves
                    .iter_mut()
                    .zip(pairs)
                    .for_each(|(half, (earlier, later))| *half = ((later - earlier) >> shift) as u32);
                pack(&halves, &mut bytes);
            };
            pack_half(0);
            if block[block.len() - 1] - block[0] <= u32::MAX.into() { bytes.push(0) } else { pack_half(32) }
        }
        PackedSeqs { len: seqs.len(), first, gaps: bytes.into() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn unpacked_bytes(&self) -> usize {
        self.len.saturating_mul(size_of::<Seq>())
    }

    pub fn unpack(&self) -> Result<Vec<Seq>, Error> {
        let Some(gaps) = self.len.checked_sub(1) else { return Ok(Vec::new()) };
        let mut bytes = &self.gaps[..];
        let mut seqs = room(self.len, bytes)?;
        let mut seq = self.first;
        let mut low = [0; BLOCK];
        let mut high = [0; BLOCK];
        seqs.push(seq);
        for start in (0..gaps).step_by(BLOCK) {
            unpack(&mut bytes, &mut low)?;
            let len = BLOCK.min(gaps - start);
            let mut wraps = false;
            if bytes.first() == Some(&0) && seq < Seq::MAX / 2 {
                bytes = &bytes[1..];
                seqs.extend(low[..len].iter().map(|&low| {
                    seq += Seq::from(low);
                    seq
                }));
                continue;
            }
            unpack(&mut bytes, &mut high)?;
            seqs.extend(low[..len].iter().zip(&high).map(|(&low, &high)| {
                let next = seq.checked_add(Seq::from(high) << 32 | Seq::from(low));
                seq = next.unwrap_or(0);
                wraps = wraps || next.is_none();
                seq
            }));
            if wraps {
                return Err(damaged());
            }
        }
        Ok(seqs)
    }
}

impl PackedFrequencies {
    pub fn new(frequencies: &[u32]) -> PackedFrequencies {
        let mut bytes = Vec::new();
        for chunk in frequencies.chunks(BLOCK) {
            let mut block = [0; BLOCK];
            block[..chunk.len()].copy_from_slice(chunk);
            pack(&block, &mut bytes);
        }
        PackedFrequencies(bytes.into())
    }

    /// Appends those of so many candidates.
    pub fn unpack(&self, len: usize, out: &mut Vec<u32>) -> Result<(), Error> {
        let mut bytes = &self.0[..];
        let start = out.len();
        out.resize(start + len.next_multiple_of(BLOCK), 0);
        out[start..].as_chunks_mut().0.iter_mut().try_for_each(|block| unpack(&mut bytes, block))?;
        out.truncate(start + len);
        Ok(())
    }
}

fn pack(block: &[u32; BLOCK], out: &mut Vec<u8>) {
    let packer = BitPacker4x::new();
    let width = packer.num_bits(block);
    out.push(width);
    let start = out.len();
    out.resize(start + BitPacker4x::compressed_block_size(width), 0);
    packer.compress(block, &mut out[start..], width);
}

fn unpack(bytes: &mut &[u8], block: &mut [u32; BLOCK]) -> Result<(), Error> {
    let &width = bytes.split_off_first().filter(|&&width| width <= 32).ok_or_else(damaged)?;
    let packed = bytes.split_off(..BitPacker4x::compressed_block_size(width)).ok_or_else(damaged)?;
    BitPacker4x::new().decompress(packed, block, width);
    Ok(())
}

/// Room for `len` numbers. That comes from a peer, so it is believed only if the bytes could hold as many.
fn room<T>(len: usize, bytes: &[u8]) -> Result<Vec<T>, Error> {
    if len / BLOCK > bytes.len() { Err(damaged()) } else { Ok(Vec::with_capacity(len)) }
}

fn damaged() -> Error {
    ErrorKind::Unavailable.because("a batch of search candidates was damaged on its way between nodes")
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn seqs_and_frequencies_survive_packing(
            mut seqs in prop::collection::vec(prop_oneof![0..999u64, any::<u64>()], 0..400),
        ) {
            seqs.sort_unstable();
            let frequencies: Vec<u32> = seqs.iter().map(|&seq| seq as u32).collect();
            let mut unpacked = Vec::new();
            prop_assert_eq!(PackedFrequencies::new(&frequencies).unpack(seqs.len(), &mut unpacked), Ok(()));
            prop_assert_eq!(unpacked, frequencies);
            prop_assert_eq!(PackedSeqs::new(&seqs).unpack(), Ok(seqs));
        }
    }

    #[test]
    fn a_term_in_one_document_of_a_thousand_takes_under_two_bytes_a_posting() {
        let seqs: Vec<Seq> = (0..8192).map(|n| (1 << 40) + n * 1000 + n * n % 900).collect();
        assert!(PackedSeqs::new(&seqs).gaps.len() < 2 * seqs.len());
    }
}
