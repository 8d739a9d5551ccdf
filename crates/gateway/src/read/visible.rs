//! What a client's read may make of a document whose mapping leaves fields out of `_source`.
//!
//! OpenSearch throws those fields away, and keeps of them only their postings, doc values and stored fields. A partition
//! keeps the whole document, for updates, copies and backups. So all that an answer takes from a document, other than its
//! `_source` itself, is taken from a [`Visible`].
//!
//! A limited key may search, sort and aggregate by such a field only if that is indexed. In the mapping that its [`Reader`] hands out,
//! the others have no doc values either, so no part of a request can be compiled to read them.

use super::Reader;
use bytes::Bytes;
use epochal_model::{Document, Error, ErrorKind, Field, FieldId, Index, SourceFilter, Variety};
use epochal_source::{Projection, fields_left_out};
use std::sync::Arc;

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
    /// Whether its key is kept from what mappings leave out of `_source`.
    pub fn has_limited_key(&self) -> bool {
        self.sight.is_some()
    }

    /// Fails if its key is kept from a field, for what would show its values.
    pub fn require_shown(&self, index: &Index, field: FieldId) -> Result<(), Error> {
        if self.has_limited_key() && fields_left_out(&index.schema).contains(&field) {
            let name = &index.schema.field(field).name;
            return Err(ErrorKind::Forbidden
                .because(format!("[{name}] is left out of [_source], so this API key is not shown its values")));
        }
        Ok(())
    }

    /// An index as its client's requests are compiled by it.
    pub(super) fn masked(&self, mut index: Arc<Index>) -> Arc<Index> {
        for id in if self.has_limited_key() { fields_left_out(&index.schema) } else { Vec::new() } {
            let field = index.schema.field(id);
            // The order of addresses is a part of their field.
            let parent = field.name.rsplit_once('.').filter(|_| field.variety() == Some(Variety::IpOrder));
            let owner = parent.and_then(|(name, _)| index.schema.find(name)).map_or(field, |(_, parent)| parent);
            if field.doc_values && !owner.indexed {
                Arc::make_mut(&mut index).schema.fields[usize::from(id.0)].doc_values = false;
            }
        }
        index
    }

    /// One that it has handed out, with its true mapping, if that may be another. Searches are run by that, and the filters of keys
    /// and aliases are compiled by it.
    pub fn unmasked(&self, index: &Index) -> Option<Arc<Index>> {
        if !self.has_limited_key() || index.schema.options.0.source == SourceFilter::All {
            return None;
        }
        self.catalog.indexes_at(self.epoch).find(|it| it.id == index.id).map(|it| self.rewound(it))
    }

    /// What may be shown of a document. A limited key does not even get the stored fields and doc values of what is left out.
    pub fn visible(&self, index: &Index, document: &Document) -> Result<Visible, Error> {
        let filter = &index.schema.options.0.source;
        let whole = document.source.clone().unwrap_or_default();
        if *filter == SourceFilter::All {
            return Ok(Visible::whole(whole));
        }
        self.account().charge(whole.len())?;
        let mut shown = document.clone();
        let hide = || epochal_source::hide_source(&index.schema, &mut shown);
        epochal_platform::in_proportion_to(whole.len() * filter.scans(), hide);
        let source = shown.source.unwrap_or("{}".into());
        Ok(Visible { indexed: if self.has_limited_key() { source.clone() } else { whole }, source })
    }

    /// Leaves of a document, which was fetched through a request's filter, the `_source` that its client is shown.
    pub fn show_source(&self, index: &Index, asked: &SourceFilter, document: &mut Document) -> Result<(), Error> {
        let own = &index.schema.options.0.source;
        if *own == SourceFilter::All {
            return Ok(());
        } else if self.deadline().has_passed() {
            return Err(Error::timed_out());
        }
        epochal_platform::in_proportion_to(document.bytes() * (own.scans() + asked.scans()), || {
            epochal_source::hide_source(&index.schema, document);
            // The filter may have kept an object only for what was hidden in it, and that would tell of its keys.
            if let (Some(source), SourceFilter::Paths { .. }) = (&mut document.source, asked) {
                let mut shown = Vec::new();
                Projection::new(asked).apply(source, &mut shown);
                *source = shown.into();
            }
        });
        Ok(())
    }

    /// [`Reader::visible`] for each of some documents.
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
