//! One small correct history, and one way to spoil it for each promise.

use super::*;
use crate::history::{Ask, Bulk, Failure, Live, Outcome, Read, SECOND, Sample, Snapshot, Stored, Trip, Write};
use crate::market::{Search, Sort};
use crate::wire;
use serde_json::{Value, json};

const LISTINGS: u64 = 1000;
const WORD: u32 = 0;

struct Case {
    market: Market,
    history: History,
    isolated: Vec<Isolation>,
    /// The listings that match the search when loaded, best first.
    ranked: Vec<u64>,
    /// Of the one sampled search, at epoch 11.
    answer: Value,
}

fn trip(second: u64) -> Trip {
    Trip { node: 0, due: second * SECOND, sent: second * SECOND, done: second * SECOND + 10, scheduled: true }
}

fn read(second: u64, session: u32, ask: Ask, epoch: u64, stale: bool) -> Read {
    Read { trip: trip(second), session, ask, result: Ok(Snapshot { epoch, stale }) }
}

fn bulk(second: u64, writes: &[(u64, u32, Live, Outcome)]) -> Bulk {
    let writes = writes.iter().map(|&(id, rev, after, outcome)| Write { id, rev, before: Some(0), after, outcome });
    Bulk { trip: trip(second), writes: writes.collect(), dropped: 0 }
}

fn stored(live: Live, epoch: u64) -> Stored {
    Stored { live, epoch: live.map(|_| epoch), damaged: None }
}

impl Case {
    /// Epoch 11 deletes the best match and edits a listing that never matches. Epoch 12 deletes the
    /// second best. An edit of the third best is refused.
    fn correct() -> Self {
        let mut market = Market { workload: toml::from_str(include_str!("../../workloads/peak.toml")).unwrap() };
        market.workload.listings = LISTINGS;
        market.workload.searches.page = 5;
        market.workload.searches.count_up_to = LISTINGS;
        let has_word = |id, rev| market.listing(id, rev).map(|listing| listing.title.contains(&WORD));
        let mut ranked: Vec<u64> = (0..LISTINGS).filter(|&id| has_word(id, 0) == Some(true)).collect();
        ranked.sort_by_key(|&id| std::cmp::Reverse(market.listing(id, 0).unwrap().rank));
        let other = (0..).find(|&id| has_word(id, 0) == Some(false) && has_word(id, 1) == Some(false)).unwrap();
        let acknowledged = Outcome::Acknowledged;
        let refused = Outcome::Refused(Failure::Status(429));
        let history = History {
            first_epoch: 10,
            bulks: vec![
                bulk(1, &[(ranked[0], 1, None, acknowledged(11)), (other, 1, Some(1), acknowledged(11))]),
                bulk(3, &[(ranked[1], 1, None, acknowledged(12))]),
                bulk(4, &[(ranked[2], 1, Some(1), refused)]),
            ],
            reads: vec![
                read(2, 0, Ask::Fresh, 11, false),
                read(5, 1, Ask::MinEpoch(10), 12, false),
                read(7, 2, Ask::MinEpoch(10), 11, true),
                read(9, 3, Ask::Pinned(10), 10, false),
            ],
            stored: [(ranked[0], None), (ranked[1], None), (ranked[2], Some(0)), (other, Some(1))]
                .map(|(id, live)| (id, stored(live, 11)))
                .into(),
            ..History::default()
        };
        let mut case = Case { market, history, isolated: Vec::new(), ranked, answer: Value::Null };
        case.answer_with(&[1, 2, 3, 4, 5], 1);
        case
    }

    fn answer_with(&mut self, places: &[usize], deleted: usize) {
        let hit = |&place: &usize| {
            let listing = self.market.listing(self.ranked[place], 0).unwrap();
            let source = json!({"title": wire::text(&self.market, &listing.title), "price": listing.price, "rev": 0});
            json!({"_id": self.ranked[place].to_string(), "_source": source, "sort": [listing.rank]})
        };
        let total = json!({"value": self.ranked.len() - deleted, "relation": "eq"});
        self.answer = json!({"hits": {"total": total, "hits": places.iter().map(hit).collect::<Vec<_>>()}});
    }

    fn edited(&mut self) -> &mut Stored {
        self.history.stored.get_mut(&self.history.bulks[0].writes[1].id).unwrap()
    }
}

#[track_caller]
fn check(broken: &[&str], spoil: impl FnOnce(&mut Case)) {
    let mut case = Case::correct();
    spoil(&mut case);
    let search = Search { words: vec![WORD], tags: vec![], sort: Sort::Rank, ..case.market.search(0) };
    let search = Search { without_tag: None, category: None, price: None, from: 0, facet: false, ..search };
    case.history.samples.push(Sample { search, dress: None, epoch: 11, answer: case.answer.to_string().into() });
    let mut checks = during_traffic(&case.history, &case.isolated);
    checks.extend(after_read_back(&case.market, &case.history));
    checks.retain(|check| check.violations > 0);
    let report: Vec<_> = checks.iter().map(Check::to_string).collect();
    assert_eq!(checks.iter().map(|check| check.name).collect::<Vec<_>>(), broken, "{report:#?}");
}

#[test]
fn correct_history_passes() {
    check(&[], |_| {});
}

#[test]
fn missing_hit() {
    check(&[EXACT], |case| case.answer_with(&[1, 2, 4, 5, 6], 1));
    check(&[EXACT], |case| case.answer_with(&[1, 2, 3, 4], 1));
}

#[test]
fn answer_from_another_epoch() {
    check(&[EXACT], |case| case.answer_with(&[0, 1, 2, 3, 4], 1));
    check(&[EXACT], |case| case.answer_with(&[2, 3, 4, 5, 6], 1));
}

#[test]
fn mixed_version() {
    check(&[EXACT], |case| case.answer["hits"]["hits"][0]["_source"]["price"] = json!(1));
    check(&[EXACT], |case| case.answer["hits"]["hits"][0]["_source"]["rev"] = json!(1));
    check(&[KEPT], |case| case.edited().damaged = Some("half of an edit".into()));
}

#[test]
fn wrong_order() {
    check(&[EXACT], |case| case.answer_with(&[1, 3, 2, 4, 5], 1));
}

#[test]
fn wrong_total() {
    check(&[EXACT], |case| case.answer_with(&[1, 2, 3, 4, 5], 0));
    check(&[EXACT], |case| case.answer["hits"]["total"]["relation"] = json!("gte"));
}

#[test]
fn delete_at_unknown_epoch_may_go_either_way() {
    let unknown = |case: &mut Case| {
        case.history.bulks[1] = bulk(1, &[(case.ranked[1], 1, None, Outcome::Unknown(Failure::Timeout))]);
    };
    for (broken, places, deleted) in
        [(&[][..], [1, 2, 3, 4, 5], 1), (&[], [2, 3, 4, 5, 6], 2), (&[EXACT], [3, 4, 5, 6, 7], 2)]
    {
        check(broken, |case| {
            unknown(case);
            case.answer_with(&places, deleted);
        });
    }
}

#[test]
fn lost_write() {
    check(&[KEPT], |case| *case.edited() = stored(Some(0), 1));
    check(&[KEPT], |case| drop(case.history.stored.insert(case.ranked[0], stored(Some(0), 1))));
}

#[test]
fn resurrected_refused_write() {
    check(&["nothing resurrected"], |case| drop(case.history.stored.insert(case.ranked[2], stored(Some(1), 13))));
}

#[test]
fn torn_bulk() {
    check(&["one epoch for a bulk"], |case| {
        case.history.bulks[0].writes.iter_mut().for_each(|write| write.outcome = Outcome::Unknown(Failure::Timeout));
        case.history.stored.insert(case.ranked[0], stored(Some(0), 1));
        case.answer_with(&[0, 1, 2, 3, 4], 0);
    });
}

#[test]
fn write_into_the_past() {
    check(&["a listing's epochs in order", "no write into a visible epoch"], |case| {
        let id = case.history.bulks[0].writes[1].id;
        case.history.bulks.push(bulk(6, &[(id, 2, None, Outcome::Acknowledged(10))]));
        *case.edited() = stored(None, 0);
    });
}

#[test]
fn stale_read() {
    check(&["fresh"], |case| case.history.reads.push(read(10, 4, Ask::Fresh, 11, false)));
    check(&["stale only with min_epoch"], |case| case.history.reads[2].ask = Ask::Fresh);
}

#[test]
fn regress() {
    check(&["session order"], |case| case.history.reads[2].session = 1);
}

#[test]
fn too_stale() {
    check(&["at most 5 s stale"], |case| case.history.reads[2].trip = trip(9));
}

#[test]
fn partial_result_or_valid_search_rejected() {
    check(&["proper answers"], |case| case.history.reads[0].result = Err(Failure::Partial));
    check(&["proper answers"], |case| case.history.reads[0].result = Err(Failure::Status(400)));
}

#[test]
fn pin_expires_early() {
    check(&[PINNED], |case| case.history.reads[3].result = Err(Failure::Status(404)));
}

#[test]
fn minority_accepts_a_write() {
    let between = |from, to| vec![Isolation { url: "a".into(), node: 0, from: from * SECOND, to: to * SECOND }];
    check(&[], |case| case.isolated = between(4, 9));
    check(&[MINORITY], |case| case.isolated = between(2, 9));
}
