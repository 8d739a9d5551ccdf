//! Measures what a small call over loopback costs, with both ends in this process.
//!
//! `cargo run --release -p costs --bin call_cost`

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochal_platform::Host;
use epochal_platform::rpc::{Peer, Request, Rpc};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

const CALLS: usize = 256_000;

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Request for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

fn cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> std::io::Result<()> {
    let dir = tempfile::tempdir()?;
    let host = Host::real(dir.path())?;
    let client = Rpc::bind(&host, "127.0.0.1:0", "127.0.0.1:0").await?;
    let server = Rpc::bind(&host, "127.0.0.1:0", "127.0.0.1:0").await?;
    server.serve(|Echo(bytes)| async { bytes });
    for callers in [1, 16, 256] {
        let began = Instant::now();
        let cpu_before = cpu_time();
        let mut tasks = JoinSet::new();
        for _ in 0..callers {
            let client = client.clone();
            let to = Peer::anyone_at(server.address());
            let echo = Echo(vec![7; 200].into());
            tasks.spawn(async move {
                for _ in 0..CALLS / callers {
                    client.call(&to, &echo).await.expect("loopback does not fail");
                }
            });
        }
        tasks.join_all().await;
        let rate = CALLS as f64 / began.elapsed().as_secs_f64();
        let cpu = (cpu_time() - cpu_before) / CALLS as u32;
        println!("{callers:>3} callers: {rate:>8.0} calls/s, {cpu:.1?} of CPU a call");
    }
    Ok(())
}
