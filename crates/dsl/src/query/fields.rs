//! Looking for one text in several fields: `multi_match`, and what query strings are made of.

use super::leaves::Searched;
use super::phrases::no_phrase_in;
use super::wanted::{Manner, Wanted};
use super::{COPIES_OF_A_KEYWORD, Compiler, MAX_CLAUSES, NO_CHOICE, boost, fraction};
use crate::failure::{Excuse, Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Bool, FieldId, Pattern, Query, Reading};
use epochal_source::Analyzer;
use std::collections::BTreeMap;

/// Trying a field takes time even if it gives no clause.
const FIELDS_FOR_A_CLAUSE: usize = 16;
/// Analyzing a text, at worst a letter at a time, is like scanning it so many times.
const WORK_FOR_A_BYTE: usize = 100;

/// Some fields, and how what is found in them is combined.
#[derive(Clone)]
pub struct Fields {
    /// By name.
    pub boosts: BTreeMap<String, f32>,
    /// The share of the score that all but the best field have.
    pub others: f32,
    /// Whether the words of a text may each be in another field.
    pub are_blended: bool,
    /// Whether a field that cannot hold the text is passed over, rather than refused.
    pub is_lenient: bool,
}

/// One of the fields that `cross_fields` searches as if they were one.
struct Member<'a> {
    name: &'a str,
    searched: Searched<'a>,
    boost: f32,
}

impl Compiler<'_> {
    pub(super) fn multi_match(&mut self, options: &mut Object) -> Result<Query> {
        let names = options.read("fields", json::strings)?.unwrap_or_default();
        let (manner, fields) = self.fields_of_type(&names, options)?;
        let wanted = self.wanted(manner, options)?;
        Ok(self.in_fields(&fields, &wanted)?.unwrap_or(NO_CHOICE))
    }

    /// Reads `type` and `tie_breaker` too.
    pub(super) fn fields_of_type(&self, names: &[String], options: &mut Object) -> Result<(Manner, Fields)> {
        const TYPES: &[(&str, (Manner, f32, bool))] = &[
            ("best_fields", (Manner::Words, 0.0, false)),
            ("most_fields", (Manner::Words, 1.0, false)),
            ("cross_fields", (Manner::Words, 0.0, true)),
            ("phrase", (Manner::Phrase, 0.0, false)),
            ("phrase_prefix", (Manner::PhraseAsTyped, 0.0, false)),
            ("bool_prefix", (Manner::AsTyped, 1.0, false)),
        ];
        let (manner, others, are_blended) = options.choice("type", TYPES)?.unwrap_or(TYPES[0].1);
        let others = options.read("tie_breaker", fraction)?.unwrap_or(others);
        Ok((manner, Fields { others, are_blended, ..self.fields(names, options)? }))
    }

    /// Reads `lenient` too. No names at all stand for every field.
    pub(super) fn fields(&self, names: &[String], options: &mut Object) -> Result<Fields> {
        if names.len() > MAX_CLAUSES {
            return Err(Failure::illegal(format!("[fields] is limited to {MAX_CLAUSES} names")));
        }
        let mut given = BTreeMap::new();
        for field in names {
            let (name, factor) = field.split_once('^').unwrap_or((field, "1"));
            given.insert(name, boost(field, factor.into())?);
        }
        given.extend(names.is_empty().then_some(("*", 1.0)));
        let is_lenient = options.read("lenient", json::flag)?.unwrap_or(given.contains_key("*"));
        let mut boosts = BTreeMap::new();
        for (pattern, factor) in given {
            for name in self.names_like(pattern)? {
                let product = boosts.entry(name).or_insert(1.0_f32);
                *product = (*product * factor).min(f32::MAX);
            }
        }
        Ok(Fields { boosts, others: 0.0, are_blended: false, is_lenient })
    }

    pub(super) fn names_like(&self, pattern: &str) -> Result<Vec<String>> {
        self.meter.check_time()?;
        if !pattern.contains('*') {
            return Ok(vec![pattern.into()]);
        }
        let pattern = Pattern::new(pattern);
        let fitting = self.schema.iter().filter(|(_, field)| self.is_searchable(field) && pattern.fits(&field.name));
        let mut names = Vec::from_iter(fitting.map(|(_, field)| field.name.clone()));
        // A pattern that fits other fields too, as `*` does, means those.
        if self.meter.cluster_version >= epochal_compat::ClusterVersion::V11
            && !names.iter().all(|it| self.is_barred(it))
        {
            names.retain(|name| !self.is_barred(name));
        }
        Ok(names)
    }

    /// `None` if the text has no words to look for, as when all are stop words.
    pub(super) fn in_fields(&mut self, fields: &Fields, wanted: &Wanted) -> Result<Option<Query>> {
        let bytes = wanted.value.as_str().map_or(0, str::len);
        let wanted = &Wanted { is_lenient: fields.is_lenient, ..wanted.clone() };
        let query = if fields.are_blended {
            self.blended(fields, wanted, bytes)?
        } else {
            self.across(fields, bytes, |compiler, name| match compiler.is_beside_its_words(name, fields) {
                true => compiler.in_field(name, &Wanted { is_beside_its_words: true, ..wanted.clone() }),
                false => compiler.in_field(name, wanted),
            })?
        };
        Ok(self.unless_wordless(fields, query))
    }

    /// Whether a field has the shingles of a `search_as_you_type` that is itself among some fields.
    fn is_beside_its_words(&self, name: &str, fields: &Fields) -> bool {
        let schema = self.schema;
        let words = schema.find(name).and_then(|(_, field)| schema.shingle_fields(field).first().copied());
        words.map(|id| &schema.field(id).name).is_some_and(|words| words != name && fields.boosts.contains_key(words))
    }

    /// `None` if the fields are texts, and none of them has given the query a clause.
    pub(super) fn unless_wordless(&self, fields: &Fields, query: Query) -> Option<Query> {
        let mut kinds = fields.boosts.keys().map(|name| self.look_up(name).ok());
        let has_text = kinds.clone().any(|kind| matches!(kind, Some(Searched::Text(_))));
        let are_texts = has_text && kinds.all(|kind| matches!(kind, Some(Searched::Text(_) | Searched::Unmapped)));
        Some(query).filter(|query| !(are_texts && matches!(query, Query::Best(options, _) if options.is_empty())))
    }

    /// The best of one query for each field. Each holds about so many bytes of the client's text.
    pub(super) fn across(
        &mut self,
        fields: &Fields,
        bytes: usize,
        mut build: impl FnMut(&mut Self, &str) -> Result<Query>,
    ) -> Result<Query> {
        self.add_clauses(fields.boosts.len() / FIELDS_FOR_A_CLAUSE)?;
        let mut queries = Vec::new();
        for (name, &factor) in &fields.boosts {
            self.meter.spend(COPIES_OF_A_KEYWORD * bytes)?;
            let query = self.meter.in_turn(WORK_FOR_A_BYTE * bytes * fields.boosts.len(), || build(self, name))?;
            let query = self.forgiven(query, fields.is_lenient)?;
            if query != NO_CHOICE {
                self.add_clauses(1)?;
                queries.push(self.boosted(query, factor));
            }
        }
        Ok(if queries.len() == 1 { queries.remove(0) } else { Query::Best(queries, fields.others) })
    }

    /// Texts that have the same analyzer are searched as if they were one field. If the query names one, all fields are.
    fn blended(&mut self, fields: &Fields, wanted: &Wanted, bytes: usize) -> Result<Query> {
        if wanted.fuzziness.is_some() {
            return Err(Failure::malformed("[fuzziness] is not allowed with [cross_fields]"));
        }
        let schema = self.schema;
        let mut groups = BTreeMap::<_, Vec<Member>>::new();
        let mut alone = Fields { boosts: BTreeMap::new(), ..*fields };
        for (name, &boost) in &fields.boosts {
            let (analyzer, searched) = match (wanted.analyzer.as_deref(), self.look_up(name)) {
                (None, Ok(searched @ Searched::Text(id))) => {
                    (Analyzer::name_for_searches(schema, schema.field(id)), searched)
                }
                (Some(named), Ok(searched)) if !matches!(searched, Searched::Unmapped) => (named, searched),
                _ => {
                    alone.boosts.insert(name.clone(), boost);
                    continue;
                }
            };
            groups.entry(analyzer).or_default().push(Member { name, searched, boost });
        }
        let mut queries = vec![self.across(&alone, bytes, |compiler, name| compiler.in_field(name, wanted))?];
        for group in groups.into_values() {
            if let [Member { name, boost, .. }] = group[..] {
                let query = self.in_field(name, wanted);
                let query = self.forgiven(query, fields.is_lenient)?;
                queries.push(if query == NO_CHOICE { query } else { self.boosted(query, boost) });
                continue;
            }
            let clauses_before = self.clauses;
            // Only the analyzer is wanted of it.
            let field = if let Searched::Text(id) = group[0].searched { id } else { FieldId(0) };
            let text = self.text(group[0].name, &wanted.value)?;
            let is_a_box =
                |it: &Member| matches!(it.searched, Searched::Text(id) if schema.field(id).search_box().is_some());
            let after_gaps = match group.iter().any(is_a_box) {
                true => self.readings_after_gaps(field, &text, wanted)?,
                false => Vec::new(),
            };
            let query = self.in_text(field, text, wanted)?;
            self.add_clauses((self.clauses - clauses_before) * (group.len() - 1))?;
            queries.push(self.spread(query, &group, fields, wanted, &after_gaps)?);
        }
        queries.retain(|query| !matches!(query, Query::Best(options, _) if options.is_empty()));
        Ok(if queries.len() == 1 { queries.remove(0) } else { Query::Best(queries, fields.others) })
    }

    /// Makes a query for one field's words look for each of them in all of a group. The readings that come
    /// `after_gaps` are not looked for among shingles.
    fn spread(
        &mut self,
        query: Query,
        group: &[Member],
        fields: &Fields,
        wanted: &Wanted,
        after_gaps: &[Reading],
    ) -> Result<Query> {
        let mut each = |queries: Vec<Query>| -> Result<Vec<Query>> {
            queries.into_iter().map(|query| self.spread(query, group, fields, wanted, after_gaps)).collect()
        };
        match query {
            Query::Bool(clauses) => {
                Ok(Query::Bool(Bool { must: each(clauses.must)?, should: each(clauses.should)?, ..clauses }))
            }
            Query::Best(options, others) => Ok(Query::Best(each(options)?, others)),
            Query::Delegated(delegated) => self.spread(delegated.asked, group, fields, wanted, after_gaps),
            Query::Term(_, word) => self.blend(&[word], group, fields),
            Query::Synonyms(_, words) => self.blend(&words, group, fields),
            Query::Phrase(_, stretches) => {
                let exact = &Wanted { manner: Manner::Phrase, slop: 0, ..wanted.clone() };
                let follows_a_gap = after_gaps.iter().any(|it| it.iter().eq(stretches.iter().flatten().flatten()));
                let phrase = |&Member { name, searched, boost }: &Member| match searched {
                    Searched::Text(field) => {
                        Ok(Query::Boost(self.phrase(field, stretches.clone(), !follows_a_gap, exact)?.into(), boost))
                    }
                    _ => self.forgiven(Err(no_phrase_in(name)), fields.is_lenient),
                };
                Ok(Query::Best(group.iter().map(phrase).collect::<Result<_>>()?, fields.others))
            }
            other => Ok(other),
        }
    }

    /// The fields in which a word scores by its rarity weigh it alike. In the others it is a value like any other.
    fn blend(&mut self, words: &[String], group: &[Member], fields: &Fields) -> Result<Query> {
        let mut weighed = Vec::new();
        let mut options = Vec::new();
        for &Member { name, searched, boost } in group {
            for word in words {
                self.meter.spend(COPIES_OF_A_KEYWORD * (name.len() + word.len()))?;
                let query = self.equal_to(name, searched, &word.as_str().into());
                match (self.forgiven(query, fields.is_lenient)?, searched) {
                    (Query::Term(field, word), Searched::Text(_) | Searched::Number(..)) => {
                        weighed.push((field, word, boost));
                    }
                    (query, _) if query == NO_CHOICE => {}
                    (query, _) => options.push(self.boosted(query, boost)),
                }
            }
        }
        options.extend((!weighed.is_empty()).then_some(Query::Blended(weighed, fields.others)));
        Ok(if options.len() == 1 { options.remove(0) } else { Query::Best(options, fields.others) })
    }

    /// A lenient query matches nothing in a field of the wrong type. Refusals that have no excuse hold.
    pub(super) fn forgiven(&mut self, query: Result<Query>, is_lenient: bool) -> Result<Query> {
        let Err(failure) = query else { return query };
        match failure.excuse.filter(|_| is_lenient) {
            None => return Err(failure),
            Some(Excuse::Misfit) => {}
            Some(Excuse::NoTerms) => self.parts.passed_over = Some(failure),
        }
        Ok(NO_CHOICE)
    }
}
