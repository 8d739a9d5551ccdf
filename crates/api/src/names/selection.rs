//! Which indexes an expression such as `shop,old-*,-old-7` stands for.

use super::expression::{Part, find, parts, patterns, refuse_idle_exclusions, work_of_matching};
use super::resolved::{Resolved, check_exclusions_spare};
use crate::request::meter_of;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::params::Params;
use epochal_gateway::Reader;
use epochal_model::{Error, FillToken, Index, IndexId};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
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
    /// Whether only the indexes' own names count.
    ignores_aliases: bool,
    /// Whether the request deletes or changes what it finds.
    is_to_change: bool,
}

impl Default for Selection {
    fn default() -> Selection {
        Selection {
            ignore_unavailable: false,
            allow_no_indices: true,
            expands_wildcards: true,
            expands_to_closed: None,
            ignores_aliases: false,
            is_to_change: false,
        }
    }
}

impl Selection {
    /// Takes the options of a URL.
    pub fn from_params(params: &mut Params<'_>) -> Result<Selection> {
        let mut options = Object::empty("indices options");
        for name in OPTIONS {
            if let Some(value) = params.take(name) {
                options.set(name, if value.is_empty() { true.into() } else { value.into() });
            }
        }
        Selection::default().overridden_by(&mut options)
    }

    /// Takes those of a body, which go before its own.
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
            ..self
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

    /// The same for a request that deletes or changes what it finds, and so must not pass over what was meant as an exclusion.
    pub fn changing(self) -> Selection {
        Selection { is_to_change: true, ..self }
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

    /// What an expression finds of one of the indexes that it stands for.
    pub fn resolve(self, reader: &Reader, index: Arc<Index>, expression: &str) -> Result<Resolved> {
        Resolved::new(reader, index, &self.parts_that_count(expression))
    }

    /// For a request that deletes the indexes themselves. An alias stands for none of them.
    pub fn select_to_delete(self, reader: &Reader, expression: &str) -> Result<Vec<Arc<Index>>> {
        let indexes = Selection { ignores_aliases: true, ..self.changing() }.select(reader, expression)?;
        check_exclusions_spare(reader, &indexes, expression).map(|()| indexes)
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
        if self.is_to_change && reader.cluster_version() >= ClusterVersion::V11 {
            refuse_idle_exclusions(expression, self.expands_wildcards || self.expands_to_closed == Some(true))?;
        }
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
        // An alias that is given by its whole name stands apart until the end, so only an exclusion of that name takes it back.
        let keeps_aliases = reader.cluster_version() >= ClusterVersion::V10;
        let (mut chosen, mut by_alias) = (BTreeSet::new(), BTreeMap::new());
        for Part { name, pattern, is_wildcard, is_exclusion } in parts(expression) {
            meter_of(reader).check_time()?;
            let fits = |name: &str| pattern.fits(name);
            let named = indexes
                .iter()
                .filter(|index| fits(&index.name) && !(is_wildcard && reader.is_hidden(index)))
                .map(|index| index.id);
            let aliased = reader.aliases().filter(|(alias, _)| fits(&alias.name));
            let mut aliased = BTreeSet::from_iter(aliased.map(|(_, id)| id));
            let is_alias = !is_wildcard && !aliased.is_empty();
            if self.ignores_aliases && is_alias {
                return Err(Failure::illegal(format!(
                    "The provided expression [{name}] matches an alias, specify the corresponding concrete indices instead."
                )));
            }
            aliased.retain(|_| !self.ignores_aliases);
            let filled = FillToken::parse(name).and_then(|_| reader.index(name).ok()).map(|index| index.id);
            let mut ids = BTreeSet::from_iter(named.chain(aliased).chain(filled));
            // As in OpenSearch, it is enough that a wildcard fits a closed index which it passes over.
            let fits_any = !ids.is_empty() && self.expands_wildcards;
            ids.retain(|id| !is_wildcard || expands_to(id));
            // An exclusion must exist too, or one that is misspelt would widen the choice.
            if ids.is_empty() && is_wildcard && !fits_any && !self.allow_no_indices {
                return Err(missing(name));
            } else if ids.is_empty() && !is_wildcard && !self.ignore_unavailable {
                // This tells an index that is missing from one that a gateway in the minority has not heard of.
                find(reader, name)?;
            } else if is_alias && keeps_aliases {
                by_alias.insert(name, if is_exclusion { BTreeSet::new() } else { ids });
            } else if is_exclusion {
                chosen.retain(|id| !ids.contains(id));
            } else {
                chosen.extend(ids);
            }
        }
        chosen.extend(by_alias.into_values().flatten());
        indexes.retain(|index| chosen.contains(&index.id));
        if indexes.is_empty() && !self.allow_no_indices {
            return Err(missing(expression));
        }
        Ok(indexes)
    }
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
