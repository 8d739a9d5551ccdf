//! Counting the values of a column over matches.

use super::Collector;
use super::in_place::{Facet, without_zeros};
use super::meter::{Memory, Meter};
use crate::arithmetic::{Summary, each_key, has_value_in, key_of};
use crate::buckets::Buckets;
use crate::group::candidates::Candidates;
use crate::group::columns::{self, rows_at_once};
use crate::group::scripts;
use crate::nested::{each_selected, map_records, values_of};
use crate::step::{Counted, CountedObjects, PassResults};
use epochal_model::{Arithmetic, Error, FieldKind, ScriptedValues, SortMode, Value};
use epochal_script::Runner;
use epochal_store::{GlobalOrdinals, Keywords, Numbers, Part, RowId, Sieve, Snapshot};
use foldhash::HashMap;

/// Ordinals are counted in an array once there is a match for so many of its places. Until then they are gathered.
const PLACES_PER_MATCH: usize = 16;
/// Numbers are gathered and sorted so many at a time, which bounds their memory and the time between pauses.
const MAX_UNCOUNTED_NUMBERS: usize = 32 << 10;
/// Keywords are charged for as they are spelled, so many bytes at a time.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;

/// One aggregation's counts in one pass.
pub struct Aggregator<'a> {
    counted: &'a Counted,
    /// The matches that have just the required keyword.
    with_required: u64,
    /// A bucket's key for each match that is in it.
    numbers: Vec<i64>,
    /// Ranges are few, and a match may be in all of them, so they are counted at once.
    in_ranges: Vec<u64>,
    buckets: Buckets,
    /// Keywords are counted by ordinal for as long as the part stays the same.
    current: Option<Ordinals<'a>>,
    /// Then they are added up by their numbers in the whole snapshot, if they have any, and spelled only at the end.
    global_ordinals: Option<GlobalOrdinals<'a>>,
    numbered: Vec<u64>,
    /// Those of nested objects have no ordinals. With them goes the memory that they take, here and as buckets.
    by_keyword: HashMap<Vec<u8>, u64>,
    keyword_bytes: usize,
    /// For its script, if it has one and that has run.
    runner: Option<Box<Runner>>,
    meter: Meter<'a>,
}

/// Counts of *codes*: one more than an ordinal, or 0 for no keyword.
struct Ordinals<'a> {
    part: Part<'a>,
    keywords: Keywords<'a>,
    /// By code.
    counts: Vec<u32>,
    /// Each occurrence, while `counts` is empty.
    codes: Vec<u32>,
}

impl<'a> Aggregator<'a> {
    pub fn new(snapshot: &'a Snapshot, counted: &'a Counted, memory: &'a Memory) -> Aggregator<'a> {
        let global_ordinals = snapshot.global_ordinals(counted.column);
        Aggregator {
            counted,
            with_required: 0,
            numbers: Default::default(),
            in_ranges: Vec::new(),
            buckets: Default::default(),
            current: Default::default(),
            global_ordinals,
            numbered: Default::default(),
            by_keyword: HashMap::default(),
            keyword_bytes: 0,
            runner: None,
            meter: memory.meter(),
        }
    }

    /// What it would count in a list, if that can be done in place.
    pub fn facet(&self, sieve: &Sieve<'a>) -> Option<Facet<'a>> {
        let Counted { column, arithmetic, .. } = self.counted;
        match is_foregone(self.counted, sieve.part) {
            true => Some(Facet::Matches),
            false => Facet::of(sieve, *column, arithmetic.as_ref().map(|(kind, it)| (*kind, it))),
        }
    }

    /// Takes the counts of that.
    pub fn add_counts(&mut self, part: Part<'a>, facet: &Facet<'a>, counts: &[u32]) {
        match *facet {
            _ if self.meter.is_refused() => {}
            Facet::Matches => self.add_foregone(counts[0].into()),
            Facet::Keywords(keywords) => {
                self.add_by_code(part, keywords, without_zeros(counts).map(|(code, count)| (code, count.into())))
            }
            Facet::Ranges(..) => {
                self.in_ranges.resize(counts.len(), 0);
                self.in_ranges.iter_mut().zip(counts).for_each(|(sum, &count)| *sum += u64::from(count));
            }
        }
        self.charge();
    }

    /// Counts matches that have just the required keyword.
    pub fn add_foregone(&mut self, matches: u64) {
        self.with_required += matches;
    }

    /// Counts matches that have one number at most.
    fn add_numbers(&mut self, numbers: Numbers<'a>, matches: &Candidates<'a>) {
        let counted = self.counted;
        let numbers = columns::pick(numbers, SortMode::Min, matches).into_iter().flatten();
        match &counted.arithmetic {
            None => self.numbers.extend(numbers),
            Some((kind, arithmetic)) => numbers.for_each(|number| self.calculate(*kind, arithmetic, &[number])),
        }
    }

    fn add_keywords(&mut self, keywords: Keywords<'a>, matches: &Candidates<'a>) {
        let code = |ordinal: i64| ordinal as u32 + 1;
        let mut codes = Vec::with_capacity(matches.len());
        if !keywords.ordinals().is_multi_valued() {
            codes.extend(columns::pick(keywords.ordinals(), SortMode::Min, matches).into_iter().flatten().map(code));
            return self.ordinals(matches.part, keywords).add(&codes);
        }
        for rows in matches.rows().chunks(rows_at_once(keywords)) {
            codes.clear();
            keywords.ordinals().each_distinct(rows, |ordinal| codes.push(code(ordinal)));
            self.ordinals(matches.part, keywords).add(&codes);
        }
    }

    /// An array may be huge, so they are read one at a time.
    fn add_arrays(&mut self, numbers: Numbers, rows: &[RowId]) {
        let mut array = Vec::new();
        for &row in rows {
            array.clear();
            numbers.each(&[row], |_, number| array.push(number));
            array.sort_unstable();
            self.add_array(&array);
            if self.meter.is_refused() {
                return;
            }
        }
    }

    /// Takes the numbers of one row or one nested object, which ascend.
    fn add_array(&mut self, array: &[i64]) {
        let counted = self.counted;
        match &counted.arithmetic {
            None => self.numbers.extend(array.chunk_by(i64::eq).map(|run| run[0])),
            Some((kind, arithmetic)) => self.calculate(*kind, arithmetic, array),
        }
        if self.numbers.len() > MAX_UNCOUNTED_NUMBERS {
            self.count_numbers();
            self.charge();
        }
    }

    fn add_objects(&mut self, part: Part<'a>, rows: &[RowId], CountedObjects { levels, field }: &CountedObjects) {
        let mut array = Vec::new();
        map_records(part, rows, |objects| {
            each_selected(levels, objects, &mut |object| {
                let Some(field) = field else { return self.add_array(&[key_of(0.0)]) };
                let Some(values) = values_of(object, *field).filter(|_| !self.meter.is_refused()) else { return };
                array.clear();
                array.extend(values.numbers());
                self.add_array(&array);
                values.keywords().for_each(|keyword| self.add_keyword(keyword));
            });
        });
    }

    fn add_scripted(&mut self, wanted: &ScriptedValues, matches: &Candidates<'a>) -> Result<(), Error> {
        let mut runner = self.runner.take().map_or_else(|| Runner::new(wanted.script.clone()).map(Box::new), Ok)?;
        let mut array = Vec::new();
        scripts::each_values(&mut runner, wanted, matches, |values| {
            values.sort_unstable();
            values.dedup_by(|a, b| self.counted.arithmetic.is_none() && a == b);
            array.clear();
            for value in values {
                match value {
                    Value::Number(number) => array.push(*number),
                    // The only arithmetic of keywords is to count them.
                    Value::Keyword(_) if self.counted.arithmetic.is_some() => array.push(0),
                    Value::Keyword(keyword) => self.add_keyword(keyword.as_bytes()),
                }
            }
            self.add_array(&array);
            !self.meter.is_refused()
        })?;
        self.runner = Some(runner);
        Ok(())
    }

    fn add_keyword(&mut self, keyword: &[u8]) {
        if let Some(count) = self.by_keyword.get_mut(keyword) {
            *count += 1;
            return;
        }
        self.by_keyword.insert(keyword.to_vec(), 1);
        self.keyword_bytes += 2 * (size_of::<(Vec<u8>, u64)>() + keyword.len());
        self.charge();
    }

    /// Takes the numbers of one row, which ascend.
    fn calculate(&mut self, kind: FieldKind, arithmetic: &Arithmetic, row: &[i64]) {
        match arithmetic {
            Arithmetic::Ranges(ranges) => {
                self.in_ranges.resize(ranges.len(), 0);
                for (count, &range) in self.in_ranges.iter_mut().zip(ranges) {
                    *count += u64::from(has_value_in(kind, row, range));
                }
            }
            Arithmetic::Stats => row
                .iter()
                .for_each(|&it| self.buckets.summary.get_or_insert_with(Box::<Summary>::default).add(kind, it)),
            _ => each_key(kind, arithmetic, row, |key| self.numbers.push(key)),
        }
    }

    fn count_numbers(&mut self) {
        self.buckets.merge(Buckets::of_numbers(run_lengths(&mut self.numbers)));
        self.numbers.clear();
    }

    fn charge(&mut self) {
        let of_part = |part: &Ordinals| size_of::<u32>() * (part.counts.len() + part.codes.len());
        let of_numbers = size_of_val(&self.numbers[..]) + size_of_val(&self.numbered[..]);
        self.meter
            .set(self.buckets.bytes() + self.keyword_bytes + of_numbers + self.current.as_ref().map_or(0, of_part));
    }

    fn ordinals(&mut self, part: Part<'a>, keywords: Keywords<'a>) -> &mut Ordinals<'a> {
        if self.current.as_ref().is_some_and(|current| current.part.id() != part.id()) {
            self.leave_part();
        }
        self.current.get_or_insert(Ordinals { part, keywords, counts: Vec::new(), codes: Vec::new() })
    }

    fn leave_part(&mut self) {
        let Some(Ordinals { part, keywords, counts, mut codes }) = self.current.take() else { return };
        let counts = without_zeros(&counts).map(|(code, count)| (code, count.into()));
        self.add_by_code(part, keywords, counts.chain(run_lengths(&mut codes)));
    }

    fn add_by_code(&mut self, part: Part<'a>, keywords: Keywords<'a>, counts: impl Iterator<Item = (u32, u64)>) {
        let ordinal_map = self.global_ordinals.and_then(|global_ordinals| global_ordinals.map_from(part));
        self.numbered.resize(self.global_ordinals.map_or(0, |global_ordinals| global_ordinals.keywords.distinct()), 0);
        let mut unnumbered = Vec::new();
        counts.filter(|&(code, count)| code > 0 && count > 0).for_each(|(code, count)| {
            match ordinal_map.as_ref().and_then(|ordinal_map| ordinal_map.get(code - 1)) {
                Some(number) => self.numbered[number as usize] += count,
                None => unnumbered.push((code - 1, count)),
            }
        });
        self.buckets.merge(spelled(unnumbered, keywords, &self.meter));
    }
}

impl<'a> Collector<'a> for Aggregator<'a> {
    /// A document that has a value twice counts once.
    fn collect(&mut self, matches: &Candidates<'a>) {
        let part = matches.part;
        if self.meter.is_refused() {
            return;
        }
        if let Some(objects) = &self.counted.objects {
            self.add_objects(part, matches.rows(), objects);
        } else if let Some(values) = &self.counted.script.0 {
            let outcome = self.add_scripted(values, matches);
            self.meter.note(outcome);
        } else if is_foregone(self.counted, part) {
            self.add_foregone(matches.len() as u64);
        } else if let Some(keywords) = part.keywords(self.counted.column) {
            self.add_keywords(keywords, matches);
        } else if let Some(numbers) = part.numbers(self.counted.column) {
            if numbers.is_multi_valued() {
                self.add_arrays(numbers, matches.rows())
            } else {
                self.add_numbers(numbers, matches)
            }
        }
        if self.numbers.len() > MAX_UNCOUNTED_NUMBERS {
            self.count_numbers();
        }
        self.charge();
    }

    fn finish(mut self, results: &mut PassResults) {
        self.leave_part();
        if let Some(global_ordinals) = self.global_ordinals {
            self.buckets.merge(spelled(
                (0..).zip(std::mem::take(&mut self.numbered)).filter(|&(_, count)| count > 0),
                global_ordinals.keywords,
                &self.meter,
            ));
        }
        if let Some(keyword) = self.counted.required.as_ref().filter(|_| self.with_required > 0) {
            let spell = |keyword: &String, key: &mut Vec<u8>| key.extend(keyword.as_bytes());
            self.buckets.merge(Buckets::of_keywords([(keyword, self.with_required)], spell));
        }
        self.buckets.merge(Buckets::of_keywords(self.by_keyword.drain(), |keyword, key| key.extend(keyword)));
        self.count_numbers();
        let in_ranges = (0_u32..).map(|place| key_of(place.into())).zip(std::mem::take(&mut self.in_ranges));
        self.buckets.merge(Buckets::of_numbers(in_ranges.filter(|&(_, count)| count > 0)));
        self.charge();
        results.buckets.push(self.buckets);
    }
}

/// The buckets of some counts by ordinal, as far as there is memory for them.
fn spelled(counts: impl IntoIterator<Item = (u32, u64)>, keywords: Keywords, meter: &Meter) -> Buckets {
    let mut charged = 0;
    Buckets::of_keywords(counts.into_iter().take_while(|_| !meter.is_refused()), |ordinal, keys| {
        keywords.keyword(ordinal, keys);
        if keys.len() - charged > MAX_UNCHARGED_BYTES {
            meter.add(keys.len() - charged);
            charged = keys.len();
        }
    })
}

/// Whether every match in the part has the required keyword and no other.
pub fn is_foregone(counted: &Counted, part: Part) -> bool {
    counted.required.is_some() && part.keywords(counted.column).is_some_and(|it| !it.ordinals().is_multi_valued())
}

/// How often each value occurs, in ascending order.
fn run_lengths<T: Copy + Ord>(values: &mut [T]) -> impl Iterator<Item = (T, u64)> {
    values.sort_unstable();
    values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u64))
}

impl<'a> Ordinals<'a> {
    fn add(&mut self, codes: &[u32]) {
        if self.has_array_for(codes.len()) {
            let counts = &mut self.counts[..];
            codes.iter().for_each(|&code| counts[code as usize] += 1);
        } else {
            self.codes.extend(codes);
        }
    }

    /// Makes the array of counts, if so many more matches are worth it.
    fn has_array_for(&mut self, matches: usize) -> bool {
        if self.counts.is_empty() && self.keywords.distinct() <= PLACES_PER_MATCH * (self.codes.len() + matches) {
            self.counts = vec![0; self.keywords.distinct() + 1];
            std::mem::take(&mut self.codes).into_iter().for_each(|code| self.counts[code as usize] += 1);
        }
        !self.counts.is_empty()
    }
}
