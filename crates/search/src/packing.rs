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
#[derive(Clone, Debug, Serialize, Deserialize)]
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
            let (mut low, mut high) = ([0; BLOCK], [0; BLOCK]);
            for ((low, high), (earlier, later)) in
                low.iter_mut().zip(&mut high).zip(seqs[start - 1..].iter().zip(&seqs[start..]))
            {
                let gap = later - earlier - 1;
                (*low, *high) = (gap as u32, (gap >> 32) as u32);
            }
            pack(&low, &mut bytes);
            pack(&high, &mut bytes);
        }
        PackedSeqs { len: seqs.len(), first, gaps: bytes.into() }
    }

    pub fn unpack(&self) -> Result<Vec<Seq>, Error> {
        let Some(gaps) = self.len.checked_sub(1) else { return Ok(Vec::new()) };
        let mut bytes = &self.gaps[..];
        let (mut seqs, mut seq) = (room(self.len, bytes)?, u128::from(self.first));
        seqs.push(self.first);
        for start in (0..gaps).step_by(BLOCK) {
            let (low, high) = (unpack(&mut bytes)?, unpack(&mut bytes)?);
            seqs.extend(low.iter().zip(&high).take(gaps - start).map(|(&low, &high)| {
                seq += u128::from(u64::from(high) << 32 | u64::from(low)) + 1;
                seq as Seq
            }));
        }
        if seq > u128::from(Seq::MAX) { Err(damaged()) } else { Ok(seqs) }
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
                while each.len() < seqs.len() {
                    each.extend_from_slice(&unpack(&mut bytes)?[..BLOCK.min(seqs.len() - each.len())]);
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

fn unpack(bytes: &mut &[u8]) -> Result<[u32; BLOCK], Error> {
    let &width = bytes.split_off_first().filter(|&&width| width <= 32).ok_or_else(damaged)?;
    let packed = bytes.split_off(..BitPacker4x::compressed_block_size(width)).ok_or_else(damaged)?;
    let mut block = [0; BLOCK];
    BitPacker4x::new().decompress(packed, &mut block, width);
    Ok(block)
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
