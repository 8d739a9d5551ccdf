//! Stands between a command and a gateway, to lose or hold up what a test chooses.

use crate::harness::{Client, Reply};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Sender;

pub enum Fate {
    Pass,
    /// The gateway never hears of the request.
    Refuse(u16),
    /// Likewise, but the command gets a 200 with this body.
    Answer(String),
    /// The gateway carries it out, but the command is told that the outcome is unknown.
    TimeOut,
    /// The gateway carries it out, but the connection breaks.
    HangUp,
    /// The connection breaks, and the test gets the request, to deliver when it likes.
    HoldUp(Sender<Delivery>),
}

pub type Delivery = Box<dyn FnOnce() -> Reply + Send>;

/// Runs `command` with the proxy's URL. `decide` is given each request's path, and may take its time.
pub fn through<T>(gateway: &Client, decide: impl Fn(&str) -> Fate + Sync, command: impl FnOnce(&str) -> T) -> T {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let done = AtomicBool::new(false);
    let address = listener.local_addr().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for stream in listener.incoming().take_while(|_| !done.load(Relaxed)) {
                scope.spawn(|| relay(stream?, gateway, &decide));
            }
        });
        let result = command(&format!("http://{address}"));
        done.store(true, Relaxed);
        TcpStream::connect(address).unwrap();
        result
    })
}

fn relay(mut stream: TcpStream, gateway: &Client, decide: &impl Fn(&str) -> Fate) -> io::Result<()> {
    let mut input = BufReader::new(stream.try_clone()?);
    let head: Vec<String> = input.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ").map_or(0, |length| length.parse().unwrap())];
    input.read_exact(&mut body)?;
    let [method, path, _] = head[0].split(' ').collect::<Vec<_>>()[..] else { panic!("{head:?}") };
    let mut gateway = gateway.clone();
    let fate = decide(path);
    for name in ["idempotency-key", "epochal-restoring"] {
        if let Some(value) = header(&format!("{name}: ")) {
            gateway = gateway.with_header(name, value);
        }
    }
    let forward = || gateway.send(method, path, &body);
    let (status, text) = match fate {
        Fate::Pass => {
            let Reply { status, text, .. } = forward();
            (status, text)
        }
        Fate::Refuse(status) => (status, String::new()),
        Fate::Answer(text) => (200, text),
        Fate::TimeOut => {
            forward();
            let status = if header("idempotency-key: ").is_some() { 504 } else { 500 };
            (status, r#"{"error": {"type": "outcome_unknown_exception", "reason": "not confirmed in time"}}"#.into())
        }
        Fate::HangUp => {
            forward();
            return Ok(());
        }
        Fate::HoldUp(test) => {
            let (method, path) = (method.to_string(), path.to_string());
            test.send(Box::new(move || gateway.send(&method, &path, &body))).unwrap();
            return Ok(());
        }
    };
    write!(stream, "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{text}", text.len())
}
