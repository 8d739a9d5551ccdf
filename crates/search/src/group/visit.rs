//! One stop of a trip: get candidates, probe the lists that are here, then harvest them or send them on.
//!
//! Lists are sorted and cheap to intersect, while each row is a likely cache miss. So the driver first sieves its postings
//! by the values beside them, and rows are read last, for as few candidates as will do.

use super::harvest::{Harvester, find_rows};
use super::judge::Judge;
use super::list::ListReader;
use super::measure;
use super::rest::share_out;
use super::scan::{Run, Scan};
use crate::batch::Batch;
use crate::order::Bar;
use crate::packing::PackedBatch;
use crate::step::{Drive, List, Outcome, Reply, Source, Statistics, Task, Visit};
use epochal_model::{Error, ErrorKind, Seq, SortBy};
use epochal_store::{BLOCK, Part, Snapshot};
use std::cell::OnceCell;
use std::ops::Range;

/// How many candidates are harvested before the bar is looked at again.
const RUN: usize = 1024;

pub fn visit(snapshot: &Snapshot, visit: &Visit) -> Result<Reply, Error> {
    let (judge, statistics) = judge(snapshot, visit)?;
    let parts: Vec<Part> = snapshot.parts().filter(|part| !part.seqs().is_empty()).collect();
    let mut lists: Vec<&List> = visit.lists.iter().collect();
    if let Source::Drive(drive) = &visit.source {
        let rivals = lists.get_mut(..drive.rivals).filter(|rivals| !rivals.is_empty());
        let rivals = rivals.ok_or_else(|| malformed("has no list to drive"))?;
        rivals.sort_by_key(|list| statistics.length(list.id));
        if drive.longest.is_some_and(|longest| statistics.length(rivals[0].id) > Some(longest)) {
            return Ok(Reply::Declined(statistics));
        }
    }
    let lists: Vec<ListReader> =
        lists.into_iter().map(|list| ListReader::new(list, &visit.task.condition, snapshot, &parts)).collect();
    // See `Scan::best_run` and `Stop::drive`.
    let has_repeats = lists.first().is_some_and(|driver| driver.list.terms.len() > 1 || driver.has_repeaters());
    let skip = if let Source::Drive(drive) = &visit.source { drive.skip.unpack()? } else { Vec::new() };
    let stop = Stop {
        judge: &judge,
        parts: &parts,
        lists: &lists,
        repeaters: &OnceCell::new(),
        last: visit.last,
        harvester: Harvester::new(snapshot, &judge, &visit.progress, has_repeats),
    };
    let (outcome, rest) = match &visit.source {
        Source::Drive(drive) => stop.drive(snapshot, drive, &skip),
        Source::Carried(batch) => (stop.carry(batch.unpack()?), None),
    };
    let rest = match &visit.source {
        Source::Drive(drive) => rest.map(|range| share_out(&lists[0], &parts, range, drive)),
        Source::Carried(_) => None,
    };
    let work =
        |asked: &List| lists.iter().find(|reader| reader.list.id == asked.id).map_or(0, |reader| reader.work.get());
    Ok(Reply::Visited { outcome, rest, statistics, work: visit.lists.iter().map(work).collect() })
}

/// Measures the lists that the gateway asks about, and weighs their terms in the score.
fn judge<'a>(snapshot: &Snapshot, visit: &'a Visit) -> Result<(Judge<'a>, Statistics), Error> {
    let task: &Task = &visit.task;
    let key = task.sort.first().ok_or_else(|| malformed("has no sort key"))?;
    let mut fields = Vec::new();
    task.score.for_each_term(&mut |term| fields.push(term.field));
    fields.extend(task.sort.iter().filter_map(|key| if let SortBy::Field(id, _) = key.by { Some(id) } else { None }));
    if fields.iter().any(|field| field.0 == u16::MAX) {
        return Err(malformed("names a field that cannot have a column"));
    }
    let statistics = measure(snapshot, &visit.lists, &task.score.fields_to_measure(&visit.lists));
    let mut score = task.score.clone();
    statistics.weigh(&mut score);
    Ok((Judge { task, score, key }, statistics))
}

fn malformed(fault: &str) -> Error {
    ErrorKind::IllegalArgument.because(format!("a search step {fault}"))
}

struct Stop<'a, 'list> {
    judge: &'a Judge<'a>,
    parts: &'a [Part<'a>],
    /// The driver, if there is one, comes first.
    lists: &'a [ListReader<'list>],
    /// Those who repeat the driver's word, once no others can matter.
    repeaters: &'a OnceCell<ListReader<'list>>,
    last: bool,
    /// Takes nothing unless this is the last stop, but knows the bar.
    harvester: Harvester<'a>,
}

impl<'a, 'list> Stop<'a, 'list> {
    fn drive(mut self, snapshot: &'list Snapshot, drive: &Drive, skip: &'a [Seq]) -> (Outcome, Option<Range<Seq>>) {
        let (driver, repeaters) = (&self.lists[0], self.repeaters);
        let mut scan = Scan::new(driver, self.parts, self.judge, drive.range.clone(), skip, drive.budget as usize);
        driver.open(drive.range.clone());
        let (mut onward, mut run_sizes) = (Vec::new(), self.run_sizes());
        loop {
            // Few documents repeat a word, and they are listed apart. Some may then be harvested a second time.
            if repeaters.get().is_none()
                && driver.has_repeaters()
                && self.judge.needs_repeats(driver.list.id, self.harvester.bar_to_matter())
            {
                let (repeaters, (range, budget)) =
                    (repeaters.get_or_init(|| driver.repeaters(snapshot)), scan.unread());
                repeaters.open(range.clone());
                scan = Scan::new(repeaters, self.parts, self.judge, range, skip, budget);
            }
            let run = match self.harvester.aim(self.last, self.last && self.lists.len() == 1) {
                aim if self.last && aim.bar_to_matter() != Bar::NONE => scan.best_run(aim),
                aim => scan.newest_run(run_sizes.next().unwrap_or(usize::MAX), aim),
            };
            let Some(Run { part, mut batch, bystanders }) = run else { break };
            if !batch.is_empty() {
                self.probe(&self.lists[1..], &mut batch);
                if self.last {
                    self.harvester.take(part, batch);
                } else {
                    self.screen(part, &mut batch);
                    onward.extend(Some(batch).filter(|batch| !batch.is_empty()));
                }
            }
            self.harvester.count(part, &bystanders);
            if self.harvester.is_done() {
                scan.abandon();
            }
        }
        let batch = Batch::concat(onward.into_iter().rev().collect());
        let rest = scan.rest();
        driver.work.update(|work| work + repeaters.get().map_or(0, |repeaters| repeaters.work.get()));
        (self.outcome(&batch), rest)
    }

    fn carry(mut self, mut batch: Batch) -> Outcome {
        self.probe(self.lists, &mut batch);
        if self.last {
            let mut run_sizes = self.run_sizes().skip(2);
            for &part in self.parts.iter().rev() {
                let mut places = batch.places(part.seqs());
                while !places.is_empty() && !self.harvester.is_done() {
                    let start = places.end - places.len().min(run_sizes.next().unwrap_or(usize::MAX));
                    self.harvester.take(part, batch.slice(start..places.end));
                    places.end = start;
                }
            }
        } else {
            self.judge.sift_by_score(None, &mut batch, self.harvester.bar_to_matter());
        }
        self.outcome(&batch)
    }

    /// Short runs pay only if the harvest of one can save work on the next. The first are there to set the bar.
    fn run_sizes(&self) -> impl Iterator<Item = usize> + use<> {
        let longest = if self.judge.task.aggregations.is_empty() { RUN } else { 4 * RUN };
        std::iter::successors(self.last.then_some(BLOCK), move |size| Some(longest.min(2 * size)))
    }

    fn probe(&self, lists: &[ListReader], batch: &mut Batch) {
        lists.iter().for_each(|list| list.probe(batch));
        self.judge.sift(None, batch);
    }

    /// Keeps candidates that cannot enter the page from leaving the driver, which has their rows.
    fn screen(&self, part: Part, batch: &mut Batch) {
        let bar = self.harvester.bar_to_matter();
        if bar == Bar::NONE || self.judge.key.by == SortBy::Score {
            // Rows would tighten the bounds of scores too little to pay for reading them.
            return self.judge.sift_by_score(Some(part), batch, bar);
        }
        let ceiling = self.harvester.ceiling();
        find_rows(part, batch);
        let merits = self.judge.merits(Some(part), batch);
        let may_enter = |(&merit, &seq)| bar.admits(merit, seq) && ceiling.is_none_or(|top| merit <= top);
        let keep: Vec<bool> = merits.iter().zip(&batch.seqs).map(may_enter).collect();
        batch.retain(&keep);
        self.judge.sift(Some(part), batch);
    }

    fn outcome(self, batch: &Batch) -> Outcome {
        if self.last { Outcome::Harvest(self.harvester.finish()) } else { Outcome::Onward(PackedBatch::new(batch)) }
    }
}
