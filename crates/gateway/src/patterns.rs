//! Bounds the automata of all indexes' patterns, so that every node can keep them all.
//!
//! The coordinator cannot build an automaton while it seals, so this is the gateways' work. Each lets one definition
//! with patterns through at a time. Nodes keep twice the limit, for when several gateways do so at once.

use crate::{Gateway, Shared, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::Catalog;
use epochal_model::{AnalysisRules, Analyzers, Error, ErrorKind};
use epochal_platform::off_the_workers;
use epochal_source::{MAX_BYTES_OF_AUTOMATA, automaton_bytes};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, timeout_at};

impl Gateway {
    /// The rules for analyzers that are defined now.
    pub async fn analysis_rules(&self, timeout: Duration) -> Result<AnalysisRules, Error> {
        // That brings the roster up to date, unless it is at the newest version already.
        self.is_at(ClusterVersion::NEWEST, timeout).await?;
        Ok(self.known_analysis_rules())
    }

    /// The same without a majority, so they may lag just after an upgrade.
    pub fn known_analysis_rules(&self) -> AnalysisRules {
        AnalysisRules::at(self.known_cluster_version())
    }
}

impl Shared {
    /// Refuses analyzers whose patterns there is no room for. The guard is to be held until they are in the catalog.
    pub(crate) async fn reserve_patterns(
        &self,
        analyzers: &Analyzers,
        deadline: Instant,
    ) -> Result<Option<MutexGuard<'_, ()>>, Error> {
        if analyzers.patterns().next().is_none() {
            return Ok(None);
        }
        let busy = |_| ErrorKind::Overloaded.because("not applied: other indexes with patterns are being created");
        let guard = timeout_at(deadline, self.adding_patterns.lock()).await.map_err(busy)?;
        let view = timeout_at(deadline, self.watermarks.fresh()).await.map_err(|_| no_majority())??;
        off_the_workers(|| check_room(&view.catalog, analyzers)).map(|()| Some(guard))
    }
}

fn check_room(catalog: &Catalog, new: &Analyzers) -> Result<(), Error> {
    let schemas = catalog.current().map(|index| &index.schema).chain(catalog.templates.iter().map(|it| &it.schema));
    let mut patterns = BTreeSet::from_iter(schemas.flat_map(|schema| schema.analyzers.patterns()));
    let known = patterns.len();
    patterns.extend(new.patterns());
    let add = |sum, &pattern| Some(sum + automaton_bytes(pattern)).filter(|&sum| sum <= MAX_BYTES_OF_AUTOMATA);
    if patterns.len() > known && patterns.iter().try_fold(0, add).is_none() {
        return Err(ErrorKind::IllegalArgument.because(format!(
            "the patterns of all indexes and templates are limited to {} MB of automata; use simpler ones, or the same \
             in each index",
            MAX_BYTES_OF_AUTOMATA >> 20
        )));
    }
    Ok(())
}
