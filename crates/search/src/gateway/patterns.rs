//! Decides how a range or a pattern is searched for, by one step to each group.
//!
//! If it has few terms, they are named, so that a driver's postings can tell of them. Otherwise each group's share is one list,
//! which that group finds for itself. What is too wide even for that is left to a column, to reading documents, or
//! to many short steps through the dictionaries.
//!
//! A pass that only probes for a pattern takes all of its shares for one list, and so keeps one frequency for each candidate.

use super::compile::{Compiled, CompiledList, field};
use super::expand::{TermRange, word_of};
use super::{Groups, Searcher};
use crate::condition::ListId;
use crate::shortcut::Shortcut;
use crate::step::{Reply, Request, unexpected};
use epochal_model::{Error, FieldId, FieldKind, Query, Surveyed};
use futures::future::try_join_all;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// Terms are named if they fill no more than this share of a step.
const STEPS_PER_NAMED_TERM: u32 = 32;
/// It is too wide if all the groups together would have to look at so many steps' worth of terms. A look takes about 50 ns.
const MAX_STEPS: u32 = 1024;
/// So many, if a column or reading documents can decide it too.
pub const STEPS_BESIDE_ANOTHER_WAY: u32 = 256;

impl Compiled {
    /// The numbers of the shares of each pattern that has several, and that has none among some drivers. The query names
    /// a pattern's shares only together, as the options of a union.
    pub(super) fn patterns_beside(&self, drivers: &[ListId]) -> Vec<Range<u32>> {
        let are_of_one = |a: &CompiledList, b: &CompiledList| match (&a.pattern, &b.pattern) {
            (Some(a), Some(b)) => Arc::ptr_eq(a, b),
            _ => false,
        };
        let (mut patterns, mut end) = (Vec::new(), 0);
        for shares in self.lists.chunk_by(are_of_one) {
            let numbers = end..end + shares.len() as u32;
            end = numbers.end;
            if shares.len() > 1 && !drivers.iter().any(|driver| numbers.contains(&driver.0)) {
                patterns.push(numbers);
            }
        }
        patterns
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// Takes a range or a pattern of an indexed field. `None` if it is too wide, or cannot be surveyed.
    pub(super) async fn survey(&self, id: FieldId, query: &Query) -> Result<Option<Query>, Error> {
        let field = field(self.index, id)?;
        // The records of nested objects need the terms named.
        if !field.indexed || self.is_nested(id) {
            return Ok(None);
        }
        let steps = match query {
            Query::TermRange(..) if field.kind == FieldKind::Text || field.doc_values => STEPS_BESIDE_ANOTHER_WAY,
            _ => MAX_STEPS,
        };
        let looks = self.groups.limits().expanded_terms.saturating_mul(steps) / u32::from(self.index.groups.count);
        let range = TermRange::of(query).expect("it is a range or a pattern").or_former();
        let max_named = self.groups.limits().expanded_terms / STEPS_PER_NAMED_TERM;
        let pattern = range.expansion(2 * max_named / u32::from(self.index.groups.count) + 4, looks);
        let ask = async |group| {
            let reply = self.ask(group, Request::Survey(pattern.clone().into())).await?;
            self.groups.account().charge(reply.bytes())?;
            let Reply::Surveyed { terms, postings, bytes } = reply else { return Err(unexpected(group)) };
            Ok((group, terms, postings, bytes))
        };
        let shares = try_join_all(Vec::from_iter(self.searched_groups().map(ask))).await?;
        let named = shares.iter().map(|(_, terms, ..)| terms.as_ref()).collect::<Option<Vec<_>>>();
        let words = named.map(|named| BTreeSet::from_iter(named.into_iter().flatten().filter_map(word_of)));
        if let Some(words) = words.filter(|words| words.len() <= max_named as usize) {
            return Ok(Some(Query::Terms(pattern.field, words.into_iter().map(String::from).collect())));
        }
        let postings =
            shares.iter().map(|&(group, _, postings, _)| Some((group, postings?))).collect::<Option<Vec<_>>>();
        // One step may hold its group's lists of all the search's patterns, so the search pays for the largest of each.
        let bytes = shares.iter().filter(|_| postings.is_some()).map(|&(.., bytes)| bytes).max();
        self.groups.account().charge(bytes.unwrap_or(0) as usize)?;
        Shortcut::Surveyed.note_if(|| postings.is_some());
        Ok(postings.map(|postings| Query::Surveyed(Box::new(Surveyed { query: query.clone(), postings }))))
    }
}
