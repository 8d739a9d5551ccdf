//! What the partition's own part of a write costs, and the rows that it makes in the groups. Reading and merging a
//! source are charged where they are done. The unit is that of [`epochal_model::cost`].

use epochal_model::{ColumnId, Index, IndexId, Schema, SourceFilter};
use epochal_source::{Analysis, Covered};

/// Finding the id, storing a row, and keeping the result.
pub(crate) const ITEM: usize = 500;
/// A source is copied several times on its way into the store, and is held until the horizon has passed it.
pub(crate) const SOURCE_BYTE: usize = 8;
/// The same for one that is sent back to the client.
const SHOWN_BYTE: usize = 8;
/// Each scan that a mapping's `_source` filter makes of it.
const SCANNED_BYTE: usize = 4;
/// To prepare the patterns of such a scan is like scanning so many bytes.
const BYTES_OF_PREPARING_A_SCAN: usize = 1024;
/// Comparing one name of a mapping with the keys that a `Discovery` reads between two requests for leave.
pub(crate) const KEYS_AT_A_GLANCE: usize = 1024;
/// A short text's words are only copied, to each group that has one of them.
pub(crate) const COMPANION_BYTE: usize = 1;
/// A word's position goes to one group.
pub(crate) const POSITION: usize = COVERED_VALUE;
const COVERED_VALUE: usize = 24;
const COVERED_BYTE: usize = 4;
/// A keyword that is new to a group's column in this chunk enters two hash tables: the feed's and the memtable's.
pub(crate) const DISTINCT_KEYWORD: usize = 300;
/// So many for each chunk are not charged for. In a small one nearly all are new, and their tables fit in the cache.
pub(crate) const FREE_DISTINCT_KEYWORDS: usize = 64 << 10;
/// Distinct keywords are known only once their row is made. So a row with more keywords than this pays beforehand too.
const USUAL_KEYWORDS: usize = 1000;
/// A group's changes have a place in every column for every row, with or without a value.
const COLUMN_PLACE: usize = 10;
/// A column may be new to a group's memtable, where it takes about so many bytes, with the counts of its field.
pub(crate) const COLUMN: usize = 1500;
/// So many of an epoch's columns are not charged for, which does for the widest index.
pub(crate) const FREE_COLUMNS: usize = 10_000;

/// The price of sending a source back to its client.
pub(crate) fn of_showing(source: &[u8], schema: &Schema) -> usize {
    let filter = &schema.options.0.source;
    let is_filtered = matches!(filter, SourceFilter::Paths { .. });
    let scans = if is_filtered { filter.scans() } else { 0 };
    SHOWN_BYTE * source.len() + SCANNED_BYTE * scans * (source.len() + BYTES_OF_PREPARING_A_SCAN)
}

/// Prices the rows of one [chunk](crate::chunks).
pub(crate) struct GroupRows {
    /// How many it is searched in, and how many are being filled.
    groups: [usize; 2],
    rows: usize,
    /// By [`ColumnId`], whether some row has a value there.
    is_used: Vec<bool>,
    columns: usize,
}

/// How many columns the rows of one of an index's chunks have so far, and how many groups may get each.
#[derive(Clone, Copy)]
pub(crate) struct Columns {
    pub index: IndexId,
    pub count: usize,
    pub groups: usize,
}

/// The price of one version's rows.
pub(crate) struct Quote {
    /// The part that depends on the version alone.
    pub values: usize,
    /// The part that depends on the epoch's other rows.
    pub places: usize,
    /// How many groups get one.
    pub rows: usize,
    new_columns: usize,
}

impl Quote {
    pub fn values_of_a_row(&self) -> usize {
        self.values / self.rows
    }
}

impl GroupRows {
    pub fn new(index: &Index) -> GroupRows {
        let groups = [index.groups.count, index.regrouping.map_or(0, |it| it.to.count)].map(usize::from);
        GroupRows { groups, rows: 0, is_used: Vec::new(), columns: 0 }
    }

    pub fn columns(&self, index: IndexId) -> Columns {
        Columns { index, count: self.columns, groups: self.rows.min(self.groups.iter().sum()) }
    }

    /// A version has a row, with all of its covered values, in each group that has its id or one of its terms.
    pub fn quote(&self, analysis: &Analysis) -> Quote {
        let rows = self.groups.iter().map(|&groups| groups.min(1 + analysis.term_count())).sum::<usize>();
        let mut row_cost = COVERED_BYTE * analysis.nested_record().len();
        let mut new_columns = 0;
        let mut last = None;
        let mut keywords: usize = 0;
        for (column, value) in analysis.covered() {
            keywords += usize::from(matches!(value, Covered::Keyword(_)));
            row_cost += match value {
                Covered::Number(_) => COVERED_VALUE,
                Covered::Keyword(keyword) => COVERED_VALUE + COVERED_BYTE * keyword.len(),
            };
            if self.is_used.get(usize::from(column.0)) != Some(&true) && last.replace(column) != Some(column) {
                new_columns += 1;
            }
        }
        row_cost += DISTINCT_KEYWORD * keywords.saturating_sub(USUAL_KEYWORDS);
        let places = rows * self.columns + (self.rows + rows) * new_columns;
        Quote { values: rows * row_cost, places: COLUMN_PLACE * places, rows, new_columns }
    }

    /// Takes note of a version that has been paid for.
    pub fn add(&mut self, analysis: &Analysis, quote: &Quote) {
        self.rows += quote.rows;
        if quote.new_columns == 0 {
            return;
        }
        self.use_columns(analysis.covered().map(|(column, _)| column));
    }

    /// Has every later row pay for a place in these.
    pub fn use_columns(&mut self, columns: impl Iterator<Item = ColumnId>) {
        for ColumnId(column) in columns {
            self.is_used.resize(self.is_used.len().max(usize::from(column) + 1), false);
            self.columns += usize::from(!std::mem::replace(&mut self.is_used[usize::from(column)], true));
        }
    }
}
