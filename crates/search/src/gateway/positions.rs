//! Chooses how a phrase is found: by positions in the versions that have them, and by a [`Check`] in the others.

use super::check::{Check, stretches_of};
use super::compile::field;
use super::rewrite::Setting;
use super::{Groups, Searcher};
use crate::place::Place;
use crate::step::{Reply, Request, unexpected};
use epochal_compat::Since;
use epochal_model::{Error, FieldId, Query, Stretch, Term, WeighedPhrase, Weight};
use futures::future::{try_join, try_join_all};
use std::collections::BTreeSet;

/// What all kinds of phrase whose words are finished come to, before they are weighed.
pub(super) struct Wording {
    pub field: FieldId,
    pub stretches: Vec<Stretch>,
    slop: u32,
    origins: Vec<u32>,
    lone_prefixes: Option<(FieldId, Vec<String>)>,
}

impl Wording {
    /// `None` if the query is no such phrase.
    pub fn of(query: &Query) -> Option<Wording> {
        let (field, stretches, slop, origins) = match query {
            Query::Phrase(field, stretches) => (*field, stretches.clone(), 0, Vec::new()),
            Query::LoosePhrase(loose) => (loose.field, stretches_of(loose), loose.slop, Vec::new()),
            Query::Completed(it) => (it.field, vec![it.stretch.clone()], 0, it.origins.clone()),
            _ => return None,
        };
        let lone_prefixes = if let Query::Completed(it) = query { it.lone_prefixes.clone() } else { None };
        Some(Wording { field, stretches, slop, origins, lone_prefixes })
    }

    pub fn weighed(self, weight: Weight) -> WeighedPhrase {
        let Wording { field, stretches, slop, origins, lone_prefixes } = self;
        let (origins, lone_prefixes) = (Since(origins), Since(lone_prefixes));
        WeighedPhrase { field, stretches, slop, shares_positions: Since(slop > 0), weight, origins, lone_prefixes }
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// Takes a phrase whose words are all finished.
    pub(super) async fn rewrite_phrase(&self, query: &Query, setting: Setting<'_>) -> Result<Query, Error> {
        let wording = Wording::of(query).expect("no other query is a phrase");
        let (id, stretches) = (wording.field, &wording.stretches);
        let lacks_positions = field(self.index, id)?.is_of_any_prefixes();
        if self.is_nested(id) || lacks_positions {
            return self.check_or_defer(query, setting).await;
        }
        let ((some, all), weight) =
            try_join(self.have_positions(id, stretches), self.weigh_phrase(id, stretches)).await?;
        let Some(weight) = weight else { return Ok(Query::None) };
        if !some {
            return self.check_or_defer(query, setting).await;
        }
        let by_positions = Query::WeighedPhrase(wording.weighed(weight).into());
        if all {
            return Ok(by_positions);
        }
        // If the others are few, to read them all at once spares the search its two phases.
        let few = self.groups.limits().first_reads.saturating_sub(1) as usize;
        let by_reading = match Check::new(self, query).await?.of_all_candidates(self, setting.context, few).await? {
            Some(versions) => versions,
            None => self.check_or_defer(query, setting).await?,
        };
        // No version is in both. If the query is rewritten again, one that is found twice still scores once.
        Ok(Query::Best(vec![by_positions, by_reading], 0.0))
    }

    /// Whether some of a phrase's matches may have positions, and whether all do. Each has a row in the group of a word.
    async fn have_positions(&self, id: FieldId, stretches: &[Stretch]) -> Result<(bool, bool), Error> {
        let first_words = stretches.iter().take(1).flatten().flatten().flatten();
        let groups = first_words.flat_map(|word| Place::of(self.index, &Term::new(id, word.as_bytes())).groups());
        let ask = async |group| match self.ask(group, Request::HasPositions(id)).await? {
            Reply::HasPositions { some, all } => Ok((some, all)),
            _ => Err(unexpected(group)),
        };
        let answers = try_join_all(Vec::from_iter(BTreeSet::from_iter(groups).into_iter().map(ask))).await?;
        Ok((answers.iter().any(|it| it.0), answers.iter().all(|it| it.1)))
    }
}
