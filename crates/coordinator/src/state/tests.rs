mod idempotency;

use super::pins::MAX_PINS;
use super::*;
use crate::Target;
use crate::server::quorum::QuorumTracker;
use epochal_compat::{ClusterVersion, Supported};
use epochal_model::{
    Alias, Analyzers, Error, ErrorKind, Field, FieldKind, GroupId, IdempotencyKey, MappingChange, Member, Namesakes,
    NodeId, Order, PartitionId, Pipeline, Roles, Schema, Sharding, Size, Term, Tokenizer, UnknownFields, WordFilter,
};
use std::num::NonZeroU16;

const INDEX: IndexId = IndexId(1);

fn registration(node: u16, replaces: u64) -> Registration {
    let roles = Roles { documents: true, terms: true, ..Roles::default() };
    let member = Member { name: format!("n{node}"), zone: format!("z{node}"), roles, address: format!("n{node}:1") };
    let size = Size { nodes: 3, partitions: NonZeroU16::new(1), groups: NonZeroU16::new(1), origin: Epoch(0) };
    let founding = Some(Founding { cluster: 7, size, copies: 3 });
    Registration {
        member,
        seat: None,
        new: false,
        replaces,
        founding,
        versions: Supported::BUILD,
        takes_back: Since(false),
        stamp: Since(None),
        random: Since(None),
    }
}

/// Three nodes in their first incarnation, and one index, made in epoch 1.
pub fn cluster() -> State {
    let mut state = State::default();
    (0..3).for_each(|node| drop(state.register(registration(node, 0))));
    decide(
        &mut state,
        0,
        Intent::CreateIndex(
            "things".into(),
            Sharding { shards: 4, ..Sharding::default() },
            Schema::default(),
            Vec::new(),
        ),
    );
    state
}

fn incarnation(node: u16, number: u64) -> Incarnation {
    Incarnation { node: NodeId(node), number }
}

pub fn batch() -> Batch {
    let shares = vec![Share { index: INDEX, partition: PartitionId(0), writes: 2 }];
    let targets = vec![Target { name: "things".into(), index: INDEX, rules: 0, routing: Default::default() }];
    Batch { targets, shares, stagers: vec![incarnation(0, 1), incarnation(1, 1)], ..Batch::default() }
}

fn propose(state: &mut State, number: u64, deadline: LogTime, intent: Intent) -> Verdict {
    let proposals = vec![Proposal::new(ProposalId { gateway: 1, number }, deadline, intent)];
    state.seal(Seal { proposals, ..Seal::default() }).remove(0)
}

pub fn decide(state: &mut State, number: u64, intent: Intent) -> Decision {
    match propose(state, number, state.time() + PROPOSAL_TTL, intent) {
        Verdict::Decided(decision) => decision,
        verdict => panic!("{verdict:?}"),
    }
}

pub fn pass(state: &mut State, elapsed: Duration) -> EpochHead {
    let expiry = Since(state.time() + elapsed);
    state.seal(Seal { elapsed, horizon: state.sealed, expiry, ..Seal::default() });
    state.history.back().unwrap().head.clone()
}

fn batches_sealed(state: &State) -> usize {
    state.history.iter().map(|sealed| sealed.batches.len()).sum()
}

#[test]
fn trap_3_a_batch_whose_stager_restarted_is_not_sealed() {
    let mut state = cluster();
    state.register(registration(1, 1));
    assert!(matches!(propose(&mut state, 1, LogTime(9), Intent::Write(batch())), Verdict::StagerRestarted));
    assert_eq!(batches_sealed(&state), 0);

    let restaged = Batch { stagers: vec![incarnation(0, 1), incarnation(1, 2)], ..batch() };
    assert!(matches!(propose(&mut state, 1, LogTime(9), Intent::Write(restaged)), Verdict::Decided(_)));
}

#[test]
fn trap_3_reports_of_an_earlier_incarnation_do_not_count() {
    let mut state = cluster();
    let mut quorum = QuorumTracker::default();
    for set in [ReplicaSet::Partition(PartitionId(0)), ReplicaSet::Group(GroupId(0))] {
        [9, 7, 2]
            .into_iter()
            .zip(0..)
            .for_each(|(durable, node)| quorum.record(set, incarnation(node, 1), Epoch(durable)));
    }
    assert_eq!(quorum.watermark_above(Epoch(0), &state.roster, &state.incarnations), Some(Epoch(7)));
    state.register(registration(0, 1));
    assert_eq!(quorum.watermark_above(Epoch(0), &state.roster, &state.incarnations), Some(Epoch(2)));
}

#[test]
fn a_delayed_registration_does_not_end_a_later_incarnation() {
    let mut state = cluster();
    assert!(matches!(state.register(registration(0, 1)), Admission::Joined(_)));
    assert!(matches!(state.register(registration(0, 1)), Admission::Replace(2)));
}

#[test]
fn trap_4_a_resubmitted_batch_keeps_its_first_epoch() {
    let mut state = cluster();
    let first = decide(&mut state, 1, Intent::Write(batch()));
    state.register(registration(1, 1));
    assert_eq!(decide(&mut state, 1, Intent::Write(batch())).epoch, first.epoch);
    assert_eq!(batches_sealed(&state), 1);
}

#[test]
fn trap_6_a_batch_is_not_sealed_once_its_slices_may_be_gone() {
    let mut state = cluster();
    pass(&mut state, Duration::from_millis(10));
    assert!(matches!(propose(&mut state, 1, LogTime(9), Intent::Write(batch())), Verdict::Expired));
}

fn opening(index: Option<&str>, keep_alive: Duration) -> Intent {
    Intent::OpenPin { index: index.map(Into::into), keep_alive, token: 7 }
}

#[test]
fn a_pin_lasts_while_it_is_renewed() {
    let mut state = cluster();
    let minute = Duration::from_secs(60);
    let Ok(Outcome::Opened(pin)) = decide(&mut state, 1, opening(None, minute)).outcome else { panic!() };
    assert!(state.history.back().unwrap().head.pinned);
    assert_eq!(pass(&mut state, minute).unpinned, []);
    assert!(state.renew(pin, minute));
    assert_eq!(pass(&mut state, minute).unpinned, []);
    assert_eq!(pass(&mut state, minute).unpinned, []);
    assert_eq!(pass(&mut state, minute).unpinned, [pin.epoch]);
    assert!(!state.renew(pin, minute));
}

#[test]
fn a_deleted_index_is_dropped_only_when_no_pin_can_see_it() {
    let mut state = cluster();
    let minute = Duration::from_secs(60);
    decide(&mut state, 1, opening(None, minute));
    decide(&mut state, 2, Intent::DeleteIndex("things".into()));
    assert!(matches!(decide(&mut state, 3, Intent::Write(batch())).outcome, Ok(Outcome::Outdated)));
    assert_eq!(pass(&mut state, minute).dropped, []);
    assert_eq!(pass(&mut state, minute).dropped, [INDEX]);
}

#[test]
fn a_point_in_time_keeps_another_index_only_if_it_has_named_that() {
    for (others, dropped) in [(vec![], &[INDEX][..]), (vec![INDEX], &[])] {
        let (mut state, minute) = (cluster(), Duration::from_secs(60));
        decide(&mut state, 1, Intent::CreateIndex("small".into(), Sharding::default(), Schema::default(), Vec::new()));
        let (index, others) = ("small".into(), Since(Some(others)));
        decide(
            &mut state,
            2,
            Intent::OpenPointInTime {
                index,
                keep_alive: 9 * minute,
                token: 7,
                now: WallTime(0),
                others,
                holder: Since(None),
                owner: Since(None),
            },
        );
        assert!(state.renew(Pin { epoch: state.sealed, token: 7 }, 9 * minute));
        decide(&mut state, 3, Intent::DeleteIndex("things".into()));
        assert_eq!(pass(&mut state, minute).dropped, dropped);
    }
}

#[test]
fn an_alias_of_a_pinned_epoch_does_not_come_to_mean_the_index_that_is_left() {
    let (mut state, minute) = (cluster(), Duration::from_secs(60));
    for (number, name) in [(1, "old"), (2, "new")] {
        let aliases = ["both".into(), format!("only-{name}")].map(|name| epochal_model::Alias::new(name, None));
        decide(
            &mut state,
            number,
            Intent::CreateIndex(name.into(), Sharding::default(), Schema::default(), aliases.into()),
        );
    }
    let (index, others, holder, owner) = ("things".into(), Since(Some(Vec::new())), Since(None), Since(None));
    decide(
        &mut state,
        3,
        Intent::OpenPointInTime { index, keep_alive: 9 * minute, token: 7, now: WallTime(0), others, holder, owner },
    );
    let epoch = state.sealed;
    assert!(state.renew(Pin { epoch, token: 7 }, 9 * minute));
    decide(&mut state, 4, Intent::DeleteIndex("old".into()));
    assert_eq!(pass(&mut state, minute).dropped.len(), 1);
    let refusal = |name| state.catalog.index_at(name, epoch).err().map(|error| error.kind);
    assert_eq!(refusal("both"), Some(ErrorKind::IllegalArgument));
    assert_eq!(refusal("only-old"), Some(ErrorKind::IndexNotFound));
    (0..3).for_each(|_| drop(pass(&mut state, 9 * minute)));
    assert_eq!(state.catalog.links.len(), 2);
}

#[test]
fn dropping_an_index_raises_the_catalogs_version_by_one_as_in_the_last_release() {
    let mut state = cluster();
    decide(&mut state, 1, Intent::DeleteIndex("things".into()));
    let version = state.catalog.version;
    assert_eq!(pass(&mut state, Duration::from_secs(60)).dropped, [INDEX]);
    assert_eq!(state.catalog.version, version + 1);
}

#[test]
fn a_slow_read_gets_its_pin_however_many_clients_hold() {
    let mut state = cluster();
    let day = Duration::from_secs(86_400);
    let mut open = |number, index: Option<&str>| decide(&mut state, number, opening(index, day));
    assert_eq!((1..400).filter(|&number| open(number, Some("things")).outcome.is_ok()).count(), MAX_PINS);
    assert!(open(400, None).outcome.is_ok());
}

#[test]
fn no_number_of_epochs_ends_a_pin() {
    let mut state = cluster();
    decide(&mut state, 1, opening(Some("things"), Duration::from_secs(60))).outcome.unwrap();
    state.sealed.0 += 1 << 30;
    assert_eq!(pass(&mut state, Duration::ZERO).unpinned, []);
}

fn point(state: &mut State, number: u64, index: &str) {
    let add = AliasChange::Add(index.into(), Alias::new("live".into(), None));
    let remove = state.catalog.is_alias("live").then(|| AliasChange::Remove("*".into(), "live".into()));
    decide(state, number, Intent::ChangeAliases(remove.into_iter().chain([add]).collect())).outcome.unwrap();
}

/// With a second index, "others", and "live" leading to the first.
fn cluster_with_an_alias() -> State {
    let mut state = cluster();
    let sharding = Sharding { shards: 4, ..Sharding::default() };
    decide(&mut state, 1, Intent::CreateIndex("others".into(), sharding, Schema::default(), Vec::new()));
    point(&mut state, 2, "things");
    state
}

#[test]
fn a_batch_that_was_resolved_through_an_old_alias_is_never_sealed_even_if_the_alias_returns() {
    let mut state = cluster_with_an_alias();
    let write = Intent::Write(Batch { targets: vec![state.catalog.target("live").unwrap().0], ..batch() });
    for (number, index) in [(4, "others"), (5, "things")] {
        point(&mut state, number, index);
        assert!(matches!(decide(&mut state, 3, write.clone()).outcome, Ok(Outcome::Outdated)));
    }
    assert_eq!(batches_sealed(&state), 0);
}

#[test]
fn an_old_alias_is_kept_for_as_long_as_its_epochs_can_be_read() {
    let mut state = cluster_with_an_alias();
    let pinned = decide(&mut state, 3, opening(None, Duration::from_secs(60))).epoch;
    point(&mut state, 4, "others");
    pass(&mut state, Duration::ZERO);
    assert_eq!(state.catalog.index_at("live", pinned).unwrap().name, "things");
    assert_eq!(state.catalog.index_at("live", state.sealed).unwrap().name, "others");
    pass(&mut state, Duration::from_secs(120));
    assert_eq!(state.catalog.links.len(), 1);
}

#[test]
fn all_the_writes_of_an_epoch_get_the_mapping_that_it_ends_with() {
    let mut state = cluster();
    let change = MappingChange { objects: vec!["seller".into()], ..MappingChange::default() };
    let intents = [Intent::Write(batch()), Intent::Remap(batch().targets.remove(0), change)];
    let proposal = |(intent, number)| Proposal::new(ProposalId { gateway: 2, number }, LogTime(9), intent);
    state.seal(Seal { proposals: intents.into_iter().zip(0..).map(proposal).collect(), ..Seal::default() });
    assert_eq!(state.history.back().unwrap().indexes[0].schema.objects, ["seller"]);
}

#[test]
fn placements_and_what_settlements_leave_behind_are_bounded_in_bytes() {
    let mut state = cluster();
    let mut numbers = 1..;
    let mut succeeds = |state: &mut State, intent| match decide(state, numbers.next().unwrap(), intent).outcome {
        Ok(_) => true,
        Err(error) if error.kind == ErrorKind::OverBudget => false,
        Err(error) => panic!("{error}"),
    };
    let term = |number| Term::id(&format!("{number:048}"));
    let terms_of = |state: &State, index| state.catalog.current().nth(index).unwrap().splits.len();
    let catalog_bytes = |state: &State| epochal_compat::encode(&state.catalog).len();

    for index in 2..20 {
        let sharding = Sharding { shards: 1024, ..Sharding::default() };
        assert!(succeeds(&mut state, Intent::CreateIndex(index.to_string(), sharding, Schema::default(), Vec::new())));
        for number in 0..Index::MAX_SPLITS {
            succeeds(&mut state, Intent::PlaceTerm(IndexId(index), term(number), (900..932).collect()));
        }
    }
    assert!(terms_of(&state, 1) > 100 && terms_of(&state, 1) < Index::MAX_SPLITS);
    assert_eq!(terms_of(&state, 18), 0);
    assert!(catalog_bytes(&state) < 150 << 10, "{}", catalog_bytes(&state));

    let settle = |number| Intent::SettleTerm(IndexId(2), term(number), 0);
    let settled = (0..100).take_while(|&number| succeeds(&mut state, settle(number))).count();
    assert!(settled < 100 && catalog_bytes(&state) < 1300 << 10, "{settled}: {}", catalog_bytes(&state));
    pass(&mut state, Duration::ZERO);
    assert!(succeeds(&mut state, settle(settled)));

    let home = state.catalog.current().nth(1).unwrap().shard_of(term(0).as_bytes());
    assert!(succeeds(&mut state, Intent::PlaceTerm(IndexId(2), term(0), vec![home])));
}

#[test]
fn a_look_at_a_log_refuses_the_old_build_that_registered_after_an_upgrade() {
    let Supported { oldest, .. } = Supported::BUILD;
    let register =
        |node, replaces, versions| Command::Register(Registration { versions, ..registration(node, replaces) });
    let old = Supported { oldest, newest: oldest };
    let founding = (0..3).map(|node| register(node, 0, old));
    let upgrade = (0..3).map(|node| register(node, 1, Supported::BUILD));
    let going_back = [Command::Change(Change::Order(Order::FinishUpgrade)), register(0, 2, old)];
    let state = State::registered_by(&[], founding.chain(upgrade).chain(going_back)).unwrap();
    assert_eq!(state.incarnations, [2, 2, 2]);
}

#[test]
fn the_cluster_version_rises_only_when_every_node_supports_the_next_and_then_none_can_go_back() {
    let mut state = cluster();
    let [now, next, later] = [0, 1, 2].map(|step| ClusterVersion(ClusterVersion::NEWEST.0 + step));
    let restart = |state: &mut State, node, oldest, newest| {
        let registration = registration(node, state.incarnations[usize::from(node)]);
        match state.register(Registration { versions: Supported { oldest, newest }, ..registration }) {
            Admission::Joined(joined) => Ok(joined.cluster_version),
            Admission::Refused(reason) => Err(reason),
            other => panic!("{other:?}"),
        }
    };
    let finish = |state: &mut State| state.change(Change::Order(Order::FinishUpgrade)).map(|it| it.cluster_version);

    assert_eq!(finish(&mut state), Ok(now));
    assert!(restart(&mut state, 0, next, later).unwrap_err().contains("too new"));
    for node in 0..3 {
        assert_eq!(restart(&mut state, node, now, next), Ok(now));
    }
    assert_eq!(restart(&mut state, 1, now, now), Ok(now));
    assert!(finish(&mut state).unwrap_err().ends_with("upgrade or remove n1"));

    assert_eq!(restart(&mut state, 1, now, next), Ok(now));
    assert_eq!(finish(&mut state), Ok(next));
    assert!(restart(&mut state, 1, now, now).unwrap_err().contains("too old"));
    assert_eq!(restart(&mut state, 0, next, later), Ok(next));
}

#[test]
fn only_a_restore_passes_the_limit_on_indexes() {
    let mut state = cluster();
    let mut create = |limits, number: usize| {
        state.create_index(number.to_string(), Sharding::default(), Schema::default(), Vec::new(), limits).is_ok()
    };
    assert!((1..crate::catalog::MAX_INDEXES).all(|number| create(Limits::Enforced, number)));
    assert!(!create(Limits::Enforced, 5000) && create(Limits::Waived, 5001));
}

pub fn remap(state: &mut State, change: MappingChange) -> Decision {
    let target = state.catalog.target("things").unwrap().0;
    decide(state, state.sealed.0, Intent::Remap(target, change))
}

/// Otherwise a stream of such documents keeps a large bulk from ever being sealed.
#[test]
fn an_object_that_a_document_brings_turns_no_batch_away() {
    for rule in [UnknownFields::Add, UnknownFields::TemplateOrIgnore] {
        let mut state = cluster();
        let object = |name: &str| MappingChange { objects: vec![name.into()], ..MappingChange::default() };
        let unknown_fields_in = [("lax".into(), UnknownFields::Ignore)].into();
        remap(&mut state, MappingChange { unknown_fields: Some(rule), unknown_fields_in, ..object("lax") });
        let target = state.catalog.target("things").unwrap().0;
        remap(&mut state, object("brought"));
        assert!(state.catalog.holds(&target), "{rule:?}");

        let requested = Intent::RemapAll(vec![(target.clone(), object("requested"))]);
        decide(&mut state, 100, requested);
        assert_eq!(state.catalog.holds(&target), rule == UnknownFields::Add);
    }
}

fn pin(state: &mut State) -> Pin {
    let open = Intent::OpenPin { index: None, keep_alive: Duration::from_secs(3600), token: 0 };
    let Ok(Outcome::Opened(pin)) = decide(state, state.sealed.0, open).outcome else { panic!() };
    pin
}

#[test]
fn former_rules_are_kept_for_just_the_epochs_that_can_be_read() {
    let mut state = cluster();
    let meta = |text: &str| MappingChange { meta: Some(text.into()), ..MappingChange::default() };
    let analyzers = Some(Analyzers { definition: "new".into(), ..Analyzers::default() });
    remap(&mut state, meta("first"));
    let pin = pin(&mut state);
    let second = remap(&mut state, meta("second")).epoch;
    remap(&mut state, meta("third"));
    let last = remap(&mut state, MappingChange { analyzers, ..meta("last") }).epoch;
    let at = |state: &State, epoch| {
        let mut index = state.catalog.current().next().unwrap().clone();
        state.catalog.rewind_rules(&mut index, epoch);
        format!("{} {}", index.schema.meta.as_ref().unwrap(), index.schema.analyzers.definition)
    };
    assert_eq!([pin.epoch, second, last].map(|epoch| at(&state, epoch)), ["first ", "second ", "last new"]);

    let kept = |state: &State| state.catalog.entries[0].former_rules.0.len();
    pass(&mut state, Duration::ZERO);
    assert_eq!((at(&state, pin.epoch).as_str(), kept(&state)), ("first ", 2));
    decide(&mut state, 99, Intent::ClosePin(pin)).outcome.unwrap();
    assert_eq!(kept(&state), 0);
}

#[test]
fn epochs_carry_no_synonyms() {
    let mut state = cluster();
    let rules = (0..1000).map(|word| (vec![word.to_string()], [vec!["any".to_owned()]].into())).collect();
    let filters = vec![WordFilter::Synonyms(rules)];
    let analyzer =
        Some(Pipeline { char_filters: Vec::new(), tokenizer: Tokenizer::Standard, filters, rules: Default::default() });
    let by_name = [("asked".into(), Namesakes { analyzer, normalizer: None })].into();
    let analyzers = Some(Analyzers { by_name, definition: "as given".into(), ..Analyzers::default() });
    remap(&mut state, MappingChange { analyzers, ..MappingChange::default() });
    let (target, index) = state.catalog.target("things").unwrap();
    let whole = index.schema.weight();
    decide(&mut state, 7, Intent::Write(Batch { targets: vec![target], ..batch() }));
    let carried = &state.history.back().unwrap().indexes[0].schema;
    assert_eq!(carried.analyzers.definition, "as given");
    assert!(carried.weight() < whole / 100);
}

#[test]
fn an_abridged_catalog_is_completed_from_any_earlier_version() {
    let mut state = cluster();
    let mut abridger = crate::catalog::Abridger::default();
    let mut versions: Vec<Arc<Catalog>> = vec![Arc::default(), state.catalog.clone()];
    for step in 0..60_u64 {
        // The member looks at every fourth step, by when much has been undone.
        match step % 12 {
            0 | 1 | 4 | 5 => {
                drop(remap(&mut state, MappingChange { meta: Some((step % 2).to_string()), ..Default::default() }))
            }
            6 => drop(decide(
                &mut state,
                100 + step,
                Intent::CreateIndex("other".into(), Sharding::default(), Schema::default(), Vec::new()),
            )),
            8 => drop(decide(&mut state, 100 + step, Intent::DeleteIndex("other".into()))),
            3 | 7 | 10 => drop(pass(&mut state, Duration::ZERO)),
            _ => drop(pin(&mut state)),
        }
        for known in versions.iter().filter(|_| step % 4 == 3) {
            let (mut catalog, omitted) = abridger.abridge(&state.catalog, known.version);
            catalog.complete(&omitted, known);
            assert_eq!(format!("{catalog:?}"), format!("{:?}", state.catalog));
        }
        versions.push(state.catalog.clone());
    }
}

#[test]
fn aliases_that_were_left_out_are_completed_from_any_earlier_version() {
    use epochal_model::{Alias, AliasChange};
    let mut state = cluster();
    let index = state.catalog.current().next().unwrap().name.clone();
    let mut abridger = crate::catalog::Abridger::default();
    let mut versions: Vec<Arc<Catalog>> = vec![Arc::default(), state.catalog.clone()];
    for step in 0..120_u64 {
        let add = |number: u64| AliasChange::Add(index.clone(), Alias::new(format!("a{}", number % 7), None));
        let changes = match step % 5 {
            0 => vec![add(step), add(step + 1), add(step + 3), add(step)],
            1 => vec![add(step / 5)],
            2 => vec![AliasChange::Remove(index.clone(), format!("a{}", step % 7))],
            _ => Vec::new(),
        };
        if changes.is_empty() {
            pass(&mut state, Duration::ZERO);
        } else {
            decide(&mut state, 100 + step, Intent::ChangeAliases(changes));
        }
        for known in versions.iter().filter(|known| step % 4 != 0 && known.version < state.catalog.version) {
            let (mut catalog, omitted) = abridger.abridge(&state.catalog, known.version);
            catalog.complete(&omitted, known);
            assert_eq!(format!("{catalog:?}"), format!("{:?}", state.catalog));
        }
        versions.push(state.catalog.clone());
    }
    assert!((4..30).contains(&state.catalog.links.len()), "some were forgotten");
}

#[test]
fn what_was_replaced_is_bounded_while_it_can_be_read() {
    let mut state = cluster();
    let mut replace = |number: usize| {
        let templates = Some(vec![(number % 10).to_string().repeat(1 << 20)]);
        remap(&mut state, MappingChange { templates, ..MappingChange::default() }).outcome.err()
    };
    assert_eq!((0..20).find_map(&mut replace).unwrap().kind, ErrorKind::Overloaded);
    pass(&mut state, Duration::ZERO);
    remap(&mut state, MappingChange { templates: Some(Vec::new()), ..MappingChange::default() }).outcome.unwrap();
}

#[test]
fn the_limit_on_weight_holds_only_against_growth() {
    let mut state = cluster();
    let heavy = |bytes| MappingChange { meta: Some("x".repeat(bytes)), ..MappingChange::default() };
    let (target, _) = state.catalog.target("things").unwrap();
    state.remap(&target, heavy(14 << 20), Limits::Waived, &mut Draft::default()).unwrap();
    assert_eq!(remap(&mut state, heavy(15 << 20)).outcome.unwrap_err().kind, ErrorKind::IllegalArgument);
    remap(&mut state, heavy(13 << 20)).outcome.unwrap();
    let fields = Vec::from_iter((0..50).map(|field| Field::new(&format!("attribute_{field}"), FieldKind::Long)));
    for number in 1..crate::catalog::MAX_INDEXES {
        let small = Schema { fields: fields.clone(), ..Schema::default() };
        state.create_index(number.to_string(), Sharding::default(), small, Vec::new(), Limits::Enforced).unwrap();
    }
    decide(&mut state, 99, Intent::DeleteIndex("things".into())).outcome.unwrap();
}

#[test]
fn the_log_keeps_a_replaced_members_old_machine_out_before_anything_is_committed() {
    use epochal_consensus::StateMachine;
    let member = |seat: u16, replaces| Registration { seat: Some(seat.into()), ..registration(seat, replaces) };
    let mut successor = Registration { new: true, ..member(0, 1) };
    successor.member.address = "elsewhere:1".into();
    let log = [member(0, 0), member(1, 0), member(2, 0), successor];
    let peers = vec![epochal_platform::rpc::Peer::anyone_at(""); 3];
    let seat = crate::Seat {
        peers,
        me: 0,
        may_found: false,
        absent: None,
        is_absent_for_good: false,
        receipt: Vec::new(),
        takes_back: false,
        vacate_after: crate::VACATE_AFTER,
    };
    let objection = |address, entries: usize| {
        let commands = log[..entries].iter().cloned().map(Command::Register);
        crate::server::ledger::Ledger::objection(&seat, address, &[], commands)
    };
    assert_eq!([objection("n0:1", 3), objection("elsewhere:1", 4), objection("moved:1", 4)], [None, None, None]);
    assert!(objection("n0:1", 4).unwrap().contains("replaced by the node at elsewhere:1"));
}

#[test]
fn a_pin_that_is_never_renewed_lapses_soon_whatever_its_keep_alive() {
    let (mut state, day) = (cluster(), Duration::from_secs(86_400));
    let [_, Ok(Outcome::Opened(claimed))] =
        [1, 2].map(|number| decide(&mut state, number, opening(Some("things"), day)).outcome)
    else {
        panic!()
    };
    assert!(state.renew(claimed, day));
    (0..2).for_each(|_| drop(pass(&mut state, UNCLAIMED_PIN_LIFE)));
    assert!(state.catalog.pins.iter().map(|info| info.pin).eq([claimed]));
}

/// Otherwise a log that has lost its end could confirm another epoch of that number, before the replicas report again.
#[test]
fn reports_that_reach_a_member_before_its_roster_still_prove_how_far_the_log_had_got() {
    let mut quorum = QuorumTracker::default();
    quorum.record_claim(ReplicaSet::Partition(PartitionId(0)), Epoch(75));
    assert_eq!(quorum.take_proof(&Roster::default()), None);
    assert_eq!(quorum.take_proof(&cluster_with_an_alias().roster), Some(Epoch(75)));
}

/// Gateways compare the versions that they get from members of both builds.
#[test]
fn the_first_epoch_raises_the_catalogs_version_as_in_the_last_release() {
    let mut state = State::default();
    Arc::make_mut(&mut state.roster).set_cluster_version(Supported::BUILD.oldest);
    state.note_cluster_version();
    assert_eq!(state.catalog.version, 2);
}

/// As if the epochs so far had been of a version that is no longer served.
fn pass_for_upgraded(state: &mut State) {
    Arc::make_mut(&mut state.catalog).first_epochs.0 = vec![(state.sealed.next(), state.roster.cluster_version)];
}

#[test]
fn leftovers_last_until_the_horizon_has_passed_the_upgrade_and_its_pins_and_conversions_have_ended() {
    use crate::Leftover::{Commands, Conversions, Pins};
    let mut state = cluster();
    let Ok(Outcome::Opened(pin)) = decide(&mut state, 1, opening(None, Duration::from_secs(3600))).outcome else {
        panic!()
    };
    assert_eq!(state.leftovers(), [], "a cluster that has never been upgraded has none");

    pass_for_upgraded(&mut state);
    let conversion = epochal_model::Conversion { done: 0, end: 1, since: state.sealed };
    Arc::make_mut(&mut state.catalog).conversions.0.insert(INDEX, conversion);
    assert_eq!(state.leftovers(), [Pins(1), Conversions(vec!["things".into()]), Commands]);
    Arc::make_mut(&mut state.catalog).conversions.0.clear();
    decide(&mut state, 2, Intent::ClosePin(pin));
    state.horizon = state.sealed;
    assert_eq!(state.leftovers(), []);
}

#[test]
fn a_later_scroll_is_a_leftover_only_if_it_has_inherited_its_slices() {
    for (token, count) in [(0x100, 0), (0x118, 1), (0x119, 0)] {
        let mut state = cluster();
        pass_for_upgraded(&mut state);
        let (keep_alive, now) = (Duration::from_secs(60), WallTime(0));
        decide(&mut state, 1, Intent::OpenScroll { keep_alive, token, now, holder: Since(None), owner: Since(None) })
            .outcome
            .unwrap();
        assert_eq!(state.catalog.leftovers().len(), count);
    }
}
