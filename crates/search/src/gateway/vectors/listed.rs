//! Works out a function of vectors for every document that it may be asked for.
//!
//! Partitions compare vectors with a target by themselves. For a script the gateway fetches them, with any other values that it
//! turns out to read.

use super::super::{Groups, Searcher, scripts};
use crate::functions::usable;
use bytes::Bytes;
use epochal_model::{
    Epoch, Error, ErrorKind, FieldId, Function, Hit, Query, Schema, Search, SearchScript, Seq, SortBy, SortKey, Total,
    Value, number,
};
use epochal_script::{DocValues, Runner};
use epochal_source::{Analysis, Covered};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The most documents whose vectors one function may read, which takes some seconds.
const MAX_READ: usize = 1_000_000;
/// The most values that may be listed, since they go with every later step.
const MAX_LISTED: usize = 100_000;
const MEMORY_FOR_A_VALUE: usize = 128;
const MATCHES_IN_A_PAGE: usize = 8 << 10;
/// A script is run on at most so many documents, and so many bytes of their vectors, before any more are fetched.
const MAX_SCRIPTED: usize = 1024;
const MAX_SCRIPTED_BYTES: usize = 4 << 20;
/// About a millisecond of scripts.
const COST_BETWEEN_PAUSES: u64 = 1 << 20;
/// A value that is this near to the last of the page may tie with it, once it is rounded and boosted.
const ROUNDING: f64 = 1.0 - 1e-6;

impl<G: Groups> Searcher<'_, G> {
    /// A [`Function::Listed`] that is the same for the matches of a query. With a `depth`, that holds only for so many with the
    /// highest values, and the others may get less than theirs.
    pub(super) async fn list_values(
        &self,
        function: &Function,
        among: Query,
        depth: Option<usize>,
    ) -> Result<Function, Error> {
        let reads_score = matches!(function, Function::Script(it) if it.script.reads_score);
        let keys = [SortBy::Seq].into_iter().chain(reads_score.then_some(SortBy::Score));
        let max_read = if depth.is_some() { MAX_READ } else { MAX_LISTED };
        let is_limited = self.failing.is_none();
        let mut page = Search {
            // What the other scripts of a key's filter fail for is hidden later, when it has no vectors left.
            query: if is_limited { among } else { scripts::harmless(&among, self.groups.cluster_version()) },
            sort: keys.map(|by| SortKey::new(by, true)).collect(),
            after: None,
            from: 0,
            size: MATCHES_IN_A_PAGE,
            count_up_to: if is_limited { max_read as u64 } else { 0 },
            aggregations: Vec::new(),
        };
        let (mut values, account) = (Vec::<(Seq, f64)>::new(), self.groups.account().part());
        loop {
            let found = self.search(&page).await?;
            if is_limited && page.after.is_none() && matches!(found.total, Total::MoreThan(_)) {
                return Err(too_many());
            }
            account.resize(MEMORY_FOR_A_VALUE * (values.len() + found.hits.len()))?;
            let own = match function {
                Function::Similarity(target) => {
                    let score = |closeness: Option<f64>| closeness.map_or(0.0, |it| target.space.score(it).into());
                    self.groups.closeness(&found.hits, target).await?.into_iter().map(score).collect()
                }
                Function::Script(script) => self.run_script(&script.script, &found.hits).await?,
                _ => unreachable!("no other function reads vectors"),
            };
            values.extend(found.hits.iter().map(|hit| hit.seq).zip(own).filter(|&(_, value)| value > 0.0));
            if let Some(last) = depth.and_then(|depth| depth.checked_sub(1)).filter(|&last| last < values.len()) {
                let least = values.select_nth_unstable_by(last, |a, b| b.1.total_cmp(&a.1)).1.1;
                values.retain(|&(_, value)| value >= least * ROUNDING || (least as f32).is_subnormal());
            }
            if is_limited && values.len() > MAX_LISTED {
                return Err(too_many());
            }
            let Some(last) = found.hits.get(page.size - 1) else { break };
            (page.after, page.count_up_to) = (Some(last.sort.to_vec()), 0);
        }
        self.groups.account().charge(MEMORY_FOR_A_VALUE * values.len())?;
        values.sort_unstable_by_key(|&(seq, _)| seq);
        let highest = values.iter().map(|&(_, value)| value).fold(0.0, f64::max);
        Ok(Function::Listed(values.into(), highest))
    }

    async fn run_script(&self, script: &Arc<SearchScript>, hits: &[Hit]) -> Result<Vec<f64>, Error> {
        let schema = &self.index.schema;
        let dimensions =
            script.fields.iter().filter_map(|it| Some(usize::from(schema.field(it.id).vector()?.dimension)));
        let at_once =
            (MAX_SCRIPTED_BYTES / (size_of::<f32>() * dimensions.sum::<usize>().max(1))).clamp(1, MAX_SCRIPTED);
        let (mut values, mut wanted) = (Vec::with_capacity(hits.len()), BTreeSet::new());
        for hits in hits.chunks(at_once) {
            let account = self.groups.account().part();
            // A script may compute a field's name, so only a run tells what it reads. One that lacks something is begun again.
            let mut batch = Batch::default();
            loop {
                account.charge(batch.load(self, hits, &wanted).await?)?;
                match self.run_on_batch(script, hits, &mut batch).await? {
                    Ok(own) => break values.extend(own),
                    Err(lacking) => _ = wanted.insert(lacking),
                }
            }
        }
        Ok(values)
    }

    /// The inner error is a field that has not been loaded.
    async fn run_on_batch(
        &self,
        script: &Arc<SearchScript>,
        hits: &[Hit],
        batch: &mut Batch,
    ) -> Result<Result<Vec<f64>, FieldId>, Error> {
        let (mut runner, mut values, mut cost) = (Runner::new(script.clone())?, Vec::new(), 0);
        for (place, hit) in hits.iter().enumerate() {
            cost += batch.turn_to(place, &self.index.schema)?;
            let score =
                if let Some(Some(Value::Number(score))) = hit.sort.get(1) { number::to_f64(*score) } else { 0.0 };
            if self.failing.is_some() {
                runner.renew_credit();
            }
            let value = runner.score(batch, score);
            if let Some(lacking) = batch.lacking.take() {
                return Ok(Err(lacking));
            }
            values.push(match (value, &self.failing) {
                (Err(_), Some(failing)) => {
                    if failing.lock().insert(hit.seq) {
                        self.groups.account().charge(MEMORY_FOR_A_VALUE)?;
                    }
                    0.0
                }
                (value, _) => usable(value?),
            });
            cost += runner.cost();
            if cost >= COST_BETWEEN_PAUSES {
                cost = 0;
                self.groups.give_way().await?;
            }
        }
        Ok(Ok(values))
    }
}

fn too_many() -> Error {
    ErrorKind::IllegalArgument.because(format!(
        "a score of vectors is worked out for at most {MAX_READ} documents if it alone orders the hits, and otherwise for \
         {MAX_LISTED}; add a filter, or use a [knn] query"
    ))
}

/// What has been loaded of some documents.
#[derive(Default)]
struct Batch {
    vectors: BTreeMap<FieldId, Vec<Option<Bytes>>>,
    /// The other fields, a schema with only those, and sources that have them.
    others: Vec<FieldId>,
    schema: Option<Schema>,
    sources: Vec<(Epoch, Bytes)>,
    /// The document that is being read.
    place: usize,
    analysis: Analysis,
    vector: Vec<f32>,
    /// The first field that was asked for in vain.
    lacking: Option<FieldId>,
}

impl Batch {
    /// Gives the bytes that it has added.
    async fn load(
        &mut self,
        Searcher { groups, index, .. }: &Searcher<'_, impl Groups>,
        hits: &[Hit],
        wanted: &BTreeSet<FieldId>,
    ) -> Result<usize, Error> {
        let (schema, mut bytes) = (&index.schema, 0);
        let (vectors, others): (Vec<FieldId>, Vec<_>) =
            wanted.iter().partition(|&&id| schema.field(id).vector().is_some());
        for field in vectors {
            if let std::collections::btree_map::Entry::Vacant(place) = self.vectors.entry(field) {
                bytes +=
                    place.insert(groups.vectors(hits, field).await?).iter().flatten().map(Bytes::len).sum::<usize>();
            }
        }
        if others != self.others {
            let paths = Vec::from_iter(others.iter().flat_map(|&id| schema.paths_into(schema.field(id))));
            self.sources = groups.sources(hits, &paths).await?;
            // A value may be copied from a field that the script does not read.
            let is_kept = |id| others.contains(&id) || schema.field(id).copy_targets().next().is_some();
            (self.schema, self.others) = (Some(schema.with_only(is_kept)), others);
            bytes += schema.weight() + self.sources.iter().map(|(_, source)| source.len()).sum::<usize>();
        }
        Ok(bytes)
    }

    /// Gives what that has cost.
    fn turn_to(&mut self, place: usize, whole: &Schema) -> Result<u64, Error> {
        const BYTE_COST: usize = 16;
        self.place = place;
        let Some((schema, (written, source))) = self.schema.as_ref().zip(self.sources.get(place)) else { return Ok(0) };
        self.analysis.read_again(schema, whole.extent_at(*written).unwrap_or(whole.extent()), source, None)?;
        Ok((BYTE_COST * source.len()) as u64)
    }

    fn cells(&mut self, field: FieldId) -> impl Iterator<Item = Covered<'_>> {
        self.lacking = self.lacking.or(Some(field).filter(|field| !self.others.contains(field)));
        self.analysis.covered().filter(move |(column, _)| *column == field.column()).map(|(_, cell)| cell)
    }
}

impl DocValues for Batch {
    fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
        self.cells(field)
            .filter_map(|cell| if let Covered::Number(it) = cell { Some(it) } else { None })
            .for_each(each);
    }

    fn keywords(&mut self, field: FieldId, each: &mut dyn FnMut(&[u8])) {
        self.cells(field)
            .filter_map(|cell| if let Covered::Keyword(it) = cell { Some(it) } else { None })
            .for_each(each);
    }

    fn vector(&mut self, field: FieldId) -> Option<&[f32]> {
        self.vector.clear();
        match self.vectors.get(&field) {
            Some(all) => self.vector.extend(epochal_vectors::floats(all[self.place].as_deref().unwrap_or_default())),
            None => self.lacking = self.lacking.or(Some(field)),
        }
        Some(&self.vector)
    }
}
