//! The sum of several indexes' histograms.
//!
//! No index tells of the empty buckets between its own values and another's. Only an index can give those their keys and their
//! insides, so one is asked for the same histogram of no documents, over the span of all.

use super::{Asked, HISTOGRAMS, Key, Merger, Sum, buckets, compare};
use crate::failure::Result;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

/// The option of a `date_histogram` with the keys of two buckets that it must have. No client can give it.
pub const SPAN: &str = "_span";
/// What a byte of JSON takes as a tree.
const BYTES_FOR_A_BYTE: usize = 32;

/// Whether some of the histograms begin after all earlier ones have ended.
fn lie_apart(parts: &[&Json]) -> bool {
    let mut spans = Vec::from_iter(parts.iter().filter_map(|part| {
        let buckets = buckets(part);
        Some((Key::of(&buckets.first()?["key"]), Key::of(&buckets.last()?["key"])))
    }));
    spans.sort();
    (1..spans.len()).any(|place| spans[..place].iter().all(|(_, end)| *end < spans[place].0))
}

impl Merger<'_> {
    /// Only then can there be gaps.
    pub fn has_histogram(&self) -> bool {
        self.0.iter().any(Asked::has_histogram)
    }

    /// Takes the indexes' last answers. If they leave gaps, tells what to ask of one index to [fill](Self::fill_gaps) those.
    pub fn find_gaps(&mut self, parts: &[&Json]) -> Result<Option<Json>> {
        self.0.iter_mut().try_for_each(|asked| asked.find_gaps(parts))?;
        let mut requests = Vec::new();
        self.0.iter_mut().try_for_each(|asked| asked.ask_for_gaps(&mut Vec::new(), &mut requests))?;
        let named = requests.into_iter().enumerate().map(|(number, request)| (number.to_string(), request));
        Ok((named.len() > 0).then(|| named.collect()))
    }

    /// Takes the answer to that.
    pub fn fill_gaps(&mut self, answer: &Json) {
        self.0.iter_mut().for_each(|asked| asked.fill_gaps(answer));
    }
}

/// What is known of a histogram whose parts lie apart in some bucket around it.
pub struct Gaps {
    /// Its lowest and highest key in any such bucket.
    span: [Json; 2],
    /// Where its empty buckets are in the answer, as a JSON pointer.
    pointer: String,
    empty: BTreeMap<Key, (String, Json)>,
}

/// The buckets of a histogram by their keys, with the names that they have if it is `keyed`.
fn named_buckets(answer: &Json) -> impl Iterator<Item = (Key, (&str, &Json))> {
    let mut names = answer["buckets"].as_object().into_iter().flat_map(|keyed| keyed.keys());
    buckets(answer).into_iter().map(move |it| (Key::of(&it["key"]), (names.next().map_or("", String::as_str), it)))
}

impl Asked<'_> {
    fn has_histogram(&self) -> bool {
        HISTOGRAMS.contains(&self.kind) || self.inner.iter().any(Asked::has_histogram)
    }

    fn find_gaps(&mut self, around: &[&Json]) -> Result<()> {
        if !self.has_histogram() {
            return Ok(());
        }
        let parts = self.answers(around).1;
        let shown = self.shown(&parts)?.0;
        if HISTOGRAMS.contains(&self.kind) && self.min_count()? == 0 && lie_apart(&parts) {
            let ends = [&shown[0], &shown[shown.len() - 1]].map(|parts| parts[0]["key"].clone());
            let mut keys = Vec::from_iter(self.gaps.take().into_iter().flat_map(|gaps| gaps.span).chain(ends));
            keys.sort_by(compare);
            let span = [keys[0].clone(), keys[keys.len() - 1].clone()];
            self.gaps = Some(Gaps { span, pointer: String::new(), empty: BTreeMap::new() });
        }
        shown.iter().try_for_each(|parts| self.inner.iter_mut().try_for_each(|asked| asked.find_gaps(parts)))
    }

    /// The `levels` are the aggregations around it that lead into nested objects or out of them.
    fn ask_for_gaps(&mut self, levels: &mut Vec<(String, Json)>, requests: &mut Vec<Json>) -> Result<()> {
        if let Some(mut gaps) = self.gaps.take() {
            let (mut request, [low, high]) = (self.request(true)?.1, &gaps.span);
            match self.kind {
                "histogram" => request[self.kind]["extended_bounds"] = json!({"min": low, "max": high}),
                _ => request[self.kind][SPAN] = json!([low, high]),
            }
            let mut pointer = format!("/{}#it", self.kind);
            for (kind, options) in levels.iter().rev() {
                request = json!({kind: options, "aggs": {"it": request}});
                pointer = format!("/{kind}#it{pointer}");
            }
            gaps.pointer = format!("/filter#{}{pointer}", requests.len());
            requests.push(json!({"filter": {"match_none": {}}, "aggs": {"it": request}}));
            self.gaps = Some(gaps);
        }
        let depth = levels.len();
        levels.extend(self.kind.ends_with("nested").then(|| (self.kind.into(), self.options.clone())));
        self.inner.iter_mut().try_for_each(|asked| asked.ask_for_gaps(levels, requests))?;
        levels.truncate(depth);
        Ok(())
    }

    fn fill_gaps(&mut self, answer: &Json) {
        if let Some(gaps) = &mut self.gaps {
            let empty = answer.pointer(&gaps.pointer).into_iter().flat_map(named_buckets);
            gaps.empty = empty.map(|(key, (name, bucket))| (key, (name.into(), bucket.clone()))).collect();
        }
        self.inner.iter_mut().for_each(|asked| asked.fill_gaps(answer));
    }

    /// Takes the indexes' histograms, and the sums of the buckets that they have.
    pub(super) fn histogram(&self, parts: &[&Json], sums: Vec<Json>, whole: &Sum) -> Result<Json> {
        let names = BTreeMap::from_iter(parts.iter().flat_map(|part| named_buckets(part)));
        let keyed = sums.into_iter().map(|sum| (Key::of(&sum["key"]), sum));
        let mut all = BTreeMap::from_iter(keyed.map(|(key, sum)| (key.clone(), (names[&key].0, sum))));
        let span = all.keys().next().cloned().zip(all.keys().next_back().cloned());
        if let Some((gaps, (first, last))) = self.gaps.as_ref().zip(span) {
            for (key, (name, empty)) in gaps.empty.range(first..last) {
                if !all.contains_key(key) {
                    // One may be copied into each of many buckets around it, so the indexes' answers have not paid for it.
                    whole.meter.spend(BYTES_FOR_A_BYTE * empty.to_string().len())?;
                    whole.meter.check_time()?;
                    whole.buckets.set(whole.buckets.get() + 1);
                    all.insert(key.clone(), (name, self.bucket(&[empty], whole)?));
                }
            }
        }
        Ok(match parts.iter().any(|part| part["buckets"].is_object()) {
            true => json!({"buckets": Json::from_iter(all.into_values())}),
            false => json!({"buckets": Json::from_iter(all.into_values().map(|(_, sum)| sum))}),
        })
    }
}
