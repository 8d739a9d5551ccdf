//! What a search of vectors must find, worked out the slow way from all the documents. The rule is that of `docs/vectors.md`.

use super::cells::Cells;
use epochal_vectors::{Estimator, Point, Space};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// Each document's `_seq_no` and source.
pub type Documents = BTreeMap<String, (u64, Rc<Json>)>;
pub type Scores = BTreeMap<String, f32>;

#[derive(Clone, Copy, Debug)]
pub enum Form {
    Knn,
    /// The filter stands beside the `knn`, and so comes after it.
    FilteredAfterwards,
    /// All within this score. Its `k` is only the size of the page.
    Radial(f32),
    KnnScore,
    Painless,
    /// The `knn` and the price are fused by their ranks, or else by the mean of their shares of their ranges.
    Hybrid {
        is_by_rank: bool,
    },
}

#[derive(Debug)]
pub struct Question {
    pub form: Form,
    pub space: (&'static str, Space),
    pub vector: Vec<f32>,
    pub k: usize,
    pub max_price: Option<u64>,
    /// Whether the search that was sent had a filter on terms beside that, which every document passes.
    pub has_terms: bool,
    /// Whether `picture` is nested objects, each with a vector in `detail`. The form is then a `knn` alone.
    pub is_nested: bool,
}

pub fn vectors_of(picture: &Json) -> Vec<Vec<f32>> {
    match picture.as_array() {
        Some(values) if values.first().is_some_and(Json::is_number) => {
            vec![values.iter().map(|value| value.as_f64().unwrap() as f32).collect()]
        }
        objects => objects.into_iter().flatten().flat_map(|object| vectors_of(&object["detail"])).collect(),
    }
}

impl Question {
    pub fn search(&self) -> Json {
        let Question { vector, k, .. } = self;
        let filter = self.max_price.map_or(json!({"match_all": {}}), |max| json!({"range": {"price": {"lte": max}}}));
        let query = match self.form {
            Form::Knn => json!({"knn": {"picture": {"vector": vector, "k": k, "filter": filter}}}),
            Form::Radial(least) => {
                json!({"knn": {"picture": {"vector": vector, "min_score": least, "filter": filter}}})
            }
            Form::FilteredAfterwards => {
                json!({"bool": {"must": {"knn": {"picture": {"vector": vector, "k": k}}}, "filter": filter}})
            }
            Form::Hybrid { .. } => {
                let dear = json!({"function_score": {"field_value_factor": {"field": "price"}}});
                let queries = json!([{"knn": {"picture": {"vector": vector, "k": k}}}, dear]);
                json!({"hybrid": {"queries": queries, "filter": self.max_price.map(|_| filter)}})
            }
            Form::KnnScore => {
                let params = json!({"field": "picture", "query_value": vector, "space_type": self.space.0});
                let script = json!({"lang": "knn", "source": "knn_score", "params": params});
                json!({"script_score": {"query": filter, "script": script}})
            }
            Form::Painless => {
                let source = "doc['picture'].size() == 0 ? 0 : l1Norm(params.to, doc['picture']) + doc['price'].value";
                json!({"script_score": {"query": filter, "script": {"source": source, "params": {"to": vector}}}})
            }
        };
        let query = match self.is_nested {
            true => {
                json!({"nested": {"path": "picture", "query": {"knn": {"picture.detail": query["knn"]["picture"]}}}})
            }
            false => query,
        };
        let pipeline = if matches!(self.form, Form::Hybrid { is_by_rank: true }) { "ranks" } else { "_none" };
        json!({"query": query, "size": k, "sort": ["_score", "name"], "_source": false, "search_pipeline": pipeline})
    }

    /// As OpenSearch's manual gives it. The tests' values are eighths, so every order of adding gives the same sum.
    pub fn score(&self, other: &[f32]) -> f32 {
        let sum = |term: fn(f64, f64) -> f64| -> f64 {
            self.vector.iter().zip(other).map(|(&a, &b)| term(a.into(), b.into())).sum()
        };
        let product = sum(|a, b| a * b);
        (match (self.form, self.space.1) {
            (Form::Painless, _) => sum(|a, b| (a - b).abs()),
            (_, Space::Cosine) => (1.0 + product / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt()) / 2.0,
            (_, Space::InnerProduct) if product >= 0.0 => 1.0 + product,
            (_, Space::InnerProduct) => 1.0 / (1.0 - product),
            _ => 1.0 / (1.0 + sum(|a, b| (a - b) * (a - b))),
        }) as f32
    }

    pub fn answer(&self, documents: &Documents, cells: &Cells) -> Scores {
        let price = |id: &String| documents[id].1["price"].as_u64().unwrap();
        let passes = |id: &String| self.max_price.is_none_or(|max| price(id) <= max);
        let filter = self.max_price.is_some().then_some(&passes as &dyn Fn(&String) -> bool);
        match self.form {
            Form::Knn => self.nearest(documents, cells, self.k, filter),
            Form::Radial(least) => {
                let within =
                    |k| (k, self.nearest(documents, cells, k, filter).into_iter().filter(|it| it.1 >= least).collect());
                let enough =
                    [100, 1000, 10_000].into_iter().map(within).find(|(k, found): &(_, Scores)| found.len() < *k);
                self.best_of(enough.expect("no story has so many").1)
            }
            Form::FilteredAfterwards => {
                self.nearest(documents, cells, self.k, None).into_iter().filter(|it| passes(&it.0)).collect()
            }
            Form::Hybrid { is_by_rank } => {
                let near = Question { form: Form::Knn, vector: self.vector.clone(), ..*self }.answer(documents, cells);
                let dear = documents.keys().filter(|id| passes(id)).map(|id| (id.clone(), price(id) as f32));
                let mut fused = BTreeMap::<String, f64>::new();
                for mut hits in [Vec::from_iter(near), Vec::from_iter(dear)] {
                    hits.sort_by(|a, b| b.1.total_cmp(&a.1).then(documents[&b.0].0.cmp(&documents[&a.0].0)));
                    hits.truncate(self.k);
                    hits.retain(|it| it.1 > 0.0);
                    for (place, (id, score)) in hits.iter().enumerate() {
                        let [max, min, own] = [hits[0].1, hits[hits.len() - 1].1, *score].map(f64::from);
                        *fused.entry(id.clone()).or_default() += match (own - min) / (max - min) {
                            _ if is_by_rank => 1.0 / (61 + place) as f64,
                            _ if max == min => 0.5,
                            0.0 => 0.0005,
                            share => share / 2.0,
                        };
                    }
                }
                self.best_of(fused.into_iter().map(|(id, score)| (id, score as f32)).collect())
            }
            Form::KnnScore | Form::Painless => {
                let scored = documents.iter().filter(|it| passes(it.0)).map(|(id, (_, source))| {
                    let extra = if matches!(self.form, Form::Painless) { price(id) as f32 } else { 0.0 };
                    (id.clone(), vectors_of(&source["picture"]).pop().map_or(0.0, |vector| self.score(&vector) + extra))
                });
                self.best_of(scored.collect())
            }
        }
    }

    /// Ties go by the name.
    fn best_of(&self, all: Scores) -> Scores {
        let mut all = Vec::from_iter(all);
        all.sort_by(|a, b| b.1.total_cmp(&a.1));
        all.into_iter().take(self.k).collect()
    }

    fn nearest(
        &self,
        documents: &Documents,
        cells: &Cells,
        k: usize,
        filter: Option<&dyn Fn(&String) -> bool>,
    ) -> Scores {
        let (space, query) = (self.space.1, Point::new(&self.vector));
        let (estimator, mut postings, mut scores) = (Estimator::new(space, &query), Vec::new(), BTreeMap::new());
        for (id, (_, source)) in documents.iter().filter(|it| filter.is_none_or(|passes| passes(it.0))) {
            let vectors = vectors_of(&source["picture"]);
            scores.extend(vectors.iter().map(|vector| self.score(vector)).reduce(f32::max).map(|best| (id, best)));
            postings.extend(vectors.iter().enumerate().map(|(place, it)| (id, Point::new(it), cells.of(id, place))));
        }
        let best_of = |ids: &mut dyn Iterator<Item = &String>| {
            let mut best = Vec::from_iter(ids.map(|id| (id.clone(), scores[id])).collect::<Scores>());
            best.sort_by(|a, b| b.1.total_cmp(&a.1).then(documents[&b.0].0.cmp(&documents[&a.0].0)));
            best.truncate(k);
            best
        };
        let mut least_compared = 64.max(2 * k).min(10_000);
        loop {
            if scores.len() <= least_compared.max(cells.few()) {
                return best_of(&mut scores.keys().copied()).into_iter().collect();
            }
            let in_cells = BTreeSet::from_iter(postings.iter().map(|(id, _, (cell, _))| (id, *cell)));
            let matches = Vec::from_iter(in_cells.into_iter().map(|(_, cell)| cell));
            let is_narrow = self.has_terms && scores.len() <= cells.narrow();
            let read = cells.read((space, &query), k, 2 * least_compared + 1, (&matches, is_narrow));
            let mut all = Vec::new();
            for (id, point, (cell, centroid)) in postings.iter().filter(|it| read.contains_key(&it.2.0)) {
                let mut bound = Vec::new();
                estimator.append_bounds(read[cell], &point.code(*centroid), &mut bound);
                all.push((bound[0], documents[*id].0, *id));
            }
            all.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.cmp(&a.1)));
            let (mut compared, most) = (least_compared.min(all.len()), 4096.max(least_compared));
            let best = loop {
                let best = best_of(&mut all[..compared].iter().map(|it| it.2));
                let has_a_chance = |it: &&(f64, _, _)| best.get(k - 1).is_none_or(|last| space.score(it.0) > last.1);
                match all.iter().take(most.min(4 * compared)).skip(compared).take_while(has_a_chance).count() {
                    0 => break best,
                    more => compared += more,
                }
            };
            if best.len() == k {
                return best.into_iter().collect();
            }
            least_compared = 4 * most;
        }
    }
}
