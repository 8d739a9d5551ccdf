//! Requests that change documents.

use super::dice::{Dice, joined};
use super::document::Shape;
use super::index::Index;
use super::patterns::{parameters, source};
use super::{BULK_ROOM, Draft, JSON_ROOM, query};

/// The documents that the case's other requests work on.
pub fn stock(dice: &mut Dice, index: &Index) -> Draft {
    let shape = Shape::draw(dice, index, BULK_ROOM / 2 / index.documents);
    let item = |id| format!("{{\"index\":{{\"_id\":\"{id}\"}}}}\n{}\n", shape.document(index, id));
    // Even the least of a shape may be too much for so many documents.
    let count = index.documents.min(BULK_ROOM / item(index.documents).len()).max(1);
    Draft::new("POST", format!("/{}/_bulk", index.name), String::new(), joined(count, "", item))
}

pub fn put(dice: &mut Dice, index: &Index) -> Draft {
    let body = Shape::draw(dice, index, JSON_ROOM).document(index, dice.below(3));
    let (method, endpoint) =
        dice.pick(&[("PUT", "_doc/0"), ("PUT", "_doc/0"), ("POST", "_doc"), ("PUT", "_create/new")]);
    Draft::new(method, format!("/{}/{endpoint}", index.name), parameters(dice, &[]), body)
}

pub fn delete(dice: &mut Dice, index: &Index) -> Draft {
    Draft::new("DELETE", format!("/{}/_doc/1", index.name), parameters(dice, &[]), String::new())
}

pub fn update(dice: &mut Dice, index: &Index) -> Draft {
    let body = Patch::draw(dice, index, JSON_ROOM).render(index, 0);
    let path = format!("/{}/_update/{}", index.name, dice.pick(&["0", "absent"]));
    Draft::new("POST", path, parameters(dice, &["_source", "_source_excludes"]), body)
}

/// Many updates, of a few documents or of all.
pub fn bulk_of_updates(dice: &mut Dice, index: &Index) -> Draft {
    let count = dice.size("updates", BULK_ROOM / 150);
    let distinct = dice.pick(&[1, 2, index.documents]);
    let patch = Patch::draw(dice, index, (BULK_ROOM / count).min(JSON_ROOM) - 120);
    let item = |place| format!("{{\"update\":{{\"_id\":\"{}\"}}}}\n{}\n", place % distinct, patch.render(index, place));
    let body = joined(count, "", item);
    Draft::new("POST", format!("/{}/_bulk", index.name), parameters(dice, &["_source", "_source_excludes"]), body)
}

/// The smallest items that there are, or ones that fail.
pub fn bulk_of_trifles(dice: &mut Dice, index: &Index) -> Draft {
    let item = dice.pick(&[
        "{\"index\":{}}\n{}\n",
        "{\"delete\":{\"_id\":\"0\"}}\n",
        "{\"create\":{\"_id\":\"0\"}}\n{}\n",
        "{\"index\":{}}\n{\"price\":\"dear\"}\n",
        "{\"index\":{\"_id\":\"0\"}}\n{}\n{\"delete\":{\"_id\":\"0\"}}\n",
    ]);
    let body = item.repeat(dice.size("items", BULK_ROOM / item.len()));
    Draft::new("POST", format!("/{}/_bulk", index.name), parameters(dice, &[]), body)
}

/// Each item brings a new field, or a new index.
pub fn bulk_of_novelties(dice: &mut Dice, index: &Index) -> Draft {
    let body = if dice.one_in(2) {
        joined(dice.size("new_fields", 100_000), "", |number| format!("{{\"index\":{{}}}}\n{{\"new{number}\":1}}\n"))
    } else {
        let item = |number| format!("{{\"index\":{{\"_index\":\"{}-{number}\"}}}}\n{{\"title\":\"w0\"}}\n", index.name);
        joined(dice.size("new_indexes", 2000), "", item)
    };
    Draft::new("POST", format!("/{}/_bulk", index.name), parameters(dice, &[]), body)
}

pub fn delete_by_query(dice: &mut Dice, index: &Index) -> Draft {
    let body = format!(r#"{{"query":{}}}"#, query::query(dice, index, JSON_ROOM / 4));
    let parameters = format!("&conflicts=proceed&scroll_size={}", dice.size("batch", 10_000));
    Draft::new("POST", format!("/{}/_delete_by_query", index.name), parameters, body)
}

pub fn update_by_query(dice: &mut Dice, index: &Index) -> Draft {
    let picture = ".".repeat(dice.size("picture", 65_000));
    let script = format!(r#"{{"source":"ctx._source.picture = params.picture","params":{{"picture":"{picture}"}}}}"#);
    let body = format!(r#"{{"query":{},"script":{script}}}"#, query::query(dice, index, JSON_ROOM / 4));
    let parameters = format!("&conflicts=proceed&scroll_size={}", dice.size("batch", 10_000));
    Draft::new("POST", format!("/{}/_update_by_query", index.name), parameters, body)
}

/// Into an index that the copy creates, from the case's template if it has one by then.
pub fn reindex(dice: &mut Dice, index: &Index) -> Draft {
    let name = &index.name;
    let batch = dice.size("batch", 10_000);
    let query = query::query(dice, index, JSON_ROOM / 100);
    let op_type = dice.pick(&["index", "create"]);
    let body = format!(
        r#"{{"source":{{"index":"{name}","size":{batch},"query":{query}}},"dest":{{"index":"{name}-copy","op_type":"{op_type}"}}}}"#
    );
    Draft::new("POST", "/_reindex".into(), String::new(), body)
}

/// The body of an update.
struct Patch {
    change: Change,
    /// Further members, each with its leading comma.
    options: String,
}

enum Change {
    Nothing,
    Revision,
    Members(Shape),
}

impl Patch {
    fn draw(dice: &mut Dice, index: &Index, room: usize) -> Patch {
        let change = match dice.below(4) {
            0 => Change::Nothing,
            1 if room > 1000 => Change::Members(Shape::draw(dice, index, room / 2)),
            _ => Change::Revision,
        };
        let mut options = dice.pick(&["", r#","doc_as_upsert":true"#, r#","detect_noop":false"#]).to_string();
        if dice.one_in(2) {
            options += &format!(r#","_source":{}"#, source(dice, room / 2));
        }
        Patch { change, options }
    }

    fn render(&self, index: &Index, number: usize) -> String {
        let doc = match &self.change {
            Change::Nothing => "{}".into(),
            Change::Revision => format!(r#"{{"revision":{number}}}"#),
            Change::Members(shape) => shape.document(index, number),
        };
        format!(r#"{{"doc":{doc}{}}}"#, self.options)
    }
}
