//! The member by which a document counts several times in OpenSearch's buckets. Here every document counts once.

use crate::document::bad;
use crate::json::Cursor;
use epochal_model::Error;
use memchr::memmem::Finder;
use std::sync::LazyLock;

pub(crate) const DOC_COUNT: &str = "_doc_count";

// To make one takes as long as to search a listing with it.
static NAME: LazyLock<Finder> = LazyLock::new(|| Finder::new(DOC_COUNT));
static ESCAPE: LazyLock<Finder> = LazyLock::new(|| Finder::new(br"\u00"));

/// Refuses a source that has it, unless the version before had it too. That must stay editable.
pub fn check_doc_count(source: &[u8], before: Option<&[u8]>) -> Result<(), Error> {
    if is_in(source) && !before.is_some_and(is_in) { Err(refusal()) } else { Ok(()) }
}

pub(crate) fn refusal() -> Error {
    bad(format!("the metadata field [{DOC_COUNT}] is not supported; rename it, and use a [sum]"))
}

fn is_in(source: &[u8]) -> bool {
    // Its characters could be written as escapes.
    let has_escapes = || ESCAPE.find_iter(source).any(|at| matches!(source.get(at + 4), Some(b'5'..=b'7')));
    if NAME.find(source).is_none() && !has_escapes() {
        return false;
    }
    let mut is_found = false;
    let outcome = Cursor::at_object(source).and_then(|mut start| {
        start.object(|cursor, key| {
            is_found |= key.decode() == DOC_COUNT;
            cursor.skip().map(drop)
        })
    });
    // Whoever indexes it finds any other fault.
    outcome.is_ok() && is_found
}
