//! The queries that reshape the scores of others.

use super::{Compiler, boost, fraction};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::search::sort::kind_with_doc_values;
use epochal_model::{Effect, Factor, FieldKind, Modifier, Query};

const MODIFIERS: &[(&str, Modifier)] = &[
    ("none", Modifier::None),
    ("log", Modifier::Log10 { plus: 0 }),
    ("log1p", Modifier::Log10 { plus: 1 }),
    ("log2p", Modifier::Log10 { plus: 2 }),
    ("ln", Modifier::Ln { plus: 0 }),
    ("ln1p", Modifier::Ln { plus: 1 }),
    ("ln2p", Modifier::Ln { plus: 2 }),
    ("square", Modifier::Square),
    ("sqrt", Modifier::SquareRoot),
    ("reciprocal", Modifier::Reciprocal),
];

const EFFECTS: &[(&str, Effect)] =
    &[("multiply", Effect::Multiply), ("sum", Effect::Add), ("replace", Effect::Replace)];

impl Compiler<'_> {
    pub(super) fn dis_max(&mut self, options: &mut Object) -> Result<Query> {
        let queries = json::one_or_many(options.require("queries")?).into_iter().map(|query| self.query(query));
        Ok(Query::Best(queries.collect::<Result<_>>()?, options.read("tie_breaker", fraction)?.unwrap_or(0.0)))
    }

    /// With one function, which is a `field_value_factor`.
    pub(super) fn function_score(&mut self, options: &mut Object) -> Result<Query> {
        let query = options.take("query").map_or(Ok(Query::All), |query| self.query(query))?;
        let effect = options.choice("boost_mode", EFFECTS)?.unwrap_or(Effect::Multiply);
        // With one function these come to the same.
        options.choice("score_mode", &["multiply", "sum", "first", "max", "min"].map(|mode| (mode, ())))?;
        let most = options.read("max_boost", boost)?.unwrap_or(f32::MAX);
        let factor = match options.read("functions", json::array)? {
            None => self.factor(options, most, effect)?,
            Some(mut functions) if functions.len() == 1 => {
                let mut function = Object::new("functions", functions.remove(0))?;
                let factor = self.factor(&mut function, most, effect)?;
                function.finish().map(|()| factor)?
            }
            Some(_) => return Err(Failure::malformed("[function_score] supports just one of [functions]")),
        };
        Ok(if self.scoring { Query::Scaled(Box::new(query), factor) } else { query })
    }

    fn factor(&self, function: &mut Object, most: f32, effect: Effect) -> Result<Factor> {
        let Some(options) = function.take("field_value_factor") else {
            std::mem::replace(function, Object::empty("function_score")).finish()?;
            return Err(Failure::malformed("[function_score] requires [field_value_factor]"));
        };
        let mut options = Object::new("field_value_factor", options)?;
        let name = json::string("field", options.require("field")?)?;
        let unfit =
            || Failure::against_mapping(format!("[field_value_factor] needs [{name}] to be mapped as a number"));
        let (field, mapped) = self.schema.find(&name).ok_or_else(unfit)?;
        if kind_with_doc_values(mapped)? == FieldKind::Keyword {
            return Err(unfit());
        }
        let factor = Factor {
            field,
            missing: options.read("missing", json::number)?,
            scale: options.read("factor", json::number)?.unwrap_or(1.0) as f32,
            modifier: options.choice("modifier", MODIFIERS)?.unwrap_or(Modifier::None),
            weight: function.read("weight", boost)?.unwrap_or(1.0),
            most,
            effect,
        };
        options.finish().map(|()| factor)
    }
}
