//! Indexes that clients cannot reach, in backups and in restores.

use super::*;
use crate::operators::restorable::{run, try_to_run};

#[test]
fn every_kind_of_backup_keeps_a_closed_index_and_its_routings() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    write(client, 0..20);
    client.put("/shop/_alias/ann", json!({"routing": "7"})).ok();
    client.put("/shop/_mapping", json!({"_routing": {"required": true}})).ok();
    client.put("/ann/_doc/hers", json!({"number": 20})).ok();
    let documents = contents(client, "shop");
    client.send("POST", "/shop/_close", "").ok();
    let definition = || ["_alias", "_mapping"].map(|part| client.get(&format!("/shop/{part}")).ok());
    let defined = definition();

    let archive = folder.path().join("archive");
    run("backup", &archive, client);
    take(client, "all");
    client.put(&format!("/_snapshot/vault/some?{WAIT}"), json!({"indices": "sh*"})).ok();
    for snapshot in [None, Some("all"), Some("some")] {
        client.delete("/shop").ok();
        match snapshot {
            None => run("restore", &archive, client),
            Some(name) => _ = client.post(&format!("/_snapshot/vault/{name}/_restore?{WAIT}"), json!({})).ok(),
        }
        assert_eq!(client.get("/shop/_count").expect(400)["error"]["type"], "index_closed_exception");
        client.send("POST", "/shop/_open", "").ok();
        assert_eq!((&contents(client, "shop"), &definition()), (&documents, &defined));
        assert_eq!(client.get("/ann/_doc/hers").ok()["_routing"], "7");
    }
}

#[test]
fn an_index_that_is_being_restored_takes_no_alias_and_no_point_in_time() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    write(client, 0..500);
    take(client, "all");
    client.post("/_snapshot/vault/all/_restore?requests_per_second=0.01", renamed("copy")).ok();
    wait_until("the index is made", || client.get("/copy/_settings").status == 200);
    for reply in [
        client.put("/copy/_alias/front", json!({})),
        client.send("POST", "/copy/_search/point_in_time?keep_alive=1m", ""),
    ] {
        assert!(reason(&reply.expect(400)).contains("being restored"));
    }
    client.put("/*/_alias/front", json!({})).ok();
    assert_eq!(client.get("/front/_count").ok()["count"], 500);
}

#[test]
fn one_index_of_a_backup_is_restored_under_another_name_with_documents_that_its_mapping_would_refuse() {
    let (server, dir) = (crate::harness::Server::start(), TempDir::new().unwrap());
    let client = server.client();
    client.put("/shop", json!({"mappings": {"dynamic": false}, "aliases": {"live": {}}})).ok();
    client.put("/shop/_doc/1", json!({"size": "XL"})).ok();
    client.put("/other/_doc/1", json!({})).ok();
    client
        .put("/shop/_mapping", json!({"_routing": {"required": true}, "properties": {"size": {"type": "long"}}}))
        .ok();
    client.send("POST", "/shop/_close", "").ok();
    let run = |words: &[&str]| try_to_run(words, dir.path(), &client);
    stdout(run(&["backup"]));
    assert_refused(run(&["restore", "--index", "shop,none"]), "no index called none");
    assert_refused(run(&["restore", "--index", "*", "--as", "copy"]), "only one");
    stdout(run(&["restore", "--index", "shop", "--as", "copy"]));
    client.send("POST", "/shop,copy/_open", "").ok();
    assert_eq!(contents(&client, "copy"), contents(&client, "shop"));
    assert_eq!(client.get("/live/_count").ok()["count"], 1);
}
