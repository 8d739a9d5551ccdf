//! What a client's read must obey because of the name that it gives: a closed index, and the routing of an alias.
//!
//! The cluster's own reads, such as a backup's, go on in a closed index. So it is the endpoints that ask.

use super::visible::Visible;
use super::{Kind, Reader};
use epochal_model::{Error, ErrorKind, FillToken, Index, SourceFilter};
use std::sync::Arc;

impl Reader {
    /// Like [`Reader::index`], but it refuses one that is closed. Only a restore reaches that, by its token.
    pub fn open_index(&self, name: &str) -> Result<Arc<Index>, Error> {
        let index = self.index(name)?;
        match self.check_open(&index) {
            Err(closed) if FillToken::parse(name).is_none() => Err(closed),
            _ => Ok(index),
        }
    }

    /// Refuses an index that is closed at its epoch, or under a pin one that has been closed since.
    pub fn check_open(&self, index: &Index) -> Result<(), Error> {
        let is_closed_at = |epoch| {
            self.catalog.indexes_at(epoch).find(|it| it.id == index.id).cloned().is_some_and(|mut index| {
                self.catalog.rewind_rules(&mut index, epoch);
                index.schema.is_closed()
            })
        };
        match self.kind {
            // Clients act on an error without looking for a mark, and the index may have been opened since.
            Kind::Newest { stale: true } if index.schema.is_closed() => Err(crate::no_majority()),
            _ if index.schema.is_closed() => Err(Error::closed(&index.name)),
            Kind::Pinned { watermark, .. } if is_closed_at(watermark) => Err(Error::closed(&index.name)),
            _ => Ok(()),
        }
    }

    /// The routing of a get from the one index of a name.
    pub fn routing<'a>(&'a self, name: &str, index: &Index, given: Option<&'a str>) -> Result<Option<&'a str>, Error> {
        let find = || self.catalog.aliases_at(self.epoch).find(|(alias, id)| alias.name == name && *id == index.id);
        let of_alias =
            (name != index.name).then(find).flatten().and_then(|(alias, _)| alias.index_routing.0.as_deref());
        routing(name, index, of_alias, given)
    }

    /// The source of a document that a query names, unless it is asked for with another routing than its own.
    pub async fn look_up_source(
        &self,
        (name, index): (&str, &Index),
        id: &str,
        routing: Option<&str>,
        filter: &SourceFilter,
    ) -> Result<Option<Visible>, Error> {
        let routing = self.routing(name, index, routing)?;
        let found = self.get(index, &[id.into()], filter).await?.pop().flatten();
        found.filter(|it| routing.is_none() || it.is_reached_by(routing)).map(|it| self.visible(index, &it)).transpose()
    }
}

/// The routing of a get or a write that gives some name for an index.
pub(crate) fn routing<'a>(
    name: &str,
    index: &Index,
    of_alias: Option<&'a str>,
    given: Option<&'a str>,
) -> Result<Option<&'a str>, Error> {
    match (of_alias, given.filter(|given| !given.is_empty())) {
        (Some(own), Some(given)) if own != given => Err(ErrorKind::IllegalArgument.because(format!(
            "Alias [{name}] has index routing associated with it, and was provided with another routing value, \
             rejecting operation"
        ))),
        // A backup may hold documents from before a routing was required.
        (None, None) if index.schema.options.0.requires_routing.0 && FillToken::parse(name).is_none() => {
            Err(Error::routing_missing(&index.name))
        }
        (own, given) => Ok(own.or(given)),
    }
}
