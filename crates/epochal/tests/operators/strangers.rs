//! A command acts on the cluster and on the index that it was aimed at, whoever comes to have their addresses and names.

use super::complaint;
use super::proxy::{Delivery, Fate, through};
use crate::harness::{Client, Cluster, Reply, Server, epochal, stdout, wait_until};
use epochal_compat::ClusterVersion;
use serde_json::json;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::sync::{Mutex, Once, OnceLock};
use std::time::{Duration, Instant};

#[test]
fn a_restore_takes_an_index_for_its_own_only_if_it_has_made_it() {
    let server = Server::start();
    let client = server.client();
    let dir = tempfile::tempdir().unwrap();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    stdout(run("backup", &client.url));
    client.delete("/shop").ok();

    let write_first = |path: &str| {
        if path.starts_with("/shop?") {
            client.put("/shop/_doc/1", json!({"price": 2})).ok();
        }
        Fate::Pass
    };
    let restored = through(&client, write_first, |url| run("restore", url));
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 2}));
    assert!(complaint(restored).contains("somebody else"));
    client.delete("/shop").ok();

    let is_first = AtomicBool::new(true);
    let lose_answer = |path: &str| {
        if path.starts_with("/shop?") && is_first.swap(false, Relaxed) { Fate::HangUp } else { Fate::Pass }
    };
    stdout(through(&client, lose_answer, |url| run("restore", url)));
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 1}));
}

#[test]
fn a_restore_replaces_nothing_that_a_client_writes_meanwhile() {
    let server = Server::start();
    let client = server.client();
    let dir = tempfile::tempdir().unwrap();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    client.put("/shop/_doc/1?version=5&version_type=external", json!({"price": 1})).ok();
    stdout(run("backup", &client.url));
    client.delete("/shop").ok();

    let write_first = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            client.put("/shop/_doc/1", json!({"price": 2})).ok();
        }
        Fate::Pass
    };
    let restored = through(&client, write_first, |url| run("restore", url));
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 2}));
    assert!(String::from_utf8_lossy(&restored.stderr).contains("document already exists"));
}

#[test]
fn a_restore_or_a_copy_brings_back_nothing_that_a_client_deletes_meanwhile() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    for (id, version) in [("same", 1), ("higher", 5), ("untouched", 5)] {
        source.put(&format!("/shop/_doc/{id}?version={version}&version_type=external"), json!({"price": 1})).ok();
    }
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let from = format!("{}/shop", source.url);
    let documents_only = ["import", "--from", &from, "--documents-only"];
    for command in [&["restore", dir.path().to_str().unwrap()][..], &documents_only[..3], &documents_only] {
        if command == documents_only {
            target.put("/shop/_doc/higher", json!({"price": 0})).ok();
        }
        let before_bulks = Once::new();
        let delete = |path: &str| {
            if path.starts_with("/shop/_bulk") {
                before_bulks.call_once(|| {
                    target.delete("/shop/_doc/same");
                    target.delete("/shop/_doc/higher");
                });
            }
            Fate::Pass
        };
        let output = through(&target, delete, |url| epochal().args(command).args(["--url", url]).output().unwrap());
        let statuses = ["same", "higher", "untouched"].map(|id| target.get(&format!("/shop/_doc/{id}")).status);
        assert_eq!(statuses, [404, 404, 200], "{command:?}");
        assert_eq!(target.get("/shop/_doc/untouched").ok()["_version"], 5);
        let notes = String::from_utf8_lossy(&output.stderr);
        assert!(notes.lines().any(|line| line.contains("conflict") && line.contains("was deleted")), "{notes}");
        // A restore counts what a client has written first, whether that is a document or a deletion.
        assert_eq!(output.status.success(), command[0] == "restore", "{notes}");
        target.delete("/shop").ok();
    }
}

#[test]
fn a_write_during_a_restore_is_found_by_a_later_multi_field_or_refused() {
    let server = Server::start();
    let client = server.client();
    let multi_field = json!({"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}});
    for (added, field) in [(multi_field, "title.raw"), (json!({"colour": {"type": "keyword"}}), "title")] {
        let dir = tempfile::tempdir().unwrap();
        let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
        client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"title": {"type": "text"}}}})).ok();
        client.put("/shop/_doc/old", json!({"title": "Old", "colour": "red"})).ok();
        client.put("/shop/_mapping", json!({"properties": added})).ok();
        client.put("/shop/_doc/new", json!({"title": "New"})).ok();
        stdout(run("backup", &client.url));
        client.delete("/shop").ok();

        let (taken, taken_before_bulks) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
        let write = |path: &str| {
            if client.get("/shop").status == 200 {
                let reply = client.post("/shop/_doc", json!({"title": "During"}));
                assert!(reply.status == 201 || reply.text.contains("is still being"), "{}", reply.text);
                taken.fetch_add((reply.status == 201).into(), Relaxed);
                if path.starts_with("/shop/_bulk") {
                    taken_before_bulks.lock().unwrap().push(reply.status == 201);
                }
            }
            Fate::Pass
        };
        stdout(through(&client, write, |url| run("restore", url)));
        assert_eq!(client.get(&format!("/shop/_count?q={field}:During")).ok()["count"], taken.into_inner());
        assert_eq!(taken_before_bulks.into_inner().unwrap(), [false, true]);
        client.delete("/shop").ok();
    }
}

#[test]
fn a_backup_knows_an_unfinished_index_though_its_gateway_is_of_the_last_release() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    let is_first = AtomicBool::new(true);
    // Such a gateway shows the alias like any other, and says no more.
    let describe_as_before = |path: &str| {
        if !path.starts_with("/_epochal/backup/") || !is_first.swap(false, Relaxed) {
            return Fate::Pass;
        }
        let mut contents = client.get(path).ok();
        let alias = "~".repeat(43);
        contents["indexes"]["shop"]["definition"]["aliases"][alias] = json!({"is_write_index": true});
        Fate::Answer(contents.to_string())
    };
    let dir = tempfile::tempdir().unwrap();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    stdout(through(&client, describe_as_before, |url| run("backup", url)));
    client.delete("/shop").ok();
    assert!(String::from_utf8_lossy(&run("restore", &client.url).stderr).contains("not finished shop"));
    client.put("/shop/_doc/new", json!({"colour": "red"})).expect(400);
}

#[test]
fn a_restore_does_not_try_again_what_a_client_has_written_first() {
    let server = Server::start();
    let client = server.client();
    let dir = tempfile::tempdir().unwrap();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    let write = |price: u32| {
        client
            .post_lines("/shop/_bulk", (0..20).flat_map(|id| [json!({"index": {"_id": id}}), json!({"price": price})]))
            .ok();
    };
    write(1);
    stdout(run("backup", &client.url));
    client.delete("/shop").ok();

    let (once, tries_alone) = (Once::new(), AtomicUsize::new(0));
    let write_first = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            once.call_once(|| write(2));
        }
        tries_alone.fetch_add(path.starts_with("/_epochal/restore/").into(), Relaxed);
        Fate::Pass
    };
    stdout(through(&client, write_first, |url| run("restore", url)));
    assert_eq!((client.get("/shop/_count?q=price:2").ok()["count"].take(), tries_alone.into_inner()), (json!(20), 0));
}

#[test]
fn a_write_by_an_alias_waits_for_the_restore_or_the_copy_that_will_give_it() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    source.put("/shop", json!({"aliases": {"live": {}, "other": {}}})).ok();
    source.put("/shop/_doc/1", json!({"price": 1})).ok();
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let from = format!("{}/shop", source.url);
    for command in [&["restore", dir.path().to_str().unwrap()][..], &["import", "--from", &from]] {
        let bulk = || target.post_lines("/live/_bulk", [json!({"index": {}}), json!({"price": 2})]).ok();
        let replies = OnceLock::new();
        let write = |path: &str| {
            if path.starts_with("/shop/_bulk") {
                let others = [
                    target.put("/live/_doc/2", json!({})),
                    target.delete("/live/_doc/1"),
                    target.put("/live", json!({})),
                ];
                replies.get_or_init(|| (bulk(), others));
            }
            Fate::Pass
        };
        let run = |url: &str| epochal().args(command).args(["--url", url]).output().unwrap();
        stdout(through(&target, write, run));
        let (refused, others) = replies.into_inner().unwrap();
        assert_eq!(refused["items"][0]["index"]["status"], 429);
        for reply in others {
            assert!(reply.status >= 400 && reply.text.contains("reserved as an alias of [shop]"), "{}", reply.text);
        }
        assert_eq!(target.get("/_alias").ok(), json!({"shop": {"aliases": {"live": {}, "other": {}}}}));
        assert_eq!(bulk()["errors"], false);
        assert_eq!(target.get("/shop/_count").ok()["count"], 2);
        target.delete("/shop").ok();

        // An index that has the name already stops the command before it has made anything.
        target.put("/live", json!({})).ok();
        assert!(complaint(run(&target.url)).contains("live"));
        target.get("/shop").expect(404);
        target.delete("/live").ok();
    }
}

#[test]
fn a_patch_or_a_null_during_a_restore_is_found_by_all_of_its_fields_or_refused() {
    let server = Server::start();
    let client = server.client();
    let size = json!({"type": "keyword", "null_value": "none"});
    // The document's colour is mapped after it was written, or else is to be by its next patch.
    for later in [json!({"size": size, "colour": {"type": "keyword"}}), json!({"size": size})] {
        let dir = tempfile::tempdir().unwrap();
        let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
        client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"price": {"type": "long"}}}})).ok();
        client.put("/shop/_doc/old", json!({"price": 1, "colour": "red"})).ok();
        client.put("/shop/_mapping", json!({"dynamic": true, "properties": later})).ok();
        stdout(run("backup", &client.url));
        client.delete("/shop").ok();

        // Each write is searched for at once: no later mapping would mend it.
        let missed = Mutex::new(Vec::new());
        let write = |path: &str| {
            let check = |reply: Reply, query: &str| {
                assert!(
                    matches!(reply.status, 200 | 201 | 404) || reply.text.contains("is still being"),
                    "{}",
                    reply.text
                );
                let id = || reply.text.parse::<serde_json::Value>().unwrap()["_id"].take();
                let count = || client.get(&format!("/shop/_count?q={query}%20AND%20_id:{}", id().as_str().unwrap()));
                if reply.status < 300 && count().ok()["count"] != 1 {
                    missed.lock().unwrap().push(format!("{query} before {path}"));
                }
            };
            if client.get("/shop").status == 200 {
                check(client.post("/shop/_update/old", json!({"doc": {}, "detect_noop": false})), "colour:red");
                check(client.put("/shop/_doc/null", json!({"size": null})), "size:none");
            }
            Fate::Pass
        };
        stdout(through(&client, write, |url| run("restore", url)));
        assert_eq!(missed.into_inner().unwrap(), [""; 0], "{later}");
        client.delete("/shop").ok();
    }
}

#[test]
fn an_index_that_is_backed_up_during_a_copy_is_restored_as_unfinished() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    let run = |command| epochal().arg(command).arg(dir.path()).args(["--url", &target.url]).output().unwrap();
    source.put("/shop/_doc/1", json!({"price": 1})).ok();
    target.put("/whole/_doc/1", json!({"price": 1})).ok();
    let backup = OnceLock::new();
    let back_up = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            backup.get_or_init(|| {
                target.put("/shop/_doc/early", json!({"price": 2})).ok();
                target.put("/shop/_alias/live", json!({})).ok();
                run("backup")
            });
        }
        Fate::Pass
    };
    let from = format!("{}/shop", source.url);
    stdout(through(&target, back_up, |url| {
        epochal().args(["import", "--from", &from, "--url", url]).output().unwrap()
    }));
    target.delete("/shop").ok();
    target.delete("/whole").ok();

    for output in [backup.into_inner().unwrap(), run("restore")] {
        let notes = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success() && notes.contains("not finished shop") && !notes.contains("whole"), "{notes}");
    }
    let fill = json!({"index": "shop", "phase": "rules_suspended", "running": false, "aliases": {}});
    assert_eq!(target.get("/_epochal/fills").ok()["fills"], json!([fill]));
    assert_eq!(target.get("/live/_count").ok()["count"], 1);
    target.put("/shop/_doc/new", json!({"colour": "red"})).expect(400);
    target.put("/whole/_doc/new", json!({"colour": "red"})).ok();
}

#[test]
fn a_restore_loads_under_the_saved_mapping_and_gives_no_alias_before_its_end() {
    let (server, dir) = (Server::start(), tempfile::tempdir().unwrap());
    let client = server.client();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    let fill = json!({"token": "fill:1-1", "phase": "rules_suspended", "aliases": {"live": {}}});
    client.put("/part", json!({"mappings": {"dynamic": false}, "fill": fill})).ok();
    client.put("/part/_alias/live", json!({})).ok();
    client.put("/shop", json!({"mappings": {"properties": {"title": {"type": "text"}}}})).ok();
    client.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    client.put("/shop/_mapping", json!({"properties": {"title": {"type": "text", "index_options": "docs"}}})).ok();
    stdout(run("backup", &client.url));
    ["/part", "/shop"].iter().for_each(|index| _ = client.delete(index).ok());

    let seen = OnceLock::new();
    let look = |path: &str| {
        if path.starts_with("/shop/_bulk") {
            seen.get_or_init(|| {
                (client.get("/shop/_mapping").text.contains("docs"), client.get("/live/_count").status)
            });
        }
        Fate::Pass
    };
    stdout(through(&client, look, |url| run("restore", url)));
    assert_eq!(seen.get(), Some(&(true, 404)));
    client.get("/live/_count").ok();
}

/// Restores and copies one index, and has something happen before each request in turn, until the command makes fewer.
/// `check` is told whether the command succeeded.
fn before_each_request(happen: impl Fn(&Client, bool) -> Fate + Sync, check: impl Fn(&Client, bool)) {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    let settings = json!({"mapping.total_fields.limit": 50});
    source.put("/shop", json!({"aliases": {"live": {}}, "settings": settings})).ok();
    source.put("/shop/_doc/1?version=5&version_type=external", json!({"price": 1})).ok();
    source.put("/shop/_doc/2?version=7&version_type=external&routing=r", json!({"price": 1})).ok();
    source.put("/shop/_doc/3", json!({"price": 1})).ok();
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let from = format!("{}/shop", source.url);
    for command in [&["restore", dir.path().to_str().unwrap()][..], &["import", "--from", &from]] {
        for due in 0.. {
            let requests = AtomicUsize::new(0);
            // Those before the index is made are of no interest.
            let decide = |path: &str| {
                let counts = path.starts_with("/shop?") || requests.load(Relaxed) > 0;
                happen(&target, counts && requests.fetch_add(1, Relaxed) == due)
            };
            let output = through(&target, decide, |url| epochal().args(command).args(["--url", url]).output().unwrap());
            if requests.into_inner() <= due {
                stdout(output);
                assert_is_restored(&target);
                target.delete("/shop").ok();
                break;
            }
            eprintln!("{command:?}, before request {due}: {}", String::from_utf8_lossy(&output.stderr));
            check(&target, output.status.success());
            target.delete("/shop").ok();
        }
    }
}

fn assert_is_restored(client: &Client) {
    assert_eq!(client.get("/_alias").ok(), json!({"shop": {"aliases": {"live": {}}}}));
    assert_eq!(client.get("/_epochal/fills").ok()["fills"], json!([]));
    for (path, version) in [("1", 5), ("2?routing=r", 7), ("3", 1)] {
        let document = client.get(&format!("/shop/_doc/{path}")).ok();
        assert_eq!((&document["_version"], &document["_source"]), (&json!(version), &json!({"price": 1})));
    }
}

#[test]
fn a_restore_or_a_copy_changes_nothing_in_an_index_that_takes_the_name_of_its_own_at_any_moment() {
    let theirs = Mutex::default();
    let replace = |client: &Client, is_due| {
        if is_due {
            client.delete("/shop?ignore_unavailable=true").ok();
            client.put("/shop", json!({})).ok();
            *theirs.lock().unwrap() = client.get("/shop").ok();
        }
        Fate::Pass
    };
    before_each_request(replace, |client, has_succeeded| {
        assert_eq!(client.get("/shop").ok(), *theirs.lock().unwrap());
        assert_eq!((&client.get("/shop/_count").ok()["count"], has_succeeded), (&json!(0), false));
    });
}

#[test]
fn a_new_field_that_a_client_writes_during_a_restore_or_a_copy_is_found_or_refused() {
    let is_taken = AtomicBool::new(false);
    let write = |client: &Client, is_due| {
        if is_due {
            is_taken.store(false, Relaxed);
        }
        // A write would make the index, if the command has not.
        if is_due && client.get("/shop").status == 200 {
            let reply = client.put("/shop/_doc/new", json!({"price": 2, "colour": "red"}));
            assert!(reply.status == 201 || reply.text.contains("is still being"), "{}", reply.text);
            is_taken.store(reply.status == 201, Relaxed);
        }
        Fate::Pass
    };
    before_each_request(write, |client, has_succeeded| {
        assert!(has_succeeded);
        assert_eq!(client.get("/shop/_count?q=colour:red").ok()["count"], u64::from(is_taken.load(Relaxed)));
        client.put("/shop/_doc/later", json!({"size": 7})).ok();
        assert_eq!(client.get("/shop/_count?q=size:7").ok()["count"], 1);
    });
}

#[test]
fn a_restore_or_a_copy_undoes_no_rule_that_a_client_sets_meanwhile() {
    let is_taken = AtomicBool::new(false);
    let make_strict = |client: &Client, is_due| {
        if is_due {
            is_taken.store(client.put("/shop/_mapping", json!({"dynamic": "strict"})).status == 200, Relaxed);
        }
        Fate::Pass
    };
    before_each_request(make_strict, |client, has_succeeded| {
        let is_strict = client.get("/shop/_mapping").ok()["shop"]["mappings"]["dynamic"] == "strict";
        assert_eq!((is_strict, has_succeeded), (is_taken.load(Relaxed), true));
    });
}

#[test]
fn a_restore_or_a_copy_lets_clients_write_what_needs_no_rule_of_the_index() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    for dynamic in ["true", "strict", "false"] {
        let dir = tempfile::tempdir().unwrap();
        let mappings = json!({"dynamic": dynamic, "properties": {"price": {"type": "long"}}});
        source.put("/shop", json!({"mappings": mappings})).ok();
        source.put("/shop/_doc/1", json!({"price": 1})).ok();
        stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
        let from = format!("{}/shop", source.url);
        for command in [&["restore", dir.path().to_str().unwrap()][..], &["import", "--from", &from]] {
            let statuses = Mutex::new(Vec::new());
            let write = |path: &str| {
                if path.starts_with("/shop/_bulk") {
                    let replies = [
                        target.put("/shop/_doc/known", json!({"price": 2})),
                        target.put("/shop/_mapping", json!({"properties": {"size": {"type": "long"}}})),
                        target.put("/shop/_doc/mapped", json!({"size": 7})),
                        target.put("/shop/_doc/unknown", json!({"colour": "red"})),
                        target.post("/shop/_update/known", json!({"doc": {"colour": "red"}})),
                    ];
                    statuses.lock().unwrap().extend(replies.map(|reply| reply.status < 300));
                }
                Fate::Pass
            };
            stdout(through(&target, write, |url| epochal().args(command).args(["--url", url]).output().unwrap()));
            assert_eq!(statuses.into_inner().unwrap(), [true, true, true, dynamic == "false", dynamic == "false"]);
            assert_eq!(target.get("/shop/_count?q=price:2%20OR%20size:7").ok()["count"], 2);
            target.delete("/shop").ok();
        }
        source.delete("/shop").ok();
    }
}

#[test]
fn a_restore_or_a_copy_outlives_the_loss_of_any_answer() {
    let lose = |_: &Client, is_due| if is_due { Fate::HangUp } else { Fate::Pass };
    before_each_request(lose, |client, has_succeeded| {
        assert!(has_succeeded);
        assert_is_restored(client);
    });
}

/// The first attempt at each change is held up until the index has its rules, and the oldest arrives last. That at a template
/// is held up until the template has been deleted.
#[test]
fn a_request_of_a_restore_that_arrives_after_its_retry_undoes_nothing() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    let run = |command, url: &str| epochal().arg(command).arg(dir.path()).args(["--url", url]).output().unwrap();
    let words = json!({"words": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}});
    source.put("/shop", json!({"mappings": {"dynamic_templates": [words]}})).ok();
    source.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    source.put("/_index_template/logs", json!({"index_patterns": ["logs-*"]})).ok();
    stdout(run("backup", &source.url));

    let (hold, held) = channel();
    let (held, is_retry, template) = (Mutex::new(held), AtomicBool::new(false), channel());
    let decide = |path: &str| {
        if path.contains("/_count") {
            let late: Vec<Delivery> = held.lock().unwrap().try_iter().collect();
            late.into_iter().rev().for_each(|deliver| drop(deliver()));
        }
        let is_template = path.starts_with("/_index_template/logs");
        let is_change = is_template || path.contains("/_mapping") || path.starts_with("/_epochal/fills");
        match is_change && !is_retry.fetch_not(Relaxed) {
            true => Fate::HoldUp(if is_template { template.0.clone() } else { hold.clone() }),
            false => Fate::Pass,
        }
    };
    stdout(through(&target, decide, |url| run("restore", url)));
    assert_eq!(target.get("/shop/_mapping").ok(), source.get("/shop/_mapping").ok());
    assert_eq!(target.get("/_epochal/fills").ok()["fills"], json!([]));

    target.delete("/_index_template/logs").ok();
    template.1.try_recv().unwrap()().ok();
    target.get("/_index_template/logs").expect(404);
}

#[test]
fn a_restore_or_a_copy_replaces_no_write_of_a_client_at_any_moment() {
    // All of them, since the request that is due may be a bulk with any.
    let documents = ["1", "2?routing=r", "3"].map(|path| (path, AtomicBool::new(false)));
    let write = |client: &Client, is_due| {
        for (path, is_written) in documents.iter().filter(|_| is_due) {
            is_written.store(client.put(&format!("/shop/_doc/{path}"), json!({"price": 2})).status < 300, Relaxed);
        }
        Fate::Pass
    };
    before_each_request(write, |client, _| {
        for (path, is_written) in &documents {
            let price = if is_written.load(Relaxed) { 2 } else { 1 };
            assert_eq!(client.get(&format!("/shop/_source/{path}")).ok(), json!({"price": price}));
        }
        assert_eq!(client.get("/_epochal/fills").ok()["fills"], json!([]));
    });
}

#[test]
fn a_restore_or_a_copy_whose_fill_is_cancelled_is_complete_or_fails() {
    let remove = |client: &Client, is_due| {
        if is_due {
            client.delete("/_epochal/fills/shop");
        }
        Fate::Pass
    };
    before_each_request(remove, |client, has_succeeded| {
        assert_eq!(client.get("/_epochal/fills").ok()["fills"], json!([]));
        assert_eq!(client.get("/_cat/indices?h=index").text.trim(), "shop");
        if has_succeeded {
            assert_is_restored(client);
        }
    });
}

#[test]
fn an_order_that_one_cluster_has_not_taken_is_not_given_to_another() {
    let [meant, stranger] = [Server::start(), Server::start()];
    let policy = || stranger.client().get("/_epochal/status").ok()["policy"].take();
    let before = policy();
    let refuse_orders = |path: &str| if path == "/" { Fate::Pass } else { Fate::Refuse(503) };
    let ordered = through(&meant.client(), refuse_orders, |url| {
        let urls = format!("{url},{}", stranger.client().url);
        epochal().args(["nodes", "set", "--copy-rate", "7", "--url", &urls]).output().unwrap()
    });
    assert_eq!(policy(), before);
    complaint(ordered);
}

#[test]
fn an_order_that_is_held_up_before_its_gateway_undoes_no_later_one() {
    for version in [ClusterVersion::V9, ClusterVersion::NEWEST] {
        let server = Server::start_at(version);
        let client = server.client();
        let set =
            |rate, url: &str| epochal().args(["nodes", "set", "--copy-rate", rate, "--url", url]).output().unwrap();
        let rate = || client.get("/_epochal/status").ok()["policy"]["copy_rate"].take();
        let is_order = |path: &str| path.starts_with("/_epochal/policy");
        let (hold, held) = channel();
        let hold_up = |path: &str| if is_order(path) { Fate::HoldUp(hold.clone()) } else { Fate::Pass };
        stdout(through(&client, hold_up, |url| set("7", &format!("{url},{}", client.url))));
        stdout(set("8", &client.url));
        let late = held.recv().unwrap()();
        assert_eq!((rate(), late.status), (json!(8), 409));

        // A command that is still there gives its order again.
        let once = Once::new();
        let overtake = |path: &str| {
            if is_order(path) {
                once.call_once(|| drop(stdout(set("9", &client.url))));
            }
            Fate::Pass
        };
        stdout(through(&client, overtake, |url| set("10", url)));
        assert_eq!(rate(), 10);
    }
}

#[test]
fn an_order_that_is_outdated_pauses_before_it_is_given_again() {
    const CONFLICTS: usize = 8;
    let server = Server::start();
    let orders = Mutex::new(Vec::new());
    let conflict = |path: &str| {
        if !path.starts_with("/_epochal/policy") {
            return Fate::Pass;
        }
        let mut orders = orders.lock().unwrap();
        orders.push(Instant::now());
        if orders.len() <= CONFLICTS { Fate::Refuse(409) } else { Fate::Pass }
    };
    let set = |url: &str| epochal().args(["nodes", "set", "--copy-rate", "7", "--url", url]).output().unwrap();
    stdout(through(&server.client(), conflict, set));
    let pauses = Vec::from_iter(orders.into_inner().unwrap().windows(2).map(|pair| pair[1] - pair[0]));
    assert!(pauses.len() >= CONFLICTS && pauses.iter().all(|pause| pause.as_millis() >= 200), "{pauses:?}");
}

#[test]
fn a_removal_is_not_done_by_a_status_that_is_older_than_its_order() {
    let server = Server::start();
    let statuses = AtomicUsize::new(0);
    let decide = |path: &str| match path {
        _ if path.starts_with("/_epochal/nodes/b2") => {
            Fate::Answer(r#"{"acknowledged": true, "roster_version": 1000000}"#.into())
        }
        // Only this ends the command's wait.
        "/_epochal/status" if statuses.fetch_add(1, Relaxed) > 2 => Fate::Refuse(401),
        _ => Fate::Pass,
    };
    let remove = |url: &str| epochal().args(["nodes", "remove", "b2", "--url", url]).output().unwrap();
    assert!(complaint(through(&server.client(), decide, remove)).contains("has not heard of the order"));
}

#[test]
fn a_gateway_that_has_yet_to_join_does_not_take_a_write_for_another_cluster_along() {
    let cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.kill(node));
    let (_gateway, client) = cluster.start_gateway_without_waiting();
    wait_until("it listens", || client.try_send("GET", "/_epochal/live", "").is_ok());
    let client = client.with_header("Epochal-Cluster", "0000000000000001");
    let write = std::thread::spawn(move || client.put("/shop/_doc/1?timeout=25s", json!({})).status);
    // If it comes late all the same, the gateway knows its cluster by then, and refuses it for that.
    let began = Instant::now();
    wait_until("the write has arrived", || write.is_finished() || began.elapsed() > Duration::from_secs(1));
    cluster.up();
    assert!(matches!(write.join().unwrap(), 421 | 503));
    cluster.client(0).get("/shop").expect(404);
}

#[test]
fn a_job_keeps_to_one_cluster_though_its_first_gateway_has_joined_none() {
    let cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.kill(node));
    let (_gateway, newcomer) = cluster.start_gateway_without_waiting();
    wait_until("it listens", || newcomer.try_send("GET", "/_epochal/live", "").is_ok());
    let servers = [Server::start(), Server::start()];
    let clients = servers.each_ref().map(Server::client);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, String::from_iter((0..100).map(|id| format!("{{\"_id\":\"{id}\"}}\n")))).unwrap();

    let imported = through(
        &newcomer,
        |path| if path.contains("timeout=") { Fate::Refuse(503) } else { Fate::Pass },
        |url| {
            let urls = format!("{url},{},{}", clients[0].url, clients[1].url);
            epochal().args(["import", "shop"]).arg(file.path()).args(["--url", &urls]).output().unwrap()
        },
    );
    stdout(imported);
    assert_eq!(clients[0].get("/shop/_count").ok()["count"], 100);
    clients[1].get("/shop").expect(404);
}

#[test]
fn a_restore_or_a_copy_stops_when_another_index_has_taken_the_name_of_its_own() {
    let servers = [Server::start(), Server::start()];
    let [source, target] = servers.each_ref().map(Server::client);
    let dir = tempfile::tempdir().unwrap();
    source.put("/shop/_doc/old", json!({"price": 1})).ok();
    stdout(epochal().arg("backup").arg(dir.path()).args(["--url", &source.url]).output().unwrap());
    let from = format!("{}/shop", source.url);
    for command in [&["restore", dir.path().to_str().unwrap()][..], &["import", "--from", &from]] {
        let is_first = AtomicBool::new(true);
        let replace_index = |path: &str| {
            if path.starts_with("/shop/_bulk") && is_first.swap(false, Relaxed) {
                target.delete("/shop").ok();
                target.put("/shop", json!({"mappings": {"dynamic": "false"}})).ok();
            }
            Fate::Pass
        };
        let run = |url: &str| epochal().args(command).args(["--url", url]).output().unwrap();
        let output = through(&target, replace_index, run);
        assert_eq!(target.get("/shop/_count").ok()["count"], 0, "{command:?}");
        assert_eq!(target.get("/shop/_mapping").ok()["shop"]["mappings"], json!({"dynamic": "false"}));
        assert!(complaint(output).contains("was deleted"));
        target.delete("/shop").ok();
    }
}
