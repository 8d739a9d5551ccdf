//! An oracle's table of word classes, for the experiment with ranked signatures.

use anyhow::Result;
use epochal_model::Index;
use epochal_source::Analysis;
use referee::{market::Market, wire};
use std::collections::HashMap;
use xxhash_rust::xxh3::xxh3_64;

const SAMPLED_LISTINGS: u64 = 100_000;
/// A term that is in fewer of those has the lowest class, and is left out of the table.
const MIN_LISTINGS: u32 = 16;

/// By a term's hash, the logarithm of how many listings of a sample have it.
pub fn classes(market: &Market, index: &Index) -> Result<HashMap<u64, u8>> {
    let is_signed: Vec<bool> = index.schema.signature_sources().map(|source| source.is_some()).collect();
    let mut analysis = Analysis::default();
    let mut counts = HashMap::<u64, u32>::new();
    for document in (0..SAMPLED_LISTINGS).filter_map(|id| wire::document(market, id, 0)) {
        analysis.read(&index.schema, document.as_bytes())?;
        for (_, term, _) in analysis.fields_terms().filter(|(field, ..)| is_signed[usize::from(field.0)]) {
            *counts.entry(xxh3_64(term)).or_default() += 1;
        }
    }
    counts.retain(|_, count| *count >= MIN_LISTINGS);
    println!("{} terms have a class above the lowest", counts.len());
    Ok(counts.into_iter().map(|(hash, count)| (hash, count.ilog2() as u8)).collect())
}
