//! Candidates as they travel: one or two bytes each.
//!
//! Everything is a sequence of 32-bit numbers in blocks of 128, each block a byte that gives its width in bits and
//! then the packed numbers. A block of seqs is two such blocks: the low halves of their gaps, then the high halves,
//! which are nearly always zero and so take one byte.

use crate::batch::{Batch, Values};
use crate::condition::ListId;
use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;
use epochal_model::{Error, ErrorKind, Seq};
use serde::{Deserialize, Serialize};

const BLOCK: usize = BitPacker4x::BLOCK_LEN;

/// Ascending seqs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedSeqs {
    len: usize,
    first: Seq,
    gaps: Bytes,
}

/// A [`Batch`], which the gateway hands on unread.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedBatch {
    seqs: PackedSeqs,
    evidence: Vec<(ListId, PackedFrequencies)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum PackedFrequencies {
    Same(u32),
    Each(Bytes),
}

impl PackedSeqs {
    pub fn new(seqs: &[Seq]) -> PackedSeqs {
        let [first, ..] = *seqs else { return PackedSeqs::default() };
        let mut bytes = Vec::with_capacity(2 * seqs.len());
        for start in (1..seqs.len()).step_by(BLOCK) {
            let block = &seqs[start - 1..seqs.len().min(start + BLOCK)];
            let mut pack_half = |shift: u32| {
                let (mut halves, pairs) = ([0; BLOCK], block.iter().zip(&block[1..]));
                halves
                    .iter_mut()
                    .zip(pairs)
                    .for_each(|(half, (earlier, later))| *half = ((later - earlier - 1) >> shift) as u32);
                pack(&halves, &mut bytes);
            };
            pack_half(0);
            if block[block.len() - 1] - block[0] <= u32::MAX.into() { bytes.push(0) } else { pack_half(32) }
        }
        PackedSeqs { len: seqs.len(), first, gaps: bytes.into() }
    }

    pub fn unpack(&self) -> Result<Vec<Seq>, Error> {
        let Some(gaps) = self.len.checked_sub(1) else { return Ok(Vec::new()) };
        let mut bytes = &self.gaps[..];
        let (mut seqs, mut seq) = (room(self.len, bytes)?, self.first);
        let (mut low, mut high) = ([0; BLOCK], [0; BLOCK]);
        seqs.push(seq);
        for start in (0..gaps).step_by(BLOCK) {
            unpack(&mut bytes, &mut low)?;
            let (len, mut wraps) = (BLOCK.min(gaps - start), false);
            if bytes.first() == Some(&0) && seq < Seq::MAX / 2 {
                bytes = &bytes[1..];
                seqs.extend(low[..len].iter().map(|&low| {
                    seq += Seq::from(low) + 1;
                    seq
                }));
                continue;
            }
            unpack(&mut bytes, &mut high)?;
            seqs.extend(low[..len].iter().zip(&high).map(|(&low, &high)| {
                let next = seq.checked_add(Seq::from(high) << 32 | Seq::from(low)).and_then(|next| next.checked_add(1));
                (seq, wraps) = (next.unwrap_or(0), wraps || next.is_none());
                seq
            }));
            if wraps {
                return Err(damaged());
            }
        }
        Ok(seqs)
    }
}

impl PackedBatch {
    pub fn new(batch: &Batch) -> PackedBatch {
        let evidence = batch.evidence.iter().map(|(list, frequencies)| (*list, PackedFrequencies::new(frequencies)));
        PackedBatch { seqs: PackedSeqs::new(&batch.seqs), evidence: evidence.collect() }
    }

    pub fn len(&self) -> usize {
        self.seqs.len
    }

    pub fn unpack(&self) -> Result<Batch, Error> {
        let seqs = self.seqs.unpack()?;
        let evidence = self.evidence.iter().map(|(list, frequencies)| match frequencies {
            PackedFrequencies::Same(frequency) => Ok((*list, Values::Same(*frequency))),
            PackedFrequencies::Each(bytes) => {
                let (mut each, mut bytes) = (room(seqs.len(), bytes)?, &bytes[..]);
                let mut block = [0; BLOCK];
                while each.len() < seqs.len() {
                    unpack(&mut bytes, &mut block)?;
                    each.extend_from_slice(&block[..BLOCK.min(seqs.len() - each.len())]);
                }
                Ok((*list, Values::Each(each)))
            }
        });
        Ok(Batch { evidence: evidence.collect::<Result<_, Error>>()?, seqs, ..Batch::default() })
    }
}

impl PackedFrequencies {
    fn new(frequencies: &Values<u32>) -> PackedFrequencies {
        match frequencies {
            Values::Same(frequency) => PackedFrequencies::Same(*frequency),
            Values::Each(each) => {
                let mut bytes = Vec::new();
                for chunk in each.chunks(BLOCK) {
                    let mut block = [0; BLOCK];
                    block[..chunk.len()].copy_from_slice(chunk);
                    pack(&block, &mut bytes);
                }
                PackedFrequencies::Each(bytes.into())
            }
        }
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
        fn any_batch_survives_packing(seqs in prop::collection::btree_set(prop_oneof![0..999u64, any::<u64>()], 0..400)) {
            let frequencies = Values::Each(seqs.iter().map(|&seq| seq as u32).collect());
            let evidence = vec![(ListId(7), frequencies), (ListId(2), Values::Same(1))];
            let batch = Batch { seqs: seqs.into_iter().collect(), evidence, ..Batch::default() };
            prop_assert_eq!(PackedBatch::new(&batch).unpack(), Ok(batch));
        }
    }

    #[test]
    fn a_term_in_one_document_of_a_thousand_takes_under_two_bytes_a_posting() {
        let seqs: Vec<Seq> = (0..8192).map(|n| (1 << 40) + n * 1000 + n * n % 900).collect();
        assert!(PackedSeqs::new(&seqs).gaps.len() < 2 * seqs.len());
    }
}
