//! Long lists with features, flushed, merged and read back.

use super::{CHUNK, Feature, FeatureWriter};
use crate::Breaks;
use crate::column::{Column, ColumnKey};
use crate::deletes::RowSet;
use crate::{BLOCK, Key, Masks, RowId, SUPERBLOCK};
use crate::{Format, Input, ListWriter, SortedRun, Source, SourceColumn, SourceTerms, Style};
use crate::{build_own_run, build_rows, terms_of};
use epochal_model::{Head, Seq};
use epochal_platform::sim::World;
use fastrand::Rng;
use std::{io, ops::Range};

const TERM: &[u8] = b"lamp";
/// From words that most versions have to those that a few have.
const WORDS: [(u32, u32); 6] = [(0, 2), (1, 15), (2, 17), (900, 300), (901, 20_000), (Feature::WORDS - 1, 70)];

/// How often a version has the list's own term, and its other words unless those are unknown.
fn version(seq: Seq) -> (u32, Option<Vec<(u32, u32)>>) {
    let mut rng = Rng::with_seed(seq);
    let times = |rng: &mut Rng| if rng.u8(..8) == 0 { 1 + (rng.u32(..34) >> rng.u8(..6)) } else { 1 };
    let words = Vec::from_iter(WORDS.into_iter().filter(|&(_, rarity)| rng.u32(..rarity) == 0));
    let words = words.into_iter().map(|(word, _)| (word, times(&mut rng)));
    let words = Vec::from_iter(words.chain([(1000 + seq as u32 % 5000, 1)]));
    let is_known = match seq / 80_000 {
        0 => true,
        1 | 2 => false,
        _ => rng.u8(..40) > 0,
    };
    (times(&mut rng), is_known.then_some(words))
}

/// Versions that all have the term.
struct Versions(Range<Seq>);

impl Source for Versions {
    fn offsets(&self) -> impl Iterator<Item = u64> {
        0..self.0.end - self.0.start
    }

    fn column_keys(&self) -> impl Iterator<Item = ColumnKey> {
        std::iter::empty()
    }

    fn source_column(&self, _: ColumnKey) -> Option<impl SourceColumn> {
        None::<&Column>
    }

    fn has_blobs(&self) -> bool {
        false
    }

    fn append_blob(&self, _: RowId, _: &mut Vec<u8>) {}
}

struct OneTerm {
    seqs: Vec<Seq>,
    is_passed: bool,
}

impl SourceTerms for OneTerm {
    fn advance(&mut self) -> Option<Head> {
        (!std::mem::replace(&mut self.is_passed, true)).then(|| Head::of(TERM))
    }

    fn term(&self) -> &[u8] {
        TERM
    }

    fn net(&self) -> i64 {
        0
    }

    fn offer(&mut self, _: Seq, _: bool, list: &mut ListWriter<'_>) -> io::Result<()> {
        self.seqs.chunks(100).try_for_each(|seqs| {
            let offsets = Vec::from_iter(0..seqs.len() as u32);
            list.offer(seqs[0], &offsets, &Vec::from_iter(seqs.iter().map(|&seq| version(seq).0)))?;
            for origin in list.found.origins() {
                match version(seqs[origin]).1 {
                    Some(words) => list.features.add(words.into_iter()),
                    None => list.features.add_unknown(1),
                }
            }
            Ok(())
        })
    }
}

fn check(run: &SortedRun, seqs: &[Seq]) {
    let list = run.list(Key::new(TERM)).unwrap();
    assert_eq!(list.len, seqs.len());
    // Windows of all widths, some of which reach over several chunks.
    let mut rng = Rng::with_seed(1);
    let mut start = 0;
    while start < seqs.len() {
        let places = start..seqs.len().min(start + (1 + rng.usize(..64)) * BLOCK * [1, SUPERBLOCK][rng.usize(..2)]);
        let (seqs, window) = (&seqs[places.clone()], Masks::at(places.clone()));
        start = places.end;
        let can_be_said = |words: &Vec<(u32, u32)>| words.iter().all(|&(_, times)| times <= Feature::MAX_TIMES);
        let (own, words): (Vec<_>, Vec<_>) =
            seqs.iter().map(|&seq| version(seq)).map(|(own, words)| (own, words.filter(can_be_said))).unzip();
        let Some(features) = list.features() else {
            assert!(words.iter().all(Option::is_none), "the list has lost its features");
            continue;
        };
        let is_wanted = |place: usize| place >= seqs.len() / 20 && place % 7 != 3 && place / 1000 % 5 != 2;
        let masks = |has: &dyn Fn(usize) -> bool| window.filter((0..seqs.len()).map(|it| is_wanted(it) && has(it)));
        let wanted = masks(&|_| true);
        let blank = features.blank(&wanted);
        let compare = |feature, expected: Masks| {
            assert_eq!(features.having(feature, &wanted), expected - &blank, "{feature:?} in {places:?}");
        };
        assert_eq!(features.unknown(&wanted), masks(&|place| words[place].is_none()));
        compare(Feature::UNKNOWN, masks(&|place| words[place].is_none()));
        for times in (2..=Feature::MAX_OWN_TIMES).filter(|_| list.len > BLOCK) {
            compare(Feature::own(times), masks(&|place| own[place] >= times));
        }
        for word in WORDS.map(|(word, _)| word).into_iter().chain([3, 1000, 1001, 5999, 6000]) {
            for times in [1, 2, 3, 16, Feature::MAX_TIMES] {
                let has = |place: usize| words[place].iter().flatten().any(|it| it.0 == word && it.1 >= times);
                compare(Feature::word(word, times).unwrap(), masks(&has));
            }
        }
    }
}

#[test]
fn repeats_are_exact_and_unknown_postings_stay_so_through_flushes_and_merges() {
    const FULL: u64 = CHUNK as u64;
    let short = [1, 1, 5, 121, 1, 300];
    let long = [FULL, 1, FULL + 127, 100_000, 2 * FULL, 3];
    for (lengths, dead_share) in [(short, 0.0), (short, 0.3), (long, 0.0), (long, 0.1), (long, 0.97)] {
        World::run(0, async move |world| {
            let host = world.machine("a").boot();
            let closed = Default::default();
            let breaks = Breaks::new(&host, &closed, &|| 0);
            let mut rng = Rng::with_seed(2);
            let (mut sources, mut kept, mut base) = (Vec::new(), Vec::new(), 0);
            for (len, id) in lengths.into_iter().zip(1..) {
                let source = &Versions(base..base + len);
                let input = Input {
                    source,
                    format: Format::V4,
                    base,
                    rows: len as u32,
                    dropped: &RowSet::default(),
                    has_vocabulary: true,
                };
                let segment = build_rows(&host.dir(), id, &[input], None, Style::Full, &breaks).unwrap();
                let terms = [(base, OneTerm { seqs: source.0.clone().collect(), is_passed: false })];
                let run = build_own_run(&host.dir(), &segment, terms.into_iter(), &breaks).unwrap();
                check(&run, &Vec::from_iter(source.0.clone()));
                let mut dead = RowSet::default();
                for row in 0..len {
                    if rng.f64() < dead_share { dead.insert(row as RowId) } else { kept.push(base + row) }
                }
                sources.push((segment, dead, run));
                base += len;
            }
            let inputs = sources.iter().map(|(source, dropped, _)| {
                let rows = &source.rows;
                Input {
                    source,
                    format: rows.format,
                    base: rows.seqs().start,
                    rows: rows.len(),
                    dropped,
                    has_vocabulary: true,
                }
            });
            let merged = build_rows(&host.dir(), 0, &Vec::from_iter(inputs), None, Style::Full, &breaks).unwrap();
            let terms = terms_of(sources.iter().map(|(.., run)| run));
            check(&build_own_run(&host.dir(), &merged, terms, &breaks).unwrap(), &kept);
        });
    }
}

#[test]
fn a_posting_that_repeats_many_words_often_is_unknown_so_that_merges_stay_bounded() {
    let is_known = |words: u32, times: u32| {
        let mut writer = FeatureWriter::default();
        writer.add((0..words).map(|word| (word, times)));
        writer.has_any()
    };
    assert_eq!([is_known(32, 2), is_known(2, 32), is_known(32, 3), is_known(1, 33)], [true, true, false, false]);
}
