//! Java's `replaceAll`, for names. It is the `pattern_replace` filter by itself.

use super::{Options, Reader};
use crate::analyzer::{MAX_SEARCH_COST, pattern};
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, Error, Replacement};
use serde_json::{Map, Value as Json};

const RULES: AnalysisRules = AnalysisRules::V8;

/// One of Java's patterns, with what takes the place of each match.
pub struct Substitution(Replacement);

impl Substitution {
    /// It refuses what Java would. Its errors call the replacement by `name`.
    pub fn new(name: &str, pattern: &str, replacement: &str) -> Result<Substitution, Error> {
        let members = Map::from_iter([("pattern".into(), pattern.into()), ("replacement".into(), replacement.into())]);
        Reader::new(&Json::Null, RULES).replacement(&Options::new(name, &members), true).map(Substitution)
    }

    /// It fails only if that is too costly.
    pub fn apply(&self, text: &str) -> Result<String, Error> {
        let (mut result, mut copied) = (String::new(), 0);
        pattern::replacements(RULES, &self.0, text, &CostMeter::new(MAX_SEARCH_COST), |old, new| {
            result.extend([&text[std::mem::replace(&mut copied, old.end)..old.start], new]);
            Ok(())
        })?;
        Ok(result + &text[copied..])
    }
}
