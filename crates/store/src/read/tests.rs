//! Bits that flip in what searches remember of a segment.

use super::OrdinalMap;
use crate::{ChangeWriter, Options, Snapshot, Store};
use epochal_model::{ColumnId, Epoch, EpochHead, IndexId, LogTime};
use epochal_platform::sim::World;
use std::time::Duration;

const INDEX: IndexId = IndexId(1);
const WOOD: ColumnId = ColumnId(1);
const OPTIONS: Options = Options { searched: true, memtable_bytes: 1, memtable_age: Duration::from_secs(1) };

fn assert_noticed(flip: impl Fn(&Snapshot), read: impl Fn(&Snapshot)) {
    World::run(0, async |world| {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        let mut rows = ChangeWriter::default();
        for (seq, wood) in (1..).zip([b"ash", b"oak", b"oak"]) {
            rows.row(seq);
            rows.term(wood, 1);
            // Enough for a second page of the dictionary.
            (0..20).for_each(|letter| rows.term(&[letter], 1));
            rows.keyword(WOOD, wood);
        }
        let head = EpochHead { epoch: Epoch(1), horizon: Epoch(1), time: LogTime(1), ..EpochHead::default() };
        store.apply(&head, &[(INDEX, rows.finish())]).unwrap();
        tokio::time::timeout(Duration::from_secs(5), store.maintain()).await.unwrap_err();

        let snapshot = store.snapshot(INDEX, Epoch(1)).unwrap();
        // The first read fills the cache, and the second is answered from it.
        (0..2).for_each(|_| store.read(|| read(&snapshot)).unwrap());
        flip(&snapshot);
        assert!(store.read(|| read(&snapshot)).is_err(), "it is served");
    });
}

#[test]
fn a_flipped_entry_of_the_cache_of_terms_is_not_served() {
    assert_noticed(|snapshot| snapshot.table.term_cache.flip(b"oak"), |snapshot| _ = snapshot.count(b"oak"));
}

#[test]
fn a_flipped_global_ordinal_is_not_served() {
    fn map(snapshot: &Snapshot) -> OrdinalMap<'_> {
        snapshot.global_ordinals(WOOD).unwrap().map_from(snapshot.parts().next().unwrap()).unwrap()
    }
    assert_noticed(|snapshot| map(snapshot).flip(1), |snapshot| _ = map(snapshot).get(1));
}

#[test]
fn a_flipped_head_of_a_page_hides_no_term() {
    let seek = |snapshot: &Snapshot| _ = snapshot.table.runs[0].run.terms_from(b"oak");
    assert_noticed(|snapshot| snapshot.table.runs[0].run.flip_head(), seek);
}
