//! What the cluster must be equivalent to: one map of documents, searched by looking at them all.

use crate::history::{Lookup, Seen};
use crate::listing::{CATEGORY, Edit, Item, Listing, TITLE};
use epochal_model::{
    Aggregated, Bucket, Change, Document, Epoch, ErrorKind, Found, Fuzzy, LogTime, Query, Search, Seq, SortBy,
    TermsResult, Total, Value, Written, number,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SCORE_TOLERANCE: f64 = 1e-4;
/// How long a deleted document's version is carried on, by log time.
const VERSION_KEPT: Duration = Duration::from_secs(11 * 60);
/// And how long that is promised, by true time.
const VERSION_PROMISED: Duration = Duration::from_secs(10 * 60);

pub(crate) type Seals = BTreeMap<Epoch, Seal>;

/// The coordinator's word on the log time of an epoch, and when it first gave that.
#[derive(Clone, Copy)]
pub(crate) struct Seal {
    pub epoch: Epoch,
    pub time: LogTime,
    pub at: Duration,
}

/// In the order in which they were applied. Should two replicas differ about one, the reference refuses the second.
pub(crate) type Reissues = BTreeSet<Reissue>;

/// A partition's word that it gave a document a new seq. The reference takes that on trust.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reissue {
    pub epoch: Epoch,
    pub seq: Seq,
    pub id: String,
}

#[derive(Default)]
pub(crate) struct Reference {
    versions: BTreeMap<String, Version>,
    /// The seq that searches know each document by: that of its last write, or of a later reissue.
    issues: BTreeMap<String, Seq>,
    /// When each document that is not there was last deleted.
    deletions: BTreeMap<String, Seal>,
    /// What the next version will be called.
    pub next_seq: Seq,
}

#[derive(Clone, Debug, PartialEq)]
struct Version {
    number: u64,
    seq: Seq,
    epoch: Epoch,
    /// `None` if it is deleted.
    listing: Option<Listing>,
}

/// Whether a listing matches, and with what score.
type Scorer<'a> = Box<dyn Fn(&Listing) -> Option<f64> + 'a>;

impl Reference {
    pub fn apply(&mut self, id: &str, item: &Item, seal: Seal) -> Result<Written, ErrorKind> {
        self.forget_if_expired(id, seal);
        let old = self.versions.get(id);
        let live = old.and_then(|old| Some((old, old.listing.as_ref()?)));
        let listing = match (&item.edit, live) {
            (Edit::Reprice { upsert: None, .. } | Edit::Sell(_), None) => return Err(ErrorKind::DocumentMissing),
            _ if item.if_seq.is_some() && item.if_seq != live.map(|(old, _)| old.seq) => {
                return Err(ErrorKind::VersionConflict);
            }
            (Edit::Create(_), Some(_)) => return Err(ErrorKind::VersionConflict),
            (Edit::Garble, _) => return Err(ErrorKind::BadDocument),
            (Edit::Reprice { price, .. }, Some((old, listing))) if listing.price == *price => {
                return Ok(Written { change: Change::Noop, version: old.number, seq: old.seq });
            }
            (&Edit::Reprice { price, .. }, Some((_, listing))) => Some(Listing { price, ..listing.clone() }),
            (Edit::Index(new) | Edit::Create(new) | Edit::Reprice { upsert: Some(new), .. }, _) => Some(new.clone()),
            (Edit::Sell(0), _) => return Err(ErrorKind::Script),
            (Edit::Sell(count), Some((old, listing))) if listing.price < *count => {
                return Ok(Written { change: Change::Noop, version: old.number, seq: old.seq });
            }
            (Edit::Sell(count), Some((_, listing))) => {
                Some(Listing { price: listing.price - count, ..listing.clone() })
            }
            (Edit::Delete, _) => None,
        };
        let change = match (live, &listing) {
            (None, Some(_)) => Change::Created,
            (Some(_), Some(_)) => Change::Updated,
            (Some(_), None) => Change::Deleted,
            (None, None) => Change::NotFound,
        };
        let number = old.map_or(1, |old| old.number + 1);
        let seq = self.next_seq;
        self.next_seq += 1;
        match listing {
            Some(_) => self.deletions.remove(id),
            None => self.deletions.insert(id.into(), seal),
        };
        self.versions.insert(id.into(), Version { number, seq, epoch: seal.epoch, listing });
        self.issues.insert(id.into(), seq);
        Ok(Written { change, version: number, seq })
    }

    /// Log time says when, but a log whose time ran fast must not pass for that.
    fn forget_if_expired(&mut self, id: &str, now: Seal) {
        let Some(deleted) = self.deletions.get(id).filter(|deleted| deleted.time + VERSION_KEPT <= now.time) else {
            return;
        };
        assert!(deleted.at + VERSION_PROMISED <= now.at, "log time has run fast since {id} was deleted");
        self.deletions.remove(id);
        self.versions.remove(id);
    }

    /// Changes a document's place among ties, and nothing else.
    pub fn reissue(&mut self, id: &str, seq: Seq) {
        assert!(self.versions.get(id).is_some_and(|it| it.listing.is_some()), "{id} was reissued, but is not there");
        assert!(seq >= self.next_seq, "{id} was reissued under seq {seq}, which is not new");
        self.next_seq = seq + 1;
        self.issues.insert(id.into(), seq);
    }

    /// Says how an answer differs from the right one.
    pub fn compare(&self, lookup: &Lookup, seen: &Seen) -> Result<(), String> {
        same("the number of documents", seen.documents.len(), lookup.ids.len())?;
        for (id, document) in lookup.ids.iter().zip(&seen.documents) {
            self.compare_document(id, document.as_ref())?;
        }
        match (&lookup.search, &seen.found) {
            (Some(search), Some((found, documents))) => self.compare_search(search, found, documents),
            _ => Ok(()),
        }
    }

    fn compare_document(&self, id: &str, document: Option<&Document>) -> Result<(), String> {
        let seen = document.map(|Document { id, version, seq, epoch, source, .. }| {
            (id.as_str(), Version { number: *version, seq: *seq, epoch: *epoch, listing: Some(Listing::parse(source)) })
        });
        let right = self.versions.get(id).filter(|version| version.listing.is_some());
        same("a document", seen, right.map(|version| (id, version.clone())))
    }

    fn compare_search(&self, search: &Search, found: &Found, documents: &[Document]) -> Result<(), String> {
        let scorer = self.scorer(&search.query);
        let key = &search.sort[0];
        let by_score = key.by == SortBy::Score;
        let value_of =
            |listing: &Listing| scorer(listing).map(|score| if by_score { score } else { listing.price as f64 });
        let mut matches =
            Vec::from_iter(self.live().filter_map(|(seq, listing)| Some((value_of(listing)?, seq, listing))));
        let sign = if key.descending { -1.0 } else { 1.0 };
        matches.sort_by(|a, b| (sign * a.0).total_cmp(&(sign * b.0)).then(b.1.cmp(&a.1)));

        same("the total", found.total, Total::Exactly(matches.len() as u64))?;
        same("the number of hits", found.hits.len(), matches.len().min(search.size))?;
        for (place, (hit, document)) in found.hits.iter().zip(documents).enumerate() {
            self.compare_document(&document.id, Some(document))?;
            same("the version fetched", self.issues[&document.id], hit.seq)?;
            same("the first place of a hit", found.hits.iter().position(|other| other.seq == hit.seq), Some(place))?;
            let (right_value, right_seq, _) = matches[place];
            if !by_score {
                same("a hit", (hit.seq, &hit.sort[..]), (right_seq, &[Some(Value::Number(right_value as i64))]))?;
                continue;
            }
            // Scores that differ by a rounding may come in either order.
            let is_close = |score: f64| (score - right_value).abs() <= SCORE_TOLERANCE * right_value;
            let given = matches!(hit.sort[..], [Some(Value::Number(score))] if is_close(number::to_f64(score)));
            if !given || !value_of(&Listing::parse(&document.source)).is_some_and(is_close) {
                return Err(format!("hit {place} is {hit:?}, but should be {right_seq} with score {right_value}"));
            }
        }

        let mut counts = BTreeMap::<&str, u64>::new();
        matches.iter().for_each(|(.., listing)| *counts.entry(&listing.category).or_default() += 1);
        let buckets = counts.into_iter().map(|(value, count)| Bucket { value: Value::Keyword(value.into()), count });
        let categories = Aggregated::Terms(TermsResult { buckets: buckets.collect(), others: 0 });
        same("the aggregations", &found.aggregations, &vec![categories; search.aggregations.len()])
    }

    fn live(&self) -> impl Iterator<Item = (Seq, &Listing)> {
        self.versions.iter().filter_map(|(id, version)| Some((self.issues[id], version.listing.as_ref()?)))
    }

    fn scorer<'a>(&self, query: &'a Query) -> Scorer<'a> {
        match query {
            Query::All => Box::new(|_| Some(1.0)),
            Query::Term(TITLE, word) => self.bm25(word, self.holders(word)),
            Query::Fuzzy(typo) => self.any_spelling(typo),
            Query::Term(CATEGORY, category) => Box::new(move |listing| (listing.category == *category).then_some(0.0)),
            &Query::NumberRange(_, low, high) => Box::new(move |it| (low..=high).contains(&it.price).then_some(0.0)),
            Query::Script(_) => Box::new(|listing| (listing.price % 2 == 0).then_some(0.0)),
            Query::Bool(clauses) => {
                let [must, filter, should, must_not] =
                    [&clauses.must, &clauses.filter, &clauses.should, &clauses.must_not]
                        .map(|queries| Vec::from_iter(queries.iter().map(|query| self.scorer(query))));
                Box::new(move |listing| {
                    let required: f64 = must.iter().map(|scorer| scorer(listing)).sum::<Option<_>>()?;
                    let optional = || should.iter().filter_map(|scorer| scorer(listing));
                    let matches = optional().count() >= clauses.minimum_should_match
                        && filter.iter().all(|scorer| scorer(listing).is_some())
                        && must_not.iter().all(|scorer| scorer(listing).is_none());
                    matches.then(|| required + optional().sum::<f64>())
                })
            }
            other => unreachable!("no client asks for {other:?}"),
        }
    }

    fn holders(&self, word: &str) -> usize {
        self.live().filter(|(_, listing)| listing.title.split(' ').any(|it| it == word)).count()
    }

    /// The nearest words add up, each as if it were as common as the commonest of them.
    fn any_spelling<'a>(&self, typo: &'a Fuzzy) -> Scorer<'a> {
        let words = BTreeSet::from_iter(self.live().flat_map(|(_, listing)| listing.title.split_whitespace()));
        let with_likeness = |word: &str| {
            let edits = strsim::osa_distance(word, &typo.word);
            let is_near = edits <= typo.edits.into() && word.starts_with(&typo.word[..typo.fixed]);
            is_near.then(|| (1.0 - edits as f64 / word.len().min(typo.word.len()) as f64, word.to_owned()))
        };
        let mut nearest = Vec::from_iter(words.into_iter().filter_map(with_likeness));
        nearest.sort_by(|a, b| b.0.total_cmp(&a.0));
        nearest.truncate(typo.max_words);
        let holders = nearest.iter().map(|(_, word)| self.holders(word)).max().unwrap_or(0);
        let scorers =
            Vec::from_iter(nearest.iter().map(|(likeness, word)| (likeness.max(0.0), self.bm25(word, holders))));
        Box::new(move |listing| {
            scorers.iter().filter_map(|(likeness, scorer)| Some(likeness * scorer(listing)?)).reduce(|a, b| a + b)
        })
    }

    /// A score depends on every document, so it gives away a wrong snapshot even where the hits do not.
    fn bm25(&self, word: &str, holders: usize) -> Scorer<'static> {
        let (word, holders) = (word.to_owned(), holders as f64);
        let count = move |listing: &Listing| {
            let words = listing.title.split(' ');
            words.fold((0.0, 0.0), |(frequency, length), it| (frequency + f64::from(it == word), length + 1.0))
        };
        let mut documents = 0.0;
        let mut words = 0.0;
        for (_, length) in self.live().map(|(_, listing)| count(listing)) {
            documents += 1.0;
            words += length;
        }
        let rarity = f64::ln(1.0 + (documents - holders + 0.5) / (holders + 0.5));
        Box::new(move |listing| {
            let (frequency, length) = count(listing);
            let norm = 1.2 * (0.25 + 0.75 * length * documents / words);
            (frequency > 0.0).then(|| rarity * frequency / (frequency + norm))
        })
    }
}

fn same<T: PartialEq + std::fmt::Debug>(what: &str, seen: T, right: T) -> Result<(), String> {
    if seen == right { Ok(()) } else { Err(format!("{what} is {seen:?}, but should be {right:?}")) }
}

#[test]
fn a_deleted_version_is_carried_on_to_the_last_millisecond_and_no_further() {
    let mut reference = Reference::default();
    let delete = Item { id: None, edit: Edit::Delete, if_seq: None };
    let mut version_at = |ms| {
        let seal = Seal { epoch: Epoch(ms), time: LogTime(ms), at: Duration::from_millis(ms) };
        reference.apply("gone", &delete, seal).unwrap().version
    };
    assert_eq!([0, 659_999, 659_999 + 660_000].map(&mut version_at), [1, 2, 1]);
}
