//! Index templates: what a new index gets because of its name.

use crate::{Alias, Error, ErrorKind, Pattern, Schema, Sharding};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// OpenSearch has two kinds of template, whose names are apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TemplateKind {
    /// Of `_template`. It applies only where none of the other kind does.
    Legacy,
    /// Of `_index_template`.
    Composable,
}

/// A definition for the indexes that will be created under some names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexTemplate {
    /// Its kind.
    pub kind: TemplateKind,
    /// Its name.
    pub name: String,
    /// For the names of indexes.
    pub patterns: Vec<String>,
    /// Of those that fit a name, the highest applies.
    pub priority: u64,
    /// As JSON. It is shown to clients, and merged with a request to create an index.
    pub definition: String,
    /// Of an index that a write creates.
    pub sharding: Sharding,
    /// Likewise.
    pub schema: Schema,
    /// Likewise.
    pub aliases: Vec<Alias>,
}

impl IndexTemplate {
    /// In a cluster. Every gateway has a copy of them all.
    pub const MAX_COUNT: usize = 100;
    const MAX_DEFINITION_BYTES: usize = 64 << 10;

    /// The one that applies to a new index.
    pub fn choose<'a>(templates: &'a [Arc<IndexTemplate>], index: &str) -> Option<&'a IndexTemplate> {
        let fitting = templates.iter().filter(|template| template.fits(index));
        fitting.max_by_key(|template| (template.kind, template.priority)).map(Arc::as_ref)
    }

    /// Refuses one that is too large to be kept.
    pub fn check_size(&self) -> Result<(), Error> {
        if self.definition.len() > IndexTemplate::MAX_DEFINITION_BYTES {
            let reason = format!("an index template is limited to {} KB", IndexTemplate::MAX_DEFINITION_BYTES >> 10);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        Ok(())
    }

    /// Whether some index could have both, with nothing to choose between them. OpenSearch would merge legacy ones.
    pub fn clashes_with(&self, other: &IndexTemplate) -> bool {
        let are_peers =
            self.kind == other.kind && (self.kind == TemplateKind::Legacy || self.priority == other.priority);
        are_peers && self.patterns.iter().any(|own| other.patterns.iter().any(|theirs| overlap(own, theirs)))
    }

    fn fits(&self, index: &str) -> bool {
        self.patterns.iter().any(|pattern| Pattern::new(pattern).fits(index))
    }
}

/// Whether some name fits both. If both have stars, those can take whatever lies between the other's ends.
fn overlap(one: &str, other: &str) -> bool {
    fn ends(pattern: &str) -> Option<(&str, &str)> {
        Some((pattern.split_once('*')?.0, pattern.rsplit_once('*')?.1))
    }
    match (ends(one), ends(other)) {
        (None, _) => Pattern::new(other).fits(one),
        (_, None) => Pattern::new(one).fits(other),
        (Some((start, end)), Some((other_start, other_end))) => {
            (start.starts_with(other_start) || other_start.starts_with(start))
                && (end.ends_with(other_end) || other_end.ends_with(end))
        }
    }
}

#[test]
fn patterns_overlap_if_a_name_fits_both() {
    for (one, other) in [("a", "a"), ("shop-*", "shop-1"), ("shop-*", "*-de"), ("a*b*c", "ax*"), ("*", "x*y")] {
        assert!(overlap(one, other) && overlap(other, one), "{one} {other}");
    }
    for (one, other) in [("a", "b"), ("shop-*", "shop"), ("shop-*", "shops*"), ("*-de", "shop*-fr")] {
        assert!(!overlap(one, other) && !overlap(other, one), "{one} {other}");
    }
}
