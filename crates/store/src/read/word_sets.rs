//! Tells which of many words each posting of a list has, in one sweep of its features.
//!
//! [`words`](super::words) answers for one word with a mask, which suits a few common ones. A typo stands for dozens, and most
//! postings have none of them.

use super::{Companion, Kind, Sieve, Snapshot};
use epochal_model::{Seq, Term};
use epochal_segment::vocabulary::Standing;
use epochal_segment::{CHUNK, Feature, Masks};
use foldhash::HashMap;
use std::ops::Range;
use std::sync::OnceLock;

/// That a posting has a word at least so many times. There may be several for one word, and the highest is then exact.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// In its list.
    pub place: u32,
    /// Among some words.
    pub word: u32,
    /// Once or more.
    pub times: u32,
}

/// Some words, as one snapshot's lists know them.
pub struct WordSet<'w> {
    terms: Vec<&'w Term>,
    /// For each, unless there is no vocabulary.
    standings: Vec<Standing>,
    /// Those that have numbers, by those.
    numbered: Vec<(u32, u32)>,
    /// Made when a memtable is first met.
    by_term: OnceLock<ByTerm>,
}

/// The bits rule most other words out.
type ByTerm = ([u64; 16], HashMap<Box<[u8]>, u32>);

/// Those of a set's words that come after some place, as the lists of one of its words know them.
pub struct Hosted<'s> {
    set: &'s WordSet<'s>,
    host: &'s Term,
    first: u32,
    /// Each that has a number, with the feature of having it. They ascend.
    words: Vec<u32>,
    features: Vec<Range<Feature>>,
    /// Those that are not covered for all seqs.
    doubtful: Vec<(u32, Companion)>,
}

impl Snapshot {
    /// Looks the words up.
    pub fn word_set<'w>(&self, terms: Vec<&'w Term>) -> WordSet<'w> {
        let standings = self.vocabulary().map_or(Vec::new(), |it| it.standings(terms.iter().map(|it| it.as_bytes())));
        let mut numbered = Vec::from_iter(standings.iter().zip(0..).filter_map(|(it, word)| Some((it.number?, word))));
        numbered.sort_unstable();
        WordSet { terms, standings, numbered, by_term: OnceLock::new() }
    }
}

/// Tells most words apart by a glance at their ends.
fn glance(term: &[u8]) -> usize {
    let byte = |at: usize| usize::from(term.get(at).copied().unwrap_or(0));
    (term.len() + 7 * byte(2) + 61 * byte(term.len().wrapping_sub(2)) + 283 * byte(term.len().wrapping_sub(1))) % 1024
}

impl WordSet<'_> {
    /// For asking the lists of one word about those from a place on, which must be after its own.
    pub fn hosted(&self, host: usize, first: usize) -> Hosted<'_> {
        let asked = self.numbered.iter().filter(|&&(_, word)| word as usize >= first);
        let (words, features) = asked.filter_map(|&(number, word)| Some((word, Feature::at_all(number)?))).unzip();
        let doubt = |word: usize| {
            let coverage = self.standings.get(host).and_then(|host| host.coverage(&self.standings[word]));
            let is_covered = coverage.as_ref().is_some_and(|it| it.seqs.first() == Some(&(0..Seq::MAX)));
            (!is_covered).then(|| (word as u32, Companion::new(self.terms[word].as_bytes(), coverage, None)))
        };
        let doubtful = (first..self.terms.len()).filter_map(doubt).collect();
        Hosted { set: self, host: self.terms[host], first: first as u32, words, features, doubtful }
    }

    fn find(&self, term: &[u8]) -> Option<u32> {
        let (bits, by_term) = self.by_term.get_or_init(|| {
            let mut bits = [0; 16];
            self.terms.iter().map(|it| glance(it.as_bytes())).for_each(|bit| bits[bit / 64] |= 1 << (bit % 64));
            (bits, self.terms.iter().map(|it| it.as_bytes().into()).zip(0..).collect())
        });
        let bit = glance(term);
        (bits[bit / 64] >> (bit % 64) & 1 == 1).then(|| by_term.get(term).copied())?
    }
}

impl Hosted<'_> {
    fn all(&self) -> Range<u32> {
        self.first..self.set.terms.len() as u32
    }

    /// Whether it has no word.
    pub fn is_empty(&self) -> bool {
        self.all().is_empty()
    }
}

impl Sieve<'_> {
    /// Those of some postings that do not tell how often they have some of the words, each with those. A memtable's postings are
    /// read for this, so it also appends all that they do tell.
    pub fn untold_words(&self, hosted: &Hosted, wanted: &Masks, out: &mut Vec<Sighting>) -> Vec<(Range<u32>, Masks)> {
        let mut untold = Vec::new();
        let field = Term::field_of(hosted.host.as_bytes());
        match (self.part.kind, self.postings.features()) {
            _ if hosted.is_empty() => {}
            (Kind::Memtable(memtable, _), _) if self.has_signatures() => {
                let (mut seqs, mut rows, mut places) = (Vec::new(), Vec::new(), Vec::new());
                self.append_seqs(wanted, &mut seqs);
                self.part.each_row(&seqs, |row| rows.push(row));
                wanted.append_places(&mut places);
                let mut without_text = Vec::new();
                for (rows, places) in rows.chunks(ROWS_PER_LOCK).zip(places.chunks(ROWS_PER_LOCK)) {
                    for (text, &place) in memtable.read().texts.in_field(rows, field).zip(places) {
                        without_text.extend(text.is_none().then_some(place));
                        for (term, times) in text.into_iter().flat_map(|text| text.terms()) {
                            let word = hosted.set.find(term).filter(|&word| word >= hosted.first && times > 0);
                            out.extend(word.map(|word| Sighting { place, word, times }));
                        }
                    }
                }
                untold.push((hosted.all(), Masks::of_places(&without_text)));
                let is_foreign = |&word: &u32| Term::field_of(hosted.set.terms[word as usize].as_bytes()) != field;
                untold.extend(hosted.all().filter(is_foreign).map(|word| (word..word + 1, wanted.clone())));
            }
            (_, None) => untold.push((hosted.all(), wanted.clone())),
            (_, Some(features)) => {
                untold.push((hosted.all(), features.unknown(wanted)));
                let part = self.part.seqs();
                let covers = |seqs: &Range<Seq>| seqs.start <= part.start && part.end <= seqs.end;
                let uncovered = hosted.doubtful.iter().filter(|(_, it)| !it.coverage.seqs.iter().any(covers));
                untold.extend(uncovered.map(|(word, it)| (*word..word + 1, self.untold(it, wanted))));
            }
        }
        untold.retain(|(_, postings)| !postings.is_empty());
        untold
    }

    /// Appends what the features of the postings at some places tell of the words, and of their repeats if those are wanted.
    /// The places must be within one [chunk](Sieve::CHUNK).
    pub fn sight_words(&self, hosted: &Hosted, places: Range<usize>, with_repeats: bool, out: &mut Vec<Sighting>) {
        let features = self.postings.features().filter(|_| !hosted.words.is_empty());
        let Some(chunk) = features.and_then(|it| it.chunk(places.start / CHUNK)) else { return };
        let first = places.start / CHUNK * CHUNK;
        let mut sighted = Vec::new();
        chunk.each_having(&hosted.features, |which, _, place| {
            if places.contains(&(first + place)) {
                out.push(Sighting { place: (first + place) as u32, word: hosted.words[which], times: 1 });
                sighted.extend((with_repeats && sighted.last() != Some(&which)).then_some(which));
            }
        });
        sighted.sort_unstable();
        let repeats = Vec::from_iter(sighted.iter().map(|&which| hosted.features[which].start.repeats()));
        chunk.each_having(&repeats, |which, beyond, place| {
            if places.contains(&(first + place)) {
                out.push(Sighting {
                    place: (first + place) as u32,
                    word: hosted.words[sighted[which]],
                    times: 2 + beyond,
                });
            }
        });
    }

    /// So many postings have their features together.
    pub const CHUNK: usize = CHUNK;
}

/// Between so many rows, the memtable's writer gets its turn.
const ROWS_PER_LOCK: usize = 1024;
