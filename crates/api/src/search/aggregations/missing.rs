//! The `missing` of a metric: a number that each document without a value counts as having.

use crate::search::narrowing::{Narrower, Scope};
use epochal_dsl::date_math::{DateReader, End};
use epochal_dsl::failure::Result;
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_model::{Aggregated, Bool, Field, FieldId, FieldKind, Query, Stats};

const METRICS: &[&str] = &["stats", "min", "max", "sum", "avg", "value_count", "extended_stats", "percentiles"];

pub struct Missing {
    field: Option<FieldId>,
    value: f64,
}

impl Missing {
    pub fn parse(
        type_name: &str,
        id: Option<FieldId>,
        field: Option<&Field>,
        options: &mut Object,
        meter: Meter,
    ) -> Result<Option<Missing>> {
        let Some(given) = METRICS.contains(&type_name).then(|| options.take("missing")).flatten() else {
            return Ok(None);
        };
        let value = match field {
            // It is only counted.
            _ if type_name == "value_count" => 0.0,
            Some(field @ Field { kind: FieldKind::Date, .. }) => {
                DateReader::in_utc(field.date_format(), meter).read(&given, End::First)? as f64
            }
            _ => json::number("missing", given)?,
        };
        Ok(Some(Missing { field: id, value }))
    }

    /// Counts those documents by a further search, and adds their number to a result, which is `None` for no values.
    pub async fn add_to(
        &self,
        result: &mut Option<Aggregated>,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
    ) -> Result<()> {
        let (count, _) = narrower.count(&scope.and(&lacking(self.field)), Vec::new()).await?;
        if count == 0 {
            return Ok(());
        }
        let value = self.value;
        match result.get_or_insert(Aggregated::Stats(None)) {
            Aggregated::Stats(stats) => {
                let stats = stats.get_or_insert(Stats { count: 0, min: value, max: value, sum: 0.0 });
                stats.count += count;
                stats.min = stats.min.min(value);
                stats.max = stats.max.max(value);
                // As in OpenSearch, a sum that has overflowed stays as it is.
                if stats.sum.is_finite() {
                    stats.sum += value * count as f64;
                }
            }
            Aggregated::Counts(frequencies) => {
                frequencies.insert(frequencies.partition_point(|&(other, _)| other < value), (value, count));
            }
            Aggregated::Terms(keywords) => keywords.others += count,
            _ => unreachable!("no such metric takes a [missing]"),
        }
        Ok(())
    }
}

/// The documents without a value in a field, which are all if it is not mapped.
pub fn lacking(field: Option<FieldId>) -> Query {
    Query::Bool(Bool { must_not: Vec::from_iter(field.map(Query::Exists)), ..Bool::default() })
}
