//! The one way in which a gateway runs a script on a document: for a score of vectors, a sort or a script field.
//!
//! A script pays for the values that it gets, so nothing else may cost more as it goes on. A document's values are therefore put in
//! order before its run, and each of its vectors is read once.

use super::Reader;
use bytes::Bytes;
use epochal_model::{Account, Epoch, Error, ErrorKind, Field, FieldId, Hit, Index, Schema, SearchScript, SourceFilter};
use epochal_platform::Deadline;
use epochal_script::{DocValues, Runner};
use epochal_source::{Analysis, Covered};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Finding the doc values in a byte of a source is like scanning so many bytes,
const WORK_FOR_A_BYTE: usize = 16;
/// and so is reading a byte of a script's parameters.
const WORK_FOR_A_PARAMETER: usize = 16;
/// A vector's value may be two bytes of a source.
const MEMORY_FOR_A_BYTE: usize = size_of::<f32>() / 2;
/// About a millisecond of scripts.
const COST_BETWEEN_PAUSES: u64 = 1 << 20;
/// At most so many documents are scored, with so many bytes of their vectors, before any more are fetched.
const MAX_SCORED: usize = 1024;
const MAX_SCORED_BYTES: usize = 4 << 20;

/// What a request's work is charged to, and when that must stop.
type Allowance<'a> = (&'a Account, Deadline);

fn in_turn<T>((account, deadline): Allowance, bytes: usize, work: impl FnOnce() -> T) -> Result<T, Error> {
    epochal_platform::in_turn(bytes, account.holder(), || deadline.left(), work)
        .ok_or_else(|| Error::without_a_turn(deadline.has_passed()))
}

/// Makes one run of a script, on a document of so many bytes. Unless it is brief, it is begun again
/// off the workers, with the most memory that it may take charged. The inner error is the script's own.
pub fn run_once<T>(
    runner: &mut Runner,
    source_bytes: usize,
    bounds @ (account, deadline): Allowance,
    mut run: impl FnMut(&mut Runner) -> Result<T, Error>,
) -> Result<Result<T, Error>, Error> {
    if deadline.has_passed() {
        return Err(Error::timed_out());
    } else if let Some(outcome) = runner.briefly(&mut run) {
        return Ok(outcome);
    }
    let (scratch, max_cost) = (account.part(), runner.max_cost(source_bytes) as usize);
    in_turn(bounds, max_cost, || scratch.charge(max_cost).map(|()| run(runner)))?
}

/// One script, with what it takes to find the doc values in a source.
pub struct Reading {
    runner: Runner,
    /// With only the fields that it reads from sources, if there are any, and how many of those have vectors.
    schema: Option<Schema>,
    vector_fields: usize,
    analysis: Analysis,
    /// For the schema.
    account: Account,
    /// What the last document has cost.
    cost: u64,
}

/// A document, as a script is to read it.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// The epoch that wrote it, and the JSON that has its doc values.
    pub source: Option<(Epoch, &'a [u8])>,
    /// Its id and what its client may see of its source, if the script may read those.
    pub stored: Option<(&'a str, &'a [u8])>,
}

impl Reading {
    /// For a script that takes all of its values from sources.
    pub fn new(script: Arc<SearchScript>, schema: &Schema, reader: &Reader) -> Result<Reading, Error> {
        let readable = script.fields.iter().filter(|field| field.kind.is_some() || field.is_vector.0);
        let fields = readable.map(|field| field.id).collect();
        Reading::of_fields(script, &fields, schema, reader)
    }

    fn of_fields(
        script: Arc<SearchScript>,
        fields: &BTreeSet<FieldId>,
        schema: &Schema,
        reader: &Reader,
    ) -> Result<Reading, Error> {
        let account = reader.account().part();
        account.charge(if fields.is_empty() { 0 } else { schema.weight() })?;
        let work = WORK_FOR_A_PARAMETER * script.params.len() + account.charged();
        let vector_fields = fields.iter().filter(|&&id| schema.field(id).vector().is_some()).count();
        // A value may be copied from a field that the script does not read.
        let is_kept = |id| fields.contains(&id) || schema.field(id).copy_targets().next().is_some();
        let prepare = || (Runner::new(script), (!fields.is_empty()).then(|| schema.with_only(is_kept)));
        let (runner, schema) = in_turn(reader.bounds(), work, prepare)?;
        let (analysis, cost) = (Analysis::default(), work as u64);
        Ok(Reading { runner: runner?, schema, vector_fields, analysis, account, cost })
    }

    /// What the last document has cost, or else reading the parameters.
    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// See [`Runner::is_exhausted`].
    pub fn is_exhausted(&self) -> bool {
        self.runner.is_exhausted()
    }

    /// The inner error is the script's own.
    pub fn run<T>(
        &mut self,
        reader: &Reader,
        subject: Subject,
        run: impl Fn(&mut Runner, &mut dyn DocValues) -> Result<T, Error>,
    ) -> Result<Result<T, Error>, Error> {
        self.run_beside(reader, subject, None, run)
    }

    fn run_beside<T>(
        &mut self,
        reader: &Reader,
        Subject { source, stored }: Subject,
        loaded: Option<Loaded>,
        run: impl Fn(&mut Runner, &mut dyn DocValues) -> Result<T, Error>,
    ) -> Result<Result<T, Error>, Error> {
        let Reading { runner, schema, vector_fields, analysis, account, cost } = self;
        let (bounds @ (_, deadline), scratch) = (reader.bounds(), account.part());
        let source = schema.as_ref().zip(source);
        let bytes = source.map_or(0, |(_, (_, source))| source.len());
        // Each vector that it turns out to read takes a scan of its own.
        let outcome = in_turn(bounds, (WORK_FOR_A_BYTE + *vector_fields) * bytes, || {
            let (mut fields, mut json) = (&[][..], &[][..]);
            if let Some((schema, (written, source))) = source {
                let extent = schema.extent_at(written).unwrap_or(schema.extent());
                analysis.read_again(schema, extent, source, None)?;
                (fields, json) = (&schema.fields[..extent.fields], source);
            }
            scratch.charge(analysis.bytes_of_covered() + MEMORY_FOR_A_BYTE * bytes * (*vector_fields).min(1))?;
            let vectors = BTreeMap::new();
            let mut values = Values { stored, analysis, fields, json, loaded, vectors, deadline };
            let shown = stored.map_or(0, |(_, source)| source.len());
            let outcome = run_once(runner, shown, bounds, |runner| run(runner, &mut values));
            *cost = runner.cost() + ((WORK_FOR_A_BYTE + values.vectors.len()) * bytes) as u64;
            outcome
        })??;
        if outcome.is_err() && deadline.has_passed() { Err(Error::timed_out()) } else { Ok(outcome) }
    }
}

/// The doc values of one document.
struct Values<'a, 'b> {
    stored: Option<(&'a str, &'a [u8])>,
    analysis: &'a Analysis,
    /// The fields that it was written with, and the JSON that has their values.
    fields: &'a [Field],
    json: &'a [u8],
    /// Set if only some of its fields have been fetched.
    loaded: Option<Loaded<'b>>,
    /// Those that have been read so far.
    vectors: BTreeMap<FieldId, Vec<f32>>,
    deadline: Deadline,
}

/// A document's place in a batch, and the fields that have been asked for in vain.
struct Loaded<'a> {
    batch: &'a Batch,
    place: usize,
    lacking: &'a mut BTreeSet<FieldId>,
}

impl Values<'_, '_> {
    fn cells(&mut self, field: FieldId) -> impl ExactSizeIterator<Item = Covered<'_>> {
        if let Some(loaded) = self.loaded.as_mut().filter(|it| !it.batch.others.contains(&field)) {
            loaded.lacking.insert(field);
        }
        self.analysis.covered_in(field)
    }
}

fn number(cell: Covered) -> Option<i64> {
    if let Covered::Number(number) = cell { Some(number) } else { None }
}

impl DocValues for Values<'_, '_> {
    fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
        self.cells(field).filter_map(number).for_each(each);
    }

    fn first_number(&mut self, field: FieldId) -> Option<i64> {
        self.cells(field).next().and_then(number)
    }

    fn count_numbers(&mut self, field: FieldId) -> usize {
        self.cells(field).len()
    }

    fn keywords(&mut self, field: FieldId, each: &mut dyn FnMut(&[u8])) {
        self.cells(field)
            .filter_map(|cell| if let Covered::Keyword(it) = cell { Some(it) } else { None })
            .for_each(each);
    }

    fn vector(&mut self, field: FieldId) -> Option<&[f32]> {
        if !self.vectors.contains_key(&field) {
            let vector = match &mut self.loaded {
                Some(Loaded { batch, place, lacking }) => match batch.vectors.get(&field) {
                    Some(all) => epochal_vectors::floats(all[*place].as_deref().unwrap_or_default()).collect(),
                    None => {
                        lacking.insert(field);
                        Vec::new()
                    }
                },
                None if self.deadline.has_passed() => return None,
                None => {
                    let field = self.fields.get(usize::from(field.0));
                    field.and_then(|field| epochal_source::vectors::find(self.json, field).pop()).unwrap_or_default()
                }
            };
            self.vectors.insert(field, vector);
        }
        self.vectors.get(&field).map(Vec::as_slice)
    }

    fn stored(&self) -> Option<(&str, &[u8])> {
        self.stored
    }
}

/// What has been fetched of some documents.
#[derive(Default)]
struct Batch {
    vectors: BTreeMap<FieldId, Vec<Option<Bytes>>>,
    /// The other fields, and sources that have them.
    others: BTreeSet<FieldId>,
    sources: Vec<(Epoch, Bytes)>,
}

/// The scores that a script gives some hits. It fetches their vectors, and any other values that it turns out to read.
pub(super) struct Scoring<'a> {
    pub reader: &'a Reader,
    pub index: &'a Index,
    pub script: &'a Arc<SearchScript>,
    /// Whether each run has the full limit on its cost, and a failure only leaves its document without a score.
    pub passes_over_failures: bool,
}

impl Scoring<'_> {
    /// Each hit comes with the score of its query.
    pub async fn run(&self, hits: &[Hit], scores: &[f64]) -> Result<Vec<Option<f64>>, Error> {
        let vectors = self.script.fields.iter().filter_map(|it| self.index.schema.field(it.id).vector());
        let bytes = size_of::<f32>() * vectors.map(|it| usize::from(it.dimension)).sum::<usize>();
        let mut at_once = (MAX_SCORED_BYTES / bytes.max(1)).clamp(1, MAX_SCORED);
        let (mut values, mut wanted) = (Vec::with_capacity(hits.len()), BTreeSet::new());
        while values.len() < hits.len() {
            let some = values.len()..hits.len().min(values.len() + at_once);
            match self.run_on_some((&hits[some.clone()], &scores[some.clone()]), &mut wanted).await {
                Err(error) if error.kind == ErrorKind::OverBudget && some.len() > 1 => at_once = some.len().div_ceil(4),
                own => values.extend(own?),
            }
        }
        Ok(values)
    }

    /// A script may compute a field's name, so only a run tells what it reads. One that lacks something is begun again.
    async fn run_on_some(
        &self,
        (hits, scores): (&[Hit], &[f64]),
        wanted: &mut BTreeSet<FieldId>,
    ) -> Result<Vec<Option<f64>>, Error> {
        let Scoring { reader, index, script, passes_over_failures } = *self;
        let (mut batch, account) = (Batch::default(), reader.account().part());
        'again: loop {
            self.load(&mut batch, hits, wanted, &account).await?;
            let mut reading = Reading::of_fields(script.clone(), &batch.others, &index.schema, reader)?;
            let (mut values, mut cost) = (Vec::with_capacity(hits.len()), reading.cost);
            for (place, &score) in scores.iter().enumerate() {
                if passes_over_failures {
                    reading.runner.renew_credit();
                }
                let source = batch.sources.get(place).map(|(written, source)| (*written, &source[..]));
                let (subject, mut lacking) = (Subject { source, stored: None }, BTreeSet::new());
                let loaded = Some(Loaded { batch: &batch, place, lacking: &mut lacking });
                let value = reading.run_beside(reader, subject, loaded, |runner, of| runner.score(of, score))?;
                cost += reading.cost;
                if cost >= COST_BETWEEN_PAUSES {
                    reader.give_way((std::mem::take(&mut cost) / COST_BETWEEN_PAUSES) as u32).await?;
                }
                if !lacking.is_empty() {
                    wanted.append(&mut lacking);
                    continue 'again;
                }
                values.push(if passes_over_failures { value.ok() } else { Some(value?) });
            }
            return Ok(values);
        }
    }

    async fn load(
        &self,
        batch: &mut Batch,
        hits: &[Hit],
        wanted: &BTreeSet<FieldId>,
        account: &Account,
    ) -> Result<(), Error> {
        let Scoring { reader, index: index @ Index { schema, .. }, .. } = *self;
        let (vectors, others): (BTreeSet<FieldId>, _) =
            wanted.iter().partition(|&&id| schema.field(id).vector().is_some());
        for field in vectors {
            if let std::collections::btree_map::Entry::Vacant(place) = batch.vectors.entry(field) {
                let all = place.insert(reader.fetch_vectors(index, hits, field).await?);
                account.charge(size_of_val(&all[..]) + all.iter().flatten().map(Bytes::len).sum::<usize>())?;
            }
        }
        if others != batch.others {
            let includes = Vec::from_iter(others.iter().flat_map(|&id| schema.paths_into(schema.field(id))));
            let filter = SourceFilter::Paths { includes, excludes: Vec::new() };
            let documents = reader.fetch_for(account, index, hits, &filter).await?;
            batch.sources = documents.into_iter().map(|it| (it.epoch, it.source.unwrap_or_default())).collect();
            batch.others = others;
        }
        Ok(())
    }
}

impl Reader {
    fn bounds(&self) -> Allowance<'_> {
        (self.account(), self.deadline())
    }
}
