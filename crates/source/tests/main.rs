//! Tests of reading documents, mostly against recorded answers of OpenSearch.

mod analyzers;
mod code_points;
mod dates;
mod examples;
mod twins;
