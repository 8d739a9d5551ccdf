//! Which indexes an expression such as `shop,old-*,-old-7` stands for.

use super::indexes::{find, patterns};
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::params::Params;
use epochal_gateway::Reader;
use epochal_model::{Error, FillToken, Index, IndexId, Pattern};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_PATTERNS: usize = 1024;
const OPTIONS: [&str; 4] = ["ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled"];

/// How an expression is read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Selection {
    /// Whether a part without a wildcard may name nothing.
    pub ignore_unavailable: bool,
    /// Whether a wildcard, or the whole expression, may stand for nothing.
    allow_no_indices: bool,
    /// Whether wildcards stand for open indexes.
    expands_wildcards: bool,
    /// Whether they stand for closed ones, if the request has said.
    expands_to_closed: Option<bool>,
}

impl Default for Selection {
    fn default() -> Selection {
        Selection {
            ignore_unavailable: false,
            allow_no_indices: true,
            expands_wildcards: true,
            expands_to_closed: None,
        }
    }
}

impl Selection {
    pub fn from_params(params: &mut Params<'_>) -> Result<Selection> {
        let mut options = Object::empty("indices options");
        for name in OPTIONS {
            if let Some(value) = params.take(name) {
                options.set(name, if value.is_empty() { true.into() } else { value.into() });
            }
        }
        Selection::default().overridden_by(&mut options)
    }

    pub fn overridden_by(self, options: &mut Object) -> Result<Selection> {
        options.read("ignore_throttled", json::flag)?;
        let states = options.read("expand_wildcards", json::strings)?;
        Ok(Selection {
            ignore_unavailable: options.read("ignore_unavailable", json::flag)?.unwrap_or(self.ignore_unavailable),
            allow_no_indices: options.read("allow_no_indices", json::flag)?.unwrap_or(self.allow_no_indices),
            expands_wildcards: states
                .as_deref()
                .map_or(Ok(self.expands_wildcards), |states| includes("open", states))?,
            expands_to_closed: states.map(|states| includes("closed", &states)).transpose()?.or(self.expands_to_closed),
        })
    }

    /// An expression without the parts that it takes to stand for nothing.
    pub fn parts_that_count(self, expression: &str) -> Cow<'_, str> {
        if self.expands_wildcards {
            return expression.into();
        }
        Vec::from_iter(patterns(expression).filter(|part| !part.contains('*'))).join(",").into()
    }

    /// The same, but its wildcards pass over closed indexes unless the request has asked for those.
    pub fn sparing_closed(self) -> Selection {
        Selection { expands_to_closed: self.expands_to_closed.or(Some(false)), ..self }
    }

    /// For a request that needs their documents, and so fails if it stands for a closed index.
    pub fn select_open(self, reader: &Reader, expression: &str) -> Result<Vec<Arc<Index>>> {
        let mut indexes = self.sparing_closed().select(reader, expression)?;
        indexes.retain(|index| !(self.ignore_unavailable && index.schema.is_closed()));
        for index in &indexes {
            reader.check_open(index).map_err(|error| Failure::from(error).about(&index.name))?;
        }
        if indexes.is_empty() && !self.allow_no_indices { Err(missing(expression)) } else { Ok(indexes) }
    }

    /// Fails if a name or a pattern that a search mentions, beside those that it searches, may not stand for nothing and does.
    pub fn check_known(self, reader: &Reader, name: &str) -> Result<()> {
        epochal_model::refuse_date_math(name)?;
        let may_be_missing = self.allow_no_indices && (self.ignore_unavailable || name.contains('*'));
        if name.contains(',') {
            Err(Failure::illegal(format!("a list of indexes is not supported here: [{name}]")))
        } else if may_be_missing || reader.index(name).is_ok() {
            Ok(())
        } else {
            self.select(reader, name).map(drop)
        }
    }

    /// In the order of their creation, and whether they are open or not.
    pub fn select(self, reader: &Reader, expression: &str) -> Result<Vec<Arc<Index>>> {
        if patterns(expression).count() > MAX_PATTERNS {
            return Err(Failure::illegal(format!("a list of indexes has at most {MAX_PATTERNS} parts")));
        }
        patterns(expression).try_for_each(epochal_model::refuse_date_math)?;
        let (indexes, meter) = (reader.indexes(), meter_of(reader));
        let aliases = reader.aliases().map(|(alias, _)| alias.name.as_str());
        let work = work_of_matching(expression, indexes.iter().map(|index| index.name.as_str()).chain(aliases));
        meter.in_turn(work, || self.select_among(indexes, reader, expression))?
    }

    fn select_among(self, mut indexes: Vec<Arc<Index>>, reader: &Reader, expression: &str) -> Result<Vec<Arc<Index>>> {
        let closed = BTreeSet::from_iter(indexes.iter().filter(|it| it.schema.is_closed()).map(|it| it.id));
        let expands_to = |id: &IndexId| match closed.contains(id) {
            true => self.expands_to_closed.unwrap_or(true),
            false => self.expands_wildcards,
        };
        let mut chosen = BTreeSet::new();
        let mut has_met_wildcard = false;
        for part in patterns(expression) {
            meter_of(reader).check_time()?;
            let excluded = part.strip_prefix('-').filter(|_| has_met_wildcard);
            let is_wildcard = part.contains('*');
            has_met_wildcard |= is_wildcard;
            let name = excluded.unwrap_or(part);
            let pattern = Pattern::new(name);
            let fits = |name: &str| pattern.fits(name);
            let named = indexes
                .iter()
                .filter(|index| fits(&index.name) && !(is_wildcard && reader.is_hidden(index)))
                .map(|index| index.id);
            let aliased = reader.aliases().filter(|(alias, _)| fits(&alias.name));
            let filled = FillToken::parse(name).and_then(|_| reader.index(name).ok()).map(|index| index.id);
            let mut ids = BTreeSet::from_iter(named.chain(aliased.map(|(_, id)| id)).chain(filled));
            // As in OpenSearch, it is enough that a wildcard fits a closed index which it passes over.
            let fits_any = !ids.is_empty() && self.expands_wildcards;
            ids.retain(|id| !is_wildcard || expands_to(id));
            // An exclusion must exist too, or one that is misspelt would widen the choice.
            if ids.is_empty() && is_wildcard && !fits_any && !self.allow_no_indices {
                return Err(missing(name));
            } else if ids.is_empty() && !is_wildcard && !self.ignore_unavailable {
                // This tells an index that is missing from one that a gateway in the minority has not heard of.
                find(reader, name)?;
            } else if excluded.is_some() {
                chosen.retain(|id| !ids.contains(id));
            } else {
                chosen.extend(ids);
            }
        }
        indexes.retain(|index| chosen.contains(&index.id));
        if indexes.is_empty() && !self.allow_no_indices {
            return Err(missing(expression));
        }
        Ok(indexes)
    }
}

/// Trying each part of an expression on each of some names is like scanning so many bytes.
pub fn work_of_matching<'a>(expression: &str, names: impl Iterator<Item = &'a str>) -> usize {
    const WORK_FOR_A_NAME: usize = 8;
    const NANOS_FOR_A_BYTE: usize = 2;
    let (count, bytes) = names.fold((0, 0), |(count, bytes), name| (count + 1, bytes + name.len()));
    let of_part = |part| WORK_FOR_A_NAME * count + Pattern::new(part).search_cost(count, bytes) / NANOS_FOR_A_BYTE;
    patterns(expression).map(of_part).sum()
}

fn missing(name: &str) -> Failure {
    Failure::from(Error::no_such_index(name)).about(name)
}

fn includes(wanted: &str, lists: &[String]) -> Result<bool> {
    lists.iter().flat_map(|list| list.split(',')).try_fold(false, |is_included, state| match state {
        "all" => Ok(true),
        "open" | "closed" | "hidden" | "none" => Ok(is_included || state == wanted),
        other => Err(Failure::illegal(format!("[expand_wildcards] does not support [{other}]"))),
    })
}
