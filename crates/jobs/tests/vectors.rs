//! Vectors, while sellers edit, nodes fail, and the partitions and groups change.

mod cells;
mod twin;

use crate::bucket::Bucket;
use crate::changes::shape;
use crate::rig::{Rig, SECOND, for_seeds, text};
use crate::sellers::{Sellers, reshape};
use cells::Cells;
use epochal_model::Standing;
use epochal_sim::CellHistory;
use epochal_vectors::Space;
use futures::future::{join, join4};
use serde_json::{Value as Json, json};
use std::cell::RefCell;
use std::{collections::BTreeMap, rc::Rc};
use tokio::time::sleep;
use twin::{Documents, Form, Question, Scores};

const PRICES: usize = 100;

enum Edit {
    Put(Rc<Json>),
    Patch(Json),
    Script(u64),
    Delete,
}

/// An index called `shop`, and all that its writers were told.
struct Shop<'a> {
    rig: &'a Rig<'a>,
    dimension: usize,
    space: (&'static str, Space),
    ids: usize,
    /// See [`Question::is_nested`].
    is_nested: bool,
    /// By their epochs and `_seq_no`s.
    edits: RefCell<BTreeMap<(u64, u64), (String, Edit)>>,
}

fn number(json: &Json) -> u64 {
    json.as_u64().unwrap()
}

impl<'a> Shop<'a> {
    async fn open(rig: &'a Rig<'a>, dimension: usize, ids: usize) -> Shop<'a> {
        Shop::open_as(rig, dimension, ids, false).await
    }

    async fn open_as(rig: &'a Rig<'a>, dimension: usize, ids: usize, is_nested: bool) -> Shop<'a> {
        let shop =
            Shop { rig, dimension, space: Space::NAMES[rig.below(3)], ids, is_nested, edits: RefCell::default() };
        shop.create("shop").await;
        shop.write(Vec::from_iter((0..ids).map(|id| (id, Edit::Put(shop.listing(id).into()))))).await;
        shop
    }

    async fn create(&self, name: &str) {
        let picture = json!({"type": "knn_vector", "dimension": self.dimension, "space_type": self.space.0});
        let picture =
            if self.is_nested { json!({"type": "nested", "properties": {"detail": picture}}) } else { picture };
        let properties = json!({"picture": picture, "price": {"type": "long"}, "name": {"type": "keyword"}});
        let settings = json!({"knn": true, "number_of_shards": 4, "changes": "both"});
        self.rig
            .must(&format!("PUT /{name}"), json!({"settings": settings, "mappings": {"properties": properties}}))
            .await;
    }

    /// Short ones are often the same, so that scores tie.
    fn vector(&self) -> Vec<f32> {
        (0..self.dimension).map(|_| (2 * self.rig.below(8)) as f32 / 8.0 - 0.875).collect()
    }

    fn picture(&self, vector: impl Fn() -> Vec<f32>) -> Json {
        let object = |_| json!({"detail": (self.rig.below(8) > 0).then(&vector)});
        if self.is_nested { (0..self.rig.below(6)).map(object).collect() } else { vector().into() }
    }

    fn listing(&self, id: usize) -> Json {
        let picture = (self.rig.below(20) > 0).then(|| self.picture(|| self.vector()));
        json!({"name": id.to_string(), "picture": picture, "price": self.rig.below(PRICES)})
    }

    async fn write(&self, edits: Vec<(usize, Edit)>) {
        let lines = edits.iter().map(|(id, edit)| {
            let id = json!({"_id": id});
            match edit {
                Edit::Put(source) => format!("{}\n{source}\n", json!({"index": id})),
                Edit::Patch(patch) => format!("{}\n{}\n", json!({"update": id}), json!({"doc": patch})),
                Edit::Script(price) => {
                    let script = json!({"source": "ctx._source.price = params.price", "params": {"price": price}});
                    format!("{}\n{}\n", json!({"update": id}), json!({"script": script}))
                }
                Edit::Delete => format!("{}\n", json!({"delete": id})),
            }
        });
        let answer = self.rig.must("POST /shop/_bulk", String::from_iter(lines)).await;
        for (item, (id, edit)) in answer["items"].as_array().unwrap().iter().zip(edits) {
            let result = item.as_object().unwrap().values().next().unwrap();
            if result["status"] != 404 && result["result"] != "noop" {
                assert!(result["error"].is_null(), "a write was refused: {result}");
                let place = (number(&result["_epoch"]), number(&result["_seq_no"]));
                self.edits.borrow_mut().insert(place, (id.to_string(), edit));
            }
        }
    }

    async fn edit_until_stopped(&self, sellers: &Sellers) {
        let rig = self.rig;
        while !sellers.must_stop.get() {
            // Most edits go to a few documents, so that some meet in one epoch.
            let edit = |id| match rig.below(7) {
                0 => Edit::Delete,
                1 => Edit::Patch(json!({"picture": self.listing(id)["picture"]})),
                2 => Edit::Script(rig.below(PRICES) as u64),
                3 | 4 => Edit::Patch(json!({"price": rig.below(PRICES)})),
                _ => Edit::Put(self.listing(id).into()),
            };
            let ids = (0..=rig.below(12)).map(|_| rig.below([8, self.ids][rig.below(2)]));
            self.write(ids.map(|id| (id, edit(id))).collect()).await;
            sleep(SECOND * rig.below(400) as u32 / 1000).await;
        }
    }

    fn documents_at(&self, epoch: u64) -> Documents {
        let mut documents = Documents::new();
        for (&(_, seq_no), (id, edit)) in self.edits.borrow().range(..=(epoch, u64::MAX)) {
            let mut source = documents.remove(id).unwrap_or_default().1;
            match edit {
                Edit::Put(whole) => source = whole.clone(),
                Edit::Patch(patch) => {
                    Rc::make_mut(&mut source).as_object_mut().unwrap().extend(patch.as_object().unwrap().clone())
                }
                Edit::Script(price) => Rc::make_mut(&mut source)["price"] = (*price).into(),
                Edit::Delete => continue,
            }
            documents.insert(id.clone(), (seq_no, source));
        }
        documents
    }

    fn sources_at(&self, epoch: u64) -> BTreeMap<String, Rc<Json>> {
        self.documents_at(epoch).into_iter().map(|(id, (_, source))| (id, source)).collect()
    }

    fn question(&self) -> Question {
        let rig = self.rig;
        let form = [Form::Knn, Form::Knn, Form::Knn, Form::FilteredAfterwards, Form::KnnScore, Form::Painless];
        let max_price = [None, Some(rig.below(PRICES) as u64), Some(PRICES as u64 - 5)][rig.below(3)];
        let k = [1, 10, 50][rig.below(3)];
        let (form, is_nested) = (if self.is_nested { Form::Knn } else { form[rig.below(form.len())] }, self.is_nested);
        Question { form, space: self.space, vector: self.vector(), k, max_price, has_terms: false, is_nested }
    }

    /// The answer of any gateway, with its epoch.
    async fn ask(&self, path: &str, search: Json) -> (u64, Scores) {
        let answer = self.rig.must(&format!("POST {path}/_search"), search).await;
        let scored =
            |hit: &Json| (text(&hit["_id"]), hit["sort"][0].as_f64().or(hit["_score"].as_f64()).unwrap() as f32);
        (number(&answer["epoch"]), answer["hits"]["hits"].as_array().unwrap().iter().map(scored).collect())
    }

    fn assert_answers(&self, answers: Vec<((u64, Scores), Question)>) {
        let history = CellHistory::of("shop");
        for ((epoch, scores), question) in answers {
            let expected = question.answer(&self.documents_at(epoch), &Cells::at(&history, epoch));
            assert_eq!(scores, expected, "at epoch {epoch}: {question:?}");
        }
    }

    /// Asserts that another index has the documents of an epoch, and finds them as the twin does.
    async fn assert_copy(&self, name: &str, epoch: u64) {
        let hits = self.rig.get(&format!("/{name}/_search?size=10000&seq_no_primary_term=true")).await;
        let entry = |hit: &Json| (text(&hit["_id"]), (number(&hit["_seq_no"]), Rc::new(hit["_source"].clone())));
        let copy = Documents::from_iter(hits["hits"]["hits"].as_array().unwrap().iter().map(entry));
        assert!(copy.iter().map(|(id, (_, source))| (id, source)).eq(&self.sources_at(epoch)), "{name} differs");
        for question in (0..8).map(|_| self.question()) {
            let (epoch, scores) = self.ask(&format!("/{name}"), question.search()).await;
            assert_eq!(scores, question.answer(&copy, &Cells::at(&CellHistory::of(name), epoch)), "{question:?}");
        }
    }
}

/// There are enough documents that a wide filter leaves too many to compare them all.
async fn search_under_faults(rig: &Rig<'_>, dimension: usize) {
    let (shop, sellers) = (&Shop::open(rig, dimension, 1300).await, &Sellers::default());
    let pit = rig.must("POST /shop/_search/point_in_time?keep_alive=1h", "").await["pit_id"].take();
    let search = async {
        let (mut answers, mut gotten) = (Vec::new(), Vec::new());
        for _ in 0..60 {
            sleep(SECOND * rig.below(1500) as u32 / 1000).await;
            let (question, is_pinned) = (shop.question(), rig.below(4) == 0);
            let mut search = question.search();
            search.as_object_mut().unwrap().extend(is_pinned.then(|| ("pit".into(), json!({"id": pit}))));
            answers.push((shop.ask(if is_pinned { "" } else { "/shop" }, search).await, question));
            gotten.push(rig.insist(&format!("GET /shop/_doc/{}", rig.below(16)), "").await.1);
        }
        sellers.must_stop.set(true);
        (answers, gotten)
    };
    let [one, another] = [(); 2].map(|()| shop.edit_until_stopped(sellers));
    let ((), (), (), (answers, gotten)) = rig.under_faults(join4(one, another, reshape(rig, sellers), search)).await;
    shop.assert_answers(answers);
    for got in gotten {
        let expected = shop.sources_at(number(&got["epoch"])).remove(&text(&got["_id"]));
        assert_eq!(got["_source"], *expected.unwrap_or_default());
    }
    shop.assert_copy("shop", u64::MAX).await;
}

#[test]
fn every_answer_is_the_twins_with_codes_of_floats() {
    for_seeds(2, shape, async |rig| search_under_faults(rig, 3).await);
}

#[test]
fn every_answer_is_the_twins_with_codes_of_bytes() {
    for_seeds(1, shape, async |rig| search_under_faults(rig, 40).await);
}

#[test]
fn every_answer_is_the_twins_with_codes_of_signs() {
    for_seeds(1, shape, async |rig| search_under_faults(rig, 260).await);
}

/// Waves of listings crowd around one vector after another, and the older ones are sold.
async fn follow_fashions(shop: &Shop<'_>, sellers: &Sellers) {
    const WAVE: usize = 120;
    for wave in (0..).take_while(|_| !sellers.must_stop.get()) {
        let (rig, fashion) = (shop.rig, shop.vector());
        let fashionable = || {
            let mut picture = shop.vector();
            picture.iter_mut().zip(&fashion).filter(|_| rig.below(3) > 0).for_each(|(own, common)| *own = *common);
            picture
        };
        let listing = |id: usize| {
            Edit::Put(
                json!({"name": id.to_string(), "picture": shop.picture(fashionable), "price": rig.below(PRICES)})
                    .into(),
            )
        };
        let ids = |wave: usize| shop.ids + WAVE * wave..shop.ids + WAVE * (wave + 1);
        let sold = (wave >= 3).then(|| ids(wave - 3)).into_iter().flatten().map(|id| (id, Edit::Delete));
        shop.write(ids(wave).map(|id| (id, listing(id))).chain(sold).collect()).await;
        sleep(SECOND * rig.below(4000) as u32 / 1000).await;
    }
}

#[test]
fn the_codebook_follows_drift_and_every_plan_gives_the_twins_answer_and_no_pinned_one_changes() {
    search_while_the_codebook_drifts(false);
}

#[test]
fn so_it_does_for_the_vectors_of_nested_objects() {
    search_while_the_codebook_drifts(true);
}

fn search_while_the_codebook_drifts(is_nested: bool) {
    for_seeds(2, shape, async |rig| {
        let (shop, sellers) =
            (&Shop::open_as(rig, [5, 40, 260][rig.below(3)], 40, is_nested).await, &Sellers::default());
        let search = async {
            let (mut answers, mut pits) = (Vec::new(), Vec::new());
            for turn in 0..100 {
                sleep(SECOND * rig.below(1000) as u32 / 1000).await;
                if turn % 25 == 0 {
                    pits.push(rig.must("POST /shop/_search/point_in_time?keep_alive=1h", "").await["pit_id"].take());
                }
                let mut question = Question { form: Form::Knn, ..shop.question() };
                question.max_price = question.max_price.map(|price| price >> rig.below(4));
                if rig.below(5) == 0 {
                    question.form = Form::Radial(question.score(&shop.vector()));
                }
                let (mut search, pit) = (question.search(), pits.get(rig.below(2 * pits.len())));
                search.as_object_mut().unwrap().extend(pit.map(|pit| ("pit".into(), json!({"id": pit}))));
                if matches!(question.form, Form::Knn) && rig.below(2) == 0 {
                    search["sort"] = json!(["_score"]);
                }
                // Names have lists, and so other plans. Every listing has one that begins with a digit.
                if let Some(filter) = search
                    .pointer_mut(if is_nested {
                        "/query/nested/query/knn/picture.detail/filter"
                    } else {
                        "/query/knn/picture/filter"
                    })
                    .filter(|it| it["range"].is_object() && rig.below(2) == 0)
                {
                    *filter = json!({"bool": {"filter": [filter.take(), {"range": {"name": {"gte": "0"}}}]}});
                    question.has_terms = true;
                }
                answers.push((shop.ask(if pit.is_some() { "" } else { "/shop" }, search).await, question));
            }
            sellers.must_stop.set(true);
            answers
        };
        let work =
            join4(shop.edit_until_stopped(sellers), follow_fashions(shop, sellers), reshape(rig, sellers), search);
        shop.assert_answers(rig.under_faults(work).await.3);

        let is_settled = async || {
            let history = CellHistory::of("shop");
            let (cells, documents) = (Cells::at(&history, u64::MAX), shop.documents_at(u64::MAX));
            documents
                .iter()
                .all(|(id, (_, source))| twin::vectors_of(&source["picture"]).is_empty() || cells.is_settled(id))
        };
        rig.until("no vector waits to be moved", is_settled).await;
        shop.assert_copy("shop", u64::MAX).await;

        // The fashions may have left every region within its bounds. A clearance cannot.
        let ids = shop.documents_at(u64::MAX).into_keys().map(|id| id.parse().unwrap());
        shop.write(ids.map(|id| (id, Edit::Delete)).collect()).await;
        let answers = RefCell::new(Vec::new());
        let has_dropped = async || {
            shop.write(vec![(0, Edit::Put(shop.listing(0).into()))]).await;
            let question = Question { form: Form::Knn, ..shop.question() };
            let answer = shop.ask("/shop", question.search()).await;
            answers.borrow_mut().push((answer, question));
            let revisions = Vec::from_iter(CellHistory::of("shop").revisions.into_values().map(|it| it.1));
            let kept = revisions.last().unwrap().earlier.iter().flat_map(|it| &it.1);
            let made: usize = revisions.iter().rev().skip(1).map(|revision| revision.regions.len()).sum();
            kept.filter(|it| **it != Standing::Dropped).count() < made
        };
        rig.until("a region has been dropped", has_dropped).await;
        shop.assert_answers(answers.take());
    });
}

#[test]
fn a_narrow_filter_on_terms_that_is_far_from_the_query_has_more_cells_read() {
    // With some seeds' cells, the earlier rings have all the neighbours already.
    let differences = RefCell::new(0);
    for_seeds(3, shape, async |rig| {
        let shop = Shop::open(rig, 40, 1).await;
        // The cheapest third lie together.
        let listing = |id: usize| {
            let (mut picture, price) = (shop.vector(), id % 3);
            picture[..20].iter_mut().filter(|_| price == 0).for_each(|value| *value = -0.875);
            (id, Edit::Put(json!({"name": id.to_string(), "picture": picture, "price": price}).into()))
        };
        shop.write((0..1050).map(listing).collect()).await;
        let is_settled = async || {
            let history = CellHistory::of("shop");
            let cells = Cells::at(&history, u64::MAX);
            (0..1050).all(|id| cells.is_settled(&id.to_string()))
        };
        rig.until("the vectors are in cells", is_settled).await;

        let mut answers = Vec::new();
        for _ in 0..30 {
            let plain = Question { form: Form::Knn, max_price: Some(0), k: 10, ..shop.question() };
            let mut search = plain.search();
            let without = shop.ask("/shop", search.clone()).await;
            let filter = &mut search["query"]["knn"]["picture"]["filter"];
            *filter = json!({"bool": {"filter": [filter.take(), {"range": {"name": {"gte": "0"}}}]}});
            let with = shop.ask("/shop", search).await;
            *differences.borrow_mut() += usize::from(with.1 != without.1);
            answers.push((with, Question { has_terms: true, vector: plain.vector.clone(), ..plain }));
            answers.push((without, plain));
        }
        shop.assert_answers(answers);
    });
    assert!(differences.take() > 0, "no last ring has had a neighbour");
}

#[test]
fn both_halves_of_a_hybrid_read_one_epoch_and_its_pipeline_is_restored() {
    for_seeds(2, shape, async |rig| {
        let (shop, sellers) = (&Shop::open(rig, [3, 40][rig.below(2)], 150).await, &Sellers::default());
        rig.must("PUT /_search/pipeline/ranks", json!({"phase_results_processors": [{"score-ranker-processor": {}}]}))
            .await;
        rig.must("PUT /_snapshot/vault", json!({"type": "s3", "settings": {"bucket": Bucket::NAME}})).await;
        rig.must("PUT /_snapshot/vault/first?wait_for_completion=true", json!({})).await;
        rig.must("DELETE /_search/pipeline/ranks", "").await;
        let restore = json!({"indices": "-*", "include_global_state": true});
        rig.must("POST /_snapshot/vault/first/_restore?wait_for_completion=true", restore).await;
        let search = async {
            let mut answers = Vec::new();
            for _ in 0..60 {
                sleep(SECOND * rig.below(800) as u32 / 1000).await;
                let question = Question { form: Form::Hybrid { is_by_rank: rig.below(2) == 0 }, ..shop.question() };
                answers.push((shop.ask("/shop", question.search()).await, question));
            }
            sellers.must_stop.set(true);
            answers
        };
        let [one, another] = [(); 2].map(|()| shop.edit_until_stopped(sellers));
        shop.assert_answers(rig.under_faults(join4(one, another, reshape(rig, sellers), search)).await.3);
    });
}

#[test]
fn the_feed_a_snapshot_a_backup_and_a_reindex_have_the_vectors_of_their_epochs() {
    for_seeds(2, shape, async |rig| {
        let (shop, sellers) = (&Shop::open(rig, [3, 40, 260][rig.below(3)], 100).await, &Sellers::default());
        let vault = json!({"type": "s3", "settings": {"bucket": Bucket::NAME, "continuous": true}});
        rig.must("PUT /_snapshot/vault", vault).await;
        let cover = async |epoch| {
            let covered = async || rig.get("/_snapshot/vault/_continuous").await["covered"][0]["to_epoch"].as_u64();
            rig.until("the epoch is covered", async || covered().await >= Some(epoch)).await;
        };
        cover(0).await;
        let run = async |line: &str, body| rig.wait_for(&rig.must(line, body).await).await;
        let renamed = |name| json!({"indices": "shop", "rename_pattern": "shop", "rename_replacement": name});
        let operate = async {
            sleep(10 * SECOND).await;
            run("PUT /_snapshot/vault/first", json!({})).await;
            let mut restored = run("POST /_snapshot/vault/first/_restore", renamed("restored")).await;
            let (mut replay, now) = (renamed("replayed"), rig.contents("shop").await.0);
            replay["epoch"] = now.into();
            cover(now).await;
            run("POST /_snapshot/vault/_restore", replay).await;
            sellers.must_stop.set(true);
            (number(&restored["snapshot"]["epoch"].take()), now)
        };
        let edit = join(shop.edit_until_stopped(sellers), reshape(rig, sellers));
        let (_, (restored, replayed)) = rig.under_faults(join(edit, operate)).await;
        shop.assert_copy("restored", restored).await;
        shop.assert_copy("replayed", replayed).await;

        shop.create("copy").await;
        let reindex = json!({"source": {"index": "shop", "size": 20}, "dest": {"index": "copy"}});
        rig.under_faults(run("POST /_reindex?wait_for_completion=false", reindex)).await;
        shop.assert_copy("copy", u64::MAX).await;

        let (mut copy, mut page) = (BTreeMap::new(), json!({"cursor": "0", "has_more": true}));
        while page["has_more"] == true {
            page = rig.get(&format!("/shop/_changes?after={}", text(&page["cursor"]))).await;
            for change in page["changes"].as_array().unwrap() {
                let old = copy.insert(text(&change["_id"]), Rc::new(change["_source"].clone()));
                assert_eq!(*old.unwrap_or_default(), change["_old_source"]);
            }
        }
        copy.retain(|_, source| !source.is_null());
        assert_eq!(copy, shop.sources_at(u64::MAX));
        // The files of the copies, with those of their vectors, must be gone when the simulation ends.
        rig.must("DELETE /restored,replayed,copy", "").await;
        rig.insist("DELETE /_snapshot/vault", "").await;
        rig.until("no task runs", async || rig.get("/_tasks").await == json!({"nodes": {}})).await;
    });
}

#[test]
fn vectors_are_refused_until_the_upgrade_is_finished() {
    let shape = || shape().of_previous_build();
    for_seeds(1, shape, async |rig| {
        rig.must("PUT /old", "").await;
        let mappings = json!({"properties": {"picture": {"type": "knn_vector", "dimension": 3}}});
        let template = json!({"picture": {"match": "picture", "mapping": mappings["properties"]["picture"]}});
        for (line, body) in [
            ("PUT /shop", json!({"mappings": mappings})),
            ("PUT /shop", json!({"settings": {"index.knn": true}})),
            ("PUT /shop", json!({"mappings": {"dynamic_templates": [template]}})),
            ("PUT /_index_template/shops", json!({"index_patterns": ["shop*"], "template": {"mappings": mappings}})),
            ("PUT /old/_mapping", mappings),
            ("PUT /old/_settings", json!({"search.default_pipeline": "ranks"})),
            ("PUT /_search/pipeline/ranks", json!({})),
        ] {
            let (status, refusal) = rig.insist(line, &body.to_string()).await;
            assert!(status == 400 && refusal.to_string().contains("finish the upgrade"), "{line} {body}: {refusal}");
        }
        rig.upgrade().await;
        Shop::open(rig, 3, 20).await.assert_copy("shop", u64::MAX).await;
    });
}
