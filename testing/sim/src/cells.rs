//! What the partitions have told of codebooks, and of the cells that vectors are in. No client is told, but answers go by it.

use epochal_events::Event;
use epochal_model::{Cell, Epoch, Revision, Seq};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// That of one index, which has one field of vectors.
#[derive(Clone, Default)]
pub struct CellHistory {
    /// By their seqs.
    pub revisions: BTreeMap<Seq, (Epoch, Revision)>,
    /// The cell of each vector, by its version's id, epoch and seq, and by its place in that.
    pub versions: BTreeMap<(String, Epoch, Seq), BTreeMap<usize, Cell>>,
}

thread_local! {
    /// By the names of the indexes. A simulated cluster runs on one thread.
    static HISTORIES: RefCell<BTreeMap<String, CellHistory>> = RefCell::default();
}

impl CellHistory {
    /// All so far, in the simulation that runs on this thread.
    pub fn of(index: &str) -> CellHistory {
        HISTORIES.with_borrow(|all| all.get(index).cloned().unwrap_or_default())
    }

    pub(crate) fn forget_all() {
        HISTORIES.take();
    }

    pub(crate) fn note(event: Event) {
        let (Event::Filed { index, .. } | Event::Revised { index, .. }) = event else { return };
        HISTORIES.with_borrow_mut(|all| {
            let history = all.entry(index.into()).or_default();
            if let Event::Filed { epoch, id, seq, place, cell, .. } = event {
                history.versions.entry((id.into(), Epoch(epoch), seq)).or_default().insert(place, Cell(cell));
            } else if let Event::Revised { epoch, seq, encoded, .. } = event {
                let revision = epochal_compat::decode(encoded).expect("a gateway has encoded it");
                history.revisions.insert(seq, (Epoch(epoch), revision));
            }
        });
    }
}
