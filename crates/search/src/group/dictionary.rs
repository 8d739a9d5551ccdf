//! What a group's dictionary tells without any posting being read: document frequencies, and ranges of terms.

use crate::condition::ListId;
use crate::score::FieldStatistics;
use crate::spelling::Speller;
use crate::step::{Expansion, ListStatistics, Reply};
use epochal_model::{FieldId, GroupId, Symbol, Term, Wildcard};
use epochal_store::{Letters, Snapshot, TermCursor, count_values};
use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};

/// How many terms can be passed over one by one in the time that it takes to skip ahead.
const LOOKS_FOR_A_SEEK: u32 = 8;
/// Matching so many bytes of a word with a pattern takes as long as passing over one more term.
const PATTERN_BYTES_FOR_A_LOOK: usize = 16;

/// A longer fixed beginning leaves too few words for their letters to be worth holding in memory.
const MAX_FIXED_FOR_LETTERS: usize = 1;

pub fn count(snapshot: &Snapshot, term: &Term) -> u64 {
    snapshot.count(term.as_bytes()).try_into().unwrap_or(0)
}

pub fn measure(snapshot: &Snapshot, group: GroupId, list: ListId, terms: &[Term]) -> ListStatistics {
    ListStatistics { list, group, documents: terms.iter().map(|term| count(snapshot, term)).collect() }
}

/// Every group has the totals of the whole index.
pub fn field_statistics(snapshot: &Snapshot, field: FieldId) -> FieldStatistics {
    FieldStatistics {
        documents: count(snapshot, &Term::field_documents(field)),
        length: count(snapshot, &Term::field_length(field)),
    }
}

/// What narrows the walk for an [`Expansion`].
pub struct Bounds {
    /// That of the field.
    pub prefix: Term,
    pub start: Vec<u8>,
    pub letters: Option<Letters>,
}

impl Bounds {
    pub fn of(Expansion { field, from, near, like, .. }: &Expansion) -> Bounds {
        let prefix = Term::new(*field, b"");
        let start = match from {
            Bound::Included(term) => term.as_bytes().to_vec(),
            Bound::Excluded(term) => [term.as_bytes(), &[0]].concat(),
            Bound::Unbounded => prefix.as_bytes().to_vec(),
        };
        let letters = match (near, like) {
            (Some(fuzzy), _) if fuzzy.fixed <= MAX_FIXED_FOR_LETTERS => Letters::near(&fuzzy.word, fuzzy.edits),
            (_, Some(wildcard)) if wildcard.prefix().chars().count() <= MAX_FIXED_FOR_LETTERS => {
                let symbols = || wildcard.symbols.iter().take(Wildcard::MAX_SYMBOLS);
                let shortest = symbols().filter(|&&symbol| symbol != Symbol::Any).count();
                let longest = if shortest < symbols().count() { usize::MAX } else { shortest };
                let given = symbols().map(|symbol| if let Symbol::Just(it) = *symbol { Some(it) } else { None });
                Some(Letters::including(given, shortest..=longest))
            }
            _ => None,
        };
        Bounds { prefix, start, letters }
    }
}

pub fn expand(snapshot: &Snapshot, expansion: &Expansion) -> Reply {
    let Bounds { prefix, start, letters } = Bounds::of(expansion);
    let prefix = prefix.as_bytes();
    let mut walk = Walk {
        expansion,
        prefix,
        speller: expansion.near.as_ref().map(Speller::new),
        fits: expansion.like.as_ref().map(Wildcard::matcher),
        found: BTreeSet::new(),
        last: None,
    };
    snapshot
        .parts()
        .flat_map(|part| snapshot.term_cursors(part, prefix, &start, letters))
        .for_each(|cursor| walk.through(cursor));

    let Walk { found, last, .. } = walk;
    let terms = found.into_iter().take_while(|term| last.as_ref().is_none_or(|last| term <= last));
    let terms = terms.filter(|term| !expansion.are_held || count(snapshot, term) > 0).collect();
    Reply::Expanded { terms, resume_after: last }
}

/// Gathers the first wanted terms of several cursors.
struct Walk<'a, F> {
    expansion: &'a Expansion,
    /// That of the field.
    prefix: &'a [u8],
    speller: Option<Speller<'a>>,
    fits: Option<F>,
    found: BTreeSet<Term>,
    /// Set once the budget or some cursor's looks have run out: the last term that the answer is complete to.
    last: Option<Term>,
}

impl<F: Fn(&str) -> bool> Walk<'_, F> {
    fn through(&mut self, mut cursor: TermCursor) {
        let mut looks = self.expansion.looks;
        let mut target = Vec::new();
        while let Some(term) = cursor.term() {
            let end = self.last.as_ref().map_or(self.expansion.to.as_ref(), Bound::Included).map(Term::as_bytes);
            let is_within = RangeBounds::<[u8]>::contains(&(Bound::Unbounded, end), term);
            let Some(word) = term.strip_prefix(self.prefix).filter(|_| is_within) else { return };
            if self.is_wanted(word) {
                self.keep(term);
            }
            if looks == 0 {
                return self.end_at(Term::from_bytes(term));
            }
            match self.speller.as_mut().filter(|speller| speller.is_hopeless() && cursor.gains_by_seeking()) {
                None => {
                    let matched_bytes = if self.fits.is_some() { word.len() } else { 0 };
                    looks = looks.saturating_sub(1 + (matched_bytes / PATTERN_BYTES_FOR_A_LOOK) as u32);
                    // There may be many cursors, and the walk never pauses.
                    count_values(matched_bytes);
                    cursor.advance();
                }
                Some(speller) => {
                    let Some(next) = speller.next_beginning() else { return };
                    target.clear();
                    target.extend_from_slice(self.prefix);
                    target.extend_from_slice(next.as_bytes());
                    looks = looks.saturating_sub(LOOKS_FOR_A_SEEK);
                    cursor.advance();
                    cursor.seek(&target);
                }
            }
        }
    }

    fn is_wanted(&mut self, word: &[u8]) -> bool {
        str::from_utf8(word).is_ok_and(|word| {
            self.speller.as_mut().is_none_or(|speller| speller.edits(word).is_some())
                && self.fits.as_ref().is_none_or(|fits| fits(word))
        })
    }

    fn keep(&mut self, term: &[u8]) {
        let budget = self.expansion.budget.max(1) as usize;
        self.found.insert(Term::from_bytes(term));
        if self.found.len() > budget {
            self.found.pop_last();
        }
        if let Some(last) = self.found.last().filter(|_| self.found.len() == budget) {
            self.end_at(last.clone());
        }
    }

    fn end_at(&mut self, term: Term) {
        self.last = self.last.take().into_iter().chain([term]).min();
    }
}
