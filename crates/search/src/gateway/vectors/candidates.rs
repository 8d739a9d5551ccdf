//! Finds the vectors that a filter leaves in the [`Rings`] of a query.
//!
//! As a rule each ring is one search, which its cells drive, and whose count tells whether there is another ring. But a filter may
//! leave nothing in most cells. A *census* then counts its matches by their cells, which every row has as a column. That tells
//! all the rings at once, and only the cells that have a match are read. Both ways give the same candidates.
//! A [narrow](Rings::narrow) filter on terms always has a census, which its [last ring](Rings::last) goes by.
//!
//! The rings count a document once in a cell. The further [lanes](Cell::lane) of all their cells are read at the end.

use super::super::{Groups, Searcher, holds_throughout};
use super::all_of;
use crate::order::compare_hits;
use epochal_compat::ClusterVersion;
use epochal_model::{
    Account, Aggregated, Aggregation, BucketOrder, Cell, Error, Found, Hit, Nearness, Query, Search, SortBy, SortKey,
    SortMode, Target, TermsAggregation, Total, Value, number,
};
use epochal_vectors::{Codebook, Estimator, Point, Rings};
use foldhash::HashMap;
use futures::future::try_join;
use std::sync::Arc;

/// The census of a filter without lists scans every document. For those of so many cells, that costs what it does to read one cell.
const CELLS_COUNTED_FOR_ONE_READ: usize = 16;
/// A candidate is held as a hit and with its score, and a cell in the steps that are under way.
const MEMORY_FOR_A_CANDIDATE: usize = 256;
const MEMORY_FOR_A_CELL: usize = 512;
/// One search reads no more, since each of its steps holds all of their lists.
const MAX_CELLS_AT_ONCE: usize = 2048;
/// Not all of a few documents are compared if they are in more cells than this, each counted by itself. They have at least as many vectors.
const MAX_EXHAUSTIVE_NESTED: u64 = 4096;
const UNCODED_AT_ONCE: usize = 4096;

/// What to look for.
#[derive(Clone, Copy)]
pub(super) struct Wanted<'a> {
    pub target: &'a Target,
    pub point: &'a Point,
    pub filter: &'a Query,
    /// See [`Rings::new`].
    pub breadth: f64,
    /// The rings go on until they have so many matches.
    pub min_matches: usize,
    /// If the filter leaves no more documents, all are candidates, unless they have very many nested vectors.
    pub max_exhaustive: usize,
    /// So many are compared in any case.
    pub min_compared: usize,
    /// How many candidates to begin with.
    pub page: usize,
}

/// The first of the candidates.
pub(super) struct Candidates<'a> {
    wanted: Wanted<'a>,
    /// The best bound is first, unless they are few. A document comes once for each of its vectors.
    pub hits: Vec<Hit>,
    /// Whether these are all that the filter leaves, and no more than [`Wanted::max_exhaustive`].
    pub are_few: bool,
    /// Whether the first cell has documents with nested vectors from before there were lanes. They are not among the candidates.
    pub has_uncoded: bool,
    has_lanes: bool,
    /// The first cell, and the query's [homes](Rings::with_homes).
    homes: Vec<Cell>,
    /// The cells that may have any, and how many there are in those.
    cells: Vec<(Cell, f32)>,
    matches: u64,
    account: Account,
}

/// A cell in which a vector that equals the query could be.
pub(super) struct Home {
    lanes: Vec<(Cell, f32)>,
    /// The bound that such a vector would have there.
    pub own_bound: f64,
}

fn sort_value(hit: &Hit, from_last: usize) -> i64 {
    if let Some(Some(Value::Number(number))) = hit.sort.iter().nth_back(from_last) { *number } else { 0 }
}

/// That of a candidate, unless they are few.
pub(super) fn bound_of(hit: &Hit) -> f64 {
    number::to_f64(sort_value(hit, 2))
}

pub(super) fn seq_no_of(hit: &Hit) -> i64 {
    sort_value(hit, 1)
}

/// Its [number](Cell::number).
pub(super) fn cell_of(hit: &Hit) -> u32 {
    sort_value(hit, 0) as u32
}

fn count_of(found: &Found) -> u64 {
    let (Total::Exactly(count) | Total::MoreThan(count)) = found.total;
    count + u64::from(matches!(found.total, Total::MoreThan(_)))
}

/// Whether it may have a list that holds all of its matches. Numbers have none.
fn has_lists(filter: &Query) -> bool {
    !holds_throughout(filter, &|part| match part {
        Query::All | Query::Numbers(..) | Query::NumberRange(..) | Query::Within(..) | Query::Exists(_) => true,
        _ => matches!(part, Query::Bool(_) | Query::Constant(_) | Query::Boost(..) | Query::Script(_)),
    })
}

impl<'a> Candidates<'a> {
    pub async fn find(
        searcher: &Searcher<'_, impl Groups>,
        codebook: &Codebook,
        wanted: Wanted<'a>,
    ) -> Result<Candidates<'a>, Error> {
        let account = searcher.groups.account().part();
        account.charge(MEMORY_FOR_A_CANDIDATE * wanted.page.max(wanted.max_exhaustive))?;
        let has_rules_of_11 = searcher.groups.version_of_filings() >= ClusterVersion::V11;
        let has_lanes = has_rules_of_11 && searcher.index.schema.is_nested(wanted.target.field);
        let (hits, homes, cells) = Default::default();
        let mut this = Candidates {
            wanted,
            hits,
            are_few: false,
            has_uncoded: false,
            has_lanes,
            homes,
            cells,
            matches: 0,
            account,
        };
        let few = wanted.max_exhaustive as u64;
        let (has_lists, mut is_narrow) = (has_lists(wanted.filter), false);
        // Only this tells how many documents some nested vectors are of.
        let mut is_counted = has_lists || searcher.index.schema.is_nested(wanted.target.field);
        if is_counted {
            let narrow = if has_lists && !codebook.open().is_empty() { few.max(Rings::narrow(codebook)) } else { few };
            let count = count_of(&searcher.search(&Search { count_up_to: narrow, ..this.of_filter(0) }).await?);
            if count <= few && !(has_lanes && this.have_many_vectors(searcher, codebook, count).await?) {
                return this.list_all(searcher).await;
            }
            is_narrow = has_lists && count <= narrow;
        }

        let rings = Rings::new(codebook, wanted.target.space, wanted.point, wanted.breadth, wanted.min_matches as u64);
        let mut rings = if has_rules_of_11 { rings.with_homes() } else { rings };
        this.homes.extend(rings.homes().chain(has_rules_of_11.then_some(Cell::FIRST)));
        let (mut ring, mut wants_census) = (rings.next(0), is_narrow);
        while !ring.is_empty() && !wants_census {
            this.matches += this.read(searcher, &ring).await?;
            this.cells.extend(ring);
            let has_read_all = codebook.open().is_empty() && codebook.retired().is_empty();
            if !std::mem::replace(&mut is_counted, true) && this.matches <= few {
                let count = Search { count_up_to: few, ..this.of_filter(0) };
                if has_read_all && this.hits.len() as u64 == this.matches {
                    return Ok(Candidates { are_few: true, ..this });
                } else if count_of(&searcher.search(&count).await?) <= few {
                    return this.list_all(searcher).await;
                }
            }
            let is_sparse = this.matches < this.cells.len() as u64 && *wanted.filter != Query::All;
            let may_skip_cells = is_sparse || rings.is_far(this.matches);
            ring = rings.next(this.matches);
            wants_census =
                may_skip_cells && (has_lists || CELLS_COUNTED_FOR_ONE_READ * ring.len() > codebook.cells().count());
        }
        if !ring.is_empty() {
            let (mut left, mut unread) = (this.census(searcher).await?, Vec::new());
            let all = left.values().sum();
            while !ring.is_empty() {
                for (cell, matches) in ring.iter().filter_map(|cell| Some((cell, left.remove(&cell.0.number())?))) {
                    unread.push(*cell);
                    this.matches += matches;
                }
                ring = rings.next(this.matches);
            }
            if is_narrow {
                let last = rings.last(all, unread.len(), |cell| left.contains_key(&cell.number()));
                this.matches += last.iter().map(|(cell, _)| left[&cell.number()]).sum::<u64>();
                unread.extend(last);
            }
            this.read(searcher, &unread).await?;
            this.cells.extend(unread);
        }
        if has_lanes {
            this.read_further_lanes(searcher).await?;
        }
        Ok(this)
    }

    /// Whether the so many documents that the filter leaves have too many nested vectors to compare them all.
    async fn have_many_vectors(
        &self,
        searcher: &Searcher<'_, impl Groups>,
        codebook: &Codebook,
        documents: u64,
    ) -> Result<bool, Error> {
        let may_have = documents > self.wanted.min_compared as u64
            && documents * codebook.cells().count() as u64 > MAX_EXHAUSTIVE_NESTED;
        Ok(may_have && self.census(searcher).await?.values().sum::<u64>() > MAX_EXHAUSTIVE_NESTED)
    }

    async fn read_further_lanes(&mut self, searcher: &Searcher<'_, impl Groups>) -> Result<(), Error> {
        let (field, cells) = (self.wanted.target.field, Vec::from_iter(self.cells.iter().map(|it| self.coded(it.0))));
        let (lanes, first) =
            try_join(searcher.count_lanes(field, &cells), searcher.lengths_of(field, &[Cell::FIRST])).await?;
        self.has_uncoded = first[0] > 0;
        let mut further = Vec::new();
        for ((cell, lanes), &(_, cosine)) in cells.into_iter().zip(lanes).zip(&self.cells) {
            self.account.charge(2 * size_of::<(Cell, f32)>() * lanes as usize)?;
            further.extend((1..lanes).map(|lane| (cell.lane(lane), cosine)));
        }
        self.matches += self.read(searcher, &further).await?;
        self.cells.extend(further);
        Ok(())
    }

    /// The cell that has the codes of one that the rings name.
    fn coded(&self, cell: Cell) -> Cell {
        if self.has_lanes && cell == Cell::FIRST { Cell::FIRST_OF_OBJECTS } else { cell }
    }

    /// The next page of the documents that are [uncoded](Self::has_uncoded), and pass the filter.
    pub async fn uncoded_after(
        &self,
        searcher: &Searcher<'_, impl Groups>,
        last: Option<&Hit>,
    ) -> Result<Vec<Hit>, Error> {
        let first = Query::Terms(self.wanted.target.field, [Cell::FIRST.name()].into());
        let page = self.search(all_of(vec![first, self.wanted.filter.clone()]), UNCODED_AT_ONCE);
        Ok(searcher.search(&Search { after: last.map(|hit| hit.sort.to_vec()), ..page }).await?.hits)
    }

    /// Gets more of them, until there are so many or all.
    pub async fn extend_to(&mut self, searcher: &Searcher<'_, impl Groups>, len: usize) -> Result<(), Error> {
        if self.hits.len() < len.min(self.matches as usize) {
            self.account.charge(MEMORY_FOR_A_CANDIDATE * len)?;
            self.wanted.page = len;
            self.hits.clear();
            self.read(searcher, &self.cells.clone()).await?;
        }
        Ok(())
    }

    /// Those of its homes that have been read.
    pub fn homes(&self, codebook: &Codebook) -> Vec<Home> {
        let Wanted { target, point, .. } = self.wanted;
        let home = |&home: &Cell| {
            let lanes = Vec::from_iter(self.cells.iter().copied().filter(|(cell, _)| cell.number() == home.number()));
            let (code, mut own) = (point.code(codebook.centroid_of(home)), Vec::new());
            Estimator::new(target.space, point).append_bounds(lanes.first()?.1, &code, &mut own);
            Some(Home { lanes, own_bound: own[0] })
        };
        self.homes.iter().filter_map(home).collect()
    }

    /// The next page of the candidates in one of those, the best first.
    pub async fn at_home(
        &self,
        searcher: &Searcher<'_, impl Groups>,
        home: &Home,
        (last, page): (Option<&Hit>, usize),
    ) -> Result<Vec<Hit>, Error> {
        let account = self.account.part();
        account.charge(MEMORY_FOR_A_CANDIDATE * page)?;
        Ok(self.best_of(searcher, Vec::new(), &home.lanes, (last, page)).await?.0)
    }

    /// Takes in the best candidates of some cells, and gives the number of all that they have.
    async fn read(&mut self, searcher: &Searcher<'_, impl Groups>, cells: &[(Cell, f32)]) -> Result<u64, Error> {
        let earlier = std::mem::take(&mut self.hits);
        let (hits, matches) = self.best_of(searcher, earlier, cells, (None, self.wanted.page)).await?;
        self.hits = hits;
        Ok(matches)
    }

    /// A page of the best among some hits and the candidates of some cells, and the number of all that those cells have.
    async fn best_of(
        &self,
        searcher: &Searcher<'_, impl Groups>,
        mut hits: Vec<Hit>,
        cells: &[(Cell, f32)],
        (last, page): (Option<&Hit>, usize),
    ) -> Result<(Vec<Hit>, u64), Error> {
        let Wanted { target, point, filter, .. } = self.wanted;
        let mut matches = 0;
        for cells in cells.chunks(MAX_CELLS_AT_ONCE) {
            let account = self.account.part();
            account.charge(MEMORY_FOR_A_CELL * cells.len())?;
            let mut cells = Vec::from_iter(cells.iter().map(|&(cell, cosine)| (self.coded(cell), cosine)));
            let names = Query::Terms(target.field, cells.iter().map(|(cell, _)| cell.name()).collect());
            cells.sort_unstable_by_key(|&(cell, _)| cell);
            // There, a document has the code of only one of its nested vectors.
            if cells[0].0 == Cell::FIRST && searcher.index.schema.is_nested(target.field) {
                cells[0].1 = f32::INFINITY;
            }
            let nearness = Nearness { field: target.field, estimator: Estimator::new(target.space, point), cells };
            let mut search = self.search(all_of(vec![names, filter.clone()]), page);
            search.sort.insert(0, SortKey::new(SortBy::Nearness(Arc::new(nearness)), true));
            (search.count_up_to, search.after) = (u64::MAX, last.map(|hit| hit.sort.to_vec()));
            let found = searcher.search(&search).await?;
            matches += count_of(&found);
            hits.extend(found.hits);
            hits.sort_by(|a, b| compare_hits(&search.sort, a, b));
            hits.truncate(page);
        }
        Ok((hits, matches))
    }

    async fn list_all(self, searcher: &Searcher<'_, impl Groups>) -> Result<Candidates<'a>, Error> {
        let hits = searcher.search(&self.of_filter(self.wanted.max_exhaustive)).await?.hits;
        Ok(Candidates { matches: hits.len() as u64, hits, are_few: true, ..self })
    }

    /// The filter's matches in each cell that has any, by its number.
    async fn census(&self, searcher: &Searcher<'_, impl Groups>) -> Result<HashMap<u32, u64>, Error> {
        let (field, size) = (self.wanted.target.field, Cell::NUMBERS as usize);
        let by_cell =
            Aggregation::Terms(TermsAggregation { field, size, min_count: 1, order: BucketOrder::ValueAscending });
        let found = searcher.search(&Search { aggregations: vec![by_cell], ..self.of_filter(0) }).await?;
        let Some(Aggregated::Terms(terms)) = found.aggregations.first() else { unreachable!("it has asked for those") };
        self.account.charge(size_of_val(&terms.buckets[..]))?;
        let number = |value: &Value| if let Value::Number(number) = *value { number as u32 } else { 0 };
        Ok(terms.buckets.iter().map(|bucket| (number(&bucket.value), bucket.count)).collect())
    }

    /// A search for all that the filter leaves.
    fn of_filter(&self, size: usize) -> Search {
        self.search(all_of(vec![Query::Exists(self.wanted.target.field), self.wanted.filter.clone()]), size)
    }

    fn search(&self, query: Query, size: usize) -> Search {
        let keys = [SortBy::SeqNo, SortBy::Field(self.wanted.target.field, SortMode::Min)];
        let sort = keys.map(|by| SortKey::new(by, true)).into();
        Search { query, sort, after: None, from: 0, size, count_up_to: 0, aggregations: Vec::new() }
    }
}
