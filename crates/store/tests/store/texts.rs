//! What segments keep of texts: their positions, and the features of those that are short.

use crate::merging::{INDEX, OPTIONS, apply, merge_all};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{EpochHead, FieldId, Position, PositionCode, Seq, Signature, TaggedWord, Term, length};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Companions, Footprint, Store};

const TEXT: FieldId = FieldId(2);
const ROWS_AN_EPOCH: Seq = 300;

/// A version's words in their order. A few versions have none, and a few very many. Those of a group of four are the multiples of 4.
fn words_of(seq: Seq) -> Vec<u32> {
    let mut rng = fastrand::Rng::with_seed(seq);
    let len = [0, 1, 2500].get(rng.usize(..200)).copied().unwrap_or_else(|| rng.usize(30..120));
    (0..len).map(|_| rng.u32(..5000) >> rng.u32(..6)).collect()
}

fn tagged(word: u32) -> TaggedWord {
    TaggedWord::new(&word.to_le_bytes())
}

fn add_positions(seq: Seq, changes: &mut ChangeWriter) {
    let words = words_of(seq);
    let distinct = Vec::from_iter(std::collections::BTreeSet::from_iter(words.iter().copied()).into_iter().map(tagged));
    let code = PositionCode::choose(&distinct, words.len() as u32).unwrap();
    let own = Vec::from_iter((0..).map(Position).zip(words).filter(|(_, word)| word % 4 == 0));
    let occurrences = own.iter().map(|&(position, word)| code.occurrence(position, code.tag(tagged(word))));
    for number in own.first().map(|_| code.to_number()).into_iter().chain(occurrences) {
        changes.number(TEXT.positions(), number);
    }
}

fn check_positions(store: &Store) {
    let snapshot = store.snapshot(INDEX, store.applied().0).unwrap();
    for part in snapshot.row_parts().filter(|part| !part.seqs().is_empty()) {
        let (seqs, mut rows, mut seen) = (Vec::from_iter(part.seqs()), Vec::new(), 0);
        part.rows(&seqs, &mut rows);
        let (seqs, rows): (Vec<Seq>, Vec<_>) = seqs.iter().zip(rows).filter_map(|(seq, row)| Some((seq, row?))).unzip();
        part.numbers(TEXT.positions()).unwrap().each_array(&rows, |place, array| {
            let words = words_of(seqs[place]);
            for &word in words.iter().filter(|&word| word % 4 == 0).take(40) {
                let mut found = Vec::new();
                array.each_position(tagged(word), |Position(position)| found.push(position as usize));
                assert_eq!(found, Vec::from_iter((0..words.len()).filter(|&at| words[at] == word)));
            }
            seen += 1;
        });
        assert_eq!(seen, rows.len());
    }
}

#[test]
fn positions_are_the_same_in_half_the_bytes_once_merges_have_converted_them() {
    let bytes_after = |upgraded_at: Seq| {
        World::run(1, async move |world| {
            world.shrink_limits(1000);
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            for round in 0..16 {
                let mut changes = ChangeWriter::default();
                for seq in round * ROWS_AN_EPOCH..(round + 1) * ROWS_AN_EPOCH {
                    changes.row(seq);
                    add_positions(seq, &mut changes);
                }
                (0..round * ROWS_AN_EPOCH).filter(|seq| seq % 23 == round).for_each(|seq| changes.kill(seq));
                let version = if round < upgraded_at { ClusterVersion::V9 } else { ClusterVersion::NEWEST };
                let epoch = store.applied().0.next();
                let head = EpochHead { epoch, horizon: epoch, cluster_version: Since(version), ..EpochHead::default() };
                store.apply(&head, &[(INDEX, changes.finish())]).unwrap();
                check_positions(&store);
                assert!(jobs.flush().unwrap());
                merge_all(&jobs);
            }
            check_positions(&store);
            let mut footprint = Footprint::default();
            store.measure(&mut footprint).unwrap();
            let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
            let living = snapshot.rows(0..16 * ROWS_AN_EPOCH).iter().flatten().count() as f64;
            let table = &store.usage().tables[0];
            let alive = 1.0 - table.garbage_bytes as f64 / table.bytes as f64;
            footprint.0[&(Some(TEXT), "positions")] as f64 * alive / living
        })
    };
    let [converted, never] = [7, 16].map(bytes_after);
    assert!(converted < 0.55 * never, "{converted} bytes against {never}");
}

#[test]
fn a_field_has_features_only_if_most_of_its_words_are_in_short_texts() {
    let has_features = |long_one_in: Seq| {
        World::run(1, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let (mut changes, mut companions) = (ChangeWriter::default(), Companions::default());
            let terms = Vec::from_iter((0..80).map(|word| Term::new(TEXT, &[word])));
            for seq in 0..400 {
                let own = &terms[..if seq % long_one_in == 0 { 80 } else { 20 }];
                changes.row(seq);
                changes.number(TEXT.column(), length::encode(own.len() as u32).into());
                own.iter().for_each(|term| changes.term(term.as_bytes(), 1));
                if own.len() <= Signature::MAX_WORDS {
                    companions.clear();
                    companions.add(TEXT, own.iter().map(|term| (term.as_bytes(), 1)));
                    changes.signature(TEXT, Signature::FULL);
                    changes.companions(companions.texts().next().unwrap());
                }
            }
            apply(&store, 1, false, changes);
            assert!(ByHand::new(store.clone(), 0).flush().unwrap());
            let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
            snapshot.postings(terms[0].as_bytes()).any(|(_, postings)| postings.is_some_and(|it| it.has_features()))
        })
    };
    assert_eq!([3, 7].map(has_features), [false, true]);
}
