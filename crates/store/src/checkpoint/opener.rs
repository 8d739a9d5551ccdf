//! The records of checkpoints and pins, and how the files that they name are opened.

use super::dead_file::DeadFileRecord;
use super::{Checkpoint, Flaws, Settled};
use crate::RowId;
use crate::pinned::{PinnedSnapshot, Young};
use crate::runs::{self, Listing};
use epochal_compat::Since;
use epochal_model::{Epoch, Era, IndexId, LogTime};
use epochal_platform::{Dir, is_damage};
use epochal_segment::codec::damaged;
use epochal_segment::damage::Damage;
use epochal_segment::deletes::RowSet;
use epochal_segment::{Header, Rewinds, Segment, Slab, SortedRun, Soundness};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map::Entry};
use std::ops::Range;
use std::{io, sync::Arc};

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub epoch: Epoch,
    time: LogTime,
    tables: BTreeMap<IndexId, Vec<(SegmentName, Arc<RowSet>)>>,
    era: Since<10, Era>,
    /// Those that are no segment's own.
    runs: Since<10, BTreeMap<IndexId, Vec<RunRecord>>>,
}

#[derive(Serialize, Deserialize)]
struct SegmentName {
    id: u64,
    /// Those of its rows and of its own lists, if it has any. They tell the right files from others that are just as intact.
    checksums: [u64; 2],
}

#[derive(PartialEq, Serialize, Deserialize)]
struct RunRecord {
    id: u64,
    checksum: u64,
    /// Their places in the table.
    segments: Range<usize>,
    slabs: Vec<SlabRecord>,
    /// Set if it is a sweep. Its sources have the terms from this one on.
    until: Option<Box<[u8]>>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct SlabRecord {
    id: u64,
    checksum: u64,
    first: Box<[u8]>,
    versions: u32,
}

#[derive(Serialize, Deserialize)]
pub struct PinnedRecord {
    pub epoch: Epoch,
    pins: Vec<Epoch>,
    base: Record,
    young: BTreeMap<IndexId, Vec<YoungRecord>>,
    /// For each of [`PinnedSnapshot::segments`], the generation's deletes up to its last pin. Each is the row's distance from
    /// the one before, and the place of the first pin that does not see it.
    deletes: Vec<Vec<(u32, u32)>>,
}

#[derive(Serialize, Deserialize)]
struct YoungRecord {
    segment: SegmentName,
    born: Vec<RowId>,
    rewinds_checksum: u64,
}

impl SegmentName {
    fn of(segment: &Segment, run: &SortedRun) -> SegmentName {
        let of_lists = if run.header.is_own { run.slabs()[0].checksum() } else { 0 };
        SegmentName { id: segment.id, checksums: [segment.rows.checksum, of_lists] }
    }
}

impl Record {
    /// It leaves out the dead rows that are in a file.
    pub fn of(checkpoint: &Checkpoint, dead_file: Option<&DeadFileRecord>) -> Record {
        let of_segment = |it: &Settled| {
            let is_in_file = dead_file.is_some_and(|file| file.has(it.segment.id));
            (SegmentName::of(&it.segment, it.run()), if is_in_file { Arc::default() } else { it.dead.clone() })
        };
        let tables = checkpoint.tables.iter().map(|(&index, table)| (index, table.iter().map(of_segment).collect()));
        let runs = checkpoint.tables.iter().map(|(&index, table)| (index, RunRecord::all_of(table)));
        Record {
            epoch: checkpoint.epoch,
            time: checkpoint.time,
            tables: tables.collect(),
            era: Since(checkpoint.era),
            runs: Since(runs.filter(|(_, runs)| !runs.is_empty()).collect()),
        }
    }

    /// Puts those back, given by the numbers of their segments.
    pub fn take_dead_rows(&mut self, mut all: BTreeMap<u64, Arc<RowSet>>) {
        for (name, dead) in self.tables.values_mut().flatten() {
            all.remove(&name.id).into_iter().for_each(|found| *dead = found);
        }
    }
}

impl RunRecord {
    fn all_of(table: &[Settled]) -> Vec<RunRecord> {
        let of_slab = |slab: &Arc<Slab>| SlabRecord {
            id: slab.id,
            checksum: slab.checksum(),
            first: slab.first.clone(),
            versions: slab.versions,
        };
        let of_run = |(run, first, segments): (&Arc<SortedRun>, usize, &[Settled])| RunRecord {
            id: run.id(),
            checksum: run.header.rows.checksum,
            segments: first..first + segments.len(),
            slabs: run.slabs().iter().map(of_slab).collect(),
            until: run.until().map(Box::from),
        };
        runs::all_runs(table).filter(|(run, ..)| !run.header.is_own).map(of_run).collect()
    }
}

impl PinnedRecord {
    pub fn of(pinned: &PinnedSnapshot) -> PinnedRecord {
        let record = |young: &Arc<Young>| YoungRecord {
            segment: SegmentName::of(&young.segment, &young.run),
            born: young.born.clone(),
            rewinds_checksum: young.rewinds.checksum(),
        };
        let deletes = pinned.segments().map(|(segment, settled)| {
            let mut deletes = Vec::new();
            let mut last = 0;
            for row in segment.deletes.unsettled(settled.unwrap_or(&RowSet::default())) {
                let pin = pinned.pins.partition_point(|&pin| !segment.deletes.is_dead(row, pin));
                if pin < pinned.pins.len() {
                    deletes.push((row - std::mem::replace(&mut last, row), pin as u32));
                }
            }
            deletes
        });
        PinnedRecord {
            epoch: pinned.epoch,
            pins: pinned.pins.clone(),
            base: Record::of(&pinned.base, None),
            young: pinned.young.iter().map(|(&index, young)| (index, young.iter().map(record).collect())).collect(),
            deletes: deletes.collect(),
        }
    }
}

/// A table's runs that are no segment's own, each with the places of its segments.
type SharedRuns = Vec<(Range<usize>, Arc<SortedRun>)>;

/// Opens each file once, however many records name it.
pub struct Opener<'a> {
    dir: &'a Dir,
    segments: BTreeMap<u64, Arc<Segment>>,
    own_runs: BTreeMap<u64, Arc<SortedRun>>,
    headers: BTreeMap<u64, Arc<Header>>,
    slabs: BTreeMap<u64, Arc<Slab>>,
}

impl<'a> Opener<'a> {
    pub fn new(dir: &'a Dir) -> Opener<'a> {
        let (segments, own_runs, headers, slabs) = Default::default();
        Opener { dir, segments, own_runs, headers, slabs }
    }

    /// A number that no file has which it has opened.
    pub fn next_id(&self) -> u64 {
        self.segments.keys().chain(self.headers.keys()).chain(self.slabs.keys()).max().map_or(0, |id| id + 1)
    }

    /// Those of all the runs that it has opened.
    pub fn headers(&self) -> impl Iterator<Item = &Arc<Header>> {
        self.own_runs.values().map(|run| &run.header).chain(self.headers.values())
    }

    pub fn checkpoint(&mut self, record: Record) -> io::Result<Checkpoint> {
        let Record { epoch, time, tables, era: Since(era), runs: Since(mut runs) } = record;
        let mut checkpoint = Checkpoint { epoch, time, era, ..Checkpoint::default() };
        for (index, records) in tables {
            let runs = self.shared_runs(runs.remove(&index).unwrap_or_default(), time)?;
            let table = checkpoint.tables.entry(index).or_default();
            for (place, (name, dead)) in records.into_iter().enumerate() {
                let segment = self.segment(&name, Soundness::Whole)?;
                let own = |opener: &mut Opener| opener.own_run(&name, &segment, Soundness::Whole);
                let lists = self.lists(&runs, place, table.last(), own)?;
                table.push(settle(segment, lists, dead, epoch));
            }
        }
        Ok(checkpoint)
    }

    /// The same, without the segments that are not sound enough.
    pub fn salvage(&mut self, record: Record, soundness: Soundness) -> io::Result<(Checkpoint, Flaws)> {
        let Record { epoch, time, tables, era: Since(era), runs: Since(mut runs) } = record;
        let mut checkpoint = Checkpoint { epoch, time, era, ..Checkpoint::default() };
        let mut flaws = Flaws::default();
        for (index, records) in tables {
            let records_of_runs = runs.remove(&index).unwrap_or_default();
            // Their segments then lack lists like any whose own are lost.
            let runs = Damage::catch(|| self.shared_runs(records_of_runs, time)).ok().and_then(Result::ok);
            let table: &mut Vec<Settled> = checkpoint.tables.entry(index).or_default();
            for (place, (name, dead)) in records.into_iter().enumerate() {
                let open = |soundness, has_lists: bool| {
                    let mut opener = Opener::new(self.dir);
                    let segment = opener.segment(&name, soundness)?;
                    let own = |opener: &mut Opener| opener.own_run(&name, &segment, soundness);
                    let lists = match has_lists {
                        true => opener.lists(runs.as_deref().unwrap_or_default(), place, table.last(), own)?,
                        false => (SortedRun::lost(&segment).into(), None),
                    };
                    io::Result::Ok(settle(segment, lists, dead.clone(), epoch))
                };
                let open = |soundness, has_lists| Damage::catch(|| open(soundness, has_lists))?;
                let opened = open(Soundness::Whole, true).or_else(|error: io::Error| {
                    flaws.cause.get_or_insert_with(|| error.to_string());
                    if soundness == Soundness::Whole {
                        return Err(error);
                    }
                    open(soundness, true).or_else(|_| open(Soundness::InPart, false))
                });
                match opened {
                    Ok(settled) => table.push(settled),
                    Err(error) if is_damage(&error) => {
                        flaws.gaps.push((index, table.last().map_or(0, |last| last.segment.rows.seqs().end)));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok((checkpoint, flaws))
    }

    pub fn pinned_snapshot(
        &mut self,
        PinnedRecord { epoch, pins, base, young, deletes }: PinnedRecord,
    ) -> io::Result<Arc<PinnedSnapshot>> {
        let mut pinned = PinnedSnapshot { epoch, pins, base: self.checkpoint(base)?.into(), young: BTreeMap::new() };
        for (index, records) in young {
            for YoungRecord { segment: name, born, rewinds_checksum } in records {
                let segment = self.segment(&name, Soundness::Whole)?;
                let run = self.own_run(&name, &segment, Soundness::Whole)?;
                let rewinds = Rewinds::open(self.dir, segment.id)?;
                if rewinds.checksum() != rewinds_checksum {
                    return Err(damaged(format!("segment {}'s rewinds are not those that were saved", segment.id)));
                }
                // This keeps the pins from its live docs, which take no row for unborn.
                segment.settle(&RowSet::default(), &RowSet::default(), epoch);
                let young = Young::new(segment, run, born, rewinds, &pinned.pins);
                pinned.young.entry(index).or_default().push(Arc::new(young));
            }
        }
        for ((segment, _), deletes) in pinned.segments().zip(deletes) {
            let mut row = 0;
            for (distance, pin) in deletes {
                row += distance;
                segment.inherit_delete(row, pinned.pins[pin as usize]);
            }
        }
        Ok(Arc::new(pinned))
    }

    /// The run and the sweep of the segment at a place, given the segment before it.
    fn lists(
        &mut self,
        runs: &[(Range<usize>, Arc<SortedRun>)],
        place: usize,
        before: Option<&Settled>,
        own: impl FnOnce(&mut Opener) -> io::Result<Arc<SortedRun>>,
    ) -> io::Result<(Arc<SortedRun>, Option<Arc<SortedRun>>)> {
        let around = || runs.iter().filter(|(places, _)| places.contains(&place)).map(|(_, run)| run.clone());
        let run = around().find(|run| run.until().is_none()).map_or_else(|| own(self), Ok)?;
        let sweep = around().find(|run| run.until().is_some());
        let run = match (before.map(Settled::run), sweep.as_ref().and_then(|sweep| sweep.until())) {
            (Some(same), _) if same.id() == run.id() => same.clone(),
            (_, Some(term)) => run.swept_until(term).into(),
            (_, None) => run,
        };
        Ok((run, sweep))
    }

    fn segment(&mut self, name: &SegmentName, soundness: Soundness) -> io::Result<Arc<Segment>> {
        check(self.dir, &Segment::file_name(name.id), name.checksums[0])?;
        once(&mut self.segments, name.id, || Segment::open(self.dir, name.id, soundness))
    }

    fn own_run(&mut self, name: &SegmentName, segment: &Segment, soundness: Soundness) -> io::Result<Arc<SortedRun>> {
        check(self.dir, &Slab::file_name(name.id), name.checksums[1])?;
        once(&mut self.own_runs, name.id, || SortedRun::open_own(self.dir, segment, soundness))
    }

    fn shared_runs(&mut self, records: Vec<RunRecord>, time: LogTime) -> io::Result<SharedRuns> {
        let Opener { dir, headers, slabs: opened, .. } = self;
        let open = |RunRecord { id, checksum, segments, slabs, until }| {
            check(dir, &Header::file_name(id), checksum)?;
            let header = once(headers, id, || Header::open(dir, id))?;
            let slabs = slabs.into_iter().map(|SlabRecord { id, checksum, first, versions }| {
                check(dir, &Slab::file_name(id), checksum)?;
                once(opened, id, || Slab::open(dir, id, &header, (&first, versions), Soundness::Whole))
            });
            let slabs = slabs.collect::<io::Result<_>>()?;
            Ok((segments, SortedRun::new(header, slabs, until, time).into()))
        };
        records.into_iter().map(open).collect()
    }
}

fn settle(
    segment: Arc<Segment>,
    (run, sweep): (Arc<SortedRun>, Option<Arc<SortedRun>>),
    dead: Arc<RowSet>,
    epoch: Epoch,
) -> Settled {
    let sweep = sweep.map(|sweep| Listing::new(sweep, &segment));
    Settled { sweep, ..Settled::new(segment, run, dead, epoch) }
}

fn once<T>(opened: &mut BTreeMap<u64, Arc<T>>, id: u64, open: impl FnOnce() -> io::Result<T>) -> io::Result<Arc<T>> {
    Ok(match opened.entry(id) {
        Entry::Occupied(entry) => entry.get().clone(),
        Entry::Vacant(entry) => entry.insert(open()?.into()).clone(),
    })
}

/// This comes first, because a file's footer is believed, and opening the file already follows it.
fn check(dir: &Dir, name: &str, checksum: u64) -> io::Result<()> {
    let is_right = dir.map(name)?.ends_with(&checksum.to_le_bytes());
    if is_right { Ok(()) } else { Err(damaged(format!("{name} is not the file that was saved"))) }
}
