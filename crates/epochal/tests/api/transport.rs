//! What happens below the JSON: encodings, sizes, slow clients and plain garbage.

use super::*;
use crate::harness::wait_until;
use flate2::{Compression, write::GzEncoder};
use std::fs::{DirEntry, read_dir, read_to_string};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

const OVER_THE_LIMIT: usize = (100 << 20) + 1;

fn address(client: &Client) -> SocketAddr {
    client.url.trim_start_matches("http://").parse().unwrap()
}

fn connect(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    stream
}

/// Sends the bytes, keeps the connection open, and returns the status of the reply.
fn status_of(client: &Client, request: &str) -> u16 {
    let mut stream = connect(address(client));
    let mut line = String::new();
    stream.write_all(request.as_bytes()).unwrap();
    BufReader::new(stream).read_line(&mut line).unwrap();
    line.split(' ').nth(1).and_then(|status| status.parse().ok()).expect(&line)
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn bodies_may_be_compressed_or_chunked_and_answers_indented() {
    let (_server, client) = shop();
    let compressing = client.with_header("Content-Encoding", "gzip");
    compressing.send("PUT", "/shop/_doc/1", gzip(br#"{"price":1}"#)).expect(201);
    refused(compressing.send("PUT", "/shop/_doc/1", "{}"), 400, "illegal_argument_exception", "gzip");
    let brotli = client.with_header("Content-Encoding", "br").send("PUT", "/shop/_doc/1", "{}");
    refused(brotli, 400, "illegal_argument_exception", "[br]");
    let chunked = "PUT /shop/_doc/2 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n";
    assert_eq!(status_of(&client, chunked), 201);
    assert_eq!(client.get("/shop/_source/1?pretty").text, "{\n  \"price\" : 1\n}\n");
}

#[test]
fn a_long_answer_is_compressed_for_whoever_accepts_that() {
    let (_server, client) = shop();
    let source = json!({"title": "oak ".repeat(1000)});
    client.put("/shop/_doc/1", source.clone()).ok();
    assert_eq!(client.with_header("Accept-Encoding", "br, gzip;q=0").get("/shop/_source/1").ok(), source);

    let mut stream = connect(address(&client));
    let mut reply = Vec::new();
    let request = "GET /shop/_source/1 HTTP/1.1\r\nAccept-Encoding: br, gzip;q=0.5\r\nConnection: close\r\n\r\n";
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_end(&mut reply).unwrap();
    let (head, body) = reply.split_at(reply.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4);
    assert!(String::from_utf8_lossy(head).contains("content-encoding: gzip") && body.len() < 200);
    assert_eq!(serde_json::from_reader::<_, Value>(flate2::read::GzDecoder::new(body)).unwrap(), source);
}

#[test]
fn a_body_over_100_mb_is_a_413_however_it_is_sent() {
    let (_server, client) = shop();
    let head = format!("POST /shop/_bulk HTTP/1.1\r\nContent-Length: {OVER_THE_LIMIT}\r\n");
    assert_eq!(status_of(&client, &format!("{head}\r\n")), 413);
    assert_eq!(status_of(&client, &format!("{head}Expect: 100-continue\r\n\r\n")), 413);
    // This client reads nothing until it has sent everything.
    refused(
        client.send("PUT", "/shop/_doc/1", vec![b' '; OVER_THE_LIMIT]),
        413,
        "content_too_long_exception",
        "100 MB",
    );
    let bomb = gzip(&vec![b' '; 1 << 20]).repeat(1000);
    let reply = client.with_header("Content-Encoding", "gzip").send("POST", "/shop/_bulk", bomb);
    refused(reply, 413, "content_too_long_exception", "100 MB");
    assert_still_serves(&client);
}

#[test]
fn a_client_that_does_not_wait_for_a_100_continue_can_send_its_body_and_then_read_its_refusal() {
    let (_server, client) = shop();
    let (mut stream, body) = (connect(address(&client)), vec![b' '; 32 << 20]);
    write!(
        stream,
        "POST /shop/_bulk?timeout=x HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        body.len()
    )
    .unwrap();
    stream.write_all(&body).unwrap();
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("connection: close"), "{answer}");
}

#[test]
fn a_body_that_stalls_or_is_cut_short_applies_nothing() {
    let (_server, client) = shop();
    let half = "HTTP/1.1\r\nContent-Length: 32\r\n\r\n{\"index\":{}}\n{}\n";
    assert_eq!(status_of(&client, &format!("POST /shop/_bulk?timeout=100ms {half}")), 503);

    let mut stream = connect(address(&client));
    let mut reply = String::new();
    stream.write_all(format!("POST /shop/_bulk {half}").as_bytes()).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
    assert_eq!(count(&client), 0);
}

#[test]
fn garbage_on_either_port_ends_only_its_own_connection() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    let for_clients = address(&client);
    let for_peers = SocketAddr::new(for_clients.ip(), for_clients.port() + 1);
    let noise: Vec<u8> = (0..10_000u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    // A peer's greeting, so that what follows it is read as frames.
    let mut hello = [0; 12];
    connect(for_peers).read_exact(&mut hello).unwrap();

    for (address, garbage) in [
        (for_clients, noise.clone()),
        (for_clients, hello.to_vec()),
        (for_peers, noise.clone()),
        (for_peers, b"GET / HTTP/1.1\r\n\r\n".to_vec()),
        (for_peers, [&hello[..], &noise].concat()),
        (for_peers, [&hello[..], &[0xff; 64]].concat()),
        (for_peers, [&hello[..], &[0; 64]].concat()),
    ] {
        let mut stream = connect(address);
        stream.write_all(&garbage).unwrap();
        let hung_up = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(hung_up, Ok(_) | Err(ErrorKind::ConnectionReset)), "{address}: {hung_up:?}");
    }
    assert_eq!(count(&client), 1);
    assert_still_serves(&client);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux says when bytes arrived")]
fn the_time_that_a_request_lies_unread_counts_towards_its_timeout() {
    let cluster = crate::harness::Cluster::start(3);
    let client = cluster.client(0);
    client.put("/shop/_doc/1?timeout=30s", json!({})).expect(201);
    cluster.freeze(0);
    let threads = format!("/proc/{}/task", cluster.nodes()[0].pid.unwrap());
    let is_stopped = |thread: DirEntry| read_to_string(thread.path().join("stat")).is_ok_and(|it| it.contains(") T "));
    crate::harness::wait_until("the signal has arrived", || read_dir(&threads).unwrap().flatten().all(is_stopped));
    let streams = ["2?timeout=1s", "3?timeout=30s"].map(|target| {
        let mut stream = connect(address(&client));
        write!(stream, "PUT /shop/_doc/{target} HTTP/1.0\r\nContent-Length: 2\r\n\r\n{{}}").unwrap();
        stream
    });
    std::thread::sleep(Duration::from_millis(1100));
    cluster.thaw(0);
    let [hasty, patient] = streams.map(|stream| std::io::read_to_string(stream).unwrap());
    assert!(hasty.starts_with("HTTP/1.0 503") && hasty.contains("before this gateway came to it"), "{hasty}");
    assert!(patient.starts_with("HTTP/1.0 201"), "{patient}");
    client.get("/shop/_doc/2").expect(404);
}

#[test]
fn gzip_that_inflates_to_nothing_stops_at_the_timeout() {
    let (_server, client) = shop();
    let four_empty_blocks = b"\x02\x08\x20\x80\x00";
    // Minutes of work, so the client would give up first.
    let hollow =
        [&b"\x1f\x8b\x08\0\0\0\0\0\0\x03"[..], &four_empty_blocks.repeat(8 << 20), b"\x03\0", &[0; 8]].concat();
    let reply = client.with_header("Content-Encoding", "gzip").send("POST", "/shop/_count?timeout=2s", hollow);
    assert!(reply.status == 429 && reply.text.contains("[timeout]"), "{}", reply.text);
    assert_still_serves(&client);
}

#[test]
fn a_search_ends_with_its_connection_whatever_was_sent_after_it() {
    let (_server, client) = shop();
    for after in ["\n", "GET / HTTP/1.1\r\n\r\n"] {
        let mut stream = connect(address(&client));
        let request = format!("GET /shop/_search?min_epoch=999999999&timeout=1h HTTP/1.1\r\n\r\n{after}");
        stream.write_all(request.as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(stream.read(&mut [0]).map_err(|error| error.kind()), Ok(0));
    }
}

/// Sends slow reads until no more fit, so that a close has to wait behind them.
fn jam(client: &Client, path: &str) -> TcpStream {
    let mut stream = connect(address(client));
    stream.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let padding = "x".repeat(4000);
    let read = format!("GET {path}?min_epoch=999999999&timeout=1h HTTP/1.1\r\nPadding: {padding}\r\n\r\n");
    while stream.write_all(read.as_bytes()).is_ok() {}
    stream
}

#[test]
fn a_search_ends_with_its_connection_though_the_close_lies_behind_megabytes() {
    let (_server, client) = shop();
    let are_in_flight = |count| {
        let gauge = format!(r#"epochal_requests_in_flight{{endpoint="search"}} {count}"#);
        client.get("/metrics/gateway").text.lines().any(|line| line == gauge)
    };
    let (closed, mut half_closed) = (jam(&client, "/shop/_search"), jam(&client, "/shop/_search"));
    assert!(!are_in_flight(0));
    drop(closed);
    half_closed.shutdown(Shutdown::Write).unwrap();
    // It ends with a reset, since some requests are left unread.
    let _ = half_closed.read_to_end(&mut Vec::new());
    wait_until("both searches have ended", || are_in_flight(0));
}

#[test]
fn any_other_read_is_refused_too_once_it_has_jammed_its_connection() {
    let (_server, client) = shop();
    for mut stream in ["/shop/_mapping", "/_cat/indices", "/_alias"].map(|path| jam(&client, path)) {
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 429");
    }
}

#[test]
fn megabytes_may_be_pipelined_behind_a_search_that_waits_for_all_of_the_usual_timeout() {
    let (_server, client) = shop();
    let mut stream = connect(address(&client));
    let document = json!({"title": " ".repeat(8 << 20)}).to_string();
    let head = format!("Connection: close\r\nContent-Length: {}", document.len());
    let search = "GET /shop/_search?min_epoch=999999999 HTTP/1.1\r\n\r\n";
    let write = format!("PUT /shop/_doc/1?timeout=30s HTTP/1.1\r\n{head}\r\n\r\n{document}");
    stream.write_all([search, &write].concat().as_bytes()).unwrap();
    let mut answers = String::new();
    stream.read_to_string(&mut answers).unwrap();
    assert!(answers.starts_with("HTTP/1.1 503") && answers.contains("HTTP/1.1 201"), "{answers}");
}

/// The statuses of all the replies that come before the connection ends.
fn statuses_on(mut stream: &TcpStream) -> Vec<u16> {
    let mut replies = Vec::new();
    let _ = stream.read_to_end(&mut replies);
    String::from_utf8_lossy(&replies).split("HTTP/1.1 ").skip(1).map(|reply| reply[..3].parse().unwrap()).collect()
}

fn with_body(line: &str, headers: &str, body: &str) -> String {
    format!("{line} HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn a_header_that_names_the_protocol_neither_hides_a_raw_hash_nor_feigns_one() {
    let (_server, client) = shop();
    let put = |id: &str, headers| with_body(&format!("PUT /shop/_doc/{id}"), headers, "{}");
    let requests = [
        put("a#1", "Via: HTTP/1.1 proxy\r\n"),
        put("b", "X-Opaque-Id: GET /page#top HTTP/1.1\r\n"),
        put("c#1", "Via:HTTP/1.1 one, HTTP/1.0 two\r\nVia: HTTP/1.1 three\r\n"),
        put("d", "Via:HTTP/1.1 one, HTTP/1.0 two\r\nConnection: close\r\n"),
    ];
    let mut stream = connect(address(&client));
    stream.write_all(requests.concat().as_bytes()).unwrap();
    assert_eq!(statuses_on(&stream), [400, 201, 400, 201]);
}

#[test]
fn a_url_with_a_raw_hash_is_refused_and_its_neighbours_on_the_connection_are_not() {
    let (_server, client) = shop();
    let put = |rest: &str| with_body(&format!("PUT /shop/_doc/{rest}"), "", r#"{"title": "GET /a#b HTTP/1.1"}"#);
    let last = with_body("DELETE /shop#old", "Connection: close\r\n", "");
    let mut stream = connect(address(&client));
    let requests = [put("a"), put("a#1"), put("b?refresh#&op_type=create"), put("a%231"), last];
    stream.write_all(requests.concat().as_bytes()).unwrap();
    assert_eq!(statuses_on(&stream), [201, 400, 400, 201, 400]);
    assert_eq!(count(&client), 2);
}

#[test]
fn a_connection_that_was_left_full_is_not_kept_for_a_keyed_write_that_would_seem_old() {
    let (_server, client) = shop();
    let waiting = with_body("POST /shop/_refresh?min_epoch=999999999&timeout=5s", "", "");
    let large = with_body("PUT /shop/_doc/1?timeout=1m", "", &format!("{{{}}}", " ".repeat(4 << 20)));
    let mut stream = connect(address(&client));
    stream.write_all((waiting + &large + &with_body("PUT /shop/_doc/2?timeout=1m", "", "{}")).as_bytes()).unwrap();
    let lines = BufReader::new(&stream).lines().map(Result::unwrap);
    let mut created = 0;
    let last = lines.skip_while(|line| {
        created += usize::from(line.contains("HTTP/1.1 201"));
        created < 2
    });
    let head = Vec::from_iter(last.take_while(|line| !line.is_empty()));
    assert!(head.iter().any(|line| line.eq_ignore_ascii_case("connection: close")), "{head:?}");
}

#[test]
fn a_keyed_write_that_was_held_up_in_its_senders_socket_for_longer_than_a_keys_slack_is_not_applied() {
    let (_server, client) = shop();
    let source = format!("{{{}}}", " ".repeat(4 << 20));
    let write = |id| {
        with_body(
            &format!("PUT /shop/_doc/{id}?timeout=2m"),
            &format!("Idempotency-Key: {id}\r\nConnection: close\r\n"),
            &source,
        )
    };
    let [mut held_up, mut idle, mut slow] = [(); 3].map(|()| connect(address(&client)));
    let upload = write("slow");
    let (beginning, end) = upload.as_bytes().split_at(upload.len() - 1);
    slow.write_all(beginning).unwrap();
    // A read gives way to what is pipelined behind it, and a refresh does not.
    let waiting = with_body("POST /shop/_refresh?min_epoch=999999999&timeout=17s", "", "");
    held_up.write_all((waiting + &write("held-up")).as_bytes()).unwrap();
    assert_eq!(statuses_on(&held_up)[1..], [503]);

    idle.write_all(write("idle").as_bytes()).unwrap();
    slow.write_all(end).unwrap();
    assert_eq!([statuses_on(&idle), statuses_on(&slow)], [[201]; 2]);
    assert_eq!(count(&client), 2);
}

#[test]
fn a_url_may_have_raw_signs_and_semicolons() {
    let (_server, client) = shop();
    let mut stream = connect(address(&client));
    let requests = [
        with_body("PUT /shop/_doc/a>b", "", r#"{"title": "GET /a>b HTTP/1.1", "price": 1}"#),
        with_body("PUT /shop/_doc/dear?refresh;op_type=create", "", r#"{"price": 9}"#),
        with_body("POST /shop/_delete_by_query?q=price:>5;conflicts=proceed", "Connection: close\r\n", ""),
    ];
    stream.write_all(requests.concat().as_bytes()).unwrap();
    assert_eq!(statuses_on(&stream), [201, 201, 200]);
    assert_eq!((count(&client), &client.get("/shop/_source/a%3Eb").ok()["title"]), (1, &json!("GET /a>b HTTP/1.1")));
}

#[test]
fn a_chunked_or_compressed_bulk_has_more_time_for_its_size() {
    let (_server, client) = shop();
    let bulk = format!("{{\"index\":{{}}}}\n{{}}\n{}\n", " ".repeat(40 << 20));
    let compressed = gzip(bulk.as_bytes());
    let sendings = [
        ("Transfer-Encoding: chunked".into(), format!("{:x}\r\n{bulk}\r\n0\r\n\r\n", bulk.len()).into_bytes()),
        (format!("Content-Encoding: gzip\r\nContent-Length: {}", compressed.len()), compressed),
    ];
    let unfinished = sendings.each_ref().map(|(headers, body): &(String, _)| {
        let (mut stream, (most, rest)) = (connect(address(&client)), body.split_at(body.len() - 5));
        write!(stream, "POST /shop/_bulk HTTP/1.1\r\nConnection: close\r\n{headers}\r\n\r\n").unwrap();
        stream.write_all(most).unwrap();
        (stream, rest)
    });
    // A small bulk has five seconds.
    std::thread::sleep(Duration::from_millis(5500));
    for (mut stream, rest) in unfinished {
        stream.write_all(rest).unwrap();
        assert_eq!(statuses_on(&stream), [200]);
    }
    assert_eq!(count(&client), 2);
}

#[test]
fn an_answer_without_a_body_is_not_said_to_be_compressed() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"title": "oak ".repeat(500)})).ok();
    let is_compressed = |method| {
        let mut socket = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
        let headers = "Host: localhost\r\nAccept-Encoding: gzip\r\nConnection: close";
        write!(socket, "{method} /shop/_doc/1 HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).unwrap();
        assert!(answer.starts_with(b"HTTP/1.1 200"));
        String::from_utf8_lossy(&answer).to_lowercase().contains("content-encoding")
    };
    assert_eq!(["GET", "HEAD"].map(is_compressed), [true, false]);
}
