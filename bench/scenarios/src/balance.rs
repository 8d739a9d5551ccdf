//! How evenly the shards share the work, by the counters of the status page.

use anyhow::Result;
use referee::http::Request;
use referee::target::Target;
use serde::Deserialize;
use std::fmt;

#[derive(Deserialize)]
pub struct Shards {
    shards: Vec<Shard>,
}

#[derive(Deserialize)]
struct Shard {
    index: String,
    shard: u32,
    postings_written: u64,
    /// The first version does not count these.
    #[serde(default)]
    postings_read: u64,
}

impl Shards {
    pub fn read(target: &Target) -> Result<Shards> {
        let mut status: Shards = target.insist(&Request::new("GET", "/_epochal/status", ""))?;
        status.shards.retain(|shard| shard.index == target.options.index);
        Ok(status)
    }

    pub fn since(&self, earlier: &Shards) -> Shards {
        let difference = |now: &Shard| {
            let then = earlier.shards.iter().find(|then| then.shard == now.shard);
            let [postings_written, postings_read] =
                [Shard::written, Shard::read].map(|counter| counter(now).saturating_sub(then.map_or(0, counter)));
            Shard { index: now.index.clone(), shard: now.shard, postings_written, postings_read }
        };
        Shards { shards: self.shards.iter().map(difference).collect() }
    }

    /// The busiest shard's `postings_written` over the mean, if any were written.
    pub fn write_skew(&self) -> Option<f64> {
        Some(self.busiest(Shard::written)?.1)
    }

    fn busiest(&self, counter: fn(&Shard) -> u64) -> Option<(u32, f64)> {
        let mean = self.shards.iter().map(counter).sum::<u64>() as f64 / self.shards.len() as f64;
        let busiest = self.shards.iter().max_by_key(|shard| counter(shard)).filter(|_| mean > 0.0)?;
        Some((busiest.shard, counter(busiest) as f64 / mean))
    }
}

impl Shard {
    fn written(&self) -> u64 {
        self.postings_written
    }

    fn read(&self) -> u64 {
        self.postings_read
    }
}

impl fmt::Display for Shards {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ratios = [("postings_written", self.busiest(Shard::written)), ("postings_read", self.busiest(Shard::read))];
        let ratios = ratios
            .iter()
            .filter_map(|(name, busiest)| busiest.map(|(shard, ratio)| format!("{name} {ratio:.2} (shard {shard})")));
        f.write_str(&ratios.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shards(written: [u64; 3]) -> Shards {
        let shard = |(shard, postings_written)| Shard { index: "i".into(), shard, postings_written, postings_read: 0 };
        Shards { shards: (0..).zip(written).map(shard).collect() }
    }

    #[test]
    fn an_even_load_does_not_hide_an_uneven_run() {
        let before = shards([1000, 1000, 1000]);
        let after = shards([1010, 1040, 1010]);
        assert_eq!(after.since(&before).to_string(), "postings_written 2.00 (shard 1)");
        assert_eq!(after.since(&after).write_skew(), None);
    }
}
