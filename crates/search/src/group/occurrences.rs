//! Counts how often the live documents have a word. The dictionary knows how many have it, so only repeats are read.

use crate::step::Reply;
use epochal_model::{Seq, Term};
use epochal_store::{BLOCK, Mask, Snapshot, count_values};

/// It reads about `max` postings for all the terms together, and always some.
pub fn count(snapshot: &Snapshot, terms: &[(Term, Seq)], max: usize) -> Reply {
    let mut blocks_left = max.div_ceil(BLOCK).max(1);
    let (mut seqs, mut frequencies, mut alive) = (Vec::new(), Vec::new(), Vec::new());
    let of_term = |(term, from): &(Term, Seq)| {
        if blocks_left == 0 {
            return (0, Some(*from));
        }
        let mut count = if *from == 0 { snapshot.count(term.as_bytes()).try_into().unwrap_or(0) } else { 0_u64 };
        let mut lists = Vec::from_iter(snapshot.postings(term.as_bytes()).filter_map(|(part, it)| Some((part, it?))));
        lists.sort_by_key(|(part, _)| part.seqs().start);
        for (part, postings) in lists {
            for block in postings.seek(*from)..postings.blocks() {
                frequencies.clear();
                postings.frequencies(block, Mask::MAX, &mut frequencies);
                count_values(BLOCK);
                if frequencies.iter().any(|&frequency| frequency > 1) {
                    seqs.clear();
                    postings.decode(block, &mut seqs);
                    part.alive(&seqs, &mut alive);
                    // The last reply may have come from a replica whose blocks end elsewhere.
                    let counted = (0..seqs.len()).filter(|&place| alive[place] && seqs[place] >= *from);
                    count += counted.map(|place| u64::from(frequencies[place].saturating_sub(1))).sum::<u64>();
                }
                blocks_left -= 1;
                if blocks_left == 0 {
                    return (count, Some(postings.last(block) + 1));
                }
            }
        }
        (count, None)
    };
    Reply::Occurrences(terms.iter().map(of_term).collect())
}
