//! Turns a query into a condition and a score over lists and columns.

use super::expand::TermRange;
use super::phrase::bounding_words;
use super::plan::{is_exhaustive, is_found_by_extremes};
use super::{Estimates, Groups, Searcher};
use crate::condition::{Condition, ListId, Predicate};
use crate::functions::{Clause, Functions};
use crate::nested::{flatten, uniform_score};
use crate::order;
use crate::phrase::{NumberedPhrase, PhraseList, with_words};
use crate::place::Place;
use crate::score::{Bm25, PhraseScore, Score, times};
use crate::shortcut::Shortcut;
use crate::step::{Expansion, Terms};
use crate::tree::Tree;
use epochal_compat::Since;
use epochal_model::{
    Bool, BoostMode, ColumnId, Error, ErrorKind, Field, FieldId, FieldKind, FunctionScore, Index, Mark, Nested,
    PhraseBound, Query, Search, SortBy, Surveyed, Term, WeighedPhrase, Weight,
};
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

const MAX_DEPTH: usize = 120;
/// Keeps every weight finite, so that no score is NaN.
const MAX_BOOST: f32 = 1e30;
const WORDS_WEIGHED_AT_ONCE: usize = 32;

/// A query in terms of lists and columns.
#[derive(Clone)]
pub struct Compiled {
    /// It is sure to have a driver set.
    pub condition: Condition,
    /// Zero unless it `is_scored`.
    pub score: Score,
    pub is_scored: bool,
    /// See [`is_exhaustive`].
    pub is_exhaustive: bool,
    /// See [`is_found_by_extremes`].
    pub is_found_by_extremes: bool,
    /// How many documents have the fullest of the scored fields. It is zero until they have been measured.
    pub documents: u64,
    /// Set if only this field's lists may drive, since the order is by their postings' attachments.
    pub driven_by: Option<FieldId>,
    /// By [`ListId`].
    pub lists: Vec<CompiledList>,
}

/// A list, as the planner knows it.
#[derive(Clone)]
pub struct CompiledList {
    pub place: Place,
    pub terms: Terms,
    /// Set only if all of its terms are known to be of this field.
    pub field: Option<FieldId>,
    /// Whether its frequencies go into the score.
    pub is_scored: bool,
    /// Set if it is a piece of a set in which no document is twice: the number of the first piece.
    pub piece_of: Option<ListId>,
    /// Set if these keywords in this field's column tell just who is in the list. They ascend.
    pub keywords: Option<(FieldId, Vec<String>)>,
    /// Set if it is of one split term, and this tells just who is in it.
    pub mark: Option<Mark>,
    /// Whether it is of a keyword that so many searches filter on that the nodes have copies of it.
    pub is_hot: bool,
    /// The text whose signatures its postings carry.
    pub signed_text: Option<FieldId>,
    /// About how many live postings it has, if any search has measured it lately.
    pub estimate: Option<u64>,
    /// Whether that was this one, which makes the estimate exact.
    pub is_measured: bool,
    pub phrase: Option<PhraseList>,
    pub pattern: Option<Arc<Expansion>>,
}

impl Compiled {
    pub fn list(&self, id: ListId) -> &CompiledList {
        &self.lists[id.0 as usize]
    }
}

impl CompiledList {
    pub fn without_terms(place: Place) -> CompiledList {
        CompiledList {
            place,
            terms: Terms::new(),
            field: None,
            is_scored: false,
            piece_of: None,
            keywords: None,
            mark: None,
            is_hot: false,
            signed_text: None,
            estimate: None,
            is_measured: false,
            phrase: None,
            pattern: None,
        }
    }

    pub fn is_of_all_documents(&self) -> bool {
        self.field.is_none() && matches!(&self.terms[..], [term] if *term == Term::every_document())
    }

    /// Whether no document has two of its terms.
    pub fn is_disjoint(&self) -> bool {
        self.terms.len() == 1 || self.piece_of.is_some()
    }
}

impl<G: Groups> Searcher<'_, G> {
    pub(super) async fn compile(&self, search: &Search) -> Result<Compiled, Error> {
        check(self.index, search)?;
        let is_scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
        let compiler = |expansions: Vec<Vec<String>>, weights: Vec<Weight>| Compiler {
            index: self.index,
            estimates: self.estimates,
            shortest_alone: u64::from(self.groups.limits().short_list) / 2,
            lists: Vec::new(),
            unknown: Unknown::default(),
            expansions: expansions.into_iter(),
            weights: weights.into_iter(),
            needs_weights: self.groups.pooled_statistics().is_some(),
            outer_boost: 1.0,
            driven_by: if let SortBy::Nearness(it) = &search.sort[0].by { Some(it.field) } else { None },
        };
        let (compiled, Unknown { ranges, words }) = compiler(Vec::new(), Vec::new()).compile(search, is_scored)?;
        if ranges.is_empty() && words.is_empty() {
            return Ok(compiled);
        }
        let mut expansions = Vec::new();
        for range in &ranges {
            expansions.push(self.words_in(range).await?);
        }
        let mut weights = Vec::new();
        for some in words.chunks(WORDS_WEIGHED_AT_ONCE) {
            let steps = Vec::from_iter(some.iter().map(|(field, word)| self.weight_of(*field, word)));
            weights.extend(try_join_all(steps).await?);
        }
        Ok(compiler(expansions, weights).compile(search, is_scored)?.0)
    }

    async fn weight_of(&self, id: FieldId, word: &str) -> Result<Weight, Error> {
        if let Some(weight) = self.pooled_weight(id, word) {
            return Ok(weight);
        }
        let (holders, totals) = self.statistics_of(id, word).await?;
        Ok(totals.weight(holders, similarity(self.index, id)))
    }
}

struct Compiler<'a> {
    index: &'a Index,
    estimates: &'a Estimates,
    /// A term that is thought to have more postings than this gets a list to itself.
    shortest_alone: u64,
    /// By [`ListId`].
    lists: Vec<CompiledList>,
    unknown: Unknown,
    /// A first compilation finds what is unknown, and a second is given it: each range's words, and each word's weight.
    expansions: std::vec::IntoIter<Vec<String>>,
    weights: std::vec::IntoIter<Weight>,
    /// Set inside a `min_score`, where nothing could be counted before the weights were known. Set throughout if they go by
    /// several indexes, of which a group knows nothing.
    needs_weights: bool,
    /// The product of the boosts around the part at hand, back to the nearest filter. A `min_score` depends on it even
    /// when no score is wanted.
    outer_boost: f32,
    /// See [`Compiled::driven_by`].
    driven_by: Option<FieldId>,
}

/// What only the dictionaries can tell, in the order met.
#[derive(Default)]
struct Unknown {
    ranges: Vec<TermRange>,
    words: Vec<(FieldId, String)>,
}

impl Compiler<'_> {
    fn compile(mut self, search: &Search, is_scored: bool) -> Result<(Compiled, Unknown), Error> {
        let (mut condition, score) = self.query(&search.query, is_scored.then_some(1.0), 0)?;
        if condition.driver_set(&|_| 1).is_none() {
            let shards = 0..self.index.shards.min(self.index.groups.count.into());
            let pieces = shards.map(|shard| (Place::Whole(self.index.group_of_shard(shard)), Term::every_document()));
            let all = self.disjoint_lists(pieces);
            // Some versions have no list to drive by. If the lists of their alternatives go first, only they are left to be found.
            let length = |id: ListId| self.lists[id.0 as usize].estimate.unwrap_or(self.shortest_alone);
            let mut first = condition.without_seqs().driver_set(&length).map_or(Vec::new(), |(_, lists)| lists);
            Shortcut::ListsBesideVersions.note_if(|| !first.is_empty());
            // If the optional words drive first, the other documents need no probes, and can seldom reach the page.
            if order::is_led_by_score(&search.sort) && search.after.is_none() {
                score.for_each_term(&mut |term| first.push(term.list));
            }
            first.sort_unstable();
            first.dedup();
            condition = Condition::all([Condition::at_least(1, [all, Condition::in_any(first)]), condition]);
        }
        Ok((
            Compiled {
                is_found_by_extremes: !is_scored && is_found_by_extremes(self.index, search, &condition),
                condition,
                score,
                is_scored,
                is_exhaustive: is_exhaustive(search),
                documents: 0,
                driven_by: self.driven_by,
                lists: self.lists,
            },
            self.unknown,
        ))
    }

    /// The score holds for documents that meet the condition. Without a `boost`, none is wanted.
    fn query(&mut self, query: &Query, boost: Option<f32>, depth: usize) -> Result<(Condition, Score), Error> {
        if depth > MAX_DEPTH {
            return Err(ErrorKind::IllegalArgument.because(format!("the query is nested more than {MAX_DEPTH} deep")));
        }
        let index = self.index;
        let column =
            |id: FieldId, predicate| field(index, id).map(|_| Condition::column(id.column(), predicate, Vec::new()));
        let condition = match query {
            Query::All => Condition::TRUE,
            Query::None => Condition::FALSE,
            Query::Term(id, value) => match boost {
                Some(boost) if field(index, *id)?.indexed => return self.scored_term(*id, value, boost),
                _ => self.any_of(*id, vec![value])?,
            },
            Query::Terms(id, values) => self.any_of(*id, values.iter().collect())?,
            Query::TermRange(id, from, to) => self.term_range(*id, from, to)?,
            Query::Numbers(id, numbers) => {
                let mut numbers = numbers.clone();
                numbers.sort_unstable();
                column(*id, Predicate::Numbers(numbers))?
            }
            Query::NumberRange(id, low, high) => column(*id, Predicate::NumberRange(*low, *high))?,
            Query::Within(id, area) => column(*id, Predicate::Within(area.clone()))?,
            Query::Fuzzy(fuzzy) => column(fuzzy.field, Predicate::Near(fuzzy.clone()))?,
            Query::Script(script) => Condition::Script(script.clone()),
            Query::Exists(id) => column(*id, Predicate::Exists)?,
            Query::Ids(ids) => {
                self.disjoint_lists(ids.iter().map(|id| Term::id(id)).map(|term| (Place::of(index, &term), term)))
            }
            Query::Bool(clauses) => return self.combination(clauses, boost, depth + 1),
            Query::Constant(inner) => self.under_boost(1.0, |this| this.query(inner, None, depth + 1))?.0,
            Query::Boost(inner, factor) => {
                let product = (self.outer_boost * factor.abs()).min(MAX_BOOST);
                return self.under_boost(product, |this| this.query(inner, boost.map(|_| product), depth + 1));
            }
            Query::Best(options, _) if boost.is_none() => self.disjunction(options, depth + 1)?,
            Query::Best(options, others) => return self.best(options, *others, boost, depth + 1),
            Query::FunctionScore(scored) => return self.function_score(scored, boost, depth + 1),
            Query::PhraseBound(bound) => return self.phrase_bound(bound, boost),
            Query::Weighed(id, words, weight) => match boost {
                Some(boost) => return self.weighed(*id, words, *weight, boost),
                None => self.any_of(*id, words.iter().collect())?,
            },
            Query::Versions(scores) => {
                let seqs = scores.iter().map(|&(seq, _)| seq).collect();
                return Ok((Condition::among(seqs), boost.map_or(Score::ZERO, |boost| Score::listed(scores, boost))));
            }
            Query::Nested(nested) => return self.nested(nested, boost, depth + 1),
            Query::WeighedPhrase(phrase) => return self.phrase(phrase, boost, depth + 1),
            Query::Surveyed(surveyed) => self.surveyed(surveyed)?,
            Query::Slots(first, last) => {
                Condition::column(ColumnId::SLOT, Predicate::NumberRange(first.0.into(), last.0.into()), Vec::new())
            }
            Query::WithoutPositions => {
                Condition::column(ColumnId::HAS_POSITIONS, Predicate::Exists, Vec::new()).negated()
            }
            Query::Synonyms(..)
            | Query::Phrase(..)
            | Query::Wildcard(_)
            | Query::LoosePhrase(_)
            | Query::PhrasePrefix(_)
            | Query::Completed(_)
            | Query::Delegated(_)
            | Query::Nearest(_)
            | Query::Blended(..) => unreachable!("these have been rewritten"),
        };
        Ok((condition, Score::Constant(boost.unwrap_or(0.0))))
    }

    fn under_boost<T>(&mut self, boost: f32, compile: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.outer_boost, boost);
        let compiled = compile(self);
        self.outer_boost = outer;
        compiled
    }

    /// Postings and columns find the candidates, and records are read only for what those leave open.
    fn nested(&mut self, nested: &Arc<Nested>, boost: Option<f32>, depth: usize) -> Result<(Condition, Score), Error> {
        let flattened = flatten(&nested.query);
        let (candidates, _) = self.query(&flattened.query, None, depth)?;
        let by_record = (!flattened.is_exact).then(|| Condition::Nested(nested.clone()));
        let score = match (boost, uniform_score(nested)) {
            (None, _) => Score::ZERO,
            (Some(boost), Some(score)) => Score::Constant(times(score, boost.into()) as f32),
            (Some(boost), None) => Score::nested(nested.clone(), boost),
        };
        Ok((Condition::all([candidates].into_iter().chain(by_record)), score))
    }

    fn combination(&mut self, query: &Bool, boost: Option<f32>, depth: usize) -> Result<(Condition, Score), Error> {
        let mut clauses = Vec::new();
        let mut scores = Vec::new();
        for query in &query.must {
            let (condition, score) = self.query(query, boost, depth)?;
            clauses.push(condition);
            scores.push(score);
        }
        for query in &query.filter {
            clauses.push(self.under_boost(1.0, |this| this.query(query, None, depth))?.0);
        }
        match (boost, query.minimum_should_match) {
            (None, 0) => {}
            (None, 1) => clauses.push(self.disjunction(&query.should, depth)?),
            (_, needed) => {
                let mut options = Vec::new();
                for query in &query.should {
                    let (condition, score) = self.query(query, boost, depth)?;
                    scores.push(score.when(condition.clone()));
                    options.push(condition);
                }
                clauses.push(Condition::at_least(needed, options));
            }
        }
        clauses.push(self.under_boost(1.0, |this| this.disjunction(&query.must_not, depth))?.negated());
        Ok((Condition::all(clauses), Score::sum(scores)))
    }

    fn best(
        &mut self,
        queries: &[Query],
        others: f32,
        boost: Option<f32>,
        depth: usize,
    ) -> Result<(Condition, Score), Error> {
        let mut options = Vec::new();
        let mut scores = Vec::new();
        for query in queries {
            let (condition, score) = self.query(query, boost, depth)?;
            scores.push(score.when(condition.clone()));
            options.push(condition);
        }
        Ok((Condition::at_least(1, options), Score::best(scores, others.clamp(0.0, 1.0))))
    }

    fn function_score(
        &mut self,
        scored: &FunctionScore,
        boost: Option<f32>,
        depth: usize,
    ) -> Result<(Condition, Score), Error> {
        let (inner_boost, last_boost) =
            if scored.is_boosted_whole { (1.0, self.outer_boost) } else { (self.outer_boost, 1.0) };
        if boost.is_none() && scored.min_score.is_none() {
            return self.under_boost(inner_boost, |this| this.query(&scored.query, None, depth));
        }
        let outer = self.needs_weights;
        self.needs_weights |= scored.min_score.is_some() || scored.reads_score();
        let is_replaced =
            scored.boost_mode == BoostMode::Replace && !scored.functions.is_empty() && !scored.reads_score();
        let (condition, mut score) = self
            .under_boost(inner_boost, |this| this.query(&scored.query, (!is_replaced).then_some(inner_boost), depth))?;
        self.needs_weights = outer;

        let mut clauses = Vec::new();
        for function in &scored.functions {
            let kind = function.function.field().map(|id| field(self.index, id).map(|field| field.kind)).transpose()?;
            let (filter, _) = self.under_boost(1.0, |this| this.query(&function.filter, None, depth))?;
            clauses.push(Clause { filter, function: function.function.clone(), kind, weight: function.weight });
        }
        if !clauses.is_empty() {
            let FunctionScore { score_mode, boost_mode, max_factor, .. } = *scored;
            score = score.with_functions(Functions { clauses, score_mode, boost_mode, max_factor, highest: 0.0 });
        }
        if last_boost != 1.0 {
            score = score.with_functions(Functions::boost(last_boost));
        }
        let minimum = scored.min_score.map(|min| Condition::Reaches(score.clone().into(), min));
        Ok((Condition::all([condition].into_iter().chain(minimum)), boost.map_or(Score::ZERO, |_| score)))
    }

    fn phrase_bound(&mut self, bound: &PhraseBound, boost: Option<f32>) -> Result<(Condition, Score), Error> {
        let Some(boost) = boost else {
            let each = bound.words.iter().map(|word| self.any_of(bound.field, vec![word]));
            return Ok((Condition::all(each.collect::<Result<Vec<_>, _>>()?), Score::ZERO));
        };
        let terms = bound.words.iter().map(|word| Ok(self.term(bound.field, word, 1.0)?.weighed(bound.weight)));
        let terms: Vec<Bm25> = terms.collect::<Result<_, Error>>()?;
        let condition = Condition::all(terms.iter().map(|term| Condition::In(term.list)));
        Ok((condition, Score::Phrase(PhraseScore { terms, has_slop: bound.has_slop, boost, whole: Since(None) })))
    }

    /// The lists of its words find the candidates, and bound their scores. Its own list decides.
    fn phrase(
        &mut self,
        phrase: &WeighedPhrase,
        boost: Option<f32>,
        depth: usize,
    ) -> Result<(Condition, Score), Error> {
        let &WeighedPhrase { field: id, ref stretches, slop, weight, .. } = phrase;
        if self.index.schema.nested_around(&field(self.index, id)?.path).is_some() {
            return Err(ErrorKind::IllegalArgument.because("a phrase in nested objects needs a nested query"));
        }
        let (words, others) =
            boost.and_then(|_| bounding_words(stretches, slop)).unwrap_or((Vec::new(), stretches.clone()));
        let terms = words.iter().map(|word| Ok(self.term(id, word, 1.0)?.weighed(weight)));
        let terms: Vec<Bm25> = terms.collect::<Result<_, Error>>()?;
        let (others, _) = self.query(&with_words(id, &others), None, depth)?;
        let has_words = Condition::all(terms.iter().map(|term| Condition::In(term.list)).chain([others]));

        let list = ListId(self.lists.len() as u32);
        let phrase = Arc::new(NumberedPhrase::new(self.index, phrase));
        self.lists.push(CompiledList {
            is_scored: boost.is_some(),
            is_measured: true,
            phrase: Some(PhraseList { phrase, has_words: has_words.clone() }),
            ..CompiledList::without_terms(Place::Split(Arc::new([])))
        });
        let whole = Since(Some(self.bm25(id, list, 1.0)?.weighed(weight)));
        let score =
            boost.map_or(Score::ZERO, |boost| Score::Phrase(PhraseScore { terms, has_slop: slop > 0, boost, whole }));
        // Under a `Not`, its list never drives.
        Ok((Condition::all([has_words, Condition::In(list).negated().negated()]), score))
    }

    fn weighed(
        &mut self,
        id: FieldId,
        words: &[String],
        given: Weight,
        boost: f32,
    ) -> Result<(Condition, Score), Error> {
        let terms = words.iter().map(|word| Ok(self.term(id, word, boost)?.weighed(given)));
        let terms: Vec<Bm25> = terms.collect::<Result<_, Error>>()?;
        Ok((Condition::in_any(terms.iter().map(|term| term.list)), Score::pooled(terms)))
    }

    /// Any of the queries, unscored. Terms of one field that share a group become one list, and so one pass.
    fn disjunction(&mut self, queries: &[Query], depth: usize) -> Result<Condition, Error> {
        let mut values: BTreeMap<FieldId, Vec<&String>> = BTreeMap::new();
        let mut options = Vec::new();
        let mut left = Vec::from_iter(queries.iter().rev());
        while let Some(query) = left.pop() {
            match query {
                Query::Term(id, value) => values.entry(*id).or_default().push(value),
                Query::Terms(id, more) => values.entry(*id).or_default().extend(&more[..]),
                Query::Weighed(id, more, _) => values.entry(*id).or_default().extend(more),
                Query::Boost(inner, _) if matches!(**inner, Query::Weighed(..)) => left.push(inner),
                Query::Bool(Bool { should, minimum_should_match: 1, must, filter, must_not })
                    if must.is_empty() && filter.is_empty() && must_not.is_empty() =>
                {
                    left.extend(should.iter().rev())
                }
                _ => options.push(self.query(query, None, depth)?.0),
            }
        }
        for (id, values) in values {
            options.push(self.any_of(id, values)?);
        }
        Ok(Condition::at_least(1, options))
    }

    fn scored_term(&mut self, id: FieldId, value: &str, boost: f32) -> Result<(Condition, Score), Error> {
        let mut term = self.term(id, value, boost)?;
        if self.needs_weights {
            self.unknown.words.push((id, value.into()));
            if let Some(weight) = self.weights.next() {
                term = term.weighed(weight);
            }
        }
        Ok((Condition::In(term.list), Score::Term(term)))
    }

    /// A new list of one term, whose frequencies are wanted.
    fn term(&mut self, id: FieldId, value: &str, boost: f32) -> Result<Bm25, Error> {
        let term = Term::new(id, value.as_bytes());
        let list = self.lists_of([(Place::of(self.index, &term), term)])[0];
        let term = self.bm25(id, list, boost)?;
        self.lists[list.0 as usize].is_scored = term.is_text;
        Ok(term)
    }

    fn bm25(&self, id: FieldId, list: ListId, boost: f32) -> Result<Bm25, Error> {
        let is_text = field(self.index, id)?.kind == FieldKind::Text;
        Ok(Bm25 {
            list,
            field: id,
            is_text,
            weight: boost,
            mean_length: None,
            similarity: epochal_compat::Since(similarity(self.index, id)),
        })
    }

    fn any_of(&mut self, id: FieldId, mut values: Vec<&String>) -> Result<Condition, Error> {
        let index = self.index;
        let field = field(self.index, id)?;
        if values.is_empty() {
            return Ok(Condition::FALSE);
        } else if field.vector().is_some() {
            return Ok(self.cells(id, values));
        }
        let terms = values.iter().filter(|_| field.indexed).map(|value| Term::new(id, value.as_bytes()));
        let lists = self.lists_of(terms.map(|term| (Place::of(index, &term), term)));
        if !field.doc_values || field.kind != FieldKind::Keyword {
            return Ok(Condition::in_any(lists));
        }
        let prefix = Term::new(id, b"").as_bytes().len();
        for list in &lists {
            let list = &mut self.lists[list.0 as usize];
            let keywords = list.terms.iter().map(|term| String::from_utf8_lossy(&term.as_bytes()[prefix..]).into());
            list.keywords = Some((id, keywords.collect()));
        }
        values.sort_unstable();
        Ok(Condition::column(id.column(), Predicate::Keywords(values.into_iter().cloned().collect()), lists))
    }

    /// Each group's share of some cells is one list, in which they keep their order. They are too many to be estimated one by one.
    fn cells(&mut self, id: FieldId, names: Vec<&String>) -> Condition {
        let mut seen = foldhash::HashSet::default();
        let terms = names.into_iter().filter(|&name| seen.insert(name)).map(|name| Term::new(id, name.as_bytes()));
        let mut terms = Vec::from_iter(terms.map(|term| (Place::of(self.index, &term), term)));
        terms.sort_by_key(|(place, _)| place.whole());
        // A search by nearness is for postings, of which a document may have several.
        let are_disjoint = !self.index.schema.is_nested(id) || self.driven_by == Some(id);
        let first = ListId(self.lists.len() as u32);
        self.lists.extend(terms.chunk_by(|a, b| a.0 == b.0).map(|together| CompiledList {
            field: Some(id),
            terms: together.iter().map(|(_, term)| term.clone()).collect(),
            piece_of: are_disjoint.then_some(first),
            estimate: Some(together.len() as u64 * u64::from(epochal_vectors::MIN_CELL_SIZE)),
            ..CompiledList::without_terms(together[0].0.clone())
        }));
        Condition::in_any((first.0..self.lists.len() as u32).map(ListId))
    }

    fn term_range(&mut self, id: FieldId, from: &Bound<String>, to: &Bound<String>) -> Result<Condition, Error> {
        let index = self.index;
        if field(index, id)?.doc_values {
            return Ok(Condition::column(id.column(), Predicate::KeywordRange(from.clone(), to.clone()), Vec::new()));
        }
        self.unknown.ranges.push(TermRange::new(id, from, to));
        let words = self.expansions.next().unwrap_or_default();
        self.any_of(id, words.iter().collect())
    }

    /// Each group's share of its terms is one list.
    fn surveyed(&mut self, Surveyed { query, postings }: &Surveyed) -> Result<Condition, Error> {
        let range =
            TermRange::of(query).ok_or_else(|| ErrorKind::IllegalArgument.because("that has no terms to survey"))?;
        let pattern = Arc::new(range.or_former().expansion(0, 0));
        let first = self.lists.len() as u32;
        self.lists.extend(postings.iter().filter(|(_, postings)| *postings > 0).map(|&(group, postings)| {
            CompiledList {
                estimate: Some(postings),
                is_measured: true,
                pattern: Some(pattern.clone()),
                ..CompiledList::without_terms(Place::Whole(group))
            }
        }));
        let lists = Vec::from_iter((first..self.lists.len() as u32).map(ListId));
        Ok(match query {
            Query::TermRange(id, from, to) if field(self.index, *id)?.doc_values && !lists.is_empty() => {
                Condition::column(id.column(), Predicate::KeywordRange(from.clone(), to.clone()), lists)
            }
            _ => Condition::in_any(lists),
        })
    }

    /// Any of some terms of which no document has two.
    fn disjoint_lists(&mut self, terms: impl IntoIterator<Item = (Place, Term)>) -> Condition {
        let pieces = self.lists_of(terms);
        pieces.iter().for_each(|piece| self.lists[piece.0 as usize].piece_of = pieces.first().copied());
        Condition::in_any(pieces)
    }

    /// Makes a list for each group that has some of the terms, since that saves steps. But long terms stay alone,
    /// which lets them be estimated, marked and split one by one.
    fn lists_of(&mut self, terms: impl IntoIterator<Item = (Place, Term)>) -> Vec<ListId> {
        let judge = |(place, term): (Place, Term)| {
            let estimates = place.groups().into_iter().map(|at| self.estimates.get(self.index.id, at, &term));
            let estimate: Option<u64> = estimates.sum();
            let is_alone = place.whole().is_none() || estimate > Some(self.shortest_alone);
            (place, is_alone, term, estimate)
        };
        let mut terms: Vec<_> = terms.into_iter().map(judge).collect();
        terms.sort_unstable_by(|a, b| (a.0.whole(), &a.2).cmp(&(b.0.whole(), &b.2)));
        terms.dedup_by(|a, b| (&a.0, &a.2) == (&b.0, &b.2));
        terms.sort_by_key(|(place, is_alone, ..)| (place.whole(), *is_alone));
        let first = self.lists.len() as u32;
        self.lists.extend(terms.chunk_by(|a, (place, is_alone, ..)| a.0 == *place && !is_alone).map(|together| {
            let mut fields = together.iter().map(|(_, _, term, _)| Term::field_of(term.as_bytes()));
            let field = fields.next().flatten().filter(|&first| fields.all(|field| field == Some(first)));
            CompiledList {
                field,
                terms: together.iter().map(|(_, _, term, _)| term.clone()).collect(),
                mark: if let [(_, _, term, _)] = together {
                    self.index.split(term).and_then(|it| it.mark())
                } else {
                    None
                },
                estimate: together.iter().map(|&(.., estimate)| estimate).sum(),
                signed_text: field.and_then(|field| self.index.schema.signature_sources().nth(field.0.into())?),
                ..CompiledList::without_terms(together[0].0.clone())
            }
        }));
        (first..self.lists.len() as u32).map(ListId).collect()
    }
}

pub fn field(index: &Index, id: FieldId) -> Result<&Field, Error> {
    let missing = || ErrorKind::IllegalArgument.because(format!("index [{}] has no field number {}", index.name, id.0));
    index.schema.fields.get(usize::from(id.0)).ok_or_else(missing)
}

/// Of a field that exists.
pub fn similarity(index: &Index, id: FieldId) -> epochal_model::Similarity {
    index.schema.similarity(index.schema.field(id))
}

fn check(index: &Index, search: &Search) -> Result<(), Error> {
    if search.sort.is_empty() || search.after.as_ref().is_some_and(|after| after.len() != search.sort.len()) {
        return Err(ErrorKind::IllegalArgument.because("a search needs a sort key, and search_after a value for each"));
    }
    let mut trees = search.aggregations.iter().filter_map(|aggregation| aggregation.branch());
    if trees.any(|(levels, branch)| Tree::new(&index.schema, levels, branch).is_none()) {
        return Err(ErrorKind::IllegalArgument.because("a tree of aggregations has a filter that rows cannot decide"));
    }
    let sorted = search.sort.iter().filter_map(|key| match &key.by {
        SortBy::Field(id, _) => Some(*id),
        SortBy::Objects(sort) => Some(sort.field),
        SortBy::Distance(sort) => Some(sort.field),
        _ => None,
    });
    for id in sorted.chain(search.aggregations.iter().filter_map(|aggregation| aggregation.field())) {
        let field = field(index, id)?;
        // Only the search for neighbours can name the column of cells.
        if !field.doc_values && field.vector().is_none() {
            let reason = format!("[{}] has no doc_values, so it cannot be sorted or aggregated on", field.name);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
    }
    Ok(())
}
