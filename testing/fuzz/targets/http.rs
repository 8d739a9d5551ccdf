//! Any request, sent to a whole node with a small index. Nothing may panic, from the parsers down to the store.
//!
//! An input is a method and a path, further lines of headers, a blank line, and a body.

#![no_main]

use epochal_http::Access;
use epochal_model::{Member, Roles, Size};
use epochal_node::{Config, Node};
use epochal_platform::Host;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

const MAPPINGS: &str = include_str!("../../../crates/epochal/tests/api/recorded/mappings.json");
const DOCUMENTS: &str = include_str!("../../../crates/epochal/tests/api/recorded/documents.ndjson");
/// Inputs change the node, so it is replaced after this many.
const INPUTS_PER_NODE: usize = 3000;
/// A request may rightly wait for seconds, for an epoch that never comes.
const PATIENCE: Duration = Duration::from_millis(100);

thread_local!(static SERVER: RefCell<Option<Server>> = const { RefCell::new(None) });

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    SERVER.with_borrow_mut(|slot| {
        let server = slot.get_or_insert_with(Server::start);
        let answer =
            server.runtime.block_on(async { tokio::time::timeout(PATIENCE, send(server.address, input)).await });
        let answer = answer.unwrap_or_default();
        assert!(!answer.starts_with(b"HTTP/1.1 500"), "{}", String::from_utf8_lossy(&answer));
        if input.starts_with(b"DELETE") && answer.ends_with(br#"{"acknowledged":true}"#) {
            server.runtime.block_on(fill(server.address));
        }
        server.inputs += 1;
        slot.take_if(|server| server.inputs == INPUTS_PER_NODE);
    })
});

struct Server {
    runtime: Runtime,
    address: SocketAddr,
    inputs: usize,
    _dir: TempDir,
}

impl Server {
    fn start() -> Server {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let dir = TempDir::new().unwrap();
        let address = runtime.block_on(async {
            let roles = Roles { gateway: true, coordinator: true, documents: true, terms: true };
            // A node that is alone never uses the network to reach itself.
            let member = Member { name: "only".into(), zone: "a".into(), roles, address: "only:1".into() };
            let one = Some(NonZeroU16::MIN);
            let found = Some(Size { nodes: 1, partitions: one, groups: one, origin: Default::default() });
            let config = Config {
                member,
                listen: "127.0.0.1:0".into(),
                seeds: vec!["only:1".into()],
                found,
                without: None,
                takes_back: false,
            };
            let node = Node::start(&Host::real(dir.path()).unwrap(), config).await.unwrap();
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            tokio::spawn(epochal_http::serve(listener, node.gateway().unwrap(), "only".into(), Access::Named(Vec::new()), Default::default(), Default::default()));
            while !send(address, b"GET /_mapping").await.starts_with(b"HTTP/1.1 200") {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            assert!(fill(address).await.starts_with(b"HTTP/1.1 200"));
            address
        });
        Server { runtime, address, inputs: 0, _dir: dir }
    }
}

async fn fill(address: SocketAddr) -> Vec<u8> {
    send(address, format!("PUT /shop\n\n{{\"mappings\":{MAPPINGS}}}").as_bytes()).await;
    let lines = DOCUMENTS.lines().enumerate().map(|(id, line)| format!("{{\"index\":{{\"_id\":\"{id}\"}}}}\n{line}\n"));
    send(address, format!("POST /shop/_bulk\n\n{}", lines.collect::<String>()).as_bytes()).await
}

async fn send(address: SocketAddr, input: &[u8]) -> Vec<u8> {
    let blank = input.windows(2).position(|pair| pair == b"\n\n");
    let (head, body) = blank.map_or((input, &[][..]), |at| (&input[..at], &input[at + 2..]));
    let mut lines = head.split(|&byte| byte == b'\n');
    let mut request = [lines.next().unwrap_or_default(), b" HTTP/1.1\r\n"].concat();
    lines.for_each(|line| request.extend([line, b"\r\n"].concat()));
    request.extend(format!("Connection: close\r\nContent-Length: {}\r\n\r\n", body.len()).bytes());
    request.extend(body);

    let mut stream = TcpStream::connect(address).await.unwrap();
    let mut answer = Vec::new();
    // Or closed connections would use up the machine's ports.
    stream.set_zero_linger().unwrap();
    // The server may hang up on what is not HTTP.
    let _ = stream.write_all(&request).await;
    let _ = stream.read_to_end(&mut answer).await;
    answer
}
