//! Long vectors in many fields, and searches that compare many of them many times.

use super::dice::{Dice, joined, list};
use super::index::Index;
use super::{BULK_ROOM, Draft, JSON_ROOM};

const MAX_DIMENSION: usize = 16_000;
const MAX_K: usize = 10_000;
const MAX_OBJECTS: usize = 1024;
/// Each counts as 64 of a search's 1,024 clauses.
const MAX_IN_A_SEARCH: usize = 15;

/// An index of its own is made, stocked, searched and edited.
pub fn story(dice: &mut Dice, index: &Index) -> Draft {
    let name = format!("/{}-vectors{}", index.name, dice.below(1_000_000));
    let dimension = dice.size("dimension", MAX_DIMENSION);
    // A value is sent as two bytes, and may come back as seventeen.
    let fields = dice.size("vector_fields", (MAX_DIMENSION / dimension).min(200));
    let space = dice.pick(&["l2", "cosinesimil", "innerproduct"]);
    let field =
        |number| format!(r#""v{number}":{{"type":"knn_vector","dimension":{dimension},"space_type":"{space}"}}"#);
    // Beside those fields, so many nested objects have a vector each.
    let objects = dice.size("vector_objects", (MAX_DIMENSION / dimension / fields).min(MAX_OBJECTS));
    let definition =
        format!(r#"{{"mappings":{{"properties":{{{},"price":{{"type":"long"}}}}}}}}"#, list(fields, field));

    let part = format!(r#""parts":{{"type":"nested","properties":{{{}}}}},"price""#, field(0));
    let definition = definition.replace(r#""price""#, &part);

    // Those that are all the same cannot be told apart by their codes.
    let spread = dice.pick(&[1, 9]);
    let documents = dice.size("documents", (BULK_ROOM / ((fields + objects) * (2 * dimension + 12) + 60)).min(20_000));
    let vector = |dice: &mut Dice| format!("[{}]", list(dimension, |_| (1 + dice.below(spread)).to_string()));
    let stock = joined(documents, "", |id| {
        let vectors = list(fields, |number| format!(r#""v{number}":{}"#, vector(dice)));
        let parts = list(objects, |_| format!(r#"{{"v0":{}}}"#, vector(dice)));
        format!("{{\"index\":{{\"_id\":{id}}}}}\n{{{vectors},\"parts\":[{parts}],\"price\":{id}}}\n")
    });

    let (target, k) = (vector(dice), dice.size("k", MAX_K));
    let filter = dice.pick(&[r#"{"match_all":{}}"#, r#"{"range":{"price":{"gte":1}}}"#]);
    let scored = |script| format!(r#"{{"script_score":{{"query":{filter},"script":{script}}}}}"#);
    let query = match dice.below(5) {
        0 => format!(r#"{{"knn":{{"v0":{{"vector":{target},"k":{k},"filter":{filter}}}}}}}"#),
        3 => format!(r#"{{"knn":{{"v0":{{"vector":{target},"min_score":1e-9,"filter":{filter}}}}}}}"#),
        4 => format!(
            r#"{{"nested":{{"path":"parts","query":{{"knn":{{"parts.v0":{{"vector":{target},"k":{k},"filter":{filter}}}}}}}}}}}"#
        ),
        1 => scored(format!(
            r#"{{"lang":"knn","source":"knn_score","params":{{"field":"v0","query_value":{target},"space_type":"l1"}}}}"#
        )),
        _ => scored(format!(
            r#"{{"source":"double s=0;for(int i=0;i<{};i++)s+=l1Norm(params.q,doc['v0']);return s","params":{{"q":{target}}}}}"#,
            dice.size("rounds", 1000)
        )),
    };
    let queries = list(dice.size("vector_queries", MAX_IN_A_SEARCH.min(JSON_ROOM / query.len())), |_| query.clone());
    let (size, extra) = (dice.size("size", 10_000), dice.pick(&["", r#","explain":true"#, r#","fields":["*"]"#]));
    let search = format!(r#"{{"query":{{"bool":{{"should":[{queries}]}}}},"size":{size}{extra}}}"#);

    let halves =
        list(dice.size("hybrid_queries", 5), |place| if place % 2 == 0 { query.clone() } else { filter.into() });
    let depth = dice.size("pagination_depth", MAX_K);
    let hybrid = format!(
        r#"{{"query":{{"hybrid":{{"queries":[{halves}],"filter":{filter},"pagination_depth":{depth}}}}},"search_pipeline":"ranks"}}"#
    );

    let edit = dice.pick(&[
        r#"{"doc":{"price":-1}}"#,
        r#"{"script":"ctx._source.v0[0]++"}"#,
        r#"{"script":"ctx._source.price++","_source":true}"#,
    ]);
    let edited = dice.size("edited_documents", documents);
    let edits = joined(dice.size("items", 50_000), "", |item| {
        format!("{{\"update\":{{\"_id\":{}}}}}\n{edit}\n", item % edited)
    });
    let gets = format!(r#"{{"ids":[{}]}}"#, list(dice.size("ids", 10_000), |item| (item % documents).to_string()));
    let story = Draft::plain("PUT", &name, definition)
        .then("POST", format!("{name}/_bulk"), stock)
        .then("POST", format!("{name}/_search"), search)
        .then("PUT", "/_search/pipeline/ranks", r#"{"phase_results_processors":[{"score-ranker-processor":{}}]}"#)
        .then("POST", format!("{name}/_search"), hybrid)
        .then("GET", format!("{name}/_codebooks"), "")
        .then("POST", format!("{name}/_mget"), gets)
        .then("POST", format!("{name}/_bulk"), edits);
    Draft { sending: Some((1, std::time::Duration::from_secs(10))), ..story }
}
