//! The mapping that the parsers' tests share.

use epochal_model::{FieldId, Schema};
use serde_json::json;

pub fn schema() -> Schema {
    let mapping = json!({"properties": {
        "title": {"type": "text"},
        "tags": {"type": "keyword"},
        "price": {"type": "integer"},
        "weight": {"type": "float"},
        "listed": {"type": "date"},
        "rev": {"type": "integer", "index": false, "doc_values": false},
        "seller": {"properties": {"city": {"type": "keyword"}, "name": {"type": "keyword", "doc_values": false}}},
    }});
    epochal_source::parse_mapping(&mapping).unwrap()
}

pub fn field(name: &str) -> FieldId {
    schema().find(name).unwrap().0
}
