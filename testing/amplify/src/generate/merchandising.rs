//! Completions, features, corrections of phrases, similar documents, polygons, templates, and aggregations over several indexes.
use super::dice::{Dice, joined, list};
use super::index::Index;
use super::{BULK_ROOM, Draft, JSON_ROOM, PREFIX};

pub fn write(dice: &mut Dice, index: &Index) -> Draft {
    let words = dice.size("input_words", 25);
    let inputs = dice.size("inputs", BULK_ROOM / 4 / (words * index.word_bytes()));
    let inputs = list(inputs, |first| format!(r#""{}""#, index.text(first, words)));
    let features = list(dice.size("features", 100_000), |number| format!(r#""f{number}":{}"#, number + 1));
    let item = format!("{{\"index\":{{}}}}\n{{\"typed\":[{inputs}],\"features\":{{{features}}}}}\n");
    let body = joined(dice.size("documents", BULK_ROOM / item.len()), "", |_| item.clone());
    Draft::new("POST", format!("/{}/_bulk", index.name), String::new(), body)
}

pub fn search(dice: &mut Dice, index: &Index) -> Draft {
    let mut path = format!("/{}/_search", index.name);
    let body = match dice.below(8) {
        0 => {
            let (size, edits) = (dice.size("size", 1000), dice.below(3));
            let options =
                format!(r#""size":{size},"skip_duplicates":{},"fuzzy":{{"fuzziness":{edits}}}"#, dice.one_in(2));
            let one = |name| format!(r#""s{name}":{{"prefix":"w1{name}","completion":{{"field":"typed",{options}}}}}"#);
            format!(r#"{{"suggest":{{{}}}}}"#, list(dice.size("suggesters", 16), one))
        }
        1 => {
            let (text, size) = (index.text(100, dice.size("words", 31)), dice.size("size", 32));
            let generator =
                r#"{"field":"title","suggest_mode":"always","size":99,"max_term_freq":1e9,"min_word_length":1}"#;
            let options = format!(r#""gram_size":3,"token_limit":32,"max_errors":32,"confidence":0,"size":{size}"#);
            format!(
                r#"{{"suggest":{{"s":{{"text":"{text}","phrase":{{"field":"title",{options},"direct_generator":[{generator}]}}}}}}}}"#
            )
        }
        2 => {
            let items = dice.size("items", 100);
            let text = index.text(0, dice.size("words", JSON_ROOM / items / index.word_bytes()));
            let has_texts = dice.one_in(2);
            let like =
                list(items, |id| if has_texts { format!(r#""{text}""#) } else { format!(r#"{{"_id":"{id}"}}"#) });
            let options =
                format!(r#""min_term_freq":1,"min_doc_freq":1,"max_query_terms":{}"#, dice.size("terms", 1024));
            format!(r#"{{"query":{{"more_like_this":{{"like":[{like}],{options}}}}}}}"#)
        }
        3 => {
            let one =
                |id| format!(r#"{{"terms":{{"tags":{{"index":"{}","id":"{}","path":"tags"}}}}}}"#, index.name, id % 32);
            format!(r#"{{"query":{{"bool":{{"should":[{}]}}}}}}"#, list(dice.size("lookups", 1000), one))
        }
        4 => {
            let one = |number| format!(r#"{{"rank_feature":{{"field":"features.f{number}"}}}}"#);
            format!(r#"{{"query":{{"bool":{{"should":[{}]}}}}}}"#, list(dice.size("features", 1000), one))
        }
        5 => {
            let corner = |number| format!("[{},{}]", number % 170, if number % 2 == 0 { -89 } else { 89 });
            let corners = list(2 + dice.size("corners", 4000), corner);
            format!(r#"{{"track_total_hits":true,"query":{{"geo_polygon":{{"place":{{"points":[{corners}]}}}}}}}}"#)
        }
        6 => {
            path += "/template";
            let (depth, text) = (dice.size("sections", 32), index.text(0, dice.size("words", 10_000)));
            let inside =
                ["{{#list}}".repeat(depth), dice.pick(&["", "{{text}} "]).into(), "{{/list}}".repeat(depth)].concat();
            let params =
                format!(r#"{{"text":"{text}","list":[{}]}}"#, list(dice.size("items", 100_000), |_| "1".into()));
            format!(r#"{{"source":{{"query":{{"match":{{"title":"{inside}"}}}}}},"params":{params}}}"#)
        }
        _ => {
            path = format!("/{PREFIX}*/_search");
            let one = |name| format!(r#""a{name}":{{"terms":{{"field":"tags"}}}}"#);
            let sort = r#""sort":{"price":{"unmapped_type":"long"}}"#;
            format!(
                r#"{{"size":{},{sort},"aggs":{{{}}}}}"#,
                dice.size("size", 10_000),
                list(dice.size("aggregations", 64), one)
            )
        }
    };
    Draft::new("POST", path, String::new(), body)
}
