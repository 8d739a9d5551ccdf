//! From the tokens of a search's text, of which some cover several positions, to its stretches.

use epochal_model::cost::CostMeter;
use epochal_model::{Reading, Stretch};

/// A word, and how many positions it covers. `None` is the gap of a stop word.
pub(super) type Edge = (Option<String>, usize);

/// Cuts the graph wherever no word spans the cut, and lists the ways through each part. Every position must have an
/// edge. `None` if those ways have more than `most` words, or cost too much.
pub(super) fn stretches(mut edges: Vec<Vec<Edge>>, most: usize, meter: &CostMeter) -> Option<Vec<Stretch>> {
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
        stretch.sort_unstable();
        stretch.dedup();
        stretches.push(stretch);
        start = end;
    }
    Some(stretches)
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
