//! Finds the terms in a range, for fields that have no column to test, and those that are spelled nearly as a word is.

use super::{Groups, Searcher};
use crate::step::{Reply, Request, unexpected};
use epochal_model::{Error, ErrorKind, FieldId, Fuzzy, GroupId, Term, Wildcard};
use futures::future::try_join_all;
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The most terms that a range may stand for. Each is looked up again in every step that reads its list.
const MAX_TERMS: usize = 16 << 10;
/// They are kept for the rest of the search, in its query, its plan and the steps that are under way.
const COPIES_OF_A_TERM: usize = 8;

pub struct TermRange {
    field: FieldId,
    from: Bound<Term>,
    to: Bound<Term>,
    near: Option<Fuzzy>,
    like: Option<Wildcard>,
    /// If set, each group need give only its first so many.
    first: Option<usize>,
}

impl TermRange {
    pub fn new(field: FieldId, from: &Bound<String>, to: &Bound<String>) -> TermRange {
        let within_field = |bound: &Bound<String>, end: &[u8]| match bound {
            Bound::Unbounded => Bound::Included(Term::new(field, end)),
            _ => bound.as_ref().map(|value| Term::new(field, value.as_bytes())),
        };
        // No UTF-8 string has the byte 0xff.
        TermRange {
            field,
            from: within_field(from, b""),
            to: within_field(to, b"\xff"),
            near: None,
            like: None,
            first: None,
        }
    }

    pub fn near(fuzzy: &Fuzzy) -> TermRange {
        let fixed: String = fuzzy.word.chars().take(fuzzy.fixed).collect();
        TermRange { near: Some(fuzzy.clone()), ..TermRange::beginning_with(fuzzy.field, &fixed, None) }
    }

    pub fn like(wildcard: &Wildcard) -> TermRange {
        TermRange {
            like: Some(wildcard.clone()),
            ..TermRange::beginning_with(wildcard.field, &wildcard.prefix(), None)
        }
    }

    pub fn beginning_with(field: FieldId, prefix: &str, first: Option<usize>) -> TermRange {
        let bound = |end: &[u8]| Bound::Included(Term::new(field, &[prefix.as_bytes(), end].concat()));
        TermRange { field, from: bound(b""), to: bound(b"\xff"), near: None, like: None, first }
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// The terms in a range that some document has.
    pub(super) async fn expand(&self, range: &TermRange) -> Result<Vec<Term>, Error> {
        let found = AtomicUsize::new(0);
        let shards = 0..self.index.shards.min(self.index.groups.count.into());
        let each = shards.map(|shard| self.expand_in(range, self.index.group_of_shard(shard), &found));
        Ok(try_join_all(each).await?.concat())
    }

    /// Their words, distinct and in order.
    pub(super) async fn words_in(&self, range: &TermRange) -> Result<Vec<String>, Error> {
        let terms = self.expand(range).await?;
        let word = |term: &Term| Some(str::from_utf8(term.field_and_value()?.1).ok()?.to_owned());
        let words: std::collections::BTreeSet<String> = terms.iter().filter_map(word).collect();
        Ok(words.into_iter().take(range.first.unwrap_or(usize::MAX)).collect())
    }

    async fn expand_in(&self, range: &TermRange, group: GroupId, found: &AtomicUsize) -> Result<Vec<Term>, Error> {
        let mut all = Vec::new();
        let mut from = range.from.clone();
        loop {
            let budget = range.first.unwrap_or(usize::MAX).min(self.groups.limits().expanded_terms as usize) as u32;
            let request = Request::Expand {
                from,
                to: range.to.clone(),
                near: range.near.clone(),
                like: range.like.clone(),
                budget,
            };
            let reply = self.ask(group, request).await?;
            self.groups.account().charge(COPIES_OF_A_TERM * reply.bytes())?;
            let Reply::Expanded { terms, resume_after } = reply else {
                return Err(unexpected(group));
            };
            if range.first.is_none() && found.fetch_add(terms.len(), Ordering::Relaxed) + terms.len() > MAX_TERMS {
                return Err(ErrorKind::IllegalArgument.because(format!(
                    "a range, prefix, pattern or fuzzy word on [{}] covers more than {MAX_TERMS} terms; narrow it",
                    self.index.schema.field(range.field).name
                )));
            }
            all.extend(terms);
            match resume_after.filter(|_| range.first.is_none_or(|first| all.len() < first)) {
                Some(term) => from = Bound::Excluded(term),
                None => return Ok(all),
            }
        }
    }
}
