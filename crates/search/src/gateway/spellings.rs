//! The words that are spelled nearly as one is, and how common each is. Suggestions are chosen from them.

use super::compile::field;
use super::expand::TermRange;
use super::{Groups, Searcher};
use crate::condition::ListId;
use crate::place::Place;
use crate::spelling::Speller;
use crate::step::{Reply, Request, Terms, unexpected};
use epochal_model::{Error, ErrorKind, FieldId, FieldKind, Fuzzy, GroupId, Term};
use futures::future::try_join_all;
use std::collections::BTreeMap;

/// More in one step would have it set aside as expensive.
const TERMS_IN_A_STEP: usize = 32;
const STEPS_AT_ONCE: usize = 32;

/// What is counted of a word.
#[derive(Clone, Copy, PartialEq)]
pub enum Frequency {
    /// The documents that have it, or in a field of nested objects those.
    OfDocuments,
    /// Each time that a document has it. This reads its postings.
    OfOccurrences,
}

/// A word that some document has.
pub struct Spelling {
    /// As it is indexed.
    pub word: String,
    /// How far it is from the word that was asked about.
    pub edits: usize,
    /// How many documents have it, or in a field of nested objects how many of those.
    pub holders: u64,
}

impl<G: Groups> Searcher<'_, G> {
    pub(super) async fn spellings(&self, fuzzy: &Fuzzy) -> Result<Vec<Spelling>, Error> {
        let is_text = field(self.index, fuzzy.field)?.kind == FieldKind::Text && !self.is_nested(fuzzy.field);
        let listed = if is_text { self.all_by_word_lists(fuzzy).await? } else { None };
        let (words, holders) = match listed {
            Some(listed) => listed.into_iter().unzip(),
            None => {
                let words = self.words_in(&TermRange::near(fuzzy)).await?;
                let holders = self.count_holders(fuzzy.field, &words).await?;
                (words, holders)
            }
        };
        let mut speller = Speller::new(fuzzy);
        let spelling = |(word, holders): (String, u64)| Some(Spelling { edits: speller.edits(&word)?, word, holders });
        Ok(words.into_iter().zip(holders).filter_map(spelling).collect())
    }

    pub(super) async fn count_holders(&self, field: FieldId, words: &[String]) -> Result<Vec<u64>, Error> {
        self.count_words(field, words, Frequency::OfDocuments).await
    }

    pub(super) async fn count_words(
        &self,
        field: FieldId,
        words: &[String],
        wanted: Frequency,
    ) -> Result<Vec<u64>, Error> {
        let is_nested = self.is_nested(field) && self.index.schema.field(field).vector().is_none();
        let counts_repeats =
            wanted == Frequency::OfOccurrences && self.index.schema.field(field).kind == FieldKind::Text;
        if counts_repeats && is_nested {
            let reason = "a [phrase] suggester needs a field that is not of nested objects";
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        let mut by_group = BTreeMap::<GroupId, Vec<(usize, Term)>>::new();
        for (place, word) in words.iter().enumerate() {
            let term = Term::new(field, word.as_bytes());
            let term = if is_nested { Term::objects_with(term.as_bytes()) } else { term };
            for group in Place::of(self.index, &term).groups() {
                by_group.entry(group).or_default().push((place, term.clone()));
            }
        }
        let shares =
            by_group.iter().flat_map(|(&group, terms)| terms.chunks(TERMS_IN_A_STEP).map(move |it| (group, it)));
        let shares: Vec<(GroupId, &[(usize, Term)])> = shares.collect();
        let mut holders = vec![0; words.len()];
        for some in shares.chunks(STEPS_AT_ONCE) {
            let counts = match counts_repeats {
                true => try_join_all(Vec::from_iter(some.iter().map(|it| self.occurrences_in(it.0, it.1)))).await?,
                false => try_join_all(Vec::from_iter(some.iter().map(|it| self.count_in(it.0, it.1)))).await?,
            };
            for (place, count) in counts.concat() {
                holders[place] += count;
            }
        }
        Ok(holders)
    }

    /// Like [`Self::count_in`]. A long list takes several steps, and has a count from each.
    async fn occurrences_in(&self, group: GroupId, terms: &[(usize, Term)]) -> Result<Vec<(usize, u64)>, Error> {
        let (mut open, mut counts) = (Vec::from_iter(terms.iter().map(|it| (it, 0))), Vec::new());
        while !open.is_empty() {
            let terms = open.iter().map(|((_, term), from)| (term.clone(), *from)).collect();
            let parts = match self
                .ask(group, Request::Occurrences { terms, max: self.groups.limits().chunk_postings })
                .await?
            {
                Reply::Occurrences(parts) if parts.len() == open.len() => parts,
                _ => return Err(unexpected(group)),
            };
            counts.extend(open.iter().zip(&parts).map(|(((place, _), _), (count, _))| (*place, *count)));
            open = open.into_iter().zip(parts).filter_map(|((term, _), (_, next))| Some((term, next?))).collect();
        }
        Ok(counts)
    }

    /// One group's share of the counts of some terms, each after its place.
    async fn count_in(&self, group: GroupId, terms: &[(usize, Term)]) -> Result<Vec<(usize, u64)>, Error> {
        let lists = vec![(ListId(0), terms.iter().map(|(_, term)| term.clone()).collect::<Terms>())];
        let Reply::Measured { lists, .. } = self.ask(group, Request::Measure { lists, fields: Vec::new() }).await?
        else {
            return Err(unexpected(group));
        };
        let counts = lists.into_iter().flat_map(|list| list.documents);
        Ok(terms.iter().map(|&(place, _)| place).zip(counts).collect())
    }
}
