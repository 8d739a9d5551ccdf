//! What each cluster version has written to segments, and what their lists then answer alone.

use crate::maintain;
use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ColumnId, Epoch, EpochHead, FieldId, IndexId, Seq, Signature, Term};
use epochal_platform::sim::World;
use epochal_store::{ChangeWriter, Options, Store, rows_read};
use fastrand::Rng;
use std::{ops::Range, time::Duration};

const INDEX: IndexId = IndexId(0);
const OPTIONS: Options = Options { searched: true, memtable_bytes: 1, memtable_age: Duration::from_secs(1) };
const ROWS_PER_EPOCH: u64 = 5000;
const TITLE: FieldId = FieldId(0);
const TAGS: FieldId = FieldId(1);
const CATEGORY: FieldId = FieldId(2);

/// Skewed prices in steps, dates that some lack, numbers of all 64 bits, and a few versions that were reissued.
fn numbers(seq: Seq) -> [(ColumnId, Option<i64>); 7] {
    let mut rng = Rng::with_seed(seq);
    [
        (ColumnId::SLOT, Some(rng.i64(0..256))),
        (TITLE.column(), Some(rng.i64(3..20))),
        (ColumnId(10), Some(49 + 50 * (rng.i64(0..200) << if rng.u8(..90) == 0 { 9 } else { 0 }))),
        (ColumnId(11), (rng.u8(..9) > 0).then(|| rng.i64(-1 << 40..1 << 41))),
        (ColumnId(12), Some(rng.i64(..))),
        (ColumnId::SEQ_NO, (rng.u8(..70) == 0).then_some(seq as i64 / 2)),
        (ColumnId::MARKS, Some(rng.i64(0..8))),
    ]
}

fn changes(seqs: Range<Seq>) -> Bytes {
    let mut writer = ChangeWriter::default();
    for seq in seqs {
        let mut rng = Rng::with_seed(!seq);
        let category = [rng.u8(..16) >> rng.u8(..6)];
        writer.row(seq);
        writer.term(Term::every_document().as_bytes(), 1);
        writer.term(Term::new(TITLE, &(rng.u16(..) >> rng.u8(..16)).to_le_bytes()).as_bytes(), 1 + rng.u32(..40) / 38);
        writer.term(Term::new(TAGS, &[rng.u8(..3)]).as_bytes(), 1);
        writer.term(Term::new(CATEGORY, &category).as_bytes(), 1);
        writer.signature(TITLE, Signature(rng.u64(..)));
        writer.keyword(CATEGORY.column(), &category);
        numbers(seq).into_iter().for_each(|(column, value)| value.into_iter().for_each(|it| writer.number(column, it)));
        if seq % 5 == 4 {
            writer.kill(rng.u64(..seq));
        }
    }
    writer.finish()
}

/// Writes an epoch at each version in turn, and shows the store whenever that has been flushed and merged.
fn after_each_epoch(versions: Vec<ClusterVersion>, mut look: impl FnMut(&Store) -> u64 + Send + 'static) -> u64 {
    World::run(0, async move |world| {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        let _maintenance = maintain(&host, &store);
        let mut sum = 0u64;
        for (version, number) in versions.into_iter().zip(0..) {
            let epoch = Epoch(number + 1);
            let head = EpochHead { epoch, horizon: epoch, cluster_version: Since(version), ..EpochHead::default() };
            store.apply(&head, &[(INDEX, changes(number * ROWS_PER_EPOCH..epoch.0 * ROWS_PER_EPOCH))]).unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(store.checkpoint(), epoch);
            sum = sum.wrapping_add(look(&store));
        }
        sum
    })
}

#[test]
fn version_7_bytes_are_unchanged() {
    let sum = after_each_epoch(vec![ClusterVersion::V7; 9], |store| {
        let export = store.export();
        let segments = export.files().iter().filter(|(name, _)| name != "manifest");
        segments.map(|(_, bytes)| u64::from_le_bytes(*bytes.last_chunk().unwrap())).fold(0, u64::wrapping_add)
    });
    assert_eq!(sum, 14501162062158565711, "this is the sum of the checksums of the files that release b2e1ba4 writes");
}

#[test]
fn a_covering_list_has_exact_values_and_reads_rows_only_for_what_does_not_fit() {
    let upgraded = [vec![ClusterVersion::V7], vec![ClusterVersion::V8; 8]].concat();
    let long_lists = after_each_epoch(upgraded, |store| {
        let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
        let mut long_lists = 0;
        for term in (0..16).map(|category| Term::new(CATEGORY, &[category])).chain([Term::every_document()]) {
            for (part, postings) in snapshot.postings(term.as_bytes()).map(|(part, it)| (part, it.unwrap())) {
                let places = Vec::from_iter((0..postings.len() as u32).rev());
                let mut seqs = Vec::new();
                postings.append_seqs(&places, &mut seqs);
                for (number, (column, _)) in numbers(0).into_iter().enumerate() {
                    let (mut values, before) = (Vec::new(), rows_read());
                    part.append_values(&postings, part.numbers(column).unwrap(), &places, &mut values);
                    assert_eq!(values, Vec::from_iter(seqs.iter().map(|&seq| numbers(seq)[number].1)), "{column:?}");
                    let in_rows = match column {
                        _ if part.seqs().end <= ROWS_PER_EPOCH => continue,
                        // Long lists have planes for those.
                        ColumnId::MARKS => continue,
                        ColumnId::SEQ_NO | ColumnId(12) => values.iter().flatten().count(),
                        _ => 0,
                    };
                    assert!(rows_read() - before <= in_rows as u64, "{column:?} of {term:?}");
                }
                long_lists += u64::from(postings.len() > 4096);
            }
        }
        long_lists
    });
    assert!(long_lists > 9);
}
