//! A merge: writes neighbouring segments' rows, their lists or both anew, without the rows that were dead at the checkpoint.

use super::claim::{Claim, ROOM_FOR_A_BYTE, Work};
use super::room::Room;
use crate::checkpoint::{Checkpoint, Settled};
use crate::runs::{self, Listing, by_run};
use crate::store::Shared;
use epochal_events::{Event, emit};
use epochal_model::LogTime;
use epochal_platform::paging::is_memory_tight;
use epochal_segment::deletes::{Handover, RowSet};
use epochal_segment::{self as segment, Breaks, Header, Input, Segment, Slab, SortedRun};
use std::sync::Arc;
use std::{cell::RefCell, io};

/// What has been made of a claim.
pub(super) enum Output {
    /// With its own run, unless its lists stay where they were.
    Segment(Arc<Segment>, Option<Arc<SortedRun>>),
    /// Those of one segment, each with the rows of that which it leaves out. There is at least one.
    Pieces(Vec<(Arc<Segment>, RowSet)>),
    /// The next of a sweep, which is new if its sources had none. Unless that is its last, with the next term.
    Slab(Arc<Header>, Arc<Slab>, Option<Box<[u8]>>),
}

pub(super) type Merged = (Claim, Output);

impl Shared {
    /// Stops at the first merge that the disk has no room for, or that is starved.
    pub(super) fn merge_all(&self, batch: Vec<Claim>) -> io::Result<Vec<Merged>> {
        let mut merged = Vec::new();
        for claim in batch {
            let expected = claim.expected_bytes;
            let Some(room) = Room::claim(self, (ROOM_FOR_A_BYTE * expected) as u64)?.map(RefCell::new) else { break };
            let outcome = self.merge(&claim, &|bytes| room.borrow_mut().take(bytes));
            match (outcome, room.into_inner().outgrown_at()) {
                (Err(error), Some(bytes)) if error.kind() == io::ErrorKind::StorageFull => {
                    tracing::info!(bytes, expected = expected as u64, "a merge is given up for want of room");
                    claim.note_overrun(bytes as f64 / expected);
                    break;
                }
                (Err(error), _) if error.kind() == Breaks::STARVED && !merged.is_empty() => break,
                (outcome, _) => merged.push((claim, outcome?)),
            }
        }
        Ok(merged)
    }

    fn merge(&self, claim: &Claim, find_room: &dyn Fn(u64) -> io::Result<()>) -> io::Result<Output> {
        let breaks = Breaks::new(&self.host, &self.maintenance.closed, &|| 0).asking_for_room(find_room);
        let output = match claim.work {
            Work::Slab(bytes) => self.write_slab(claim, bytes, &breaks)?,
            Work::Rows(pieces @ 2..) if runs::living(&claim.sources) > 0 => {
                self.write_pieces(claim, pieces, &breaks)?
            }
            _ => {
                let (segment, run) = self.write_segment(claim, None, &breaks)?;
                Output::Segment(segment, run)
            }
        };
        tracing::debug!(sources = claim.sources.len(), bytes = output.bytes(), "merged");
        emit(Event::Merge);
        Ok(output)
    }

    fn write_pieces(&self, claim: &Claim, pieces: usize, breaks: &Breaks) -> io::Result<Output> {
        let (Settled { segment, dead, .. }, mut written) = (&claim.sources[0], Vec::<(Arc<Segment>, _)>::new());
        for left_out in dead.left_out_of_pieces(segment.rows.len(), pieces) {
            let piece = self.write_segment(claim, Some((&left_out, written.is_empty())), breaks);
            let remove =
                |_: &_| written.iter().for_each(|(piece, _)| _ = self.dir.remove(&Segment::file_name(piece.id)));
            let (piece, _) = piece.inspect_err(remove)?;
            written.push((piece, left_out));
        }
        Ok(Output::Pieces(written))
    }

    /// For a `piece`, it is told the rows to leave out, and whether that is the first.
    fn write_segment(
        &self,
        claim: &Claim,
        piece: Option<(&RowSet, bool)>,
        breaks: &Breaks,
    ) -> io::Result<(Arc<Segment>, Option<Arc<SortedRun>>)> {
        let (sources, style, newest) = (&claim.sources, claim.style()?, self.state.read().format);
        let inputs = Vec::from_iter(sources.iter().map(|Settled { segment, dead, .. }| Input {
            source: &**segment,
            format: segment.rows.format.max(newest),
            base: segment.rows.seqs().start,
            rows: segment.rows.len(),
            dropped: piece.map_or(dead, |(left_out, _)| left_out),
            has_vocabulary: piece.is_none_or(|(_, is_first)| is_first),
        }));
        sources.iter().for_each(|source| source.segment.rows.will_need_columns());
        let largest = sources.iter().map(|source| &*source.segment).max_by_key(|segment| segment.bytes());
        let (mut merged, run) = self.write_files(|id| {
            let merged = segment::build_rows(&self.dir, id, &inputs, largest, style, breaks)?;
            let terms = segment::terms_of(by_run(sources).map(|segments| &**segments[0].run()));
            let run = (claim.work == Work::Whole).then(|| segment::build_own_run(&self.dir, &merged, terms, breaks));
            Ok((merged, run.transpose()?))
        })?;
        merged.whole_since = claim.epoch;
        if let Some(vocabulary) = sources.last().and_then(|newest| newest.segment.vocabulary.get()) {
            merged.vocabulary.get_or_init(|| vocabulary.clone());
        }
        Ok((merged.into(), run.map(Arc::new)))
    }

    fn write_slab(&self, claim: &Claim, bytes: usize, breaks: &Breaks) -> io::Result<Output> {
        let sources = &claim.sources;
        // The first slab shares its number with the header.
        self.write_files(|id| {
            let header = match sources[0].sweep() {
                Some(sweep) => sweep.header.clone(),
                None => {
                    let segments = Vec::from_iter(sources.iter().map(|it| (&*it.segment, &*it.dead)));
                    segment::build_header(&self.dir, id, &segments, claim.style()?, breaks)?.into()
                }
            };
            let runs = Vec::from_iter(by_run(sources).map(|segments| &**segments[0].run()));
            let (slab, next) =
                segment::build_slab(&self.dir, id, &runs::members(&header, sources), &runs, bytes, breaks)?;
            Ok(Output::Slab(header, slab.into(), next))
        })
    }

    /// Commits the merges. If memory is tight, it gives the bytes of that which their sources have left.
    pub(super) fn commit_and_release(&self, batch: Vec<Merged>) -> io::Result<usize> {
        let sources = batch.iter().flat_map(|(claim, _)| &claim.sources).filter(|_| is_memory_tight());
        let sources = Vec::from_iter(sources.cloned());
        self.commit_merges(batch)?;
        Ok(if sources.is_empty() { 0 } else { self.release(&sources) })
    }

    pub(super) fn commit_merges(&self, batch: Vec<Merged>) -> io::Result<()> {
        let (manifest, mut checkpoint) = self.begin_commit();
        let Checkpoint { epoch, time, .. } = checkpoint;
        let (mut handovers, mut has_changed) = (Vec::new(), false);
        for (claim, output) in &batch {
            let Some(table) = checkpoint.tables.get_mut(&claim.index).filter(|table| claim.start_in(table).is_some())
            else {
                // The index was dropped meanwhile.
                output.file_names().into_iter().try_for_each(|name| self.dir.remove(&name))?;
                continue;
            };
            let start = claim.start_in(table).expect("it is there");
            has_changed = true;
            match output {
                Output::Segment(merged, run) => {
                    let mut dead = RowSet::default();
                    let mut first_row = 0;
                    for (source, now) in claim.sources.iter().zip(&table[start..]) {
                        let mut handover = Handover::new(&source.dead, first_row);
                        handover.settled(&now.dead, &mut dead);
                        handovers.push((handover, &source.segment, merged));
                        first_row += source.segment.rows.len() - source.dead.len();
                    }
                    let sweep = table[start].sweep().map(|sweep| Listing::new(sweep.clone(), merged));
                    let lists = run.as_ref().unwrap_or(table[start].run()).clone();
                    let settled = Settled { sweep, ..Settled::new(merged.clone(), lists, Arc::new(dead), epoch) };
                    run.iter().for_each(|run| runs::weigh(run, std::slice::from_ref(&settled)));
                    table.splice(start..start + claim.sources.len(), [settled]);
                }
                Output::Pieces(pieces) => {
                    let (now, mut all) = (&table[start], Vec::new());
                    for (piece, left_out) in pieces {
                        let (mut handover, mut dead) = (Handover::new(left_out, 0), RowSet::default());
                        handover.settled(&now.dead, &mut dead);
                        handovers.push((handover, &claim.sources[0].segment, piece));
                        let sweep = now.sweep().map(|sweep| Listing::new(sweep.clone(), piece));
                        all.push(Settled {
                            sweep,
                            ..Settled::new(piece.clone(), now.run().clone(), dead.into(), epoch)
                        });
                    }
                    table.splice(start..=start, all);
                }
                Output::Slab(header, slab, next) => {
                    let runs = by_run(&table[start..]).take(by_run(&claim.sources).count());
                    let end = start + runs.map(<[Settled]>::len).sum::<usize>();
                    add_slab(&mut table[start..end], header, slab, next.as_deref(), time);
                }
            }
        }
        if !has_changed {
            return Ok(());
        }
        self.commit(manifest, checkpoint, None, || {
            for (handover, source, merged) in &mut handovers {
                handover.catch_up(&source.deletes, merged);
            }
        })
    }
}

/// Moves the sweep of some segments on to the `next` term, or else has it take the place of their runs.
fn add_slab(segments: &mut [Settled], header: &Arc<Header>, slab: &Arc<Slab>, next: Option<&[u8]>, time: LogTime) {
    let slabs = segments[0].sweep().iter().flat_map(|sweep| sweep.slabs()).chain([slab]).cloned().collect();
    let sweep = Arc::new(SortedRun::new(header.clone(), slabs, next.map(Box::from), time));
    runs::weigh(&sweep, segments);
    for of_run in segments.chunk_by_mut(|a, b| a.run().id() == b.run().id()) {
        let rest = next.map(|next| Arc::new(of_run[0].run().swept_until(next)));
        for settled in of_run {
            let listing = Listing { run: sweep.clone(), ordinals: settled.ordinals_in(header) };
            match &rest {
                Some(rest) => (settled.lists.run, settled.sweep) = (rest.clone(), Some(listing)),
                None => (settled.lists, settled.sweep) = (listing, None),
            }
        }
    }
}

impl Claim {
    /// The place of its first segment in its table as that is now. A run's segments may have been merged while it was swept.
    fn start_in(&self, table: &[Settled]) -> Option<usize> {
        let id = |it: &Settled| if matches!(self.work, Work::Slab(_)) { it.run().id() } else { it.segment.id };
        table.iter().position(|settled| id(settled) == id(&self.sources[0]))
    }
}

impl Output {
    pub fn bytes(&self) -> u64 {
        match self {
            Output::Segment(segment, run) => segment.bytes() + run.as_ref().map_or(0, |run| run.bytes()),
            Output::Pieces(pieces) => pieces.iter().map(|(piece, _)| piece.bytes()).sum(),
            Output::Slab(_, slab, _) => slab.bytes(),
        }
    }

    /// Those that it has written.
    fn file_names(&self) -> Vec<String> {
        match self {
            Output::Segment(segment, run) => {
                segment::file_names(segment.id).into_iter().take(1 + usize::from(run.is_some())).collect()
            }
            Output::Pieces(pieces) => pieces.iter().map(|(piece, _)| Segment::file_name(piece.id)).collect(),
            Output::Slab(header, slab, _) => {
                let header = (header.id == slab.id).then(|| Header::file_name(header.id));
                header.into_iter().chain([Slab::file_name(slab.id)]).collect()
            }
        }
    }
}
