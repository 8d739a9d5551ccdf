//! The filters that a row decides by itself, with no list and no dictionary.

use crate::condition::{Condition, Predicate};
use epochal_model::{Bool, FieldId, FieldKind, Nested, Query, Schema};
use std::sync::Arc;

/// Whether a query of documents, or of nested objects, can be one of a [`Fork::Filters`](epochal_model::Fork::Filters).
pub fn is_decided_by_rows(schema: &Schema, query: &Query, is_of_objects: bool) -> bool {
    if is_of_objects { of_objects(query).is_some() } else { of_documents(schema, query).is_some() }
}

pub fn of_documents(schema: &Schema, query: &Query) -> Option<Condition> {
    let field = |id: &FieldId| schema.fields.get(usize::from(id.0));
    let column = |id: &FieldId, predicate| field(id).map(|_| Condition::column(id.column(), predicate, Vec::new()));
    let has_keywords = |id| field(id).is_some_and(|field| field.kind == FieldKind::Keyword && field.doc_values);
    let any_of = |id, words: &[String]| match field(id)? {
        field if field.kind == FieldKind::Boolean && field.indexed => {
            let numbers = (0..).zip(["false", "true"]).filter(|(_, name)| words.iter().any(|word| word == name));
            column(id, Predicate::Numbers(numbers.map(|(number, _)| number).collect()))
        }
        _ => column(id, Predicate::Keywords(sorted(words))).filter(|_| has_keywords(id)),
    };
    let each = |queries: &[Query]| queries.iter().map(|it| of_documents(schema, it)).collect::<Option<Vec<_>>>();
    match query {
        Query::All => Some(Condition::TRUE),
        Query::None => Some(Condition::FALSE),
        Query::Term(id, word) => any_of(id, std::slice::from_ref(word)),
        Query::Terms(id, words) => any_of(id, words),
        Query::TermRange(id, from, to) if has_keywords(id) => {
            column(id, Predicate::KeywordRange(from.clone(), to.clone()))
        }
        Query::Numbers(id, numbers) => column(id, Predicate::Numbers(sorted(numbers))),
        Query::NumberRange(id, low, high) => column(id, Predicate::NumberRange(*low, *high)),
        Query::Within(id, area) => column(id, Predicate::Within(area.clone())),
        Query::Exists(id) => column(id, Predicate::Exists),
        Query::Constant(inner) | Query::Boost(inner, _) => of_documents(schema, inner),
        Query::Nested(nested) => Some(Condition::Nested(unscored(nested)?)),
        Query::Bool(Bool { must, filter, should, must_not, minimum_should_match }) => {
            let optional = Condition::at_least(*minimum_should_match, each(should)?);
            let excluded = Condition::at_least(1, each(must_not)?).negated();
            Some(Condition::all(each(must)?.into_iter().chain(each(filter)?).chain([optional, excluded])))
        }
        _ => None,
    }
}

/// The same query, as an object's record is tested by it.
pub fn of_objects(query: &Query) -> Option<Query> {
    let each = |queries: &[Query]| queries.iter().map(of_objects).collect::<Option<Vec<_>>>();
    Some(match query {
        Query::All | Query::None | Query::Exists(_) => query.clone(),
        Query::TermRange(..) | Query::NumberRange(..) | Query::Within(..) => query.clone(),
        Query::Term(id, word) => Query::Terms(*id, [word.clone()].into()),
        Query::Terms(id, words) => Query::Terms(*id, sorted(words).into()),
        Query::Numbers(id, numbers) => Query::Numbers(*id, sorted(numbers)),
        Query::Constant(inner) | Query::Boost(inner, _) => of_objects(inner)?,
        Query::Nested(nested) => Query::Nested(unscored(nested)?),
        Query::Bool(clauses) => Query::Bool(Bool {
            must: each(&clauses.must)?,
            filter: each(&clauses.filter)?,
            should: each(&clauses.should)?,
            must_not: each(&clauses.must_not)?,
            minimum_should_match: clauses.minimum_should_match,
        }),
        _ => return None,
    })
}

fn unscored(nested: &Nested) -> Option<Arc<Nested>> {
    Some(Arc::new(Nested { path: nested.path, query: of_objects(&nested.query)?, score_mode: None }))
}

fn sorted<T: Clone + Ord>(values: &[T]) -> Vec<T> {
    let mut values = values.to_vec();
    values.sort_unstable();
    values
}
