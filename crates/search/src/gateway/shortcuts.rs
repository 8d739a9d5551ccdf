//! What a search must be like for the planner to take a shortcut.
//!
//! The lengths that a gateway recalls may be anything, so they only choose among plans that are all right. The conditions here
//! look at no length. Each names all that it lets in, so that a new feature takes no shortcut until it has been listed.

use super::compile::Compiled;
use crate::condition::{Condition, ListId};
use crate::order;
use crate::score::Score;
use epochal_model::{Error, ErrorKind, Function, Search};

/// What a shortcut has come to. One that lacks memory declines, so that it refuses nothing which the plain plan answers.
pub(super) fn if_it_fits<T>(outcome: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    outcome.or_else(|error| if error.kind == ErrorKind::OverBudget { Ok(None) } else { Err(error) })
}

impl Compiled {
    /// Whether a pass may take a document to lack a word that it has, as long as another pass knows all of its words. The wrong
    /// pass must then make no false match, and no hit that could be kept in place of the true one.
    pub(super) fn may_overlook_words(&self, search: &Search) -> bool {
        // Aggregations are let in because a plan that has any gives each match to just one pass.
        let Search { query: _, sort, after, from: _, size: _, count_up_to: _, aggregations: _ } = search;
        // A score that is too low could slip in behind `search_after`.
        let keeps_the_best = !self.is_scored || order::is_led_by_score(sort) && after.is_none();
        keeps_the_best && has_monotonic_scores(&self.condition) && is_monotonic(&self.score)
    }

    /// Whether it makes no difference which words of a union a match has. A pass can then count a document by one of them,
    /// and take it to lack the others. That holds if nothing but the union names them.
    pub(super) fn are_interchangeable(&self, words: &[ListId]) -> bool {
        let mut named = Vec::new();
        self.condition.probed_lists(&mut named);
        self.score.probed_lists(&mut named);
        self.lists.iter().flat_map(|list| &list.phrase).for_each(|phrase| phrase.has_words.probed_lists(&mut named));
        named.iter().filter(|list| words.contains(list)).count() == words.len()
    }
}

/// Whether it never falls when the score of one of its terms rises.
fn is_monotonic(score: &Score) -> bool {
    match score {
        Score::Constant(_) | Score::Term(_) | Score::Pooled(_) | Score::Listed(..) => true,
        Score::Phrase(_) | Score::Nested { .. } => true,
        Score::Sum(parts) | Score::Best(parts, _) => parts.iter().all(is_monotonic),
        Score::When(condition, inner) => has_monotonic_scores(condition) && is_monotonic(inner),
        Score::Combined(inner, functions) => {
            let mut clauses = functions.clauses.iter();
            is_monotonic(inner) && clauses.all(|it| has_monotonic_scores(&it.filter) && ignores_score(&it.function))
        }
    }
}

fn has_monotonic_scores(condition: &Condition) -> bool {
    match condition {
        Condition::In(_) | Condition::Column { .. } | Condition::Among(_) | Condition::Nested(_) => true,
        Condition::Script(it) => !it.script.reads_score,
        Condition::Reaches(score, _) => is_monotonic(score),
        Condition::Not(inner) => has_monotonic_scores(inner),
        Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().all(has_monotonic_scores),
    }
}

fn ignores_score(function: &Function) -> bool {
    match function {
        Function::Constant(_) | Function::Random(..) | Function::Value(..) | Function::Decay(..) => true,
        Function::Feature(..) | Function::ValueOfObject(..) | Function::DecayOfObject(..) => true,
        Function::Similarity(_) | Function::Listed(..) => true,
        Function::Script(it) => !it.script.reads_score,
    }
}
