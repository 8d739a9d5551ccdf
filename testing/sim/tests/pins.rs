//! A pin lasts for as long as it is in use.

use epochal_gateway::{Gateway, PinUse, ReadOptions};
use epochal_model::{Error, ErrorKind, Schema, WallTime};
use epochal_sim::{Shape, Simulation};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const KEEP_ALIVE: Duration = Duration::from_secs(2);
const LONG: Duration = Duration::from_secs(20);

/// Asserts that a pin outlasts some long work, and no more than that.
fn assert_held_by<F: Future<Output = ()> + Send + 'static>(work: fn(Gateway, PinUse) -> F) {
    let story = move |gateway: Gateway| async move {
        gateway.create_index("held", 1, Schema::default(), LONG).await.unwrap();
        let pin = gateway.open_pin("held", WallTime(0), KEEP_ALIVE, LONG).await.unwrap();
        let pit = PinUse { pin, keep_alive: None };
        work(gateway.clone(), pit).await;
        read(&gateway, pit, Duration::ZERO).await.unwrap();
        sleep(LONG).await;
        assert_eq!(read(&gateway, pit, Duration::ZERO).await.unwrap_err().kind, ErrorKind::PinMissing);
    };
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation: &Simulation| {
        simulation.cluster.run_on(0, story).unwrap().await.unwrap();
    });
}

async fn read(gateway: &Gateway, pit: PinUse, takes: Duration) -> Result<(), Error> {
    let options = ReadOptions { min_epoch: None, pin: Some(pit), timeout: 2 * LONG };
    let body = |_| async move {
        sleep(takes).await;
        Ok(())
    };
    gateway.read(options, body).await.map(drop)
}

#[test]
fn a_pin_outlasts_a_read_that_takes_longer_than_its_keep_alive() {
    assert_held_by(|gateway, pit| async move { read(&gateway, pit, LONG).await.unwrap() });
}

#[test]
fn a_pin_that_is_kept_open_lasts_without_any_read() {
    assert_held_by(|gateway, pit| async move {
        let _ = timeout(LONG, gateway.keep_open(pit.pin, KEEP_ALIVE)).await;
    });
}

#[test]
fn a_keep_alive_counts_from_the_end_of_a_read_that_is_given_up() {
    assert_held_by(|gateway, pit| async move {
        let keep_alive = Duration::from_secs(16);
        let read = read(&gateway, PinUse { keep_alive: Some(keep_alive), ..pit }, LONG);
        timeout(Duration::from_millis(3900), read).await.unwrap_err();
        sleep(keep_alive).await;
    });
}

#[test]
fn a_keep_alive_counts_from_the_end_of_a_read() {
    assert_held_by(|gateway, pit| async move {
        let keep_alive = Duration::from_secs(16);
        read(&gateway, PinUse { keep_alive: Some(keep_alive), ..pit }, Duration::from_millis(3900)).await.unwrap();
        sleep(keep_alive).await;
    });
}
