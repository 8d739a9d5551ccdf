//! Answers a search whose matches are all known with their scores, as those of a `knn` or a `hybrid` are. It takes no step.

use crate::order::{compare_hits, is_led_by_score, score_number};
use epochal_model::{Found, Hit, Search, Seq, Slot, SortBy, SortKey, Total, Value};

/// All that is known of a match.
#[derive(Clone, Copy)]
pub struct KnownMatch {
    /// Its version.
    pub seq: Seq,
    /// That of its document.
    pub slot: Slot,
    /// What clients see as its `_seq_no`.
    pub seq_no: i64,
    /// It is not negative.
    pub score: f32,
}

impl KnownMatch {
    /// Whether a search needs to know no more of its matches.
    pub fn suffices_for(search: &Search) -> bool {
        let is_known = |key: &SortKey| matches!(key.by, SortBy::Score | SortBy::Seq | SortBy::SeqNo);
        let Search { sort, after, aggregations, .. } = search;
        is_led_by_score(sort) && sort.iter().all(is_known) && after.is_none() && aggregations.is_empty()
    }

    /// The answer to such a search, given all of its matches.
    pub fn answer(Search { sort, from, size, count_up_to, .. }: &Search, matches: &[KnownMatch]) -> Found {
        let hit = |&KnownMatch { seq, slot, seq_no, score }: &KnownMatch| {
            let value = |key: &SortKey| match key.by {
                SortBy::Score => score_number(score.into()),
                SortBy::Seq => seq as i64,
                _ => seq_no,
            };
            Hit { seq, slot, sort: sort.iter().map(|key| Some(Value::Number(value(key)))).collect() }
        };
        let mut hits = Vec::from_iter(matches.iter().map(hit));
        hits.sort_by(|a, b| compare_hits(sort, a, b));
        let (hits, count) = (Vec::from_iter(hits.into_iter().skip(*from).take(*size)), matches.len() as u64);
        let total = if count > *count_up_to { Total::MoreThan(*count_up_to) } else { Total::Exactly(count) };
        let max_score = matches.iter().map(|it| it.score).reduce(f32::max).filter(|_| !hits.is_empty());
        Found { total, hits, max_score, aggregations: Vec::new() }
    }
}
