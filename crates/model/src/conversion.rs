//! How the documents from before cluster version 8 get postings that know each other's words.
//!
//! A group has only its own words of a document, so no merge can add the others. The documents are instead
//! [reissued](crate::Action::Reissue), oldest first. Each posting says for itself what it knows, so answers are exact
//! throughout, and nothing but speed waits for the end.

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

impl Conversion {
    /// Of the old versions, dead ones included. It is below 100.
    pub fn percent(self) -> u8 {
        (u128::from(self.done) * 100 / u128::from(self.end)) as u8
    }
}
