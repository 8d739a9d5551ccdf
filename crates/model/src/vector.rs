//! Vectors, and searches for the nearest ones.

use crate::{Field, FieldId, FieldOption, IndexId, Query, Term, recursive};
use epochal_vectors::{Cell, Estimator, Space};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const OF_VECTORS: u32 = 1 << 30;

/// What the mapping says of a `knn_vector`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VectorOptions {
    /// From 1 to [`VectorOptions::MAX_DIMENSION`].
    pub dimension: u16,
    /// That of a `knn` query.
    pub space: Space,
    /// The JSON of an object with the other parameters that it was given, which are only shown again.
    pub given: String,
}

impl VectorOptions {
    /// As in OpenSearch.
    pub const MAX_DIMENSION: u16 = 16_000;
}

impl crate::Schema {
    /// The most vectors that one document's nested objects may have in a field.
    pub const MAX_NESTED_VECTORS: usize = 1024;

    /// Whether a field is of nested objects, so that a document may have several vectors in it.
    pub fn is_nested(&self, field: FieldId) -> bool {
        self.nested_around(&self.field(field).path).is_some()
    }
}

impl Field {
    /// Its options, if it is a `knn_vector`.
    pub fn vector(&self) -> Option<&VectorOptions> {
        self.options.iter().find_map(|option| match option {
            FieldOption::Vector(options) => Some(&options.0),
            _ => None,
        })
    }
}

/// What a field's vectors are compared with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// A `knn_vector`.
    pub field: FieldId,
    /// For a [`Nearest`], that of the field.
    pub space: Space,
    /// It has passed [`Space::check`].
    pub vector: Vec<f32>,
}

/// Matches the documents whose vectors are found to be nearest, each with its [score](Space::score).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nearest {
    /// To what.
    pub target: Arc<Target>,
    /// How many.
    pub k: usize,
    /// At least so many are compared exactly, if there are as many; and at least twice the neighbours that are looked for.
    pub min_compared: usize,
    /// So many times the usual number of cells are read. It is at least 1.
    pub breadth: f32,
    /// If set, no neighbour has a lower score, and `k` is only the most that there may be.
    pub min_score: Option<f32>,
    /// Among which.
    #[serde(deserialize_with = "recursive")]
    pub filter: Query,
}

impl Nearest {
    /// As in OpenSearch.
    pub const MAX_K: usize = 10_000;
}

/// An order by how near the codes in a field's postings allow their vectors to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nearness {
    /// A `knn_vector`. Its cells must drive the search, since only their postings have the codes.
    pub field: FieldId,
    /// The query.
    pub estimator: Estimator,
    /// Those cells, ascending, each with the cosine that its [bounds](Estimator::append_bounds) go by.
    pub cells: Vec<(Cell, f32)>,
}

impl Nearness {
    /// That of the cell with this term.
    pub fn cosine_of(&self, term: &Term) -> f32 {
        let cell = term.field_and_value().and_then(|(_, name)| Cell::named(name));
        let place = cell.and_then(|cell| self.cells.binary_search_by_key(&cell, |it| it.0).ok());
        place.map_or(0.0, |place| self.cells[place].1)
    }
}

impl Term {
    /// That of a cell of a field's vectors.
    pub fn cell(field: FieldId, cell: Cell) -> Term {
        Term::new(field, cell.name().as_bytes())
    }
}

impl IndexId {
    /// The table in which partitions keep this index's vectors. No index has so high a number.
    pub fn vectors(self) -> IndexId {
        IndexId(self.0 | OF_VECTORS)
    }

    /// The index, if this names its vectors. Any other table is its own.
    pub fn owner(self) -> IndexId {
        if self.is_volume() { self } else { IndexId(self.0 & !OF_VECTORS) }
    }

    /// Whether it names a table of documents, and none of the hidden ones.
    pub fn is_of_documents(self) -> bool {
        (1..OF_VECTORS).contains(&self.0)
    }
}

impl Query {
    /// Has each `knn` in it look only among the documents that pass some filters. If those came afterwards, it could find
    /// nothing, and what it lacks would tell of the others.
    pub fn keep_neighbours_within(&mut self, filters: &[Query]) {
        let within = |part: &mut Query| part.keep_neighbours_within(filters);
        match self {
            _ if filters.is_empty() => {}
            Query::Nearest(nearest) => {
                within(&mut nearest.filter);
                let filter = [std::slice::from_ref(&nearest.filter), filters].concat();
                nearest.filter = Query::Bool(crate::Bool { filter, ..Default::default() });
            }
            Query::Constant(inner) | Query::Boost(inner, _) => within(inner),
            Query::Best(options, _) => options.iter_mut().for_each(within),
            Query::Bool(crate::Bool { must, filter, should, must_not, .. }) => {
                [must, filter, should, must_not].into_iter().flatten().for_each(within)
            }
            Query::FunctionScore(scored) => {
                within(&mut scored.query);
                scored.functions.iter_mut().for_each(|function| within(&mut function.filter));
            }
            _ => {}
        }
    }
}
