//! Keeps the record of each index's [`Conversion`].

use super::State;
use crate::proposal::Outcome;
use epochal_model::{Conversion, IndexId, Seq};

impl State {
    /// In the first epoch of cluster version 8, before any batch. An index without a text has nothing to gain.
    pub(super) fn begin_conversions(&mut self) {
        let with_texts = self.catalog.current().filter(|index| index.schema.signature_sources().any(|it| it.is_some()));
        let conversions = with_texts.filter_map(|index| {
            let end = self.next_seqs.get(&index.id).copied().filter(|&end| end > 0)?;
            Some((index.id, Conversion { done: 0, end, since: self.sealed }))
        });
        self.edit_catalog().conversions.0 = conversions.collect();
    }

    pub(super) fn advance_conversion(&mut self, index: IndexId, done: Seq) -> Outcome {
        if let Some(&conversion) = self.catalog.conversions.0.get(&index).filter(|it| it.done < done) {
            let conversions = &mut self.edit_catalog().conversions.0;
            if done < conversion.end {
                conversions.insert(index, Conversion { done, ..conversion });
            } else {
                conversions.remove(&index);
            }
        }
        Outcome::Done
    }
}
