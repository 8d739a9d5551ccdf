//! The recent history of the definitions, which the coordinator keeps for continuous backups.
//!
//! The catalog forgets what was replaced within seconds, and the change logs have only documents. With this, a backup that
//! has been held up still learns the definitions and the time of each epoch.

use epochal_compat::Since;
use epochal_model::{Alias, Epoch, Index, IndexId, IndexTemplate, LogTime, TemplateKind};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What one epoch has replaced. Each `None` stands for something that it has made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    /// The first epoch without these definitions.
    pub epoch: Epoch,
    /// A mapping that has only grown is left out, since it has its own history.
    pub indexes: Vec<(IndexId, Option<FormerIndex>)>,
    /// By their kinds and names.
    pub templates: Vec<(TemplateKind, String, Option<Arc<IndexTemplate>>)>,
    /// By their ids.
    pub scripts: Vec<(String, Option<Arc<str>>)>,
}

/// All that a backup saves of an index besides its documents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerIndex {
    /// It may lack its hot terms.
    pub index: Arc<Index>,
    /// Its aliases.
    pub aliases: Vec<Alias>,
    /// Whether a restore or a copy had yet to complete it.
    pub is_unfinished: bool,
    /// Whether a restore had yet to reveal it.
    pub is_hidden: bool,
    /// The names that its fill had reserved for aliases, if they are known.
    pub reserved: Since<11, Option<Vec<String>>>,
}

/// What has happened after some epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecentHistory {
    /// The oldest first, or `None` if some may have been forgotten.
    pub revisions: Option<Vec<Arc<Revision>>>,
    /// The last epoch of each half second, up to the newest. Likewise `None` unless they are all known.
    pub times: Option<Vec<(Epoch, LogTime)>>,
}
