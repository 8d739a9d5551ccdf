//! The queries of features, addresses and shingles, and those that need a [lookup](crate::lookups).
use super::{Compiler, boost};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::lookups::{LookedUp, Lookup, Lookups};
use epochal_model::{
    BoostMode, Feature, Field, FieldId, FieldOption, Function, FunctionScore, Query, Rise, Variety, WeightedFunction,
    feature,
};
use epochal_source::{ADDRESS_ORDER, address_range};
use serde_json::Value as Json;
use std::ops::Bound;

impl Compiler<'_> {
    pub(super) fn rank_feature(&mut self, options: &mut Object) -> Result<Query> {
        self.require_documents("rank_feature")?;
        let name = json::string("field", options.require("field")?)?;
        let mut given =
            ["saturation", "log", "sigmoid", "linear"].into_iter().filter_map(|it| Some((it, options.take(it)?)));
        let (kind, parameters) = given.next().unwrap_or(("saturation", serde_json::json!({})));
        if given.next().is_some() {
            return Err(Failure::malformed("Can only specify one of [log], [saturation], [sigmoid] and [linear]"));
        }
        let mut parameters = Object::new(kind, parameters)?;
        let positive = |key: &str, json| {
            let number = Some(boost(key, json)?).filter(|number| *number > 0.0);
            number.ok_or_else(|| Failure::illegal(format!("[{key}] must be above 0")))
        };
        let rise = match kind {
            "linear" => Rise::Linear,
            "log" => Rise::Logarithm(positive("scaling_factor", parameters.require("scaling_factor")?)?),
            "saturation" => Rise::Sigmoid { pivot: parameters.read("pivot", positive)?, exponent: 1.0 },
            _ => Rise::Sigmoid {
                pivot: Some(positive("pivot", parameters.require("pivot")?)?),
                exponent: positive("exponent", parameters.require("exponent")?)?,
            },
        };
        parameters.finish()?;
        let Some((id, field, key)) = self.feature_named(&name) else {
            let unfit = format!(
                "[rank_feature] query only works on [rank_feature] fields and features of [rank_features] fields, not [{name}]"
            );
            return self.schema.find(&name).map_or(Ok(Query::None), |_| Err(Failure::against_mapping(unfit)));
        };
        if matches!(rise, Rise::Logarithm(plus) if plus < 1.0 || field.has(&FieldOption::NegativeImpact)) {
            return Err(Failure::against_mapping(
                "[log] needs a [scaling_factor] of at least 1, and a field with a positive score impact",
            ));
        }
        let holders = Query::Term(id, key.into());
        if !self.scoring {
            return Ok(holders);
        }
        let function = Function::Feature(id, Feature { base: feature::base(key), rise });
        // Only a pivot that is to be looked up needs the term once more.
        let filter = if matches!(rise, Rise::Sigmoid { pivot: None, .. }) { holders.clone() } else { Query::All };
        let functions = vec![WeightedFunction { filter, function, weight: 1.0 }];
        let query = Query::Constant(holders.into());
        Ok(FunctionScore {
            functions,
            boost_mode: BoostMode::Replace,
            is_boosted_whole: true,
            ..FunctionScore::of(query)
        }
        .into())
    }

    /// The field that holds a feature, and the feature's name in that.
    pub(super) fn feature_named<'n>(&self, name: &'n str) -> Option<(FieldId, &Field, &'n str)> {
        let of = |name, variety| self.schema.find(name).filter(|(_, field)| field.variety() == Some(variety));
        let single = of(name, Variety::RankFeature).map(|(id, field)| (id, field, ""));
        single.or_else(|| {
            let (parent, key) = name.rsplit_once('.')?;
            of(parent, Variety::RankFeatures).map(|(id, field)| (id, field, key))
        })
    }

    /// Scores 1 at the origin, and a half at the pivot's distance.
    pub(super) fn distance_feature(&mut self, options: &mut Object) -> Result<Query> {
        self.require_documents("distance_feature")?;
        let name = json::string("field", options.require("field")?)?;
        let (origin, pivot) = (options.require("origin")?, options.require("pivot")?);
        let Some((id, field)) = self.schema.find(&name).filter(|_| self.is_in_scope(&name)) else {
            return Ok(Query::None);
        };
        if !matches!(field.kind, epochal_model::FieldKind::Date | epochal_model::FieldKind::GeoPoint) {
            return Err(Failure::against_mapping(format!("[distance_feature] needs [{name}] to be a date or a point")));
        }
        let decay = serde_json::json!({name: {"origin": origin, "scale": pivot}});
        let function = self.decay("distance_feature", epochal_model::Curve::Reciprocal, decay)?;
        let functions = vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }];
        let scored = FunctionScore {
            functions,
            boost_mode: BoostMode::Replace,
            is_boosted_whole: true,
            ..FunctionScore::of(Query::Exists(id))
        };
        Ok(if self.scoring { scored.into() } else { scored.query })
    }

    /// A `prefix` that has been normalized. If it is indexed and `is_weighed`, it scores as a word does.
    pub(super) fn begun_by(&mut self, field: FieldId, prefix: String, is_weighed: bool) -> Result<Query> {
        let asked = self.across_shingles(field, &prefix, |_, id, text, is_whole| {
            Ok(if is_whole { Query::Terms(id, [text.into()].into()) } else { Query::beginning_with(id, text.into()) })
        })?;
        Ok(self.by_indexed_prefix(field, &prefix, is_weighed, asked))
    }

    /// In any field of a `search_as_you_type`, a prefix may have as many words as the longest shingle, and may end with a space.
    /// `find` gives the query for a term of one field that begins with a text, or that is the whole of it.
    pub(super) fn across_shingles(
        &mut self,
        field: FieldId,
        prefix: &str,
        find: impl Fn(&mut Self, FieldId, &str, bool) -> Result<Query>,
    ) -> Result<Query> {
        let fields = self.schema.shingle_fields(self.schema.field(field));
        if fields.is_empty() {
            return find(self, field, prefix, false);
        }
        self.meter.spend(2 * fields.len() * super::COPIES_OF_A_KEYWORD * prefix.len())?;
        let spaces = prefix.matches(' ').count();
        let begun = fields.iter().take(spaces + 1).map(|&id| (id, prefix, false));
        let shorter = fields.iter().take(spaces.min(fields.len() - 1));
        let whole = shorter.filter_map(|&id| Some((id, prefix.strip_suffix(' ')?, true)));
        let options = begun.chain(whole).map(|(id, text, is_whole)| find(self, id, text, is_whole));
        let options = options.collect::<Result<_>>()?;
        self.any_of(options)
    }

    pub(super) fn is_address(&self, id: FieldId) -> bool {
        self.schema.field(id).variety() == Some(Variety::Ip)
    }

    /// The addresses between two others, or between two networks.
    pub(super) fn addresses(&self, id: FieldId, from: Bound<&String>, to: Bound<&String>) -> Result<Query> {
        let (order, _) = self
            .schema
            .find(&format!("{}.{ADDRESS_ORDER}", self.schema.field(id).name))
            .expect("it comes with its parent");
        let end = |bound: Bound<&String>, is_low: bool| {
            let (Bound::Included(text) | Bound::Excluded(text)) = bound else { return Ok(Bound::Unbounded) };
            let (first, last) = address_range(text).map_err(|error| Failure::misfit(error.reason))?.into_inner();
            Ok::<_, Failure>(bound.map(|_| if is_low { first } else { last }))
        };
        Ok(Query::TermRange(order, end(from, true)?, end(to, false)?))
    }

    pub(super) fn more_like_this(&mut self, options: &mut Object) -> Result<Query> {
        self.require_documents("more_like_this")?;
        self.looked_up_query(Lookup::Likeness(options.take_rest()))
    }

    /// A query on `_index`.
    pub(super) fn in_indexes(&self, patterns: Vec<String>) -> Result<Query> {
        self.looked_up_query(Lookup::IndexName(patterns))
    }

    fn looked_up_query(&self, lookup: Lookup) -> Result<Query> {
        let Some(LookedUp::Query(query)) = self.looked_up(lookup)? else { return Ok(Query::None) };
        self.pay_for_copy(&query).map(|()| query)
    }

    /// The values of a `terms` that names a document.
    pub(super) fn looked_up_values(&self, name: &str, options: Json) -> Result<Vec<Json>> {
        let Some(LookedUp::Values(values)) = self.looked_up(Lookup::Terms(name.into(), options))? else {
            return Ok(Vec::new());
        };
        let bytes = values.iter().map(|it| size_of::<Json>() + it.as_str().map_or(0, str::len)).sum::<usize>();
        // They become the query's list. Each search pays for what it compiles of that.
        self.meter.spend(bytes).map(|()| values)
    }

    fn looked_up(&self, lookup: Lookup) -> Result<Option<LookedUp>> {
        let what = "[more_like_this], a lookup in [terms] or a query on [_index]";
        let lookups = self.meter.lookups.ok_or_else(|| Failure::malformed(format!("{what} is not supported here")))?;
        lookups
            .ask(lookup)
            .map_err(|()| Failure::illegal(format!("a search may have {what} at most {} times", Lookups::MAX)))
    }
}
