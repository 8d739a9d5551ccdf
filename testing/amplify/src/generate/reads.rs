//! Requests that read documents.

use super::dice::{Dice, list};
use super::index::Index;
use super::patterns::{parameters, source};
use super::{Draft, JSON_ROOM, query};

const SOURCE_PARAMETERS: [&str; 3] = ["_source", "_source_excludes", "stored_fields"];

pub fn search(dice: &mut Dice, index: &Index) -> Draft {
    let room = dice.pick(&[JSON_ROOM / 100, JSON_ROOM]);
    let body = query::search(dice, index, room);
    Draft::new("POST", format!("/{}/_search", index.name), parameters(dice, &[]), body)
}

/// Of all the indexes that the case has made, perhaps named many times over.
pub fn search_of_several(dice: &mut Dice, index: &Index) -> Draft {
    let names = list(dice.size("names", 1000), |_| format!("{}*", index.name));
    let body = format!(r#"{{"size":{},"query":{}}}"#, dice.size("size", 10_000), query::query(dice, index, JSON_ROOM));
    Draft::new("POST", format!("/{names}/_search"), parameters(dice, &[]), body)
}

/// The first page. The trial asks for a few more, and leaves the scroll open.
pub fn scroll(dice: &mut Dice, index: &Index) -> Draft {
    let room = dice.pick(&[20_000, 2 << 20]);
    let sort = dice.pick(&[r#""_doc""#, r#""_score""#, r#"{"tags":"desc"}"#]);
    let keys = list(dice.size("sort_keys", 31), |_| sort.into());
    let size = dice.size("size", 10_000);
    let body = format!(r#"{{"size":{size},"sort":[{keys}],"query":{}}}"#, query::query(dice, index, room));
    Draft::new("POST", format!("/{}{}/_search", index.name, dice.pick(&["", "", "*"])), "&scroll=1m".into(), body)
}

pub fn count(dice: &mut Dice, index: &Index) -> Draft {
    let body = format!(r#"{{"query":{}}}"#, query::query(dice, index, JSON_ROOM));
    let endpoint = dice.pick(&["/_count", "/_count", "*/_validate/query"]);
    Draft::new("POST", format!("/{}{endpoint}", index.name), parameters(dice, &[]), body)
}

pub fn multi_search(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("searches", 1024);
    let search = format!("{{}}\n{}\n", query::search(dice, index, JSON_ROOM / count));
    Draft::new("POST", format!("/{}/_msearch", index.name), parameters(dice, &[]), search.repeat(count))
}

pub fn get(dice: &mut Dice, index: &Index) -> Draft {
    let (endpoint, names) = dice.pick(&[("_doc", &SOURCE_PARAMETERS[..]), ("_source", &SOURCE_PARAMETERS[..2])]);
    Draft::new("GET", format!("/{}/{endpoint}/0", index.name), parameters(dice, names), String::new())
}

pub fn multi_get(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("docs", 65_536);
    let distinct = dice.pick(&[1, index.documents]);
    let body = match dice.below(3) {
        0 => format!(r#"{{"ids":[{}]}}"#, list(count, |place| format!(r#""{}""#, place % distinct))),
        // Neighbours that differ cannot be fetched together.
        1 => {
            let names = [index.name.as_str(), "absent"];
            let doc = |place: usize| format!(r#"{{"_index":"{}","_id":"{}"}}"#, names[place % 2], place % distinct);
            format!(r#"{{"docs":[{}]}}"#, list(count, doc))
        }
        _ => {
            let filters = [(); 2].map(|()| source(dice, (JSON_ROOM / count).saturating_sub(50)));
            let doc = |place: usize| format!(r#"{{"_id":"{}","_source":{}}}"#, place % distinct, filters[place % 2]);
            format!(r#"{{"docs":[{}]}}"#, list(count, doc))
        }
    };
    Draft::new("POST", format!("/{}/_mget", index.name), parameters(dice, &SOURCE_PARAMETERS), body)
}
