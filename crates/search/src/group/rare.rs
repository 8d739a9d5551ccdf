//! Scores every posting of some [rare words](crate::gateway).

use crate::packing::PackedSeqs;
use crate::score::Bm25;
use crate::step::Reply;
use epochal_model::Term;
use epochal_store::{Snapshot, count_values};

/// A word with more than `max` postings, dead or alive, is left out.
pub fn score_all(snapshot: &Snapshot, terms: &[(Term, Bm25)], max: u32) -> Reply {
    let (mut seqs, mut frequencies, mut rows, mut lengths) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let of_term = |(term, bm25): &(Term, Bm25)| {
        let lists = Vec::from_iter(snapshot.postings(term.as_bytes()).filter_map(|(part, it)| Some((part, it?))));
        (lists.iter().map(|(_, postings)| postings.len()).sum::<usize>() <= max as usize).then_some(())?;
        let (mut living, mut scores) = (Vec::new(), Vec::new());
        for (part, postings) in lists {
            seqs.clear();
            (0..postings.blocks()).for_each(|block| postings.decode(block, &mut seqs));
            count_values(8 * seqs.len());
            frequencies.clear();
            frequencies.resize(seqs.len(), u32::from(!bm25.is_text));
            lengths.clear();
            part.rows(&seqs, &mut rows);
            if bm25.is_text {
                postings.probe(&seqs, &mut frequencies);
                let rows = Vec::from_iter(rows.iter().flatten().copied());
                part.numbers(bm25.field.column()).into_iter().for_each(|numbers| numbers.lowest(&rows, &mut lengths));
            }
            let alive = seqs.iter().zip(&frequencies).zip(&rows).filter(|(_, row)| row.is_some());
            for (place, ((&seq, &frequency), _)) in alive.enumerate() {
                living.push(seq);
                scores
                    .push(bm25.score(frequency, bm25.norm(lengths.get(place).copied().flatten().unwrap_or(i64::MAX))));
            }
        }
        Some((PackedSeqs::new(&living), scores))
    };
    Reply::Scored(terms.iter().map(of_term).collect())
}
