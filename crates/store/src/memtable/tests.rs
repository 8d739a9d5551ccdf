//! Bits that flip in a memtable.

use super::Memtable;
use crate::{ChangeWriter, Companions, Damage, Options, Snapshot, Store};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ColumnId, Epoch, EpochHead, FieldId, IndexId, LogTime};
use epochal_platform::{is_damage, sim::World};
use std::time::Duration;

const INDEX: IndexId = IndexId(1);
const PRICE: ColumnId = ColumnId(1);
const SIZES: ColumnId = ColumnId(2);
const OPTIONS: Options = Options { searched: true, memtable_bytes: 1, memtable_age: Duration::from_secs(1) };

/// Neither the read nor, without that, the flush may get past the flip.
fn assert_noticed(flip: impl Fn(&Memtable), read: impl Fn(&Snapshot)) {
    assert_noticed_if(&[true, false], flip, read);
}

fn assert_noticed_if(is_read: &[bool], flip: impl Fn(&Memtable), read: impl Fn(&Snapshot)) {
    for &is_read in is_read {
        World::run(0, async |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let mut rows = ChangeWriter::default();
            let mut companions = Companions::default();
            companions.add(FieldId(0), [(&b"oak"[..], 1)].into_iter());
            for seq in [1, 2, 8] {
                rows.row(seq);
                rows.companions(companions.texts().next().unwrap());
                rows.term(b"oak", 1);
                rows.term(b"pine", 300);
                rows.number(PRICE, 4200);
                rows.number(SIZES, 38);
                rows.number(SIZES, 39);
                rows.blob(b"price: 4200");
            }
            let head = EpochHead { epoch: Epoch(1), horizon: Epoch(1), time: LogTime(1), ..EpochHead::default() };
            let head = EpochHead { cluster_version: Since(ClusterVersion::NEWEST), ..head };
            store.apply(&head, &[(INDEX, rows.finish())]).unwrap();
            let read = || store.read(|| store.snapshot(INDEX, Epoch(1)).map(|snapshot| read(&snapshot))).ok()?.ok();
            read().unwrap();

            flip(&store.0.state.read().tables[&INDEX].memtables[0]);
            assert!(!is_read || read().is_none(), "it is served");
            let error = tokio::time::timeout(Duration::from_secs(1), store.maintain()).await.expect("it is flushed");
            assert!(is_damage(&error) && store.checkpoint() == Epoch(0));
        });
    }
}

fn terms(memtable: &Memtable) -> parking_lot::RwLockWriteGuard<'_, super::terms::Terms> {
    memtable.terms.each().next().unwrap().write()
}

#[test]
fn a_flipped_blob_is_neither_served_nor_flushed() {
    let flip = |memtable: &Memtable| memtable.contents.write().blobs[0].bytes = "price: 6200".into();
    assert_noticed(flip, |snapshot| snapshot.row(1).unwrap().blob(&mut Vec::new()));
}

#[test]
fn a_flipped_value_is_neither_served_nor_flushed() {
    let flip = |memtable: &Memtable| memtable.contents.write().columns[0].values[0] ^= 2;
    assert_noticed(flip, |snapshot| _ = snapshot.row(1).unwrap().number(PRICE));
}

#[test]
fn a_flipped_term_posting_or_count_is_neither_served_nor_flushed() {
    assert_noticed(|memtable| terms(memtable).dictionary.flip_first_text(), |snapshot| _ = snapshot.find(b"oak"));
    assert_noticed(|memtable| terms(memtable).arena[1] ^= 2, |snapshot| _ = snapshot.find(b"oak"));
    assert_noticed(
        |memtable| terms(memtable).dictionary.first_mut().state.net ^= 4,
        |snapshot| _ = snapshot.count(b"oak"),
    );
}

#[test]
fn a_row_that_a_flipped_bit_has_killed_is_not_left_out_of_a_flush() {
    assert_noticed_if(&[false], |memtable| memtable.read().deletes.flip(1), |_| ());
}

#[test]
fn a_flipped_slot_does_not_hide_its_term() {
    assert_noticed_if(&[true], |memtable| terms(memtable).dictionary.flip_slot(), |snapshot| _ = snapshot.find(b"oak"));
}

#[test]
fn what_tells_whose_a_value_is_is_not_flushed_with_a_flipped_bit() {
    assert_noticed_if(&[false], |memtable| memtable.contents.write().columns[1].flip_start(), |_| ());
    assert_noticed_if(&[false], |memtable| memtable.contents.write().ranks.words[0] ^= 1 << 32, |_| ());
}

#[test]
fn a_flipped_high_frequency_or_earlier_count_is_not_flushed() {
    assert_noticed_if(&[false], |memtable| terms(memtable).flip_high_frequency(), |_| ());
    assert_noticed_if(&[false], |memtable| terms(memtable).flip_undo(), |_| ());
}

#[test]
fn a_row_does_not_outlive_a_flush_because_the_epoch_of_its_death_has_flipped() {
    let flip = |memtable: &Memtable| {
        memtable.kill(&[2], Epoch(1));
        // Without a later one, nobody asks when it was.
        memtable.kill(&[8], Epoch(2));
        memtable.read().deletes.epochs.flip(1);
    };
    assert_noticed_if(&[false], flip, |_| ());
}

#[test]
fn a_row_that_a_flipped_bit_has_killed_is_not_left_out_of_a_read() {
    assert_noticed(|memtable| memtable.read().deletes.flip(0), |snapshot| _ = snapshot.row(1));
}

#[test]
fn a_value_is_not_served_as_that_of_another_row() {
    let flip = |memtable: &Memtable| memtable.contents.write().columns[1].flip_start();
    assert_noticed(flip, |snapshot| _ = snapshot.row(2).unwrap().number(SIZES));
    assert_noticed(|memtable| memtable.contents.write().ranks.words[0] ^= 1 << 32, |snapshot| _ = snapshot.row(1));
}

#[test]
fn a_flipped_extent_or_bound_hides_no_row() {
    let flip = |memtable: &Memtable| memtable.contents.write().extents[0].tamper().1.span ^= 8;
    assert_noticed_if(&[true], flip, |snapshot| _ = snapshot.row(8));
    let flip = |memtable: &Memtable| memtable.contents.write().columns[0].flip_bound();
    assert_noticed_if(&[true], flip, |snapshot| _ = snapshot.parts().next().unwrap().numbers(PRICE));
}

#[test]
fn a_flipped_link_or_highest_frequency_is_not_served() {
    assert_noticed(|memtable| terms(memtable).flip_link_to_undo(), |snapshot| _ = snapshot.count(b"oak"));
    assert_noticed(|memtable| terms(memtable).flip_highest_frequency(), |snapshot| _ = snapshot.find(b"oak"));
}

#[test]
fn a_row_does_not_die_early_because_the_epoch_of_the_last_delete_has_flipped() {
    let flip = |memtable: &Memtable| {
        memtable.kill(&[2], Epoch(2));
        memtable.read().deletes.epochs.flip_latest(1);
    };
    assert_noticed_if(&[true], flip, |snapshot| _ = snapshot.row(2));
}

#[test]
fn a_flipped_word_of_a_text_is_neither_served_nor_flushed() {
    let flip = |memtable: &Memtable| {
        let texts = &mut memtable.contents.write().texts;
        texts.bytes[8] ^= 2;
        assert!(Damage::catch(|| texts.frequencies(&[0], b"oak").count()).is_err());
    };
    assert_noticed_if(&[false], flip, |_| ());
}
