//! Rewrites the queries of nested objects, wherever in a search they are.

use super::positions::Wording;
use super::rewrite::Setting;
use super::{Groups, Searcher, two_phase};
use crate::nested::prepare;
use epochal_model::{Aggregation, Bool, Error, FieldId, Found, Nested, NestedLevel, Query, Search, SortBy, Weight};
use futures::future::try_join_all;
use std::sync::Arc;

/// Whether it sorts or aggregates by some of the objects.
pub fn has_levels(search: &Search) -> bool {
    search.sort.iter().any(|key| matches!(key.by, SortBy::Objects(_)))
        || search.aggregations.iter().any(|aggregation| matches!(aggregation, Aggregation::Objects(..)))
}

impl<G: Groups> Searcher<'_, G> {
    pub(super) fn is_nested(&self, field: FieldId) -> bool {
        let schema = &self.index.schema;
        schema.fields.get(usize::from(field.0)).is_some_and(|field| schema.nested_around(&field.path).is_some())
    }

    pub(super) async fn rewrite_nested(&self, nested: &Nested, is_scored: bool) -> Result<Query, Error> {
        let score_mode = nested.score_mode.filter(|_| is_scored);
        let query = self.rewrite_for_objects(&nested.query, score_mode.is_some()).await?;
        Ok(Query::Nested(Arc::new(Nested { path: nested.path, query, score_mode })))
    }

    /// What would take a [`check`](super::check) of documents, if it is of nested objects. Their records have all their words.
    pub(super) async fn leave_to_records(&self, query: &Query) -> Result<Option<Query>, Error> {
        // Its words are too many to drive by, and no exclusion ever drives.
        if matches!(query, Query::TermRange(field, ..) if self.is_nested(*field)) {
            let not = |query| Query::Bool(Bool { must_not: vec![query], ..Bool::default() });
            return Ok(Some(Query::Constant(not(not(query.clone())).into())));
        }
        let Some(wording) = Wording::of(query).filter(|it| self.is_nested(it.field)) else { return Ok(None) };
        let weight = self.weigh_phrase(wording.field, &wording.stretches).await?;
        Ok(Some(weight.map_or(Query::None, |weight| Query::WeighedPhrase(wording.weighed(weight).into()))))
    }

    /// As [`Searcher::weigh_each`] does, but by how many objects have each word.
    pub(super) async fn weigh_in_objects(&self, field: FieldId, words: Vec<&String>) -> Result<Vec<Weight>, Error> {
        let statistics = try_join_all(words.iter().map(|word| self.statistics_of(field, word))).await?;
        let held = words.iter().zip(statistics).filter(|(_, (holders, _))| *holders > 0);
        Ok(held.map(|(word, (holders, totals))| self.weight(field, word, holders, totals)).collect())
    }

    /// First rewrites the filters by which a search's sort keys and aggregations choose their objects.
    pub(super) async fn search_with_levels(&self, search: &Search) -> Result<Found, Error> {
        let mut search = search.clone();
        let mut levels: Vec<&mut NestedLevel> = Vec::new();
        for key in &mut search.sort {
            if let SortBy::Objects(sort) = &mut key.by {
                levels.extend(&mut Arc::make_mut(sort).levels);
            }
        }
        for aggregation in &mut search.aggregations {
            if let Aggregation::Objects(own, _) = aggregation {
                levels.extend(own);
            }
        }
        for level in levels {
            level.filter = self.rewrite_for_objects(&level.filter, false).await?;
        }
        two_phase::search(self, &search).await
    }

    pub(super) async fn rewrite_for_objects(&self, query: &Query, is_scored: bool) -> Result<Query, Error> {
        self.rewrite(&prepare(&self.index.schema, query.clone(), is_scored), Setting::OF_OBJECTS).await
    }
}
