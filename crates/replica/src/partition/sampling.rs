//! Tells which terms are being written, by reading the newest documents again. Applying an epoch pays nothing for it.

use crate::partition::documents::written_source;
use epochal_heat::{Counter, Sample};
use epochal_model::Seq;
use epochal_routes::messages::SampleWrites;
use epochal_source::Analysis;
use epochal_store::Snapshot;

const MAX_VERSIONS: usize = 2000;
const MAX_BYTES: usize = 4 << 20;
/// Other partitions have most of the seqs.
const MAX_SEQS: Seq = 1 << 18;

/// The sample, and the seq above the newest version.
pub(crate) fn sample(snapshot: &Snapshot, SampleWrites { index, since, .. }: &SampleWrites) -> (Sample, Seq) {
    let end = snapshot.parts().map(|part| part.seqs().end).max().unwrap_or(0);
    let rows = (end.saturating_sub(MAX_SEQS).max(*since)..end).rev().filter_map(|seq| snapshot.row(seq));
    let mut counter = Counter::default();
    let mut analysis = Analysis::default();
    let mut blob = Vec::new();
    let mut versions = 0;
    let mut bytes = 0;
    for row in rows {
        // A reissue is no sign of heat: counting it would keep a term hot for as long as it was being sent home.
        let Some(source) = written_source(&row, &mut blob) else { continue };
        if analysis.read(&index.schema, source).is_ok() {
            // Prefixes are many and alike in length, so their hashes deal them out well enough without a reissue.
            let terms = analysis.fields_terms().filter(|&(field, ..)| !index.schema.field(field).is_of_word_prefixes());
            counter.version(index, analysis.lengths(), terms.map(|(_, term, _)| term));
        }
        versions += 1;
        bytes += source.len();
        if versions == MAX_VERSIONS || bytes >= MAX_BYTES {
            break;
        }
    }
    (counter.finish(), end)
}
