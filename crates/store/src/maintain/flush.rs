//! A flush: writes the oldest frozen generation of memtables to segments, and moves the checkpoint up to its epoch.

use super::{Candidate, candidates, everything, policy::sum};
use crate::BLOCK;
use crate::checkpoint::Settled;
use crate::memtable::Memtable;
use crate::pinned::{PinnedSnapshot, Young};
use crate::runs;
use crate::store::{Generation, Shared};
use epochal_model::{Epoch, IndexId, LogTime};
use epochal_segment::Breaks;
use epochal_segment::column::ColumnKey;
use epochal_segment::deletes::{Handover, RowSet};
use epochal_segment::{self as segment, Format, Input, Segment, SortedRun, Source, SourceColumn, Style};
use std::{collections::BTreeMap, io, sync::Arc};

/// A generation whose segments have been written.
pub(super) struct Flushed {
    generation: Generation,
    segments: Vec<FlushedSegment>,
    /// Those of the generation that were open when the flush began, and what they need of the segments.
    pins: Vec<Epoch>,
    young: BTreeMap<IndexId, Vec<Arc<Young>>>,
}

/// A segment with its run, its memtable, and the rows of that which it left out.
type FlushedSegment = (IndexId, Arc<Segment>, Arc<SortedRun>, Arc<Memtable>, RowSet);

impl Shared {
    pub(super) fn flush(&self, generation: Generation) -> io::Result<Flushed> {
        self.host.fail_point(&"flush", 0)?;
        let leisure = || if self.is_pressed(&self.state.read()) { 0 } else { self.policy().leisure };
        // It writes two files for each index, and applying may be waiting for the last.
        let breaks = Breaks::new(&self.host, &self.maintenance.closed, &leisure).syncing_together();
        let mut segments = Vec::new();
        let mut young = BTreeMap::<_, Vec<_>>::new();
        let (checkpoint, pins) = {
            let state = self.state.read();
            let pins = state.pins.range(state.checkpoint.epoch.next()..=generation.epoch);
            (state.checkpoint.clone(), pins.copied().collect::<Vec<_>>())
        };
        for (&index, memtables) in generation.memtables.iter().filter(|(index, _)| !generation.dropped.contains(index))
        {
            let table = checkpoint.tables.get(&index).map_or(&[][..], Vec::as_slice);
            let newest = table.last().map(|it| &*it.segment);
            let vocabulary = self.vocabulary_after(index, table, memtables[0].base)?;
            for memtable in memtables {
                let mut source = memtable.as_frozen();
                let rows = source.contents.ranks.rows;
                let mut dropped = source.contents.unseen(generation.epoch, &pins);
                expire(&source, rows, generation.time, &mut dropped);
                if generation.format >= Format::V4 {
                    source.number_words(&vocabulary, memtable.base, &dropped, &breaks)?;
                }
                let (source, contents) = (&source, &source.contents);
                let input = Input {
                    source,
                    format: generation.format,
                    base: memtable.base,
                    rows,
                    dropped: &dropped,
                    has_vocabulary: true,
                };
                let (segment, run) = self.write_files(|id| {
                    let segment = segment::build_rows(&self.dir, id, &[input], newest, Style::Full, &breaks)?;
                    let terms = [(memtable.base, source.terms())].into_iter();
                    let run = segment::build_own_run(&self.dir, &segment, terms, &breaks)?;
                    Ok((Arc::new(segment), Arc::new(run)))
                })?;
                segment.vocabulary.get_or_init(|| vocabulary.clone());
                if !pins.is_empty() {
                    let rewinds = source.rewinds(&self.dir, segment.id, &pins, &breaks)?;
                    let born = contents.born(&pins, &dropped);
                    let of_pins = Young::new(segment.clone(), run.clone(), born, rewinds, &pins);
                    young.entry(index).or_default().push(Arc::new(of_pins));
                }
                segments.push((index, segment, run, memtable.clone(), dropped));
            }
        }
        breaks.sync_the_rest()?;
        Ok(Flushed { generation, segments, pins, young })
    }

    pub(super) fn commit_flush(&self, Flushed { generation, segments, pins, young }: Flushed) -> io::Result<()> {
        let (manifest, mut checkpoint) = self.begin_commit();
        checkpoint.tables.retain(|index, _| !generation.dropped.contains(index));
        let epoch = generation.epoch;
        let pinned = (!pins.is_empty()).then(|| {
            let mut base = checkpoint.clone();
            base.tables.extend(generation.dropped.iter().map(|&index| (index, Vec::new())));
            PinnedSnapshot { epoch, pins, base: Arc::new(base), young }
        });
        checkpoint.epoch = epoch;
        checkpoint.time = generation.time;
        checkpoint.era = generation.era;

        let mut handovers: Vec<_> = segments.iter().map(|(.., dropped)| Handover::new(dropped, 0)).collect();
        let mut hand_over_deletes = || {
            for (handover, (_, segment, _, memtable, _)) in handovers.iter_mut().zip(&segments) {
                handover.catch_up(&memtable.read().deletes, segment);
            }
        };
        // A new segment has the dead rows that a pin can see, and these are settled along with the older ones'.
        hand_over_deletes();
        for (index, segment, run, ..) in &segments {
            let settled = Settled::new(segment.clone(), run.clone(), Arc::default(), epoch);
            checkpoint.tables.entry(*index).or_default().push(settled);
        }
        generation.dropped.iter().for_each(|&index| self.maintenance.rests.forget(index));
        for (index, table) in &mut checkpoint.tables {
            let mut has_deaths = false;
            for settled in &mut *table {
                let segment = &*settled.segment;
                let mut dead = RowSet::clone(&settled.dead);
                segment.deletes.settle(epoch, &mut dead);
                expire(segment, segment.rows.len(), generation.time, &mut dead);
                has_deaths |= dead.len() > settled.dead.len();
                settled.advance(dead, epoch);
            }
            runs::all_runs(table).filter(|_| has_deaths).for_each(|(run, _, segments)| runs::weigh(run, segments));
            if has_deaths || generation.memtables.contains_key(index) {
                let bytes = sum(&everything(&candidates(table, generation.time)), Candidate::live_bytes);
                self.maintenance.rests.note_flush(*index, bytes, self.host.now());
            }
        }
        self.commit(manifest, checkpoint, Some((&generation, pinned)), hand_over_deletes)
    }
}

/// Adds the rows that expired before a time to the dead.
fn expire(source: &impl Source, rows: u32, time: LogTime, dead: &mut RowSet) {
    if let Some(expiries) = source.source_column(ColumnKey::Expiry) {
        let mut run = Vec::with_capacity(BLOCK);
        for first in (0..rows).step_by(BLOCK) {
            run.clear();
            run.extend((first..rows).take(BLOCK));
            expiries.each(&run, |place, expiry| {
                if (expiry as u64) < time.0 {
                    dead.insert(run[place]);
                }
            });
        }
    }
}
