//! The two steps of a search with typos: [`Spell`] finds the words, and a [`Sweep`] runs all of a group's at once.
//!
//! The words of a sweep are in an order, the rarest first. A *listed* word has had its postings sent to the gateway, which joins
//! those, and gives each document to its first listed word, with all the others that it has. Any other word's postings tell of
//! the later words by themselves. So the first word of a document knows all of it, and gives it its true score. The others can
//! only score it too low, and the gateway keeps its best hit.
//!
//! A document is counted by the one word without which the [`Formula`] would fail, if the words were taken away in their order.
//! That takes only later words to tell. The listed words go together, so counts add up without any match being named.

use crate::condition::ListId;
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::place::Place;
use crate::score::FieldStatistics;
use crate::step::{Pass, Terms};
use epochal_model::{FieldId, Fuzzy, Seq, Term, recursive};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;

/// Asks a group for its words that are nearest to some typos, and about some other terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spell {
    /// The `max_words` of each is this group's share.
    pub typos: Vec<Fuzzy>,
    pub terms: Terms,
    /// Those whose totals are wanted.
    pub fields: Vec<FieldId>,
    /// A term that no more documents have is listed. Without it, the group goes by [`Spell::short_list`] and its own size.
    pub max_listed: Option<u64>,
    pub short_list: u32,
    /// No other postings are listed.
    pub seqs: Range<Seq>,
    /// If set, those of other versions may be left out too.
    pub among: Option<PackedSeqs>,
}

/// The answer to a [`Spell`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spelt {
    /// For each typo the likest words that any document has, in order. `None` if the group has no word list for it.
    pub typos: Vec<Option<Vec<(f32, Held)>>>,
    pub terms: Vec<Held>,
    pub fields: Vec<(FieldId, FieldStatistics)>,
    /// It covers all of the group's rows.
    pub seqs: Range<Seq>,
}

/// One group's share of a term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub term: Term,
    pub holders: u64,
    /// Its postings, dead or alive, if it is listed.
    pub postings: Option<SmallVec<[Piece; 1]>>,
}

/// Some thousands of a list's postings at the most, so that neither side needs room for all of them unpacked.
pub type Piece = (PackedSeqs, PackedFrequencies);

/// Finds the matches among one group's postings of many words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    /// Its condition has only the filters. Some of its lists have no terms, and stand for the words that name them. The score
    /// names such a list once, with the weight of all of its words together. Its driver means nothing.
    pub pass: Pass,
    /// What a match needs of those lists.
    pub formula: Formula,
    pub words: Arc<[Word]>,
    /// How many of the first words are listed.
    pub listed: usize,
    /// Ascending by their words.
    pub drivers: Vec<Driver>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Word {
    /// Its term and its groups, unless it is listed.
    pub unlisted: Option<(Term, Place)>,
    /// The lists that it is a word of, by their places in the pass, with its weight in each.
    pub uses: SmallVec<[(u8, f32); 1]>,
}

/// A word whose postings the group goes through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Driver {
    pub word: u32,
    pub term: Term,
    /// Set if it is listed, and any of its documents has another listed word.
    pub shared: Option<Box<Shared>>,
}

/// What the gateway's join has found of one word's documents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shared {
    /// Those that an earlier word has been given. They are left out if they would not match without that.
    pub ceded: PackedSeqs,
    /// A document comes once for each later listed word that it has.
    pub seqs: PackedSeqs,
    pub words: PackedFrequencies,
    pub frequencies: PackedFrequencies,
}

/// At least so many of some lists, which are bits by their places in the pass, and of some inner formulas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    pub needed: u32,
    pub lists: u64,
    #[serde(deserialize_with = "recursive")]
    pub inner: Vec<Formula>,
}

impl Formula {
    /// Some lists of which every document that meets it is in one, and their cost. They are the cheapest if no list is named twice.
    pub fn cheapest(&self, cost: &impl Fn(usize) -> u64) -> (u64, u64) {
        let direct =
            (0..Formula::MAX_LISTS).filter(|list| self.lists >> list & 1 == 1).map(|list| (cost(list), 1 << list));
        let mut options = Vec::from_iter(direct.chain(self.inner.iter().map(|inner| inner.cheapest(cost))));
        options.sort_unstable();
        options.truncate((options.len() + 1).saturating_sub(self.needed as usize));
        options.into_iter().fold((0, 0), |(sum, all), (cost, lists)| (sum.saturating_add(cost), all | lists))
    }

    /// The most lists that a sweep's pass can have.
    pub const MAX_LISTS: usize = u64::BITS as usize;

    /// Whether a document that is in these lists meets it.
    #[inline]
    pub fn holds(&self, lists: u64) -> bool {
        let direct = (lists & self.lists).count_ones();
        direct >= self.needed || !self.inner.is_empty() && self.holds_by_inner(lists, direct)
    }

    fn holds_by_inner(&self, lists: u64, direct: u32) -> bool {
        direct + self.inner.iter().filter(|inner| inner.holds(lists)).count() as u32 >= self.needed
    }
}

impl Word {
    /// A bit for each of its lists.
    #[inline]
    pub fn lists(&self) -> u64 {
        self.uses.iter().fold(0, |lists, &(list, _)| lists | 1u64.unbounded_shl(list.into()))
    }
}

impl Sweep {
    /// The list of a probe for one of its words.
    pub fn probed_id(&self, word: u32) -> ListId {
        ListId(self.pass.lists.last().map_or(0, |list| list.id.0 + 1) + word)
    }
}

impl Held {
    /// How many postings it lists.
    pub fn listed(&self) -> usize {
        self.postings.iter().flatten().map(|(seqs, _)| seqs.len()).sum()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Held>() + self.term.as_bytes().len() + 4 * self.listed()
    }
}

impl Spelt {
    /// Likewise.
    pub fn bytes(&self) -> usize {
        self.typos.iter().flatten().flatten().map(|(_, held)| held).chain(&self.terms).map(Held::bytes).sum()
    }
}
