//! Finds the terms in a range, for fields that have no column to test, and those that are spelled nearly as a word is.

use super::{Groups, Searcher};
use crate::step::{Expansion, Reply, Request, unexpected};
use epochal_model::{Error, ErrorKind, FieldId, Fuzzy, GroupId, Query, Term, Wildcard};
use futures::future::try_join_all;
use std::collections::BTreeSet;
use std::ops::Bound;

/// The most terms that a range may stand for. Each is looked up again in every step that reads its list.
pub const MAX_TERMS: usize = 16 << 10;
/// They are kept for the rest of the search, in its query, its plan and the steps that are under way.
const COPIES_OF_A_TERM: usize = 8;
/// How many terms can be passed over for their spelling in the time that it takes to keep one.
const PASSED_FOR_ONE: u32 = 16;
/// When only the first terms are wanted, each round asks for so many times as many as the last.
const BUDGET_GROWTH: usize = 4;

pub struct TermRange {
    field: FieldId,
    from: Bound<Term>,
    to: Bound<Term>,
    near: Option<Fuzzy>,
    like: Option<Wildcard>,
    /// See [`Expansion::are_held`].
    are_held: bool,
}

impl TermRange {
    pub fn new(field: FieldId, from: &Bound<String>, to: &Bound<String>) -> TermRange {
        let within_field = |bound: &Bound<String>, end: &[u8]| match bound {
            Bound::Unbounded => Bound::Included(Term::new(field, end)),
            _ => bound.as_ref().map(|value| Term::new(field, value.as_bytes())),
        };
        // No UTF-8 string has the byte 0xff.
        let to = within_field(to, b"\xff");
        TermRange { field, from: within_field(from, b""), to, near: None, like: None, are_held: true }
    }

    pub fn near(fuzzy: &Fuzzy) -> TermRange {
        let fixed: String = fuzzy.word.chars().take(fuzzy.fixed).collect();
        TermRange { near: Some(fuzzy.clone()), ..TermRange::beginning_with(fuzzy.field, &fixed) }
    }

    pub fn like(wildcard: &Wildcard) -> TermRange {
        TermRange { like: Some(wildcard.clone()), ..TermRange::beginning_with(wildcard.field, &wildcard.prefix()) }
    }

    pub fn beginning_with(field: FieldId, prefix: &str) -> TermRange {
        let bound = |end: &[u8]| Bound::Included(Term::new(field, &[prefix.as_bytes(), end].concat()));
        TermRange { field, from: bound(b""), to: bound(b"\xff"), near: None, like: None, are_held: true }
    }

    /// That of a range or a pattern.
    pub fn of(query: &Query) -> Option<TermRange> {
        match query {
            Query::TermRange(field, from, to) => Some(TermRange::new(*field, from, to)),
            Query::Wildcard(wildcard) => Some(TermRange::like(wildcard)),
            _ => None,
        }
    }

    pub fn expansion(&self, budget: u32, looks: u32) -> Expansion {
        let (from, to, near, like) = (self.from.clone(), self.to.clone(), self.near.clone(), self.like.clone());
        Expansion { field: self.field, from, to, near, like, are_held: self.are_held, budget, looks }
    }

    /// The same, but it may also have terms that no document has any longer.
    pub fn or_former(self) -> TermRange {
        TermRange { are_held: false, ..self }
    }
}

/// How far the groups have come through a range.
struct Progress {
    /// The words so far.
    words: BTreeSet<String>,
    /// Each group that has more, and where it goes on.
    unfinished: Vec<(GroupId, Bound<Term>)>,
}

impl Progress {
    /// The words that no group can have another before.
    fn first_words(&self) -> impl Iterator<Item = &String> {
        let ends = self.unfinished.iter().map(|(_, from)| match from {
            Bound::Excluded(last) => word_of(last),
            _ => None,
        });
        let end = ends.min();
        self.words.iter().take_while(move |word| end.is_none_or(|end| Some(word.as_str()) <= end))
    }
}

pub fn word_of(term: &Term) -> Option<&str> {
    str::from_utf8(term.field_and_value()?.1).ok()
}

impl<G: Groups> Searcher<'_, G> {
    /// The words or keywords in a range, distinct and in order.
    pub(super) async fn words_in(&self, range: &TermRange) -> Result<Vec<String>, Error> {
        self.words_up_to(range, self.refusing_above(MAX_TERMS)).await?.ok_or_else(|| self.too_many_terms(range))
    }

    /// The same, unless there are more than so many.
    pub(super) async fn words_up_to(&self, range: &TermRange, max: usize) -> Result<Option<Vec<String>>, Error> {
        let mut progress = self.begin(range);
        // Terms are dealt out by a hash, so about one round tells whether there are too many.
        let budget = max / progress.unfinished.len() * 9 / 8 + 1;
        while !progress.unfinished.is_empty() && progress.words.len() <= max {
            self.go_on(range, &mut progress, budget).await?;
        }
        Ok((progress.words.len() <= max).then(|| progress.words.into_iter().collect()))
    }

    /// The first words in a range, up to where so many of them count, or else all.
    pub(super) async fn first_words_in(
        &self,
        range: &TermRange,
        wanted: usize,
        mut counts: impl FnMut(&str) -> bool,
    ) -> Result<Vec<String>, Error> {
        let mut progress = self.begin(range);
        let mut budget = 2 * wanted.min(MAX_TERMS).div_ceil(progress.unfinished.len()) + 3;
        loop {
            self.go_on(range, &mut progress, budget).await?;
            let mut missing = wanted;
            let is_needed = |word: &&String| {
                let is_needed = missing > 0;
                missing -= usize::from(is_needed && counts(word));
                is_needed
            };
            let words: Vec<String> = progress.first_words().take_while(is_needed).cloned().collect();
            let is_done = missing == 0 || progress.unfinished.is_empty();
            if (if is_done { wanted - missing } else { words.len() }) > self.refusing_above(MAX_TERMS) {
                return Err(self.too_many_terms(range));
            } else if is_done {
                return Ok(words);
            }
            budget = budget.saturating_mul(BUDGET_GROWTH);
        }
    }

    /// Those that have any shard.
    pub(super) fn searched_groups(&self) -> impl Iterator<Item = GroupId> {
        (0..self.index.shards.min(self.index.groups.count.into())).map(|shard| self.index.group_of_shard(shard))
    }

    fn begin(&self, range: &TermRange) -> Progress {
        let unfinished = self.searched_groups().map(|group| (group, range.from.clone())).collect();
        Progress { words: BTreeSet::new(), unfinished }
    }

    /// Asks each unfinished group for up to so many more.
    async fn go_on(&self, range: &TermRange, progress: &mut Progress, budget: usize) -> Result<(), Error> {
        let max_budget = self.groups.limits().expanded_terms;
        let ask = async |(group, from): (GroupId, Bound<Term>)| {
            let (budget, looks) = (budget.min(max_budget as usize) as u32, max_budget.saturating_mul(PASSED_FOR_ONE));
            let expansion = Expansion { from, ..range.expansion(budget, looks) };
            let reply = self.ask(group, Request::Expand(expansion.into())).await?;
            self.groups.account().charge(COPIES_OF_A_TERM * reply.bytes())?;
            let Reply::Expanded { terms, resume_after } = reply else { return Err(unexpected(group)) };
            Ok((group, terms, resume_after))
        };
        let steps = Vec::from_iter(std::mem::take(&mut progress.unfinished).into_iter().map(ask));
        for (group, terms, resume_after) in try_join_all(steps).await? {
            progress.words.extend(terms.iter().filter_map(word_of).map(String::from));
            progress.unfinished.extend(resume_after.map(|last| (group, Bound::Excluded(last))));
        }
        Ok(())
    }

    fn too_many_terms(&self, range: &TermRange) -> Error {
        ErrorKind::IllegalArgument.because(format!(
            "a range, prefix, pattern or fuzzy word on [{}] covers more than {MAX_TERMS} terms; narrow it",
            self.index.schema.field(range.field).name
        ))
    }
}
