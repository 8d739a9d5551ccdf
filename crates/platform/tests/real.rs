//! The platform on real sockets, threads and files.

use std::io::{ErrorKind, Write};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use bytes::Bytes;
use epochal_platform::rpc::{Error, Peer, Request, Rpc};
use epochal_platform::{Host, Wal, in_turn, is_damage, runtime_within};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

/// A process has one set of turns, so the tests that use them up come one after the other.
static TURNS: Mutex<()> = Mutex::new(());

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Request for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Panic {
    after_waiting: bool,
}

impl Request for Panic {
    const METHOD: u16 = 2;
    type Reply = ();
}

fn host() -> (Host, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Host::real(dir.path()).unwrap(), dir)
}

fn at(rpc: &Rpc) -> Peer {
    Peer::anyone_at(rpc.address())
}

async fn echo_server(host: &Host) -> Rpc {
    let rpc = Rpc::bind(host, "127.0.0.1:0", "localhost:0").await.unwrap();
    rpc.serve(|Echo(bytes)| async { bytes });
    rpc
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_of_all_sizes_get_their_own_replies() {
    let (host, _dir) = host();
    let a = echo_server(&host).await;
    let b = echo_server(&host).await;
    let sizes = (0..3000).chain([100_000, 5_000_000, 7]);
    let bodies: Vec<Bytes> = sizes.map(|len| vec![len as u8; len].into()).collect();
    for to in &[at(&a), at(&b)] {
        let replies = join_all(bodies.iter().map(|body| a.call(to, &Echo(body.clone())))).await;
        assert!(replies.into_iter().map(Result::unwrap).eq(bodies.iter().cloned()));
    }
    let larger_than_the_queue = Bytes::from(vec![1; 70 << 20]);
    assert!(a.call_bulk(&at(&b), &Echo(larger_than_the_queue.clone())).await == Ok(larger_than_the_queue));
}

/// Gigabytes take seconds to encode, and a connection that was silent for so long would be given up, every time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_goes_on_while_a_huge_reply_is_encoded() {
    static ECHOED: Notify = Notify::const_new();
    #[derive(Serialize, Deserialize)]
    struct Fetch;
    #[derive(Serialize, Deserialize)]
    struct Huge(Bytes, #[serde(serialize_with = "after_the_echo")] bool);
    impl Request for Fetch {
        const METHOD: u16 = 3;
        type Reply = Huge;
    }
    fn after_the_echo<S: serde::Serializer>(_: &bool, serializer: S) -> Result<S::Ok, S::Error> {
        let echoed = tokio::time::timeout(Duration::from_secs(60), ECHOED.notified());
        serializer
            .serialize_bool(tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(echoed)).is_ok())
    }

    let (host, _dir) = host();
    let (a, b) = (echo_server(&host).await, echo_server(&host).await);
    b.serve(|Fetch| async { Huge(vec![0; 17 << 20].into(), false) });
    let fetched = a.call(&at(&b), &Fetch);
    a.call(&at(&b), &Echo(Bytes::new())).await.unwrap();
    ECHOED.notify_one();
    assert!(fetched.await.unwrap().1);
}

#[tokio::test]
async fn a_closed_port_fails_calls_unsent() {
    let (host, _dir) = host();
    let rpc = echo_server(&host).await;
    let nobody = Peer::anyone_at(&TcpListener::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap().to_string());
    assert!(matches!(rpc.call(&nobody, &Echo(Bytes::new())).await, Err(Error::NotSent(_))));
    assert!(!rpc.is_responsive(&nobody));
}

#[tokio::test]
async fn a_panicking_handler_fails_only_its_call() {
    let (host, _dir) = host();
    let a = echo_server(&host).await;
    let b = echo_server(&host).await;
    b.serve(|request: Panic| async move {
        if request.after_waiting {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        panic!("as asked");
    });
    for after_waiting in [false, true] {
        let bad = a.call(&at(&b), &Panic { after_waiting });
        let good = a.call(&at(&b), &Echo("hi".into()));
        assert!(matches!(bad.await, Err(Error::Lost(cause)) if cause.contains("panicked")));
        assert_eq!(good.await.unwrap(), "hi");
    }
}

#[tokio::test]
async fn garbage_closes_only_its_own_connection() {
    let (host, _dir) = host();
    let a = echo_server(&host).await;
    let b = echo_server(&host).await;
    let mut hello = [0; 12];
    TcpStream::connect(&**b.address()).await.unwrap().read_exact(&mut hello).await.unwrap();
    let garbage_after_hello = [&hello[..], &[0xff; 32]].concat();
    // That of a process with no name and no cluster is a frame's header, a version and seven bytes.
    let introduction = 43;
    for (garbage, more) in [(&b"GET / HTTP/1"[..], 0), (b"EPOCHRPC\x01\0\0\0", 0), (&garbage_after_hello, introduction)]
    {
        let mut stream = TcpStream::connect(&**b.address()).await.unwrap();
        stream.write_all(garbage).await.unwrap();
        assert_eq!(stream.read_to_end(&mut Vec::new()).await.unwrap(), 12 + more, "a greeting, and then the end");
        assert_eq!(a.call(&at(&b), &Echo("hi".into())).await.unwrap(), "hi");
    }
}

#[tokio::test]
async fn jobs_return_their_results() {
    let (host, _dir) = host();
    assert_eq!((host.blocking(|| 1).await, host.background(|| 2).await), (1, 2));
}

#[test]
fn jobs_run_while_long_work_has_every_thread() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).max_blocking_threads(1).enable_all().build().unwrap();
    let (_end, ended) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || ended.recv());
    let (host, _dir) = host();
    let job = async { tokio::time::timeout(Duration::from_secs(30), host.blocking(|| 1)).await };
    assert_eq!(runtime.block_on(job), Ok(1));
}

#[test]
fn work_that_takes_turns_leaves_the_workers_their_threads() {
    let _alone = TURNS.lock().unwrap();
    let runtime = runtime_within(256 << 20).worker_threads(2).build().unwrap();
    let gate = Arc::new(RwLock::new(()));
    let shut = gate.write().unwrap();
    let (refuse, refusals) = std::sync::mpsc::channel();
    let requests = Vec::from_iter((0..200).map(|_| {
        let (gate, refuse) = (gate.clone(), refuse.clone());
        runtime.spawn(async move {
            let nested = || in_turn(usize::MAX, None, || Duration::ZERO, || drop(gate.read())).unwrap();
            in_turn(usize::MAX, None, || Duration::from_secs(600), nested).or_else(|| refuse.send(()).ok().and(None))
        })
    }));
    // It takes a worker to refuse one, so the last refusal shows that there still is one.
    (24..200).for_each(|_| refusals.recv_timeout(Duration::from_secs(30)).unwrap());
    drop(shut);
    assert_eq!(runtime.block_on(join_all(requests)).into_iter().filter_map(Result::unwrap).count(), 24);
}

#[test]
fn one_client_leaves_turns_to_the_others() {
    let _alone = TURNS.lock().unwrap();
    let runtime = runtime_within(256 << 20).worker_threads(2).build().unwrap();
    let gate = Arc::new(RwLock::new(()));
    let shut = gate.write().unwrap();
    let (tell, news) = std::sync::mpsc::channel();
    let greedy = Vec::from_iter((0..200).map(|_| {
        let (gate, tell) = (gate.clone(), tell.clone());
        runtime.spawn(async move {
            let work = || tell.send("began").map(|()| drop(gate.read()));
            in_turn(usize::MAX, Some(1), || Duration::from_secs(600), work).unwrap_or_else(|| tell.send("refused"))
        })
    }));
    // It gets 18 places in the line, and 12 turns.
    let news = Vec::from_iter((6..200).map(|_| news.recv_timeout(Duration::from_secs(30))));
    let served = in_turn(usize::MAX, Some(2), || Duration::ZERO, || ());
    drop(shut);
    runtime.block_on(join_all(greedy));
    assert_eq!((served, news.iter().filter(|&&it| it == Ok("began")).count()), (Some(()), 12));
}

#[test]
fn a_data_directory_has_one_owner() {
    let (host, dir) = host();
    assert_eq!(Host::real(dir.path()).err().unwrap().kind(), ErrorKind::ResourceBusy);
    drop(host);
    Host::real(dir.path()).unwrap();
}

#[test]
fn files_read_back_and_maps_outlive_them() {
    let (host, _dir) = host();
    let dir = host.dir().subdir("files").unwrap();
    let content: Vec<u8> = (0..3_000_000u32).map(|i| (i % 251) as u8).collect();
    let mut file = dir.create("big").unwrap();
    file.write_all(&content[..10]).unwrap();
    file.write_all(&content[10..]).unwrap();
    assert_eq!(file.position(), 3_000_000);
    file.sync().unwrap();
    assert_eq!(dir.read_at("big", 2_000_000, 9).unwrap(), content[2_000_000..2_000_009]);
    assert!(is_damage(&dir.read_at("big", 1, usize::MAX).unwrap_err()));

    let mapped = dir.map("big").unwrap();
    dir.create("big").unwrap();
    assert!(mapped == content && dir.map("big").unwrap().is_empty());

    dir.save("value", &(1u8, "two")).unwrap();
    assert_eq!(dir.load("value").unwrap(), Some((1u8, "two".to_string())));
    assert_eq!(dir.list().unwrap(), ["big", "value"]);
    assert!(host.dir().list().unwrap().is_empty());
    dir.clear().unwrap();
    assert_eq!(dir.load::<u8>("value").unwrap(), None);
    assert!(dir.read("big").unwrap_err().to_string().contains("files/big"));
}

#[test]
fn a_log_rolls_trims_and_reopens() {
    let (host, _dir) = host();
    let record = |number: u64| Bytes::from(vec![number as u8; 100]);
    let log = Wal::open(host.dir(), 500).unwrap();
    for first in (10..30).step_by(2) {
        log.append(first, &[record(first), record(first + 1)]).unwrap();
    }
    assert_eq!(log.append(31, &[record(31)]).unwrap_err().kind(), ErrorKind::InvalidInput);
    log.trim(21).unwrap();

    let log = Wal::open(host.dir(), 500).unwrap();
    assert_eq!(log.range(), 18..30);
    assert_eq!(log.read(19, 750).unwrap(), (19..26).map(record).collect::<Vec<_>>());
    assert_eq!(log.read(29, 0).unwrap(), [record(29)]);
    assert!(log.read(17, 1000).unwrap().is_empty() && log.read(30, 1000).unwrap().is_empty());
    log.trim(u64::MAX).unwrap();
    assert_eq!(log.range(), 26..30);
}

#[tokio::test]
async fn a_mapped_file_that_is_cut_short_reads_as_zeros() {
    let (host, dir) = host();
    std::fs::write(dir.path().join("segment"), vec![7; 1 << 20]).unwrap();
    let maps = [host.dir().map("segment").unwrap(), host.dir().map_resident("segment").unwrap()];
    std::fs::File::options().write(true).open(dir.path().join("segment")).unwrap().set_len(1000).unwrap();
    for map in maps {
        assert!(map[..1000].iter().all(|&byte| byte == 7) && map[1000..].iter().all(|&byte| byte == 0));
    }
}

#[tokio::test]
async fn any_part_of_a_file_is_read_past_the_page_cache() {
    let (host, dir) = host();
    let bytes = Vec::from_iter((0..20_000u32).map(|n| (n % 251) as u8));
    std::fs::write(dir.path().join("file"), &bytes).unwrap();
    for (offset, max_len) in [(0, 30_000), (0, 4096), (5, 1), (4095, 4098), (19_999, 9), (20_000, 1), (30_000, 1)] {
        let expected = Vec::from_iter(bytes.iter().copied().skip(offset).take(max_len));
        assert_eq!(host.dir().read_uncached("file", offset as u64, max_len).unwrap(), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn work_in_parallel_has_a_thread_for_each_worker_and_hands_a_panic_to_its_caller() {
    let directory = tempfile::tempdir().unwrap();
    let host = Host::real(directory.path()).unwrap();
    let all_have_begun = std::sync::Barrier::new(3);
    assert_eq!(host.in_parallel(0..3, |number| (all_have_begun.wait(), 2 * number).1), [0, 2, 4]);
    let fail = || Ok(host.in_parallel(0..100, |number| assert!(number != 77, "no luck")));
    assert_eq!(host.catch_panic(fail).unwrap_err().to_string(), "a panic: no luck");
}
