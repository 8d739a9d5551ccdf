//! What the catalog of the last release has of an index whose postings it is converting. This build converts none.

use crate::{Epoch, Seq};
use serde::{Deserialize, Serialize};

/// How far one index has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversion {
    /// No live version is below this one.
    pub done: Seq,
    /// The versions from this one on need no converting.
    pub end: Seq,
    /// All the others were written before this epoch.
    pub since: Epoch,
}
