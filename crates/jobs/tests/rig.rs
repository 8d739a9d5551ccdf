//! Gives each simulated gateway a runner of jobs and a bucket, sends it requests as the server would, and harms the nodes.
//!
//! Throughout every story, one node after another has a wall clock that is wrong.

use crate::bucket::Bucket;
use crate::s3;
use epochal_api::reply::Reply;
use epochal_api::request::{Deadline, Request};
use epochal_api::route::route;
use epochal_api::warnings::Warnings;
use epochal_dsl::params::Params;
use epochal_gateway::Gateway;
use epochal_jobs::Jobs;
use epochal_model::{Application, WallTime};
use epochal_sim::{Cluster, Condition, Shape, Simulation};
use epochal_snapshots::{Settings, Snapshots};
use hyper::{HeaderMap, Method, Uri};
use serde_json::{Value as Json, json};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot::{Receiver, error::TryRecvError};
use tokio::time::{Instant, sleep, timeout};

pub const SECOND: Duration = Duration::from_secs(1);
/// In simulated time.
const LIMIT: Duration = Duration::from_secs(900);
/// What a right clock shows when the simulation begins, in milliseconds. A wrong one can be behind by as much.
const START_OF_TIME: i64 = 30 * 86_400_000;

pub struct Rig<'a> {
    pub cluster: &'a Cluster,
    pub bucket: Bucket,
    /// The number by which the bucket knows node 0.
    pub first_caller: usize,
    /// A gateway that clients do not choose, as it would not answer.
    pub shunned: Cell<Option<usize>>,
    /// Each with a channel that closes when its process dies.
    runners: RefCell<BTreeMap<usize, (Snapshots, Receiver<()>)>>,
    dice: RefCell<fastrand::Rng>,
    keys_made: Cell<u64>,
    /// Its own, so that the clocks change no other choice of a seed. `None` once the story has taken them over.
    dice_of_clocks: RefCell<Option<fastrand::Rng>>,
    lead_of_node_0: Cell<i64>,
}

/// Plays a story for each of a few seeds, or of as many as `SEEDS` says.
pub fn for_seeds(usual: u64, shape: impl Fn() -> Shape, story: impl AsyncFn(&Rig)) {
    for_seeds_within(LIMIT, usual, shape, story);
}

/// The same, for a story that takes longer.
pub fn for_seeds_within(limit: Duration, usual: u64, shape: impl Fn() -> Shape, story: impl AsyncFn(&Rig)) {
    for seed in 0..std::env::var("SEEDS").map_or(usual, |count| count.parse().unwrap()) {
        Simulation::run(seed, shape(), async |simulation| {
            let offset: u64 = std::env::var("SEED_OFFSET").map_or(0, |offset| offset.parse().unwrap());
            let rig = Rig::new(&simulation.cluster, Bucket::new(seed + offset), seed + offset, 0);
            timeout(limit, rig.play(&story)).await.expect("the story ends");
        });
    }
}

impl Rig<'_> {
    fn new(cluster: &Cluster, bucket: Bucket, seed: u64, first_caller: usize) -> Rig<'_> {
        let (shunned, runners, keys_made, lead_of_node_0) = Default::default();
        let dice = fastrand::Rng::with_seed(seed);
        let (dice_of_clocks, dice) = (Some(dice.clone().fork()).into(), dice.into());
        let rig =
            Rig { cluster, bucket, first_caller, shunned, runners, dice, keys_made, dice_of_clocks, lead_of_node_0 };
        rig.set_clocks(&Vec::from_iter(cluster.shape.nodes()), 0);
        rig
    }

    async fn play(&self, story: impl AsyncFnOnce(&Rig)) {
        tokio::select! {
            biased;
            never = self.start_runners() => match never {},
            never = self.falsify_clocks() => match never {},
            () = story(self) => {}
        }
    }

    async fn falsify_clocks(&self) -> Infallible {
        let all = Vec::from_iter(self.cluster.shape.nodes());
        loop {
            let draw = |dice: &mut fastrand::Rng| {
                let most = [10_000, 3_600_000, START_OF_TIME][dice.usize(..3)];
                (dice.usize(..all.len()), dice.i64(-most..most), SECOND * dice.u32(1..30))
            };
            let drawn = self.dice_of_clocks.borrow_mut().as_mut().map(draw);
            let Some((node, lead, time)) = drawn else { return pending().await };
            self.set_clocks(&all, 0);
            self.set_clocks(&[node], lead);
            sleep(time).await;
        }
    }

    /// Sets all clocks right, and leaves them to the story.
    pub fn steady_the_clocks(&self) {
        self.dice_of_clocks.take();
        self.set_clocks(&Vec::from_iter(self.cluster.shape.nodes()), 0);
    }

    /// Has some wall clocks be ahead by so many milliseconds.
    pub fn set_clocks(&self, nodes: &[usize], lead: i64) {
        for &node in nodes {
            self.cluster.set_wall_clock_lead(node, Duration::from_millis((START_OF_TIME + lead) as u64));
        }
        if nodes.contains(&0) {
            self.lead_of_node_0.set(lead);
        }
    }

    /// What a right clock shows, in milliseconds.
    pub async fn true_time(&self) -> i64 {
        let shown = self.cluster.run_on(0, |gateway| std::future::ready(gateway.host().wall_clock()));
        let lead = self.lead_of_node_0.get();
        shown.unwrap().await.unwrap().as_millis() as i64 - lead
    }

    /// Plays a story on a second cluster, which has the same bucket.
    pub async fn with_neighbour(&self, story: impl AsyncFnOnce(&Rig)) {
        self.beside(0, story).await;
    }

    /// The same on one whose epochs are high enough to follow this one. Its clients have other keys.
    pub async fn with_successor(&self, story: impl AsyncFnOnce(&Rig)) {
        let story = async |rig: &Rig| {
            rig.keys_made.set(1_000_000 * rig.first_caller as u64);
            story(rig).await
        };
        self.beside(1_000_000_000_000, story).await;
    }

    async fn beside(&self, epochs_ahead: u64, story: impl AsyncFnOnce(&Rig)) {
        let (seed, first_caller) = (self.dice.borrow_mut().u64(..), self.first_caller + self.cluster.shape.nodes().end);
        let play =
            async |cluster: &Cluster| Rig::new(cluster, self.bucket.clone(), seed, first_caller).play(story).await;
        self.cluster.with_neighbour(epochs_ahead, play).await;
    }

    pub fn below(&self, end: usize) -> usize {
        self.dice.borrow_mut().usize(..end)
    }

    pub fn any_gateway(&self) -> usize {
        let mut gateways = self.cluster.shape.gateways();
        gateways.retain(|&it| Some(it) != self.shunned.get());
        gateways[self.below(gateways.len())]
    }

    async fn start_runners(&self) -> Infallible {
        loop {
            self.runners.borrow_mut().retain(|_, (_, life)| life.try_recv() == Err(TryRecvError::Empty));
            for node in self.cluster.shape.gateways().into_iter().filter(|it| !self.runners.borrow().contains_key(it)) {
                let mut jobs = None;
                let life = self.cluster.run_on(node, |gateway| {
                    let bucket = self.bucket.seen_by(self.first_caller + node);
                    let open_buckets =
                        [(s3::NAME.into(), s3::client_of(bucket.clone())), (Bucket::NAME.into(), Arc::new(bucket))]
                            .into();
                    jobs =
                        Some(Snapshots::start(Jobs::start(&gateway), Settings { open_buckets, ..Settings::default() }));
                    pending()
                });
                self.runners.borrow_mut().extend(jobs.zip(life).map(|runner| (node, runner)));
            }
            sleep(SECOND / 10).await;
        }
    }

    /// One attempt, given a method and a URL. `None` if the gateway is down, or dies before it answers.
    pub async fn send(&self, node: usize, line: &str, key: Option<&str>, body: &str) -> Option<(u16, Json)> {
        let jobs = self
            .runners
            .borrow_mut()
            .get_mut(&node)
            .and_then(|(jobs, life)| (life.try_recv() == Err(TryRecvError::Empty)).then(|| jobs.clone()))?;
        let (method, uri) = line.split_once(' ').unwrap();
        let line = (method.parse().unwrap(), uri.parse().unwrap());
        let headers = HeaderMap::from_iter(key.map(|key| ("idempotency-key".parse().unwrap(), key.parse().unwrap())));
        let body = body.to_owned();
        let answer = self.cluster.run_on(node, |gateway| answer(gateway, jobs, line, headers, body))?;
        let (status, body) = answer.await.ok()?.into_parts();
        Some((status, serde_json::from_slice(&body).unwrap()))
    }

    /// Sends a request with a new key to one gateway after another, as a client is told to, until it has a final answer.
    pub async fn insist(&self, line: &str, body: &str) -> (u16, Json) {
        let key = self.keys_made.replace(self.keys_made.get() + 1).to_string();
        loop {
            match self.send(self.any_gateway(), line, Some(&key), body).await {
                Some(answer @ (..429, _)) => return answer,
                Some(answer @ (500, _)) if self.bucket.is_failing() => return answer,
                Some((500, answer)) => panic!("{line}: {answer}"),
                _ => sleep(SECOND / 10).await,
            }
        }
    }

    pub async fn must(&self, line: &str, body: impl ToString) -> Json {
        let body = Some(body.to_string()).filter(|body| body != "null").unwrap_or_default();
        let (status, answer) = self.insist(line, &body).await;
        assert!(status < 300, "{line}: {answer}");
        answer
    }

    pub async fn get(&self, url: &str) -> Json {
        self.must(&format!("GET {url}"), "").await
    }

    /// Makes an index whose documents have the ids from 0 on, and the state `old`.
    pub async fn load(&self, index: &str, count: usize) {
        let properties = json!({"state": {"type": "keyword"}, "n": {"type": "long"}});
        let definition = json!({"settings": {"number_of_shards": 4}, "mappings": {"properties": properties}});
        self.must(&format!("PUT /{index}"), definition).await;
        let line = |id| format!("{}\n{}\n", json!({"index": {"_id": id}}), json!({"state": "old", "n": id}));
        let done = self.must(&format!("POST /{index}/_bulk"), String::from_iter((0..count).map(line))).await;
        assert_eq!(done["errors"], false);
    }

    /// Each document's version and source, with the epoch that they were read at.
    pub async fn contents(&self, index: &str) -> (u64, BTreeMap<String, (u64, Json)>) {
        let answer = self.get(&format!("/{index}/_search?size=10000&version=true")).await;
        let entry = |hit: &Json| (text(&hit["_id"]), (hit["_version"].as_u64().unwrap(), hit["_source"].clone()));
        (answer["epoch"].as_u64().unwrap(), answer["hits"]["hits"].as_array().unwrap().iter().map(entry).collect())
    }

    /// The response of a task that must succeed.
    pub async fn wait_for(&self, task: &Json) -> Json {
        let mut task = self.end_of(task).await;
        assert_eq!(task["error"], Json::Null);
        task["response"].take()
    }

    pub async fn end_of(&self, task: &Json) -> Json {
        loop {
            let task = self.get(&format!("/_tasks/{}", text(&task["task"]))).await;
            if task["completed"] == true {
                return task;
            }
            sleep(SECOND / 2).await;
        }
    }

    /// Kills, freezes and cuts off one node after another, until some work is done. The other two zones serve meanwhile.
    pub async fn under_faults<T>(&self, work: impl Future<Output = T>) -> T {
        let is_done = Cell::new(false);
        let faults = async {
            while !is_done.get() {
                sleep(SECOND * self.below(1000) as u32 / 1000).await;
                let node = self.below(self.cluster.shape.nodes().len());
                let conditions = match self.below(3) {
                    0 => vec![Condition::Down],
                    1 => vec![Condition::Frozen],
                    _ => Condition::apart_from(&self.cluster.shape.except(&[node])).into(),
                };
                self.cluster.hold(&[node], &conditions, SECOND * (1 + self.below(9) as u32)).await;
                self.cluster.await_serving().await;
            }
        };
        let work = async { (work.await, is_done.set(true)).0 };
        futures::future::join(work, faults).await.0
    }

    /// Restarts each node with this build, and finishes the upgrade.
    pub async fn upgrade(&self) {
        for node in self.cluster.shape.nodes() {
            self.cluster.install(node, epochal_compat::Supported::BUILD);
            self.cluster.await_serving().await;
        }
        self.cluster.finish_upgrade(0).await.unwrap().unwrap();
    }

    pub async fn until(&self, what: &str, condition: impl AsyncFn() -> bool) {
        let deadline = Instant::now() + 120 * SECOND;
        while !condition().await {
            assert!(Instant::now() < deadline, "it is still not so that {what}");
            sleep(SECOND / 10).await;
        }
    }
}

pub fn text(json: &Json) -> String {
    json.as_str().unwrap_or_else(|| panic!("{json} is no text")).into()
}

async fn answer(
    gateway: Gateway,
    jobs: Snapshots,
    (method, uri): (Method, Uri),
    headers: HeaderMap,
    body: String,
) -> Reply {
    let deadline = Deadline::at(WallTime(gateway.host().wall_clock().as_millis() as i64));
    let mut params = Params::parse(uri.query().unwrap_or_default()).unwrap();
    params.duration("timeout").unwrap().inspect(|&timeout| deadline.set(timeout));
    let (account, warnings) = (gateway.pool().open(), Warnings::default());
    let request = Request {
        gateway: &gateway,
        headers: &headers,
        line: (&method, &uri),
        owner: 0,
        application: Application::UNKNOWN,
        is_admin: true,
        params,
        body: body.into(),
        account: &account,
        deadline: &deadline,
        warnings: &warnings,
    };
    let outcome = route(&method, uri.path(), request, &jobs).await;
    outcome.unwrap_or_else(|failure| failure.for_request(!headers.is_empty()).into())
}
