//! The end of a run: with all faults over, the cluster must serve again and tidy up, with no help from anyone.
//! The one exception is a member that has lost its disk and moved beside a vacant seat, for which the manual has a step.

use crate::Simulation;
use crate::client::everything;
use crate::coverage::{self, Landmark};
use crate::history::{Answer, Lookup, Question};
use crate::listing::MAIN_INDEX;
use crate::migration;
use crate::operator::await_settled;
use crate::regrouping::await_retirement;
use crate::repartitioning::check_scan;
use epochal_gateway::Pin;
use epochal_model::{Document, ErrorKind};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A log goes once a checkpoint has passed it (27 s, or 87 s in a store that nothing is written to) and 20 s more.
const COLLECTION: Duration = Duration::from_secs(130);
/// The merge policy's twelve segments, and one on its way, for each of three indexes; two files each, and a manifest.
const MAX_STORE_FILES: usize = 13 * 3 * 2 + 1;

/// Returns every document of the main index.
pub(crate) async fn recover(simulation: &Simulation) -> Vec<Document> {
    let cluster = &simulation.cluster;
    let mut client = simulation.client();
    tracing::info!("all faults are over");
    cluster.lift_all();
    cluster.await_serving_as_advised().await;
    if cluster.shape.changes_sets() {
        cluster.await_repartitioned(cluster.shape.gateways()[0]).await;
        cluster.await_regrouped(cluster.shape.gateways()[0]).await;
    } else if !cluster.shape.spares.is_empty() {
        await_settled(simulation).await;
    }

    client.await_settled_terms(cluster.shape.gateways()[0]).await;

    // A gateway prefers its own zone's replicas, so together they read every copy.
    let gateways = cluster.shape.gateways();
    let pins = pins(simulation);
    for &gateway in &gateways {
        client.write(gateway).await.expect("a healed cluster takes writes");
        for &pin in pins.iter().rev().take(3) {
            let read = client.read_pinned(gateway, pin).await.map(drop).map_err(|error| error.kind);
            assert!(matches!(read, Ok(()) | Err(ErrorKind::PinMissing)), "a healed cluster reads {pin:?}: {read:?}");
        }
    }
    if cluster.shape.changes_sets() {
        close_pins(simulation).await;
        await_retirement(simulation).await;
    }
    // Waiting for the leftovers takes as long as all the rest.
    if simulation.dice.one_in(4) {
        await_collection(simulation).await;
    }
    // Waiting for keys to expire takes several times as long.
    let has_keys = simulation.history.lock().requests.iter().any(|request| request.key.is_some());
    if has_keys && simulation.dice.one_in(16) {
        simulation.reuse_expired_keys().await;
    }

    let mut documents = Vec::new();
    for &gateway in &gateways {
        let lookup = Lookup { index: MAIN_INDEX.into(), ids: Vec::new(), search: Some(everything()) };
        let read = client.look_up(gateway, lookup, None, None).await.expect("a healed cluster answers searches");
        documents = read.value.found.map(|(_, documents)| documents).unwrap_or_default();
        if cluster.shape.repartitions() {
            check_scan(cluster, gateway, &documents).await;
        }
    }
    documents
}

fn pins(simulation: &Simulation) -> Vec<Pin> {
    let history = simulation.history.lock();
    let opened = |answer: &Answer| if let Answer::Opened(pin) = answer { Some(*pin) } else { None };
    history.calls.iter().filter_map(|call| opened(call.answer()?)).collect()
}

async fn close_pins(simulation: &Simulation) {
    let cluster = &simulation.cluster;
    let mut client = simulation.client();
    let gateway = cluster.shape.gateways()[0];
    let list = |gateway: epochal_gateway::Gateway| async move { gateway.pins(Duration::from_secs(5)).await };
    let open = cluster.run_on(gateway, list).expect("it serves").await.expect("it lives").expect("it lists pins");
    for info in open {
        client.ask(gateway, Question::ClosePin(info.pin)).await.expect("a healed cluster closes pins");
    }
}

/// Under a trickle of writes, whatever is now in the logs must go, as must all that was kept for pins.
async fn await_collection(simulation: &Simulation) {
    let cluster = &simulation.cluster;
    let mut client = simulation.client();
    let gateway = cluster.shape.gateways()[0];
    close_pins(simulation).await;
    migration::delete_abandoned(simulation, gateway).await;

    let before = directories(simulation);
    let deadline = Instant::now() + COLLECTION;
    loop {
        let mut leftovers = Vec::new();
        for (place, files) in directories(simulation) {
            // A log's last file stays until it is full, and the coordinator's log until it outweighs a snapshot.
            let old = before.get(&place).and_then(|files| files.split_last()).map_or(&[][..], |(_, old)| old);
            let is_log = |file: &String| file.ends_with(".log") && !place.1.starts_with("data/coordinator");
            let is_left_over = |file: &&String| file.starts_with("pin-") || (is_log(file) && old.contains(file));
            let crowded = place.1.ends_with("store") && files.len() > MAX_STORE_FILES;
            leftovers.extend(
                files.iter().filter(|file| crowded || is_left_over(file)).map(|it| (place.0, place.1.join(it))),
            );
        }
        if leftovers.is_empty() {
            return coverage::note(Landmark::LeftoversCollected);
        }
        assert!(Instant::now() < deadline, "leftovers are still there after {COLLECTION:?}: {leftovers:?}");
        client.write(gateway).await.expect("a healed cluster takes writes");
        sleep(Duration::from_secs(3)).await;
    }
}

/// The sorted names of the files, by node and directory.
fn directories(Simulation { cluster, .. }: &Simulation) -> BTreeMap<(usize, PathBuf), Vec<String>> {
    let of_node = |node| cluster.disk(node).names().into_iter().map(move |(path, names)| ((node, path), names));
    cluster.shape.nodes().flat_map(of_node).collect()
}
