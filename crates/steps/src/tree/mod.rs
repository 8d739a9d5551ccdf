//! Aggregations inside buckets, worked out in the same pass as the buckets themselves.
//!
//! A [`Tree`] has a *node* for each aggregation. Each node has a table of *cells*: one for each of its keys, in each cell
//! of its parent. Passes have no match in common, so their [tallies](Tally) add up cell by cell.
//!
//! The product of the buckets may be far larger than the few that are shown. A pass then *abandons* the tree, and whoever
//! asked can ask again for just those.

mod filters;
mod tally;

pub use filters::is_decided_by_rows;
pub use tally::{Table, Tally, grown};

use crate::condition::Condition;
use epochal_model::{
    Aggregation, Arithmetic, Branch, ColumnId, FieldId, FieldKind, Fork, NestedId, NestedLevel, Query, Schema,
    TermsAggregation, Value,
};
use serde::{Deserialize, Serialize};

/// A [`Branch`], as a group needs to know it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tree {
    /// Each is followed by those below it. The first is the root.
    pub nodes: Vec<Node>,
    /// The distinct filters of documents. They name no list.
    pub conditions: Vec<Condition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// Its place among the nodes. The root's means nothing.
    pub parent: usize,
    pub rule: Rule,
}

/// Which keys a document or a nested object has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rule {
    /// Its values, or those of them that are among these, which ascend.
    Values(FieldId, Option<Vec<Value>>),
    Numbers(FieldId, FieldKind, Arithmetic),
    /// The places here of the conditions that a document meets, given by their places in the tree.
    Conditions(Vec<usize>),
    /// The places of the queries that an object matches.
    Queries(Vec<Query>),
    /// One key, under which are the objects or the document that it leads to.
    Move(Option<NestedId>),
}

impl Tree {
    /// For a branch at the end of a way to some objects, which takes two nodes for each level. `None` unless every filter
    /// [is decided by rows](is_decided_by_rows).
    pub fn new(schema: &Schema, levels: &[NestedLevel], branch: &Branch) -> Option<Tree> {
        let mut tree = Tree::default();
        for NestedLevel { path, filter } in levels {
            for rule in [Rule::Move(Some(*path)), Rule::Queries(vec![filter.clone()])] {
                tree.nodes.push(Node { parent: tree.nodes.len().saturating_sub(1), rule });
            }
        }
        tree.add_branch(schema, tree.nodes.len().saturating_sub(1), !levels.is_empty(), branch)?;
        Some(tree)
    }

    fn add_branch(&mut self, schema: &Schema, parent: usize, mut of_objects: bool, branch: &Branch) -> Option<()> {
        let numbers = |field: &FieldId, arithmetic: &Arithmetic| {
            Some(Rule::Numbers(*field, schema.fields.get(usize::from(field.0))?.kind, arithmetic.clone()))
        };
        let rule = match &branch.fork {
            Fork::Values(field, only) => Rule::Values(*field, only.clone()),
            Fork::Numbers(field, arithmetic) => numbers(field, arithmetic)?,
            Fork::Filters(queries) if of_objects => {
                Rule::Queries(queries.iter().map(filters::of_objects).collect::<Option<_>>()?)
            }
            Fork::Filters(queries) => {
                let place = |query| Some(self.place_of(filters::of_documents(schema, query)?));
                Rule::Conditions(queries.iter().map(place).collect::<Option<_>>()?)
            }
            Fork::Move(to) => {
                of_objects = to.is_some();
                Rule::Move(*to)
            }
        };
        self.nodes.push(Node { parent, rule });
        let parent = self.nodes.len() - 1;
        for inner in &branch.inner {
            match inner {
                Aggregation::Terms(TermsAggregation { field, .. }) | Aggregation::Distinct(field) => {
                    self.nodes.push(Node { parent, rule: Rule::Values(*field, None) })
                }
                Aggregation::Numbers(field, arithmetic) => {
                    self.nodes.push(Node { parent, rule: numbers(field, arithmetic)? })
                }
                Aggregation::Tree(branch) => self.add_branch(schema, parent, of_objects, branch)?,
                Aggregation::Objects(..) | Aggregation::Scripted(..) => return None,
            }
        }
        Some(())
    }

    fn place_of(&mut self, condition: Condition) -> usize {
        const MAX_COMPARED: usize = 32;
        self.conditions.iter().take(MAX_COMPARED).position(|other| *other == condition).unwrap_or_else(|| {
            self.conditions.push(condition);
            self.conditions.len() - 1
        })
    }

    /// The place of the root's condition, if it has just one. No other document is then in any cell.
    pub fn filter(&self) -> Option<usize> {
        let Rule::Conditions(conditions) = &self.nodes.first()?.rule else { return None };
        conditions.first().copied().filter(|_| conditions.len() == 1)
    }

    /// Those that its nodes read, unless they are of nested objects.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> {
        self.nodes.iter().filter_map(|node| match node.rule {
            Rule::Values(field, _) | Rule::Numbers(field, ..) => Some(field.column()),
            _ => None,
        })
    }

    /// How many times counting a match may read a row's values.
    pub fn column_reads(&self) -> usize {
        self.nodes.len() + self.conditions.iter().map(Condition::column_reads).sum::<usize>()
    }
}
