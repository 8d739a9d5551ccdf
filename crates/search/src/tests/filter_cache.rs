//! A copied list stands in for probes, at just the epochs and for just the versions of which it tells the truth.

use super::cluster::Cluster;
use super::random::field;
use crate::shortcut::Shortcut;
use crate::{FilterCache, Limits};
use epochal_model::{Bool, Epoch, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, Term, Value};
use epochal_platform::sim::World;
use std::ops::Range;

const TAGS: FieldId = FieldId(0);
const LIMITS: Limits = Limits { filter_uses: 4, chunk_postings: 256, ..Limits::NORMAL };
/// Document `n` has each of these tags whose period divides `n`, or `n` plus its revision. The last one drives.
const PERIODS: [(&str, usize); 4] = [("new", 2), ("sale", 3), ("rare", 101), ("oak", 5)];

async fn start(world: &World) -> Cluster {
    let schema = Schema { fields: vec![field(0, FieldKind::Keyword, true, false)], ..Schema::default() };
    let mut cluster = Cluster::start(world, schema, 24, 24, 20_000).await;
    write(&mut cluster, 0..3000, 0).await;
    cluster
}

async fn write(cluster: &mut Cluster, ids: Range<usize>, revision: usize) {
    let tags = |n: usize| PERIODS.iter().filter(move |(_, period)| (n + revision).is_multiple_of(*period));
    let document = |n| vec![tags(n).map(|&(tag, _)| Value::Keyword(tag.into())).collect()];
    cluster.write(ids.map(|n| (n.to_string(), Some(document(n)))), revision == 0).await;
}

/// Checks a search that leaves a tag out, so many times, and gives how many candidates each moved.
async fn moved(cluster: &Cluster, limits: Limits, epoch: Epoch, tag: &str, times: usize) -> Vec<usize> {
    let [filter, must_not] = ["oak", tag].map(|tag| vec![Query::Term(TAGS, tag.into())]);
    let sort = vec![SortKey::new(SortBy::Seq, true)];
    let query = Query::Bool(Bool { filter, must_not, ..Bool::default() });
    let search = Search { query, sort, after: None, from: 0, size: 10, count_up_to: 9999, aggregations: Vec::new() };
    let mut moved = Vec::new();
    for _ in 0..times {
        moved.push(cluster.check(limits, epoch, &search).await.1.moved);
    }
    moved
}

#[test]
fn a_frequent_filter_comes_to_need_probes_only_for_the_newest_versions() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        for tag in ["new", "rare"] {
            let moved = moved(&cluster, LIMITS, cluster.latest(), tag, 20).await;
            assert!(moved[..4] == [600; 4] && moved.is_sorted_by(|a, b| a >= b) && moved[19] == 0, "{moved:?}");
        }
        write(&mut cluster, 0..100, 1).await;
        assert_eq!(moved(&cluster, LIMITS, cluster.latest(), "new", 2).await, [20, 0]);
    });
}

#[test]
fn a_pin_does_not_trust_chunks_that_lack_its_versions_and_pieces_are_put_together() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        let pinned = cluster.latest();
        // With every mark taken, the tag gets none.
        (0..32).for_each(|number| cluster.place(&Term::new(TAGS, &[b'0' + number]), vec![0, 1]));
        cluster.place(&Term::new(TAGS, b"new"), (0..7).collect());
        for revision in 1..12 {
            write(&mut cluster, 0..2500, revision).await;
        }
        assert_eq!(moved(&cluster, LIMITS, cluster.latest(), "new", 200).await.last(), Some(&0));
        assert!(moved(&cluster, LIMITS, pinned, "new", 1).await[0] > 0);
    });
}

#[test]
fn a_copy_that_has_caught_up_takes_one_round_for_each_epoch_however_few_its_new_versions() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        let limits = Limits { chunk_postings: 1 << 20, ..LIMITS };
        assert_eq!(moved(&cluster, limits, cluster.latest(), "new", 6).await, [600, 600, 600, 600, 0, 0]);
        // They are enough for their chunks to be joined twice.
        for epoch in 0..70 {
            write(&mut cluster, 10 * epoch..10 * epoch + 10, 1).await;
            assert_eq!(moved(&cluster, limits, cluster.latest(), "new", 3).await, [2, 0, 0]);
            assert_eq!(moved(&cluster, limits, Epoch(cluster.latest().0 - 1), "new", 1).await, [0]);
        }
    });
}

#[test]
fn a_filter_on_a_new_tag_scans_only_the_versions_since_it_came() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        for _ in 0..4 {
            cluster.write([], false).await;
        }
        let tags = || Some(vec![["oak", "flash"].map(|tag| Value::Keyword(tag.into())).into()]);
        let lone = || Some(vec![vec![Value::Keyword("flash".into())]]);
        cluster.write((0..2000).map(|n| (format!("new {n}"), if n < 50 { tags() } else { lone() })), false).await;
        let filter = ["oak", "flash"].map(|tag| Query::Term(TAGS, tag.into())).into();
        let (query, sort) = (Query::Bool(Bool { filter, ..Bool::default() }), vec![SortKey::new(SortBy::Seq, true)]);
        let search = Search { query, sort, after: None, from: 0, size: 10, count_up_to: 999, aggregations: Vec::new() };
        let mut scanned = Vec::new();
        for _ in 0..30 {
            let limits = Limits { short_list: 8, ..LIMITS };
            scanned.push(cluster.check(limits, cluster.latest(), &search).await.1.scanned);
        }
        assert!(scanned[1] == 650 && scanned[29] == 50, "{scanned:?}");
    });
}

#[test]
fn a_hot_filter_stops_driving_and_its_copy_leads_a_far_longer_list() {
    World::run(1, async |world| {
        let fields = vec![field(0, FieldKind::Keyword, true, false), field(1, FieldKind::Text, true, false)];
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 24, 24, 20_000).await;
        let words = |word: &str, is_there: bool| Vec::from_iter(is_there.then(|| Value::Keyword(word.into())));
        let document = |n: usize| Some(vec![words("rare", n.is_multiple_of(150)), words("oak", !n.is_multiple_of(4))]);
        cluster.write((0..6000).map(|n| (n.to_string(), document(n))), false).await;
        let filter = vec![Query::Term(TAGS, "rare".into()), Query::Term(FieldId(1), "oak".into())];
        let (query, sort) = (Query::Bool(Bool { filter, ..Bool::default() }), vec![SortKey::new(SortBy::Seq, true)]);
        let search = Search { query, sort, after: None, from: 0, size: 10, count_up_to: 999, aggregations: Vec::new() };
        let mut costs = Vec::new();
        for _ in 0..120 {
            let (_, traffic) = cluster.check(Limits { short_list: 64, ..LIMITS }, cluster.latest(), &search).await;
            costs.push((traffic.moved, traffic.scanned));
        }
        assert_eq!([costs[1], costs[119]], [(40, 40), (0, 20)]);
    });
}

#[test]
fn a_count_of_many_candidates_fetches_a_short_filter_in_its_first_round_unless_the_estimate_is_far_off() {
    World::run(1, async |world| {
        let cluster = start(&world).await;
        let limits =
            Limits { short_list: 64, probe_candidates: 100, filter_uses: u32::MAX, chunk_postings: 64, ..LIMITS };
        assert!(moved(&cluster, limits, cluster.latest(), "rare", 2).await[0] > 0);
        assert_eq!(moved(&cluster, limits, cluster.latest(), "rare", 1).await, [0]);
        let long = Term::new(TAGS, b"new");
        cluster.estimates.set(cluster.index.id, cluster.index.group_of(&long), &long, 10);
        assert!(moved(&cluster, limits, cluster.latest(), "new", 1).await[0] > 0);
    });
}

#[test]
fn a_full_cache_gives_way_only_to_a_filter_that_is_used_far_more() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        cluster.filters = FilterCache::new(1);
        let limits = Limits { chunk_postings: 4096, ..LIMITS };
        let last_moved = async |tag, times| moved(&cluster, limits, cluster.latest(), tag, times).await[times - 1];
        assert_eq!(last_moved("new", 10).await, 0);
        assert_eq!(last_moved("sale", 15).await, 600);
        assert_eq!(last_moved("sale", 10).await, 0);
        assert_eq!(last_moved("new", 1).await, 600);
    });
}

/// Each tag's share of the documents, in hundredths.
const SHARES: [(&str, u8); 3] = [("new", 50), ("sale", 8), ("used", 20)];
const WORDS: [(&str, u8); 3] = [("oak", 95), ("elm", 40), ("yew", 4)];

/// Tells how many of its searches read a plane.
fn check_planes(seed: u64, cache_bytes: usize) -> usize {
    const DOCUMENTS: usize = 7000;
    World::run(seed, async |world| {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let fields = vec![field(0, FieldKind::Keyword, true, false), field(1, FieldKind::Text, true, false)];
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 5, 24, 100_000).await;
        cluster.filters = FilterCache::new(cache_bytes);
        let document = |rng: &mut fastrand::Rng| {
            let mut drawn = |all: [(&str, u8); 3]| {
                Vec::from_iter(all.iter().filter(|it| rng.u8(..100) < it.1).map(|it| Value::Keyword(it.0.into())))
            };
            vec![drawn(SHARES), drawn(WORDS)]
        };
        cluster.write(Vec::from_iter((0..DOCUMENTS).map(|n| (n.to_string(), Some(document(rng))))), true).await;
        let mut by_planes = 0;
        for round in 0..16 {
            if round == 6 {
                cluster.place(&Term::new(FieldId(1), b"elm"), vec![0, 1, 2]);
            } else if round == 11 {
                cluster.filters = FilterCache::new(cache_bytes);
            }
            let edits = [0, 20, 1500][rng.usize(..3)];
            let edit = |_| (rng.usize(..DOCUMENTS).to_string(), (rng.u8(..8) > 0).then(|| document(rng)));
            cluster.write(Vec::from_iter((0..edits).map(edit)), round % 5 == 2).await;
            for _ in 0..24 {
                let tags = SHARES.map(|(tag, _)| (rng.u8(..4), Query::Term(TAGS, tag.into())));
                let [filter, must_not] =
                    [0, 1].map(|role| tags.iter().filter(move |it| it.0 == role).map(|it| it.1.clone()));
                let words = WORDS[rng.usize(..3)..].iter().take(rng.usize(1..3));
                let must = words.map(|(word, _)| Query::Term(FieldId(1), word.to_string())).collect();
                let query = Query::Bool(Bool {
                    must,
                    filter: filter.collect(),
                    must_not: must_not.collect(),
                    ..Bool::default()
                });
                let sort = vec![SortKey::new(if rng.bool() { SortBy::Seq } else { SortBy::Score }, true)];
                let count_up_to = [30, u64::MAX][rng.usize(..2)];
                let search =
                    Search { query, sort, after: None, from: 0, size: 10, count_up_to, aggregations: Vec::new() };
                let epoch = if rng.bool() { cluster.latest() } else { rng.choice(cluster.readable_epochs()).unwrap() };
                // Short chunks leave a copy that ends within a list for a while.
                let limits = Limits { short_list: 64, filter_uses: 1, chunk_postings: rng.u32(40..600), ..LIMITS };
                by_planes +=
                    usize::from(cluster.check(limits, epoch, &search).await.1.shortcuts.contains(&Shortcut::Plane));
            }
        }
        by_planes
    })
}

#[test]
fn planes_say_what_their_copies_do_at_every_epoch_while_lists_are_merged() {
    for seed in super::seeds(2) {
        let by_planes = check_planes(seed, 1 << 20);
        assert!(by_planes >= 40, "only {by_planes} searches read a plane");
    }
}

#[test]
fn a_cache_with_little_room_for_planes_changes_no_answer() {
    assert!(check_planes(2, 16_000) > 0);
}
