//! Without a filter, at least 99 of 100 vectors find their own document: in each category, at every epoch, in any order of loading,
//! and nested or not.

use super::*;
use crate::harness::wait_until;
use epochal_compat::ClusterVersion;
use std::ops::Range;

/// Listings with some vectors each. Those of a category lie around its centre, and apart from all others.
struct Catalogue {
    dimension: usize,
    in_a_category: usize,
    /// It is added to every value.
    offset: u64,
    /// How many nested vectors a listing has. Without this it has one of its own.
    pictures: Option<fn(usize) -> usize>,
}

impl Catalogue {
    fn vector(&self, id: usize, picture: usize) -> Vec<u64> {
        let digit =
            |seed: [usize; 3]| epochal_model::Filing::hash_of(seed.map(usize::to_le_bytes).as_flattened()) % 100;
        let value =
            |place| self.offset + digit([id / self.in_a_category, usize::MAX, place]) * 2 + digit([id, picture, place]);
        (0..self.dimension).map(value).collect()
    }

    fn create(&self, client: &Client) {
        let properties = json!({"look": {"type": "knn_vector", "dimension": self.dimension}});
        let pictures =
            json!({"type": if self.pictures.is_some() { "nested" } else { "object" }, "properties": properties});
        client.put("/shop", json!({"mappings": {"properties": {"pictures": pictures}}})).ok();
    }

    fn count(&self, id: usize) -> usize {
        self.pictures.map_or(1, |count| count(id))
    }

    /// In one bulk.
    fn load(&self, client: &Client, ids: Range<usize>) {
        let listing = |id| {
            let mut pictures =
                Value::from_iter((0..self.count(id)).map(|place| json!({"look": self.vector(id, place)})));
            json!({"pictures": if self.pictures.is_some() { pictures } else { pictures[0].take() }})
        };
        let lines = ids.flat_map(|id| [json!({"index": {"_id": id}}), listing(id)]);
        assert_eq!(client.post_lines("/shop/_bulk?timeout=120s", lines).ok()["errors"], false);
    }

    /// For each category of some listings, how many of 100 of its vectors do not find their own, in a point in time.
    fn missed(&self, client: &Client, ids: Range<usize>, pit: &Value) -> Vec<usize> {
        let is_missed = |&&(id, picture): &&(usize, usize)| {
            let knn = json!({"knn": {"pictures.look": {"vector": self.vector(id, picture), "k": 1}}});
            let query =
                if self.pictures.is_some() { json!({"nested": {"path": "pictures", "query": knn}}) } else { knn };
            let search = json!({"query": query, "pit": {"id": pit}, "_source": false});
            super::ids(&client.post("/_search?timeout=60s", search).ok()) != [id.to_string()]
        };
        let of_category = |first: usize| {
            let own = first..ids.end.min(first + self.in_a_category);
            let all = Vec::from_iter(own.flat_map(|id| (0..self.count(id)).map(move |picture| (id, picture))));
            all.iter().step_by(all.len().div_ceil(100)).filter(is_missed).count()
        };
        ids.clone().step_by(self.in_a_category).map(of_category).collect()
    }

    /// Asserts it of some epochs from now until the cells have settled, and of that one.
    #[track_caller]
    fn assert_found_until_settled(&self, client: &Client, ids: Range<usize>) {
        let (mut pits, mut last) = (Vec::new(), u64::MAX);
        wait_until("the cells have settled", || {
            let backlog = state(client)["backlog"].as_u64().unwrap();
            if backlog <= last / 4 * 3 && (pits.len() < 3 || backlog == 0) {
                (last, _) = (backlog, pits.push(pin(client)));
            }
            backlog == 0
        });
        for pit in pits {
            let missed = self.missed(client, ids.clone(), &pit);
            assert!(missed.iter().all(|&count| count <= 1), "{missed:?} of 100 are missed, at {}", state(client));
        }
    }
}

fn pin(client: &Client) -> Value {
    client.post("/shop/_search/point_in_time?keep_alive=1h", json!({})).ok()["pit_id"].take()
}

fn state(client: &Client) -> Value {
    client.get("/shop/_codebooks?timeout=60s").ok()["fields"]["pictures.look"].take()
}

#[test]
fn they_do_while_one_category_after_another_is_loaded() {
    for (in_a_category, pictures) in [(15_000, None), (6000, Some((|_| 2) as fn(usize) -> usize))] {
        let (server, catalogue) = (Server::start(), Catalogue { offset: 0, dimension: 8, in_a_category, pictures });
        let client = server.client();
        catalogue.create(&client);
        for category in 0..3 {
            catalogue.load(&client, category * in_a_category..(category + 1) * in_a_category);
            catalogue.assert_found_until_settled(&client, 0..(category + 1) * in_a_category);
        }
    }
}

/// Most of the vectors are those of a few listings.
fn uneven(id: usize) -> usize {
    if id.is_multiple_of(1000) { [1024, 300][id / 1000 % 2] } else { 1 }
}

#[test]
fn they_do_however_many_a_listing_has() {
    for dimension in [16, 256] {
        let (server, catalogue) =
            (Server::start(), Catalogue { offset: 0, dimension, in_a_category: 5000, pictures: Some(uneven) });
        let client = server.client();
        catalogue.create(&client);
        catalogue.load(&client, 0..5000);
        catalogue.assert_found_until_settled(&client, 0..5000);
        assert_eq!(state(&client)["vectors"], (0..5000).map(uneven).sum::<usize>());
    }
}

#[test]
fn those_that_were_filed_before_the_upgrade_come_to_do_so() {
    for listings in [2000, 5000] {
        let catalogue = Catalogue { offset: 0, dimension: 16, in_a_category: listings, pictures: Some(uneven) };
        let mut server = Server::start_at(ClusterVersion::V10);
        let client = server.client();
        catalogue.create(&client);
        catalogue.load(&client, 0..listings);
        wait_until("the cells have settled", || state(&client)["backlog"] == 0);
        server.upgrade();
        // The new rules begin with the next epoch.
        catalogue.load(&client, 1..2);
        wait_until("they have settled again", || state(&client)["backlog"] == 0);
        assert_eq!(catalogue.missed(&client, 0..listings, &pin(&client)), [0]);
    }
}

#[test]
fn they_do_if_their_codes_cannot_tell_them_apart() {
    for (dimension, pictures) in [(40, None), (256, Some((|_| 2) as fn(usize) -> usize))] {
        let (server, catalogue) =
            (Server::start(), Catalogue { offset: 20_000, dimension, in_a_category: 6000, pictures });
        let client = server.client();
        catalogue.create(&client);
        catalogue.load(&client, 0..6000);
        wait_until("the cells have settled", || state(&client)["backlog"] == 0);
        assert_eq!(catalogue.missed(&client, 0..6000, &pin(&client)), [0]);
    }
}

#[test]
fn a_few_documents_with_many_vectors_get_cells() {
    let (server, catalogue) =
        (Server::start(), Catalogue { offset: 0, dimension: 16, in_a_category: 100, pictures: Some(|_| 100) });
    let client = server.client();
    catalogue.create(&client);
    catalogue.load(&client, 0..500);
    catalogue.assert_found_until_settled(&client, 0..500);
    assert!(state(&client)["longest_cell"].as_u64() < Some(3000) && state(&client)["cells"].as_u64() > Some(50));
    let knn = json!({"knn": {"pictures.look": {"vector": catalogue.vector(7, 7), "k": 1}}});
    let search = json!({"query": {"nested": {"path": "pictures", "query": knn}}, "profile": true, "_source": false});
    let profile = client.post("/shop/_search", search).ok()["profile"].take();
    assert!(profile["documents_checked"].as_u64().unwrap() < 200, "{profile}");
}

#[test]
fn the_cells_settle_though_a_few_documents_have_very_many_equal_vectors() {
    let (server, catalogue) =
        (Server::start(), Catalogue { offset: 0, dimension: 16, in_a_category: 4000, pictures: Some(|_| 1) });
    let client = server.client();
    catalogue.create(&client);
    catalogue.load(&client, 0..4000);
    for id in 0..8 {
        let pictures = vec![json!({"look": catalogue.vector(0, 0)}); 1024];
        client.put(&format!("/shop/_doc/same{id}?timeout=60s"), json!({"pictures": pictures})).ok();
    }
    wait_until("the cells have settled", || matches!(state(&client), it if it["cells"] != 0 && it["backlog"] == 0));
}
