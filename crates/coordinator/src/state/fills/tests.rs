use super::*;
use crate::state::tests::{batch, cluster, decide, pass};
use crate::{Batch, Intent, Target};
use epochal_model::{AliasChange, Schema, Sharding};

const TOKEN: FillToken = FillToken { job: 7, number: 1 };
const SHOP: IndexId = IndexId(2);

fn carry_out(state: &mut State, intent: Intent) -> Result<Outcome, ErrorKind> {
    decide(state, state.sealed.0, intent).outcome.map_err(|error| error.kind)
}

fn alias(name: &str, takes_writes: Option<bool>) -> Alias {
    Alias::new(name.into(), takes_writes)
}

fn add(index: &str, alias: Alias) -> Intent {
    Intent::ChangeAliases(vec![AliasChange::Add(index.into(), alias)])
}

fn create(name: &str) -> Intent {
    Intent::CreateIndex(name.into(), Sharding::default(), Schema::default(), Vec::new())
}

fn begin(aliases: Vec<Alias>) -> Intent {
    let fill = Fill { token: Some(TOKEN), phase: FillPhase::Open, aliases, withheld: Default::default() };
    Intent::CreateToFill("shop".into(), Sharding::default(), Schema::default(), fill.into())
}

fn finish(token: FillToken) -> Intent {
    Intent::ChangeFills(FillChange::Finish { tokens: vec![token], gives_aliases: true, unfinished: Vec::new() })
}

fn takes_writes(state: &mut State, token: FillToken) -> bool {
    let mut targets = batch().targets;
    targets.push(Target { name: token.to_string(), index: SHOP, rules: 0, routing: Default::default() });
    matches!(carry_out(state, Intent::Write(Batch { targets, ..batch() })), Ok(Outcome::Written(_)))
}

#[test]
fn a_fill_reserves_its_aliases_and_gives_them_only_for_its_newest_token() {
    let state = &mut cluster();
    assert_eq!(carry_out(state, begin(vec![alias("things", None)])).err(), Some(ErrorKind::BadAliasName));
    carry_out(state, begin(vec![alias("live", None)])).unwrap();
    let during = state.sealed;
    assert_eq!(carry_out(state, create("live")).err(), Some(ErrorKind::BadIndexName));
    let next = FillToken { number: 2, ..TOKEN };
    for _ in 0..2 {
        carry_out(state, Intent::ChangeFills(FillChange::Advance(TOKEN, next, FillPhase::Open))).unwrap();
    }
    assert_eq!([takes_writes(state, TOKEN), takes_writes(state, next)], [false, true]);
    assert_eq!(carry_out(state, finish(TOKEN)).err(), Some(ErrorKind::IndexNotFound));
    carry_out(state, finish(next)).unwrap();
    assert_eq!(state.catalog.target("live").unwrap().0.index, SHOP);
    assert_eq!([during, LATEST].map(|epoch| state.catalog.unfinished_at(epoch).len()), [1, 0]);
    assert!(!takes_writes(state, next));
    pass(state, Fill::LEASE);
    assert!(state.catalog.entry(SHOP).unwrap().fills.0.is_empty());
}

#[test]
fn a_write_index_that_a_client_chooses_during_a_fill_stays() {
    let state = &mut cluster();
    carry_out(state, begin(vec![alias("live", Some(true))])).unwrap();
    carry_out(state, add("things", alias("live", Some(true)))).unwrap();
    carry_out(state, finish(TOKEN)).unwrap();
    assert_eq!(state.catalog.target("live").unwrap().1.name, "things");
    assert_eq!(state.catalog.targets("live").unwrap().len(), 2);
}

#[test]
fn a_killed_restore_stops_keeping_deletions_and_its_index_stays_unfinished() {
    let state = &mut cluster();
    carry_out(state, begin(vec![alias("live", None)])).unwrap();
    for _ in 0..3 {
        pass(state, Fill::LEASE * 2 / 3);
        carry_out(state, Intent::ChangeFills(FillChange::Renew(TOKEN.job))).unwrap();
        assert!(takes_writes(state, TOKEN) && state.catalog.being_filled(|_| true).contains_key(&SHOP));
    }
    pass(state, Fill::LEASE);
    assert!(!takes_writes(state, TOKEN) && state.catalog.being_filled(|_| true).is_empty());
    assert!(state.catalog.unfinished_at(LATEST).contains(&SHOP));
    carry_out(state, create("live")).unwrap_err();
    carry_out(state, Intent::DeleteIndex("shop".into())).unwrap();
    carry_out(state, create("live")).unwrap();
}

#[test]
fn the_aliases_of_a_deleted_index_leave_room_for_its_restore() {
    let state = &mut cluster();
    for _ in 0..2 {
        let aliases = (0..MAX_ALIASES).map(|number| alias(&format!("tenant-{number}"), None));
        carry_out(state, begin(aliases.collect())).unwrap();
        carry_out(state, finish(TOKEN)).unwrap();
        carry_out(state, add("things", alias("more", None))).unwrap_err();
        carry_out(state, Intent::DeleteIndex("shop".into())).unwrap();
    }
    assert_eq!(state.catalog.links.len(), 2 * MAX_ALIASES, "older epochs can still be read");
    carry_out(state, add("things", alias("more", None))).unwrap();
}
