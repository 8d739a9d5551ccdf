//! Real clusters that grow, shrink, restart and have nodes replaced, while clients write and search.

use crate::harness::{Client, Cluster, Ledger, assert_refused, stdout, under_load, wait_until};
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

/// How many replicas each node holds, by name.
fn loads(client: &Client) -> Value {
    let status = client.get("/_epochal/status").ok();
    let load = |node: &Value| (node["name"].as_str().unwrap().to_owned(), node["holds"].as_array().unwrap().len());
    status["nodes"].as_array().unwrap().iter().map(load).collect()
}

#[test]
fn a_cluster_doubles_and_shrinks_back_without_a_failed_request() {
    let cluster = Cluster::start(6);
    let clients = [cluster.client(0), cluster.client(4)];
    let ledger = Ledger::create(&clients[0]);
    ledger.write_and_find(&clients[0]);
    let pin = clients[0].send("POST", "/ledger/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    let search = json!({"pit": {"id": pin}, "query": {"match": {"text": "entry"}}, "size": 100});
    let pinned = |client: &Client| client.post("/_search", search.clone()).ok()["hits"].take();
    let before = loads(&clients[0]);
    let hits = pinned(&clients[0]);

    under_load(&ledger, &clients, || {
        assert_eq!(stdout(cluster.run(&["cluster", "add", "--nodes", "6"])).split(',').count(), 12);
        let grown = loads(&clients[0]);
        assert_eq!(
            Vec::from_iter(grown.as_object().unwrap().values()),
            [&json!(2); 12],
            "a partition and a group each"
        );
        (6..12).for_each(|node| assert_eq!(pinned(&cluster.client(node)), hits));

        assert_refused(cluster.run(&["nodes", "remove", "a1"]), "can be replaced but not removed");
        assert_refused(cluster.run(&["nodes", "remove", "z9"]), "there is no node called z9");
        let removal = cluster.run(&["cluster", "remove", "a3", "a4", "b3", "b4", "c3", "c4"]);
        assert!(String::from_utf8_lossy(&removal.stderr).contains(" from a3 to a"), "it shows progress");
        stdout(removal);
    });
    assert_eq!((loads(&clients[0]), cluster.nodes().len()), (before, 6));
    for client in (0..6).map(|node| cluster.client(node)) {
        assert_eq!(pinned(&client), hits);
        ledger.verify(&client);
    }
}

#[test]
fn a_cluster_that_outgrows_its_partitions_and_groups_makes_more_without_a_failed_request() {
    let cluster = Cluster::start(3);
    let clients = [cluster.client(0), cluster.client(1)];
    let ledger = Ledger::create(&clients[0]);
    ledger.write_and_find(&clients[0]);
    let pin = clients[0].send("POST", "/ledger/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    let search = json!({"pit": {"id": pin}, "query": {"match": {"text": "entry"}}, "size": 100});
    let pinned = |client: &Client| client.post("/_search", search.clone()).ok()["hits"].take();
    let hits = pinned(&clients[0]);

    let groupings = json!([{"first": 0, "count": 4}, {"first": 4, "count": 6}]);
    let regrouped = json!({"groupings": groupings, "wanted": null, "regrouping": [], "obstacle": null});
    let repartitioned = json!({"partitionings": groupings, "wanted": null, "repartitioning": false, "obstacle": null});
    under_load(&ledger, &clients, || {
        stdout(cluster.run(&["cluster", "add", "--nodes", "6"]));
        wait_until("there are new groups", || clients[0].get("/_epochal/status").ok()["groups"] == regrouped);
        assert_eq!(clients[0].get("/_epochal/status").ok()["partitions"], repartitioned);
    });
    for client in (0..9).map(|node| cluster.client(node)) {
        assert_eq!(pinned(&client), hits);
        ledger.verify(&client);
    }
}

#[test]
fn a_rolling_restart_fails_no_request_to_a_running_gateway() {
    let cluster = Cluster::start(6);
    let ledger = Ledger::create(&cluster.client(0));
    // A gateway that the launcher does not know of, and so leaves running.
    let (gateway, client) = cluster.start_gateway();
    let before = cluster.nodes();
    under_load(&ledger, &[client.clone(), client.clone()], || drop(stdout(cluster.run(&["cluster", "restart"]))));
    assert!(before.iter().zip(cluster.nodes()).all(|(old, new)| new.pid.is_some() && new.pid != old.pid));
    ledger.verify(&client);
    drop(gateway);
}

#[test]
fn a_node_that_stays_dead_is_rebuilt_elsewhere_and_can_be_removed() {
    let cluster = Cluster::start(6);
    let client = cluster.client(0);
    let ledger = Ledger::create(&client);
    assert_refused(cluster.run(&["nodes", "set", "--rebuild-after", "1s"]), "at least 10s");
    assert!(stdout(cluster.run(&["nodes", "set", "--rebuild-after", "10s"])).contains("after 10 s"));
    under_load(&ledger, std::slice::from_ref(&client), || {
        cluster.kill(3);
        wait_until("a1 holds all of its zone", || loads(&client)["a1"] == 8);
        stdout(cluster.run(&["cluster", "remove", "a2"]));
        cluster.kill(4);
    });
    ledger.write_and_find(&client);
    ledger.verify(&client);
}

#[test]
fn a_lost_zone_is_evacuated_so_that_one_more_node_may_fail_and_later_gets_its_replicas_back() {
    let cluster = Cluster::start(6);
    let client = cluster.client(0);
    let ledger = Ledger::create(&client);
    let before = loads(&client);
    assert_refused(cluster.run(&["nodes", "evacuate", "z"]), "z is not one of them");
    under_load(&ledger, std::slice::from_ref(&client), || {
        cluster.kill(2);
        cluster.kill(5);
        stdout(cluster.run(&["nodes", "evacuate", "c"]));
        assert!(stdout(cluster.run(&["status"])).contains("8 replica sets have two copies in one zone"));
        cluster.kill(3);
    });
    ledger.write_and_find(&client);
    for node in [3, 2, 5] {
        cluster.start_node(node);
    }
    stdout(cluster.run(&["nodes", "wait", "a2,c1,c2"]));
    under_load(&ledger, std::slice::from_ref(&client), || {
        drop(stdout(cluster.run(&["nodes", "evacuate", "c", "--end"])))
    });
    assert_eq!(loads(&client), before);
    ledger.verify(&cluster.client(2));
}

#[test]
fn a_data_node_is_restarted_and_replaced_beside_the_dead_member_of_an_evacuated_zone() {
    let cluster = Cluster::start(6);
    let client = cluster.client(0);
    let ledger = Ledger::create(&client);
    ledger.write_and_find(&client);
    cluster.kill(2);
    cluster.kill(5);
    stdout(cluster.run(&["nodes", "evacuate", "c"]));
    stdout(cluster.run(&["cluster", "restart", "a2"]));
    cluster.kill(4);
    stdout(cluster.run(&["cluster", "replace", "b2"]));
    assert_refused(cluster.run(&["cluster", "restart", "b1"]), "c1 in zone c is unreachable");
    ledger.verify(&client);
}

#[test]
fn starting_a_cluster_again_drops_no_snapshot_folder_in_silence() {
    let cluster = Cluster::start_with(&["--snapshot-folder", "/srv/snapshots"]);
    stdout(cluster.run(&["cluster", "up", "--snapshot-folder", "/srv/snapshots"]));
    assert_refused(cluster.run(&["cluster", "up", "--snapshot-folder", "/srv/others"]), "[snapshots]");
}

#[test]
fn a_dead_coordinator_is_replaced_at_its_address_or_at_another() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    let ledger = Ledger::create(&client);
    let config = cluster.dir.path().join("config/c1.toml");
    let old_address = cluster.ports.first + 5;
    let old_settings = fs::read_to_string(&config).unwrap();
    let old_data = cluster.dir.path().join("old");
    under_load(&ledger, std::slice::from_ref(&client), || {
        cluster.kill(1);
        assert_refused(cluster.run(&["cluster", "replace", "c1"]), "b1 in zone b is unreachable");
        stdout(cluster.run(&["cluster", "replace", "b1"]));

        cluster.kill(2);
        fs::rename(&cluster.nodes()[2].dir, &old_data).unwrap();
        fs::write(&config, old_settings.replace(&format!(":{old_address}"), &format!(":{}", old_address + 1))).unwrap();
        stdout(cluster.run(&["cluster", "replace", "c1"]));
    });

    // The old machine comes back with its disk, and must not take its place again.
    let old_config = cluster.dir.path().join("old.toml");
    let old_log = cluster.dir.path().join("logs/old.log");
    fs::write(&old_config, old_settings).unwrap();
    let mut command = crate::harness::epochal();
    command.args(["node", "--http", &format!("127.0.0.1:{}", old_address + 2), "--config"]).arg(old_config);
    command.arg("--dir").arg(old_data).stderr(fs::File::create(&old_log).unwrap());
    let _old = crate::harness::Stopping(command.spawn().unwrap());
    wait_until("it is turned away", || fs::read_to_string(&old_log).unwrap().contains("c1 has been replaced"));

    // Every majority now needs the new member, which b1 finds although its settings name the old one.
    under_load(&ledger, &[cluster.client(2)], || {
        cluster.kill(1);
        cluster.start_node(1);
        cluster.wait_serving(0);
        cluster.kill(0);
    });
    ledger.write_and_find(&cluster.client(1));
    ledger.verify(&cluster.client(2));
}

#[test]
fn no_command_takes_the_cluster_on_its_ports_for_that_of_its_directory() {
    let running = Cluster::start(6);
    let [old, copy] = [Cluster::unstarted(), Cluster::unstarted()];
    stdout(running.run(&["cluster", "down"]));
    crate::harness::copy_files(running.dir.path(), copy.dir.path());
    stdout(old.run(&["cluster", "up", "--nodes", "6", "--port", &running.ports.first.to_string()]));
    stdout(old.run(&["cluster", "down"]));
    running.up();
    let before = loads(&running.client(0));

    for stopped in [old, copy] {
        let backup = stopped.dir.path().join("backup");
        let backup = ["backup", backup.to_str().unwrap()];
        for command in [&["cluster", "replace", "a1"][..], &["cluster", "remove", "a2"], &["status"], &backup] {
            assert_refused(stopped.run(command), "no gateway is running there");
        }
        assert!(["a1", "a2"].iter().all(|name| stopped.dir.path().join(format!("data/{name}/identity")).exists()));
    }
    assert_eq!(loads(&running.client(0)), before);
}

#[test]
fn a_gateway_of_another_cluster_is_passed_over() {
    let cluster = Cluster::start(3);
    let stranger = crate::harness::Server::start();
    let url = stranger.client().url;
    let file = cluster.dir.path().join("documents.ndjson");
    fs::write(&file, "{}\n".repeat(200)).unwrap();
    let urls = format!("{},{url}", cluster.client(0).url);
    stdout(crate::harness::epochal().args(["import", "shop", "--url", &urls]).arg(file).output().unwrap());
    assert_eq!(cluster.client(0).get("/shop/_count").ok()["count"], 200);

    // As if another machine's node had given its address up.
    fs::write(cluster.dir.path().join("elsewhere.json"), json!([{"name": "a2", "url": url}]).to_string()).unwrap();
    stdout(cluster.run(&["cluster", "down"]));
    assert_refused(cluster.run(&["status"]), "this gateway is of another cluster");
}

#[test]
fn a_node_is_replaced_only_if_it_can_be_spared_once_the_lock_is_held() {
    let cluster = Cluster::start(3);
    let lock = fs::File::open(cluster.dir.path().join("lock")).unwrap();
    lock.lock().unwrap();
    let mut command = crate::harness::epochal();
    command.args(["cluster", "replace", "a1", "--dir"]).arg(cluster.dir.path()).stderr(Stdio::piped());
    let mut replacing = crate::harness::Stopping(command.spawn().unwrap());
    wait_for_the_lock(&replacing);

    // What another `replace` does while it holds the lock.
    cluster.kill(1);
    wait_until("b1 is gone", || cluster.client(1).try_send("GET", "/", "").is_err());
    drop(lock);
    let first_line = BufReader::new(replacing.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.contains("its data may be needed"), "{first_line}");
}

#[test]
fn commands_that_waited_for_the_lock_know_of_the_nodes_that_were_added_meanwhile() {
    let cluster = Cluster::start(4);
    let manifest = cluster.dir.path().join("cluster.json");
    for words in [&["restart", "a1", "--force"][..], &["down"], &["start", "a1"]] {
        let lock = fs::File::open(cluster.dir.path().join("lock")).unwrap();
        lock.lock().unwrap();
        let with_all = fs::read(&manifest).unwrap();
        let mut before: serde_json::Value = serde_json::from_slice(&with_all).unwrap();
        before["nodes"].as_array_mut().unwrap().pop();
        fs::write(&manifest, before.to_string()).unwrap();
        let mut command = crate::harness::epochal();
        command.arg("cluster").args(words).arg("--dir").arg(cluster.dir.path()).stdout(Stdio::null());
        let mut command = crate::harness::Stopping(command.stderr(Stdio::null()).spawn().unwrap());
        wait_for_the_lock(&command);

        // What `add` does while it holds the lock.
        fs::write(&manifest, with_all).unwrap();
        drop(lock);
        assert!(command.0.wait().unwrap().success(), "{words:?}");
        assert_eq!(cluster.nodes().len(), 4, "{words:?}");
        assert_eq!(cluster.nodes()[3].pid.is_some(), words[0] == "restart", "{words:?}");
    }
}

#[test]
fn replace_empties_the_directory_that_a_node_uses_or_says_why_not() {
    let cluster = Cluster::start(3);
    let (config, disk) = (cluster.dir.path().join("config/c1.toml"), tempfile::tempdir().unwrap());
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("dir = {:?}\n{settings}", disk.path())).unwrap();
    assert_refused(cluster.run(&["cluster", "replace", "c1"]), "Take that line out");
    fs::write(&config, settings).unwrap();

    // Like a mount point, a link stands for another disk, on which the node has to stay.
    stdout(cluster.run(&["cluster", "down"]));
    let data = &cluster.nodes()[2].dir;
    crate::harness::copy_files(data, disk.path());
    fs::remove_dir_all(data).unwrap();
    std::os::unix::fs::symlink(disk.path(), data).unwrap();
    fs::write(disk.path().join("old"), "").unwrap();
    fs::create_dir(disk.path().join("lost+found")).unwrap();
    cluster.up();
    stdout(cluster.run(&["cluster", "replace", "c1"]));
    assert!(data.is_symlink() && !disk.path().join("old").exists() && disk.path().join("lost+found").exists());
    stdout(cluster.run(&["cluster", "down"]));
}

#[test]
fn a_new_node_is_not_given_the_data_that_an_interrupted_removal_has_left() {
    let cluster = Cluster::start(3);
    let add = || stdout(cluster.run(&["cluster", "add", "--roles", "gateway"]));
    add();
    let (data, left) = (cluster.nodes().remove(3).dir, tempfile::tempdir().unwrap());
    crate::harness::copy_files(&data, left.path());
    stdout(cluster.run(&["cluster", "remove", "a2"]));
    // As if it had been stopped once cluster.json was written.
    fs::create_dir(&data).unwrap();
    crate::harness::copy_files(left.path(), &data);

    let mut command = crate::harness::epochal();
    command.args(["cluster", "add", "--roles", "gateway", "--dir"]).arg(cluster.dir.path());
    let mut adding = crate::harness::Stopping(command.stdout(Stdio::null()).spawn().unwrap());
    wait_until("it has ended", || adding.0.try_wait().unwrap().is_some());
    assert!(adding.0.wait().unwrap().success());
    assert!(cluster.nodes()[3].dir != data && data.join("identity").exists());
}

fn wait_for_the_lock(command: &crate::harness::Stopping) {
    let pid = command.0.id().to_string();
    let is_waiting = |line: &str| line.contains("->") && line.split_whitespace().any(|word| word == pid);
    wait_until("it waits for the lock", || fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiting));
}

/// No lock reaches across machines.
#[test]
fn of_two_nodes_that_are_replaced_at_once_on_two_machines_one_keeps_its_disk() {
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
    let machines = &hosts.map(|_| Cluster::unstarted());
    let (port, all) = (machines[0].ports.first.to_string(), hosts.join(","));
    let up =
        |at: usize| machines[at].run(&["cluster", "up", "--port", &port, "--machines", &all, "--machine", hosts[at]]);
    std::thread::scope(|scope| [0, 1, 2].map(|at| scope.spawn(move || stdout(up(at)))).map(|up| up.join().unwrap()));
    let client = machines[2].client(0);
    client.put("/shop/_doc/1?timeout=25s", json!({})).ok();

    let mut replacing = [(0, "a1"), (1, "b1")].map(|(at, name)| {
        let mut command = crate::harness::epochal();
        command.args(["cluster", "replace", name, "--dir"]).arg(machines[at].dir.path());
        crate::harness::Stopping(command.stderr(Stdio::null()).spawn().unwrap())
    });
    for command in &mut replacing {
        wait_until("it has ended, one way or the other", || command.0.try_wait().unwrap().is_some());
    }
    wait_until("the document is there", || client.get("/shop/_doc/1").status == 200);
}

#[test]
fn a_removed_gateway_refuses_a_client_that_sniffs() {
    let cluster = Cluster::start(3);
    let (_gateway, client) = cluster.start_gateway();
    let sniff = || client.get("/_nodes/_all/http");
    wait_until("it tells its address", || sniff().text.contains("publish_address"));
    stdout(cluster.run(&["nodes", "remove", "extra"]));
    wait_until("it refuses", || {
        let reply = sniff();
        assert!(reply.status != 200 || reply.text.contains("publish_address"), "{}", reply.text);
        reply.status == 503
    });
}

#[test]
fn nodes_that_are_named_with_commas_are_each_waited_for() {
    let cluster = Cluster::start(6);
    // So the replicas of a2 have nowhere to go.
    cluster.kill(0);
    let client = cluster.client(2);
    wait_until("the others take writes", || client.put("/shop/_doc/1", json!({})).status < 300);
    let mut command = crate::harness::epochal();
    command.args(["nodes", "remove", "a2,b2", "--url", &client.url]);
    let mut removing = crate::harness::Stopping(command.stderr(Stdio::piped()).spawn().unwrap());
    let first_line = BufReader::new(removing.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.contains("a2: holds"), "{first_line}");
}
