//! An index with every type of field, and perhaps thousands of them. It has many small documents, and perhaps some large ones.

use crate::generate::dice::{Dice, joined, list};
use crate::generate::index::Index;
use crate::generate::patterns::{parameters, patterns};
use crate::generate::{BULK_ROOM, Draft};

const MAX_ATTRIBUTES: usize = 9000;
const MAX_DOCUMENTS: usize = 30_000;

pub fn create(dice: &mut Dice, index: &Index) -> Draft {
    let kind = dice.pick(&["long", "keyword", "text"]);
    let attributes =
        list(dice.size("mapped_attributes", MAX_ATTRIBUTES), |it| format!(r#""a{it}":{{"type":"{kind}"}}"#));
    let changes = dice.pick(&["after", "both"]);
    let separators = dice.one_in(2);
    let body = format!(
        r#"{{"settings":{{"changes":"{changes}","mapping.total_fields.limit":10000}},"mappings":{{"dynamic":false,
            "_source":{{"excludes":[{}]}},"properties":{{{attributes},
            "title":{{"type":"text","index_phrases":true,"store":true}},"tags":{{"type":"keyword"}},"group":{{"type":"keyword"}},
            "price":{{"type":"long"}},"listed":{{"type":"date"}},"place":{{"type":"geo_point"}},"address":{{"type":"ip"}},
            "name":{{"type":"search_as_you_type","max_shingle_size":4}},"code":{{"type":"wildcard"}},
            "note":{{"type":"match_only_text"}},"rank":{{"type":"rank_feature"}},"share":{{"type":"half_float"}},
            "typed":{{"type":"completion","analyzer":"standard","preserve_separators":{separators},
                "contexts":[{{"name":"tag","type":"category","path":"tags"}}]}}}}}}}}"#,
        dice.pick(&["", r#""*o*e""#]),
    );
    Draft::new("PUT", format!("/{}", index.name), String::new(), body)
}

/// Whatever is paid for by the document needs many of them.
pub fn crowd(_: &mut Dice, index: &Index) -> Draft {
    let item =
        |n| format!("{{\"index\":{{\"_id\":\"small{n}\"}}}}\n{{\"group\":\"g{n}\",\"tags\":\"t\",\"price\":{n}}}\n");
    Draft::plain("POST", format!("/{}/_bulk?filter_path=errors", index.name), joined(MAX_DOCUMENTS, "", item))
}

pub fn stock(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("documents", MAX_DOCUMENTS);
    let document = draw_documents(dice, index, BULK_ROOM / 4 / count);
    let item = |id| format!("{{\"index\":{{\"_id\":\"{id}\"}}}}\n{}\n", document(id));
    let count = count.min(BULK_ROOM / 2 / item(count).len()).max(1);
    Draft::new("POST", format!("/{}/_bulk", index.name), String::new(), joined(count, "", item))
}

/// Makes documents by their numbers, of about `room` bytes each. Beside their tags, one more member may be large.
pub fn draw_documents<'a>(dice: &mut Dice, index: &'a Index, room: usize) -> impl Fn(usize) -> String + use<'a> {
    let fit = room / 2 / (index.word_bytes() + 10);
    let member = dice.pick(&["typed", "typed", "title", "name", "code", "note", "address", "share", "attributes"]);
    let (tags, size) = (dice.size("tags", fit.min(7000)), dice.size(member, fit.min(7000)));
    move |number| {
        let words = |count| list(count, |place| format!(r#""{}""#, index.word(number * count + place)));
        let large = match member {
            "typed" | "code" => format!(r#""{member}":[{}]"#, words(size)),
            "address" => format!(r#""address":[{}]"#, list(size, |place| format!(r#""::{number:x}:{place:x}""#))),
            "share" => format!(r#""share":[{}]"#, list(size, |place| place.to_string())),
            "attributes" => list(size, |place| format!(r#""a{}":1"#, (number * size + place) % MAX_ATTRIBUTES)),
            _ => format!(r#""{member}":"{}""#, index.text(number * size, size)),
        };
        let (tags, latitude) = (words(tags), number % 90);
        format!(
            r#"{{"group":"g{number}","price":{number},"listed":{number},"rank":{number}.5,"place":[1,{latitude}],"tags":[{tags}],{large}}}"#
        )
    }
}

/// Whatever would refuse the case's later requests is taken back.
pub fn change(dice: &mut Dice, index: &Index) -> Draft {
    let path = |endpoint: &str| format!("/{}/{endpoint}", index.name);
    let settings = match dice.below(4) {
        0 => return Draft::plain("POST", path("_close"), "").then("POST", path("_open"), ""),
        1 => {
            return Draft::plain("PUT", path("_block/write"), "").then(
                "PUT",
                path("_settings"),
                r#"{"blocks.write":null}"#,
            );
        }
        2 => list(dice.size("similarities", 60), |number| format!(r#""similarity.s{number}.type":"BM25""#)),
        _ => {
            let rule = list(dice.size("synonyms", 200), |number| index.word(number));
            format!(
                r#""analysis":{{"filter":{{"same":{{"type":"synonym_graph","synonyms":["{rule}"]}}}},
                "analyzer":{{"default_search":{{"tokenizer":"standard","filter":["same"]}}}}}}"#
            )
        }
    };
    Draft::plain("PUT", path("_settings"), format!("{{{settings}}}"))
}

pub fn statistics(dice: &mut Dice, index: &Index) -> Draft {
    let path = match dice.below(3) {
        0 => format!("/{}/_mapping/field/{},*", index.name, patterns(dice, 1000, 50_000).join(",")),
        1 => dice.pick(&["/_stats", "/_nodes/stats", "/_cluster/stats", "/_cat/count", "/_template"]).into(),
        _ => dice.pick(&["/_nodes", "/_cluster/settings", "/_cat/plugins", "/_cat/health", "/_epochal/fills"]).into(),
    };
    Draft::new("GET", path, parameters(dice, &[]), String::new())
}
