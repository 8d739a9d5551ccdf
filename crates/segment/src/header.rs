//! Writes the header of a [run](super::sorted_run) of several segments.
//!
//! It is a file of [rows](super::rows) with no records and no ranks. Its layouts are wide enough for the values of all the segments, and
//! come from theirs and from a sample, so writing it reads next to no rows.

use super::file::{Array, Format, Output};
use super::outliers::{MAX_SHARE, Outliers};
use super::packing::Packing;
use super::ranks::Ranks;
use super::rows::{Covering, Field, Footer, Layout, Overflow};
use super::rows_writer::{SAMPLED_VALUES, choose_for_lists, greatest_common_divisor};
use super::sorted_run::Header;
use super::{Breaks, Cells, Segment, Source, SourceColumn, Style, covered};
use crate::RowId;
use crate::column::{Bounds, ColumnKey};
use crate::deletes::RowSet;
use epochal_model::ColumnId;
use epochal_platform::Dir;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// A column with more keywords has no codes, and its dictionary could be as large as the rows.
const MAX_KEYWORDS: usize = u16::MAX as usize;
/// The dictionaries of a header may take this many bytes together, or one part in so many of its segments' bytes. They are copies.
const MIN_ROOM_FOR_KEYWORDS: usize = 4 << 20;
const SHARE_OF_KEYWORDS: usize = 100;

/// Writes and syncs that of some neighbouring segments, each with its dead rows. Their seqs are not [vast](super::rows::Rows::is_vast).
pub fn build_header(
    dir: &Dir,
    id: u64,
    segments: &[(&Segment, &RowSet)],
    style: Style,
    breaks: &Breaks,
) -> io::Result<Header> {
    let mut out = Output::create(dir, &Header::file_name(id), Format::V5, breaks)?;
    let start = segments[0].0.rows.seqs().start;
    let segments = Vec::from_iter(segments.iter().copied().filter(|(segment, _)| segment.rows.len() > 0));
    let seqs = segments.iter().map(|(segment, _)| segment.rows.seqs()).reduce(|all, next| all.start..next.end);
    let rows: u32 = segments.iter().map(|(segment, dead)| segment.rows.len() - dead.len()).sum();
    let sampled = Vec::from_iter(segments.iter().map(|&(segment, dead)| {
        Vec::from_iter(
            (0..segment.rows.len()).step_by(rows as usize / SAMPLED_VALUES + 1).filter(|&it| !dead.contains(it)),
        )
    }));
    let sample = |key: ColumnKey| {
        let mut values = Vec::new();
        for (&(segment, _), rows) in segments.iter().zip(&sampled) {
            segment.rows.column(key).inspect(|cells| cells.each(rows, |_, value| values.push(value)));
        }
        values
    };

    // Where a simulation has shrunk the limit, the columns of facets still have dictionaries.
    let max_keywords = (rows as usize / 3).clamp(dir.limit(MAX_KEYWORDS), MAX_KEYWORDS);
    let keys = segments.iter().flat_map(|(segment, _)| segment.rows.columns().map(|cells| cells.layout.key));
    let cells_of = |key| Vec::from_iter(segments.iter().filter_map(|(segment, _)| segment.rows.column(key)));
    let cells = BTreeMap::from_iter(BTreeSet::from_iter(keys).into_iter().map(|key| (key, cells_of(key))));
    let is_searched = |key| segments.iter().any(|(segment, _)| segment.is_searched(key));
    let bytes: u64 = segments.iter().map(|(segment, _)| segment.bytes()).sum();
    let room = MIN_ROOM_FOR_KEYWORDS.max(bytes as usize / SHARE_OF_KEYWORDS);
    let mut dictionaries = choose_dictionaries(&cells, is_searched, max_keywords, room);
    let (mut columns, mut record_bits) = (Vec::new(), 0);
    for (&key, sources) in &cells {
        let mut layout = join(sources, sources.len() < segments.len());
        if let ColumnKey::Keywords(_) = key {
            if let Some(keywords) = dictionaries.remove(&key) {
                layout.keywords = write_keywords(&mut out, keywords)?;
            }
            let max = layout.keywords.len.checked_sub(2).map_or(u32::MAX.into(), |last| last as i64);
            (layout.bounds, layout.divisor) = (Bounds { min: 0, max, ..layout.bounds }, 1);
        }
        let Bounds { min, max, missing } = layout.bounds;
        let is_rare = || sample(key).len() as f64 <= MAX_SHARE * sampled.iter().map(Vec::len).sum::<usize>() as f64;
        let bits = match (max.abs_diff(min) / layout.divisor).checked_add(missing.into()) {
            // Covering lists then leave the few values to the rows.
            Some(_)
                if key == ColumnKey::Numbers(ColumnId::SEQ_NO) && missing && layout.list().is_none() && is_rare() =>
            {
                layout.overflow = Overflow::Outliers(Outliers::default());
                1
            }
            Some(highest) if layout.list().is_none() => u64::BITS - highest.leading_zeros(),
            _ => {
                (layout.overflow, layout.divisor) = (Overflow::List(Array::default()), 1);
                RowId::BITS
            }
        };
        layout.field = Field::append(&mut record_bits, bits);
        columns.push(layout);
    }
    let keys = Vec::from_iter(columns.iter().map(|layout| layout.key));
    choose_for_lists(&mut columns, |place| sample(keys[place]), is_searched, Format::V5);

    let covering = Covering {
        columns: covered::choose(columns.iter().filter(|_| style == Style::Full)),
        min_bounded_postings: style.min_bounded_postings(dir),
        vocabulary: 0..0,
        packing: (style == Style::Lean).then(|| Packing::choose(columns.iter(), 0, false)),
    };
    let footer = Footer {
        seqs: seqs.unwrap_or(start..start),
        rows,
        ranks: Ranks::Dense(Array::default()),
        records_start: 0,
        record_bytes: 0,
        columns,
        blob_field: Field::default(),
        blobs_start: 0,
        codebook: None,
    };
    out.finish(&footer, &covering)?;
    Header::open(dir, id)
}

/// A layout, as yet without a field, that can hold the values of all of these.
fn join(sources: &[Cells<'_>], is_missing_elsewhere: bool) -> Layout {
    let layouts = || sources.iter().map(|cells| cells.layout);
    let none = Bounds { missing: is_missing_elsewhere, ..Bounds::EMPTY };
    let bounds = layouts().map(|layout| layout.bounds).fold(none, Bounds::union);
    let steps = layouts().filter(|it| it.bounds.min < it.bounds.max).map(|it| it.divisor);
    let divisor = steps.chain(layouts().map(|it| it.bounds.min.abs_diff(bounds.min))).fold(0, greatest_common_divisor);
    let has_lists = layouts().any(|layout| layout.list().is_some());
    Layout {
        key: sources[0].layout.key,
        bounds,
        field: Field::default(),
        divisor: divisor.max(1),
        overflow: if has_lists { Overflow::List(Array::default()) } else { Overflow::Nothing },
        keywords: Array::default(),
        bounded: false,
        encoding: None,
    }
}

/// The keywords of the columns that have at most so many, for as long as there is room. Those that searches have read come first, and then the smallest.
fn choose_dictionaries(
    columns: &BTreeMap<ColumnKey, Vec<Cells<'_>>>,
    is_searched: impl Fn(ColumnKey) -> bool,
    most: usize,
    mut room: usize,
) -> BTreeMap<ColumnKey, BTreeSet<Vec<u8>>> {
    let mut in_turn = Vec::from_iter(columns.iter().filter(|(key, _)| matches!(key, ColumnKey::Keywords(_))));
    in_turn.sort_by_cached_key(|&(&key, sources)| (!is_searched(key), sources.iter().map(Cells::keyword_bytes).max()));
    let choose = |(&key, sources): (&ColumnKey, &Vec<Cells<'_>>)| {
        let (mut all, mut bytes) = (BTreeSet::new(), 0);
        for source in sources {
            (source.distinct() <= most && source.keyword_bytes() <= room).then_some(())?;
            for keyword in source.keywords() {
                let length = keyword.len();
                bytes += if all.insert(keyword) { length } else { 0 };
            }
            (all.len() <= most && bytes <= room).then_some(())?;
        }
        room -= bytes;
        Some((key, all))
    };
    in_turn.into_iter().filter_map(choose).collect()
}

fn write_keywords(out: &mut Output<'_>, all: BTreeSet<Vec<u8>>) -> io::Result<Array> {
    let mut positions = vec![out.position() as u64];
    for keyword in all {
        out.buffer.extend(keyword);
        positions.push(out.position() as u64);
        out.drain()?;
    }
    out.array(out.position() as u64, positions)
}
