//! Tells which of a superblock's postings have a word, and how often.
//!
//! A list's features say so exactly, for the words that it covers, and so do the texts of a memtable's rows.
//! For other words and postings, signatures may still
//! prove an absence. What is left open must be probed for.

use super::{Kind, Snapshot, Superblock};
use crate::BLOCK;
use crate::mask::{Mask, Masks, Verdict};
use crate::segment::Feature;
use crate::vocabulary::Coverage;
use epochal_model::{Seq, Signature, SignedWord, Term, WordWeight};
use std::ops::Range;

/// Signatures tell no higher frequencies apart.
const MAX_SIGNED_TIMES: u32 = 3;

/// A word, as the lists of some other term in one snapshot know it.
#[derive(Clone)]
pub struct Companion {
    term: Term,
    pub(crate) coverage: Coverage,
    /// Set if their signatures are of its text. The last part has the bits of a repeat.
    signed: Option<(SignedWord, WordWeight, Signature)>,
}

/// A word that one [`Superblock`] can be asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Followed(usize);

impl Followed {
    /// The list's own term, of which all is known.
    pub const OWN: Followed = Followed(usize::MAX);
}

/// How often a posting has a word, as far as is known.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Frequency {
    pub min: u32,
    pub max: u32,
}

impl Frequency {
    /// Any number of times, or not at all.
    pub const UNKNOWN: Frequency = Frequency { min: 0, max: u32::MAX };

    /// Just so many times.
    #[inline]
    pub fn exactly(frequency: u32) -> Frequency {
        Frequency { min: frequency, max: frequency }
    }
}

impl Snapshot {
    /// A word, for asking the driver's lists about it. It has a `weight` if their signatures are of its text.
    pub fn companion(&self, driver: &[u8], word: &[u8], weight: Option<WordWeight>) -> Companion {
        let signed = weight.map(|weight| (SignedWord::new(word), weight, Signature::of_repeated(word)));
        let vocabulary = self.table.segments.last().and_then(|newest| newest.segment.vocabulary.get());
        let coverage = vocabulary.and_then(|vocabulary| vocabulary.coverage(driver, word)).unwrap_or_default();
        Companion { term: Term::from_bytes(word), coverage, signed }
    }
}

impl Superblock<'_> {
    /// Makes ready to be asked about a companion of the list's term, in any of the list's superblocks.
    pub fn follow(&mut self, word: &Companion) -> Followed {
        let part = self.part.seqs();
        let mut word = word.clone();
        word.coverage.seqs.retain(|seqs| seqs.start < part.end && part.start < seqs.end);
        self.followed.push(word);
        Followed(self.followed.len() - 1)
    }

    /// The postings that have a word at least so many times, which is once or more.
    pub fn has(&mut self, word: Followed, times: u32, wanted: Masks) -> Verdict {
        if word == Followed::OWN {
            return Verdict::exactly(self.has_own(times, wanted));
        } else if !self.has_features_of(word) {
            let possible = self.signed_for(word, times, wanted);
            return self.read_texts(word, times, possible);
        }
        let certain = self.feature_of(word, times).map_or(Masks::NONE, |feature| self.having(feature, &wanted));
        if self.covers_all(word) {
            return Verdict::exactly(certain);
        }
        let seqs = self.followed[word.0].coverage.seqs.clone();
        let covered = seqs.iter().fold(Masks::NONE, |covered, seqs| covered | self.select(self.blocks(), seqs));
        let open = ((wanted - covered) | self.having(Feature::UNKNOWN, &wanted)) - certain;
        Verdict { certain, possible: certain | self.signed_for(word, times, open) }
    }

    /// If not, none of its postings has the word so many times. It takes far less time than [`has`](Self::has).
    pub fn may_have(&mut self, word: Followed, times: u32) -> bool {
        if word == Followed::OWN {
            return times <= 1 || times <= self.max_frequency();
        }
        !(self.has_features_of(word) && self.covers_all(word))
            || self.feature_of(word, times).is_some_and(|feature| self.may_have_feature(feature))
    }

    /// Appends how often the postings have a word.
    pub fn append_times(&mut self, word: Followed, wanted: &Masks, out: &mut Vec<Frequency>) {
        self.append_times_above(word, 0, wanted, out);
    }

    /// The same for postings that are known to have it at least so many times.
    pub fn append_times_above(&mut self, word: Followed, fewest: u32, wanted: &Masks, out: &mut Vec<Frequency>) {
        if word == Followed::OWN {
            return self.append_own_times(wanted, out);
        }
        let start = out.len();
        out.resize(start + wanted.len(), Frequency::exactly(fewest));
        let out = &mut out[start..];
        let most_bounded = if self.has_signatures() { MAX_SIGNED_TIMES } else { 1 };
        let mut left = *wanted;
        for times in fewest + 1.. {
            if !self.may_have(word, times) {
                break;
            }
            let Verdict { certain, possible } = self.has(word, times, left);
            let is_last = times >= most_bounded && certain.is_empty();
            certain.each_among(wanted, |place| out[place].min = times);
            possible.each_among(wanted, |place| out[place].max = if is_last { u32::MAX } else { times });
            if is_last || possible.is_empty() {
                break;
            }
            left = possible;
        }
    }

    /// Settles what a memtable's rows can. Their texts have every word, even those that no list will cover.
    fn read_texts(&mut self, word: Followed, times: u32, possible: Masks) -> Verdict {
        let mut verdict = Verdict::at_most(possible);
        let Kind::Memtable(memtable, _) = self.part.kind else { return verdict };
        // A posting has its text only if it has its signature.
        if self.followed[word.0].signed.is_none() || possible.is_empty() || !self.has_signatures() {
            return verdict;
        }
        let (mut seqs, mut rows) = (Vec::new(), Vec::with_capacity(possible.len()));
        self.append_seqs(&possible, &mut seqs);
        self.part.each_row(&seqs, |row| rows.push(row));
        let word = self.followed[word.0].term.as_bytes();
        let contents = memtable.read();
        let mut frequencies = contents.texts.frequencies(&rows, word);
        possible.each_place(|place| {
            let frequency = frequencies.next().flatten();
            let bit_if = |is_set: bool| Mask::from(is_set) << (place % BLOCK);
            verdict.certain.0[place / BLOCK] |= bit_if(frequency.is_some_and(|it| it >= times));
            verdict.possible.0[place / BLOCK] ^= bit_if(frequency.is_some_and(|it| it < times));
        });
        verdict
    }

    /// Only the blocks of the postings that repeat the term are read.
    fn append_own_times(&mut self, wanted: &Masks, out: &mut Vec<Frequency>) {
        let start = out.len();
        out.resize(start + wanted.len(), Frequency::exactly(1));
        let repeating = self.has_own(2, *wanted);
        let mut frequencies = Vec::new();
        self.append_frequencies(&repeating, &mut frequencies);
        let mut frequencies = frequencies.into_iter().map(Frequency::exactly);
        repeating.each_among(wanted, |place| out[start + place] = frequencies.next().expect("each has one"));
    }

    fn has_own(&mut self, times: u32, mut wanted: Masks) -> Masks {
        if times <= 1 {
            return wanted;
        } else if self.postings.len() > BLOCK && self.max_frequency() < times {
            return Masks::NONE;
        }
        if self.postings.len() > BLOCK && self.has_features() {
            wanted = self.having(Feature::own(times.min(Feature::MAX_OWN_TIMES)), &wanted);
            if times <= Feature::MAX_OWN_TIMES {
                return wanted;
            }
        } else if self.postings.len() > BLOCK {
            wanted.keep_blocks(self.max_frequencies().iter().rfold(0, |bits, &it| bits << 1 | u32::from(it >= times)));
        }
        let repeating = self.repeating(wanted);
        if times == 2 {
            return repeating;
        }
        let mut frequencies = Vec::new();
        self.append_frequencies(&repeating, &mut frequencies);
        repeating.filter(frequencies.into_iter().map(|frequency| frequency >= times))
    }

    fn max_frequency(&mut self) -> u32 {
        *self.max_frequency.get_or_insert_with(|| {
            let mut highest = 0;
            self.postings.each_superblock_frequency(self.number..self.number + 1, |_, frequency| highest = frequency);
            highest
        })
    }

    fn has_features(&mut self) -> bool {
        self.features.as_mut().is_some_and(|features| features.knows(self.number))
    }

    fn has_features_of(&mut self, word: Followed) -> bool {
        !self.followed[word.0].coverage.seqs.is_empty() && self.has_features()
    }

    /// Whether the features, which it must have, tell of a word for all of its postings.
    fn covers_all(&mut self, word: Followed) -> bool {
        let covered = &self.followed[word.0].coverage.seqs;
        let is_covered = |seqs: Range<Seq>| covered.iter().any(|it| it.start <= seqs.start && seqs.end <= it.end);
        // The superblock's own range takes a read, which few parts need.
        (is_covered(self.part.seqs()) || is_covered(self.seqs())) && !self.may_have_feature(Feature::UNKNOWN)
    }

    /// `None` if no known posting can have it.
    fn feature_of(&self, word: Followed, times: u32) -> Option<Feature> {
        Feature::word(self.followed[word.0].coverage.word?, times)
    }

    fn may_have_feature(&mut self, feature: Feature) -> bool {
        self.features.as_mut().is_some_and(|features| features.may_have(self.number, feature))
    }

    fn having(&mut self, feature: Feature, wanted: &Masks) -> Masks {
        let may_have = self.may_have_feature(feature);
        self.features.as_mut().filter(|_| may_have).map_or(Masks::NONE, |it| it.having(self.number, feature, wanted))
    }

    /// The postings whose signatures have all the bits that so many of a word are sure to have set in them.
    pub fn signed_for(&mut self, word: Followed, times: u32, wanted: Masks) -> Masks {
        let Some((word, weight, repeated)) = self.followed.get(word.0).and_then(|word| word.signed) else {
            return wanted;
        };
        let mut seqs = self.part.seqs();
        if weight.changes_in(&seqs) {
            seqs = self.seqs();
        }
        let signs = [word.signature(weight.bits_in(&seqs)), repeated, Signature::REPEATS_OFTEN];
        signs.into_iter().take(times as usize).fold(wanted, |passing, signature| self.signed_with(signature, passing))
    }
}
