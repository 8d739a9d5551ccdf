//! From the tokens of a search's text, of which some cover several positions, to its stretches.

use epochal_model::cost::CostMeter;
use epochal_model::{Reading, Stretch};

/// A word, and how many positions it covers. `None` is the gap of a stop word.
pub(super) type Edge = (Option<String>, usize);

/// What a search's text is read for. It decides what becomes of a *remnant*: a reading from which a filter has
/// dropped a word. A remnant fits more than was asked for, as the parts `70 25` of `70-25-3` also fit `70-25-4`.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Each stretch is looked for by itself.
    Words,
    /// The stretches must follow each other exactly.
    Phrase,
    /// They must be near each other.
    SloppyPhrase,
}

/// Cuts the graph wherever no word spans the cut, and lists the ways through each part. Every position must have an
/// edge. `None` if those ways have more than `most` words, or cost too much.
pub(super) fn stretches(
    mut edges: Vec<Vec<Edge>>,
    most: usize,
    keeps_repeats: bool,
    meter: &CostMeter,
) -> Option<Vec<Stretch>> {
    let mut stretches = Vec::with_capacity(edges.len());
    let mut words = 0;
    let mut start = 0;
    while start < edges.len() {
        let mut end = start + 1;
        let mut at = start;
        while at < end {
            end = edges[at].iter().map(|(_, length)| at + length).fold(end, usize::max).min(edges.len());
            at += 1;
        }
        let mut stretch = match &mut edges[start..end] {
            [only] => only.drain(..).map(|(word, _)| vec![word]).collect(),
            part => readings(part, most.checked_sub(words)?, meter)?,
        };
        words += stretch.iter().map(Vec::len).sum::<usize>();
        sort(&mut stretch, keeps_repeats);
        stretches.push(stretch);
        start = end;
    }
    Some(stretches)
}

/// Puts the readings in order. A gap is never repeated.
pub(super) fn sort(stretch: &mut Stretch, keeps_repeats: bool) {
    stretch.sort_unstable();
    stretch.dedup_by(|a, b| a == b && !(keeps_repeats && has_words(a)));
}

fn readings(edges: &[Vec<Edge>], most: usize, meter: &CostMeter) -> Option<Vec<Reading>> {
    let mut readings = Vec::new();
    let mut words = 0;
    let mut way: Vec<&Option<String>> = Vec::new();
    // The edges that are still to be followed, each with its position and the length of the way to it.
    let mut open = Vec::from_iter(edges[0].iter().map(|edge| (edge, 0, 0)));
    while let Some(((word, length), position, depth)) = open.pop() {
        way.truncate(depth);
        way.push(word);
        match edges.get(position + length) {
            Some(next) => open.extend(next.iter().map(|edge| (edge, position + length, depth + 1))),
            None => {
                words += way.len();
                if words > most {
                    return None;
                }
                meter.charge(way.iter().copied().flatten().map(String::len).sum()).ok()?;
                readings.push(way.iter().copied().cloned().collect());
            }
        }
    }
    Some(readings)
}

/// Where a filter has dropped the first part of a word, lets the whole word lead to the other parts. A phrase needs those,
/// since they say how far off the next word is.
pub(super) fn replace_dropped_first_parts(edges: &mut [Vec<Edge>]) {
    let last = edges.iter().rposition(|edges| edges[0].0.is_some()).unwrap_or(0);
    for (position, edges) in edges.iter_mut().enumerate() {
        if edges.iter().all(|&(_, length)| length > 1 && position + length <= last) {
            edges.push((edges[0].0.clone(), 1));
        }
    }
}

/// Where a filter has dropped the first word of a reading, lets a gap lead to its others.
pub(super) fn restore_dropped_first_words(edges: &mut [Vec<Edge>]) {
    let mut is_reached = vec![false; edges.len()];
    let (mut start, mut end) = (0, 0);
    for position in 0..edges.len() {
        if position >= end {
            start = position;
        } else if !is_reached[position] {
            edges[start].push((None, position - start));
        }
        for (_, length) in &edges[position] {
            end = end.max(position + length);
            is_reached.get_mut(position + length).into_iter().for_each(|it| *it = true);
        }
    }
}

/// Leaves out the remnants of the text's last word, as Lucene does.
///
/// In an exact phrase, Lucene misplaces every gap among the parts of a word, and may so miss the very text. Here such parts
/// count only together with the whole word. They are still needed, since they say how far off the next word is.
pub(super) fn without_remnants(
    mut stretches: Vec<Stretch>,
    purpose: Purpose,
    mut most: usize,
    meter: &CostMeter,
) -> Option<Vec<Stretch>> {
    let last = stretches.iter().rposition(|stretch| stretch.iter().any(has_words));
    let Some(last) = last else { return Some(stretches) };
    prefer(&mut stretches[last], ends_in_a_word);
    for (place, stretch) in stretches.iter_mut().enumerate().filter(|_| purpose == Purpose::Phrase) {
        let wholes = Vec::from_iter(stretch.iter().filter(|reading| matches!(reading[..], [Some(_)])).cloned());
        let remnants = stretch.extract_if(.., |reading| !wholes.is_empty() && reading.contains(&None));
        let remnants = Vec::from_iter(remnants.filter(|_| place < last));
        for (remnant, whole) in remnants.iter().flat_map(|remnant| wholes.iter().map(move |whole| (remnant, whole))) {
            let tied = [whole, &remnant[1..]].concat();
            most = most.checked_sub(tied.len())?;
            meter.charge(tied.iter().flatten().map(String::len).sum()).ok()?;
            stretch.push(tied);
        }
        sort(stretch, remnants.is_empty());
    }
    Some(stretches)
}

/// Keeps only the readings that are good, unless none is.
pub(super) fn prefer<T>(readings: &mut Vec<T>, is_good: impl Fn(&T) -> bool) {
    if readings.iter().any(&is_good) {
        readings.retain(is_good);
    }
}

pub(super) fn has_words(reading: &Reading) -> bool {
    reading.iter().any(Option::is_some)
}

pub(super) fn ends_in_a_word(reading: &Reading) -> bool {
    matches!(reading[..], [.., Some(_)])
}
