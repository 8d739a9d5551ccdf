//! What can be told of a nested query without looking at any object.

use crate::phrase::with_words;
use crate::score::{blend, times};
use epochal_model::{Bool, Nested, Query, Reduction};

/// A query of whole documents, whose postings and columns mix the values of all their objects.
pub struct Flattened {
    /// It matches every document in which one object matches.
    pub query: Query,
    /// Whether it matches no others, so that no record need be read.
    pub is_exact: bool,
}

pub fn flatten(query: &Query) -> Flattened {
    let exactly = |query| Flattened { query, is_exact: true };
    match query {
        Query::None
        | Query::Terms(..)
        | Query::TermRange(..)
        | Query::Numbers(..)
        | Query::NumberRange(..)
        | Query::Within(..)
        | Query::Fuzzy(_)
        | Query::Exists(_) => exactly(query.clone()),
        Query::Weighed(field, words, _) => exactly(Query::Terms(*field, words.clone().into())),
        Query::WeighedPhrase(phrase) => {
            Flattened { query: with_words(phrase.field, &phrase.stretches), is_exact: false }
        }
        Query::Constant(inner) | Query::Boost(inner, _) => flatten(inner),
        Query::FunctionScore(scored) => flatten(&scored.query),
        Query::Nested(nested) => flatten(&nested.query),
        Query::Best(options, _) => combine([].iter(), options, 1, true),
        // One object may have what another must not, so exclusions say nothing of the document.
        Query::Bool(Bool { must, filter, should, must_not, minimum_should_match }) => {
            combine(must.iter().chain(filter), should, *minimum_should_match, must_not.is_empty())
        }
        _ => Flattened { query: Query::All, is_exact: false },
    }
}

fn combine<'a>(
    required: impl Iterator<Item = &'a Query>,
    optional: &[Query],
    needed: usize,
    mut is_exact: bool,
) -> Flattened {
    let mut part = |query: &Query| {
        let flattened = flatten(query);
        is_exact &= flattened.is_exact;
        flattened.query
    };
    let filter: Vec<Query> = required.map(&mut part).collect();
    let should: Vec<Query> = optional.iter().filter(|_| needed > 0).map(&mut part).collect();
    // Two clauses may be met by two objects, and none by a document without any.
    is_exact &= filter.len() + needed == 1;
    Flattened { query: Query::Bool(Bool { filter, should, minimum_should_match: needed, ..Bool::default() }), is_exact }
}

/// The score of every match, if they all have the same.
pub fn uniform_score(nested: &Nested) -> Option<f64> {
    fn of(query: &Query) -> Option<f64> {
        match query {
            Query::Weighed(..) | Query::WeighedPhrase(_) | Query::Best(..) | Query::FunctionScore(_) => None,
            Query::Boost(inner, factor) => Some(times(of(inner)?, f64::from(*factor))),
            Query::Bool(clauses) if clauses.should.is_empty() => clauses.must.iter().map(of).sum(),
            Query::Bool(_) => None,
            Query::Nested(nested) => uniform_score(nested),
            _ => Some(1.0),
        }
    }
    match nested.score_mode {
        None => Some(0.0),
        Some(Reduction::Sum) => of(&nested.query).filter(|&score| score == 0.0),
        Some(_) => of(&nested.query),
    }
}

/// No match scores more.
pub fn highest_score(nested: &Nested) -> f64 {
    fn of(query: &Query) -> f64 {
        match query {
            Query::Weighed(_, _, weight) => weight.rarity.into(),
            Query::WeighedPhrase(phrase) => phrase.weight.rarity.into(),
            Query::Boost(inner, factor) => times(of(inner), f64::from(*factor)),
            Query::Best(options, others) => {
                // One walk for both, since two would double the work at each level.
                let (max, sum) = options.iter().map(of).fold((0.0, 0.0), |(max, sum), it| (it.max(max), sum + it));
                blend(max, sum, *others)
            }
            Query::Bool(clauses) => clauses.must.iter().chain(&clauses.should).map(of).sum(),
            Query::FunctionScore(_) => times(1.0, f64::INFINITY),
            Query::Nested(nested) => highest_score(nested),
            _ => 1.0,
        }
    }
    match nested.score_mode {
        None => 0.0,
        Some(Reduction::Sum) => times(of(&nested.query), f64::INFINITY),
        Some(_) => of(&nested.query),
    }
}
