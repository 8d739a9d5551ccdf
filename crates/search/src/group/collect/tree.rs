//! Counts matches into the cells of a [`Tree`].
//!
//! A batch goes down the tree as *items*: each a document or a nested object, with the cell of the parent that it is in. A
//! node reads its column once for the whole batch, and makes an item for its children of each key of each item.

use super::in_place::{Branch, Facet, Filters, without_zeros};
use super::meter::{Memory, Meter};
use crate::arithmetic::{each_key, key_of};
use crate::condition::{Condition, Truth};
use crate::group::candidates::{Candidates, Values};
use crate::group::{columns, evaluate};
use crate::nested::{matches_prepared, values_of};
use crate::step::Pass;
use crate::tree::{Node, Rule, Table, Tally, Tree, grown};
use epochal_model::{Arithmetic, FieldId, NestedId, Seq, SortMode, Value};
use epochal_source::{NestedObject, Objects};
use epochal_store::{Keywords, Numbers, Part, Sieve, Snapshot, count_values};
use foldhash::HashMap;
use std::ops::Range;

/// A cell takes as much memory as so many candidates.
const CANDIDATES_PER_CELL: usize = 8;
/// For each bucket that has been chosen, there may be so many cells more.
const CELLS_PER_CHOSEN: usize = 16;
/// Arrays multiply a batch's items. So many are passed down at a time.
const ITEMS_AT_ONCE: usize = 4096;
/// The most values, bytes of records or items that one batch may come to. No account is charged for them, nor is there a
/// pause among them.
const MAX_VALUES: usize = 1 << 20;
const MAX_RECORD_BYTES: usize = 4 << 20;
const MAX_ITEMS: usize = 8 << 20;
/// A part's keys are kept in an array if it has no more ordinals than this.
const FEW_ORDINALS: usize = 4096;
/// Each takes a walk through a window, without a pause.
const MAX_FACETS_IN_PLACE: usize = 32;
/// The key of a keyword that has not been chosen.
const UNWANTED: i64 = -1;

/// A document, by its place in the batch. The objects of all are numbered on from there.
type Unit = u32;
/// With its cell in the parent's table.
type Item = (Unit, u32);

pub struct TreeCounter<'a> {
    tree: &'a Tree,
    /// By node.
    children: Vec<Vec<usize>>,
    tally: Tally,
    /// By node and the first seq of a part.
    keys: HashMap<(usize, Seq), KeysOfOrdinals>,
    /// By node that moves up and cell of its parent, the batch and the unit that it came to last.
    last_reached: Vec<Vec<(u32, Unit)>>,
    batches: u32,
    max_cells: usize,
    meter: Meter<'a>,
}

#[derive(Default)]
struct KeysOfOrdinals {
    few: Vec<Option<i64>>,
    others: HashMap<i64, Option<i64>>,
    keyword: Vec<u8>,
}

/// The tree is not worth going on with.
struct TooMuch;

/// What has been read of some matches.
struct Batch<'b, 'a> {
    matches: &'b Candidates<'a>,
    /// In the order of their records.
    objects: Vec<Object<'b>>,
    /// For each document, its objects.
    objects_of: Vec<Range<Unit>>,
    /// By node, once it has been reached.
    values: Vec<Option<ValuesOfDocuments>>,
    /// Likewise, by condition.
    truths: Vec<Option<Values<Truth>>>,
    items: usize,
}

struct Object<'b> {
    object: NestedObject<'b>,
    parent: Unit,
    /// Those inside it follow it, up to here.
    end: Unit,
}

/// The numbers, or the keys of the keywords.
#[derive(Default)]
struct ValuesOfDocuments {
    values: Vec<i64>,
    /// Where each document's begin, and where the last one's end.
    starts: Vec<u32>,
    /// Whether each document has just one. There are then no `starts`.
    are_single: bool,
}

impl<'a> TreeCounter<'a> {
    pub fn new(tree: &'a Tree, pass: &Pass, memory: &'a Memory) -> TreeCounter<'a> {
        let mut children = vec![Vec::new(); tree.nodes.len()];
        let mut max_cells = pass.limits.round_candidates as usize / CANDIDATES_PER_CELL;
        for (place, node) in tree.nodes.iter().enumerate() {
            children[..place].get_mut(node.parent).into_iter().for_each(|children| children.push(place));
            if let Rule::Values(_, Some(chosen)) = &node.rule {
                max_cells += CELLS_PER_CHOSEN * chosen.len();
            }
        }
        TreeCounter {
            tree,
            children,
            tally: Tally { tables: tree.nodes.iter().map(|node| Table::new(node.parent)).collect() },
            keys: HashMap::default(),
            last_reached: vec![Vec::new(); tree.nodes.len()],
            batches: 0,
            max_cells,
            meter: memory.meter(),
        }
    }

    pub fn collect(&mut self, matches: &Candidates<'a>) {
        if !self.tally.tables.is_empty() && self.count(matches).is_err() {
            (self.tally, self.keys, self.last_reached) = Default::default();
        }
        self.meter.set(self.tally.bytes());
    }

    /// The condition that a document must meet to be counted at all. It is to be given no others.
    pub fn filter(&self) -> Option<&'a Condition> {
        self.tree.conditions.get(self.tree.filter()?)
    }

    /// What it would count in a list, if that can be done in place: a few filters, each with some facets below it.
    pub fn branches(
        &self,
        aggregation: usize,
        sieve: &Sieve<'a>,
        filters: &mut Filters<'a>,
    ) -> Option<Vec<Branch<'a>>> {
        let (Node { rule: Rule::Conditions(conditions), .. }, leaves) = self.tree.nodes.split_first()? else {
            return None;
        };
        let facet = |Node { parent, rule }: &Node| match rule {
            _ if *parent != 0 => None,
            Rule::Values(field, None) => Facet::of(sieve, field.column(), None),
            Rule::Numbers(field, kind, arithmetic) => {
                Facet::of(sieve, field.column(), Some((*kind, arithmetic))).filter(|it| matches!(it, Facet::Ranges(..)))
            }
            _ => None,
        };
        let branch = |(place, &condition): (u32, &usize)| {
            let filter = filters.add(self.tree.conditions.get(condition)?, sieve)?;
            let facets = [Some(Facet::Matches)].into_iter().chain(leaves.iter().map(facet)).collect::<Option<_>>()?;
            Some(Branch { aggregation, filter: Some((place, filter)), facets })
        };
        (conditions.len() * self.tree.nodes.len() <= MAX_FACETS_IN_PLACE).then_some(())?;
        (0..).zip(conditions).map(branch).collect()
    }

    /// Takes the counts of one of those.
    pub fn add_counts(&mut self, snapshot: &'a Snapshot, part: Part<'a>, branch: &Branch<'a>, counts: &[u32]) {
        let (Some((place, _)), Some((&matches @ 1.., mut rest))) = (&branch.filter, counts.split_first()) else {
            return;
        };
        let Some(root) = self.tally.tables.first_mut() else { return };
        let cell = root.add(0, key_of((*place).into()), matches.into());
        for (node, facet) in branch.facets.iter().enumerate().skip(1) {
            let counts = rest.split_off(..facet.width()).expect("each facet has its counts");
            let (table, counts) = (&mut self.tally.tables[node], without_zeros(counts));
            let (&Facet::Keywords(keywords), Rule::Values(field, _)) = (facet, &self.tree.nodes[node].rule) else {
                counts.for_each(|(place, count)| _ = table.add(cell, key_of(place.into()), count.into()));
                continue;
            };
            // A keyword that has a global ordinal is spelled once for all parts.
            let global =
                snapshot.global_ordinals(field.column()).and_then(|it| Some((it.keywords, it.map_from(part)?)));
            let (shared, mut own) = (self.keys.entry((node, Seq::MAX)).or_default(), Vec::new());
            for (ordinal, count) in counts.filter_map(|(code, count)| Some((code.checked_sub(1)?, count))) {
                let key = match global.as_ref().and_then(|(all, map)| Some((*all, map.get(ordinal)?))) {
                    Some((all, number)) => shared.get(all, number.into(), |it| table.key_of(it).into()),
                    None => {
                        own.clear();
                        keywords.keyword(ordinal, &mut own);
                        table.key_of(&own).into()
                    }
                };
                table.add(cell, key, count.into());
            }
        }
        if self.tally.tables.iter().map(Table::len).sum::<usize>() > self.max_cells {
            (self.tally, self.keys, self.last_reached) = Default::default();
        }
        self.meter.set(self.tally.bytes());
    }

    pub fn finish(self) -> Tally {
        self.tally
    }

    fn count(&mut self, matches: &Candidates<'a>) -> Result<(), TooMuch> {
        self.batches += 1;
        let (mut records, mut ends) = (Vec::new(), Vec::new());
        if self.tree.nodes.iter().any(|node| matches!(node.rule, Rule::Move(_))) {
            for row in matches.part.loading_blobs(matches.rows()) {
                matches.part.blob(row, &mut records);
                ends.push(records.len());
                (records.len() <= MAX_RECORD_BYTES).then_some(()).ok_or(TooMuch)?;
            }
        }
        let mut batch = Batch {
            matches,
            objects: Vec::new(),
            objects_of: Vec::with_capacity(ends.len()),
            values: self.tree.nodes.iter().map(|_| None).collect(),
            truths: vec![None; self.tree.conditions.len()],
            items: 0,
        };
        if let Some(truths) = self.tree.filter().and_then(|filter| batch.truths.get_mut(filter)) {
            *truths = Some(Values::Same(Truth::Yes));
        }
        for (document, (start, &end)) in (0..).zip([0].into_iter().chain(ends.iter().copied()).zip(&ends)) {
            let first = batch.next_unit();
            batch.add_objects(document, Objects(&records[start..end]));
            batch.objects_of.push(first..batch.next_unit());
        }
        self.descend(0, &mut batch, &Vec::from_iter((0..matches.len() as Unit).map(|document| (document, 0))))
    }

    fn descend(&mut self, node: usize, batch: &mut Batch<'_, 'a>, items: &[Item]) -> Result<(), TooMuch> {
        let rule = &self.tree.nodes[node].rule;
        // A node is only ever given documents, or only objects.
        let of_documents = match (rule, items.first()) {
            (Rule::Values(field, _) | Rule::Numbers(field, ..), Some(&(unit, _))) if batch.object(unit).is_none() => {
                batch.values[node].take().map_or_else(|| self.read(node, *field, batch.matches), Ok)?
            }
            _ => ValuesOfDocuments::default(),
        };
        let has_children = !self.children[node].is_empty();
        if of_documents.are_single
            && let Some(mut below) = count_singles(rule, &mut self.tally.tables[node], &of_documents.values, items)
        {
            batch.values[node] = Some(of_documents);
            return self.pass_down(node, batch, &mut below, 2 * items.len());
        }
        let (mut below, mut of_object) = (Vec::new(), Vec::new());
        let mut work = items.len();
        for &(unit, parent) in items {
            let table = &mut self.tally.tables[node];
            let values = match (rule, batch.object(unit)) {
                (Rule::Values(field, _) | Rule::Numbers(field, ..), Some(object)) => {
                    of_object.clear();
                    append_values(object, *field, rule, table, &mut of_object);
                    &of_object[..]
                }
                _ => of_documents.of(unit),
            };
            if let Rule::Numbers(_, kind, Arithmetic::Stats) = rule {
                values.iter().for_each(|&value| table.summary(parent).add(*kind, value));
                work += values.len();
                continue;
            }
            let mut add = |unit: Unit, key: i64| {
                let cell = table.add(parent, key, 1);
                work += 1;
                if has_children {
                    below.push((unit, cell));
                }
            };
            match rule {
                Rule::Values(..) => values.iter().for_each(|&key| add(unit, key)),
                Rule::Numbers(_, kind, arithmetic) => each_key(*kind, arithmetic, values, |key| add(unit, key)),
                Rule::Conditions(conditions) => {
                    let met = (0..).zip(conditions).filter(|&(_, &it)| batch.meets(self.tree, it, unit));
                    met.for_each(|(place, _): (u32, _)| add(unit, key_of(place.into())));
                }
                Rule::Queries(queries) => {
                    let matches = |query| batch.object(unit).is_some_and(|object| matches_prepared(query, object));
                    let matched = (0..).zip(queries).filter(|(_, query)| matches(query));
                    matched.for_each(|(place, _): (u32, _)| add(unit, key_of(place.into())));
                }
                &Rule::Move(to) => match batch.around(unit, to) {
                    Some(around) => {
                        let reached = (self.batches, around);
                        if around == unit
                            || std::mem::replace(grown(&mut self.last_reached[node], parent as usize), reached)
                                != reached
                        {
                            add(around, key_of(0.0));
                        }
                    }
                    None => batch.inside(unit).filter(|&it| batch.path(it) == to).for_each(|it| add(it, key_of(0.0))),
                },
            }
            if below.len() >= ITEMS_AT_ONCE || work >= ITEMS_AT_ONCE + items.len() {
                self.pass_down(node, batch, &mut below, std::mem::take(&mut work))?;
            }
        }
        batch.values[node] = Some(of_documents).filter(|values| values.are_single || !values.starts.is_empty());
        self.pass_down(node, batch, &mut below, work)
    }

    fn pass_down(
        &mut self,
        node: usize,
        batch: &mut Batch<'_, 'a>,
        items: &mut Vec<Item>,
        work: usize,
    ) -> Result<(), TooMuch> {
        count_values(work);
        batch.items += work;
        if batch.items > MAX_ITEMS || self.tally.tables.iter().map(Table::len).sum::<usize>() > self.max_cells {
            return Err(TooMuch);
        }
        for child in (0..self.children[node].len()).take_while(|_| !items.is_empty()) {
            self.descend(self.children[node][child], batch, items)?;
        }
        items.clear();
        Ok(())
    }

    fn read(&mut self, node: usize, field: FieldId, matches: &Candidates<'a>) -> Result<ValuesOfDocuments, TooMuch> {
        let keywords = matches.part.keywords(field.column());
        let numbers = keywords.map(|it| it.ordinals()).or_else(|| matches.part.numbers(field.column()));
        let mut read = ValuesOfDocuments::read(numbers, matches)?;
        let rule = &self.tree.nodes[node].rule;
        let Rule::Values(_, chosen) = rule else { return Ok(read) };
        match keywords {
            Some(keywords) => {
                let keys = self.keys.entry((node, matches.part.id().into())).or_default();
                let table = &mut self.tally.tables[node];
                for value in &mut read.values {
                    *value = keys.get(keywords, *value, |keyword| key_of_keyword(keyword, chosen, table));
                }
                (table.keywords() <= self.max_cells).then_some(()).ok_or(TooMuch)?;
                if chosen.is_some() {
                    keys.others.clear();
                    read.retain(|_, key| key != UNWANTED);
                }
            }
            None => read.retain(|previous, number| previous != Some(number) && is_chosen(chosen, number)),
        }
        Ok(read)
    }
}

/// Counts documents that have one value each, and gives the items below them. `None` if the rule takes more than the value.
fn count_singles(rule: &Rule, table: &mut Table, values: &[i64], items: &[Item]) -> Option<Vec<Item>> {
    let items = items.iter().map(|&(unit, parent)| (unit, parent, values[unit as usize]));
    match *rule {
        Rule::Values(..) => Some(items.map(|(unit, parent, key)| (unit, table.add(parent, key, 1))).collect()),
        Rule::Numbers(_, kind, Arithmetic::Stats) => {
            items.for_each(|(_, parent, value)| table.summary(parent).add(kind, value));
            Some(Vec::new())
        }
        _ => None,
    }
}

fn is_chosen(chosen: &Option<Vec<Value>>, number: i64) -> bool {
    chosen.as_ref().is_none_or(|chosen| chosen.binary_search(&Value::Number(number)).is_ok())
}

fn key_of_keyword(keyword: &[u8], chosen: &Option<Vec<Value>>, table: &mut Table) -> i64 {
    let compare = |value: &Value| match value {
        Value::Number(_) => std::cmp::Ordering::Less,
        Value::Keyword(other) => other.as_bytes().cmp(keyword),
    };
    match chosen.as_ref().is_none_or(|chosen| chosen.binary_search_by(compare).is_ok()) {
        true => table.key_of(keyword).into(),
        false => UNWANTED,
    }
}

/// An object's numbers, or the keys of its keywords, as a rule wants them.
fn append_values(object: NestedObject, field: FieldId, rule: &Rule, table: &mut Table, out: &mut Vec<i64>) {
    let Some(values) = values_of(object, field) else { return };
    out.extend(values.numbers());
    if let Rule::Values(_, chosen) = rule {
        out.dedup();
        out.retain(|&number| is_chosen(chosen, number));
        out.extend(values.keywords().map(|it| key_of_keyword(it, chosen, table)).filter(|&key| key != UNWANTED));
    }
}

impl KeysOfOrdinals {
    #[inline]
    fn get(&mut self, keywords: Keywords, ordinal: i64, key_of: impl FnOnce(&[u8]) -> i64) -> i64 {
        if self.few.is_empty() && keywords.distinct() <= FEW_ORDINALS {
            self.few.resize(keywords.distinct(), None);
        }
        let known = self.few.get_mut(ordinal as usize).unwrap_or_else(|| self.others.entry(ordinal).or_default());
        *known.get_or_insert_with(|| {
            self.keyword.clear();
            keywords.keyword(ordinal as u32, &mut self.keyword);
            key_of(&self.keyword)
        })
    }
}

impl ValuesOfDocuments {
    fn read<'a>(numbers: Option<Numbers<'a>>, matches: &Candidates<'a>) -> Result<ValuesOfDocuments, TooMuch> {
        let single = numbers.filter(|it| !it.is_multi_valued()).map(|it| columns::pick(it, SortMode::Min, matches));
        if let Some(values) = single.as_ref().filter(|values| !values.contains(&None)) {
            let values = values.iter().map(|value| value.unwrap_or(0)).collect();
            return Ok(ValuesOfDocuments { values, starts: Vec::new(), are_single: true });
        }
        let (mut values, mut starts) = (Vec::with_capacity(matches.len()), vec![0; matches.len() + 1]);
        let mut add = |place: usize, value: i64| {
            if values.len() <= MAX_VALUES {
                values.push(value);
                starts[place + 1] += 1;
            }
        };
        match (single, numbers) {
            (Some(single), _) => (0..).zip(single).for_each(|(at, it)| it.into_iter().for_each(|it| add(at, it))),
            (None, Some(numbers)) => numbers.each(matches.rows(), add),
            (None, None) => {}
        }
        (1..starts.len()).for_each(|place| starts[place] += starts[place - 1]);
        (values.len() <= MAX_VALUES).then_some(ValuesOfDocuments { values, starts, are_single: false }).ok_or(TooMuch)
    }

    #[inline]
    fn of(&self, unit: Unit) -> &[i64] {
        match self.starts.get(unit as usize..unit as usize + 2) {
            _ if self.are_single => self.values.get(unit as usize..unit as usize + 1).unwrap_or_default(),
            Some(&[start, end]) => &self.values[start as usize..end as usize],
            _ => &[],
        }
    }

    /// `is_kept` is also told the document's previous value.
    fn retain(&mut self, is_kept: impl Fn(Option<i64>, i64) -> bool) {
        if self.are_single && self.values.iter().all(|&value| is_kept(None, value)) {
            return;
        } else if std::mem::take(&mut self.are_single) {
            self.starts = (0..=self.values.len() as u32).collect();
        }
        let (mut kept, mut start) = (0, 0);
        for end in self.starts.iter_mut().skip(1) {
            let mut previous = None;
            for place in std::mem::replace(&mut start, *end as usize)..*end as usize {
                let value = self.values[place];
                self.values[kept] = value;
                kept += usize::from(is_kept(previous.replace(value), value));
            }
            *end = kept as u32;
        }
    }
}

impl<'b> Batch<'b, '_> {
    fn next_unit(&self) -> Unit {
        (self.matches.len() + self.objects.len()) as Unit
    }

    fn add_objects(&mut self, parent: Unit, objects: Objects<'b>) {
        for object in objects.iter() {
            let (unit, place) = (self.next_unit(), self.objects.len());
            self.objects.push(Object { object, parent, end: 0 });
            self.add_objects(unit, object.children);
            self.objects[place].end = self.next_unit();
        }
    }

    #[inline]
    fn entry(&self, unit: Unit) -> Option<&Object<'b>> {
        self.objects.get((unit as usize).checked_sub(self.matches.len())?)
    }

    #[inline]
    fn object(&self, unit: Unit) -> Option<NestedObject<'b>> {
        self.entry(unit).map(|entry| entry.object)
    }

    fn path(&self, unit: Unit) -> Option<NestedId> {
        self.object(unit).map(|object| object.path)
    }

    /// The unit itself or the one around it that has a path, if any does.
    fn around(&self, unit: Unit, path: Option<NestedId>) -> Option<Unit> {
        std::iter::successors(Some(unit), |&unit| Some(self.entry(unit)?.parent)).find(|&it| self.path(it) == path)
    }

    /// The objects inside a unit, at any depth.
    fn inside(&self, unit: Unit) -> Range<Unit> {
        self.entry(unit).map_or_else(|| self.objects_of[unit as usize].clone(), |entry| unit + 1..entry.end)
    }

    #[inline]
    fn meets(&mut self, tree: &Tree, condition: usize, unit: Unit) -> bool {
        let Some(truths) = self.truths.get_mut(condition).filter(|_| (unit as usize) < self.matches.len()) else {
            return false;
        };
        let truths = truths.get_or_insert_with(|| evaluate::all([&tree.conditions[condition]], self.matches));
        truths.get(unit as usize) == Truth::Yes
    }
}
