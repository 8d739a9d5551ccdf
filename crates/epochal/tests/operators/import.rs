use crate::complaint;
use crate::harness::{Client, Server, epochal, stdout};
use crate::proxy::{Fate, through};
use flate2::{Compression, write::GzEncoder};
use serde_json::json;
use std::io::{Seek, Write};
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

fn shop(server: &Server) -> Client {
    let properties = json!({"sku": {"type": "keyword"}, "title": {"type": "text"}, "price": {"type": "integer"}});
    server.client().put("/shop", json!({"mappings": {"properties": properties}})).ok();
    server.client()
}

fn import(url: &str, text: impl AsRef<[u8]>, options: &[&str]) -> Output {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(text.as_ref()).unwrap();
    epochal().args(["import", "shop", "--url", url]).arg(file.path()).args(options).output().unwrap()
}

#[test]
fn bad_lines_are_named_by_number_and_the_rest_is_loaded() {
    let server = Server::start();
    let client = shop(&server);
    let too_long = format!(r#"{{"sku": "f", "title": "{}"}}"#, "x".repeat(18 << 20));
    let lines = [
        r#"{"sku": "a", "price": 1}"#,
        r#"{"sku": "b", "price": "#,
        "",
        r#"{"sku": "c", "price": "cheap"}"#,
        r#"{"price": 5}"#,
        &too_long,
        r#"{"sku": "a/é", "price": 7}"#,
    ];
    let output = import(&client.url, lines.join("\r\n"), &["--id-field", "sku"]);
    assert_eq!(String::from_utf8_lossy(&output.stdout), "Imported 2 documents into shop.\n");
    let complaint = complaint(output);
    let mut named: Vec<_> = complaint.lines().filter_map(|line| line.strip_prefix("line ")?.split_once(':')).collect();
    named.sort();
    assert!(matches!(named[..], [("2", _), ("4", why), ("5", _), ("6", _)] if why.contains("price")), "{complaint}");
    assert_eq!(client.get("/shop/_count").ok()["count"], 2);
    assert_eq!(client.get("/shop/_source/a%2F%C3%A9").text, lines[6]);
}

#[test]
fn every_line_is_applied_once_whatever_becomes_of_the_answers() {
    const LINES: usize = 30_000;
    let server = Server::start();
    let (client, attempts) = (shop(&server), AtomicUsize::new(0));
    let decide = |path: &str| match path.contains("_bulk").then(|| attempts.fetch_add(1, Relaxed) % 6) {
        Some(0) => Fate::Refuse(429),
        Some(1) => Fate::Refuse(503),
        Some(2) => Fate::TimeOut,
        Some(3) => Fate::HangUp,
        _ => Fate::Pass,
    };
    // These have no ids, and all batches are alike: a repeat would be counted, and so would one that was taken for one.
    let text = format!("{}\n", json!({"title": "oak table ".repeat(20)})).repeat(LINES);
    stdout(through(&client, decide, |url| import(url, &text, &[])));
    assert!(attempts.load(Relaxed) > 24);
    assert_eq!(client.get("/shop/_count").ok()["count"], LINES);
}

#[test]
fn the_last_line_with_an_id_wins_in_gzip_on_standard_input() {
    let server = Server::start();
    let client = shop(&server);
    let mut gzip = GzEncoder::new(tempfile::tempfile().unwrap(), Compression::fast());
    for line in 0..40_000 {
        let source = json!({"title": "oak table ".repeat(20), "price": line / 1000});
        writeln!(gzip, "{}", json!({"_id": line % 1000, "_source": source})).unwrap();
    }
    let mut file = gzip.finish().unwrap();
    file.rewind().unwrap();
    stdout(epochal().args(["import", "shop", "-", "--url", &client.url]).stdin(file).output().unwrap());
    assert_eq!(client.post("/shop/_count", json!({"query": {"term": {"price": 39}}})).ok()["count"], 1000);
}

#[test]
fn a_mistake_about_the_whole_file_stops_it_at_once() {
    let server = Server::start();
    let client = shop(&server);
    assert!(complaint(import("http://127.0.0.1:1", "{}", &[])).contains("127.0.0.1:1"));
    assert!(complaint(import(&client.url, "{\"index\": {}}\n{\"price\": 1}\n", &[])).contains("line 1 is an action"));
    assert_eq!(client.get("/shop/_count").ok()["count"], 0);
    let mut command = epochal();
    let mut command = command
        .args(["import", "Shop", "-", "--url", &client.url])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    command.stdin.take().unwrap().write_all(b"{}\n{}\n").unwrap();
    assert_eq!(complaint(command.wait_with_output().unwrap()).matches("must be lowercase").count(), 1);
}
