//! Real documents, and a model of what a cluster must hold of them: the Debian packages that this machine knows of.

use crate::harness::{Client, stdout};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::process::Command;

const BULK: usize = 500;

/// The documents are numbered from 0. If there are more of them than packages, each package is used several times.
pub struct Packages {
    packages: Vec<Value>,
    pub count: usize,
    pub edited: Edited,
    pub edits: usize,
    random: fastrand::Rng,
}

/// The version and the source of each document that has been written again. A null source stands for a delete.
pub type Edited = BTreeMap<usize, (u64, Value)>;

impl Packages {
    /// Creates the index `packages`, with the analyzers of the recorded `shop`, and fills it.
    pub fn load(client: &Client, count: usize) -> Packages {
        let analysis = client.get("/shop/_settings").ok()["shop"]["settings"]["index"]["analysis"].take();
        let text = |analyzer| json!({"type": "text", "analyzer": analyzer});
        let keyword = json!({"type": "keyword"});
        let properties = json!({
            "number": {"type": "long"},
            "name": {"type": "keyword", "fields": {"parts": text("parts")}},
            "release": text("graph"),
            "maintainer": text("cut"),
            "description": text("kept"),
            "section": keyword,
            "size": {"type": "long"},
            "depends": {"type": "nested", "properties": {"name": keyword, "is_versioned": {"type": "boolean"}}},
        });
        client
            .put("/packages", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}}))
            .ok();

        let packages = read_packages();
        let random = fastrand::Rng::with_seed(1);
        let packages = Packages { packages, count, edited: Edited::new(), edits: 0, random };
        packages.write_all(client, |number| packages.original(number));
        packages
    }

    fn original(&self, number: usize) -> Value {
        let mut source = self.packages[number % self.packages.len()].clone();
        source["number"] = number.into();
        source
    }

    /// Deletes some documents and gives others another's description, which the next search must find.
    pub fn edit(&mut self, client: &Client) {
        let mark = format!("edit{}", self.edits);
        let mut writes = BTreeMap::new();
        for place in 0..40 {
            // The odd numbers are left as the release wrote them.
            let (number, other) = (self.random.usize(..self.count) & !1, self.random.usize(..self.count));
            let mut source = self.original(number);
            source["description"] = format!("{} {mark}", self.original(other)["description"].as_str().unwrap()).into();
            writes.insert(number, if place % 8 == 0 { Value::Null } else { source });
        }
        let marked = writes.values().filter(|source| !source.is_null()).count();
        self.edits += writes.len();
        self.rewrite(client, Vec::from_iter(writes));
        assert_eq!(client.get(&format!("/packages/_count?q=description:{mark}")).ok()["count"], marked);
    }

    /// Gives every document that was edited or deleted its first source again.
    pub fn undo_edits(&mut self, client: &Client) {
        self.rewrite(client, self.edited.keys().map(|&number| (number, self.original(number))).collect());
    }

    pub fn delete_all(self, client: &Client) {
        self.write_all(client, |_| Value::Null);
    }

    fn rewrite(&mut self, client: &Client, writes: Vec<(usize, Value)>) {
        writes.chunks(BULK).for_each(|writes| write(client, writes));
        for (number, source) in writes {
            let version = self.edited.get(&number).map_or(1, |(version, _)| *version);
            self.edited.insert(number, (version + 1, source));
        }
    }

    fn write_all(&self, client: &Client, source: impl Fn(usize) -> Value + Sync) {
        const WRITERS: usize = 4;
        let write_share = |writer| {
            for first in (writer * BULK..self.count).step_by(WRITERS * BULK) {
                write(client, &Vec::from_iter((first..self.count).take(BULK).map(|number| (number, source(number)))));
            }
        };
        std::thread::scope(|scope| (0..WRITERS).for_each(|writer| _ = scope.spawn(move || write_share(writer))));
    }

    /// Reads every document under a pin, and expects the originals with these edits.
    #[track_caller]
    pub fn assert_held(&self, client: &Client, pin: &Value, edited: &Edited) {
        let mut search = json!({"pit": pin, "sort": ["number"], "size": 5000, "version": true});
        let state = |number| (number, edited.get(&number).cloned().unwrap_or_else(|| (1, self.original(number))));
        let mut expected = (0..self.count).map(state).filter(|(_, (_, source))| !source.is_null());
        loop {
            let answer = client.post("/_search", search.clone()).ok();
            let hits = answer["hits"]["hits"].as_array().unwrap();
            for hit in hits {
                let (number, (version, source)) =
                    expected.next().unwrap_or_else(|| panic!("{hit} should not be there"));
                let actual = [&hit["_id"], &hit["_version"], &hit["_source"]];
                assert_eq!(actual, [&json!(number.to_string()), &json!(version), &source]);
            }
            let Some(last) = hits.last() else { break };
            search["search_after"] = last["sort"].clone();
        }
        assert_eq!(expected.next(), None, "a document is missing");
    }

    /// Queries of each kind and in every field. They are made from so many documents, so that each finds something.
    pub fn queries(&self, documents: usize) -> Vec<Value> {
        let of = |source: Value| {
            let words = &source["description"];
            let dependency = ["name", "is_versioned"]
                .map(|key| json!({"term": {format!("depends.{key}"): source["depends"][0][key]}}));
            let section = json!({"term": {"section": source["section"]}});
            [
                json!({"match": {"description": words}}),
                json!({"match": {"description": {"query": words, "operator": "and"}}}),
                json!({"match_phrase": {"description": words}}),
                json!({"bool": {"must": {"match": {"description": words}}, "filter": section}}),
                json!({"fuzzy": {"name": {"value": source["name"], "fuzziness": 1}}}),
                json!({"prefix": {"name": source["name"]}}),
                json!({"match": {"name.parts": source["name"]}}),
                json!({"term": {"release": source["release"].as_str().unwrap().to_lowercase()}}),
                json!({"bool": {"should": {"term": {"maintainer": "debian"}}, "filter": section}}),
                json!({"range": {"size": {"gte": source["size"]}}}),
                json!({"nested": {"path": "depends", "query": {"bool": {"must": dependency}}}}),
            ]
        };
        let is_full =
            |it: &Value| ![&it["depends"][0], &it["section"], &it["size"], &it["release"]].contains(&&Value::Null);
        (0..self.count).map(|number| self.original(number)).filter(is_full).take(documents).flat_map(of).collect()
    }
}

fn write(client: &Client, writes: &[(usize, Value)]) {
    let lines = writes.iter().flat_map(|(number, source)| match source {
        Value::Null => vec![json!({"delete": {"_id": number.to_string()}})],
        source => vec![json!({"index": {"_id": number.to_string()}}), source.clone()],
    });
    let answer = client.post_lines("/packages/_bulk", lines).ok();
    assert_eq!(answer["errors"], false, "{:.2000}", answer.to_string());
}

/// Opens a point in time, to read by.
pub fn pin(client: &Client) -> Value {
    json!({"id": client.send("POST", "/packages/_search/point_in_time?keep_alive=24h", "").ok()["pit_id"]})
}

/// The hits, scores, totals and facets of searches.
pub fn answers(client: &Client, pin: &Value, queries: &[Value]) -> Vec<Value> {
    let aggs = json!({"sections": {"terms": {"field": "section", "size": 100}}, "sizes": {"stats": {"field": "size"}}});
    Vec::from_iter(queries.iter().map(|query| {
        let sort = ["_score", "number"];
        let search =
            json!({"pit": pin, "query": query, "sort": sort, "size": 50, "track_total_hits": true, "aggs": aggs});
        let mut answer = client.post("/_search", search).ok();
        assert!(answer["hits"]["total"]["value"].as_u64() > Some(0), "{query} finds nothing");
        json!([answer["hits"].take(), answer["aggregations"].take()])
    }))
}

/// All that can be installed, some 60,000, or without apt's lists, those that are installed. They are shuffled.
fn read_packages() -> Vec<Value> {
    let available =
        stdout(Command::new("apt-cache").arg("dumpavail").output().expect("this test needs Debian's apt-cache"));
    let text = std::fs::read_to_string("/var/lib/dpkg/status").unwrap() + "\n" + &available;
    let packages = BTreeMap::from_iter(text.split("\n\n").filter_map(|stanza| {
        let field = |name: &str| stanza.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        let depends = field("Depends").into_iter().flat_map(|list| list.split(", "));
        let depends = depends.map(|it| json!({"name": it.split(' ').next(), "is_versioned": it.contains('(')}));
        let source = json!({
            "name": field("Package")?,
            "release": field("Version"),
            "maintainer": field("Maintainer"),
            "description": field("Description")?,
            "section": field("Section"),
            "size": field("Installed-Size"),
            "depends": Vec::from_iter(depends),
        });
        Some((field("Package")?.to_owned(), source))
    }));
    let mut packages = Vec::from_iter(packages.into_values());
    fastrand::Rng::with_seed(1).shuffle(&mut packages);
    packages
}
