//! What a client's read may make of a document whose mapping leaves fields out of `_source`.
//!
//! OpenSearch throws those fields away, and keeps of them only their postings, doc values and stored fields. A partition
//! keeps the whole document, for updates, copies and backups. So all that an answer takes from a document, other than its
//! `_source` itself, is taken from a [`Visible`].

use super::Reader;
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_model::{Document, Error, Field, Index, SourceFilter};

/// The JSON from which each part of an answer may be made.
#[derive(Clone)]
pub struct Visible {
    source: Bytes,
    indexed: Bytes,
}

impl Visible {
    /// For a document that the client has spelt out itself.
    pub fn whole(source: Bytes) -> Visible {
        Visible { indexed: source.clone(), source }
    }

    /// What its `_source` has.
    pub fn source(&self) -> &[u8] {
        &self.source
    }

    /// Only for the fields that have doc values or are stored, when a request asks for those.
    pub fn indexed(&self) -> &[u8] {
        &self.indexed
    }

    /// For the text of a field, which is read from its stored values if it has those.
    pub fn text_of(&self, field: &Field) -> &[u8] {
        if field.stored { &self.indexed } else { &self.source }
    }
}

impl Reader {
    /// What may be shown of a document. A limited key does not even get the stored fields and doc values of what is left out.
    pub fn visible(&self, index: &Index, document: &Document) -> Result<Visible, Error> {
        let filter = &index.schema.options.0.source;
        let whole = document.source.clone().unwrap_or_default();
        let is_limited = self.sight.is_some();
        if *filter == SourceFilter::All || !is_limited && self.cluster_version() < ClusterVersion::V10 {
            return Ok(Visible::whole(whole));
        }
        self.account().charge(whole.len())?;
        let mut shown = document.clone();
        let hide = || epochal_source::hide_source(&index.schema, &mut shown);
        epochal_platform::in_proportion_to(whole.len() * filter.scans(), hide);
        let source = shown.source.unwrap_or("{}".into());
        Ok(Visible { indexed: if is_limited { source.clone() } else { whole }, source })
    }

    /// The same for each of some documents.
    pub fn all_visible(&self, index: &Index, documents: &[Document]) -> Result<Vec<Visible>, Error> {
        let each = || documents.iter().map(|document| self.visible(index, document)).collect();
        match &index.schema.options.0.source {
            SourceFilter::All => each(),
            filter => {
                let bytes: usize = documents.iter().map(Document::bytes).sum();
                epochal_platform::in_proportion_to(bytes * filter.scans(), each)
            }
        }
    }
}
