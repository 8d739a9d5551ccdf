//! One rate for a while.

use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use anyhow::Result;
use referee::run::micros;
use referee::target::positive;

const MAX_SKEW: f64 = 1.5;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    #[arg(long, default_value = "60", value_parser = positive)]
    seconds: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let Recording { history, shards, .. } = stage.record(&stage.traffic(options.rate, options.seconds)?, None)?;
    stage.verdicts.limits(&history, micros(WARMUP)..history.end, history.end);
    if !stage.target.options.peer {
        let skew = shards.and_then(|shards| shards.write_skew()).unwrap_or(f64::NAN);
        let what = format!("the busiest shard took {skew:.2} times the mean postings_written; the limit is {MAX_SKEW}");
        stage.verdicts.expect(skew <= MAX_SKEW, what);
    }
    stage
        .save("steady.svg", timeline::plot(stage.title("Steady", options.rate), &history, "warm-up", 0..micros(WARMUP)))
}
