//! Filters the sources that updates asked to be shown. They come whole from the partitions, because a filter only shapes
//! an answer, and every write in the cluster would wait for one that ran while its epoch was applied.

use epochal_model::{SourceFilter, WriteOutcome};
use epochal_platform::in_proportion_to;
use epochal_source::Projection;
use std::sync::Arc;

/// A request's filters, each with the place of its write. Those from the URL share one.
#[derive(Default)]
pub struct Filters(Vec<(usize, Arc<SourceFilter>)>);

impl Filters {
    pub fn add(&mut self, place: usize, filter: Option<Arc<SourceFilter>>) {
        self.0.extend(filter.filter(|filter| **filter != SourceFilter::All).map(|filter| (place, filter)));
    }

    pub fn apply(mut self, outcomes: &mut [WriteOutcome]) {
        let bytes = self.0.iter().flat_map(|&(place, _)| &outcomes[place].shown).map(|source| source.len()).sum();
        in_proportion_to(bytes, || {
            self.0.sort_unstable_by_key(|(_, filter)| Arc::as_ptr(filter));
            for alike in self.0.chunk_by(|a, b| Arc::ptr_eq(&a.1, &b.1)) {
                let projection = Projection::new(&alike[0].1);
                for &(place, _) in alike {
                    let Some(source) = &mut outcomes[place].shown else { continue };
                    let mut filtered = Vec::new();
                    projection.apply(source, &mut filtered);
                    *source = filtered.into();
                }
            }
        });
    }
}
