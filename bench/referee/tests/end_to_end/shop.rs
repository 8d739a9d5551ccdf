//! Holds the oracle for a shop's searches to the stand-in's answers, with and without bugs. No request is sent, so which
//! search meets which epoch is the same in every run.

use crate::naive;
use crate::stand_in::{Quirk, Versions};
use clap::ValueEnum;
use rayon::prelude::*;
use referee::check::{Check, exact, oracle::Collection};
use referee::history::{Bulk, Failure, History, Outcome, Sample, Stored, Trip, Write};
use referee::market::{Market, Search};
use referee::shop::{self, Kind};
use referee::state::State;
use referee::wire;
use serde_json::Value;

const LISTINGS: u64 = 400;
const LOADED: u64 = 1;
const EPOCHS: u64 = 4;
/// So many that words come and go in every epoch.
const EDITS_IN_AN_EPOCH: usize = 120;

struct World {
    market: Market,
    history: History,
    versions: Versions,
}

impl World {
    fn new(workload: &str) -> World {
        let mut market = Market { workload: toml::from_str(workload).unwrap() };
        (market.workload.listings, market.workload.corpus.categories) = (LISTINGS, 3);
        market.workload.edits.kinds.delete = 15;
        market.workload.searches.count_up_to = 50;
        market.workload.searches.shop.as_mut().unwrap().max_expansions = 2;
        let source = |id, rev: Option<u32>| {
            rev.map_or(Value::Null, |rev| serde_json::from_str(&wire::document(&market, id, rev).unwrap()).unwrap())
        };
        let mut versions =
            Versions::from_iter((0..LISTINGS).map(|id| (id.to_string(), vec![(LOADED, source(id, Some(0)))])));
        let (state, mut history) = (State::new(&market, LOADED), History { first_epoch: LOADED, ..History::default() });
        for epoch in LOADED + 1..=LOADED + EPOCHS {
            let write = |_| Write { outcome: Outcome::Acknowledged(epoch), ..state.claim(&market) };
            let writes = Vec::from_iter((0..EDITS_IN_AN_EPOCH).map(write));
            for write in &writes {
                state.release(write.id, write.after);
                versions.entry(write.id.to_string()).or_default().push((epoch, source(write.id, write.after)));
            }
            let trip = Trip { sent: 10 * epoch, done: 10 * epoch + 1, ..Trip::default() };
            history.bulks.push(Bulk { trip, writes, dropped: 0 });
        }
        World { market, history, versions }
    }

    /// So many searches of each kind, at all epochs in turn.
    fn check(&self, kinds: &[Kind], searches: u64, quirk: Quirk) -> Check {
        let market = &self.market;
        let sample = |(&kind, n): (&Kind, u64)| {
            let shop = market.workload.searches.shop.as_ref().unwrap();
            let (epoch, mut search) = (LOADED + 1 + n % EPOCHS, market.search(n));
            // A third are for a word of a title that the epoch has replaced.
            let write = self.history.bulks[(n % EPOCHS) as usize].writes[n as usize % 100];
            if let Some(old) = write.before.and_then(|rev| market.listing(write.id, rev)).filter(|_| n % 3 == 0) {
                search =
                    Search { words: old.title[..1].into(), tags: Vec::new(), category: None, price: None, ..search };
            }
            let (search, dress) = shop::dress_as(market, shop, Some(kind), search, n);
            let body = serde_json::from_str(&shop::body(market, &search, dress.as_ref())).unwrap();
            Sample {
                search,
                dress,
                epoch,
                answer: naive::search(&self.versions, epoch, &body, quirk).to_string().into(),
            }
        };
        let wanted = Vec::from_iter(kinds.iter().flat_map(|kind| (0..searches).map(move |n| (kind, n))));
        let samples: Vec<Sample> = wanted.into_par_iter().map(sample).collect();
        exact::check(&Collection::new(market, &self.history), &samples, true)
    }
}

const SYLLABLES: &str = include_str!("../../workloads/descriptions.toml");
const NATURAL: &str = include_str!("../../workloads/natural.toml");

#[test]
fn right_answers_of_every_kind_pass() {
    for workload in [SYLLABLES, NATURAL] {
        let check = World::new(workload).check(Kind::value_variants(), 40, Quirk::None);
        assert_eq!((check.violations, check.examined), (0, 40 * Kind::value_variants().len() as u64), "{check}");
    }
}

#[test]
fn each_bug_is_caught() {
    let world = World::new(SYLLABLES);
    let bugs = [
        (Quirk::MissesNewWords, Kind::Typo),
        (Quirk::KeepsDeadWords, Kind::Typo),
        (Quirk::SpellsByNewestWords, Kind::Typo),
        (Quirk::CutsExpansionsWrongly, Kind::Typo),
        (Quirk::WeighsSpellingsApart, Kind::DefaultTypo),
        (Quirk::CountsSwapsTwice, Kind::DefaultTypo),
        (Quirk::ScoresWithDeadVersions, Kind::AsYouType),
        (Quirk::NeedsAnotherLetter, Kind::AsYouType),
        (Quirk::TakesPhrasesInAnyOrder, Kind::PhraseBoost),
        (Quirk::KeepsExactLengths, Kind::SeveralFields),
        (Quirk::AddsUpFields, Kind::SeveralFields),
        (Quirk::IgnoresFunctionFilters, Kind::PopularityBoost),
        (Quirk::FiltersFacetsByPostFilter, Kind::EightFacets),
        (Quirk::CountsBeforePostFilter, Kind::FilteredFacets),
        (Quirk::IgnoresLowerEnds, Kind::FilteredFacets),
        (Quirk::CollapsesRuns, Kind::Collapse),
    ];
    let missed =
        Vec::from_iter(bugs.into_iter().filter(|&(quirk, kind)| world.check(&[kind], 400, quirk).violations == 0));
    assert_eq!(missed, []);
}

/// The last epoch's deletes are sent one by one, and get no answer. So the oracle cannot tell when they took effect.
#[test]
fn deletes_at_unknown_epochs_may_go_either_way() {
    let mut world = World::new(SYLLABLES);
    let Bulk { trip, writes, .. } = world.history.bulks.last_mut().unwrap();
    let (trip, deletes) = (*trip, Vec::from_iter(writes.extract_if(.., |write| write.after.is_none()).take(3)));
    for delete in &deletes {
        let writes = vec![Write { outcome: Outcome::Unknown(Failure::Timeout), ..*delete }];
        world.history.bulks.push(Bulk { trip, writes, dropped: 0 });
        world.history.stored.insert(delete.id, Stored { live: None, epoch: None, damaged: None });
    }
    for delay in [0, 1] {
        deletes
            .iter()
            .for_each(|it| world.versions.get_mut(&it.id.to_string()).unwrap().last_mut().unwrap().0 += delay);
        let check = world.check(&[Kind::Typo, Kind::DefaultTypo, Kind::FilteredFacets], 100, Quirk::None);
        assert!(check.violations == 0 && check.examined > 280, "{check}");
    }
}
