//! Readies a query of nested objects for rewriting, after which an object's record is enough to decide it.

use epochal_model::{Bool, FieldId, Query, Schema};

/// Sorts the lists of values, and asks for a weight for each term that is scored. Rewriting then finds those.
pub fn prepare(schema: &Schema, query: Query, is_scored: bool) -> Query {
    let each = |queries: Vec<Query>, is_scored| queries.into_iter().map(|it| prepare(schema, it, is_scored)).collect();
    let is_indexed = |field: FieldId| schema.fields.get(usize::from(field.0)).is_some_and(|it| it.indexed);
    match query {
        Query::Term(field, word) if is_scored && is_indexed(field) => Query::Synonyms(field, vec![word]),
        Query::Term(field, word) => Query::Terms(field, [word].into()),
        Query::Terms(field, words) => Query::Terms(field, sorted(words.to_vec()).into()),
        Query::Numbers(field, numbers) => Query::Numbers(field, sorted(numbers)),
        Query::Constant(inner) => Query::Constant(prepare(schema, *inner, false).into()),
        Query::Boost(inner, factor) => Query::Boost(prepare(schema, *inner, is_scored).into(), factor),
        Query::Delegated(both) => prepare(schema, both.run, is_scored),
        Query::Best(options, others) => Query::Best(each(options, is_scored), others),
        Query::Bool(Bool { must, filter, should, must_not, minimum_should_match }) => Query::Bool(Bool {
            must: each(must, is_scored),
            filter: each(filter, false),
            should: each(should, is_scored),
            must_not: each(must_not, false),
            minimum_should_match,
        }),
        Query::FunctionScore(mut scored) => {
            scored.query = prepare(schema, scored.query, is_scored);
            for function in &mut scored.functions {
                function.filter = prepare(schema, std::mem::replace(&mut function.filter, Query::All), false);
            }
            Query::FunctionScore(scored)
        }
        ready => ready,
    }
}

fn sorted<T: Ord>(mut values: Vec<T>) -> Vec<T> {
    values.sort_unstable();
    values
}
