//! Makes an item's error of a panic in a part of that item which changes nothing.
//!
//! Such a part is a pure function of the log, so every replica panics at the same place, having charged the same. The error
//! leaves out the panic's words, which differ between builds. A replica that panics alone is found out by its
//! [digests](crate::digests).

use epochal_model::{Error, ErrorKind, unless_it_panics};
use epochal_source::Analysis;

#[inline]
pub(crate) fn guarded<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    unless_it_panics(work).unwrap_or_else(|| Err(internal_error()))
}

/// The same for reading a source, whose buffers the next item must not find half filled.
#[inline]
pub(crate) fn read_guarded(
    analysis: &mut Analysis,
    read: impl FnOnce(&mut Analysis) -> Result<(), Error>,
) -> Result<(), Error> {
    unless_it_panics(|| read(analysis)).unwrap_or_else(|| {
        *analysis = Analysis::default();
        Err(internal_error())
    })
}

#[cold]
fn internal_error() -> Error {
    ErrorKind::BadDocument.because("not applied: the document met a bug in Epochal, which the nodes' logs describe")
}

#[test]
fn a_panic_while_reading_fails_the_item_and_empties_the_buffers() {
    let schema = epochal_source::parse_mapping(&serde_json::json!({"properties": {"a": {"type": "text"}}})).unwrap();
    let mut analysis = Analysis::default();
    let outcome = read_guarded(&mut analysis, |analysis| {
        analysis.read_again(&schema, schema.extent(), br#"{"a": "oak table"}"#, None)?;
        panic!("a bug");
    });
    assert_eq!((outcome, analysis.term_count()), (Err(internal_error()), 0));
}
