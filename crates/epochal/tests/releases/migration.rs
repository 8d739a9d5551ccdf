//! `epochal migrate`, on the directories that releases have left.

use crate::harness::{
    Brought, Client, Cluster, Recording, Server, Stopping, assert_all_can_be_removed, assert_refused, epochal, files,
    stdout, wait_until,
};
use crate::release;
use serde_json::json;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use tempfile::TempDir;

const OLDEST: &str = "2cfd397";

fn migration(from: &Path, to: &Path, program: &Path) -> Command {
    let mut command = epochal();
    command.arg("migrate").args([from, to]).arg("--with").arg(program);
    command
}

/// However it ends, it must leave the old directory as it was, and no work in progress.
fn migrate(from: &Path, to: &Path, program: &Path) -> Output {
    let before = files(from);
    let output = migration(from, to, program).output().unwrap();
    assert!(files(from) == before, "a migration has changed the old directory");
    assert!(!to.with_added_extension("unfinished").exists());
    output
}

/// Its directory does not exist yet.
fn future_cluster() -> Cluster {
    let cluster = Cluster::unstarted();
    fs::remove_dir(cluster.dir.path()).unwrap();
    cluster
}

fn assert_whole(recording: &Recording, client: &Client) {
    recording.compare(client, Brought::Restored);
    recording.assert_pins_are_closed(client);
    assert!(client.get("/shop/_doc/1").ok()["_epoch"].as_u64() > Some(recording.epoch()));
}

#[test]
fn a_node_of_2cfd397_is_migrated_whole() {
    let recording = Recording::of_node(OLDEST);
    let new = recording.data().with_file_name("new");
    stdout(migrate(&recording.data(), &new, &release(OLDEST)));
    let mut server = Server::start_from(&new);
    let client = server.client();
    assert_whole(&recording, &client);
    assert_all_can_be_removed(&recording, Brought::Restored, &client, &[server.data()], || server.kill());
}

#[test]
fn a_cluster_of_2cfd397_is_migrated_whole_and_comes_back_on_its_ports() {
    let recording = Recording::of_cluster(OLDEST);
    let (old, new) = (recording.unmoved_cluster(), future_cluster());
    // One node's data is behind a link, and another's is where its settings say.
    let dir = old.dir.path();
    fs::rename(dir.join("data/b1"), dir.join("disk-b")).unwrap();
    std::os::unix::fs::symlink(dir.join("disk-b"), dir.join("data/b1")).unwrap();
    fs::rename(dir.join("data/c1"), dir.join("disk-c")).unwrap();
    let settings = fs::read_to_string(dir.join("config/c1.toml")).unwrap();
    fs::write(dir.join("config/c1.toml"), format!("dir = {:?}\n{settings}", dir.join("disk-c"))).unwrap();

    // No client may reach the copy or the unfinished cluster, so neither may need the gateways' ports.
    let gateways = [0, 1, 2].map(|node| TcpListener::bind(("127.0.0.1", old.ports.first + node)).unwrap());
    stdout(migrate(dir, new.dir.path(), &release(OLDEST)));
    drop(gateways);

    let describe =
        |cluster: &Cluster| Vec::from_iter(cluster.nodes().into_iter().map(|it| (it.name, it.roles, it.url)));
    assert_eq!(describe(&new), describe(&old));
    assert!(new.data().iter().all(|data| data.starts_with(new.dir.path()) && data.exists()));
    new.up();
    (0..3).for_each(|node| assert_whole(&recording, &new.client(node)));
    assert_all_can_be_removed(&recording, Brought::Restored, &new.client(0), &new.data(), || new.down());
}

#[test]
fn a_cluster_keeps_its_secrets_and_its_policy() {
    let (program, scratch) = (release(OLDEST), TempDir::new().unwrap());
    let secrets = scratch.path().join("secrets");
    stdout(Command::new(&program).args(["secrets", "--hosts", "127.0.0.1", "--dir"]).arg(&secrets).output().unwrap());
    let (authority, key) = (secrets.join("ca.pem"), secrets.join("keys/admin.key"));
    let run = |command: &mut Command| {
        stdout(command.env("EPOCHAL_CA", &authority).env("EPOCHAL_KEY_FILE", &key).output().unwrap())
    };
    let (old, new) = (Cluster::unstarted(), future_cluster());
    let mut up = Command::new(&program);
    up.args(["cluster", "up", "--port", &old.ports.first.to_string(), "--dir"]).arg(old.dir.path());
    run(up.arg("--secrets").arg(secrets.join("hosts/127.0.0.1")));
    let stranger = Client::trusting(&old.client(0).url, &authority);
    let client = stranger.with_header("Authorization", &format!("Bearer {}", fs::read_to_string(&key).unwrap().trim()));
    client.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    client.send("PUT", "/_epochal/policy?rebuild_after=7m&copy_rate=13", "").ok();
    old.down();

    run(&mut migration(old.dir.path(), new.dir.path(), &program));
    run(epochal().args(["cluster", "up", "--dir"]).arg(new.dir.path()));
    stranger.get("/shop/_doc/1").expect(401);
    assert_eq!(client.get("/shop/_doc/1").ok()["_source"], json!({"title": "oak"}));
    assert_eq!(client.get("/_epochal/status").ok()["policy"], json!({"rebuild_after_ms": 420_000, "copy_rate": 13}));
}

#[test]
fn a_migration_that_cannot_be_whole_is_refused_and_makes_nothing() {
    let (program, recording) = (release(OLDEST), Recording::of_node(OLDEST));
    let (old, new) = (recording.data(), recording.data().with_file_name("new"));
    assert_refused(migrate(&old, &recording.backup(), &program), "a migration makes a new directory");
    assert_refused(migrate(&old, &old.join("new"), &program), "must lie outside");
    assert_refused(migrate(&recording.backup(), &new, &program), "is not a data directory");
    assert_refused(migrate(&old, &new, &old.with_file_name("missing")), "No such file");
    assert_refused(migrate(&old, &new, epochal().get_program().as_ref()), "cannot run standalone");

    let cluster = Recording::of_cluster(OLDEST).cluster();
    assert_refused(migrate(&cluster.dir.path().join("data/a1"), &new, &program), "holds only the node a1");
    fs::write(cluster.dir.path().join("elsewhere.json"), r#"[{"name": "a2", "url": null}]"#).unwrap();
    assert_refused(migrate(cluster.dir.path(), &new, &program), "one machine's share");
    assert!(!new.exists());
}

#[test]
fn a_migration_is_refused_while_any_old_node_runs() {
    let (program, old, new) = (release(OLDEST), Cluster::unstarted(), future_cluster());
    let dir = old.dir.path();
    stdout(
        Command::new(&program)
            .args(["cluster", "up", "--port", &old.ports.first.to_string(), "--dir"])
            .arg(dir)
            .output()
            .unwrap(),
    );
    assert_refused(migration(dir, new.dir.path(), &program).output().unwrap(), "stop its node first");

    let [http, listen] = [29, 30].map(|offset| format!("127.0.0.1:{}", old.ports.first + offset));
    let mut gateway = Command::new(&program);
    gateway.args(["node", "--name", "extra", "--roles", "gateway", "--http", &http, "--listen", &listen]);
    gateway.arg("--config").arg(dir.join("config/a1.toml")).arg("--dir").arg(dir.join("extra"));
    let _gateway = Stopping(gateway.stderr(Stdio::null()).spawn().unwrap());
    stdout(Command::new(&program).args(["nodes", "wait", "extra", "--dir"]).arg(dir).output().unwrap());
    old.down();
    assert_refused(migration(dir, new.dir.path(), &program).output().unwrap(), "started by hand");
    assert!(!new.dir.path().exists());
}

#[test]
fn a_migration_that_is_killed_leaves_no_node_and_no_new_directory_and_can_be_begun_again() {
    let (program, recording) = (release(OLDEST), Recording::of_cluster(OLDEST));
    let (old, new) = (recording.unmoved_cluster(), future_cluster());
    let (from, to) = (old.dir.path(), new.dir.path());
    let before = files(from);
    let listens = |node: u16| TcpStream::connect(("127.0.0.1", old.ports.first + 3 + node)).is_ok();
    let work = to.with_added_extension("unfinished");

    let mut process = Stopping(migration(from, to, &program).spawn().unwrap());
    wait_until("the new nodes run", || work.join("new/data/a1/identity").exists());
    process.0.kill().unwrap();
    process.0.wait().unwrap();
    wait_until("the nodes have gone", || !(0..3).any(listens));
    assert!(files(from) == before && !to.exists());

    assert_refused(migration(from, to, &program).output().unwrap(), "delete it");
    fs::remove_dir_all(work).unwrap();
    stdout(migrate(from, to, &program));
    new.up();
    assert_whole(&recording, &new.client(0));
}
