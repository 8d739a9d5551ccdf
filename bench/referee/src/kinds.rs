//! `kinds`: what each kind of a shop's search costs, when they are sent one at a time. Their answers are checked too.

use crate::check::{exact, oracle::Collection};
use crate::history::{History, Sample};
use crate::shop::{self, Kind};
use crate::target::{Target, not_negative, positive};
use crate::{run, wire};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

/// The searches of the warm-up are so far on in the workload's sequence.
const WARM_UP_FROM: u64 = 1 << 50;
/// Searches and rests of this length take turns, so that both meet the same flushes and merges.
const TURN: Duration = Duration::from_millis(200);
/// Of the times in `/proc`, on every Linux.
const TICK: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The plain search always comes first. [default: those of the workload]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<Kind>,
    /// Searches of each kind. A quarter as many others go first, unmeasured.
    #[arg(long, default_value_t = 1000)]
    searches: usize,
    /// A kind ends early after this long, with fewer searches.
    #[arg(long, default_value = "20", value_parser = positive)]
    seconds: f64,
    /// The number of the first search, so that a second run can have others.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// The nodes' processes on this machine, whose CPU is wanted.
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
    /// Edits a second, throughout. Their CPU is measured in rests between the searches, and left out.
    #[arg(long, default_value = "0", value_parser = not_negative)]
    edit_rate: f64,
    /// Searches of each kind to compare with the oracle.
    #[arg(long, default_value_t = 200)]
    check: usize,
}

/// Means for one search.
struct Row {
    kind: String,
    searches: usize,
    failed: usize,
    cpu_ms: f64,
    latency_ms: f64,
    /// By [`PROFILED`]. A server that does not tell has none.
    profiled: [Option<f64>; PROFILED.len()],
}

/// The members of `profile`, with their headings.
const PROFILED: [(&str, &str); 5] = [
    ("work_in_micros", "steps, µs"),
    ("steps", "calls"),
    ("round_trips", "trips"),
    ("postings_scanned", "postings"),
    ("postings_moved", "moved"),
];

pub fn kinds(target: &mut Target, options: &Options) -> Result<bool> {
    let mut state = target.resume()?;
    let target = &*target;
    let shop = target.market.workload.searches.shop.as_ref().context("the workload has no [searches.shop]")?;
    let kinds = if options.kinds.is_empty() { shop.kinds.keys().copied().collect() } else { options.kinds.clone() };
    target.market.workload.check_kinds(&kinds)?;
    ensure!(options.searches > 0, "--searches 0 would measure nothing");
    target.describe_in_results();

    let (mut samples, mut rows) = (Vec::new(), Ok(Vec::new()));
    let mut measure_all = |_| {
        let kinds = [None].into_iter().chain(kinds.iter().copied().map(Some));
        rows = kinds.map(|kind| measure(target, options, kind, &mut samples)).collect();
    };
    let (history, mut checks) = if options.edit_rate > 0.0 {
        let edits = run::Options { edit_rate: Some(options.edit_rate), seconds: 86_400.0, ..run::Options::at(0.0)? };
        let (report, history) = run::record(target, &mut state, &edits, Some(&mut measure_all))?;
        ensure!(report.unusable.is_none(), "{}", report.unusable.unwrap_or_default());
        println!("edits: {}", report.edits);
        (history, report.checks)
    } else {
        measure_all(Instant::now());
        (History { earlier: state.written(), ..History::default() }, Vec::new())
    };
    let rows = rows?;
    print(&rows);
    if !target.options.peer {
        checks.push(exact::check(&Collection::new(&target.market, &history), &samples, true));
    }
    checks.iter().filter(|check| check.examined > 0).for_each(|check| println!("{check}"));
    let violations: u64 = checks.iter().map(|check| check.violations).sum();
    let failed: usize = rows.iter().map(|row| row.failed).sum();
    let summary = Value::from_iter(rows.iter().map(Row::summary));
    println!("{}", json!({"violations": violations, "failed": failed, "kinds": summary}));
    results::set("kinds", summary);
    Ok(violations == 0 && failed == 0)
}

fn measure(target: &Target, options: &Options, kind: Option<Kind>, samples: &mut Vec<Sample>) -> Result<Row> {
    let market = &target.market;
    let shop = market.workload.searches.shop.as_ref().expect("it has been checked");
    let searches = |first: u64, count: usize, seconds: f64| {
        let start = Instant::now();
        let with_words = (first..).map(|n| (n, market.search(n))).filter(|(_, search)| !search.words.is_empty());
        let dressed = with_words.map(move |(n, search)| match kind {
            Some(_) => shop::dress_as(market, shop, kind, search, n),
            None => (search, None),
        });
        dressed.take(count).take_while(move |_| start.elapsed().as_secs_f64() < seconds)
    };
    let send = |body: String| target.next_node().call(&target.request("POST", "/_search", body), target.timeout());
    for (search, dress) in searches(WARM_UP_FROM + options.first, options.searches / 4, options.seconds / 4.0) {
        let _ = send(shop::body(market, &search, dress.as_ref()));
    }

    let mut left = searches(options.first, options.searches, options.seconds).peekable();
    let (mut searching, mut resting, mut sent, mut failed) = (Usage::default(), Usage::default(), 0, 0);
    while left.peek().is_some() {
        searching.during(&options.pids, |start| {
            while let Some((search, dress)) = left.next_if(|_| start.elapsed() < TURN) {
                match wire::snapshot(send(shop::body(market, &search, dress.as_ref())), target.options.peer) {
                    Ok((snapshot, answer)) if sent < options.check => {
                        samples.push(Sample { search, dress, epoch: snapshot.epoch, answer });
                    }
                    Ok(_) => {}
                    Err(_) => failed += 1,
                }
                sent += 1;
            }
        })?;
        resting.during(&options.pids, |_| std::thread::sleep(TURN))?;
    }

    // A profile costs CPU of its own.
    let profile = |(search, dress): (_, Option<_>)| {
        let response =
            send(format!(r#"{{"profile":true,{}"#, &shop::body(market, &search, dress.as_ref())[1..])).ok()?;
        Some(serde_json::from_slice::<Value>(&response.body).ok()?.get_mut("profile")?.take())
    };
    let profiles = Vec::from_iter(searches(options.first, sent, options.seconds).filter_map(profile));
    let mean = |member: &str| {
        let sum: Option<f64> = profiles.iter().map(|profile| profile[member].as_f64()).sum();
        sum.filter(|_| !profiles.is_empty()).map(|sum| sum / profiles.len() as f64)
    };
    Ok(Row {
        kind: kind.map_or("plain".into(), Kind::name),
        searches: sent,
        failed,
        cpu_ms: 1000.0 * (searching.cpu - resting.cpu / resting.wall * searching.wall) / sent as f64,
        latency_ms: 1000.0 * searching.wall / sent as f64,
        profiled: PROFILED.map(|(member, _)| mean(member)),
    })
}

fn cpu(pids: &[u32]) -> Result<Duration> {
    let of_process = |pid: &u32| {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).with_context(|| format!("process {pid}"))?;
        let after_name = stat.rsplit(") ").next().unwrap_or_default();
        let ticks: Result<u32, _> = after_name.split(' ').skip(11).take(2).map(str::parse::<u32>).sum();
        Ok(TICK * ticks?)
    };
    pids.iter().map(of_process).sum()
}

/// In seconds.
#[derive(Default)]
struct Usage {
    wall: f64,
    cpu: f64,
}

impl Usage {
    /// Adds the time that some work takes, and the processes' CPU in that time. The work is told when it began.
    fn during(&mut self, pids: &[u32], work: impl FnOnce(Instant)) -> Result<()> {
        let (before, start) = (cpu(pids)?, Instant::now());
        work(start);
        self.wall += start.elapsed().as_secs_f64();
        self.cpu += (cpu(pids)? - before).as_secs_f64();
        Ok(())
    }
}

impl Row {
    fn summary(&self) -> Value {
        let rounded = |mean: f64| (mean * 100.0).round() / 100.0;
        let mut summary = json!({"kind": self.kind, "searches": self.searches, "failed": self.failed,
                                 "cpu_ms": rounded(self.cpu_ms), "latency_ms": rounded(self.latency_ms)});
        PROFILED.iter().zip(self.profiled).for_each(|((member, _), mean)| summary[member] = json!(mean.map(rounded)));
        summary
    }
}

fn print(rows: &[Row]) {
    let line = |kind: &str, cells: Vec<String>| {
        println!("{kind:23}{}", String::from_iter(cells.iter().map(|cell| format!("{cell:>11}"))));
    };
    let headings = ["searches", "failed", "CPU, ms", "× plain", "took, ms"].into_iter().chain(PROFILED.map(|it| it.1));
    line("kind", headings.map(String::from).collect());
    for row in rows {
        let cpu = [row.cpu_ms, row.cpu_ms / rows[0].cpu_ms].map(|it| Some(it).filter(|_| rows[0].cpu_ms != 0.0));
        let means = cpu.into_iter().chain([Some(row.latency_ms)]).chain(row.profiled);
        let shown = |mean: f64| format!("{mean:.*}", if mean < 100.0 { 2 } else { 0 });
        let counts = [row.searches, row.failed].map(|count| count.to_string());
        line(&row.kind, counts.into_iter().chain(means.map(|mean| mean.map_or("-".into(), shown))).collect());
    }
}
