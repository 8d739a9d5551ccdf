//! What gateways are sent of the catalog, and what they show of it.

use epochal_gateway::{Gateway, Terms};
use epochal_model::{
    Action, Alias, AliasChange, ApiKey, ErrorKind, Expect, Field, FieldKind, Fill, FillPhase, FillToken, IndexTemplate,
    MappingChange, Schema, Sharding, TemplateKind, UnknownFields, Update, WallTime, Write,
};
use epochal_sim::Condition::{Frozen, SlowNetwork};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::join;
use std::{cell::Cell, time::Duration};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];

fn shape() -> Shape {
    Shape::new(["g c dt"; 3])
}

async fn ask<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    cluster: &Cluster,
    gateway: usize,
    call: impl FnOnce(Gateway) -> F,
) -> T {
    cluster.run_on(gateway, call).unwrap().await.unwrap()
}

fn template(definition: String) -> IndexTemplate {
    IndexTemplate {
        kind: TemplateKind::Composable,
        name: "shops".into(),
        patterns: vec!["shop-*".into()],
        priority: 0,
        definition,
        sharding: Sharding::default(),
        schema: Schema::default(),
        aliases: Vec::new(),
    }
}

#[test]
fn a_template_is_not_shown_before_its_epoch_is_confirmed() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let put = async |it: Gateway| it.put_template(template("{}".into()), true, Terms::default(), SECOND).await;
        let list = async |it: Gateway| it.templates(SECOND).await.map(|all| all.len()).map_err(|error| error.kind);
        let stalled = cluster.impose(&REPLICAS[1..], &[Frozen]);
        assert_eq!(ask(cluster, GATEWAYS[0], list).await, Ok(0));
        assert_eq!(ask(cluster, GATEWAYS[0], put).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        assert_eq!(ask(cluster, GATEWAYS[1], list).await, Err(ErrorKind::Unavailable));
        cluster.lift(stalled);
        cluster.await_serving().await;
        assert_eq!(ask(cluster, GATEWAYS[1], list).await, Ok(1));
    });
}

/// How many megabytes the members send for one point in time, if an index and a template have one each. A slow network
/// stands in for a catalog that takes long to send.
async fn megabytes_for_a_pin(simulation @ Simulation { cluster, .. }: &Simulation) -> usize {
    let large = || "x".repeat(1 << 20);
    let define = async move |it: Gateway| {
        it.create_index("large", 1, Schema { meta: Some(large()), ..Schema::default() }, 5 * SECOND).await?;
        it.put_template(template(large()), true, Terms::default(), 5 * SECOND).await
    };
    ask(cluster, GATEWAYS[1], define).await.unwrap();
    // By then every member has been asked since, and knows that these are not new.
    for _ in 0..10 {
        simulation.client().open_pin(GATEWAYS[1], 600 * SECOND).await.unwrap();
        sleep(SECOND).await;
    }

    let before = cluster.bytes_sent(&MEMBERS);
    let slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 2)]);
    simulation.client().open_pin(GATEWAYS[1], 600 * SECOND).await.unwrap();
    sleep(5 * SECOND).await;
    cluster.lift(slow);
    (cluster.bytes_sent(&MEMBERS) - before) >> 20
}

#[test]
fn a_round_that_waits_for_the_catalog_does_not_ask_for_more_copies() {
    Simulation::run(0, shape().of_previous_build(), async |simulation| {
        let copies = megabytes_for_a_pin(simulation).await / 2;
        assert!(copies <= GATEWAYS.len() * MEMBERS.len(), "{copies} copies were sent");
    });
}

#[test]
fn a_point_in_time_has_no_mapping_or_template_sent_again() {
    Simulation::run(0, shape(), async |simulation| assert_eq!(megabytes_for_a_pin(simulation).await, 0));
}

#[test]
fn a_new_alias_or_a_point_in_time_has_no_other_alias_sent_again() {
    Simulation::run(0, shape(), async |simulation @ Simulation { cluster, .. }| {
        let add = async |numbers: std::ops::Range<usize>| {
            let alias = |number| Alias::new(format!("{}-{number}", "a".repeat(240)), None);
            let changes = numbers.map(|number| AliasChange::Add("named".into(), alias(number))).collect();
            ask(cluster, GATEWAYS[1], async |it| it.change_aliases(changes, None, 5 * SECOND).await).await.unwrap();
            simulation.client().open_pin(GATEWAYS[1], 600 * SECOND).await.unwrap();
            sleep(SECOND).await;
        };
        let create = async |it: Gateway| it.create_index("named", 1, Schema::default(), 5 * SECOND).await;
        ask(cluster, GATEWAYS[1], create).await.unwrap();
        add(0..2000).await;
        // By then every member has been asked since, and knows that those are not new.
        for number in 2000..2010 {
            add(number..number + 1).await;
        }
        let before = cluster.bytes_sent(&MEMBERS);
        add(2010..2011).await;
        let bytes = cluster.bytes_sent(&MEMBERS) - before;
        assert!(bytes < 2000 * 240, "{bytes} bytes were sent");
    });
}

/// The members make each wait out the rest that follows another.
#[test]
fn wide_mappings_are_not_sent_again_and_again_while_they_wait() {
    const INDEXES: usize = 12;
    const MAPPING_BYTES: usize = 520_000;
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let fields = Vec::from_iter((0..998).map(|number| format!(r#""{number}":1"#))).join(",");
        let action = Action::Index(format!(r#"{{"{}":{{{fields}}}}}"#, "x".repeat(250)).into());
        let write = |number| {
            let (index, action) = (format!("wide-{number}"), action.clone());
            Write { index, expect: Expect::Nothing, id: None, action, if_seq: None, extras: None }
        };
        let writes = (0..INDEXES).map(write).collect();
        let before = cluster.bytes_sent(&GATEWAYS[..1]);
        let outcomes = ask(cluster, GATEWAYS[0], async |it| it.write(writes, None, 20 * SECOND).await).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
        let copies = (cluster.bytes_sent(&GATEWAYS[..1]) - before) / (INDEXES * MAPPING_BYTES);
        assert!(copies < 2, "each mapping was sent {copies} times");
    });
}

#[test]
fn the_mapping_of_an_index_that_is_deleted_is_not_sent_again() {
    Simulation::run(0, shape(), async |simulation @ Simulation { cluster, .. }| {
        megabytes_for_a_pin(simulation).await;
        let before = cluster.bytes_sent(&MEMBERS);
        ask(cluster, GATEWAYS[1], async |it| it.delete_index("large", None, 5 * SECOND).await).await.unwrap();
        for gateway in GATEWAYS {
            simulation.client().read(gateway).await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!((cluster.bytes_sent(&MEMBERS) - before) >> 20, 0);
    });
}

/// The network is slow enough that every member is asked for each epoch.
#[test]
fn each_node_gets_a_large_mapping_once_and_not_with_every_epoch() {
    const MAPPING_BYTES: usize = 500_000;
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let slow = cluster.impose(&[GATEWAYS, REPLICAS].concat(), &[SlowNetwork(SECOND / 10)]);
        let before = cluster.bytes_sent(&MEMBERS);
        let schema = Schema { meta: Some("x".repeat(MAPPING_BYTES)), ..Schema::default() };
        ask(cluster, GATEWAYS[0], async |it| it.create_index("large", 1, schema, 20 * SECOND).await).await.unwrap();
        for gateway in GATEWAYS.repeat(4) {
            let write = Write { action: Action::Index("{}".into()), ..Write::reissue("large", "1".into()) };
            let outcomes = ask(cluster, gateway, async |it| it.write(vec![write], None, 20 * SECOND).await).await;
            outcomes.unwrap()[0].result.as_ref().unwrap();
        }
        cluster.lift(slow);
        // Beside one for each other node, a member may pass the proposal on, and the leader sends it to the other two.
        let copies = (cluster.bytes_sent(&MEMBERS) - before) / MAPPING_BYTES;
        assert!(copies <= GATEWAYS.len() + REPLICAS.len() + MEMBERS.len(), "{copies} copies were sent");
    });
}

/// A slow network stands in for a large bulk, which takes longer to aim and to stage than the rules stay the same.
#[test]
fn writes_and_changes_of_their_mappings_rules_take_turns() {
    for source in ["{}", r#"{"new": 1}"#] {
        Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
            let create = async |it: Gateway| it.create_index("shop", 1, Schema::default(), 5 * SECOND).await;
            ask(cluster, GATEWAYS[0], create).await.unwrap();
            let _slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 10)]);
            let (changes, is_written) = (Cell::new(0), Cell::new(false));
            let change = async {
                while !is_written.get() {
                    let rule = format!(r#"{{"r{}": {{"match": "x", "mapping": {{}}}}}}"#, changes.get());
                    let change = MappingChange { templates: Some(vec![rule]), ..MappingChange::default() };
                    let remap = async move |it: Gateway| {
                        it.remap("shop", |_| Ok(change.clone()), Terms::default(), 5 * SECOND).await
                    };
                    ask(cluster, GATEWAYS[1], remap).await.unwrap();
                    changes.set(changes.get() + 1);
                    sleep(SECOND / 30).await;
                }
            };
            let write = async {
                for _ in 0..3 {
                    let before = changes.get();
                    let action = Action::Index(source.into());
                    let write = Write { action, ..Write::reissue("shop", "1".into()) };
                    let send = async |it: Gateway| it.write(vec![write], None, 10 * SECOND).await;
                    ask(cluster, GATEWAYS[0], send).await.unwrap()[0].result.as_ref().unwrap();
                    assert!(changes.get() > before);
                }
                is_written.set(true);
            };
            join(change, write).await;
        });
    }
}

/// It never comes again, since the new rules refuse it.
#[test]
fn a_write_that_a_change_has_turned_away_for_good_holds_up_no_other_change() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let create = async |it: Gateway| it.create_index("shop", 1, Schema::default(), 5 * SECOND).await;
        ask(cluster, GATEWAYS[0], create).await.unwrap();
        let _slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 10)]);
        let set = async |rule| {
            let change = MappingChange { unknown_fields: Some(rule), ..MappingChange::default() };
            let remap =
                async move |it: Gateway| it.remap("shop", |_| Ok(change.clone()), Terms::default(), SECOND).await;
            ask(cluster, GATEWAYS[1], remap).await.unwrap();
        };
        for number in 0..20 {
            let action = Action::Index(format!(r#"{{"f{number}": 1}}"#).into());
            let write = Write { action, ..Write::reissue("shop", "1".into()) };
            let send = async |it: Gateway| it.write(vec![write], None, 10 * SECOND).await;
            let forbid = async {
                sleep(number * SECOND / 20).await;
                set(UnknownFields::Refuse).await;
            };
            join(ask(cluster, GATEWAYS[0], send), forbid).await.0.unwrap();
            set(UnknownFields::Add).await;
        }
    });
}

/// Has a slow gateway refuse a write, while another is given what that lacks and then writes the same, at each moment
/// of the first one's way. No refusal may be of an epoch that has the other's document.
fn assert_refusals_hold_at_their_epochs<F: Future<Output = ()> + Send + 'static>(
    refusal: ErrorKind,
    write: fn(u32) -> Write,
    provide: fn(Gateway, u32) -> F,
) {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let create = async |it: Gateway| it.create_index("shop", 1, Schema::default(), 5 * SECOND).await;
        ask(cluster, GATEWAYS[1], create).await.unwrap();
        let _slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 10)]);
        let (mut applied, mut refused) = (0, 0);
        for number in 0..20 {
            let send =
                async move |it: Gateway| it.write(vec![write(number)], None, 10 * SECOND).await.unwrap().remove(0);
            let overtake = async {
                sleep(number * SECOND / 15).await;
                ask(cluster, GATEWAYS[1], |it| provide(it, number)).await;
                ask(cluster, GATEWAYS[1], send).await
            };
            let (slow, quick) = join(ask(cluster, GATEWAYS[0], send), overtake).await;
            quick.result.unwrap();
            match slow.result {
                Ok(_) => applied += 1,
                Err(error) => {
                    assert_eq!(error.kind, refusal);
                    assert!(slow.epoch < quick.epoch, "refused at {}, and taken at {}", slow.epoch, quick.epoch);
                    refused += 1;
                }
            }
        }
        assert!(applied > 0 && refused > 0, "{applied} were applied, and {refused} refused");
    });
}

fn write_to_late_name(number: u32) -> Write {
    Write { action: Action::Index("{}".into()), ..Write::reissue(&format!("late-{number}"), "1".into()) }
}

#[test]
fn an_index_that_a_write_did_not_find_is_still_missing_at_its_epoch() {
    assert_refusals_hold_at_their_epochs(ErrorKind::IndexNotFound, write_to_late_name, |it, number| async move {
        it.create_index(&format!("late-{number}"), 1, Schema::default(), 5 * SECOND).await.unwrap();
    });
}

#[test]
fn an_alias_that_a_write_did_not_find_is_still_missing_at_its_epoch() {
    assert_refusals_hold_at_their_epochs(ErrorKind::IndexNotFound, write_to_late_name, |it, number| async move {
        let alias = Alias::new(format!("late-{number}"), None);
        it.change_aliases(vec![AliasChange::Add("shop".into(), alias)], None, 5 * SECOND).await.unwrap();
    });
}

#[test]
fn a_field_whose_guessed_type_did_not_fit_is_still_unmapped_at_its_epoch() {
    let write = |number| {
        let action = Action::Index(format!(r#"{{"f{number}": [1, "oak"]}}"#).into());
        Write { action, ..Write::reissue("shop", "1".into()) }
    };
    assert_refusals_hold_at_their_epochs(ErrorKind::BadDocument, write, |it, number| async move {
        let fields = vec![Field::new(&format!("f{number}"), FieldKind::Keyword)];
        let change = MappingChange { fields, ..MappingChange::default() };
        it.remap("shop", |_| Ok(change.clone()), Terms::default(), 5 * SECOND).await.unwrap();
    });
}

#[test]
fn a_document_with_too_many_fields_still_has_too_many_at_its_epoch() {
    let write = |number| {
        let keys = Vec::from_iter((0..Schema::MAX_FIELDS).map(|key| format!(r#""k{key}": 1"#)));
        let action = Action::Index(format!(r#"{{"f{number}": {{{}}}}}"#, keys.join(",")).into());
        Write { action, ..Write::reissue("shop", "1".into()) }
    };
    async fn map(gateway: Gateway, field: Field) {
        let change = MappingChange { fields: vec![field], ..MappingChange::default() };
        gateway.remap("shop", |_| Ok(change.clone()), Terms::default(), 5 * SECOND).await.unwrap();
    }
    assert_refusals_hold_at_their_epochs(ErrorKind::IllegalArgument, write, |it, number| {
        map(it, Field::disabled(&format!("f{number}")))
    });
    assert_refusals_hold_at_their_epochs(ErrorKind::IllegalArgument, write, |it, number| {
        map(it, Field { flat: true, doc_values: false, ..Field::new(&format!("f{number}"), FieldKind::Keyword) })
    });
}

#[test]
fn a_document_with_too_many_nested_objects_still_has_too_many_at_its_epoch() {
    let write = |number: u32| {
        let variants = vec!["{}"; number as usize + 1].join(",");
        let action = Action::Index(format!(r#"{{"f{number}": 1, "variants": [{variants}]}}"#).into());
        Write { action, ..Write::reissue("shop", "1".into()) }
    };
    assert_refusals_hold_at_their_epochs(ErrorKind::BadDocument, write, |it, number| async move {
        let nested = Vec::from_iter((number == 0).then(|| "variants".to_string()));
        let settings = [(Schema::NESTED_OBJECTS_LIMIT.into(), Some((number + 1).to_string()))].into();
        let change = MappingChange { objects: nested.clone(), nested, settings, ..MappingChange::default() };
        it.remap("shop", |_| Ok(change.clone()), Terms::default(), 5 * SECOND).await.unwrap();
    });
}

#[test]
fn a_document_that_can_never_fit_is_refused_though_its_mapping_keeps_growing() {
    assert_is_refused_while_its_mapping_grows(r#"{"price": "ask", "new": 1}"#, ErrorKind::BadDocument);
}

#[test]
fn a_document_over_a_limit_is_refused_though_its_mapping_keeps_growing() {
    let keys = Vec::from_iter((0..Schema::MAX_FIELDS).map(|key| format!(r#""k{key}": 1"#))).join(",");
    assert_is_refused_while_its_mapping_grows(&format!("{{{keys}}}"), ErrorKind::IllegalArgument);
    assert_is_refused_while_its_mapping_grows(r#"{"new": 1, "variants": [{}, {}]}"#, ErrorKind::BadDocument);
}

#[test]
fn a_document_over_a_limit_is_refused_though_others_keep_bringing_flat_objects() {
    let keys = Vec::from_iter((0..Schema::MAX_FIELDS).map(|key| format!(r#""k{key}": 1"#))).join(",");
    let flat = |name: &str| Field { flat: true, doc_values: false, ..Field::new(name, FieldKind::Keyword) };
    assert_is_refused_while_it_gains(Some(flat), &format!("{{{keys}}}"), ErrorKind::IllegalArgument);
}

fn assert_is_refused_while_its_mapping_grows(source: &str, refusal: ErrorKind) {
    assert_is_refused_while_it_gains(None, source, refusal);
}

/// Without a `field` to declare, the writes bring their own.
fn assert_is_refused_while_it_gains(field: Option<fn(&str) -> Field>, source: &str, refusal: ErrorKind) {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let (objects, nested) = (vec!["variants".into()], vec!["variants".into()]);
        let settings = [(Schema::NESTED_OBJECTS_LIMIT.into(), "1".into())].into();
        let schema = Schema { objects, nested, settings, ..Schema::default() };
        let create = async |it: Gateway| it.create_index("shop", 1, schema, 5 * SECOND).await;
        ask(cluster, GATEWAYS[1], create).await.unwrap();
        let send = |source: String| {
            let write = Write { action: Action::Index(source.into()), ..Write::reissue("shop", "1".into()) };
            async move |it: Gateway| it.write(vec![write], None, 5 * SECOND).await
        };
        ask(cluster, GATEWAYS[1], send(r#"{"price": 1}"#.into())).await.unwrap();
        let _slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 10)]);
        let grow = async {
            for number in 0..100 {
                if let Some(field) = field {
                    let change =
                        MappingChange { fields: vec![field(&format!("f{number}"))], ..MappingChange::default() };
                    let remap = async move |it: Gateway| {
                        it.remap("shop", |_| Ok(change.clone()), Terms::default(), 5 * SECOND).await
                    };
                    ask(cluster, GATEWAYS[1], remap).await.unwrap();
                }
                ask(cluster, GATEWAYS[1], send(format!(r#"{{"f{number}": 1}}"#))).await.unwrap();
                sleep(SECOND / 20).await;
            }
        };
        let (outcomes, ()) = join(ask(cluster, GATEWAYS[0], send(source.into())), grow).await;
        assert_eq!(outcomes.expect("it was never judged")[0].result.as_ref().unwrap_err().kind, refusal);
    });
}

/// Makes `shop` with its rules suspended, as a restore does. Gives the name to fill it by.
async fn begin_restore(gateway: &Gateway) -> Result<String, epochal_model::Error> {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let (sharding, terms) = (epochal_model::Sharding { shards: 1, ..Default::default() }, Terms::default());
    let token = FillToken { job: 1, number: 1 };
    let fill = Fill {
        token: Some(token),
        phase: FillPhase::RulesSuspended,
        aliases: Vec::new(),
        withheld: Default::default(),
    };
    gateway.create_to_fill("shop", sharding, schema, fill, terms, 5 * SECOND).await.map(|()| token.to_string())
}

#[test]
fn no_patch_passes_with_unknown_fields_during_a_restore_because_it_follows_a_conflict() {
    for shape in [shape(), shape().of_previous_build()] {
        Simulation::run(0, shape, async |Simulation { cluster, .. }| {
            let outcomes = ask(cluster, GATEWAYS[0], async |it| {
                let own = begin_restore(&it).await?;
                let write = |index: &str, action| Write { action, ..Write::reissue(index, "1".into()) };
                let restored = write(&own, Action::Create(r#"{"colour": "red"}"#.into()));
                it.write(vec![restored], None, 5 * SECOND).await?;
                let conflict = Write { if_seq: Some(99), ..write("shop", Action::Index("{}".into())) };
                let patch = Action::Update(Update { patch: "{}".into(), upsert: None, detect_noop: false });
                it.write(vec![conflict, write("shop", patch)], None, 5 * SECOND).await
            });
            let errors = outcomes.await.unwrap().into_iter().map(|it| it.result.err().map(|error| error.kind));
            assert_eq!(Vec::from_iter(errors), [ErrorKind::VersionConflict, ErrorKind::UnmappedForNow].map(Some));
        });
    }
}

#[test]
fn no_patch_is_merged_with_unknown_fields_that_a_restore_has_only_just_brought() {
    patch_as_a_restore_brings_the_document(shape());
}

/// A gateway reads the document that a patch is for, to refuse the fields that the index would ignore for now.
fn patch_as_a_restore_brings_the_document(shape: Shape) {
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let own = ask(cluster, GATEWAYS[1], async |it| begin_restore(&it).await).await.unwrap();
        let _slow = cluster.impose(&GATEWAYS[..1], &[SlowNetwork(SECOND / 10)]);
        for number in 0..20 {
            let send = |index: &str, action| {
                let write = Write { action, ..Write::reissue(index, number.to_string()) };
                async move |it: Gateway| it.write(vec![write], None, 10 * SECOND).await.unwrap().remove(0).result
            };
            let restore = async {
                sleep(number * SECOND / 15).await;
                ask(cluster, GATEWAYS[1], send(&own, Action::Create(r#"{"colour": "red"}"#.into()))).await
            };
            let patch = Action::Update(Update { patch: "{}".into(), upsert: None, detect_noop: false });
            let (patched, restored) = join(ask(cluster, GATEWAYS[0], send("shop", patch)), restore).await;
            restored.unwrap();
            assert!(patched.is_err(), "a patch has met a document that its gateway had not read, in round {number}");
        }
    });
}

#[test]
fn a_point_in_time_that_is_refused_during_a_long_outage_does_not_stay_open() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        let create = async |it: Gateway| it.create_index("shop", 1, Schema::default(), 5 * SECOND).await;
        ask(cluster, GATEWAYS[0], create).await.unwrap();
        let outage = cluster.impose(&REPLICAS[1..], &[Frozen]);
        let open = async |it: Gateway| it.open_pin("shop", WallTime(0), 3600 * SECOND, SECOND).await;
        assert_eq!(ask(cluster, GATEWAYS[0], open).await.unwrap_err().kind, ErrorKind::Unavailable);
        sleep(15 * SECOND).await;
        cluster.lift(outage);
        sleep(30 * SECOND).await;
        let pins = ask(cluster, GATEWAYS[0], async |it| it.pins(5 * SECOND).await).await.unwrap();
        assert!(pins.is_empty(), "a refused point in time is open");
    });
}

#[test]
fn a_limited_key_does_not_follow_an_alias_that_moves_during_its_write() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        for name in ["ours", "theirs"] {
            let create = async move |it: Gateway| it.create_index(name, 1, Schema::default(), 5 * SECOND).await;
            ask(cluster, GATEWAYS[1], create).await.unwrap();
        }
        let change = async |changes| {
            ask(cluster, GATEWAYS[1], async |it| it.change_aliases(changes, None, 5 * SECOND).await).await.unwrap()
        };
        let mut ends = Vec::new();
        for number in 0..80 {
            let name = format!("alias-{number}");
            let add = |index: &str| AliasChange::Add(index.into(), Alias::new(name.clone(), None));
            change(vec![add("ours")]).await;
            let write = Write { action: Action::Index("{}".into()), ..Write::reissue(&name, "1".into()) };
            let send = async move |it: Gateway| {
                let indexes = Some(vec!["ours".into()]);
                let key = ApiKey {
                    digest: [0; 32],
                    may_write: true,
                    indexes,
                    filter: None,
                    application: "a".into(),
                    renumbered: Default::default(),
                };
                sleep(Duration::from_millis(number)).await;
                let limited = it.limited_to(key.into(), |_, _, _| unreachable!("it has no filter"));
                limited.write(vec![write], None, 5 * SECOND).await
            };
            let switch = async {
                sleep(Duration::from_millis(40)).await;
                change(vec![AliasChange::Remove("ours".into(), name.clone()), add("theirs")]).await
            };
            let (outcomes, ()) = join(ask(cluster, GATEWAYS[0], send), switch).await;
            ends.push(outcomes.map(|mut it| it.remove(0).aliased).map_err(|error| error.kind));
        }
        let allowed = [Ok(Some("ours".into())), Err(ErrorKind::Forbidden)];
        assert!(ends.iter().all(|end| allowed.contains(end)), "{ends:?}");
        assert!(allowed.iter().all(|end| ends.contains(end)), "{ends:?}");
    });
}

#[test]
fn a_document_at_fault_in_a_new_field_is_refused_though_its_mapping_keeps_growing() {
    assert_is_refused_while_its_mapping_grows(r#"{"sizes": [38, "XL"]}"#, ErrorKind::BadDocument);
}
