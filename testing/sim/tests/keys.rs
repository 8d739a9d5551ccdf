//! Idempotency keys, over more time than a test of real processes could wait for.

use epochal_compat::Supported;
use epochal_gateway::{Bookmark, Gateway, Terms};
use epochal_model::{Action, Application, Epoch, Error, ErrorKind, Expect, IdempotencyKey, Schema, Sharding, Write};
use epochal_sim::{Cluster, Condition, Landmark, Shape, Simulation};
use futures::future::join;
use std::{cell::Cell, time::Duration};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// The history's check finds each request's document, at its first version and under the id that both attempts were
/// told.
#[test]
fn a_key_that_is_used_again_after_it_has_expired_replaces_no_document() {
    let report = Simulation::run(0, Shape::new(["gcdt"; 3]).with_sets(2), async |simulation| {
        for _ in 0..8 {
            simulation.write_with_new_key().await;
        }
        simulation.reuse_expired_keys().await;
    });
    assert!(report.coverage.of(Landmark::KeyReused) >= 8);
    assert!(report.coverage.of(Landmark::KeyRepeated) >= 16);
}

/// The retry is sent in time, but its gateway gets no slice staged until the key has expired.
#[test]
fn a_retry_that_is_held_up_until_its_key_has_expired_is_not_applied_again() {
    held_up_for_a_minute(async |cluster| {
        write(cluster, 1).await.unwrap();
        sleep(595 * SECOND).await;
    });
}

#[test]
fn a_first_attempt_may_be_held_up_for_as_long() {
    assert!(held_up_for_a_minute(async |_| ()));
}

/// Tells whether the write succeeded. If so, it must have made the document's first version.
fn held_up_for_a_minute(before: impl AsyncFn(&Cluster)) -> bool {
    let has_succeeded = Cell::new(false);
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let create = |gateway: Gateway| async move { gateway.create_index("late", 1, Schema::default(), HOUR).await };
        cluster.run_on(0, create).unwrap().await.unwrap().unwrap();
        before(cluster).await;
        let cut = cluster.impose(&[0], &Condition::apart_from(&cluster.shape.having(|roles| roles.documents)));
        let heal = async {
            sleep(70 * SECOND).await;
            cluster.lift(cut);
        };
        match join(write(cluster, 0), heal).await.0 {
            Ok(version) => {
                assert_eq!(version, 1, "it was applied twice");
                has_succeeded.set(true);
            }
            Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable),
        }
    });
    has_succeeded.get()
}

/// Gives the version that it made.
async fn write(cluster: &Cluster, zone: usize) -> Result<u64, Error> {
    let write =
        Write { expect: Expect::Index, action: Action::Index("{}".into()), ..Write::reissue("late", "1".into()) };
    let key = Some(IdempotencyKey::new(b"key", &[b"body"]));
    let send = move |gateway: Gateway| async move { gateway.write(vec![write], key, HOUR).await };
    let outcomes = cluster.run_on(cluster.shape.gateways()[zone], send).unwrap().await.unwrap()?;
    Ok(outcomes[0].result.as_ref().unwrap().version)
}

/// The retry is sent in time, but its gateway is frozen while it waits for a watermark, until the receipt has expired.
#[test]
fn a_retry_of_a_deletion_that_is_held_up_until_its_key_has_expired_spares_the_new_index() {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let [slow, other] = [0, 1].map(|zone| cluster.shape.gateways()[zone]);
        let create = |gateway: Gateway| async move { gateway.create_index("late", 1, Schema::default(), HOUR).await };
        let key = Some(IdempotencyKey::new(b"key", &[b"body"]));
        let delete = move |gateway: Gateway| async move { gateway.delete_index("late", key, HOUR).await };
        cluster.run_on(other, create).unwrap().await.unwrap().unwrap();
        cluster.run_on(other, delete).unwrap().await.unwrap().unwrap();
        cluster.run_on(other, create).unwrap().await.unwrap().unwrap();
        sleep(595 * SECOND).await;

        let cut = cluster.impose(&[slow], &Condition::apart_from(&cluster.shape.except(&[slow])));
        sleep(2 * SECOND).await;
        let retry = cluster.run_on(slow, delete).unwrap();
        sleep(SECOND / 100).await;
        let frozen = cluster.impose(&[slow], &[Condition::Frozen]);
        cluster.lift(cut);
        sleep(70 * SECOND).await;
        cluster.lift(frozen);

        let outcome = retry.await.unwrap();
        let again = cluster.run_on(other, create).unwrap().await.unwrap();
        assert!(again.is_err_and(|error| error.to_string().contains("already exists")), "it was applied twice");
        let error = outcome.unwrap_err();
        assert!(error.kind == ErrorKind::Unavailable && error.reason.contains("forgotten"), "{error}");

        // It was not applied, so by now it may be sent as a new request.
        cluster.run_on(slow, delete).unwrap().await.unwrap().unwrap();
    });
}

/// Likewise for a write, whose index has been deleted since its first attempt.
#[test]
fn a_retry_that_is_held_up_until_its_key_has_expired_does_not_make_its_index_again() {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let [slow, other] = [0, 1].map(|zone| cluster.shape.gateways()[zone]);
        let delete = move |gateway: Gateway| async move { gateway.delete_index("late", None, HOUR).await };
        cluster.run_on(other, write_anywhere).unwrap().await.unwrap().unwrap();
        cluster.run_on(other, delete).unwrap().await.unwrap().unwrap();
        sleep(595 * SECOND).await;

        // A packet may take no time at all, so without the cut the retry could be answered before its gateway freezes.
        let cut = cluster.impose(&[slow], &Condition::apart_from(&cluster.shape.except(&[slow])));
        let retry = cluster.run_on(slow, write_anywhere).unwrap();
        sleep(SECOND / 1_000_000).await;
        let frozen = cluster.impose(&[slow], &[Condition::Frozen]);
        cluster.lift(cut);
        sleep(70 * SECOND).await;
        cluster.lift(frozen);

        let outcome = retry.await.unwrap();
        let again = cluster.run_on(other, delete).unwrap().await.unwrap();
        assert!(again.is_err_and(|error| error.kind == ErrorKind::IndexNotFound), "the index is back");
        assert!(outcome.as_ref().is_err_and(|error| error.reason.contains("forgotten")), "{outcome:?}");
    });
}

/// Creates the index if need be, and gives the version that it made.
async fn write_anywhere(gateway: Gateway) -> Result<u64, Error> {
    let write =
        Write { expect: Expect::Nothing, action: Action::Index("{}".into()), ..Write::reissue("late", "1".into()) };
    let outcomes = gateway.write(vec![write], Some(IdempotencyKey::new(b"key", &[b"body"])), HOUR).await?;
    Ok(outcomes[0].result.as_ref().unwrap().version)
}

#[test]
fn a_key_lasts_through_an_outage_and_is_as_good_as_new_after_eleven_minutes_of_sealing() {
    after_an_outage_of(|shape| shape.having(|roles| roles.documents));
    after_an_outage_of(|shape| shape.having(|roles| roles.coordinator));
}

#[test]
fn a_key_lasts_as_long_at_gateways_that_have_not_seen_its_first_use() {
    after_an_outage_of(|shape| shape.except(&shape.gateways()[..1]));
    after_an_outage_of(|shape| shape.except(&[]));
}

fn after_an_outage_of(victims: impl Fn(&Shape) -> Vec<usize>) {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let [one, other] = [0, 1].map(|zone| cluster.shape.gateways()[zone]);
        let create = |gateway: Gateway| async move {
            let terms = Terms { key: Some(IdempotencyKey::new(b"index", &[])), ..Terms::default() };
            let sharding = Sharding { shards: 1, ..Sharding::default() };
            gateway.create_aliased_index("late", sharding, Schema::default(), Vec::new(), terms, HOUR).await
        };
        cluster.run_on(one, create).unwrap().await.unwrap().unwrap();
        assert_eq!(write(cluster, 0).await, Ok(1));
        sleep(SECOND).await;
        let down = cluster.impose(&victims(&cluster.shape), &[Condition::Down]);
        sleep(300 * SECOND).await;
        cluster.lift(down);

        sleep(298 * SECOND).await;
        assert_eq!(write(cluster, 1).await, Ok(1));
        assert_eq!(cluster.run_on(other, create).unwrap().await.unwrap(), Ok(()));
        sleep((60 + 300) * SECOND).await;
        assert_eq!(write(cluster, 1).await, Ok(2), "the key has outlived eleven minutes and the outage");
        assert_eq!(write(cluster, 2).await, Ok(2));
        assert_eq!(cluster.run_on(other, create).unwrap().await.unwrap().unwrap_err().kind, ErrorKind::IndexExists);
    });
}

/// It has lain in a socket, or its HTTP endpoint has first read something, and the key has expired meanwhile.
#[test]
fn a_retry_is_judged_by_when_it_arrived_and_not_by_when_its_gateway_came_to_it() {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let node = cluster.shape.gateways()[0];
        let begin = async |gateway: Gateway| {
            gateway.bookmark(Bookmark::default(), IdempotencyKey::new(b"query", &[]), HOUR).await.map(drop)
        };
        cluster.run_on(node, write_anywhere).unwrap().await.unwrap().unwrap();
        cluster.run_on(node, begin).unwrap().await.unwrap().unwrap();
        sleep(665 * SECOND).await;
        let retry = move |gateway: Gateway| async move {
            let gateway = gateway.for_request(70 * SECOND);
            [write_anywhere(gateway.clone()).await.map(drop), begin(gateway).await]
        };
        for outcome in cluster.run_on(node, retry).unwrap().await.unwrap() {
            assert!(outcome.is_err_and(|error| error.reason.contains("forgotten")));
        }
    });
}

/// Adds a document under a key, and gives the id and the epoch that it is told.
async fn add(cluster: &Cluster, node: usize, key: &[u8], application: Application) -> (String, Epoch) {
    let action = Action::Index("{}".into());
    let write = Write { expect: Expect::Nothing, id: None, action, ..Write::reissue("orders", String::new()) };
    let key = Some(IdempotencyKey::new(key, &[]).of_application(application));
    let send = move |gateway: Gateway| async move { gateway.write(vec![write], key, HOUR).await };
    let outcome = cluster.run_on(node, send).unwrap().await.unwrap().unwrap().remove(0);
    assert_eq!(outcome.result.unwrap().version, 1);
    (outcome.id, outcome.epoch)
}

#[test]
fn two_applications_that_use_one_key_in_one_epoch_each_get_their_own_results() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let [shop, feed] = ["shop", "feed"].map(Application::named);
        add(cluster, 0, b"makes the index", shop).await;
        let first = join(add(cluster, 0, b"k", shop), add(cluster, 0, b"k", feed)).await;
        assert!(first.0.0 != first.1.0 && first.0.1 == first.1.1, "{first:?}");
        assert_eq!(join(add(cluster, 1, b"k", shop), add(cluster, 2, b"k", feed)).await, first);
    });
}

#[test]
fn a_retry_is_applied_once_across_the_upgrade_and_at_a_gateway_that_knows_no_applications() {
    let shape = Shape::new(["gcdt"; 3]).of_previous_build();
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let [shop, feed] = ["shop", "feed"].map(Application::named);
        let create = async |name: &'static str, application| {
            let key = Some(IdempotencyKey::new(name.as_bytes(), &[]).of_application(application));
            let (terms, sharding) = (Terms { key, ..Terms::default() }, Sharding { shards: 1, ..Sharding::default() });
            let send = move |gateway: Gateway| async move {
                gateway.create_aliased_index(name, sharding, Schema::default(), Vec::new(), terms, HOUR).await
            };
            cluster.run_on(1, send).unwrap().await.unwrap().map_err(|error| error.kind)
        };
        let before = add(cluster, 0, b"before", shop).await;
        assert_eq!(create("old", shop).await, Ok(()));
        for node in 0..3 {
            cluster.install(node, Supported::BUILD);
            cluster.await_serving().await;
        }
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        for node in [1, 2, 0] {
            assert_eq!(add(cluster, node, b"before", shop).await, before);
        }
        assert_eq!(create("old", shop).await, Ok(()));

        let after = add(cluster, 0, b"after", shop).await;
        assert_eq!(add(cluster, 1, b"after", Application::UNKNOWN).await, after);
        assert_ne!(add(cluster, 1, b"after", feed).await, after);
        assert_eq!([create("new", shop).await, create("new", Application::UNKNOWN).await], [Ok(()); 2]);
        assert_eq!(create("new", feed).await, Err(ErrorKind::IndexExists));
    });
}
