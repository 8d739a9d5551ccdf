//! One stretch of a list that has been copied from the groups that hold it.

use crate::packing::PackedSeqs;
use crate::step::Reply;
use epochal_model::{Epoch, Seq, Term};
use epochal_store::Snapshot;
use std::ops::Range;

/// Which versions in a range of seqs have a term.
pub struct Chunk {
    pub seqs: Range<Seq>,
    /// All of those versions existed by then. It holds the ones that were alive, and maybe some others.
    pub epoch: Epoch,
    pub postings: usize,
    /// Whether it ends because there were no newer versions, and not because it is full.
    pub is_newest: bool,
    set: Set,
}

/// Whichever is smaller.
enum Set {
    Bitmap { first: Seq, words: Box<[u64]> },
    Sorted(Box<[Seq]>),
}

impl Chunk {
    /// Takes what each group of a list has answered for a range: its postings, and the seq before which it has no more.
    pub fn new(seqs: Range<Seq>, epoch: Epoch, shares: &[(Vec<Seq>, Seq)]) -> Chunk {
        let is_newest = shares.iter().all(|&(_, end)| end >= seqs.end);
        let seqs = seqs.start..shares.iter().map(|&(_, end)| end).fold(seqs.end, Seq::min).max(seqs.start);
        let shares = Vec::from_iter(shares.iter().map(|(share, _)| within(share, &seqs)));
        let postings: usize = shares.iter().map(|share| share.len()).sum();
        let first = shares.iter().filter_map(|share| share.first()).min().copied().unwrap_or(0);
        let words = shares.iter().filter_map(|share| share.last()).max().map_or(0, |last| (last - first) / 64 + 1);
        let set = if words <= postings as u64 {
            let mut words = vec![0; words as usize];
            for share in shares {
                share.iter().for_each(|seq| words[((seq - first) / 64) as usize] |= 1 << ((seq - first) % 64));
            }
            Set::Bitmap { first, words: words.into() }
        } else {
            let mut sorted = shares.concat();
            sorted.sort();
            Set::Sorted(sorted.into())
        };
        Chunk { seqs, epoch, postings, is_newest, set }
    }

    pub fn bytes(&self) -> usize {
        let (Set::Bitmap { words: items, .. } | Set::Sorted(items)) = &self.set;
        size_of::<Chunk>() + size_of_val(&items[..])
    }

    /// Appends whether it has each of some ascending seqs of its range.
    pub fn test(&self, seqs: &[Seq], out: &mut Vec<bool>) {
        match &self.set {
            Set::Bitmap { first, words } => out.extend(seqs.iter().map(|seq| {
                let bit = seq.wrapping_sub(*first);
                words.get((bit / 64) as usize).is_some_and(|word| word >> (bit % 64) & 1 == 1)
            })),
            Set::Sorted(sorted) => {
                let mut rest = &sorted[..];
                out.extend(seqs.iter().map(|&seq| {
                    let mut reach = 1;
                    while rest.get(reach).is_some_and(|&posting| posting < seq) {
                        reach *= 2;
                    }
                    rest = &rest[rest[..rest.len().min(reach)].partition_point(|&posting| posting < seq)..];
                    rest.first() == Some(&seq)
                }));
            }
        }
    }
}

/// One group's first postings of a term in a range, dead or alive: all of them, or else a little over `max`.
pub fn postings_in(snapshot: &Snapshot, term: &Term, seqs: &Range<Seq>, max: usize) -> Reply {
    let lists = snapshot.postings(term.as_bytes()).filter_map(|(_, postings)| postings);
    let blocks = lists.flat_map(|list| (list.seek(seqs.start)..list.blocks()).map(move |block| (list, block)));
    let mut postings = Vec::new();
    let mut end = seqs.end;
    for (list, block) in blocks {
        list.decode(block, &mut postings);
        let after = postings.last().map_or(0, |last| last + 1);
        if postings.len() >= max || after >= end {
            end = end.min(after);
            break;
        }
    }
    Reply::Listed { postings: PackedSeqs::new(within(&postings, &(seqs.start..end))), end }
}

fn within<'a>(ascending: &'a [Seq], seqs: &Range<Seq>) -> &'a [Seq] {
    let from = &ascending[ascending.partition_point(|&seq| seq < seqs.start)..];
    &from[..from.partition_point(|&seq| seq < seqs.end)]
}
