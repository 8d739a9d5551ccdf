//! Prints the words of texts, for `testing/differential/code_points.py`.
//!
//! The argument is the `analysis` of an index's settings. Each line of the input is a JSON array of an analyzer's name and
//! a text, and each line of the output is an array of its words.

use epochal_model::{AnalysisRules, Schema};
use epochal_source::{Analyzer, parse_analyzers};
use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let analysis = std::env::args().nth(1).ok_or("usage: analyze ANALYSIS")?.parse()?;
    let schema = Schema {
        analyzers: parse_analyzers(&analysis, AnalysisRules::V8).map_err(|error| error.reason)?,
        ..Schema::default()
    };
    for line in std::io::stdin().lines() {
        let [name, text]: [String; 2] = serde_json::from_str(&line?)?;
        let mut words = Vec::new();
        Analyzer::named(&schema, &name).ok_or("no such analyzer")?.tokens(&text, |it| words.push(it.word.to_owned()));
        println!("{}", serde_json::to_string(&words)?);
    }
    Ok(())
}
