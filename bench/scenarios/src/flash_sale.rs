//! Calm traffic, then every edit puts a listing on sale until enough are, then the usual edits again.

use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use anyhow::Result;
use faults::chart::seconds;
use referee::history::{SECOND, Write};
use referee::run::micros;
use referee::sale;
use referee::target::positive;

const BEFORE: f64 = 10.0;
const AFTER: f64 = 20.0;
/// The limits must hold in each such span, or a stall while the tag heats up would vanish in the rest.
const JUDGED_SPAN: u64 = 10 * SECOND;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second. The sale goes at the rate of edits that comes with it
    #[arg(long, value_parser = positive)]
    rate: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let workload = &stage.target.market.workload;
    let size = sale::size(workload.listings);
    let from = micros(WARMUP + BEFORE);
    let length = (size as f64 / (options.rate * workload.edits.per_search)).ceil();
    let mut traffic = stage.traffic(options.rate, BEFORE + length + AFTER)?;
    traffic.sale_from = Some(from);
    let Recording { history, .. } = stage.record(&traffic, None)?;

    let tags = |write: &&Write| write.acknowledged().and(write.before).is_some_and(|old| sale::joins(old, write.rev));
    let tagged = history.writes().filter(tags).count() as u64;
    let last = history.bulks.iter().rfind(|bulk| bulk.writes.iter().any(|write| tags(&write)));
    let to = last.map_or(from, |bulk| bulk.trip.done);
    // As many may be missing as the limits allow to fail.
    let complete = size - tagged <= size / 10_000;
    stage.verdicts.expect(complete, format!("{tagged} of {size} listings were tagged, in {:.1} s", seconds(to - from)));
    stage.verdicts.limits(&history, micros(WARMUP)..history.end, JUDGED_SPAN);
    stage.save("flash-sale.svg", timeline::plot(stage.title("Flash sale", options.rate), &history, "tagging", from..to))
}
