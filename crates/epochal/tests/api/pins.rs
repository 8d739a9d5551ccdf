//! Who can end a pin.

use super::*;
use crate::harness::wait_until;
use std::io::Write;
use std::net::TcpStream;

fn open(client: &Client) -> String {
    client.send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").ok()["pit_id"].as_str().unwrap().into()
}

fn close(client: &Client, ids: Value) -> Reply {
    client.send("DELETE", "/_search/point_in_time", json!({"pit_id": ids}).to_string())
}

#[test]
fn one_id_tells_nothing_of_the_next() {
    let (_server, client) = shop();
    let tokens: Vec<u64> = (0..40).map(|_| u64::from_str_radix(&open(&client)[16..], 16).unwrap()).collect();
    // By chance, a bit would stay the same in all of them once in billions of runs.
    assert_eq!(tokens.iter().fold(0, |changed, token| changed | (token ^ tokens[0])), u64::MAX);
    refused(close(&client, json!(vec![open(&client); 1001])), 400, "illegal_argument_exception", "at most 1000");
}

#[test]
fn a_backup_is_not_among_the_points_in_time_even_for_one_who_knows_its_id() {
    let (_server, client) = shop();
    let backup = client.send("POST", "/_epochal/backup", "").ok()["id"].take();
    let path = format!("/_epochal/backup/{}", backup.as_str().unwrap());
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));

    let own = open(&client);
    close(&client, json!([backup, own])).ok();
    client.post("/_search", json!({"pit": {"id": own}})).expect(404);
    client.delete("/_search/point_in_time/_all").ok();
    client.get(&path).ok();

    client.delete(&path).ok();
    client.get(&path).expect(404);
}

#[test]
fn each_search_of_an_msearch_renews_its_point_in_time() {
    let (_server, client) = shop();
    let open = || client.send("POST", "/shop/_search/point_in_time?keep_alive=1s", "").ok()["pit_id"].take();
    let renewed = loop {
        let id = open();
        let search = |pit| [json!({}), json!({"pit": pit})];
        let pits = [json!({"id": id}), json!({"id": id, "keep_alive": "10m"}), json!({"id": id, "keep_alive": "1s"})];
        // On a busy machine it may have expired already.
        if client.post_lines("/_msearch", pits.into_iter().flat_map(search)).status == 200 {
            break id;
        }
    };
    let later = open();
    let is_open = |id: &Value| {
        let pits = client.get("/_search/point_in_time/_all").ok()["pits"].take();
        pits.as_array().unwrap().iter().any(|pit| pit["pit_id"] == *id)
    };
    crate::harness::wait_until("a later one has expired", || !is_open(&later));
    assert!(is_open(&renewed));
}

#[test]
fn a_point_in_time_keeps_the_stored_scripts_of_its_epoch() {
    let (mut server, client) = shop();
    client.post_lines("/shop/_bulk", (0..9).flat_map(|price| [json!({"index": {}}), json!({"price": price})])).ok();
    let before = open(&client);
    let pits = [1, 2, 3, 4].map(|limit| {
        let script = json!({"lang": "painless", "source": format!("doc['price'].value < {limit}")});
        client.put("/_scripts/cheap", json!({"script": script})).ok();
        (limit % 2 == 0).then(|| (limit, open(&client)))
    });
    client.delete("/_scripts/cheap").ok();
    server.restart();
    let query = json!({"script": {"script": {"id": "cheap"}}});
    let search = |pit| server.client().post("/_search", json!({"pit": {"id": pit}, "query": query}));
    for (limit, pit) in pits.into_iter().flatten() {
        assert_eq!(hits(&search(pit).ok()).len(), limit);
    }
    assert!(search(before).json["error"].to_string().contains("cheap"));
}

#[test]
fn a_point_in_time_never_passes_over_a_filter_that_its_alias_is_just_getting() {
    let (_server, client) = shop();
    client.put("/all/_doc/hidden", json!({"n": 1})).ok();
    let point = |mut add: Value| {
        add["alias"] = "view".into();
        client.post("/_aliases", json!({"actions": [{"remove": {"index": "*", "alias": "view"}}, {"add": add}]})).ok()
    };
    point(json!({"index": "shop"}));
    std::thread::scope(|scope| {
        let places = [json!({"index": "all", "filter": {"term": {"n": 0}}}), json!({"index": "shop"})];
        let mover = scope.spawn(|| places.into_iter().cycle().take(200).for_each(|place| _ = point(place)));
        while !mover.is_finished() {
            let opened = client.send("POST", "/view/_search/point_in_time?keep_alive=1m", "");
            if opened.status != 400 {
                let id = opened.ok()["pit_id"].take();
                assert_eq!(hits(&client.post("/_search", json!({"pit": {"id": id}})).ok()).len(), 0);
                close(&client, id).ok();
            }
        }
    });
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
}

#[test]
fn a_client_that_hangs_up_before_its_first_page_leaves_no_point_in_time() {
    let (_server, client) = shop();
    let lines = (0..20_000).flat_map(|price| [json!({"index": {}}), json!({"price": price})]);
    client.post_lines("/shop/_bulk?timeout=60s", lines).ok();
    let slow = "long sum = 0; for (int i = 0; i < 100; i++) { sum += i * doc['price'].value } return sum >= 0";
    let body = json!({"query": {"script": {"script": slow}}}).to_string();
    let headers = format!("Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    let is_pinned = || client.get("/_search/point_in_time/_all?timeout=60s").ok()["pits"] != json!([]);

    let mut socket = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
    write!(socket, "POST /shop/_search?scroll=1h&timeout=60s HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    wait_until("the scroll has its pin", is_pinned);
    drop(socket);
    wait_until("the pin is closed", || !is_pinned());
}
