//! Filters the sources that updates asked to be shown. They come whole from the partitions, because a filter only shapes
//! an answer, and every write in the cluster would wait for one that ran while its epoch was applied.

use epochal_dsl::failure::Result;
use epochal_model::{ErrorKind, SourceFilter, WriteOutcome};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_source::Projection;
use std::sync::Arc;

/// So much work, in bytes scanned, is done whatever the time.
const ALWAYS_DONE: usize = 512 << 10;

/// A request's filters, each with the place of its write. Those from the URL share one.
#[derive(Default)]
pub struct Filters(Vec<(usize, Arc<SourceFilter>)>);

impl Filters {
    pub fn add(&mut self, place: usize, filter: Option<Arc<SourceFilter>>) {
        self.0.extend(filter.filter(|filter| **filter != SourceFilter::All).map(|filter| (place, filter)));
    }

    pub fn apply(mut self, outcomes: &mut [WriteOutcome], deadline: Deadline) -> Result<()> {
        let work_of = |(place, filter): &(usize, Arc<SourceFilter>)| {
            outcomes[*place].shown.as_ref().map_or(0, |source| source.len() * filter.scans())
        };
        let work = self.0.iter().map(work_of).sum();
        in_proportion_to(work, || {
            self.0.sort_unstable_by_key(|(_, filter)| Arc::as_ptr(filter));
            for alike in self.0.chunk_by(|a, b| Arc::ptr_eq(&a.1, &b.1)) {
                let projection = Projection::new(&alike[0].1);
                for &(place, _) in alike {
                    if work > ALWAYS_DONE && deadline.has_passed() {
                        let reason =
                            "the writes were made, but the [timeout] ran out while their [_source] was filtered";
                        return Err(ErrorKind::OutcomeUnknown.because(reason).into());
                    }
                    let Some(source) = &mut outcomes[place].shown else { continue };
                    let mut filtered = Vec::new();
                    projection.apply(source, &mut filtered);
                    *source = filtered.into();
                }
            }
            Ok(())
        })
    }
}
