//! What the newest postings of some [ranges](super::ranges_alone) tell of the documents that have them, and of all others.

use super::gathered::Holders;
use crate::order::{self, NormalizedKey};
use epochal_model::{Search, Seq, SortBy};
use std::cmp::Reverse;

/// A bit for each range that a document has.
pub type Class = usize;
/// A document's place in the order, or a bound of that. The higher comes first.
pub type Standing = (NormalizedKey, Seq);

pub struct Census {
    /// So many documents are sure to match.
    pub matches: u64,
    /// Those whose scores are known.
    pub decided: Vec<(Standing, f32)>,
    /// The others that have been met, each with its highest standing, and the ranges that it is known to have.
    doubtful: Vec<(Standing, Class)>,
    /// No document that has not been met stands higher. With that comes the range that must be gathered further to lower it.
    pub unseen: Option<(Standing, usize)>,
    /// No match that is not among the decided stands higher.
    pub rival: Option<Standing>,
}

impl Census {
    pub const BYTES_FOR_A_POSTING: usize = 2 * (size_of::<(Seq, u8)>() + size_of::<(Standing, Class)>());

    /// Takes the whole classes of the versions that have been sifted, which ascend, and the score of each class that matches.
    pub fn new(search: &Search, all: &[Holders], mut sifted: &[(Seq, Class)], scores: &[Option<f32>]) -> Census {
        let mut postings: Vec<(Seq, u8)> = Vec::with_capacity(all.iter().map(|it| it.seqs.len()).sum());
        all.iter().zip(0..).for_each(|(it, bit)| postings.extend(it.seqs.iter().map(|&seq| (seq, 1 << bit))));
        // The stable sort merges the ranges.
        postings.sort_by_key(|&(seq, _)| seq);
        let unknown_at = |seq: Seq| all.iter().rfold(0, |class, it| class << 1 | Class::from(seq < it.start));
        let by = &search.sort[0];
        let key_of = |score: f32| if by.by == SortBy::Score { order::score_key(by, score.into()) } else { 0 };
        let keys = Vec::from_iter(scores.iter().map(|score| score.map(key_of)));
        let standing = |class: Class, seq: Seq| Some((keys[class]?, seq));
        let unseen = all.iter().enumerate().filter_map(|(range, it)| {
            let seq = it.start.checked_sub(1)?;
            Some((standing(unknown_at(seq), seq)?, range))
        });
        let (unseen, mut matches, mut decided, mut doubtful) = (unseen.max(), 0, Vec::new(), Vec::new());
        for document in postings.chunk_by(|a, b| a.0 == b.0) {
            let (seq, class) = (document[0].0, document.iter().fold(0, |class, it| class | Class::from(it.1)));
            let (class, highest) = match sifted.split_first().filter(|(first, _)| first.0 == seq) {
                Some((&(_, whole), rest)) => {
                    sifted = rest;
                    (whole, whole)
                }
                None => (class, class | unknown_at(seq)),
            };
            matches += u64::from(scores[class].is_some());
            match scores[class].filter(|&score| scores[highest] == Some(score)) {
                Some(score) => decided.extend(standing(class, seq).map(|it| (it, score))),
                None => doubtful.extend(standing(highest, seq).map(|it| (it, class))),
            }
        }
        let rival = doubtful.iter().map(|it| it.0).chain(unseen.map(|it| it.0)).max();
        Census { matches, decided, doubtful, unseen, rival }
    }

    /// Keeps the best so many that beat the rival. The next becomes the rival, and it tells whether there was one.
    pub fn keep_best(&mut self, len: usize) -> bool {
        self.decided.retain(|&(standing, _)| Some(standing) > self.rival);
        let has_more = self.decided.len() > len;
        if has_more {
            self.rival = Some(self.decided.select_nth_unstable_by_key(len, |it| Reverse(it.0)).1.0);
            self.decided.truncate(len);
        }
        has_more
    }

    /// Up to so many of the best that are in doubt, and that may beat all that have not been met. They ascend.
    pub fn take_doubtful(&mut self, most: usize) -> Vec<(Seq, Class)> {
        let mut doubtful = std::mem::take(&mut self.doubtful);
        doubtful.retain(|&(standing, _)| Some(standing) > self.unseen.map(|it| it.0));
        if doubtful.len() > most {
            doubtful.select_nth_unstable_by_key(most, |it| Reverse(it.0));
            doubtful.truncate(most);
            doubtful.sort_unstable_by_key(|&((_, seq), _)| seq);
        }
        doubtful.into_iter().map(|((_, seq), class)| (seq, class)).collect()
    }
}
