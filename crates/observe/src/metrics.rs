//! `/metrics`, in Prometheus's text format. `docs/monitoring.md` lists them.

use super::round_trips::RoundTripCollector;
use super::{Traffic, role_names, state_name};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::route::MoreEndpoints;
use epochal_dsl::failure::Result;
use epochal_gateway::{Gateway, Guesses, Phase, ReplicaUsage, SearchTimes};
use epochal_model::{NodeState, NodeStatus, Progress, SetProgress, Status, TableUsage, Usage};
use epochal_platform::StepTimes;
use futures::future::join;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};

/// Whose metrics are wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// This gateway's, and the whole cluster's.
    Cluster,
    /// This gateway's alone. Where there are many, not all need to ask every node.
    Gateway,
}

pub async fn scrape(request: Request<'_>, traffic: &Traffic, more: &dyn MoreEndpoints, scope: Scope) -> Result<Reply> {
    request.finish_without_body()?;
    let gauges = Gauges(Registry::new());
    gauges.of_gateway(request.gateway);
    gauges.of_searches(request.gateway.search_times());
    gauges.of_steps(request.gateway.host().step_times());
    gauges.of_guesses(request.gateway.guesses());
    let help =
        "Failures of the snapshots, restores and continuous backups that it has run, and damage that they have found.";
    gauges.counters("snapshot_failures_total", help, [])([], more.snapshot_failures() as f64);
    let help = "The age of what the continuous backup that lags the most can restore, or 0 if there is none.";
    gauges.one("continuous_backup_lag_seconds", help, more.continuous_backup_lag().as_secs_f64());
    let (replication, now) = (request.gateway.known_replication(), request.deadline.now);
    let help = "The age of what a follower's answers show, by its source's clocks and this gateway's. It is 0 on other clusters.";
    gauges.one("follower_lag_seconds", help, replication.follower().map_or(0.0, |it| it.lag(now).as_secs_f64()));
    let help = "1 if a follower has taken this cluster's place, so that it takes no writes.";
    gauges.one("fenced", help, f64::from(replication.fenced.is_some()));
    if scope == Scope::Cluster {
        let (status, usage) =
            request.deadline.hear_nodes(join(request.gateway.shared_status(), request.gateway.shared_usage())).await?;
        gauges.of_nodes(&status);
        gauges.of_disks(&status);
        status.progress.iter().for_each(|progress| gauges.of_progress(progress, &status.nodes));
        gauges.of_stores(&usage);
    }
    let families = [traffic.registry.gather(), gauges.0.gather()].concat();
    let text = TextEncoder::new().encode_to_string(&families).expect("gathered families have names and members");
    Ok(Reply::typed(TEXT_FORMAT, text.into_bytes()))
}

/// Made anew for each scrape, so that what has gone from the cluster leaves no series behind.
struct Gauges(Registry);

impl Gauges {
    fn of_gateway(&self, gateway: &Gateway) {
        let help = "1 if this gateway is in touch with a majority of the coordinator.";
        self.one("gateway_ready", help, gateway.is_connected().into());
        let queues = gateway.queues();
        self.one("gateway_shedding", "1 while it refuses some requests for overload.", queues.shedding.into());
        self.one("reads_running", "Ordinary reads that have their turn.", queues.reads_running as f64);
        self.one("reads_waiting", "Reads that wait for their turn, or for the watermark.", queues.reads_waiting as f64);
        self.one("reads_long", "Very expensive reads, which take turns among themselves.", queues.long_reads as f64);
        self.one("writes_waiting", "Write requests that have no answer yet.", queues.writes as f64);
        self.one("writes_waiting_bytes", "Their size.", queues.write_bytes as f64);
        self.one(
            "request_memory_bytes",
            "What requests have drawn from the memory that they share.",
            gateway.pool().drawn() as f64,
        );
    }

    fn of_searches(&self, SearchTimes { all, slow, round_trips }: SearchTimes) {
        self.0.register(Box::new(RoundTripCollector::new(round_trips, all.searches))).expect("a distinct name");
        let count = self.counters("searches_timed_total", "Searches: all, and those that took over 50 ms.", ["which"]);
        let seconds = self.counters("search_phase_seconds_total", "Where their time went.", ["which", "phase"]);
        for (which, sums) in [("all", all), ("slow", slow)] {
            count([which], sums.searches as f64);
            for (phase, time) in Phase::ALL.into_iter().zip(sums.phases) {
                seconds([which, phase.name()], time.as_secs_f64());
            }
        }
    }

    fn of_steps(&self, StepTimes { elapsed, cpu_time }: StepTimes) {
        let help = "For how long steps have run on this node's groups, by the wall clock and in CPU time. It is from a sample.";
        let seconds = self.counters("step_seconds_total", help, ["clock"]);
        seconds(["wall"], elapsed.as_secs_f64());
        seconds(["cpu"], cpu_time.as_secs_f64());
    }

    fn of_guesses(&self, Guesses { right, wrong }: Guesses) {
        let help = "Reads that started before the watermark was known. Those whose guess was wrong were run again.";
        let count = self.counters("speculative_reads_total", help, ["guess"]);
        count(["right"], right as f64);
        count(["wrong"], wrong as f64);
    }

    fn of_nodes(&self, status: &Status) {
        let help = "1 if there is a leader, and the coordinator and every replica set have a majority serving.";
        self.one("available", help, status.available.into());
        let states = [
            NodeState::Serving,
            NodeState::CatchingUp,
            NodeState::Failed(String::new()),
            NodeState::Unreachable,
            NodeState::Draining,
        ];
        let help = "1 for the state that a node is in, as this gateway finds it.";
        let state = self.family("node_state", help, ["node", "zone", "roles", "state"]);
        let leader = self.family("node_is_leader", "1 for the member that leads the coordinator.", ["node"]);
        let calls =
            self.family("node_calls_served", "Calls between nodes that it has taken since it started.", ["node"]);
        let help = "How often it has found one of its files damaged since it started.";
        let damage = self.family("node_damage_found", help, ["node"]);
        let help = "How long it will take to catch up. Infinite while it is not known to be gaining.";
        let left = self.family("node_catch_up_seconds", help, ["node"]);
        let help = "1 for a node whose searches have lately had to read its data from the disk.";
        let short = self.family("node_short_of_memory", help, ["node"]);
        status.nodes.iter().for_each(|node| short([&node.member.name], node.short_of_memory.into()));
        for NodeStatus { member, state: its_state, catch_up, calls_served, damage_found, .. } in &status.nodes {
            catch_up.inspect(|it| left([&member.name], it.time_left.map_or(f64::INFINITY, |time| time.as_secs_f64())));
            calls_served.inspect(|&served| calls([&member.name], served as f64));
            damage_found.inspect(|&found| damage([&member.name], found as f64));
            let roles = role_names(member.roles).join(",");
            for name in states.iter().map(state_name) {
                state([&member.name, &member.zone, &roles, name], (name == state_name(its_state)).into());
            }
            if member.roles.coordinator {
                leader([&member.name], (status.leader.as_ref() == Some(&member.name)).into());
            }
        }
    }

    fn of_disks(&self, status: &Status) {
        let help = "1 while writes are refused, because two disks of a set are short of space.";
        self.one("writes_blocked", help, status.write_block.is_some().into());
        let short = self.family("disk_short_of_space", "1 for a node that has less than its reserve free.", ["node"]);
        let free = self.family("disk_free_bytes", "What is free on a node's disk.", ["node"]);
        let reserve = self.family("disk_reserve_bytes", "What flushes, merges and deletes may need of that.", ["node"]);
        for NodeStatus { member, short_of_space, disk, .. } in &status.nodes {
            short([&member.name], (*short_of_space).into());
            if let Some(disk) = disk {
                free([&member.name], disk.free_bytes as f64);
                reserve([&member.name], disk.reserve_bytes as f64);
            }
        }
    }

    fn of_progress(&self, progress: &Progress, nodes: &[NodeStatus]) {
        let Progress { sealed, watermark, watermark_age, poison_epoch, pins, sets } = progress;
        self.one("sealed_epoch", "The newest sealed epoch.", sealed.0 as f64);
        self.one("watermark_epoch", "The newest visible epoch.", watermark.0 as f64);
        self.one(
            "watermark_lag_epochs",
            "Epochs that are sealed and not yet visible.",
            progress.lag(*watermark) as f64,
        );
        let help = "How long the watermark has stood still. Up to a second is usual when nobody writes.";
        self.one("watermark_age_seconds", help, watermark_age.as_secs_f64());
        let help = "An epoch that a majority of some replica set cannot apply, or 0.";
        self.one("poison_epoch", help, poison_epoch.unwrap_or_default().0 as f64);
        let help = "1 for each replica set that the watermark is waiting for.";
        let held_by = self.family("watermark_held_by", help, ["set"]);
        sets.iter().for_each(|set| held_by([&set.set.to_string()], 0.0));
        progress.holding_back().for_each(|set| held_by([&set.set.to_string()], 1.0));

        let help = "Sealed epochs that a replica has not reported to be on its disk. All of them, while it rejoins.";
        let lag = self.family("replica_lag_epochs", help, ["set", "node", "zone"]);
        for SetProgress { set, replicas, .. } in sets {
            for (node, durable) in replicas {
                let zone = nodes.iter().find(|it| it.member.name == *node).map_or("", |it| &it.member.zone);
                lag([&set.to_string(), node, zone], progress.lag(durable.unwrap_or_default()) as f64);
            }
        }

        self.one("pins", "Open pins: points in time, backups and slow reads.", pins.len() as f64);
        let oldest = pins.iter().map(|&epoch| progress.lag(epoch)).max().unwrap_or(0);
        self.one("oldest_pin_age_epochs", "How many epochs have been sealed since the oldest pin.", oldest as f64);
    }

    fn of_stores(&self, replicas: &[ReplicaUsage]) {
        let each = |name, help, value: &dyn Fn(&Usage) -> u64| {
            let gauge = self.family(name, help, ["set", "node"]);
            replicas.iter().for_each(|it| gauge([&it.set.to_string(), &it.node], value(&it.usage) as f64));
        };
        let sum = |of: fn(&TableUsage) -> u64| move |usage: &Usage| usage.tables.iter().map(of).sum();
        each("store_segments", "The segments of a replica's checkpoint.", &sum(|table| table.segments));
        each("store_segment_bytes", "The size of those segments.", &sum(|table| table.bytes));
        each("store_garbage_bytes", "About how much of them merging would free.", &sum(|table| table.garbage_bytes));
        each("store_pinned_bytes", "Older segments, which only pins still need.", &|usage| usage.pinned_bytes);
        each("store_memtable_bytes", "Rows that are not in segments yet.", &|usage| usage.memtable_bytes);
        each("store_flush_queue", "Generations of memtables that are ready to be flushed.", &|usage| usage.flush_queue);
    }

    fn one(&self, name: &str, help: &str, value: f64) {
        self.family(name, help, [])([], value);
    }

    /// Like [`Gauges::family`], for values that only grow.
    fn counters<const N: usize>(&self, name: &str, help: &str, labels: [&str; N]) -> impl Fn([&str; N], f64) + use<N> {
        let family = CounterVec::new(Opts::new(name, help).namespace("epochal"), &labels).expect("a valid name");
        self.0.register(Box::new(family.clone())).expect("a distinct name");
        move |values, value| family.with_label_values(&values).inc_by(value)
    }

    /// Returns the way to set its members.
    fn family<const N: usize>(&self, name: &str, help: &str, labels: [&str; N]) -> impl Fn([&str; N], f64) + use<N> {
        let family = GaugeVec::new(Opts::new(name, help).namespace("epochal"), &labels).expect("a valid name");
        self.0.register(Box::new(family.clone())).expect("a distinct name");
        move |values, value| family.with_label_values(&values).set(value)
    }
}
