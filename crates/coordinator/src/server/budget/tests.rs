//! The accounts, before replicas that apply one epoch after another at a steady speed.

use super::accounts::{MAX_REST, MAX_REST_OF_A_LANE, SPELL};
use super::debts::LULL;
use super::window::USUAL_WINDOW;
use super::*;
use crate::server::pace::ClusterSize;
use crate::state::{Seal, State};
use crate::tuning::budget::MAX_DELAY_OF_EDITS;
use crate::{Catalog, Sender};
use epochal_model::cost::MAX_EPOCH_ALLOWANCE;
use epochal_model::{Schema, Sharding};
use proptest::prelude::*;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(10);
/// Of an empty epoch.
const TRANSIT: Duration = Duration::from_millis(20);
const LISTING: u64 = 44_000;

fn batch(number: u64, allowance: u64) -> Proposal {
    let intent = Intent::Write(Batch { requests: 1, allowance, ..Default::default() });
    Proposal::new(ProposalId { gateway: 0, number }, LogTime(number), intent)
}

/// Each client sends its next request once the last has been applied.
#[derive(Clone, Debug, Default)]
struct Client {
    work: u64,
    is_sent: bool,
    sent_at: Duration,
    applied: u64,
    /// Until a request was sealed, and until it was applied.
    longest_wait: Duration,
    slowest: Duration,
}

#[derive(Default)]
struct Leader {
    accounts: Accounts,
    catalog: Arc<Catalog>,
    size: ClusterSize,
    now: Duration,
    proposals: u64,
    clients: Vec<Client>,
    waiting: Vec<(Proposal, usize)>,
    under_way: VecDeque<(Duration, Spent, Vec<usize>)>,
    busy_until: Duration,
    most_under_way: u64,
}

impl Leader {
    /// The clients' bulks have so many listings.
    fn with(bulks: &[u64]) -> Leader {
        let mut leader = Leader { now: SECOND, ..Leader::default() };
        leader.run(1, SECOND);
        leader.clients.extend(bulks.iter().map(|size| Client { work: size * LISTING, ..Client::default() }));
        leader
    }

    fn take(&mut self, waiting: &[Proposal]) -> (Vec<bool>, Spent) {
        let priced = Vec::from_iter(waiting.iter().map(|it| (it, Price::of(it))));
        self.accounts.spend(&priced, &self.catalog, (MAX_EPOCH_ALLOWANCE, self.size), self.now)
    }

    fn arrive(&mut self, proposal: &Proposal, sender: Sender) {
        self.accounts.note_arrival(proposal, Price::of(proposal), sender, self.now);
    }

    /// The replicas apply so many listings a second.
    fn run(&mut self, speed: u64, time: Duration) {
        for _ in 0..time.as_millis() / PAUSE.as_millis() {
            self.now += PAUSE;
            while let Some((visible, spent, senders)) = self.under_way.pop_front_if(|it| it.0 <= self.now) {
                self.accounts.finish(spent, visible);
                for sender in senders {
                    let client = &mut self.clients[sender];
                    client.slowest = client.slowest.max(visible - client.sent_at);
                    (client.is_sent, client.applied) = (false, client.applied + client.work / LISTING);
                }
            }
            for sender in 0..self.clients.len() {
                if !std::mem::replace(&mut self.clients[sender].is_sent, true) {
                    self.proposals += 1;
                    let proposal = batch(self.proposals, self.clients[sender].work);
                    self.arrive(&proposal, Sender::AnyClient);
                    self.clients[sender].sent_at = self.now;
                    self.waiting.push((proposal, sender));
                }
            }
            let mut waiting = std::mem::take(&mut self.waiting);
            for &(_, sender) in &waiting {
                let client = &mut self.clients[sender];
                client.longest_wait = client.longest_wait.max(self.now - client.sent_at);
            }
            let (is_taken, spent) = self.take(&Vec::from_iter(waiting.iter().map(|(proposal, _)| proposal.clone())));
            let mut is_taken = is_taken.into_iter();
            let senders = Vec::from_iter(waiting.extract_if(.., |_| is_taken.next().unwrap()).map(|(_, it)| it));
            let work: u64 = senders.iter().map(|&sender| self.clients[sender].work).sum();
            self.busy_until = self.busy_until.max(self.now) + time_of(work, speed);
            self.under_way.push_back((self.busy_until + TRANSIT, spent, senders));
            self.waiting = waiting;
            let sealed = self.under_way.iter().flat_map(|(.., senders)| senders).map(|&it| self.clients[it].work);
            self.most_under_way = self.most_under_way.max(sealed.sum());
        }
    }

    /// Of the clients whose bulks have this size.
    fn applied(&self, size: u64) -> u64 {
        self.clients.iter().filter(|it| it.work == size * LISTING).map(|it| it.applied).sum()
    }
}

fn time_of(work: u64, speed: u64) -> Duration {
    Duration::from_secs_f64(work as f64 / (speed * LISTING) as f64)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_class_waits_for_a_bounded_time(
        speed in 20_000..400_000_u64,
        edits in prop::collection::vec(1..20_u64, 1..8),
        bulks in prop::collection::vec(prop_oneof![150..450_u64, 500..2000_u64, 5000..25_000_u64], 1..40),
    ) {
        let mut leader = Leader::with(&[&edits[..], &bulks].concat());
        leader.run(speed, 30 * SECOND);
        let (editors, loaders) = leader.clients.split_at(edits.len());
        let time = |listings| time_of(listings * LISTING, speed);
        // The window overshoots as it opens. Beside a batch that is larger, the cheapest have a quarter of that.
        let ahead = (2 * (MAX_DELAY_OF_EDITS + TRANSIT)).max(time(bulks.iter().max().unwrap() * 5 / 4 + 1));
        let transit = ahead + TRANSIT + time(2 * edits.iter().sum::<u64>());
        for editor in editors {
            prop_assert_eq!(editor.longest_wait, Duration::ZERO);
            prop_assert!(editor.slowest <= transit + PAUSE, "{:?} and {:?}", editor, transit);
        }
        // Each older one may wait for the cheapest to make room, and is then applied and followed by a rest.
        let turn = 2 * (transit + PAUSE) + MAX_REST.min(transit * 3 / 4);
        for loader in loaders {
            prop_assert!(loader.longest_wait <= turn * bulks.len() as u32, "{:?} and {:?}", loader, turn);
        }
        let applied: u64 = leader.clients.iter().map(|it| it.applied).sum();
        prop_assert!(bulks.len() < 20 || applied > 30 * speed / 3, "only {} were applied", applied);
    }

    #[test]
    fn the_oldest_and_the_cheapest_each_get_in_once_their_share_is_free(
        works in prop::collection::vec(MAX_LIGHT_ALLOWANCE + 1..4 * USUAL_WINDOW, 1..30),
        weights in prop::collection::vec(prop_oneof![Just(0), 0..2 * MAX_WEIGHT_OF_CHANGES], 30),
        window in 0..4 * USUAL_WINDOW,
        of_oldest in 1..4 * USUAL_WINDOW,
    ) {
        let demands = Vec::from_iter(works.iter().zip(weights).zip(0..).map(|((&work, weight_of_change), number)| {
            let proposal = batch(number, work);
            Demand { age: (proposal.deadline, proposal.id), price: Price::of(&proposal), weight_of_change, mappings: vec![] }
        }));
        let budget = Budget { allowance: MAX_EPOCH_ALLOWANCE, window, is_beside_edits: true, ..Budget::default() };
        let shares = share_out(&demands, budget).shares;
        prop_assert_eq!(shares[0], Some(Share::Oldest));
        let taken: u64 = works.iter().zip(&shares).filter(|(_, share)| share.is_some()).map(|(work, _)| work).sum();
        prop_assert!(taken <= window.max(works[0] + window.max(works[0]) / PARTS));

        let shares = share_out(&demands, Budget { of_oldest, is_oldest_resting: true, ..budget }).shares;
        let has_cheap = works.iter().any(|&work| work <= window.max(of_oldest) / PARTS);
        prop_assert!(!has_cheap || shares.contains(&Some(Share::Cheapest)));
    }
}

#[test]
fn bulks_beside_edits_get_most_of_the_time_and_delay_those_by_what_is_allowed() {
    for size in [250, 1000] {
        let mut leader = Leader::with(&[vec![1], vec![size; 64]].concat());
        leader.run(100_000, 2 * SECOND);
        leader.clients[0].slowest = Duration::ZERO;
        leader.run(100_000, 8 * SECOND);
        assert!(leader.applied(size) > 550_000, "{}", leader.applied(size));
        assert!(leader.clients[0].slowest <= TRANSIT + MAX_DELAY_OF_EDITS + 2 * PAUSE, "{:?}", leader.clients[0]);
    }
}

#[test]
fn a_flood_of_cheaper_bulks_leaves_the_oldest_their_share() {
    let mut leader = Leader::with(&[vec![1], vec![150; 200], vec![600; 200]].concat());
    leader.run(400_000, 10 * SECOND);
    let [cheaper, oldest] = [150, 600].map(|size| leader.applied(size));
    assert!(oldest > (cheaper + oldest) / 5, "{oldest} beside {cheaper}");
}

#[test]
fn edits_that_take_all_the_time_leave_a_job_its_share() {
    let mut leader = Leader::with(&[vec![100; 200], vec![250; 64]].concat());
    leader.run(50_000, 20 * SECOND);
    let [edits, job] = [100, 250].map(|size| leader.applied(size));
    assert!((edits / 5..edits / 2).contains(&job), "{job} beside {edits}");
}

#[test]
fn an_ordinary_bulk_waits_for_only_one_of_many_great_ones() {
    let mut leader = Leader::with(&[vec![1000], vec![25_000; 8]].concat());
    leader.run(25_000, 30 * SECOND);
    assert!(leader.clients[0].slowest < SECOND * 5 / 4, "{:?}", leader.clients[0]);
}

#[test]
fn a_load_has_more_under_way_in_a_larger_cluster_that_keeps_up() {
    for (data_nodes, speed, windows) in [(12, 400_000, 1.0), (54, 400_000, 4.5), (54, 20_000, 1.0)] {
        let mut leader = Leader::with(&[2000; 160]);
        leader.size = ClusterSize { data_nodes, partitions: 4, ..ClusterSize::default() };
        leader.run(speed, 10 * SECOND);
        let most = leader.most_under_way as f64 / USUAL_WINDOW as f64;
        assert!((0.85 * windows..=windows).contains(&most), "{most} on {data_nodes} nodes");
        assert!(leader.applied(2000) > 8 * speed);
    }
}

#[test]
fn modest_bulks_are_paced_for_a_clients_edits_but_not_for_the_clusters() {
    let bulks = Vec::from_iter((1..=100).map(|number| batch(number, 250 * LISTING)));
    for (sender, after, expected) in
        [(Sender::Cluster, PAUSE, 100), (Sender::AnyClient, PAUSE, 1), (Sender::AnyClient, SPELL, 100)]
    {
        let mut leader = Leader::with(&[]);
        leader.arrive(&batch(0, LISTING), sender);
        let (_, spent) = leader.take(&[batch(0, LISTING)]);
        leader.now += 2 * SPELL;
        leader.accounts.finish(spent, leader.now);
        leader.now += after;
        assert_eq!(leader.take(&bulks).0.iter().filter(|&&it| it).count(), expected);
    }
}

#[test]
fn a_window_that_cheap_bulks_have_opened_is_forgotten_after_a_pause() {
    let mut leader = Leader::with(&[vec![1], vec![1000; 30]].concat());
    leader.run(4_000_000, SECOND);
    leader.waiting.clear();
    leader.under_way.drain(..).for_each(|(visible, spent, _)| _ = leader.accounts.finish(spent, visible));
    leader.now += 3 * SECOND;
    leader.arrive(&batch(0, LISTING), Sender::AnyClient);
    assert_eq!(leader.take(&[1, 2, 3].map(|number| batch(number, 1000 * LISTING))).0, [true, false, false]);
}

#[test]
fn a_long_epoch_is_followed_by_a_rest_only_if_somebody_has_waited_for_it() {
    for has_waited in [false, true] {
        let mut leader = Leader::with(&[]);
        let (_, spent) = leader.take(&[batch(1, USUAL_WINDOW)]);
        leader.now += SECOND;
        leader.arrive(&batch(3, if has_waited { 1 } else { USUAL_WINDOW }), Sender::AnyClient);
        leader.accounts.finish(spent, leader.now);
        assert_eq!(leader.take(&[batch(2, USUAL_WINDOW)]).0, [!has_waited]);
        leader.now += SECOND * 3 / 4;
        assert_eq!(leader.take(&[batch(2, USUAL_WINDOW)]).0, [true]);
    }
}

#[test]
fn an_epoch_takes_no_more_edits_than_its_allowance_and_smaller_ones_pass() {
    let edits = |number, requests: u32| {
        let intent = Intent::Write(Batch { requests, allowance: 1_000_000 * u64::from(requests), ..Batch::default() });
        Proposal { intent, ..batch(number, 0) }
    };
    let waiting = [edits(1, 1), edits(2, 4000), edits(3, 1000), edits(4, 1000), edits(5, 1)];
    assert_eq!(Leader::with(&[]).take(&waiting).0, [true, false, true, false, true]);
    assert_eq!(Leader::with(&[]).take(&waiting[1..]).0, [true, false, false, false]);
}

fn second_try(number: u64, allowance: u64, sender: Sender) -> Proposal {
    let batch = Batch { requests: 1, allowance, second_try: epochal_compat::Since(Some(sender)), ..Batch::default() };
    Proposal { intent: Intent::Write(batch), ..self::batch(number, 0) }
}

#[test]
fn only_the_greatest_second_tries_wait_for_a_lull_in_the_writes_of_clients() {
    let mut leader = Leader::with(&[]);
    let began = leader.now;
    leader.arrive(&batch(1, 1), Sender::AnyClient);
    leader.now += SECOND;
    leader.arrive(&batch(2, 1), Sender::Cluster);
    let debt = |allowance, after| leader.accounts.debt(&second_try(3, allowance, Sender::AnyClient), began + after);
    assert_eq!([LULL - SECOND, LULL].map(|after| debt(USUAL_WINDOW + 1, after)), [Some(SECOND), None]);
    assert_eq!(debt(USUAL_WINDOW, SECOND), None);
}

#[test]
fn a_second_try_comes_alone_and_if_it_holds_up_a_write_keeps_out_those_of_its_sender() {
    let senders = [Sender::AnyClient, Sender::Cluster];
    let [first, other] = senders.map(|sender| second_try(sender as u64, MAX_LIGHT_ALLOWANCE + 1, sender));
    for in_its_epoch in [2, 3] {
        let mut leader = Leader::with(&[]);
        let (is_taken, spent) = leader.take(&[first.clone(), other.clone(), batch(2, 1)][..in_its_epoch]);
        assert_eq!(is_taken, [true, false, true][..in_its_epoch]);
        leader.now += 5 * SECOND;
        leader.accounts.finish(spent, leader.now);
        let debts = senders.map(|sender| leader.accounts.debt(&second_try(3, USUAL_WINDOW, sender), leader.now));
        assert_eq!(debts, [(in_its_epoch == 3).then_some(15 * SECOND), None]);
    }
}

#[test]
fn a_heavy_mapping_is_followed_by_a_rest_in_which_lighter_proposals_pass() {
    let create = |(name, bytes): (&str, usize)| {
        let schema = Schema { meta: Some("x".repeat(bytes)), ..Schema::default() };
        let intent = Intent::CreateIndex(name.into(), Sharding::default(), schema, Vec::new());
        Proposal { intent, ..batch(bytes as u64, 0) }
    };
    let mut state = State::default();
    let indexes = [("small", 10), ("middling", 200 << 10), ("large", 1 << 20), ("larger", 5 << 20)];
    state.seal(Seal { proposals: indexes.map(create).into(), ..Seal::default() });
    let target = |name| state.catalog.target(name).unwrap().0;
    let write = |name| Intent::Write(Batch { targets: vec![target(name)], ..Batch::default() });
    let make = || create(("more", 3 << 20)).intent;
    let intents = [write("larger"), make(), make(), write("small"), write("large"), write("larger")];

    let mut leader = Leader { catalog: state.catalog.clone(), ..Leader::default() };
    let mut taken = |millis, intents: &[Intent]| {
        leader.now = Duration::from_millis(millis);
        let proposal = |(intent, number): (&Intent, u64)| Proposal { intent: intent.clone(), ..batch(number, 0) };
        leader.take(&Vec::from_iter(intents.iter().zip(10 * millis..).map(proposal))).0
    };
    assert_eq!(taken(0, &intents), [true, true, false, true, true, true]);
    assert_eq!(taken(500, &intents), [false, false, false, true, false, false]);
    let rested = MAX_REST_OF_A_LANE.as_millis() as u64;
    assert_eq!(taken(rested, &intents), [true, true, false, true, true, true]);

    assert_eq!(taken(rested + 1, &[Intent::Remap(target("middling"), Default::default())]), [true]);
    assert_eq!([2, 50].map(|later| taken(rested + later, &[write("middling")])[0]), [false, true]);
}
