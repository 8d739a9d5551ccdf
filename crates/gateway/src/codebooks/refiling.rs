//! Moves the vectors of some cells to those that are now nearest, by reissues that carry their new filings.

use super::filing::{WORK_FOR_A_DIMENSION, attach};
use super::tending::{TIMEOUT, Tended};
use crate::regroup::DiskPace;
use crate::{Gateway, Reader};
use epochal_model::{Cell, Error, ErrorKind, Expect, Filings, Seq, SourceFilter, VectorExtras, Write};
use epochal_platform::in_proportion_to;
use futures::future::{join_all, try_join};
use std::ops::RangeInclusive;

/// A partition applies its share of so many in a few milliseconds, for which the clients' writes of that epoch wait.
const BATCH_FOR_A_PARTITION: usize = 96;
/// A batch mostly waits: for its vectors, and for its epoch. So where much is to be done, up to so many are under way.
const MAX_LANES: u64 = 6;
const VECTORS_FOR_A_LANE: u64 = 50_000;
/// One search lists the vectors of so many cells.
const CELLS_AT_ONCE: usize = 64;

/// Goes through the cells once. A vector that comes meanwhile, or whose reissue is put off, is left for the next time.
/// The backlog is how many vectors are known to be in need of it, here or elsewhere.
pub(super) async fn empty_cells(gateway: &Gateway, of: Tended, cells: &[Cell], backlog: u64) -> Result<(), Error> {
    let lanes = (1 + backlog / gateway.0.host.limit(VECTORS_FOR_A_LANE as usize) as u64).min(MAX_LANES);
    let lane = async |lane: u64| {
        let slots = (256 * lane / lanes) as u8..=(256 * (lane + 1) / lanes - 1) as u8;
        let (mut pace, mut max_documents, mut refusal) = (DiskPace::default(), usize::MAX, None);
        for cells in cells.chunks(CELLS_AT_ONCE) {
            let mut below = Some(Seq::MAX);
            while let Some(from) = below {
                let Batch { writes, next } =
                    next_batch(gateway, of, (cells, slots.clone(), from), max_documents, &mut pace).await?;
                let documents = writes.len();
                match reissue(gateway, writes).await {
                    // A batch that is too large gets smaller. A document that is so by itself must not hold up the others.
                    Err(error) if error.kind == ErrorKind::OverBudget && documents > 1 => max_documents = documents / 2,
                    Err(error) if error.kind == ErrorKind::OverBudget => (below, refusal) = (next, Some(error)),
                    outcome => (below, max_documents) = outcome.map(|()| (next, 2 * documents.max(1)))?,
                }
            }
            // The last batch of some cells says nothing of how large the next may be.
            max_documents = usize::MAX;
        }
        refusal.map_or(Ok(()), Err)
    };
    join_all(Vec::from_iter((0..lanes).map(lane))).await.into_iter().collect()
}

/// The vectors of some cells, in the documents of some slots, whose versions are below a seq.
type Members<'a> = (&'a [Cell], RangeInclusive<u8>, Seq);

/// The reissues of some documents, and the seq below which there may be more.
struct Batch {
    writes: Vec<Write>,
    next: Option<Seq>,
}

/// Takes the newest.
async fn next_batch(
    gateway: &Gateway,
    of: Tended,
    members: Members<'_>,
    max_documents: usize,
    pace: &mut DiskPace,
) -> Result<Batch, Error> {
    let partitions = gateway.0.coordinator.roster().layout.as_ref().map_or(1, |layout| layout.partitions().count);
    let wanted = (BATCH_FOR_A_PARTITION * usize::from(partitions)).min(of.vectors_at_once()).min(max_documents);
    let no_room = || ErrorKind::DisksFull.because("the disks have no room to spare");
    let batch = pace.allow(gateway, wanted).await.ok_or_else(no_room)?;
    Ok(gateway.read(Tended::FRESH, |reader| prepare(reader, of, members.clone(), batch)).await?.value)
}

async fn reissue(gateway: &Gateway, writes: Vec<Write>) -> Result<(), Error> {
    if !writes.is_empty() {
        let outcomes = gateway.reissue(writes, TIMEOUT).await?;
        // A document may have been deleted since.
        let is_done =
            |result: &Result<_, Error>| result.as_ref().err().is_none_or(|it| it.kind == ErrorKind::DocumentMissing);
        if !outcomes.iter().any(|outcome| is_done(&outcome.result)) {
            outcomes.into_iter().try_for_each(|outcome| outcome.result.map(drop))?;
        }
    }
    Ok(())
}

async fn prepare(reader: Reader, of: Tended, (cells, slots, below): Members<'_>, batch: usize) -> Result<Batch, Error> {
    let index = of.index_in(&reader)?;
    let edition = reader.edition(&index, of.field).await?;
    let hits = reader.members(&index, of.field, (cells, slots), below, batch).await?;
    let vectors = reader.vectors_of(&index, &hits, of.field, of.vectors_at_once() * of.dimension);
    let (documents, vectors) = try_join(reader.fetch(&index, &hits, &SourceFilter::Nothing), vectors).await?;
    let has_more = vectors.len() < hits.len() || hits.len() == batch;
    let next = hits[..vectors.len()].last().filter(|_| has_more).map(|last| last.seq);
    let reissue = |(document, vectors): (epochal_model::Document, Vec<f32>)| {
        let mut write = Write { expect: Expect::Same(index.id), ..Write::reissue(&index.name, document.id) };
        let each = edition.file(of.field, of.space, vectors.chunks(of.dimension));
        let valid_until = edition.valid_until(reader.epoch());
        attach(&mut write, VectorExtras::Filings(Filings { index: index.id, valid_until, each }));
        write
    };
    let work = WORK_FOR_A_DIMENSION * vectors.iter().map(Vec::len).sum::<usize>();
    let writes = in_proportion_to(work, || documents.into_iter().zip(vectors).map(reissue).collect());
    Ok(Batch { writes, next })
}
