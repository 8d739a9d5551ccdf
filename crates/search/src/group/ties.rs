//! Lets a pass that only presumes its weights skip the postings that tie with its page.
//!
//! Its threshold is lower than the page's last score by a slack, so that all ties reach it, and they are often a tenth of the matches.
//! But once a [class](crate::facts) has a page's worth of members, those *outdo* every older match that has no word more often and no
//! shorter a text. That holds under any weights, since such a match scores no more, and the newest wins a tie.

use crate::condition::ListId;
use crate::facts::Layout;
use crate::score::Score;
use crate::step::Pass;
use epochal_model::Seq;
use epochal_store::{Masks, Sieve};
use smallvec::SmallVec;

/// Each bound is held against all of them.
const MAX_CLASSES: usize = 8;

/// The classes that have a page's worth of members, each with what breaks the tie of the last. No version's own is above its seq.
pub struct FullClasses(Option<SmallVec<[(u128, Seq); 2]>>);

/// Those whose page's worth are all newer than some postings.
#[derive(Default)]
pub struct Outdoing(SmallVec<[u128; 2]>);

impl FullClasses {
    /// It keeps none unless the facts are the frequencies of just these lists, which ascend, and the length of one text.
    pub fn new(pass: &Pass, score: &Score, lists: impl Iterator<Item = ListId>) -> FullClasses {
        let layout = pass.goal.presumption.0.as_ref().map(|_| Layout::of(score));
        let is_told = layout.is_some_and(|it| it.fits() && it.fields.len() == 1 && lists.eq(it.lists));
        FullClasses(is_told.then(SmallVec::new))
    }

    /// Takes note of one, or of its higher floor.
    pub fn note(&mut self, class: u128, floor: Seq) {
        let Some(classes) = &mut self.0 else { return };
        classes.retain(|(known, _)| *known != class);
        if classes.len() == MAX_CLASSES {
            // The threshold has risen since.
            classes.remove(0);
        }
        classes.push((class, floor));
    }

    /// For some postings, of which there must be any.
    pub fn outdoing(&self, sieve: &Sieve, postings: &Masks) -> Outdoing {
        let (seqs, mut newest) = (sieve.part.seqs(), None);
        let mut is_newer = |floor: Seq| {
            // Finding a block's last seq costs a read.
            let newest = || *newest.get_or_insert_with(|| sieve.postings.last(postings.span().end - 1));
            floor >= seqs.end || (floor > seqs.start).then(newest).is_some_and(|newest| floor > newest)
        };
        Outdoing(self.0.iter().flatten().filter(|&&(_, floor)| is_newer(floor)).map(|&(class, _)| class).collect())
    }
}

impl Outdoing {
    /// Whether they outdo the texts of at least a length that have each list at most so many times.
    #[inline]
    pub fn outdo(&self, times: impl ExactSizeIterator<Item = u32> + Clone, length: u8) -> bool {
        self.0.iter().map(|class| class.to_le_bytes()).any(|facts| {
            facts[times.len()] <= length && times.clone().zip(facts).all(|(times, theirs)| times <= theirs.into())
        })
    }
}
