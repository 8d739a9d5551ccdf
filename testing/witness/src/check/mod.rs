//! Judges a history. The writes' own results give each document's versions; every read is then held to those.

mod answers;
mod collection;
mod evaluate;
mod order;
mod pins;
mod reach;
mod reads;
mod report;
mod service;
#[cfg(test)]
mod tests;
mod writes;

use crate::history::History;
use collection::Collection;
use report::Report;

pub fn check(history: &History) -> Report {
    let mut report = Report::default();
    let service = service::Circumstances::of(history);
    answers::check(history, &mut report);
    let decisions = writes::decisions(history, &mut report);
    let collection = Collection::replay(&decisions, &mut report);
    reads::check(history, &collection, &mut report);
    order::check(history, &decisions, &service, &mut report);
    pins::check(history, &mut report);
    service.check(history, &mut report);
    reach::check(history, &mut report);
    report
}

/// The elements of a JSON array, or none.
fn elements(value: &serde_json::Value) -> &[serde_json::Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}
