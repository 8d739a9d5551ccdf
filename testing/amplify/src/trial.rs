//! Sends cases to one cluster until one of them finds something, and judges the answers.

use crate::generate::{self, ID, PREFIX, ROUNDS, Race, SLOWEST, Shot};
use crate::summary::Summary;
use crate::watch::{Watch, bystanders_write};
use crate::{Cli, Limits};
use anyhow::{Context, Result, anyhow, ensure};
use harness::http::Connection;
use harness::launched::{Cluster, Node as Process};
use referee::http::{Node, Request, Response};
use serde::Deserialize;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const HOUSEKEEPING_PATIENCE: Duration = Duration::from_secs(30);
/// Deleted indexes leave the logs only in time, so a cluster whose files have grown to this is replaced.
const MAX_DISK_BYTES: u64 = 3 << 30;
/// A node is at rest if it uses less than half a core for this long.
const REST: Duration = Duration::from_millis(300);
const MAX_SETTLING_TIME: Duration = Duration::from_secs(300);
const MAX_SLOWINGS: usize = 3;
const FURTHER_PAGES: usize = 2;
/// A script may have a million iterations.
const MAX_ROUNDS: usize = 990_000;
/// A request that has been growing for so long has shown what it can.
const MAX_GROWING_TIME: Duration = Duration::from_secs(10);

/// A cluster of `epochal cluster up`, which is stopped and removed when this is dropped.
struct Launch<'a> {
    epochal: &'a Path,
    dir: TempDir,
}

struct Trial<'a> {
    cli: &'a Cli,
    limits: Limits,
    cluster: &'a Cluster,
    gateways: Vec<Node>,
    watch: &'a Watch<'a>,
}

/// Starts a cluster, and takes cases until they run out or the cluster has to be replaced.
pub fn run(cli: &Cli, epochal: &Path, cases: &mut impl Iterator<Item = u64>, summary: &mut Summary) -> Result<()> {
    let launch = Launch { epochal, dir: TempDir::with_prefix("amplify-")? };
    let snapshots = TempDir::with_prefix("amplify-snapshots-")?;
    let folder = format!("--snapshot-folder={}", snapshots.path().display());
    launch.run(&["up", "--port", &cli.port.to_string(), "--memory", &format!("{}M", cli.memory), &folder])?;
    let cluster = Cluster::open(launch.dir.path())?;
    let gateways: Vec<Node> =
        cluster.nodes.iter().flat_map(|node| &node.url).map(|url| Node::new(url)).collect::<Result<_>>()?;
    succeed(&gateways[0], &bystanders_write())?;

    let limits = cli.limits();
    let watch = Watch::new(&cluster, limits);
    let trial = Trial { cli, limits, cluster: &cluster, gateways, watch: &watch };
    std::thread::scope(|scope| {
        let _watching = watch.start(scope)?;
        if cli.short {
            trial.fit_bystander();
        }
        for number in cases {
            if let Some(finding) = trial.run_case(number, summary) {
                summary.note_finding(cli.seed, number, finding);
                launch.show_complaints();
                break;
            }
            if cluster.usage().disk > MAX_DISK_BYTES {
                break;
            }
        }
        Ok(())
    })
}

impl Trial<'_> {
    fn run_case(&self, number: u64, summary: &mut Summary) -> Option<String> {
        summary.cases += 1;
        let mut story = String::new();
        let shots = generate::case(self.cli.seed, number, self.gateways.len());
        let shots = shots.take(if self.cli.short { generate::ORDINARY_REQUESTS } else { usize::MAX });
        for mut shot in shots.filter(|shot| self.cli.sends(shot.kind.name)) {
            self.aim(&mut shot);
            let outcome = self.fire(&shot, summary);
            self.watch.wait_for_bystander();
            let peaks = self.watch.take_peaks();
            summary.peaks.include(peaks);
            let line = format!(
                "    {} x {}, {} KB, {}: {outcome}; {} MB, stood {:.1?}\n",
                shot.copies,
                shot.kind.name,
                (shot.request.path.len() + shot.request.body.len()) >> 10,
                shot.sizes,
                peaks.memory_bytes >> 20,
                peaks.standstill,
            );
            if self.cli.verbose {
                print!("{number}{line}");
            }
            story += &line;
            if let Some(finding) = self.watch.finding() {
                let Request { method, path, body, .. } = &shot.request;
                return Some(format!("{finding}\n{story}    {method} {}\n    {}", abridged(path), abridged(body)));
            }
        }
        if let Err(error) = self.delete_indexes() {
            self.watch.report(format!("{error:#}"));
        }
        self.watch.finding().map(|finding| format!("{finding}\n{story}    and while its indexes were deleted"))
    }

    fn slowest_of<'r>(&self, race: &'r Race, shot: &Shot) -> &'r str {
        let time = |text: &&String| {
            let request = filled(&filled(&race.request, SLOWEST, text), ROUNDS, &MAX_ROUNDS.to_string());
            self.exchange(shot, &request).inspect_err(|finding| self.blame(finding)).ok().map(|answer| answer.took)
        };
        race.texts.iter().max_by_key(time).expect("a race has a text")
    }

    /// The most rounds for which its request is not refused, to within a factor of two.
    fn most_rounds(&self, shot: &Shot) -> usize {
        let began = Instant::now();
        let is_taken = |rounds: &usize| {
            let answer = self.exchange(shot, &filled(&shot.request, ROUNDS, &rounds.to_string()));
            answer.inspect_err(|finding| self.blame(finding)).is_ok_and(|answer| !answer.has_refused_script)
        };
        let doublings =
            std::iter::successors(Some(1), |&rounds| (rounds < MAX_ROUNDS).then(|| MAX_ROUNDS.min(2 * rounds)));
        let tries = doublings.take_while(|_| began.elapsed() < MAX_GROWING_TIME);
        tries.take_while(is_taken).last().unwrap_or(1)
    }

    /// Fills in what only the cluster can tell of it.
    fn aim(&self, shot: &mut Shot) {
        let fill = |shot: &mut Shot, mark, value: &str| {
            shot.sizes += &format!(" {mark}=[{}]", abridged(value));
            for request in shot.sequels.iter_mut().chain([&mut shot.request]) {
                *request = filled(request, mark, value);
            }
        };
        if let Some(race) = shot.race.take() {
            let slowest = self.slowest_of(&race, shot);
            fill(shot, SLOWEST, slowest);
        }
        if shot.request.body.contains(ROUNDS) {
            let rounds = self.most_rounds(shot);
            // A script that is refused uses up all of its budget, which the one that is taken need not.
            let refused = filled(&shot.request, ROUNDS, &MAX_ROUNDS.to_string());
            fill(shot, ROUNDS, &rounds.to_string());
            shot.sequels.push(refused);
        }
    }

    /// Sends it, and tells how its slowest copy fared.
    fn fire(&self, shot: &Shot, summary: &mut Summary) -> String {
        let mut answers = self.send_copies(shot, summary);
        let has_timed_out = |answers: &[Answer]| shot.kind.only_reads && answers.iter().any(Answer::has_timed_out);
        if !has_timed_out(&answers) {
            return describe_slowest(&answers);
        }
        let was_writing = self.is_reissuing() || self.has_writing_tasks();
        // The wait stays in any case, so that the next request meets the same cluster.
        let mut stays_busy = !self.comes_to_rest() && !self.cli.allow_busy;
        // The tasks, reissues and flushes of earlier writes keep the nodes busy too, so the read is then judged on a cluster at rest.
        if stays_busy
            && (was_writing || self.is_reissuing() || self.rests(Process::cpu_time_of_workers))
            && self.settles()
        {
            println!("the nodes were busy with earlier writes, so the {} is sent again", shot.kind.name);
            answers = self.send_copies(shot, summary);
            stays_busy = !self.comes_to_rest();
        }
        if stays_busy {
            self.watch.report(format!("work went on for {:?} after the timeout", self.limits.overrun));
        }
        describe_slowest(&answers)
    }

    fn ask(&self, method: &'static str, path: &str) -> serde_json::Value {
        let response = succeed(&self.gateways[0], &Request::new(method, format!("{path}?timeout=20s"), "")).ok();
        response.and_then(|it| serde_json::from_slice(&it.body).ok()).unwrap_or_default()
    }

    /// Whether a write by a query goes on, as it may after its timeout.
    fn has_writing_tasks(&self) -> bool {
        self.ask("GET", "/_tasks").to_string().contains("indices:data/write/")
    }

    fn is_reissuing(&self) -> bool {
        let status = self.ask("GET", "/_epochal/status");
        status["split_terms"].as_array().into_iter().flatten().any(|split| split["reissuing"] == true)
    }

    /// Cancels the tasks. Tells whether those and the reissues end, and the nodes come to rest.
    fn settles(&self) -> bool {
        self.ask("POST", "/_tasks/_cancel");
        let began = Instant::now();
        while began.elapsed() < MAX_SETTLING_TIME {
            if self.rests(Process::cpu_time) && !self.is_reissuing() && !self.has_writing_tasks() {
                return true;
            }
        }
        false
    }

    /// Sends all the copies at once.
    fn send_copies(&self, shot: &Shot, summary: &mut Summary) -> Vec<Answer> {
        let send = || self.converse(shot).inspect_err(|finding| self.blame(finding)).unwrap_or_default();
        let answers: Vec<Answer> = std::thread::scope(|scope| {
            let clients: Vec<_> = (0..shot.copies).map(|_| scope.spawn(send)).collect();
            clients.into_iter().flat_map(|client| client.join().expect("a client does not panic")).collect()
        });
        for answer in &answers {
            summary.note_answer(shot.kind.name, answer.status, answer.bytes);
        }
        answers
    }

    /// Sends one copy, and then its sequels. If it begins a scroll, those are some further pages.
    fn converse(&self, shot: &Shot) -> Result<Vec<Answer>, String> {
        let send = |request: &Request| self.exchange(shot, request);
        let mut first = send(&shot.request)?;
        if shot.kind.name == "scroll" {
            for _ in 0..FURTHER_PAGES {
                let Some(id) = first.id.take() else { break };
                let path = format!("/_search/scroll?timeout={}s", shot.timeout.as_secs());
                first = send(&Request::new("POST", path, serde_json::json!({"scroll_id": id}).to_string()))?;
            }
        }
        let id = first.id.take().unwrap_or_default();
        let sequels = if first.status < 300 || shot.kind.only_reads { &shot.sequels[..] } else { &[] };
        [Ok(first)].into_iter().chain(sequels.iter().map(|sequel| send(&filled(sequel, ID, &id)))).collect()
    }

    fn exchange(&self, shot: &Shot, request: &Request) -> Result<Answer, String> {
        let began = Instant::now();
        let (gateway, patience) = (&self.gateways[shot.gateway], shot.timeout + self.limits.lateness);
        let response = match &shot.gzip {
            Some(gzip) => send_gzip(gateway, request, gzip, patience).map_err(|error| error.to_string()),
            None => gateway.call(request, patience).map_err(|failure| failure.to_string()),
        };
        let took = began.elapsed();
        self.judge(shot, &response.map_err(|failure| format!("no answer after {took:.1?} ({failure})"))?, took)
    }

    /// A connection may have broken because its node died, which is then the better finding.
    fn blame(&self, finding: &str) {
        let dead = self.cluster.dead();
        self.watch.report(if dead.is_empty() { finding.into() } else { format!("{} died", dead.join(" and ")) });
    }

    fn judge(&self, shot: &Shot, response: &Response, took: Duration) -> Result<Answer, String> {
        let status = response.status;
        let bytes = response.body.len();
        let reason = if status < 400 { String::new() } else { format!(" ({})", reason(response)) };
        if status == 500 && (shot.kind.only_reads || cause(response)["type"] != "outcome_unknown_exception") {
            return Err(format!("an internal error{reason}"));
        }
        if status == 504 && shot.request.idempotency_key.is_none() {
            return Err(format!("a 504 without an Idempotency-Key{reason}"));
        }
        if bytes as u64 > self.limits.answer_bytes {
            return Err(format!("an answer of {} MB", bytes >> 20));
        }
        if took > shot.timeout + self.limits.lateness {
            return Err(format!("an answer took {took:.1?}, with a timeout of {:?}", shot.timeout));
        }
        let id = if shot.kind.name == "scroll" || !shot.sequels.is_empty() { id_in(response) } else { None };
        let has_refused_script =
            shot.request.body.contains(ROUNDS) && String::from_utf8_lossy(&response.body).contains("script_exception");
        Ok(Answer { status, bytes, took, reason, id, has_refused_script })
    }

    /// On a machine so slow that the bystander alone keeps a new cluster from resting, no cluster could pass. So there,
    /// and only there, it is given a longer pause before the first case. What counts as rest is the same everywhere.
    fn fit_bystander(&self) {
        for _ in 0..MAX_SLOWINGS {
            if (0..7).filter(|_| self.rests(Process::cpu_time)).count() > 3 {
                return;
            }
            println!("the bystander alone takes half a core, so it pauses for {:?}", self.watch.slow_bystander());
        }
    }

    /// Watches the nodes for one [`REST`].
    fn rests(&self, cpu_time: fn(&Process) -> Option<Duration>) -> bool {
        let cpu_times = || self.cluster.nodes.iter().map(|node| cpu_time(node).unwrap_or_default());
        let before: Vec<Duration> = cpu_times().collect();
        std::thread::sleep(REST);
        cpu_times().zip(before).all(|(after, before)| after.saturating_sub(before) < REST / 2)
    }

    fn comes_to_rest(&self) -> bool {
        let began = Instant::now();
        while began.elapsed() < self.limits.overrun {
            if self.rests(Process::cpu_time) {
                return true;
            }
        }
        false
    }

    fn delete_indexes(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct Row {
            index: String,
        }
        let gateway = &self.gateways[0];
        let listing = Request::new("GET", format!("/_cat/indices/{PREFIX}*?format=json&h=index&timeout=20s"), "");
        let rows: Vec<Row> = serde_json::from_slice(&succeed(gateway, &listing)?.body)?;
        for some in rows.chunks(500) {
            let actions: Vec<_> =
                some.iter().map(|row| serde_json::json!({"remove_index": {"index": row.index}})).collect();
            let body = serde_json::json!({"actions": actions}).to_string();
            succeed(gateway, &Request::new("POST", "/_aliases?timeout=20s", body))?;
        }
        Ok(())
    }
}

struct Answer {
    status: u16,
    bytes: usize,
    took: Duration,
    /// Of a refusal, in brackets.
    reason: String,
    /// Of the scroll, the point in time, the task or the backup that it has begun.
    id: Option<String>,
    /// In any of its items. It is looked for only while the rounds grow.
    has_refused_script: bool,
}

impl Answer {
    fn has_timed_out(&self) -> bool {
        self.status == 503 || (self.status == 429 && self.reason.contains("[timeout]"))
    }
}

fn describe_slowest(answers: &[Answer]) -> String {
    match answers.iter().max_by_key(|answer| answer.took) {
        Some(Answer { status, bytes, took, reason, .. }) => {
            format!("{status} of {} KB in {took:.1?}{reason}", bytes >> 10)
        }
        None => "no good answer".into(),
    }
}

/// With a value in the place of a mark.
fn filled(Request { method, path, body, .. }: &Request, mark: &str, value: &str) -> Request {
    Request::new(method, path.replace(mark, value), body.replace(mark, value))
}

fn id_in(response: &Response) -> Option<String> {
    #[derive(Deserialize)]
    struct Begun {
        #[serde(alias = "_scroll_id", alias = "pit_id", alias = "task")]
        id: String,
    }
    serde_json::from_slice(&response.body).ok().map(|begun: Begun| begun.id)
}

fn cause(response: &Response) -> serde_json::Value {
    let body: serde_json::Value = serde_json::from_slice(&response.body).unwrap_or_default();
    body["error"]["root_cause"][0].clone()
}

fn reason(response: &Response) -> String {
    abridged(cause(response)["reason"].as_str().unwrap_or_default())
}

fn abridged(text: &str) -> String {
    const KEPT: usize = 240;
    let kept: String = text.chars().take(KEPT).collect();
    kept.replace('\n', "\\n") + if kept.len() < text.len() { "..." } else { "" }
}

fn send_gzip(
    gateway: &Node,
    Request { method, path, .. }: &Request,
    gzip: &[u8],
    patience: Duration,
) -> Result<Response> {
    let mut connection = Connection::open(gateway.host.parse()?, patience)?;
    connection.set_timeout(patience)?;
    let headers = format!("Host: {}\r\nContent-Encoding: gzip\r\nContent-Length: {}", gateway.host, gzip.len());
    Ok(connection
        .exchange_bytes(&[format!("{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes(), gzip].concat())?)
}

fn succeed(gateway: &Node, request: &Request) -> Result<Response> {
    let what = format!("{} {}", request.method, request.path);
    let response = gateway.call(request, HOUSEKEEPING_PATIENCE).map_err(|failure| anyhow!("{what}: {failure}"))?;
    ensure!(response.status < 300, "{what}: {} {}", response.status, reason(&response));
    Ok(response)
}

impl Launch<'_> {
    fn run(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(self.epochal);
        command.arg("cluster").args(arguments).arg("--dir").arg(self.dir.path());
        let output = command.output().with_context(|| format!("running {}", self.epochal.display()))?;
        ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// The last lines of each node's log that are not routine.
    fn show_complaints(&self) {
        for log in std::fs::read_dir(self.dir.path().join("logs")).into_iter().flatten().flatten() {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            let complaints: Vec<&str> = text.lines().filter(|line| !line.contains(" INFO ")).collect();
            for line in &complaints[complaints.len().saturating_sub(3)..] {
                println!("    {}: {}", log.file_name().display(), abridged(line));
            }
        }
    }
}

impl Drop for Launch<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.run(&["down"]) {
            eprintln!("{error:#}");
        }
    }
}
