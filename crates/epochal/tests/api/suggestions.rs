//! Term suggestions.

use super::*;

#[test]
fn the_likest_and_then_the_commonest_words_of_live_documents_are_suggested() {
    let (_server, client) = shop();
    for (id, title) in ["table", "table", "tablet", "tables", "cable", "tabled"].into_iter().enumerate() {
        client.put(&format!("/shop/_doc/{id}"), json!({"title": title})).ok();
    }
    client.delete("/shop/_doc/5").ok();
    let suggest = |text: &str, mut options: Value| {
        options["field"] = "title".into();
        client.post("/shop/_search", json!({"suggest": {"typos": {"text": text, "term": options}}})).ok()
    };
    let words = |text, options| {
        let answer = suggest(text, options);
        let options = answer["suggest"]["typos"][0]["options"].as_array().unwrap();
        Vec::from_iter(options.iter().map(|option| option["text"].as_str().unwrap())).join(" ")
    };
    let answer = suggest("😀 Tabel", json!({"size": 1}));
    let option = json!({"text": "table", "score": 0.8, "freq": 2});
    assert_eq!(answer["suggest"]["typos"][1], json!({"text": "tabel", "offset": 3, "length": 5, "options": [option]}));
    assert_eq!(hits(&answer).len(), 0);

    assert_eq!(words("tabler", json!({})), "tables tablet table");
    assert_eq!(words("tabler", json!({"sort": "frequency"})), "table tables tablet");
    assert_eq!(words("fable", json!({})), "");
    assert_eq!(words("fable", json!({"prefix_length": 0})), "table cable");
    assert_eq!(words("tablet", json!({})), "");
    assert_eq!(words("tablet", json!({"suggest_mode": "popular"})), "table");
    assert_eq!(words("tablet", json!({"suggest_mode": "always"})), "tables table");

    let completion = json!({"suggest": {"a": {"prefix": "ta", "completion": {"field": "title"}}}});
    refused(client.post("/shop/_search", completion), 400, "illegal_argument_exception", "not a completion");
}
