//! Which [runs](SortedRun) have the lists of which segments.
//!
//! ```text
//!  terms    a sweep's slabs  [========================]
//!    |                       [========================]    <- it has come this far
//!    v      older runs       [-------------] [---] [--] [-] [-]
//!                            [-------------] [---] [--] [-] [-]
//!           segments         [---][---][---] [][-] [--] [-] [-]    -> seqs
//! ```
//!
//! Each segment is in one run, along with its neighbours, and perhaps in a sweep that is taking that run over.

use crate::checkpoint::Settled;
use epochal_model::Seq;
use epochal_segment::{Header, Members, Ordinals, Segment, SortedRun};
use std::sync::Arc;

/// A run, as one of its segments has it.
#[derive(Clone)]
pub struct Listing {
    pub run: Arc<SortedRun>,
    pub ordinals: Arc<Ordinals>,
}

/// A run, as snapshots read it.
#[derive(Clone)]
pub struct TableRun {
    pub run: Arc<SortedRun>,
    /// The place of its first segment.
    pub first: usize,
    /// Unless it is that segment's own.
    pub members: Option<Arc<Members>>,
}

impl Listing {
    pub fn new(run: Arc<SortedRun>, segment: &Segment) -> Listing {
        Listing { ordinals: Arc::new(Ordinals::new(&run.header, segment)), run }
    }
}

impl Settled {
    pub fn run(&self) -> &Arc<SortedRun> {
        &self.lists.run
    }

    pub fn sweep(&self) -> Option<&Arc<SortedRun>> {
        self.sweep.as_ref().map(|sweep| &sweep.run)
    }

    /// Its keywords' ordinals under a header, which may be that of its run, of its sweep, or new.
    pub fn ordinals_in(&self, header: &Header) -> Arc<Ordinals> {
        let known = [&self.lists].into_iter().chain(&self.sweep).find(|listing| listing.run.id() == header.id);
        known.map_or_else(|| Ordinals::new(header, &self.segment).into(), |listing| listing.ordinals.clone())
    }

    /// Those of its run and its sweep.
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        [self.run()].into_iter().chain(self.sweep()).map(|run| &*run.header)
    }
}

/// The segments of each of a table's runs, other than sweeps.
pub fn by_run(table: &[Settled]) -> impl Iterator<Item = &[Settled]> + Clone {
    table.chunk_by(|a, b| a.run().id() == b.run().id())
}

/// Each of a table's runs, with the place of its first segment and all of those. A sweep comes just after its sources.
pub fn all_runs(table: &[Settled]) -> impl Iterator<Item = (&Arc<SortedRun>, usize, &[Settled])> {
    let sweep_at = |place: usize| Some(table.get(place)?.sweep()?.id());
    let firsts =
        by_run(table).scan(0, |next, segments| Some((std::mem::replace(next, *next + segments.len()), segments)));
    firsts.flat_map(move |(first, segments)| {
        let end = first + segments.len();
        let sweep = segments[0].sweep().filter(|sweep| sweep_at(end) != Some(sweep.id())).map(|sweep| {
            let first = (0..first).rfind(|&place| sweep_at(place) != Some(sweep.id())).map_or(0, |before| before + 1);
            (sweep, first, &table[first..end])
        });
        [(segments[0].run(), first, segments)].into_iter().chain(sweep)
    })
}

impl TableRun {
    pub fn all_of(table: &[Settled]) -> Vec<TableRun> {
        let of = |(run, first, segments): (&Arc<SortedRun>, _, _)| TableRun {
            run: run.clone(),
            first,
            members: (!run.header.is_own).then(|| members(&run.header, segments).into()),
        };
        all_runs(table).map(of).collect()
    }
}

/// Some segments under a header.
pub fn members(header: &Arc<Header>, segments: &[Settled]) -> Members {
    let member = |settled: &Settled| (settled.segment.clone(), settled.dead.clone(), settled.ordinals_in(header));
    Members::new(header.clone(), segments.iter().map(member))
}

/// How many of these segments' rows were alive at their checkpoint.
pub fn living(segments: &[Settled]) -> u32 {
    segments.iter().map(|settled| settled.segment.rows.len() - settled.dead.len()).sum()
}

/// Tells a run which rows of its segments were alive at their checkpoint, which is the newest.
pub fn weigh(run: &SortedRun, segments: &[Settled]) {
    run.weigh(|seq: Seq| {
        let home = segments.iter().find(|settled| seq < settled.segment.rows.seqs().end);
        home.is_some_and(|home| home.segment.rows.find(seq).is_some_and(|row| !home.dead.contains(row)))
    });
}
