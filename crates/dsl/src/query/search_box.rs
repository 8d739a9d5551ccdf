//! Lets each field of a `search_as_you_type` answer the queries that it does in OpenSearch, since the scores depend on that.

use super::text::{has_several_words, is_gap};
use super::wanted::{Manner, Wanted};
use super::{COPIES_OF_A_KEYWORD, Compiler, NO_CHOICE, require_optional};
use crate::failure::Result;
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, Delegated, FieldId, Query, Stretch, Variety};
use epochal_source::Analyzer;

impl Compiler<'_> {
    pub(super) fn prefix_field(&self, field: FieldId) -> Option<FieldId> {
        self.schema.prefix_field(self.schema.field(field))
    }

    /// Has an indexed prefix answer for a query that `asked` for one. That scores 1, unless it `is_weighed` or is looked for
    /// in the field of the prefixes itself.
    pub(super) fn by_indexed_prefix(&self, field: FieldId, prefix: &str, is_weighed: bool, asked: Query) -> Query {
        match self.prefix_field(field) {
            Some(prefixes) if prefixes == field && !prefix.is_empty() => Query::Term(field, prefix.into()),
            Some(prefixes) if Variety::is_indexed_prefix(prefix) => {
                let term = Query::Term(prefixes, prefix.into());
                delegated(asked, if is_weighed { term } else { Query::Constant(term.into()) })
            }
            _ => asked,
        }
    }

    /// A phrase of several words, or one that is unfinished, in the field of the prefixes. OpenSearch can look for it there
    /// only if it has synonyms of several words.
    pub(super) fn among_prefixes(&self, field: FieldId, stretches: Vec<Stretch>, wanted: &Wanted) -> Result<Query> {
        match &stretches[..] {
            _ if wanted.manner != Manner::Phrase || !stretches.iter().any(has_several_words) => Ok(NO_CHOICE),
            _ if wanted.slop == 0 => Ok(Query::Phrase(field, stretches)),
            [only] => any_term(field, only.iter().filter(|it| it.len() == 1).flatten().flatten().cloned().collect()),
            _ => Ok(NO_CHOICE),
        }
    }

    /// An exact phrase of single words, which `asked` for them in a field, is looked for among their longest shingles.
    pub(super) fn by_shingles(
        &mut self,
        field: FieldId,
        words: &[Stretch],
        wanted: &Wanted,
        asked: Query,
    ) -> Result<Query> {
        let fields = self.schema.shingle_fields(self.schema.field(field));
        let size = words.len().min(fields.len());
        let is_plain = wanted.slop == 0 && !words.iter().any(|it| is_gap(it) || has_several_words(it));
        if size < 2 || fields[0] != field || !is_plain || self.meter.cluster_version < ClusterVersion::V10 {
            return Ok(asked);
        }
        let (field, is_unfinished) = (fields[size - 1], wanted.manner == Manner::PhraseAsTyped);
        if !Analyzer::of_documents(self.schema, self.schema.field(field)).has_every_shingle()
            || is_unfinished && self.prefix_field(field).is_none()
        {
            return Ok(asked);
        }
        let run = self.added(|it| {
            let mut shingles = words.windows(size).map(|words| it.joined(words)).collect::<Result<Vec<_>>>()?;
            match shingles.len() {
                _ if is_unfinished => it.unfinished_phrase(field, shingles, wanted),
                1 => any_term(field, shingles.remove(0).into_iter().flatten().flatten().collect()),
                _ => Ok(Query::Phrase(field, shingles)),
            }
        })?;
        Ok(match run {
            Some(run) => delegated(asked, run),
            None => asked,
        })
    }

    /// The shingle of each way through some words.
    fn joined(&mut self, words: &[Stretch]) -> Result<Stretch> {
        self.add_clauses(words.iter().map(Vec::len).fold(1, usize::saturating_mul).min(usize::MAX / 2))?;
        let mut ways = vec![Vec::new()];
        for stretch in words {
            let options = || stretch.iter().flatten().flatten().map(String::as_str);
            ways = ways.iter().flat_map(|way| options().map(move |word| [&way[..], &[word]].concat())).collect();
        }
        self.meter.spend(COPIES_OF_A_KEYWORD * ways.iter().flatten().map(|word| word.len() + 1).sum::<usize>())?;
        let mut shingles = Vec::from_iter(ways.iter().map(|way| vec![Some(way.join(" "))]));
        shingles.sort_unstable();
        Ok(shingles)
    }
}

pub(super) fn delegated(asked: Query, run: Query) -> Query {
    Query::Delegated(Delegated { asked, run }.into())
}

/// Scores each of the words by itself.
pub(super) fn any_term(field: FieldId, mut words: Vec<String>) -> Result<Query> {
    match words.len() {
        0 => Ok(NO_CHOICE),
        1 => Ok(Query::Term(field, words.remove(0))),
        _ => {
            let should = words.into_iter().map(|word| Query::Term(field, word)).collect();
            require_optional(Bool { should, ..Bool::default() }, None)
        }
    }
}
