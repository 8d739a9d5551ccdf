//! What a [tree](super::Tree) has counted.

use crate::arithmetic::Summary;
use crate::buckets::Buckets;
use epochal_model::{Aggregated, Aggregation, Arithmetic, Branch, BucketOrder, Subtree, TermsAggregation, Value};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::hash::BuildHasher;

/// The cells of the first so many parents and keywords are found without hashing, and so are those of all keywords under the first.
const FEW_PARENTS: u32 = 32;
const FEW_KEYWORDS: i64 = 2048;
/// Likewise the first key of so many parents.
const MANY_PARENTS: u32 = 8192;
const RECENT_KEYWORD_BITS: u32 = 7;
/// With its place in the index.
const CELL_BYTES: usize = 48;
const KEYWORD_BYTES: usize = 24;
const SUMMARY_BYTES: usize = 384;

/// A table for each node, or none if the tree was abandoned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub tables: Vec<Table>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// As in its node.
    parent: usize,
    cells: Vec<Cell>,
    /// If there are any, keys are places among these.
    keywords: Keywords,
    /// For statistics, that of each cell.
    summaries: Vec<Summary>,
    #[serde(skip)]
    index: Index,
}

/// One after another, so that none takes an allocation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Keywords {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Keywords {
    #[inline]
    fn get(&self, key: i64) -> Option<&[u8]> {
        let end = *self.ends.get(key as usize)?;
        self.bytes.get((key as usize).checked_sub(1).map_or(0, |before| self.ends[before])..end)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Cell {
    /// Its place in the parent's table, or 0 at the root.
    parent: u32,
    key: i64,
    count: u64,
}

/// Finds the cells and keywords of a table that was begun empty.
#[derive(Clone, Debug, Default)]
struct Index {
    /// By parent and key, one more than the place of the cell.
    few: Vec<Vec<u32>>,
    /// Likewise by parent for the key 0, which is the only one of a metric or a filter.
    firsts: Vec<u32>,
    /// Some short keywords that were met lately, each as a number that is not 0, with its key.
    recent: Vec<(u64, u32)>,
    others: HashMap<(u32, i64), u32>,
    /// Each key with its hash, so that the table grows without a look at any keyword.
    keywords: HashTable<(u32, u32)>,
    hasher: RandomState,
}

/// It adds nothing to its table.
impl PartialEq for Index {
    fn eq(&self, _: &Index) -> bool {
        true
    }
}

impl Table {
    pub fn new(parent: usize) -> Table {
        Table { parent, ..Table::default() }
    }

    #[expect(clippy::len_without_is_empty, reason = "nothing asks that")]
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// How many have keys.
    pub fn keywords(&self) -> usize {
        self.keywords.ends.len()
    }

    /// The key that stands for a keyword.
    #[inline]
    pub fn key_of(&mut self, keyword: &[u8]) -> u32 {
        // Nested objects spell out the same few again and again.
        if keyword.len() >= size_of::<u64>() || self.cells.is_empty() {
            return self.look_up(keyword);
        }
        let short = keyword.iter().fold(1, |short: u64, &byte| short << u8::BITS | u64::from(byte));
        let place = (short.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - RECENT_KEYWORD_BITS)) as usize;
        if grown(&mut self.index.recent, place).0 != short {
            self.index.recent[place] = (short, self.look_up(keyword));
        }
        self.index.recent[place].1
    }

    fn look_up(&mut self, keyword: &[u8]) -> u32 {
        let (Index { keywords: keys, hasher, .. }, keywords) = (&mut self.index, &mut self.keywords);
        let hash = hasher.hash_one(keyword) as u32;
        // The table goes by the lowest bits and the highest.
        let widened = |hash: u32| u64::from(hash) << u32::BITS | u64::from(hash);
        let is_it = |&(key, own): &(u32, u32)| own == hash && keywords.get(key.into()) == Some(keyword);
        let entry = keys.entry(widened(hash), is_it, |&(_, hash)| widened(hash)).or_insert_with(|| {
            keywords.bytes.extend_from_slice(keyword);
            keywords.ends.push(keywords.bytes.len());
            (keywords.ends.len() as u32 - 1, hash)
        });
        entry.get().0
    }

    /// Adds to the count of a cell, and gives its place.
    #[inline(always)]
    pub fn add(&mut self, parent: u32, key: i64, count: u64) -> u32 {
        let next = self.cells.len() as u32;
        let few_keys = if parent == 0 { FEW_KEYWORDS.max(self.keywords() as i64) } else { FEW_KEYWORDS };
        let place = if key == 0 && parent < MANY_PARENTS || parent < FEW_PARENTS && (0..few_keys).contains(&key) {
            let slot = match parent < FEW_PARENTS {
                true => grown(grown(&mut self.index.few, parent as usize), key as usize),
                false => grown(&mut self.index.firsts, parent as usize),
            };
            *slot = if *slot == 0 { next + 1 } else { *slot };
            *slot - 1
        } else {
            *self.index.others.entry((parent, key)).or_insert(next)
        };
        match self.cells.get_mut(place as usize) {
            Some(cell) => cell.count = cell.count.saturating_add(count),
            None => self.cells.push(Cell { parent, key, count }),
        }
        place
    }

    /// The statistics in one of the parent's cells.
    #[inline]
    pub fn summary(&mut self, parent: u32) -> &mut Summary {
        let place = self.add(parent, 0, 0);
        grown(&mut self.summaries, place as usize)
    }

    fn bytes(&self) -> usize {
        let of_cells = CELL_BYTES * self.cells.len() + SUMMARY_BYTES * self.summaries.len();
        of_cells + self.keywords.bytes.len() + KEYWORD_BYTES * self.keywords()
    }

    fn value(&self, key: i64) -> Value {
        self.keywords
            .get(key)
            .map_or(Value::Number(key), |keyword| Value::Keyword(String::from_utf8_lossy(keyword).into()))
    }
}

/// The item at a place, which is added with those before it if need be.
#[inline]
pub fn grown<T: Default>(items: &mut Vec<T>, place: usize) -> &mut T {
    if place >= items.len() {
        items.resize_with(place + 1, T::default);
    }
    &mut items[place]
}

impl Tally {
    /// One to which such as this can be [added](Tally::merge).
    pub fn emptied(&self) -> Tally {
        Tally { tables: self.tables.iter().map(|table| Table::new(table.parent)).collect() }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.tables.iter().map(Table::bytes).sum()
    }

    /// Adds another of the same tree to one that was begun empty.
    pub fn merge(&mut self, other: Tally) {
        if self.tables.len() != other.tables.len() {
            return self.tables.clear();
        }
        // For each of the other's tables, our place for each of its cells.
        let mut places: Vec<Vec<u32>> = Vec::new();
        for (ours, theirs) in self.tables.iter_mut().zip(other.tables) {
            let keys =
                Vec::from_iter((0..).map_while(|key| theirs.keywords.get(key)).map(|keyword| ours.key_of(keyword)));
            let parents = places.get(theirs.parent).map_or(&[0][..], |places| places);
            let mut summaries = theirs.summaries.into_iter();
            let add = |cell: &Cell| {
                let parent = parents.get(cell.parent as usize).copied().unwrap_or(0);
                summaries.next().into_iter().for_each(|summary| ours.summary(parent).merge(summary));
                ours.add(parent, keys.get(cell.key as usize).map_or(cell.key, |&key| key.into()), cell.count)
            };
            places.push(theirs.cells.iter().map(add).collect());
        }
    }

    /// The answer to the branch that follows so many nodes of one key each.
    pub fn result(&self, first: usize, branch: &Branch) -> Aggregated {
        if self.tables.len() != first + nodes_in(branch) {
            return Aggregated::Tree(None);
        }
        let by_parent = |table: &Table| {
            let mut places = Vec::from_iter(0..table.len() as u32);
            places.sort_by_key(|&place| table.cells[place as usize].parent);
            places
        };
        Results { tables: &self.tables, by_parent: self.tables.iter().map(by_parent).collect() }
            .of_branch(first, 0, branch)
    }
}

fn nodes_in(branch: &Branch) -> usize {
    1 + branch.inner.iter().map(|it| if let Aggregation::Tree(inner) = it { nodes_in(inner) } else { 1 }).sum::<usize>()
}

struct Results<'a> {
    tables: &'a [Table],
    /// For each table, the places of its cells.
    by_parent: Vec<Vec<u32>>,
}

impl Results<'_> {
    /// The places of a node's cells in one of its parent's.
    fn cells(&self, node: usize, parent: u32) -> &[u32] {
        let (cells, places) = (&self.tables[node].cells, &self.by_parent[node]);
        let start = places.partition_point(|&place| cells[place as usize].parent < parent);
        let len = places[start..].partition_point(|&place| cells[place as usize].parent == parent);
        &places[start..start + len]
    }

    fn of_branch(&self, node: usize, parent: u32, branch: &Branch) -> Aggregated {
        let table = &self.tables[node];
        let subtree = |&place: &u32| {
            let mut next = node + 1;
            let of_inner = |inner: &Aggregation| match inner {
                Aggregation::Tree(branch) => {
                    next += nodes_in(branch);
                    self.of_branch(next - nodes_in(branch), place, branch)
                }
                _ => {
                    next += 1;
                    self.of_leaf(next - 1, place, inner)
                }
            };
            let Cell { key, count, .. } = table.cells[place as usize];
            Subtree { key: table.value(key), count, inner: branch.inner.iter().map(of_inner).collect() }
        };
        let mut subtrees = Vec::from_iter(self.cells(node, parent).iter().map(subtree));
        subtrees.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        Aggregated::Tree(Some(subtrees))
    }

    fn of_leaf(&self, node: usize, parent: u32, aggregation: &Aggregation) -> Aggregated {
        let (table, places) = (&self.tables[node], self.cells(node, parent));
        if let Aggregation::Numbers(_, Arithmetic::Stats) = aggregation {
            return Aggregated::Stats(places.first().and_then(|&place| table.summaries.get(place as usize)?.stats()));
        }
        let cells = places.iter().map(|&place| table.cells[place as usize]);
        let mut counts = Vec::from_iter(cells.map(|cell| (cell.key, cell.count)));
        // Only those that could be shown are worth spelling and sorting.
        let mut others = 0;
        if let Aggregation::Terms(TermsAggregation { size, order: BucketOrder::CountDescending, .. }) = *aggregation
            && size < counts.len()
        {
            let least = counts.select_nth_unstable_by_key(size, |&(_, count)| Reverse(count)).1.1;
            others = counts.iter().map(|it| it.1).filter(|&count| count < least).fold(0, u64::saturating_add);
            counts.retain(|&(_, count)| count >= least);
        }
        counts.sort_unstable();
        let spell = |key: i64, out: &mut Vec<u8>| out.extend(table.keywords.get(key).unwrap_or_default());
        let mut result = match table.keywords.ends.is_empty() {
            true => Buckets::of_numbers(counts).result(aggregation),
            false => Buckets::of_keywords(counts, spell).result(aggregation),
        };
        if let Aggregated::Terms(terms) = &mut result {
            terms.others = terms.others.saturating_add(others);
        }
        result
    }
}
