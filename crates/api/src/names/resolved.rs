//! What an expression finds of one of its indexes: all of it, or what the filters of some aliases match.

use super::expression::{Part, parts};
use crate::request::meter_of;
use crate::sight;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Reader;
use epochal_model::{Index, Query};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// An index, with the filter of the aliases by which it was named.
#[derive(Clone)]
pub struct Resolved {
    /// The index.
    pub index: Arc<Index>,
    filter: Option<Arc<Query>>,
}

impl Resolved {
    /// All of an index.
    pub fn whole(index: Arc<Index>) -> Resolved {
        Resolved { index, filter: None }
    }

    /// What an expression finds of an index that it stands for: all that any of the names finds which it has not excluded.
    ///
    /// As in OpenSearch, that is the whole index if no name is left, since to exclude an alias does not take back its indexes.
    pub fn new(reader: &Reader, index: Arc<Index>, expression: &str) -> Result<Resolved> {
        if expression == index.name {
            return Ok(Resolved::whole(index));
        }
        let filters = filters_of(reader, &names_of(reader, &index), expression)?;
        let filter = filters.map(|filters| sight::compile(reader, &index, &filters).map(Arc::new)).transpose()?;
        Ok(Resolved { index, filter })
    }

    /// Whether it may be only a part of the index.
    pub fn is_filtered(&self) -> bool {
        self.filter.is_some()
    }

    /// A reader whose searches of the index keep to the filter.
    pub fn narrow<'a>(&self, reader: &'a Reader) -> Cow<'a, Reader> {
        let narrowed = |filter: &Arc<Query>| Cow::Owned(reader.narrowed(&self.index, Query::clone(filter)));
        self.filter.as_ref().map_or(Cow::Borrowed(reader), narrowed)
    }
}

/// The index of a name, for what reads all of it and so cannot keep to the filter of an alias.
pub fn whole_index(reader: &Reader, name: &str) -> Result<Arc<Index>> {
    let index = reader.open_index(name).map_err(|error| Failure::from(error).about(name))?;
    reader.check_revealed(&index)?;
    match Resolved::new(reader, index, name)? {
        Resolved { index, filter: None } => Ok(index),
        _ => Err(Failure::illegal(format!("[{name}] has a filter, which this cannot keep to; name its index"))),
    }
}

/// For a request that deletes or changes what it finds in these indexes. Refuses an exclusion that names one of them, and so
/// has not spared it. It is enough to exclude an alias that has a filter, as long as other filters still bound the request.
pub fn check_exclusions_spare(reader: &Reader, indexes: &[Arc<Index>], expression: &str) -> Result<()> {
    if !expression.contains(",-") || reader.cluster_version() < ClusterVersion::V10 {
        return Ok(());
    }
    for index in indexes {
        let names = names_of(reader, index);
        let is_bounded = filters_of(reader, &names, expression)?.is_some();
        let mut idle = None;
        for part in parts(expression) {
            meter_of(reader).check_time()?;
            let names_all_of_it = fitting(&names, &part).any(|(_, filter)| filter.is_none());
            if part.is_exclusion && (names_all_of_it || !is_bounded && fitting(&names, &part).next().is_some()) {
                idle = Some(part.name);
            } else if !part.is_exclusion && part.pattern.fits(&index.name) {
                idle = None;
            }
        }
        if let Some(name) = idle {
            return Err(Failure::illegal(format!(
                "the exclusion [-{name}] does not spare the index [{}], which this request would change; \
                 exclude that index by its own name and name no alias of it, or list what is meant",
                index.name
            )));
        }
    }
    Ok(())
}

/// The name of an index and those of its aliases, each with the JSON of its filter.
type Names<'a> = BTreeMap<&'a str, Option<&'a str>>;

fn names_of<'a>(reader: &'a Reader, index: &'a Index) -> Names<'a> {
    let aliases = reader.aliases().filter(|(_, id)| *id == index.id);
    let aliases = aliases.map(|(alias, _)| (alias.name.as_str(), alias.filter.0.as_deref()));
    aliases.chain([(index.name.as_str(), None)]).collect()
}

fn fitting<'a>(names: &Names<'a>, part: &Part<'_>) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
    names.iter().map(|(name, filter)| (*name, *filter)).filter(|(name, _)| part.pattern.fits(name))
}

/// `None` stands for the whole index.
fn filters_of<'a>(reader: &Reader, names: &Names<'a>, expression: &str) -> Result<Option<Vec<&'a str>>> {
    if names.values().all(Option::is_none) {
        return Ok(None);
    }
    let mut chosen = Names::new();
    for part in parts(expression) {
        meter_of(reader).check_time()?;
        if !part.is_exclusion {
            chosen.extend(fitting(names, &part));
        } else if reader.cluster_version() >= ClusterVersion::V10 {
            chosen.retain(|name, _| !part.pattern.fits(name));
        } else if fitting(names, &part).next().is_some() {
            chosen.clear();
        }
    }
    let filters: Option<BTreeSet<_>> = chosen.into_values().collect();
    Ok(filters.filter(|filters| !filters.is_empty()).map(Vec::from_iter))
}
