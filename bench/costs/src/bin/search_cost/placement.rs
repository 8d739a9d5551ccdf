//! The index, with the splits, marks and common words that a cluster's gateway would give it.

use anyhow::Result;
use epochal_heat::{Counter, Heat};
use epochal_model::{Grouping, Index, IndexId, Placement};
use epochal_source::{Analysis, parse_mapping};
use referee::{market::Market, wire};
use std::sync::Arc;

/// A gateway looks so often, at so many versions, before an index that is being loaded counts as large.
const LOOKS: u64 = 20;
const SAMPLED: u64 = 2000;
const WRITTEN_BETWEEN_LOOKS: u64 = 50_000;

/// All advice holds from the first seq, as it does once the sweeps have ended.
pub fn index(market: &Market, groups: u16) -> Result<Index> {
    let mut index = Index {
        id: IndexId(0),
        name: "listings".into(),
        shards: 240,
        groups: Grouping::founding(groups),
        regrouping: None,
        schema: parse_mapping(&serde_json::from_str(wire::MAPPINGS)?)?,
        splits: Vec::new(),
        common_words: Default::default(),
        splits_hot_terms: true,
        keeps_words_together: epochal_compat::Since(true),
    };
    let mut heat = Heat::default();
    let mut analysis = Analysis::default();
    for look in 0..LOOKS {
        let mut counter = Counter::default();
        for document in (0..SAMPLED).filter_map(|id| wire::document(market, SAMPLED * look + id, 0)) {
            analysis.read(&index.schema, document.as_bytes())?;
            counter.version(&index, analysis.lengths(), analysis.terms().map(|(term, _)| term));
        }
        heat.add_writes(counter.finish(), (look + 1) * WRITTEN_BETWEEN_LOOKS);
        follow(&heat, &mut index);
    }
    Ok(index)
}

/// What `gateway/heat/watch.rs` proposes after each look.
fn follow(heat: &Heat, index: &mut Index) {
    let (filters, advice) = (heat.unmarked_filters(index), heat.advise(index));
    filters.iter().for_each(|term| index.mark_filter(term, 0));
    for (term, pieces) in advice {
        let placement = Placement { from: 0, pieces };
        match index.is_word(term.as_bytes()) {
            true => index.place_unmarked(&term, placement),
            false => index.edit_split(&term, |split| split.place(placement)),
        }
    }
    if let Some(words) = heat.common_words(index) {
        Arc::make_mut(&mut index.common_words).replace(0, words);
    }
}
