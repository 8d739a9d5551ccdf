//! Finds the documents that have several of the listed words, and gives each to its first.

use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::sweep::{Formula, Shared};
use epochal_model::Seq;

/// One in so many postings is then taken to share its document with another, when it does not.
const BITS_PER_POSTING: usize = 16;

/// One group's share of a listed word.
pub struct Listed {
    pub word: u32,
    pub seqs: Vec<Seq>,
    pub frequencies: Vec<u32>,
}

#[derive(Default)]
struct Found {
    ceded: Vec<Seq>,
    seqs: Vec<Seq>,
    words: Vec<u32>,
    frequencies: Vec<u32>,
}

/// Takes lists that ascend by their words, and by word the bits of its lists. `unlisted` has those of all words that are not
/// listed. It returns what each list's driver must be told.
pub fn join(lists: &[Listed], bits: &[u64], unlisted: u64, formula: &Formula) -> Vec<Option<Box<Shared>>> {
    // Seqs are dense, so their lowest bits make a good hash, and one that goes through memory in order.
    let postings: usize = lists.iter().map(|list| list.seqs.len()).sum();
    let cells = (postings * BITS_PER_POSTING).next_power_of_two().div_ceil(u32::BITS as usize);
    let cell_of = |seq: Seq| ((seq / u64::from(u32::BITS)) as usize & (cells - 1), 1 << (seq % u64::from(u32::BITS)));
    let mut seen = vec![(0u32, 0u32); cells];
    for (cell, bit) in lists.iter().flat_map(|list| &list.seqs).map(|&seq| cell_of(seq)) {
        let (once, twice) = &mut seen[cell];
        (*once, *twice) = (*once | bit, *twice | *once & bit);
    }
    let mut shared = Vec::new();
    for (list, place) in lists.iter().zip(0u32..) {
        let is_shared = |&(&seq, _): &(&Seq, &u32)| seen[cell_of(seq).0].1 & cell_of(seq).1 != 0;
        shared.extend(
            list.seqs.iter().zip(&list.frequencies).filter(is_shared).map(|(&seq, &times)| (seq, place, times)),
        );
    }
    // The stable sort merges runs that are in order already, and leaves each document's words in theirs.
    shared.sort_by_key(|&(seq, ..)| seq);

    let bits_of = |place: u32| bits[lists[place as usize].word as usize];
    let suffices = Vec::from_iter((0..lists.len() as u32).map(|place| formula.holds(bits_of(place) | unlisted)));
    let mut found = Vec::from_iter(lists.iter().map(|_| Found::default()));
    for postings in shared.chunk_by(|a, b| a.0 == b.0).filter(|postings| postings.len() > 1) {
        if !formula.holds(postings.iter().fold(unlisted, |all, &(_, place, _)| all | bits_of(place))) {
            continue;
        }
        for &(seq, place, times) in &postings[1..] {
            let first = &mut found[postings[0].1 as usize];
            first.seqs.push(seq);
            first.words.push(lists[place as usize].word);
            first.frequencies.push(times);
            found[place as usize].ceded.extend(suffices[place as usize].then_some(seq));
        }
    }
    let pack = |Found { ceded, seqs, words, frequencies }: Found| {
        (!ceded.is_empty() || !seqs.is_empty()).then(|| {
            let [words, frequencies] = [words, frequencies].map(|it| PackedFrequencies::new(&it));
            Box::new(Shared { ceded: PackedSeqs::new(&ceded), seqs: PackedSeqs::new(&seqs), words, frequencies })
        })
    };
    found.into_iter().map(pack).collect()
}
