//! On a machine that is nearly full, the memory that a merge's sources leave goes at once to the pages that it has pushed out.

use crate::checkpoint::Settled;
use crate::runs::by_run;
use crate::store::Shared;
use epochal_platform::paging::{bring_back, release};
use epochal_segment::SortedRun;
use std::collections::BTreeSet;

/// What is brought back comes in such pages, if it begins at one.
const HUGE_PAGE_BYTES: usize = 2 << 20;

impl Shared {
    /// Has those files of a merge's sources leave memory first that are no longer read. Gives how much of them was there.
    pub(super) fn release(&self, sources: &[Settled]) -> usize {
        let checkpoint = self.state.read().checkpoint.clone();
        let kept = BTreeSet::from_iter(checkpoint.files().map(|(name, _)| name));
        let gone = sources.iter().map(|it| it.segment.file()).chain(by_run(sources).flat_map(|it| it[0].run().files()));
        let released: usize = gone.filter(|(name, _)| !kept.contains(name)).map(|(_, bytes)| release(&bytes)).sum();
        // A segment's own lists are one file, which stays until the sweep has passed all of it.
        let runs = checkpoint.tables.values().flatten().map(Settled::run).filter(|run| run.header.is_own);
        let swept = runs.filter(|run| !run.is_whole() && sources.iter().any(|it| it.run().id() == run.id()));
        swept.for_each(|run| _ = release(run.passed_bytes()));
        released
    }

    /// Pages that searches need would come back one at a time. So this brings them back in sequence, as far as so many bytes go.
    /// Every page of a group's rows is soon wanted, so they are first. Of either kind of file, those written last are.
    pub(super) fn refill(&self, mut room: usize) {
        let checkpoint = self.state.read().checkpoint.clone();
        let mut segments = Vec::from_iter(checkpoint.tables.values().flatten().map(|settled| &settled.segment));
        segments.sort_by_key(|segment| segment.id);
        segments.iter().rev().for_each(|segment| bring_back(&segment.file().1, &mut room));
        let mut runs: Vec<&SortedRun> = checkpoint.runs().collect();
        runs.sort_by_key(|run| run.id());
        for run in runs.into_iter().rev() {
            let mut passed = run.passed_bytes().len() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            run.files().for_each(|(_, bytes)| bring_back(&bytes[std::mem::take(&mut passed)..], &mut room));
        }
    }
}
