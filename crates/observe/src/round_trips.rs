//! The histogram of searches' round trips. The gateway keeps its counts, and the library's own histograms cannot be given any.

use epochal_gateway::RoundTrips;
use prometheus::core::{Collector, Desc};
use prometheus::proto::{Bucket, MetricFamily};
use prometheus::{Histogram, HistogramOpts};

pub struct RoundTripCollector {
    /// It stays empty, and gives the name and the shape.
    template: Histogram,
    counts: RoundTrips,
    searches: u64,
}

impl RoundTripCollector {
    pub fn new(counts: RoundTrips, searches: u64) -> RoundTripCollector {
        let help = "How many round trips each search waited for in a row, after that for the watermark.";
        let options = HistogramOpts::new("epochal_search_round_trips", help);
        RoundTripCollector { template: Histogram::with_opts(options).expect("a valid name"), counts, searches }
    }
}

impl Collector for RoundTripCollector {
    fn desc(&self) -> Vec<&Desc> {
        self.template.desc()
    }

    fn collect(&self) -> Vec<MetricFamily> {
        let bucket = |(bound, searches): (u32, u64)| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(bound.into());
            bucket.set_cumulative_count(searches);
            bucket
        };
        let mut histogram = prometheus::proto::Histogram::default();
        histogram.set_bucket(RoundTrips::BOUNDS.into_iter().zip(self.counts.at_most).map(bucket).collect());
        histogram.set_sample_count(self.searches);
        histogram.set_sample_sum(self.counts.sum as f64);
        let mut families = self.template.collect();
        families[0].mut_metric()[0].set_histogram(histogram);
        families
    }
}
