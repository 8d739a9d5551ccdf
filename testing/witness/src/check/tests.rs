//! A small history that keeps every promise, spoiled in one way after another.

use serde_json::{Value, json};

use crate::history::{Call, Cut, Event, Extras, Fault, History, Layout, MILLISECOND, Outcome, Reply, SECOND};
use crate::op::{Action, Op, Read, Verb, Write};

/// Named calls, one a second, each taking 10 ms. Gateway 1 is cut off throughout the last ones.
struct Story {
    calls: Vec<(&'static str, Call)>,
    cut: Fault,
    more: Vec<Event>,
}

impl Story {
    fn good() -> Self {
        let mut story = Self { calls: Vec::new(), cut: Fault::default(), more: Vec::new() };
        story.writes();
        story.reads();
        story.minority();
        story
    }

    fn writes(&mut self) {
        let index = |id: &str| Action::new(Verb::Index, "shop", id.into(), json!({"title": "oak", "category": "c"}));
        let keyed = |key: &str, actions: Vec<_>| Write { key: Some(key.into()), bulk: actions.len() > 1, actions };
        let items = [result("a", 1, 1, 0, "created"), result("b", 1, 1, 1, "created")].map(|r| json!({"index": r}));
        for name in ["bulk", "retry"] {
            self.add(name, Op::Write(keyed("1", vec![index("a"), index("b")])), 200, json!({"items": items}));
        }
        self.add("reuse", Op::ReuseKey(keyed("1", vec![index("b")])), 422, error(422, "idempotency_key_reused"));
        let delete = Action { if_seq_no: Some(0), ..Action::new(Verb::Delete, "shop", "a".into(), Value::Null) };
        self.add("swap", Op::Write(keyed("2", vec![delete])), 200, result("a", 2, 2, 2, "deleted"));
        self.add("recreate", Op::Write(keyed("3", vec![index("a")])), 201, result("a", 3, 3, 3, "created"));
        for (name, status, kind) in [("unknown", 500, "outcome_unknown"), ("refused", 429, "rejected_execution")] {
            let actions = vec![index("b"), Action::new(Verb::Index, "ledger", name.into(), json!({}))];
            self.add(name, Op::Write(Write { key: None, bulk: true, actions }), status, error(status, kind));
        }
    }

    fn reads(&mut self) {
        let receipts = Read::MultiGet(vec!["unknown".into(), "refused".into()]);
        let found = json!({"_id": "unknown", "found": true, "_epoch": 4, "_version": 1, "_source": {}});
        let docs = json!({"docs": [found, {"_id": "refused", "found": false}]});
        self.add("receipts", Op::Read { index: "ledger".into(), read: receipts, min_epoch: None }, 200, at(4, docs));
        self.add("count", count(Some(4)), 200, at(4, json!({"count": 2})));

        let mut search = json!({
            "query": {"match": {"title": {"query": "oak"}}}, "size": 5, "_source": ["price"],
            "aggs": {"facet": {"terms": {"field": "category", "size": 3}}}});
        // ln(1 + 0.5 / 2.5) / (1 + 1.2), worked out by hand.
        let hit =
            |id, version| json!({"_id": id, "_version": version, "_seq_no": 3, "_score": 0.082873, "_source": {}});
        let buckets = json!([{"key": "c", "doc_count": 2}]);
        let answer = json!({
            "hits": {"total": {"value": 2, "relation": "eq"}, "hits": [hit("a", 3), hit("b", 2)]},
            "aggregations": {"facet": {"doc_count_error_upper_bound": 0, "sum_other_doc_count": 0, "buckets": buckets}}});
        let answer = at(4, answer);
        self.add("search", read(Read::Search(search.clone()), None), 200, answer.clone());
        let both = read(Read::MultiSearch(vec![search.clone(); 2]), None);
        self.add("msearch", both, 200, json!({"epoch": 4, "responses": [answer, answer]}));
        let open = Op::OpenPin { index: "shop".into(), keep_alive_s: 5 };
        self.add("open", open, 200, json!({"pit_id": "p", "epoch": 4}));
        search["pit"] = json!({"id": "p"});
        self.add("pinned", read(Read::Search(search.clone()), None), 200, answer);
        self.add("close", Op::ClosePin("p".into()), 200, json!({}));
        self.add("closed", read(Read::Search(search), None), 404, error(404, "search_context_missing"));
    }

    fn minority(&mut self) {
        let from = self.calls.len() as u64 * SECOND;
        let delete = |key: &str| {
            let actions = vec![Action::new(Verb::Delete, "shop", key.into(), Value::Null)];
            Op::Write(Write { key: Some(key.into()), bulk: false, actions })
        };
        self.add("majority", delete("a"), 200, result("a", 5, 4, 9, "deleted"));
        self.add("stale", count(Some(0)), 200, json!({"count": 2, "epoch": 4, "stale": true})).gateway = 1;
        self.add("cut off", delete("b"), 503, error(503, "unavailable")).gateway = 1;
        let cut = Some(Cut { gateways: vec![1], from, to: 99 * SECOND });
        self.cut = Fault { began: from, ended: 99 * SECOND, recovered: true, tolerable: true, cut, ..Fault::default() };
        // Refusals of the impatient do not count against availability.
        self.call("unknown").timeout_ms = Some(100);
        self.call("refused").timeout_ms = Some(100);
    }

    fn add(&mut self, name: &'static str, op: Op, status: u16, body: Value) -> &mut Call {
        let sent = self.calls.len() as u64 * SECOND;
        let outcome = answered(status, &body);
        self.calls
            .push((name, Call { gateway: 0, sent, ended: sent + 10 * MILLISECOND, timeout_ms: None, op, outcome }));
        self.call(name)
    }

    fn call(&mut self, name: &str) -> &mut Call {
        &mut self.calls.iter_mut().find(|(other, _)| *other == name).unwrap().1
    }

    fn reply(&mut self, name: &str) -> &mut Reply {
        let Outcome::Answered(reply) = &mut self.call(name).outcome else { panic!("{name} has no answer") };
        reply
    }

    fn answer(&mut self, name: &str, status: u16, body: Value) {
        self.call(name).outcome = answered(status, &body);
    }

    fn set(&mut self, name: &str, pointer: &str, value: Value) {
        let status = self.reply(name).status;
        let mut body = self.call(name).json();
        *body.pointer_mut(pointer).unwrap() = value;
        self.answer(name, status, body);
    }

    fn delay(&mut self, name: &str, seconds: u64) {
        let call = self.call(name);
        call.sent += seconds * SECOND;
        call.ended += seconds * SECOND;
    }

    fn report(self) -> super::Report {
        let calls = self.calls.into_iter().map(|(_, call)| Event::Call(call));
        super::check(&History { events: calls.chain([Event::Fault(self.cut)]).chain(self.more).collect() })
    }
}

fn answered(status: u16, body: &Value) -> Outcome {
    let epoch_header = body["epoch"].as_u64();
    let retry_after = Some("1".into());
    Outcome::Answered(Reply { status, epoch_header, retry_after, body: body.to_string() })
}

fn result(id: &str, epoch: u64, version: u64, seq_no: u64, result: &str) -> Value {
    let status = if result == "created" { 201 } else { 200 };
    json!({"_id": id, "_epoch": epoch, "_version": version, "_seq_no": seq_no, "result": result, "status": status})
}

fn error(status: u16, kind: &str) -> Value {
    let cause = json!({"type": format!("{kind}_exception"), "reason": "why"});
    json!({"error": {"root_cause": [cause], "type": cause["type"], "reason": "why"}, "status": status})
}

fn at(epoch: u64, mut answer: Value) -> Value {
    answer["epoch"] = json!(epoch);
    answer["stale"] = json!(false);
    answer
}

fn read(read: Read, min_epoch: Option<u64>) -> Op {
    Op::Read { index: "shop".into(), read, min_epoch }
}

fn count(min_epoch: Option<u64>) -> Op {
    read(Read::Count(json!({"match_all": {}})), min_epoch)
}

#[track_caller]
fn caught_by(check: &str, spoil: impl FnOnce(&mut Story)) {
    let mut story = Story::good();
    spoil(&mut story);
    let broken = story.report().broken();
    assert!(broken.contains(&check), "\"{check}\" passed; these failed: {broken:?}");
}

#[test]
fn the_good_history_passes() {
    assert_eq!(Story::good().report().broken(), [""; 0]);
}

#[test]
fn an_empty_history_proves_nothing() {
    assert!(super::check(&History::default()).verdict().is_err());
}

#[test]
fn spoiled_writes_are_caught() {
    caught_by("one epoch for a write", |s| s.set("bulk", "/items/1/index/_epoch", json!(2)));
    caught_by("same key, same result", |s| s.set("retry", "/items/1/index/_version", json!(2)));
    caught_by("key bound to its body", |s| s.answer("reuse", 200, result("b", 1, 1, 1, "updated")));
    caught_by("compare and swap", |s| s.set("bulk", "/items/0/index/_seq_no", json!(7)));
    caught_by("versions in sequence", |s| s.set("recreate", "/_version", json!(1)));
    caught_by("versions in sequence", |s| s.set("recreate", "/_version", json!(4)));
    caught_by("write result", |s| s.set("recreate", "/result", json!("updated")));
    caught_by("unique _seq_no", |s| s.set("recreate", "/_seq_no", json!(1)));
    caught_by("no write into a visible epoch", |s| s.set("majority", "/_epoch", json!(4)));
    caught_by("refused write never appears", |s| s.answer("unknown", 503, error(503, "unavailable")));
    caught_by("retry learns the outcome", |s| s.answer("cut off", 504, error(504, "outcome_unknown")));
}

#[test]
fn spoiled_reads_are_caught() {
    // Half of an unanswered bulk: the receipt without the edit, and the edit without the receipt.
    caught_by("exact search", |s| s.set("search", "/hits/hits/1/_version", json!(1)));
    caught_by("exact search", |s| s.set("receipts", "/docs/0", json!({"_id": "unknown", "found": false})));
    caught_by("exact search", |s| s.set("search", "/hits/hits", json!([])));
    caught_by("exact search", |s| s.set("search", "/hits/hits/0/_score", json!(0.0829)));
    caught_by("exact search", |s| s.set("search", "/hits/hits/0/_source", json!({"price": 1})));
    caught_by("exact search", |s| s.set("search", "/hits/total/value", json!(3)));
    caught_by("exact search", |s| s.set("search", "/aggregations/facet/buckets/0/doc_count", json!(1)));
    caught_by("exact count", |s| s.set("count", "/count", json!(1)));
    caught_by("exact document", |s| s.set("receipts", "/docs/0/_source", json!({"rev": 1})));
    caught_by("one tie order", |s| {
        let hits = s.call("search").json()["hits"]["hits"].clone();
        s.set("search", "/hits/hits", json!([hits[1], hits[0]]));
    });
}

#[test]
fn spoiled_epochs_are_caught() {
    caught_by("fresh", |s| s.set("count", "/epoch", json!(3)));
    caught_by("min_epoch honoured", |s| s.call("stale").op = count(Some(5)));
    caught_by("stale only with min_epoch", |s| s.call("stale").op = count(None));
    caught_by("at most 5 s stale", |s| s.delay("stale", 5));
    caught_by("epoch marked, answer whole", |s| s.reply("search").epoch_header = None);
    caught_by("epoch marked, answer whole", |s| s.set("msearch", "/responses/1/epoch", json!(5)));
}

#[test]
fn spoiled_pins_are_caught() {
    caught_by("pin keeps its epoch", |s| s.set("pinned", "/epoch", json!(5)));
    caught_by("pin lasts", |s| s.answer("pinned", 404, error(404, "search_context_missing")));
    caught_by("pin ends", |s| s.delay("pinned", 3));
    caught_by("pin below min_epoch is a 400", |s| s.answer("pinned", 400, error(400, "illegal_argument")));
}

#[test]
fn spoiled_service_is_caught() {
    caught_by("expected status", |s| s.answer("search", 500, error(500, "internal")));
    caught_by("expected status", |s| s.answer("unknown", 504, error(504, "outcome_unknown")));
    caught_by("expected status", |s| s.answer("cut off", 500, error(500, "outcome_unknown")));
    caught_by("error body", |s| s.answer("unknown", 500, error(500, "internal")));
    caught_by("error body", |s| s.reply("refused").retry_after = None);
    caught_by("error body", |s| s.answer("cut off", 503, error(503, "other")));
    caught_by("answers within its timeout", |s| s.call("cut off").ended += 6 * SECOND);
    caught_by("available with one replica out", |s| s.answer("majority", 503, error(503, "unavailable")));
    caught_by("recovers by itself", |s| s.cut.recovered = false);
    caught_by("minority refuses writes", |s| s.call("majority").gateway = 1);
    caught_by("minority is never fresh", |s| s.set("stale", "/stale", json!(false)));
    caught_by("minority answers while it can", |s| s.answer("stale", 503, error(503, "unavailable")));
    caught_by("minority refuses pins", |s| {
        s.call("pinned").gateway = 1;
        s.delay("pinned", 9);
    });
}

#[test]
fn a_trespasser_who_gets_in_is_caught() {
    let trespass = |s: &mut Story| {
        let Op::Write(write) = s.call("recreate").op.clone() else { unreachable!() };
        s.call("recreate").op = Op::Trespass(write);
    };
    caught_by("expected status", trespass);
    caught_by("versions in sequence", |s| {
        trespass(s);
        s.answer("recreate", 401, error(401, "security"));
    });
}

#[test]
fn overload_excuses_a_refusal_but_not_a_trace_of_it() {
    let flooded = || Event::Extras(Extras { overload: true, ..Extras::default() });
    let refuse = |s: &mut Story| s.answer("stale", 429, error(429, "rejected_execution"));
    caught_by("minority answers while it can", refuse);
    let mut story = Story::good();
    story.more.push(flooded());
    refuse(&mut story);
    assert_eq!(story.report().broken(), [""; 0]);
    caught_by("refused write never appears", |s| {
        s.more.push(flooded());
        s.answer("unknown", 429, error(429, "rejected_execution"));
    });
}

#[test]
fn overload_excuses_no_other_failure_than_a_429() {
    let fail = |s: &mut Story, status, kind| {
        s.more.push(Event::Extras(Extras { overload: true, ..Extras::default() }));
        s.answer("count", status, error(status, kind));
    };
    caught_by("available with one replica out", |s| fail(s, 503, "unavailable"));
    caught_by("available with one replica out", |s| {
        fail(s, 429, "rejected_execution");
        let mut timed_out = error(429, "rejected_execution");
        timed_out["error"]["reason"] = "its own work outlasted its [timeout]".into();
        s.answer("count", 429, timed_out);
    });
    let mut story = Story::good();
    fail(&mut story, 429, "rejected_execution");
    assert_eq!(story.report().broken(), [""; 0]);
}

#[test]
fn a_run_that_missed_its_aim_proves_nothing() {
    let none = Extras::default();
    let aims = [
        Extras { catalogue: 1, ..none },
        Extras { moves: true, ..none },
        Extras { overload: true, ..none },
        Extras { tls: true, ..none },
    ];
    assert!(Story::good().report().verdict().unwrap());
    for extras in aims {
        let more = vec![Event::Extras(extras), Event::Layout(Layout { at: 0, split_tags: Vec::new(), moves: 0 })];
        assert!(Story { more, ..Story::good() }.report().verdict().is_err());
    }
}
