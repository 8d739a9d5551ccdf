//! What a search of vectors must find, worked out the slow way from all the documents. The rule is that of `docs/vectors.md`.

use epochal_vectors::{Estimator, Space, code};
use serde_json::{Value as Json, json};
use std::{collections::BTreeMap, rc::Rc};

/// Each document's `_seq_no` and source.
pub type Documents = BTreeMap<String, (u64, Rc<Json>)>;
pub type Scores = BTreeMap<String, f32>;

#[derive(Clone, Copy, Debug)]
pub enum Form {
    Knn,
    /// The filter stands beside the `knn`, and so comes after it.
    FilteredAfterwards,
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
}

fn vector_of(source: &Json) -> Option<Vec<f32>> {
    Some(source["picture"].as_array()?.iter().map(|value| value.as_f64().unwrap() as f32).collect())
}

impl Question {
    pub fn search(&self) -> Json {
        let Question { vector, k, .. } = self;
        let filter = self.max_price.map_or(json!({"match_all": {}}), |max| json!({"range": {"price": {"lte": max}}}));
        let query = match self.form {
            Form::Knn => json!({"knn": {"picture": {"vector": vector, "k": k, "filter": filter}}}),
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
        let pipeline = if matches!(self.form, Form::Hybrid { is_by_rank: true }) { "ranks" } else { "_none" };
        json!({"query": query, "size": k, "sort": ["_score", "name"], "_source": false, "search_pipeline": pipeline})
    }

    /// As OpenSearch's manual gives it. The tests' values are eighths, so every order of adding gives the same sum.
    fn score(&self, other: &[f32]) -> f32 {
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

    pub fn answer(&self, documents: &Documents) -> Scores {
        let price = |id: &String| documents[id].1["price"].as_u64().unwrap();
        let passes = |id: &String| self.max_price.is_none_or(|max| price(id) <= max);
        match self.form {
            Form::Knn => self.nearest(documents, self.max_price.is_some().then_some(&passes)),
            Form::FilteredAfterwards => self.nearest(documents, None).into_iter().filter(|it| passes(&it.0)).collect(),
            Form::Hybrid { is_by_rank } => {
                let near = Question { form: Form::Knn, vector: self.vector.clone(), ..*self }.answer(documents);
                let dear = documents.keys().filter(|id| passes(id)).map(|id| (id.clone(), price(id) as f32));
                let mut fused = BTreeMap::<String, f64>::new();
                for mut hits in [Vec::from_iter(near), Vec::from_iter(dear)] {
                    hits.sort_by(|a, b| b.1.total_cmp(&a.1).then(documents[&b.0].0.cmp(&documents[&a.0].0)));
                    hits.truncate(self.k);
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
                    (id.clone(), vector_of(source).map_or(0.0, |vector| self.score(&vector) + extra))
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

    fn nearest(&self, documents: &Documents, filter: Option<&dyn Fn(&String) -> bool>) -> Scores {
        let (space, mut all) = (self.space.1, Vec::new());
        let estimator = Estimator::new(space, &self.vector);
        for (id, (seq_no, source)) in documents.iter().filter(|it| filter.is_none_or(|passes| passes(it.0))) {
            let Some(vector) = vector_of(source) else { continue };
            let mut bound = Vec::new();
            estimator.append_bounds(&code(&vector), &mut bound);
            all.push((bound[0], *seq_no, self.score(&vector), id));
        }
        all.sort_by(|a, b| b.0.total_cmp(&a.0).then(b.1.cmp(&a.1)));
        let mut compared = if filter.is_some() && all.len() <= 1024 { all.len() } else { 64.max(2 * self.k) };
        loop {
            let mut best = all[..compared.min(all.len())].to_vec();
            best.sort_by(|a, b| b.2.total_cmp(&a.2).then(b.1.cmp(&a.1)));
            best.truncate(self.k);
            let has_a_chance = |it: &&(f64, _, _, _)| space.score(it.0) > best[self.k - 1].2;
            match all.iter().take(4096.min(4 * compared)).skip(compared).take_while(has_a_chance).count() {
                0 => return best.into_iter().map(|(_, _, score, id)| (id.clone(), score)).collect(),
                more => compared += more,
            }
        }
    }
}
