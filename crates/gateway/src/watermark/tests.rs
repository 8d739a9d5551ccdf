use super::*;
use epochal_model::{Grouping, GroupingLayout, Layout, Partitioning, PartitioningLayout};
use epochal_platform::sim::World;
use std::future::pending;
use tokio::sync::oneshot;

const OLD: Partitioning = Partitioning { first: 0, count: 1 };
const NEW: Partitioning = Partitioning { first: 1, count: 1 };
/// The first epoch that the new partitions own.
const SWITCH: Epoch = Epoch(7);
const WATERMARK: Epoch = Epoch(8);

/// What a member says once it has applied the log up to an epoch.
fn answer(sealed: Epoch) -> Watermark {
    let replicas = || vec![Vec::new()];
    let origin = Epoch(0);
    let owners =
        |partitions, since, until| PartitioningLayout { partitions, origin, since, until, replicas: replicas() };
    let switch = (sealed >= SWITCH).then_some(SWITCH);
    let mut roster = Roster::default();
    roster.version = sealed.0;
    roster.cluster_version = epochal_compat::ClusterVersion::NEWEST;
    roster.layout = Some(Layout {
        partitionings: vec![owners(OLD, Some(origin), switch), owners(NEW, switch, None)],
        groupings: vec![GroupingLayout { groups: Grouping { first: 0, count: 1 }, origin, replicas: replicas() }],
    });
    Watermark {
        withholds_catalog: Default::default(),
        epoch: WATERMARK,
        sealed,
        time: LogTime::default(),
        roster: Some(Arc::new(roster)),
        catalog: None,
        announced: Since::default(),
        omitted: Since::default(),
        times_of_day: Since::default(),
        expired: Since::default(),
        tenures: Since::default(),
    }
}

#[test]
fn an_answer_that_outlives_its_round_brings_the_roster_with_the_catalog() {
    World::run(0, async |world| {
        let host = world.machine("all").boot();
        let process = host.clone();
        let test = async move {
            let seeds = ["all:1", "all:2", "all:3"].map(String::from);
            let mut members = Vec::new();
            // The one that has applied the switch is always outrun by the two that have not.
            for (seat, (sealed, delay)) in [(WATERMARK, 10), (Epoch(5), 0), (Epoch(5), 0)].into_iter().enumerate() {
                let member = Rpc::bind(&process, &seeds[seat], &seeds[seat]).await.unwrap();
                member.introduce_as(&seeds[seat], Some(seat), seeds.len());
                member.serve(move |_: ReadWatermark| sleep(delay * TICK).map(move |()| Some(answer(sealed))));
                members.push(member);
            }
            let rpc = Rpc::bind(&process, "all:4", "all:4").await.unwrap();
            rpc.introduce_as("gateway", None, seeds.len());
            let coordinator = Client::new(&rpc, &seeds);
            coordinator.admit();
            let routes = Routes::new(&process, &rpc, &coordinator, "a");
            let view = Watermarks::start(&process, &rpc, &coordinator, &routes, None).fresh().await.unwrap();
            (view.epoch, coordinator.roster().layout.as_ref().unwrap().partitions_at(view.epoch))
        };
        let (sender, owners) = oneshot::channel();
        host.spawn(async move { _ = sender.send(test.await) }).detach();
        assert_eq!(owners.await.unwrap(), (WATERMARK, Some(NEW)));
    });
}

/// Each epoch changes the catalog, and a member takes so uneven a time that a round often ends before an earlier one.
#[test]
fn a_round_that_overtakes_another_gives_no_epoch_with_an_older_catalog() {
    const MILLISECOND: Duration = Duration::from_millis(1);
    World::run(0, async |world| {
        let (host, of_members) = (world.machine("gateway").boot(), world.machine("all").boot());
        let process = host.clone();
        let test = async move {
            let (seeds, began) = (["all:1", "all:2", "all:3"].map(String::from), Instant::now());
            let present = move |()| {
                let epoch = Epoch(began.elapsed().as_millis() as u64 / 20);
                let mut catalog = Catalog::default();
                catalog.version = epoch.0;
                Some(Watermark { epoch, catalog: Some(Arc::new(catalog)), ..answer(epoch) })
            };
            let mut members = Vec::new();
            for (seat, seed) in seeds.iter().enumerate() {
                let (member, dice) = (Rpc::bind(&of_members, seed, seed).await.unwrap(), process.clone());
                member.introduce_as(seed, Some(seat), seeds.len());
                member.serve(move |_: ReadWatermark| sleep((dice.random() % 16) as u32 * MILLISECOND).map(present));
                members.push(member);
            }
            let rpc = Rpc::bind(&process, "gateway:1", "gateway:1").await.unwrap();
            rpc.introduce_as("gateway", None, seeds.len());
            let coordinator = Client::new(&rpc, &seeds);
            coordinator.admit();
            let routes = Routes::new(&process, &rpc, &coordinator, "a");
            let watermarks = &Watermarks::start(&process, &rpc, &coordinator, &routes, None);
            let read = |number: u32| async move {
                sleep(number * MILLISECOND).await;
                watermarks.fresh().await
            };
            let views = join_all((0..10_000).map(read)).await;
            (views, watermarks.speculates())
        };
        let (sender, outcome) = oneshot::channel();
        host.spawn(async move { _ = sender.send(test.await) }).detach();
        let (views, have_rounds_overlapped) = outcome.await.unwrap();
        assert!(have_rounds_overlapped);
        for View { epoch, catalog, sealed, .. } in views.into_iter().map(Result::unwrap) {
            assert!(sealed >= epoch && catalog.version >= epoch.0, "epoch {epoch} has the catalog of {sealed}");
        }
    });
}

/// For 3 ms of every 50, the calls that reach the members get stuck. A round asks again only after 10 ms.
#[test]
fn a_later_round_serves_the_reads_of_one_that_is_stuck() {
    const MILLISECOND: Duration = Duration::from_millis(1);
    World::run(0, async |world| {
        let (host, of_members) = (world.machine("gateway").boot(), world.machine("all").boot());
        let process = host.clone();
        let test = async move {
            let (seeds, began) = (["all:1", "all:2", "all:3"].map(String::from), Instant::now());
            let mut members = Vec::new();
            for (seat, seed) in seeds.iter().enumerate() {
                let member = Rpc::bind(&of_members, seed, seed).await.unwrap();
                member.introduce_as(seed, Some(seat), seeds.len());
                member.serve(move |_: ReadWatermark| {
                    let is_stuck = began.elapsed().as_millis() % 50 < 3;
                    sleep(MILLISECOND * if is_stuck { 15 } else { 1 }).map(|()| Some(answer(WATERMARK)))
                });
                members.push(member);
            }
            let rpc = Rpc::bind(&process, "gateway:1", "gateway:1").await.unwrap();
            rpc.introduce_as("gateway", None, seeds.len());
            let coordinator = Client::new(&rpc, &seeds);
            coordinator.admit();
            let routes = Routes::new(&process, &rpc, &coordinator, "a");
            let watermarks = &Watermarks::start(&process, &rpc, &coordinator, &routes, None);
            let read = |number: u32| async move {
                sleep(number * MILLISECOND).await;
                let (arrival, arrived) = (watermarks.arrive(), Instant::now());
                watermarks.validate(arrival, WATERMARK, async {}).await.unwrap();
                assert!(watermarks.validate(arrival, Epoch(WATERMARK.0 - 1), pending::<()>()).await.is_none());
                arrived.elapsed()
            };
            join_all((0..4000).map(read)).await.split_off(1000)
        };
        let (sender, waits) = oneshot::channel();
        host.spawn(async move { _ = sender.send(test.await) }).detach();
        let long = waits.await.unwrap().into_iter().filter(|&wait| wait > 12 * MILLISECOND).count();
        assert!(long < 60, "{long} of 3,000 reads waited for long");
    });
}

#[test]
fn a_guess_is_fresh_by_the_last_round_before_a_rise_if_that_began_after_its_read_arrived() {
    let (catalog, learnt) = (Arc::default(), Instant::now());
    let view = View { epoch: Epoch(6), time: LogTime::default(), catalog, sealed: Epoch(6), asked: TICK, learnt };
    let latest = Latest { round: 12, view: Some(view), before: Some((10, Epoch(5))), ..Latest::default() };
    let verdicts = [(10, 5), (11, 5), (10, 4), (12, 6), (13, 6)]
        .map(|(arrival, guess)| latest.is_fresh(Arrival(arrival), Epoch(guess)));
    assert_eq!(verdicts, [Some(true), Some(false), Some(false), Some(true), None]);
}
