//! Terms that are split and moved while they are read. Every call is checked as in a random run.

use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{Action, Error, ErrorKind, Expect, Field, FieldId, FieldKind, Schema, Term, Write};
use epochal_sim::Condition::{Down, Frozen};
use epochal_sim::Landmark::{PinnedSplitRead, Reissued, TermSettled};
use epochal_sim::{Shape, Simulation};
use futures::future::try_join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// Enough for each word to be searched.
const READS: usize = 20;

#[test]
fn trap_7_a_move_never_answers_short_though_one_gateway_sleeps_through_it_and_the_sweeper_dies() {
    let mut pinned_reads = 0;
    for seed in 0..4 {
        let shape = Shape::new(["g c dt"; 3]).with_sets(3);
        let report = Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            // The first in the roster is in charge.
            let nodes = cluster.status(GATEWAYS[0]).await.expect("it serves").nodes;
            let place = |name| ["a0", "b0", "c0"].iter().position(|it| *it == name);
            let sweeper = GATEWAYS[nodes.iter().find_map(|node| place(&node.member.name)).expect("there is a gateway")];
            let [other, sleeper] = Vec::from_iter(GATEWAYS.into_iter().filter(|&it| it != sweeper))[..] else {
                panic!()
            };
            for _ in 0..30 {
                client.write(other).await.unwrap();
            }
            let shards = client.main_index(sleeper).await.unwrap().shards;
            let before = client.open_pin(other, HOUR).await.unwrap();

            let asleep = cluster.impose(&[sleeper], &[Frozen]);
            client.place_words(other, |home| vec![(home + 1) % shards, (home + 2) % shards]).await.unwrap();
            while simulation.coverage().of(Reissued) == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            let dead = cluster.impose(&[sweeper], &[Down]);
            assert_eq!(simulation.coverage().of(TermSettled), 0, "the sweep was to be cut short");
            let amid = client.open_pin(other, HOUR).await.unwrap();
            for _ in 0..READS {
                client.write(other).await.unwrap();
                client.read(other).await.unwrap();
            }
            assert_eq!(client.await_settled_terms(other).await.splits.len(), 7);

            // Its catalog still has every word at home, where no live posting is left.
            cluster.lift(asleep);
            for _ in 0..READS {
                client.read_in_session(sleeper).await.unwrap();
            }

            client.place_words(sleeper, |home| vec![home]).await.unwrap();
            assert_eq!(client.await_settled_terms(other).await.splits, []);
            // By now only the pins keep the placements of their epochs, and a new gateway must be told of them.
            sleep(Duration::from_secs(30)).await;
            cluster.lift(dead);
            cluster.await_serving().await;
            for _ in 0..READS {
                client.read_pinned(sweeper, before).await.unwrap();
                client.read_pinned(sweeper, amid).await.unwrap();
                client.read(sweeper).await.unwrap();
            }
        });
        pinned_reads += report.coverage.of(PinnedSplitRead);
    }
    assert!(pinned_reads > 0);
}

#[test]
fn a_placement_is_not_settled_while_writes_that_came_before_it_are_yet_to_be_visible() {
    for seed in 0..8 {
        Simulation::run(
            seed,
            Shape::new(["gcd t"; 3]).with_sets(2),
            async |simulation @ Simulation { cluster, .. }| {
                let mut writer = simulation.client();
                let mut client = simulation.client();
                let shards = client.main_index(0).await.unwrap().shards;

                // Epochs are still sealed, but the watermark stays where the index is empty.
                let stalled = cluster.impose(&[3, 5], &[Frozen]);
                writer.timeout = Duration::from_millis(50);
                // A slow disk may have a write refused before it is proposed, and the story needs two that were sealed.
                for _ in 0..2 {
                    while writer.write(0).await.unwrap_err().kind != ErrorKind::OutcomeUnknown {}
                }
                client.place_words(0, |home| vec![(home + 1) % shards]).await.unwrap_err();
                assert_eq!(simulation.coverage().of(TermSettled), 0);
                cluster.lift(stalled);

                cluster.await_serving().await;
                client.await_settled_terms(0).await;
                assert_eq!(simulation.coverage().of(TermSettled), u64::from(shards > 1));
                for _ in 0..READS {
                    client.read(0).await.unwrap();
                }
            },
        );
    }
}

/// Makes an index with so many terms, and places each of them.
async fn place_many(gateway: Gateway, name: &'static str, terms: usize) -> Result<(), Error> {
    let schema = Schema { fields: vec![Field::new("tag", FieldKind::Keyword)], ..Schema::default() };
    gateway.create_index(name, 2, schema, 5 * SECOND).await?;
    let put = |number| {
        let action = Action::Index(format!(r#"{{"tag":"{number}"}}"#).into());
        Write { index: name.into(), expect: Expect::Index, id: None, action, if_seq: None, extras: None }
    };
    gateway.write((0..terms).map(put).collect(), None, 5 * SECOND).await?;
    let options = ReadOptions { min_epoch: None, pin: None, timeout: SECOND };
    let id_of = async |reader: Reader| Ok(reader.indexes().iter().find(|it| it.name == name).unwrap().id);
    let index = gateway.read(options, id_of).await?.value;
    let terms = (0..terms).map(|number| Term::new(FieldId(0), number.to_string().as_bytes()));
    try_join_all(terms.map(|term| gateway.place_term(index, term, vec![0, 1]))).await.map(drop)
}

#[test]
fn the_terms_of_a_deleted_index_hold_up_no_other_sweep() {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(2), async |simulation @ Simulation { cluster, .. }| {
        let delete_while_swept = async |gateway: Gateway| {
            place_many(gateway.clone(), "gone", 150).await?;
            sleep(SECOND).await;
            gateway.delete_index("gone", None, 5 * SECOND).await?;
            sleep(2 * SECOND).await;
            Ok::<_, Error>(())
        };
        cluster.run_on(GATEWAYS[0], delete_while_swept).unwrap().await.unwrap().unwrap();
        let settled = || simulation.coverage().of(TermSettled);
        let before = settled();
        cluster.run_on(GATEWAYS[0], |gateway| place_many(gateway, "tags", 1)).unwrap().await.unwrap().unwrap();
        sleep(5 * SECOND).await;
        assert!(settled() > before);
    });
}

/// `testing/amplify` wants the nodes to rest within ten seconds of a read's timeout, whatever else is going on.
#[test]
fn a_long_sweep_rests_every_few_seconds() {
    const TERMS: usize = 150;
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(2), async |simulation @ Simulation { cluster, .. }| {
        let place_all = |gateway| place_many(gateway, "tags", TERMS);
        cluster.run_on(GATEWAYS[0], place_all).unwrap().await.unwrap().unwrap();

        let settled = || simulation.coverage().of(TermSettled) as usize;
        let (began, mut rested, mut changed, mut seen) = (Instant::now(), Instant::now(), Instant::now(), 0);
        while seen < TERMS {
            sleep(SECOND / 20).await;
            if std::mem::replace(&mut seen, settled()) < seen {
                changed = Instant::now();
            } else if changed.elapsed() > SECOND * 3 / 4 {
                rested = Instant::now();
            }
            assert!(rested.elapsed() < 5 * SECOND && began.elapsed() < 60 * SECOND, "{seen} terms are settled");
        }
        assert!(began.elapsed() > 6 * SECOND, "the sweep was too short to show anything");
    });
}
