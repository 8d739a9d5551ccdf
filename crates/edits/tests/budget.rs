//! What one epoch may cost a partition, and which items fail when it would cost more.

use crate::partition::{Applied, Partition, item, patch, put};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::cost::{Grant, MAX_DOCUMENT_COST};
use epochal_model::{Action, ErrorKind, Extras, Field, FieldKind, Grouping, Provenance, Schema};
use epochal_routes::messages::Item;
use serde_json::{Map, Value as Json, json};

const REFUSED: Result<u64, ErrorKind> = Err(ErrorKind::NoRoom);

fn picture(bytes: usize) -> Json {
    json!({"n": 0, "picture": "x".repeat(bytes)})
}

/// Checks that the first few items succeeded and all the others were refused, and tells how many succeeded.
fn applied_prefix(outcomes: &[Result<u64, ErrorKind>]) -> usize {
    let applied = outcomes.iter().take_while(|outcome| outcome.is_ok()).count();
    assert!(applied < outcomes.len() && outcomes[applied..].iter().all(|outcome| *outcome == REFUSED));
    applied
}

#[tokio::test]
async fn patches_of_a_large_document_stop_at_the_budget_and_leave_some_for_the_next_request() {
    let codes =
        json!({"n": 0, "codes": Vec::from_iter((0..45_000_u64).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 4))});
    for document in [picture(1_000_000), codes] {
        let mut partition = Partition::new(json!({"n": {"type": "long"}, "codes": {"type": "long"}})).await;
        partition.apply(&[vec![put("a", &document), put("b", &document)]]);
        let flood = Vec::from_iter((1..=3000).map(|n| patch("a", json!({"n": n}))));
        let Applied { outcomes, bytes, .. } = partition.apply(&[flood, vec![patch("b", json!({"n": 1}))]]);
        let applied = applied_prefix(&outcomes[0]) as u64;
        assert!(applied >= 10 && bytes < 64 << 20, "{applied} patches made {bytes} bytes");
        assert_eq!(outcomes[1], [Ok(2)]);
        // What was refused has left no trace.
        assert_eq!(partition.apply(&[vec![patch("a", json!({"n": -1}))]]).outcomes, [[Ok(applied + 2)]]);
    }
}

#[tokio::test]
async fn many_requests_share_one_reserve_and_cannot_touch_the_allowance_of_another() {
    let mut partition = Partition::new(json!({"n": {"type": "long"}})).await;
    partition.apply(&[vec![put("large", &picture(1_000_000)), put("small", &picture(10_000))]]);
    let mut requests = Vec::from_iter((1..=1000).map(|n| vec![patch("large", json!({"n": n}))]));
    requests.push(vec![patch("small", json!({"n": 1}))]);
    let Applied { outcomes, bytes, .. } = partition.apply(&requests);
    assert!(applied_prefix(&outcomes[..1000].concat()) >= 10 && bytes < 100 << 20, "{bytes}");
    assert_eq!(outcomes[1000], [Ok(2)]);
}

#[tokio::test]
async fn costly_requests_cannot_use_up_what_another_needs_of_the_reserve() {
    let mut partition = Partition::new(json!({"n": {"type": "long"}})).await;
    partition.apply(&[vec![put("hostile", &picture(50_000)), put("other", &picture(50_000))]]);
    let flood = |_| Vec::from_iter((1..=2000).map(|n| patch("hostile", json!({"n": n}))));
    let mut requests = Vec::from_iter((0..30).map(flood));
    requests.push(vec![patch("other", json!({"n": 1}))]);
    let Applied { outcomes, .. } = partition.apply(&requests);
    assert!(outcomes[..30].iter().all(|flood| applied_prefix(flood) > 0));
    assert_eq!(outcomes[30], [Ok(2)]);
}

#[tokio::test]
async fn keywords_that_all_differ_cost_more_than_those_that_repeat() {
    let bulk = |kinds: usize| {
        let tags = |number: usize| Vec::from_iter((0..200).map(|tag| format!("{:x}", (number * 200 + tag) % kinds)));
        Vec::from_iter((0..4000).map(|number| put(&number.to_string(), &json!({"tags": tags(number)}))))
    };
    let mut partition = Partition::new(json!({"tags": {"type": "keyword"}})).await;
    assert!(partition.apply(&[bulk(1000)]).outcomes[0].iter().all(Result::is_ok));
    assert!(applied_prefix(&partition.apply(&[bulk(usize::MAX)]).outcomes[0]) > 1000);
}

#[tokio::test]
async fn updates_that_change_nothing_pay_for_what_they_read_and_show() {
    let mut partition = Partition::new(json!({})).await;
    partition.apply(&[vec![put("a", &picture(1_000_000))]]);
    for show in [false, true] {
        let noop =
            |_| Item { extras: Some(Extras { show, ..Extras::default() }.into()), ..patch("a", json!({"n": 0})) };
        let Applied { outcomes, bytes, .. } = partition.apply(&[(0..1000).map(noop).collect()]);
        assert!(applied_prefix(&outcomes[0]) >= 10 && bytes < 64 << 20, "{bytes}");
    }
}

#[tokio::test]
async fn the_largest_document_can_be_written_patched_and_deleted() {
    let mut partition = Partition::new(json!({"text": {"type": "text"}})).await;
    let text = String::from_iter((0..1_800_000).map(|n| format!("word{:04} ", n % 10_000)));
    let writes = [put("a", &json!({"text": text})), patch("a", json!({"n": 1})), item("a", Action::Delete)];
    assert_eq!(writes.map(|write| partition.apply(&[vec![write]]).outcomes[0][0]), [Ok(1), Ok(2), Ok(3)]);
}

#[tokio::test]
async fn a_document_that_its_mapping_multiplies_fails_alone() {
    let copies = Map::from_iter((0..900).map(|n| (format!("copy{n}"), json!({"type": "text"}))));
    let mapping = json!({"text": {"type": "text", "fields": copies}, "flat": {"type": "flat_object"}});
    let mut partition = Partition::new(mapping).await;
    for document in [
        json!({"text": String::from_iter((0..100_000).map(|n| format!("w{n} ")))}),
        json!({"text": vec![Json::Null; 200_000]}),
        json!({"flat": {"k".repeat(250): vec![1; 1_000_000]}}),
        Map::from_iter((0..200_000).map(|n| (format!("k{n}"), Json::Null))).into(),
    ] {
        let applied = partition.apply(&[vec![put("a", &document), item("none", Action::Delete)]]);
        assert!(matches!(applied.outcomes[0][..], [Err(ErrorKind::BadDocument), Ok(_)]), "{:?}", applied.outcomes);
    }
}

#[tokio::test]
async fn only_so_many_of_a_versions_texts_get_a_signature() {
    let bytes = async |copies: usize| {
        let copies = Map::from_iter((0..copies).map(|n| (format!("copy{n}"), json!({"type": "text"}))));
        let mut partition = Partition::new(json!({"text": {"type": "text", "fields": copies}})).await;
        let items = (0..200).map(|n| put(&n.to_string(), &json!({"text": format!("w{n}")})));
        partition.apply(&[items.collect()]).bytes
    };
    let signed = bytes(15).await - bytes(0).await;
    let unsigned = bytes(115).await - bytes(100).await;
    assert!(unsigned < signed * 3 / 4, "{unsigned} against {signed}");
}

#[tokio::test]
async fn columns_that_few_rows_have_are_paid_for_in_all() {
    let names = || (0..1000).map(|n| format!("f{n}"));
    let mut partition =
        Partition::new(Map::from_iter(names().map(|name| (name, json!({"type": "long"})))).into()).await;
    let wide = || put("a", &Map::from_iter(names().map(|name| (name, json!(1)))).into());
    // Each chunk has columns of its own, and the writes of one document are in one chunk.
    let empty = Vec::from_iter((0..60_000).map(|_| put("a", &json!({}))));
    let Applied { outcomes, bytes, .. } = partition.apply(&[empty, vec![wide()]]);
    assert!(outcomes[0].iter().all(Result::is_ok) && outcomes[1] == [REFUSED] && bytes < 8 << 20, "{bytes}");
    assert_eq!(partition.apply(&[vec![wide()]]).outcomes, [[Ok(60_001)]]);

    // Among many documents, the wide one may be taken, as long as only its own chunk pays for it.
    let empty = Vec::from_iter((0..60_000).map(|n| put(&n.to_string(), &json!({}))));
    let Applied { outcomes, bytes, chunks, .. } = partition.apply(&[empty, vec![wide()]]);
    assert!(outcomes[0].iter().all(Result::is_ok) && chunks > 1 && bytes < 8 << 20, "{bytes}");
}

#[tokio::test]
async fn impatience_changes_no_outcome() {
    let mut partition = Partition::new(json!({})).await;
    partition.apply(&[vec![put("a", &picture(1_000_000))]]);
    let requests = [vec![patch("a", json!({"n": 1}))], vec![put("b", &json!({}))]];
    assert!([0, 1_000_000, 5_000_000].iter().all(|&patience| partition.try_to_apply(&requests, patience).is_none()));
    assert_eq!(partition.try_to_apply(&requests, MAX_DOCUMENT_COST).unwrap().outcomes, [[Ok(2)], [Ok(1)]]);
}

#[tokio::test]
async fn an_epoch_reissues_only_so_much_and_still_takes_its_writes() {
    let mut partition = Partition::new(json!({})).await;
    let mut apply = |items| partition.apply(&[items]).outcomes.remove(0);
    let large = |id| put(id, &picture(4 << 20));
    let reissue = |id| item(id, Action::Reissue);
    assert_eq!(apply(vec![large("a"), large("b")]), [Ok(1), Ok(1)]);
    assert_eq!(apply(vec![reissue("a"), reissue("b"), large("a")]), [Ok(1), Err(ErrorKind::Overloaded), Ok(2)]);
    assert_eq!(
        apply(vec![item("a", Action::Delete), reissue("a"), reissue("b")]),
        [Ok(3), Err(ErrorKind::DocumentMissing), Ok(1)]
    );
}

const TOO_COSTLY: Result<u64, ErrorKind> = Err(ErrorKind::BadDocument);

fn codes(count: usize) -> Json {
    json!({"codes": Vec::from_iter((0..count).map(|n| format!("c{n:06}")))})
}

#[tokio::test]
async fn more_groups_leave_a_document_editable_and_restorable_but_give_it_no_more_room() {
    let mut partition = Partition::new(json!({"codes": {"type": "keyword"}})).await;
    assert_eq!(partition.apply(&[vec![put("a", &codes(160_000)), put("small", &codes(1))]]).outcomes, [[Ok(1), Ok(1)]]);
    partition.index.groups = Grouping::founding(6);
    let restored = Extras { provenance: Since(Some(Provenance::Backup)), ..Extras::default() };
    for (write, outcome) in [
        (patch("a", codes(165_000)), Ok(2)),
        (patch("a", codes(170_000)), TOO_COSTLY),
        (item("a", Action::Reissue), Ok(2)),
        (item("a", Action::Delete), Ok(3)),
        (put("small", &codes(160_000)), TOO_COSTLY),
        (put("b", &codes(160_000)), TOO_COSTLY),
        (Item { extras: Some(restored.into()), ..put("b", &codes(160_000)) }, Ok(1)),
        (patch("b", json!({"n": 1})), Ok(2)),
    ] {
        assert_eq!(partition.apply(&[vec![write]]).outcomes, [[outcome]]);
    }
}

#[tokio::test]
async fn the_values_of_a_document_of_half_the_limit_are_made_once_for_all_groups() {
    let mut partition = Partition::new(json!({"codes": {"type": "keyword"}, "sizes": {"type": "long"}})).await;
    partition.index.groups = Grouping::founding(8);
    partition.grant = alone(768);
    let mut document = codes(600);
    document["sizes"] = (0..700_000).map(|number| number % 10).collect();
    let applied = partition.apply(&[vec![put("a", &document)]]);
    assert_eq!((applied.outcomes, applied.wide_rows), (vec![vec![Ok(1)]], 1));
    assert_eq!(partition.apply(&[vec![put("b", &codes(600))]]).wide_rows, 0);
}

#[tokio::test]
async fn a_wider_mapping_leaves_a_document_editable() {
    let mut fields = json!({"parts": {"properties": {"n": {"type": "long"}}}});
    let mut partition = Partition::new(fields.clone()).await;
    let document = json!({"parts": vec![json!({"n": 1, "x": 1}); 300_000]});
    assert_eq!(partition.apply(&[vec![put("a", &document)]]).outcomes, [[Ok(1)]]);
    (0..990).for_each(|n| fields[format!("f{n}")] = json!({"type": "long"}));
    partition.index.schema = epochal_source::parse_mapping(&json!({"dynamic": false, "properties": fields})).unwrap();
    assert_eq!(partition.apply(&[vec![patch("a", json!({"f7": 1}))]]).outcomes, [[Ok(2)]]);
}

fn widen(partition: &mut Partition, fields: impl IntoIterator<Item = Field>) {
    let schema = &mut partition.index.schema;
    schema.growth.push((partition.head.epoch.next(), schema.extent()));
    schema.fields.extend(fields);
}

fn alone(megabytes: usize) -> Option<Grant> {
    Some(Grant::for_any_write(megabytes << 20))
}

#[tokio::test]
async fn an_outgrown_document_is_written_only_alone_and_within_the_memory_of_the_nodes() {
    let mut partition = Partition::new(json!({"text": {"type": "text"}})).await;
    // Each field charges 6 million for it, and takes hardly any time.
    let text = |millions: usize| json!({"text": "-".repeat(millions * 1_000_000)});
    assert_eq!(partition.apply(&[vec![put("a", &text(1))]]).outcomes, [[Ok(1)]]);
    let copy = |n| Field { path: "text".into(), ..Field::new(&format!("text.copy{n}"), FieldKind::Text) };
    widen(&mut partition, (0..125).map(copy));

    for (grant, write, outcome) in [
        (None, patch("a", json!({"n": 1})), REFUSED),
        (alone(768), patch("a", json!({"n": 1})), TOO_COSTLY),
        (alone(2048), put("new", &text(1)), TOO_COSTLY),
        (alone(2048), patch("a", json!({"n": 1})), Ok(2)),
        (alone(2048), patch("a", text(2)), TOO_COSTLY),
        (None, item("a", Action::Reissue), REFUSED),
        (None, item("a", Action::Delete), REFUSED),
        (alone(768), patch("a", json!({"n": 1000})), Ok(3)),
        (alone(768), item("a", Action::Reissue), Ok(3)),
        (alone(768), item("a", Action::Delete), Ok(4)),
    ] {
        partition.grant = grant;
        assert_eq!(partition.apply(&[vec![write]]).outcomes, [[outcome]]);
    }
}

#[tokio::test]
async fn any_number_of_groups_leave_a_document_editable_but_later_fields_may_not_multiply_that() {
    let keyword = json!({"type": "keyword", "index": false});
    let mut partition = Partition::new(json!({"codes": keyword, "text": {"type": "text"}})).await;
    // Each group charges 40 million for them.
    let codes = json!({"codes": Vec::from_iter((0..330).map(|n| format!("{n:03}{}", "x".repeat(30_000)))), "text": "a b c d e f g h i j k l m n o p"});
    partition.index.groups = Grouping::founding(1);
    assert_eq!(partition.apply(&[vec![put("a", &codes)]]).outcomes, [[Ok(1)]]);
    partition.index.groups = Grouping::founding(16);
    partition.grant = alone(768);
    assert_eq!(partition.apply(&[vec![patch("a", json!({"n": 1}))]]).outcomes, [[Ok(2)]]);
    let again = Field { path: "codes".into(), indexed: false, ..Field::new("codes.again", FieldKind::Keyword) };
    widen(&mut partition, [again]);
    assert_eq!(partition.apply(&[vec![patch("a", json!({"n": 2}))]]).outcomes, [[TOO_COSTLY]]);
}

/// It goes by the time of its own thread, so a busy machine makes no difference.
#[tokio::test(flavor = "multi_thread")]
async fn writing_one_id_many_times_takes_no_longer_once_it_has_many_versions() {
    const WRITES: u64 = 100_000;
    let mut partition = Partition::new(json!({})).await;
    let took = [1, 2, 3, 4].map(|round| {
        let deletes = Vec::from_iter((0..WRITES).map(|_| item("1", Action::Delete)));
        let (applied, took) =
            epochal_platform::TimeTaken::of(std::time::Duration::ZERO, || partition.apply(&[deletes]));
        let took = took.expect("it takes some time").cpu_time;
        assert_eq!(applied.outcomes[0].last(), Some(&Ok(round * WRITES)));
        took
    });
    assert!(took[2].min(took[3]) < 5 * took[0], "{took:?}");
}

/// Each group charges some 20 million for each field that has the codes.
fn codes_and_words() -> Json {
    let codes = Vec::from_iter((0..160).map(|n| format!("{n:03}{}", "x".repeat(30_000))));
    json!({"codes": codes, "text": Vec::from_iter((0..40).map(|n| format!("w{n}"))).join(" ")})
}

fn copies_of_codes(count: usize) -> impl Iterator<Item = Field> {
    let copy = |n| Field::new(&format!("codes.copy{n}"), FieldKind::Keyword);
    (0..count).map(move |n| Field { path: "codes".into(), indexed: false, ..copy(n) })
}

#[tokio::test]
async fn later_words_may_not_carry_a_large_row_into_every_group() {
    let mut partition = Partition::new(json!({"codes": {"type": "keyword", "index": false}})).await;
    partition.index.groups = Grouping::founding(32);
    partition.index.schema.fields.extend(copies_of_codes(1));
    assert_eq!(partition.apply(&[vec![put("a", &codes_and_words())]]).outcomes, [[Ok(1)]]);
    let without_words = partition.index.schema.clone();
    widen(&mut partition, [Field::new("text", FieldKind::Text)]);
    partition.grant = alone(768);
    assert_eq!(partition.apply(&[vec![patch("a", json!({"n": 1}))]]).outcomes, [[TOO_COSTLY]]);

    // Nor once it is outgrown in its one group.
    partition.index.schema = without_words;
    widen(&mut partition, copies_of_codes(32).skip(1));
    partition.grant = alone(8192);
    assert_eq!(partition.apply(&[vec![patch("a", json!({"n": 1}))]]).outcomes, [[Ok(2)]]);
    partition.grant = alone(768);
    widen(&mut partition, [Field::new("text", FieldKind::Text)]);
    assert_eq!(partition.apply(&[vec![patch("a", json!({"text": "a b"}))]]).outcomes, [[TOO_COSTLY]]);
}

#[tokio::test]
async fn a_copy_is_excused_only_the_fields_that_its_original_was_indexed_in() {
    let mut partition =
        Partition::new(json!({"codes": {"type": "keyword", "index": false}, "text": {"type": "text"}})).await;
    partition.index.groups = Grouping::founding(16);
    partition.index.schema.fields.extend(copies_of_codes(1));
    partition.grant = alone(768);
    let shared = Vec::from_iter(partition.index.schema.iter().map(|(id, _)| id));
    for (had, outcome) in [(2, TOO_COSTLY), (3, Ok(1))] {
        let provenance = Provenance::Copy { shared: shared.clone(), indexed: shared[..had].to_vec() };
        let extras = Some(Box::new(Extras { provenance: Since(Some(provenance)), ..Extras::default() }));
        assert_eq!(partition.apply(&[vec![Item { extras, ..put("a", &codes_and_words()) }]]).outcomes, [[outcome]]);
    }
}

#[tokio::test]
async fn beside_writes_a_far_outgrown_document_is_shortened_or_deleted_but_not_indexed_at_its_size_again() {
    let mut partition = Partition::new(json!({"text": {"type": "text"}})).await;
    let text = |thousands: usize| json!({"text": "-".repeat(thousands * 1000)});
    partition.apply(&[vec![put("a", &text(1000)), put("b", &text(1000))]]);
    let copy = |n| Field { path: "text".into(), ..Field::new(&format!("text.copy{n}"), FieldKind::Text) };
    widen(&mut partition, (0..160).map(copy));

    let (in_a_lull, beside_writes) = (alone(8192), alone(8192).map(Grant::beside_writes));
    for (grant, write, outcome) in [
        (in_a_lull, patch("a", json!({"n": 1})), Ok(2)),
        (beside_writes, patch("a", json!({"n": 2})), TOO_COSTLY),
        (beside_writes, patch("a", text(800)), Ok(3)),
        (in_a_lull, patch("b", json!({"n": 1})), Ok(2)),
        (beside_writes, item("b", Action::Delete), Ok(3)),
    ] {
        partition.grant = grant;
        assert_eq!(partition.apply(&[vec![write]]).outcomes, [[outcome]]);
    }
}

#[tokio::test]
async fn the_deletion_of_an_outgrown_document_takes_back_the_same_postings_without_reading_its_numbers() {
    let digest = async {
        let copies = json!({"wide": {"type": "double"}, "word": {"type": "keyword"}});
        let number = json!({"type": "long", "fields": copies, "copy_to": "all"});
        let mut partition =
            Partition::new(json!({"text": {"type": "text"}, "all": {"type": "text"}, "n": number})).await;
        partition.apply(&[vec![put("a", &json!({"text": "-".repeat(1_000_000) + " oak"}))]]);
        let copy = |n| Field { path: "text".into(), ..Field::new(&format!("text.copy{n}"), FieldKind::Text) };
        widen(&mut partition, (0..125).map(copy));
        partition.grant = alone(8192);
        assert_eq!(partition.apply(&[vec![patch("a", json!({"n": [1, 2]}))]]).outcomes, [[Ok(2)]]);
        partition.apply(&[vec![item("a", Action::Delete)]]).digest
    };
    // That of a build which read the numbers again.
    assert_eq!(digest.await, 12_167_893_721_080_530_260);
}

#[tokio::test]
async fn a_new_document_has_a_lower_limit_than_one_that_is_stored_restored_copied_or_has_grown() {
    let mut partition = Partition::new(json!({"codes": {"type": "keyword"}})).await;
    let (large, ordinary) = (codes(100_000), codes(45_000));
    assert_eq!(partition.apply(&[vec![put("stored", &large)]]).outcomes, [[Ok(1)]]);
    partition.head.cluster_version = Since(ClusterVersion::V10);
    let from = |provenance, id| {
        let extras = Extras { provenance: Since(Some(provenance)), ..Extras::default() };
        Item { extras: Some(extras.into()), ..put(id, &large) }
    };
    let fields = Vec::from_iter(partition.index.schema.iter().map(|(id, _)| id));
    for (groups, write, outcome) in [
        (4, put("new", &large), TOO_COSTLY),
        (4, put("new", &ordinary), Ok(1)),
        (4, patch("new", large.clone()), TOO_COSTLY),
        (4, put("picture", &picture(15 << 20)), Ok(1)),
        (4, patch("stored", codes(110_000)), Ok(2)),
        (4, item("stored", Action::Reissue), Ok(2)),
        (4, from(Provenance::Backup, "restored"), Ok(1)),
        (4, from(Provenance::Copy { shared: fields.clone(), indexed: fields }, "copied"), Ok(1)),
        (4, patch("copied", json!({"n": 1})), Ok(2)),
        (8, put("later", &ordinary), TOO_COSTLY),
        (8, patch("new", json!({"n": 1})), Ok(2)),
        (8, patch("new", json!({"n": 2})), Ok(3)),
    ] {
        partition.index.groups = Grouping::founding(groups);
        assert_eq!(partition.apply(&[vec![write]]).outcomes, [[outcome]]);
    }
    partition.index.schema.settings.insert(Schema::DOCUMENT_COST_LIMIT.into(), "200000000".into());
    assert_eq!(partition.apply(&[vec![put("later", &ordinary)]]).outcomes, [[Ok(1)]]);
}
