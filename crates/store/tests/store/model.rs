//! The store's slow twin: a random history, and a comparison of every read with what the history says.

use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ColumnId, Epoch, EpochHead, IndexId, LogTime, Seq};
use epochal_store::{
    BLOCK, Bounds, ChangeWriter, Frequency, Interval, Key, Liveness, Mask, Masks, Numbers, Part, Postings, SUPERBLOCK,
    Sieve, Snapshot,
};
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};

const NUMBER_COLUMNS: u16 = 6;
const KEYWORD_COLUMNS: u16 = 2;

#[derive(Clone, Default)]
struct Row {
    born: Epoch,
    died: Option<Epoch>,
    terms: BTreeMap<Vec<u8>, u32>,
    numbers: Vec<Vec<i64>>,
    keywords: Vec<BTreeSet<Vec<u8>>>,
    blob: Vec<u8>,
}

#[derive(Default)]
struct Table {
    rows: BTreeMap<Seq, Row>,
    next_seq: Seq,
    counts: BTreeMap<Vec<u8>, Vec<(Epoch, i64)>>,
}

pub struct History {
    rng: Rng,
    /// The most rows in one set of changes, and the widest usual gap between seqs.
    scale: (usize, u64),
    has_wide_rows: bool,
    has_blobs: bool,
    has_facet: bool,
    /// The first of the newest cluster version.
    upgrade: Epoch,
    tables: BTreeMap<IndexId, Table>,
    pub indexes: Vec<IndexId>,
    pub pins: BTreeSet<Epoch>,
    pub epochs: Vec<(EpochHead, Vec<(IndexId, Bytes)>)>,
}

impl History {
    pub fn new(seed: u64) -> History {
        let mut rng = Rng::with_seed(seed);
        let scale = ([3, 30, 200][rng.usize(..3)], [1, 4, 300][rng.usize(..3)]);
        History {
            rng,
            scale,
            has_wide_rows: false,
            has_blobs: true,
            has_facet: false,
            upgrade: Epoch([0, 15, 60][seed as usize % 3]),
            tables: Default::default(),
            indexes: vec![IndexId(0), IndexId(1)],
            pins: Default::default(),
            epochs: Default::default(),
        }
    }

    /// One in which most changes have a wide row or two, anywhere among their others.
    pub fn with_wide_rows(seed: u64) -> History {
        History { has_wide_rows: true, ..History::new(seed) }
    }

    /// One whose rows are like a group's: without blobs, and with no number of nearly 64 bits.
    pub fn without_blobs(seed: u64) -> History {
        History { has_blobs: false, ..History::new(seed) }
    }

    /// One in which a keyword column has few enough values for a run's header even where limits have shrunk.
    pub fn with_a_facet(self) -> History {
        History { has_facet: true, ..self }
    }

    pub fn last(&self) -> EpochHead {
        self.epochs.last().map(|(head, _)| head.clone()).unwrap_or_default()
    }

    /// Makes up the next epoch.
    pub fn extend(&mut self) -> &(EpochHead, Vec<(IndexId, Bytes)>) {
        let last = self.last();
        let epoch = last.epoch.next();
        let time = LogTime(last.time.0 + self.rng.u64(..20));
        let horizon = last.horizon.max(Epoch(epoch.0.saturating_sub(self.rng.u64(..12))));
        let mut head = EpochHead { epoch, time, horizon, pinned: self.rng.u8(..10) == 0, ..Default::default() };
        head.cluster_version = Since(if epoch < self.upgrade { ClusterVersion::V7 } else { ClusterVersion::NEWEST });
        head.unpinned = self.pins.iter().copied().filter(|_| self.rng.u8(..15) == 0).collect();
        self.pins.retain(|pin| !head.unpinned.contains(pin));
        self.pins.extend(head.pinned.then_some(epoch));
        if self.rng.u8(..40) == 0 {
            head.dropped.push(self.indexes[1]);
            self.indexes[1].0 += 1;
        }
        let changes = (0..self.rng.usize(..4)).flat_map(|_| {
            let index = self.indexes[usize::from(self.rng.u8(..4) == 0)];
            self.changes(index, epoch).into_iter().map(move |changes| (index, changes))
        });
        let changes = changes.collect();
        self.epochs.push((head, changes));
        &self.epochs[self.epochs.len() - 1]
    }

    fn changes(&mut self, index: IndexId, epoch: Epoch) -> Vec<Bytes> {
        let rng = &mut self.rng;
        let table = self.tables.entry(index).or_default();
        let mut writer = ChangeWriter::default();
        if epoch >= self.upgrade {
            writer.name_dead_terms();
        }
        let mut wide_rows = Vec::new();
        let mut counts = Vec::new();
        // Some parts lack columns and blobs altogether.
        let bare = rng.u8(..8) == 0;
        for _ in 0..rng.usize(..self.scale.0) {
            let leap = rng.usize(..100 * self.scale.0) == 0;
            let seq = table.next_seq + if leap { 1 << rng.u32(23..34) } else { rng.u64(..self.scale.1) };
            table.next_seq = seq + 1;
            let mut row = Row { born: epoch, ..random_row(rng, seq, bare) };
            if !self.has_blobs {
                row.blob.clear();
                row.numbers.iter_mut().flatten().for_each(|value| *value = (*value).clamp(-1 << 50, 1 << 50));
            }
            if self.has_facet && !bare {
                row.keywords[0] = [vec![rng.u8(..8) >> rng.u8(..4) ^ (epoch.0 / 16 % 8) as u8]].into();
            }
            writer.row(seq);
            for (term, &frequency) in &row.terms {
                writer.term(term, frequency);
                counts.push((term.clone(), 1));
            }
            row.numbers[0].iter().for_each(|&value| writer.number(ColumnId(0), value));
            let mut wide = (self.has_wide_rows && rng.usize(..self.scale.0) < 2).then(ChangeWriter::default);
            wide.iter_mut().for_each(|wide| wide.row(seq));
            let writer = wide.as_mut().unwrap_or(&mut writer);
            for (column, values) in (0..).map(ColumnId).zip(&row.numbers).skip(1) {
                values.iter().for_each(|&value| writer.number(column, value));
            }
            for (column, values) in (NUMBER_COLUMNS..).map(ColumnId).zip(&row.keywords) {
                values.iter().for_each(|value| _ = writer.keyword(column, value));
            }
            if !row.blob.is_empty() {
                writer.blob(&row.blob);
            }
            wide_rows.extend(wide.map(ChangeWriter::finish_as_wide_row));
            table.rows.insert(seq, row);
        }
        let seqs: Vec<Seq> = table.rows.keys().copied().collect();
        for _ in 0..rng.usize(..self.scale.0).min(seqs.len()) {
            // Young rows die most. Some kills name the dead, and some name nobody.
            let age = rng.usize(..seqs.len()) >> rng.u8(..4);
            let seq = seqs[seqs.len() - 1 - age].saturating_sub(u64::from(rng.u8(..8) == 0));
            table.rows.get(&seq).iter().flat_map(|row| row.terms.keys()).for_each(|it| writer.dead_term(it[..].into()));
            writer.kill(seq);
            if let Some(row) = table.rows.get_mut(&seq).filter(|row| row.died.is_none()) {
                row.died = Some(epoch);
                row.terms.keys().for_each(|term| writer.count(term, -1));
                counts.extend(row.terms.keys().map(|term| (term.clone(), -1)));
            }
        }
        if rng.bool() {
            let term = random_term(rng);
            let delta = rng.i64(..) >> rng.u8(16..64);
            writer.count(&term, delta);
            counts.push((term, delta));
        }
        counts.into_iter().for_each(|(term, delta)| table.counts.entry(term).or_default().push((epoch, delta)));
        [writer.finish()].into_iter().chain(wide_rows).collect()
    }

    /// Panics unless the snapshot shows just what the index had at its epoch.
    pub fn check(&self, index: IndexId, snapshot: &Snapshot) {
        let empty = Table::default();
        let epoch = snapshot.epoch();
        let table = self.tables.get(&index).unwrap_or(&empty);
        let is_alive = |row: &Row| row.born <= epoch && row.died.is_none_or(|died| died > epoch);
        let alive: BTreeMap<Seq, &Row> =
            table.rows.iter().filter(|(_, row)| is_alive(row)).map(|(&seq, row)| (seq, row)).collect();
        let mut lists: BTreeMap<&[u8], Vec<(Seq, u32)>> = BTreeMap::new();
        for (&seq, row) in &alive {
            row.terms.iter().for_each(|(term, &frequency)| lists.entry(term).or_default().push((seq, frequency)));
        }

        for (seq, row) in &table.rows {
            let found = snapshot.row(*seq);
            assert_eq!(found.is_some(), alive.contains_key(seq), "row {seq} at epoch {epoch}");
            let Some(found) = found else { continue };
            let mut blob = vec![7];
            found.blob(&mut blob);
            assert_eq!((found.seq(), &blob[1..]), (*seq, &row.blob[..]));
            assert_eq!(found.number(ColumnId(3)).as_ref(), row.numbers[3].first());
        }
        let middle = table.rows.keys().nth(table.rows.len() / 2).copied().unwrap_or(0);
        for first in [0, middle, middle + 1] {
            assert!(snapshot.rows_from(first).map(|row| row.seq()).eq(alive.range(first..).map(|(&seq, _)| seq)));
        }
        let seqs: Vec<Seq> =
            BTreeSet::from_iter(table.rows.keys().flat_map(|&seq| [seq, seq + 1])).into_iter().collect();
        assert!(snapshot.row_parts().map(|part| part.seqs()).is_sorted_by(|a, b| a.end <= b.start));
        snapshot.parts().chain(snapshot.row_parts()).for_each(|part| check_rows(part, &seqs, &alive));
        snapshot.parts().for_each(|part| check_terms(snapshot, part, &alive));
        check_global_ordinals(snapshot);

        for (term, deltas) in &table.counts {
            let count: i64 = deltas.iter().filter(|(at, _)| *at <= epoch).map(|(_, delta)| delta).sum();
            let found = snapshot.find_all([&term[..], b"absent", &term[..]].into_iter());
            let alone = [&term[..], b"absent", &term[..]].map(|term| snapshot.find(term).map(|row| row.seq()));
            assert!(found.iter().map(|row| row.map(|row| row.seq())).eq(alone));
            assert_eq!(snapshot.count(term), count, "the count of {term:?} at epoch {epoch}");
            let expected = lists.remove(&term[..]).unwrap_or_default();
            assert_eq!(snapshot.find(term).map(|row| row.seq()), expected.last().map(|&(seq, _)| seq));
            let parts = Vec::from_iter(snapshot.postings(term).map(|(part, _)| part));
            assert!(parts.iter().map(Part::seqs).is_sorted_by(|a, b| a.end <= b.start));
            let mut others = snapshot.parts().filter(|other| parts.iter().all(|part| part.id() != other.id()));
            assert!(others.all(|other| other.postings(Key::new(term)).is_none()));
            let lists = snapshot.postings(term).filter_map(|(part, postings)| Some((part, postings?)));
            let mut found = Vec::new();
            for (part, postings) in lists {
                assert_eq!(part.postings(Key::new(term)).map(|postings| postings.len()), Some(postings.len()));
                found.extend(check_postings(postings, &seqs));
                check_sieve(snapshot, part, (term, postings), table, &alive);
            }
            assert!(
                found.iter().all(|(seq, _)| table.rows[seq].born <= epoch && table.rows[seq].terms.contains_key(term))
            );
            found.retain(|(seq, _)| alive.contains_key(seq));
            assert_eq!(found, expected, "the postings of {term:?} at epoch {epoch}");
        }
    }
}

fn random_term(rng: &mut Rng) -> Vec<u8> {
    let number = rng.u32(..600) >> rng.u8(..10);
    match number % 7 {
        5 => format!("a prefix too long to be kept inline {number}").into_bytes(),
        6 => vec![0; number as usize / 7],
        _ => number.to_string().into_bytes(),
    }
}

fn random_row(rng: &mut Rng, seq: Seq, bare: bool) -> Row {
    let mut row = Row { numbers: vec![vec![]; NUMBER_COLUMNS.into()], ..Row::default() };
    for _ in 0..rng.usize(..8) {
        let frequency = if rng.u8(..60) == 0 { (rng.u32(..) >> rng.u8(..32)).max(2) } else { 1 };
        row.terms.insert(random_term(rng), frequency);
    }
    row.keywords = vec![BTreeSet::new(); KEYWORD_COLUMNS.into()];
    if !bare {
        let optional = Vec::from_iter(rng.bool().then(|| rng.i64(-300..0)));
        let several = BTreeSet::from_iter((0..rng.u8(..4)).map(|_| rng.i64(..) >> 20)).into_iter().collect();
        let extreme = Vec::from_iter([None, Some(i64::MIN), Some(i64::MAX)][rng.usize(..3)]);
        let with_outliers = rng.i64(0..256) << if rng.u8(..64) == 0 { 20 } else { 0 };
        row.numbers = vec![vec![with_outliers], vec![seq as i64], optional, several, extreme, vec![42]];
        row.keywords = [1, rng.u8(..4)].map(|count| (0..count).map(|_| random_term(rng)).collect()).into();
        row.blob = (0..rng.usize(..30)).flat_map(|_| random_term(rng)).collect();
    }
    row
}

fn check_rows(part: Part<'_>, seqs: &[Seq], alive: &BTreeMap<Seq, &Row>) {
    let mut found = vec![Some(9)];
    part.rows(seqs, &mut found);
    let expected = seqs.iter().map(|seq| part.seqs().contains(seq) && alive.contains_key(seq));
    assert!(found.iter().map(Option::is_some).eq(expected));
    let mut living = vec![true];
    part.alive(seqs, &mut living);
    assert!(found.iter().map(Option::is_some).eq(living));
    let rows: Vec<u32> = found.into_iter().flatten().collect();
    let expected: Vec<&Row> = alive.range(part.seqs()).map(|(_, row)| *row).collect();

    for column in 0..NUMBER_COLUMNS {
        let values = gather(part.numbers(ColumnId(column)), &rows);
        assert!(values.iter().eq(expected.iter().map(|row| &row.numbers[usize::from(column)])), "column {column}");
    }
    for column in 0..KEYWORD_COLUMNS {
        let keywords = part.keywords(ColumnId(NUMBER_COLUMNS + column));
        for (ordinals, row) in gather(keywords.map(|keywords| keywords.ordinals()), &rows).iter().zip(&expected) {
            let expected = &row.keywords[usize::from(column)];
            assert_eq!(ordinals.len(), expected.len());
            for (&ordinal, keyword) in ordinals.iter().zip(expected) {
                let keywords = keywords.unwrap();
                let mut text = Vec::new();
                keywords.keyword(ordinal as u32, &mut text);
                let all = keywords.ordinals_of([&keyword[..]].into_iter());
                assert!(text == *keyword && all.contains(&(ordinal as u32)));
                assert!(!keywords.have_one_ordinal_each() || all == Vec::from_iter(keywords.ordinal(keyword)));
                assert!((ordinal as usize) < keywords.distinct() && (ordinals.is_sorted() || !keywords.is_sorted()));
            }
        }
        assert!(keywords.is_none_or(|keywords| keywords.ordinals_of([&b"2 is absent"[..]].into_iter()).is_empty()));
    }

    let numbers = (0..NUMBER_COLUMNS).filter_map(|column| part.numbers(ColumnId(column)));
    let ordinals = part.keywords(ColumnId(NUMBER_COLUMNS)).map(|keywords| keywords.ordinals());
    for (numbers, values) in Numbers::of_several(numbers.chain(ordinals), &rows) {
        assert!(values.iter().map(Option::as_slice).eq(&gather(Some(numbers), &rows)));
    }
}

/// Its cursors must come to every term of its living rows, but for those that other parts answer for.
fn check_terms(snapshot: &Snapshot, part: Part<'_>, alive: &BTreeMap<Seq, &Row>) {
    let expected = BTreeSet::from_iter(alive.range(part.seqs()).flat_map(|(_, row)| row.terms.keys()));
    let mut expected = expected.into_iter().filter(|term| snapshot.postings(term).any(|it| it.0.id() == part.id()));
    let mut all = Vec::new();
    for mut cursor in snapshot.term_cursors(part, b"", b"", None) {
        let mut terms = Vec::new();
        while let Some(term) = cursor.term() {
            terms.push(term.to_vec());
            cursor.advance();
        }
        assert!(terms.is_sorted_by(|a, b| a < b));
        all.extend(terms);
    }
    all.sort();
    assert!(expected.all(|term| all.binary_search(term).is_ok()));
    for stride in [1, 7, 40] {
        let mut cursors = snapshot.term_cursors(part, b"", b"", None);
        for (place, term) in all.iter().enumerate().step_by(stride) {
            for (target, next) in [(term.clone(), Some(term)), ([&term[..], b"\0"].concat(), all.get(place + 1))] {
                cursors.iter_mut().for_each(|cursor| cursor.seek(&target));
                // A memtable may have got more terms since.
                let found = cursors.iter().filter_map(|cursor| cursor.term()).min();
                assert!(found.is_none_or(|found| *found >= *target));
                assert!(next.is_none_or(|next| found.is_some_and(|found| *found <= **next)));
            }
        }
    }
}

/// Each row's values, on which all the ways of reading them must agree.
fn gather(numbers: Option<Numbers<'_>>, rows: &[u32]) -> Vec<Vec<i64>> {
    let mut values = vec![Vec::new(); rows.len()];
    let Some(numbers) = numbers else { return values };
    numbers.each(rows, |place, value| values[place].push(value));
    let mut picked = Vec::new();
    numbers.lowest(rows, &mut picked);
    assert!(picked.iter().map(Option::as_ref).eq(values.iter().map(|values| values.first())));
    numbers.highest(rows, &mut picked);
    assert!(picked.iter().map(Option::as_ref).eq(values.iter().map(|values| values.last())));
    let mut arrays = Vec::new();
    numbers.each_array(rows, |place, array| arrays.push((place, array.split_first().map(|(first, _)| first))));
    assert!(arrays.into_iter().eq(values.iter().map(|values| values.first().copied()).enumerate()));
    let bounds = numbers.bounds();
    let multi_valued = numbers.is_multi_valued();
    assert!(values.iter().all(|values| covers(bounds, values) && (values.len() < 2 || multi_valued)));
    values
}

fn covers(bounds: Bounds, values: &[i64]) -> bool {
    (bounds.missing || !values.is_empty()) && values.iter().all(|value| (bounds.min..=bounds.max).contains(value))
}

/// A keyword's number is its ordinal among those that have one.
fn check_global_ordinals(snapshot: &Snapshot) {
    for column in (NUMBER_COLUMNS..NUMBER_COLUMNS + KEYWORD_COLUMNS).map(ColumnId) {
        let Some(global_ordinals) = snapshot.global_ordinals(column) else { continue };
        for (part, keywords) in snapshot.parts().filter_map(|part| Some((part, part.keywords(column)?))) {
            let ordinal_map = global_ordinals.map_from(part);
            assert_eq!(ordinal_map.is_some(), keywords.have_one_ordinal_each());
            let Some(ordinal_map) = ordinal_map else { continue };
            for ordinal in 0..keywords.distinct() as u32 {
                let mut keyword = Vec::new();
                keywords.keyword(ordinal, &mut keyword);
                assert_eq!(ordinal_map.get(ordinal), global_ordinals.keywords.ordinal(&keyword));
            }
        }
    }
}

/// Compares what a sieve tells of a list's postings with their rows.
fn check_sieve<'a>(
    snapshot: &'a Snapshot,
    part: Part<'a>,
    (term, postings): (&'a [u8], Postings<'a>),
    table: &Table,
    alive: &BTreeMap<Seq, &Row>,
) {
    let sieve = Sieve::new(part, postings, None);
    let mut liveness = Liveness::new(snapshot, term);
    let mut seqs = Vec::new();
    let mut frequencies = Vec::new();
    postings.decode_all(0..postings.blocks(), &mut seqs);
    (0..postings.blocks()).for_each(|block| postings.frequencies(block, Mask::MAX, &mut frequencies));
    let all = Masks::at(0..seqs.len());
    let masks = |has: &dyn Fn(usize) -> bool| all.filter((0..seqs.len()).map(has));
    let [first, middle, last] = [0, seqs.len() / 2, seqs.len() - 1].map(|place| seqs[place]);
    for range in [0..first, first..middle, middle..last, middle + 1..last + 1, 0..Seq::MAX] {
        assert_eq!(Masks::at(postings.places_in(&range)), masks(&|place| range.contains(&seqs[place])));
    }
    let has_row = |seq: Seq| !part.may_lack_rows() || alive.contains_key(&seq);
    let highest = sieve.max_frequencies(&all);
    assert!(frequencies.iter().enumerate().all(|(place, &frequency)| frequency <= highest[place / BLOCK]));

    for period in [1, 5, 200] {
        let is_wanted = |place: usize| seqs[place].is_multiple_of(period);
        let wanted = masks(&is_wanted);
        let wanted_if = |has: &dyn Fn(usize) -> bool| masks(has) & &wanted;
        let mut chosen = (Vec::new(), Vec::new());
        sieve.append_seqs(&wanted, &mut chosen.0);
        sieve.append_frequencies(&wanted, &mut chosen.1);
        let places = (0..seqs.len()).filter(|&place| is_wanted(place));
        assert_eq!(chosen, places.map(|place| (seqs[place], frequencies[place])).unzip());
        assert_eq!(sieve.alive(&wanted), wanted_if(&|place| alive.contains_key(&seqs[place])));
        assert_eq!(liveness.alive(&sieve, &wanted, true), sieve.alive(&wanted));
        assert_eq!(sieve.repeating(wanted.clone()), wanted_if(&|place| frequencies[place] > 1));
        let some = Vec::from_iter(table.rows.keys().copied().filter(|seq| seq.is_multiple_of(3)));
        assert_eq!(sieve.among(&some, &wanted), wanted_if(&|place| seqs[place].is_multiple_of(3)));
        for times in [1, 2, 3, 5, 300] {
            assert_eq!(
                sieve.has(None, times, wanted.clone()).certain(),
                wanted_if(&|place| frequencies[place] >= times)
            );
        }
        let mut times = Vec::new();
        sieve.append_times(None, 1, &wanted, &mut times);
        assert!(times.into_iter().eq(chosen.1.iter().copied().map(Frequency::exactly)));
        let (mut backwards, mut their_seqs) = (Vec::new(), Vec::new());
        wanted.append_places(&mut backwards);
        backwards.reverse();
        postings.append_seqs(&backwards, &mut their_seqs);
        assert!(their_seqs.iter().eq(chosen.0.iter().rev()));

        if let Some(keywords) = part.keywords(ColumnId(NUMBER_COLUMNS)) {
            let mut ordinals = Vec::new();
            sieve.append_values(keywords.ordinals(), &wanted, &mut ordinals);
            for (seq, ordinal) in chosen.0.iter().zip(ordinals).filter(|(seq, _)| has_row(**seq)) {
                let mut keyword = Vec::new();
                ordinal.inspect(|&ordinal| keywords.keyword(ordinal as u32, &mut keyword));
                assert_eq!(ordinal.map(|_| &keyword), table.rows[seq].keywords[0].first());
            }
        }
        for column in 0..NUMBER_COLUMNS {
            let Some(numbers) = part.numbers(ColumnId(column)) else { continue };
            let values = |place: usize| &table.rows[&seqs[place]].numbers[usize::from(column)];
            let cover = |bounds: Bounds, number: usize, len: usize| {
                assert!((number * len..seqs.len()).take(len).all(|place| covers(bounds, values(place))));
            };
            postings.each_bounds(numbers, &wanted, |block, _, bounds| cover(bounds, block, BLOCK));
            postings.each_superblock_bounds(numbers, 0..postings.blocks().div_ceil(SUPERBLOCK), |number, bounds| {
                cover(bounds, number, SUPERBLOCK * BLOCK);
            });
            if !numbers.is_multi_valued() {
                let (mut by_mask, mut by_place) = (Vec::new(), Vec::new());
                sieve.append_values(numbers, &wanted, &mut by_mask);
                part.append_values(&postings, numbers, &backwards, &mut by_place);
                let places = Vec::from_iter((0..seqs.len()).filter(|&place| is_wanted(place)));
                let is_right = |(&place, value): (&usize, &Option<i64>)| {
                    value.as_ref() == values(place).first() || !has_row(seqs[place])
                };
                assert!(by_mask.len() == places.len() && places.iter().zip(&by_mask).all(is_right), "column {column}");
                assert!(by_place.iter().eq(by_mask.iter().rev()), "column {column}");
            }
            let some = values(seqs.len() / 2).first().copied().unwrap_or(-100);
            for (range, or_missing) in [(some..=some, false), (i64::MIN..=some, true), (some..=i64::MAX, false)] {
                let passes = |place: usize| match &values(place)[..] {
                    [] => or_missing,
                    values => values.iter().any(|value| range.contains(value)),
                };
                let expected = wanted_if(&passes);
                let found = sieve.within(numbers, &Interval { values: range.clone(), or_missing }, wanted.clone());
                let with_rows = |wrong: Masks| wrong & &masks(&|place| has_row(seqs[place]));
                let [wrongly_in, wrongly_out] =
                    [found.certain() - &expected, expected - &found.possible].map(with_rows);
                let errors = [wrongly_in, wrongly_out, found.possible - &wanted];
                assert_eq!(errors, [Masks::NONE; 3], "column {column}, {range:?}");
            }
        }
    }
}

/// Decodes a list, and compares its seeks and probes with that.
fn check_postings(postings: Postings<'_>, seqs: &[Seq]) -> Vec<(Seq, u32)> {
    let mut decoded = Vec::new();
    let mut frequencies = Vec::new();
    for block in 0..postings.blocks() {
        postings.decode(block, &mut decoded);
        postings.frequencies(block, Mask::MAX, &mut frequencies);
        let first = decoded[block * BLOCK];
        let last = decoded[decoded.len() - 1];
        assert_eq!(postings.last(block), last);
        assert_eq!([first, last, last + 1].map(|seq| postings.seek(seq)), [block, block, block + 1]);
    }
    assert_eq!((decoded.len(), frequencies.len()), (postings.len(), postings.len()));

    // Every seq, for long lists, and few enough to skip blocks.
    for step in [if decoded.len() > 50 { 1 } else { seqs.len() / 10 + 1 }, seqs.len() / 3 + 1] {
        let asked = seqs.iter().step_by(step).chain(decoded.first()).chain(decoded.last());
        let asked: Vec<Seq> = BTreeSet::from_iter(asked.copied()).into_iter().collect();
        let mut probed = vec![0; asked.len()];
        let mut contained = vec![false; asked.len()];
        postings.probe(&asked, &mut probed);
        postings.contains(&asked, &mut contained);
        assert!(asked.iter().map(|seq| decoded.binary_search(seq).map_or(0, |at| frequencies[at])).eq(probed.clone()));
        assert!(probed.iter().map(|&frequency| frequency > 0).eq(contained));
    }
    decoded.into_iter().zip(frequencies).collect()
}
