//! The way from a document to what its postings know, held against the documents themselves.

use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_indexer::{Indexers, Width};
use epochal_model::{
    Epoch, EpochHead, Field, FieldId, FieldKind, Grouping, Index, IndexId, LogTime, Schema, Seq, Term, WordWeight,
};
use epochal_platform::{Host, sim::World};
use epochal_source::Analysis;
use epochal_store::{BLOCK, ByHand, Companions, Masks, Options, SUPERBLOCK, Sieve, Store};
use serde_json::{Value as Json, json};
use std::{io::Write, time::Duration};

const TITLE: FieldId = FieldId(0);
const CATEGORY: FieldId = FieldId(1);
const AGE: Duration = Duration::from_secs(10);
const AMPLE: usize = 64 << 20;
/// Half of this is for the vocabulary, which then numbers about 250 words at first sight.
const TIGHT: usize = 56 << 10;
/// Takes the room that every vocabulary has below that.
const SHRINKAGE: usize = 40;

fn index_of(fields: Vec<Field>, groups: u16) -> Index {
    Index {
        id: IndexId(0),
        name: "shop".into(),
        shards: 240,
        groups: Grouping::founding(groups),
        regrouping: None,
        schema: Schema { fields, ..Schema::default() },
        splits: Vec::new(),
        common_words: Default::default(),
        splits_hot_terms: true,
        keeps_words_together: Default::default(),
    }
}

fn feeds(index: &Index, version: ClusterVersion, first: Seq, documents: &[Json]) -> Vec<Bytes> {
    let mut indexers = if version < ClusterVersion::V8 { Indexers::plain(index) } else { Indexers::new(index) };
    let mut analysis = Analysis::default();
    for (seq, document) in (first..).zip(documents) {
        analysis.read(&index.schema, document.to_string().as_bytes()).unwrap();
        indexers.add(seq, &seq.to_string(), &analysis, Width::Usual);
    }
    indexers.finish().into_iter().map(|(_, feed)| feed).collect()
}

/// One group that has all terms. A title's first word is its category too.
struct Shop {
    index: Index,
    options: Options,
    jobs: ByHand,
    head: EpochHead,
    /// By seq.
    titles: Vec<String>,
}

impl Shop {
    async fn open(host: &Host, memtable_bytes: usize) -> Shop {
        let index = index_of(vec![Field::new("title", FieldKind::Text), Field::new("category", FieldKind::Keyword)], 1);
        let options = Options { searched: true, memtable_bytes, memtable_age: AGE };
        let jobs = ByHand::new(Store::open(host, host.dir(), options).await.unwrap(), 0);
        let head = EpochHead { cluster_version: Since(ClusterVersion::V8), ..EpochHead::default() };
        Shop { index, options, jobs, head, titles: Vec::new() }
    }

    async fn reopen(&mut self, host: &Host) {
        self.jobs = ByHand::new(Store::open(host, host.dir(), self.options).await.unwrap(), 0);
    }

    fn write(&mut self, titles: impl IntoIterator<Item = String>) {
        let first = self.titles.len();
        self.titles.extend(titles);
        let document = |title: &String| json!({"title": title, "category": title.split(' ').next()});
        let documents = Vec::from_iter(self.titles[first..].iter().map(document));
        let feeds = feeds(&self.index, self.head.cluster_version.0, first as Seq, &documents);
        self.head.epoch = self.head.epoch.next();
        self.head.horizon = self.head.epoch;
        self.jobs.store().apply(&self.head, &Vec::from_iter(feeds.into_iter().map(|it| (self.index.id, it)))).unwrap();
    }

    fn flush(&mut self, titles: impl IntoIterator<Item = String>) {
        self.head.time = self.head.time + AGE;
        self.write(titles);
        while self.jobs.flush().unwrap() {}
    }

    fn merge(&self) {
        while self.jobs.merge().unwrap() {}
    }

    /// Checks all that a word's postings say of another. Gives the seqs of those that leave it open.
    fn open_for(&self, host: &str, word: &str) -> Vec<Seq> {
        self.open_at(self.head.epoch, (TITLE, host), word)
    }

    fn open_at(&self, epoch: Epoch, (field, host): (FieldId, &str), word: &str) -> Vec<Seq> {
        let snapshot = self.jobs.store().snapshot(self.index.id, epoch).unwrap();
        let (driver, term) = (Term::new(field, host.as_bytes()), Term::new(TITLE, word.as_bytes()));
        let companion = snapshot.companion(driver.as_bytes(), term.as_bytes(), Some(WordWeight::default()));
        let frequency = |seq: Seq| self.titles[seq as usize].split(' ').filter(|it| *it == word).count() as u32;
        let mut open = Vec::new();
        for (part, postings) in snapshot.postings(driver.as_bytes()) {
            let Some(postings) = postings else { continue };
            let sieve = Sieve::new(part, postings, Some(field));
            for first in (0..postings.len()).step_by(SUPERBLOCK * BLOCK) {
                let all = Masks::at(first..postings.len().min(first + SUPERBLOCK * BLOCK));
                for times in [1, 2, 3, 31, 32, 40] {
                    let verdict = sieve.has(Some(&companion), times, all.clone());
                    let [all, certain, possible] = [all.clone(), verdict.certain(), verdict.possible].map(|masks| {
                        let mut seqs = Vec::new();
                        sieve.append_seqs(&masks, &mut seqs);
                        seqs
                    });
                    for seq in all {
                        let [is_certain, is_possible] = [&certain, &possible].map(|it| it.binary_search(&seq).is_ok());
                        let is_true = frequency(seq) >= times;
                        assert!(is_certain <= is_true && is_true <= is_possible, "{host}, {word} x {times} at {seq}");
                        open.extend((is_certain != is_possible && times == 1).then_some(seq));
                    }
                }
            }
        }
        open
    }
}

/// Of six words each. The lower a word's number above `first`, the commoner it is.
fn titles(world: &World, count: usize, first: u64, words: u64) -> Vec<String> {
    let word = |_| format!("w{}", first + (words as f64).powf(world.below(10_000) as f64 / 1e4) as u64);
    (0..count).map(|_| Vec::from_iter((0..6).map(word)).join(" ")).collect()
}

#[test]
fn a_list_knows_the_commoner_words_and_a_memtable_all() {
    World::run(1, async |world| {
        let mut shop = Shop::open(&world.machine("a").boot(), AMPLE).await;
        shop.write(titles(&world, 5000, 0, 3000));
        assert_eq!(shop.open_for("w1", "w900"), [0; 0]);
        (0..8).for_each(|_| shop.flush(titles(&world, 5000, 0, 3000)));
        shop.merge();
        for (host, word) in [("w900", "w1"), ("w900", "w500"), ("w901", "w900"), ("w1", "w20"), ("w900", "absent")] {
            assert_eq!(shop.open_for(host, word), [0; 0], "{host}, {word}");
            assert_eq!(shop.open_at(shop.head.epoch, (CATEGORY, host), word), [0; 0], "{host}, {word}");
        }
        assert!(shop.open_for("w1", "w2900").len() > 1000, "the long lists do not pay for the rare words");
    });
}

#[test]
fn long_title_is_probed() {
    World::run(2, async |world| {
        let mut shop = Shop::open(&world.machine("a").boot(), AMPLE).await;
        let of_length = |words: usize| Vec::from_iter((0..words).map(|word| format!("w{word}"))).join(" ");
        let repeating = |times: usize| format!("w0{}", " w1".repeat(times));
        let with_long_word = format!("w0 w1 {}", "x".repeat(200));
        shop.write([of_length(32), of_length(33), repeating(31), repeating(32), with_long_word]);
        shop.write(vec![of_length(2); 9]);
        assert_eq!(shop.open_for("w0", "w1"), [1, 3, 4]);
        shop.flush([]);
        assert_eq!(shop.open_for("w0", "w1"), [1, 3, 4]);
        assert_eq!(shop.open_for("w0", "w32"), [1, 3, 4]);
    });
}

#[test]
fn absence_needs_coverage() {
    World::run(3, async |world| {
        world.shrink_limits(SHRINKAGE);
        let mut shop = Shop::open(&world.machine("a").boot(), TIGHT).await;
        shop.flush((0..400).map(|number| format!("oak filler{number}")));
        shop.flush(["oak late".to_owned()]);
        shop.flush(vec!["oak late".to_owned(); 100]);
        for _ in 0..2 {
            let open = shop.open_for("oak", "late");
            assert!(open.contains(&400), "that posting was written without the word");
            assert!(open.iter().all(|seq| (200..450).contains(seq)), "it was absent before, and numbered after");
            assert!(shop.open_for("oak", "filler399").ends_with(&[499, 500]));
            (0..8).for_each(|_| shop.flush(["pine".to_owned()]));
            shop.merge();
        }
    });
}

#[test]
fn drift_costs_only_time() {
    for (seed, memtable_bytes) in [(4, AMPLE), (5, TIGHT), (6, 16 * TIGHT)] {
        World::run(seed, async |world| {
            world.shrink_limits(SHRINKAGE);
            let mut shop = Shop::open(&world.machine("a").boot(), memtable_bytes).await;
            // Each category's commonest words are rare in those before, and each outnumbers all of them together.
            for category in 0..9 {
                shop.flush(titles(&world, 150 << category, 100 * category, 900));
                shop.merge();
            }
            for _ in 0..150 {
                let word = |_| format!("w{}", 100 * world.below(10) + 1 + world.below(3).pow(5));
                let [host, word] = [(); 2].map(word);
                shop.open_for(&host, &word);
                shop.open_at(shop.head.epoch, (CATEGORY, &host), &word);
            }
            let newest = (shop.titles.len() - 30_000) as Seq;
            assert!(memtable_bytes == TIGHT || shop.open_for("w830", "w801").iter().all(|&seq| seq < newest));
        });
    }
}

#[test]
fn vocabulary_commits_with_segments() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            world.shrink_limits(SHRINKAGE);
            let mut machine = world.machine("a");
            let mut shop = Shop::open(&machine.boot(), [AMPLE, TIGHT][seed as usize % 2]).await;
            shop.head.pinned = true;
            shop.write(titles(&world, 200, 0, 100));
            shop.head.pinned = false;
            for round in 0..12 {
                shop.flush(titles(&world, 600, 20 * round, 400));
                if world.below(2) == 0 {
                    shop.merge();
                }
                let pairs = [(); 20].map(|()| [(); 2].map(|()| format!("w{}", world.below(20 * round + 40))));
                let answers = |shop: &Shop| {
                    let at = |epoch| pairs.each_ref().map(|[host, word]| shop.open_at(epoch, (TITLE, host), word));
                    [Epoch(1), shop.head.epoch].map(at)
                };
                let before = answers(&shop);
                shop.jobs.store().verify().await.unwrap();
                let export = shop.jobs.store().export();
                machine.power_cut();
                let is_copied = world.below(2) == 0;
                if is_copied {
                    machine = world.machine(&format!("copy{round}"));
                }
                let host = machine.boot();
                for (name, bytes) in export.files().iter().filter(|_| is_copied) {
                    let mut file = host.dir().create(name).unwrap();
                    file.write_all(bytes).and_then(|()| file.sync()).unwrap();
                }
                shop.reopen(&host).await;
                assert!(answers(&shop) == before);
            }
        });
    }
}

#[test]
fn words_that_a_failed_flush_has_numbered_are_saved_by_the_next() {
    World::run(7, async |world| {
        let machine = world.machine("a");
        let mut shop = Shop::open(&machine.boot(), AMPLE).await;
        shop.flush(["oak table".to_owned()]);
        shop.head.time = LogTime(1 << 40);
        shop.write(["oak chair".to_owned()]);
        machine.set_disk_full(true);
        assert!(shop.jobs.flush().is_err());
        machine.set_disk_full(false);
        assert!(shop.jobs.flush().unwrap());
        machine.power_cut();
        shop.reopen(&machine.boot()).await;
        assert_eq!(shop.open_for("oak", "chair"), [0; 0]);
    });
}

#[test]
fn plain_postings_leave_their_companions_open_beside_those_that_know_them() {
    World::run(8, async |world| {
        let mut shop = Shop::open(&world.machine("a").boot(), AMPLE).await;
        for version in [ClusterVersion::V7, ClusterVersion::V8, ClusterVersion::V8] {
            shop.head.cluster_version = Since(version);
            shop.write(["oak table".to_owned()]);
        }
        assert_eq!(shop.open_for("oak", "table"), [0]);
        shop.flush([]);
        assert_eq!(shop.open_for("oak", "table"), [0]);
    });
}

#[test]
fn wide_mappings_stay_bounded() {
    const GROUPS: u16 = 8;
    let index = index_of((0..300).map(|field| Field::new(&format!("f{field}"), FieldKind::Text)).collect(), GROUPS);
    for (words, letters) in [(1, 3), (30, 3), (30, 120)] {
        let text = Vec::from_iter((0..words).map(|word| format!("{word:x<letters$}"))).join(" ");
        let document = Json::from_iter(index.schema.fields.iter().map(|field| (field.name.clone(), text.clone())));
        let mut analysis = Analysis::default();
        analysis.read(&index.schema, document.to_string().as_bytes()).unwrap();
        let mut indexers = Indexers::new(&index);
        indexers.add(0, "a", &analysis, Width::Usual);
        let max_bytes = Companions::MAX_BYTES.min(Companions::MAX_TERMS * (letters + 8));
        assert!(indexers.companion_bytes() <= usize::from(GROUPS) * max_bytes);
        assert_eq!(indexers.companion_bytes() > 0, words * letters < Companions::MAX_BYTES);
    }
}
