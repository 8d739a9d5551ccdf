//! Whatever got a 200 is restored and followed.
//!
//! A history gives each index loose rules, writes documents that take all of that room, and tightens the rules in any order, between
//! further edits of those documents. Its backup begins anywhere in it, and so may an upgrade from either earlier cluster version.

use super::followers::{assert_alike, await_sync, follow, lift_fence, promote};
use super::*;
use crate::rig::for_seeds_within;
use epochal_compat::{ClusterVersion, Supported};
use serde_json::Map;

type Request = (String, Json);

/// One index's part of a history.
struct Thread {
    /// The definition with which it is made.
    loose: Json,
    /// One that it accepts, and that some later rule would not, or would index otherwise.
    document: Json,
    /// Changes of its `_settings` and of its `_mapping`. Some may be refused.
    later: Vec<(&'static str, Json)>,
}

fn fields(count: usize, value: &Json) -> Map<String, Json> {
    (0..count).map(|number| (format!("f{number}"), value.clone())).collect()
}

fn threads() -> Vec<Thread> {
    let (text, long) = (json!({"type": "text"}), json!({"type": "long"}));
    let set = |name: &str, value: Json| ("_settings", json!({name: value}));
    let map = |name: &str, field: Json| ("_mapping", json!({"properties": {name: field}}));
    let rule = |rule: &str| ("_mapping", json!({"dynamic": rule}));
    let deep = (0..18).fold(json!(7), |inner, _| json!({"d": inner}));
    let vector = |dimension: usize| json!({"type": "knn_vector", "dimension": dimension});
    let analysis = |synonyms: &str| json!({"filter": {"same": {"type": "synonym_graph", "synonyms": [synonyms]}}});
    let mut with_synonyms = analysis("oak, wood");
    with_synonyms["analyzer"] = json!({"shop": {"tokenizer": "standard", "filter": ["same"]}});
    vec![
        Thread {
            loose: json!({"settings": {"mapping.total_fields.limit": 1100}}),
            document: fields(1050, &json!(7)).into(),
            later: vec![set("mapping.total_fields.limit", json!(1000)), rule("strict"), set("mapping.*", Json::Null)],
        },
        Thread {
            loose: json!({"mappings": {"properties": {"parts": {"type": "nested", "dynamic": false}}}}),
            document: json!({"parts": vec![json!({"n": 1, "size": "large"}); 200], "deep": deep}),
            later: vec![
                set("mapping.nested_objects.limit", json!(1)),
                set("mapping.depth.limit", json!(2)),
                map("parts", json!({"type": "nested", "dynamic": "strict"})),
                map("parts", json!({"type": "nested", "properties": {"size": long}})),
            ],
        },
        Thread {
            loose: json!({"mappings": {"dynamic": false}}),
            document: json!({"size": "no number", "seller": {"id": 1}, "when": [1, {"a": 2}], "picture": [1, 2], "k": "k".repeat(33_000)}),
            later: vec![
                map("size", long.clone()),
                map("seller", text.clone()),
                map("when", json!({"type": "nested"})),
                map("picture", vector(3)),
                map("k", json!({"type": "keyword"})),
                rule("strict_allow_templates"),
                rule("true"),
            ],
        },
        Thread {
            loose: json!({"settings": {"mapping.ignore_malformed": true}, "mappings": {"properties": {"size": long, "n": long}}}),
            document: json!({"size": "no number", "n": "7.5", "late": 1}),
            later: vec![
                set("mapping.ignore_malformed", json!(false)),
                set("mapping.coerce", json!(false)),
                ("_mapping", json!({"_routing": {"required": true}})),
                ("_mapping", json!({"_source": {"excludes": ["n"]}})),
            ],
        },
        Thread {
            loose: json!({"settings": {"analysis": with_synonyms}, "mappings": {"properties": fields(499, &text)}}),
            document: json!({"f0": "oak table", "f1": "oak tables", "title": "oak"}),
            later: vec![
                ("_mapping", json!({"properties": fields(499, &json!({"type": "text", "index_prefixes": {}}))})),
                map("f0", json!({"type": "text", "index_phrases": true, "index_prefixes": {}})),
                map("f1", json!({"type": "text", "index_options": "docs", "norms": false, "index_prefixes": {}})),
                map("box", json!({"type": "search_as_you_type", "search_analyzer": "shop"})),
                set("analysis", analysis("oak, tree")),
            ],
        },
        Thread {
            loose: json!({"settings": {"knn": true}, "mappings": {"properties": fields(12, &vector(2000))}}),
            document: fields(12, &json!(vec![0.1; 2000])).into(),
            later: vec![("_mapping", json!({"_source": {"excludes": ["f*"]}})), rule("strict")],
        },
        Thread {
            loose: json!({"settings": {"mapping.document_cost.limit": 320_000_000}, "mappings": {"properties": {"title": text}}}),
            document: json!({"title": Vec::from_iter((0..12_000).map(|number| format!("w{number}"))).join(" ")}),
            later: vec![
                set("mapping.document_cost.limit", Json::Null),
                map("title", json!({"type": "text", "fields": fields(20, &text)})),
            ],
        },
    ]
}

fn history(rig: &Rig<'_>, chosen: &[Thread]) -> Vec<Request> {
    let id = |number: usize| format!("{number}").repeat([1, 512][number % 2]);
    let mut parts = Vec::new();
    for (Thread { loose, document, later }, place) in chosen.iter().zip(0..) {
        let index = format!("/shop-{place}");
        let template = json!({"index_patterns": [format!("shop-{place}-*")], "template": loose});
        let mut rest = Vec::from_iter(later.iter().map(|(what, body)| (format!("PUT {index}/{what}"), body.clone())));
        rest.extend([
            (format!("PUT {index}/_doc/{}", id(2)), document.clone()),
            (format!("PUT {index}/_doc/{}?routing=r&version_type=external&version={}", id(3), 1u64 << 62), json!({})),
            (format!("POST {index}/_update/{}", id(1)), json!({"doc": {"title": "oak"}})),
            (format!("DELETE {index}/_doc/{}", id(2)), Json::Null),
            (format!("PUT {index}/_alias/oaks-{place}"), json!({"filter": {"term": {"title": "oak"}}})),
            (format!("PUT /_index_template/of-{place}"), template),
        ]);
        let mut own = vec![(format!("PUT {index}"), loose.clone())];
        own.extend([0, 1].map(|number| (format!("PUT {index}/_doc/{}", id(number)), document.clone())));
        while !rest.is_empty() {
            own.push(rest.swap_remove(rig.below(rest.len())));
        }
        own.extend((rig.below(2) == 0).then(|| (format!("PUT {index}/_block/write"), Json::Null)));
        parts.push(own.into_iter());
    }
    let mut all = Vec::new();
    while !parts.is_empty() {
        let place = rig.below(parts.len());
        match parts[place].next() {
            Some(request) => all.push(request),
            None => drop(parts.remove(place)),
        }
    }
    all
}

/// Counts the documents that are accepted.
async fn play(rig: &Rig<'_>, requests: &[Request]) -> usize {
    let mut accepted = 0;
    for (line, body) in requests {
        let (status, _) = rig.insist(line, &if body.is_null() { String::new() } else { body.to_string() }).await;
        accepted += usize::from(status == 201);
        sleep(SECOND * rig.below(3) as u32 / 4).await;
    }
    accepted
}

/// What a restore keeps.
async fn kept(rig: &Rig<'_>) -> Json {
    let mut indexes = rig.get("/shop-*").await;
    for (name, index) in indexes.as_object_mut().unwrap() {
        let settings = index["settings"]["index"].as_object_mut().unwrap();
        settings.retain(|key, _| ["mapping", "analysis", "blocks", "knn"].contains(&&**key));
        for query in
            ["title:oak", "title:w7", "title.f3:w7", "f0:tabl*", "f1:oak", "f1040:7", "size:*", "k:*", "late:1", "n:7"]
        {
            let search = json!({"query": {"query_string": {"query": query, "lenient": true}}}).to_string();
            let (status, answer) = rig.insist(&format!("POST /{name}/_count"), &search).await;
            index["matches"][query] = json!([status, answer["count"]]);
        }
        index["documents"] = json!(rig.contents(name).await.1);
    }
    json!([indexes, rig.get("/_index_template").await])
}

/// The first place at which they differ. The whole would take megabytes.
fn difference(wanted: &Json, found: &Json, path: String) -> Option<String> {
    match (wanted, found) {
        _ if wanted == found => None,
        (Json::Object(one), Json::Object(other)) => one
            .keys()
            .chain(other.keys())
            .find_map(|key| difference(&wanted[key], &found[key], format!("{path}/{key}"))),
        (Json::Array(one), Json::Array(other)) if one.len() == other.len() => {
            (0..one.len()).find_map(|at| difference(&one[at], &other[at], format!("{path}/{at}")))
        }
        _ => Some(format!("{path} is {:.300}, and not {:.300}", found.to_string(), wanted.to_string())),
    }
}

async fn assert_is_restored(rig: &Rig<'_>, from: &str, wanted: &Json) {
    let body = json!({"include_global_state": true});
    for name in rig.get("/_alias").await.as_object().unwrap().keys() {
        rig.must(&format!("DELETE /{name}"), "").await;
    }
    rig.insist("DELETE /_index_template/of-*", "").await;
    rig.wait_for(&rig.must(&format!("POST /_snapshot/{from}/_restore"), &body).await).await;
    assert_eq!(difference(wanted, &kept(rig).await, format!("{from}: ")), None);
}

fn check(version: ClusterVersion, threads: &[Thread]) {
    let build = Supported { newest: version, ..Supported::BUILD };
    for_seeds_within(
        3600 * SECOND,
        1,
        || shape().of_build(build),
        async |source| {
            let history = history(source, threads);
            let (early, rest) = history.split_at(source.below(history.len()));
            let (middle, late) = rest.split_at(source.below(rest.len()));
            let mut accepted = play(source, early).await;
            add_hourly_vault(source).await;
            accepted += play(source, middle).await;
            run(source, "PUT /_snapshot/vault/middle", json!({})).await.unwrap();
            if build != Supported::BUILD {
                source.upgrade().await;
            }
            let in_middle = kept(source).await;
            if version < ClusterVersion::V10 {
                // It can be followed only from its next snapshot.
                source
                    .must("PUT /_snapshot/vault", vault(json!({"continuous": true, "snapshot_interval": "1s"})))
                    .await;
                source.until("it has a beacon", async || !source.bucket.paths("sources").await.is_empty()).await;
                source.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
            }
            let story = async |follower: &Rig| {
                if build != Supported::BUILD {
                    follower.upgrade().await;
                }
                follow(follower, json!({})).await;
                await_sync(source, follower).await;
                accepted += play(source, late).await;
                assert_alike(source, follower, "the history").await;
                await_coverage(source, source.get("/_count").await["epoch"].as_u64().unwrap()).await;
                run(source, "PUT /_snapshot/vault/end", json!({})).await.unwrap();
                let at_end = kept(source).await;
                promote(follower, true).await;
                assert_is_restored(follower, "vault/middle", &in_middle).await;
                assert_is_restored(follower, "vault", &at_end).await;
                assert_is_restored(follower, "vault/end", &at_end).await;
            };
            source.with_successor(story).await;
            lift_fence(source).await;
            assert!(accepted >= 2 * threads.len(), "only {accepted} documents were accepted");
        },
    );
}

macro_rules! for_each_version {
    ($($name:ident: $version:expr,)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn documents_from_before_stricter_rules_are_restored_and_followed() {
                check($version, &threads()[..4]);
            }

            #[test]
            fn documents_and_mappings_that_have_outgrown_their_limits_are_restored_and_followed() {
                check($version, &threads()[4..]);
            }
        }
    )*};
}

for_each_version! {
    from_version_9: ClusterVersion::V9,
    from_version_10: ClusterVersion::V10,
    from_version_11: ClusterVersion::V11,
}
