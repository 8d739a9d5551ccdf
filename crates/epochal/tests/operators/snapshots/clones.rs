//! Two clusters that are started from images of the same disks have one id, and go on with one continuous backup.

use super::continuous::{restore_at, wait_until_covered};
use super::*;
use crate::harness::copy_files;

/// The first and the last epoch of each range.
fn ranges(client: &Client) -> Vec<[u64; 2]> {
    let covered = client.get("/_snapshot/vault/_continuous").ok()["covered"].take();
    let ends = |range: &Value| ["from_epoch", "to_epoch"].map(|end| range[end].as_u64().unwrap());
    covered.as_array().unwrap().iter().map(ends).collect()
}

/// Two images of a node that has a continuous backup in a folder, with an epoch that it has saved, and the documents of that.
/// Its ports must stay unused, since a node does not serve while its twin answers at its former address.
fn images(folder: &Path) -> ([TempDir; 2], u64, BTreeMap<String, Value>, Ports) {
    let Single { _process: process, client, home: (ports, data) } =
        Single::with_vault(folder, json!({"continuous": true}));
    wait_until_covered(&client, 1);
    let (epoch, documents) = (write(&client, 0..3), contents(&client, "shop"));
    wait_until_covered(&client, epoch);
    drop(process);
    let image = TempDir::new().unwrap();
    copy_files(data.path(), image.path());
    ([data, image], epoch, documents, ports)
}

#[test]
fn the_log_of_one_clone_is_not_replayed_on_the_first_snapshot_of_another() {
    let folder = TempDir::new().unwrap();
    let ([one, other], .., _ports) = images(folder.path());
    let original = Single::start_in(one, "--snapshot-folder", folder.path());
    let last = (10..110).map(|id| write(&original.client, [id])).max().unwrap();
    wait_until_covered(&original.client, last);
    drop(original);

    let Single { client, .. } = &Single::start_in(other, "--snapshot-folder", folder.path());
    write(client, [5]);
    take(client, "early");
    let mut body = renamed("copy");
    body["epoch"] = last.into();
    let refusal = client.post(&format!("/_snapshot/vault/early/_restore?{WAIT}"), body);
    assert!(refusal.status == 400 || contents(client, "copy") == contents(client, "shop"));
}

#[test]
fn a_moment_that_two_clones_have_saved_is_restored_only_from_a_named_snapshot() {
    let folder = TempDir::new().unwrap();
    let (images, shared, of_both, _ports) = images(folder.path());
    let clones = images.map(|dir| Single::start_in(dir, "--snapshot-folder", folder.path()));
    let clients = clones.each_ref().map(|it| &it.client);
    let parted = clients.map(|client| write(client, 3..6)).into_iter().max().unwrap();
    let (expected, client) = (clients.map(|client| contents(client, "shop")), clients[0]);

    let mut epoch = 0;
    wait_until("both have saved one epoch", || {
        clients.iter().for_each(|client| _ = client.put("/other/_doc/1", json!({})).ok());
        let ranges = ranges(client);
        epoch = ranges.iter().map(|it| it[0]).fold(parted, u64::max);
        ranges.iter().filter(|it| epoch <= it[1]).count() > 1
    });
    // Until then, one log may pass for the predecessor of the other.
    wait_until("both have saved since the later began", || {
        let covered = client.get("/_snapshot/vault/_continuous").ok()["covered"].take();
        let times = |end| covered.as_array().unwrap().iter().map(move |range| range[end].as_str());
        times("to_time").filter(|&time| Some(time) > times("from_time").max()).count() > 1
    });
    let mut body = renamed("copy");
    let mut refusal = String::new();
    for epoch in [None, Some(epoch)] {
        epoch.inspect(|&epoch| body["epoch"] = epoch.into());
        refusal = reason(&client.post(&format!("/_snapshot/vault/_restore?{WAIT}"), body.clone()).expect(400)).into();
        assert!(refusal.contains("name a snapshot"), "{refusal}");
    }
    let restore = |name: &str| {
        client.post(&format!("/_snapshot/vault/{name}/_restore?{WAIT}"), body.clone()).ok();
        (contents(client, "copy"), client.delete("/copy").ok()).0
    };
    let found = Vec::from_iter(refusal.split(['[', ']']).filter(|it| it.starts_with("continuous-")).map(restore));
    assert!(found.len() == 2 && expected.iter().all(|it| found.contains(it)), "{refusal}: {found:?}");
    assert_eq!(restore_at(client, "epoch", shared, "copy"), of_both);
}
