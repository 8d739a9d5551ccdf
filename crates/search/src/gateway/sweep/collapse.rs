//! Makes one list of all the words that a query treats alike, such as a typo's spellings, and parts its words from its filters.

use crate::condition::{Condition, ListId};
use crate::gateway::compile::Compiled;
use crate::gateway::rewrite::is_text;
use crate::place::Place;
use crate::score::{Bm25, Score};
use crate::sweep::Formula;
use epochal_model::{Index, Term};
use foldhash::HashMap;
use smallvec::SmallVec;

/// A query as a sweep takes it.
pub struct Collapsed {
    /// The lists that are left, ascending. Each is a filter's, or else stands for words.
    pub lists: Vec<(ListId, bool)>,
    pub formula: Formula,
    pub filters: Condition,
    pub score: Score,
    pub words: Vec<CollapsedWord>,
}

pub struct CollapsedWord {
    pub term: Term,
    pub place: Place,
    /// See [`Word::uses`](crate::sweep::Word::uses).
    pub uses: SmallVec<[(u8, f32); 1]>,
}

/// By list, whether a sweep would take it for words. `None` if it cannot take the query.
pub fn lists_of_words(index: &Index, query: &Compiled) -> Option<Vec<bool>> {
    query.lists.iter().all(|list| list.phrase.is_none() && list.pattern.is_none()).then_some(())?;
    let is_of_text = |id: &ListId| query.list(*id).field.is_some_and(|field| is_text(index, field));
    let (mut are_words, mut are_scored) = (vec![false; query.lists.len()], vec![false; query.lists.len()]);
    query.score.for_each_term(&mut |term| {
        (are_words[term.list.0 as usize], are_scored[term.list.0 as usize]) = (term.is_text, true);
    });
    let named = |clause: &Condition| {
        let mut lists = Vec::new();
        clause.probed_lists(&mut lists);
        lists
    };
    let (positive, others): (Vec<_>, Vec<_>) =
        query.condition.clauses().iter().partition(|clause| clause.only_asks_for_lists());
    for lists in positive.into_iter().map(named) {
        if lists.iter().any(is_of_text) || lists.iter().filter(|id| are_scored[id.0 as usize]).count() > 1 {
            lists.iter().all(|&id| query.list(id).field.is_some()).then_some(())?;
            lists.iter().for_each(|id| are_words[id.0 as usize] = true);
        }
    }
    others.into_iter().flat_map(named).all(|id| !are_words[id.0 as usize]).then_some(are_words)
}

/// The query's score must have its weights. `None` if the lists are too many, or a document could match without a word.
pub fn collapse(query: &Compiled, are_words: &[bool]) -> Option<Collapsed> {
    let mut places = Places { of_lists: vec![SmallVec::new(); query.lists.len()], next: 0 };
    places.of_condition(&query.condition, None);
    places.of_score(&query.score, None);
    let mut terms: Vec<Option<&Bm25>> = vec![None; query.lists.len()];
    query.score.for_each_term(&mut |term| terms[term.list.0 as usize] = Some(term));

    // The first of the lists that are alike stands for them all.
    let (mut firsts, mut lists, mut words) =
        (HashMap::default(), Vec::new(), HashMap::<&Term, CollapsedWord>::default());
    let (mut is_dropped, mut weights) = (vec![false; query.lists.len()], Vec::<f32>::new());
    for (number, list) in query.lists.iter().enumerate().filter(|&(number, _)| !places.of_lists[number].is_empty()) {
        let alike = (&places.of_lists[number], list.field, terms[number].map(|it| it.mean_length.map(f32::to_bits)));
        let place = if are_words[number] { *firsts.entry(alike).or_insert(lists.len()) } else { lists.len() };
        is_dropped[number] = place < lists.len();
        if !is_dropped[number] {
            (lists.len() < Formula::MAX_LISTS).then_some(())?;
            lists.push((ListId(number as u32), are_words[number]));
            weights.push(0.0);
        }
        let weight = terms[number].map_or(0.0, |term| term.weight);
        weights[place] = if is_dropped[number] { (weights[place] + weight).next_up() } else { weight };
        for term in list.terms.iter().filter(|_| are_words[number]) {
            let word = || CollapsedWord { term: term.clone(), place: list.place.clone(), uses: SmallVec::new() };
            words.entry(term).or_insert_with(word).uses.push((place as u8, weight));
        }
    }
    weights.iter().all(|weight| weight.is_finite()).then_some(())?;

    let known = |list: ListId| is_dropped[list.0 as usize].then_some(false);
    let place_of = |id: ListId| lists.binary_search_by_key(&id, |it| it.0).expect("it has not been dropped");
    let (condition, mut score) = (query.condition.given(&known), query.score.given(&known));
    set_weights(&mut score, &|list| weights[place_of(list)]);
    let is_of_words = |clause: &&Condition| {
        let mut named = Vec::new();
        clause.probed_lists(&mut named);
        named.iter().any(|id| are_words[id.0 as usize])
    };
    let (of_words, filters): (Vec<_>, Vec<_>) = condition.clauses().iter().partition(is_of_words);
    let formula = formula(of_words.len(), of_words.into_iter(), &place_of);
    let filters = Condition::all(filters.into_iter().cloned());
    (!formula.holds(0)).then(|| Collapsed { formula, filters, score, words: words.into_values().collect(), lists })
}

fn formula<'c>(
    needed: usize,
    clauses: impl Iterator<Item = &'c Condition>,
    place_of: &impl Fn(ListId) -> usize,
) -> Formula {
    let mut all = Formula { needed: needed as u32, lists: 0, inner: Vec::new() };
    for clause in clauses {
        match clause {
            Condition::In(list) if all.lists >> place_of(*list) & 1 == 0 => all.lists |= 1 << place_of(*list),
            Condition::In(_) => all.inner.push(formula(1, [clause].into_iter(), place_of)),
            Condition::All(inner) => all.inner.push(formula(inner.len(), inner.iter(), place_of)),
            Condition::AtLeast(needed, inner) => all.inner.push(formula(*needed, inner.iter(), place_of)),
            _ => unreachable!("a clause of words is positive"),
        }
    }
    all
}

/// Only a term that is scored by itself can stand for others.
fn set_weights(score: &mut Score, weight: &impl Fn(ListId) -> f32) {
    match score {
        Score::Term(term) => term.weight = weight(term.list),
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter_mut().for_each(|part| set_weights(part, weight)),
        Score::When(_, inner) | Score::Combined(inner, _) => set_weights(inner, weight),
        Score::Constant(_) | Score::Pooled(_) | Score::Listed(..) | Score::Phrase(_) | Score::Nested { .. } => {}
    }
}

/// Numbers each place where a query names a list. The options of a union share a number, and so do the terms of a plain sum.
/// Lists that have all the same numbers are alike.
struct Places {
    of_lists: Vec<SmallVec<[u32; 4]>>,
    next: u32,
}

impl Places {
    fn fresh(&mut self) -> u32 {
        self.next += 1;
        self.next
    }

    fn add(&mut self, list: ListId, shared: Option<u32>) {
        let number = shared.unwrap_or_else(|| self.fresh());
        self.of_lists[list.0 as usize].push(number);
    }

    fn add_each(&mut self, name: impl FnOnce(&mut Vec<ListId>)) {
        let mut lists = Vec::new();
        name(&mut lists);
        lists.into_iter().for_each(|list| self.add(list, None));
    }

    fn of_condition(&mut self, condition: &Condition, shared: Option<u32>) {
        match condition {
            Condition::In(list) => self.add(*list, shared),
            Condition::AtLeast(1, options) => {
                let shared = Some(self.fresh());
                options.iter().for_each(|option| self.of_condition(option, shared));
            }
            Condition::All(clauses) | Condition::AtLeast(_, clauses) => {
                clauses.iter().for_each(|clause| self.of_condition(clause, None))
            }
            other => self.add_each(|lists| other.probed_lists(lists)),
        }
    }

    fn of_score(&mut self, score: &Score, shared: Option<u32>) {
        match score {
            Score::Term(term) => self.add(term.list, shared),
            Score::Sum(parts) | Score::Best(parts, _) => {
                let is_plain_sum =
                    matches!(score, Score::Sum(_)) && parts.iter().all(|it| matches!(it, Score::Term(_)));
                let shared = is_plain_sum.then(|| self.fresh());
                parts.iter().for_each(|part| self.of_score(part, shared));
            }
            Score::When(condition, inner) => {
                self.of_condition(condition, None);
                self.of_score(inner, None);
            }
            Score::Combined(inner, functions) => {
                self.add_each(|lists| functions.clauses.iter().for_each(|clause| clause.filter.probed_lists(lists)));
                self.of_score(inner, None);
            }
            other => self.add_each(|lists| other.probed_lists(lists)),
        }
    }
}
