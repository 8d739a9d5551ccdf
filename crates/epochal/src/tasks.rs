//! `epochal tasks`: the jobs that a cluster is running, and how far they have come.

use crate::client::{Gateways, Target, segment};
use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::Value as Json;
use std::fmt;
use std::time::Duration;

const SHOW_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the tasks that are running
    List(Target),
    /// Show a task's progress until it ends, and fail if it has not succeeded
    Wait {
        /// Its name, such as epochal:7
        task: String,
        #[command(flatten)]
        gateways: Target,
    },
    /// Stop a task after its present batch
    Cancel {
        /// Its name, such as epochal:7
        task: String,
        #[command(flatten)]
        gateways: Target,
    },
}

#[derive(Deserialize)]
struct Task {
    node: String,
    id: u64,
    description: String,
    running_time_in_nanos: u64,
    status: Json,
}

#[derive(Deserialize)]
struct Listing {
    tasks: Vec<Task>,
}

#[derive(Deserialize)]
struct Lookup {
    completed: bool,
    task: Task,
    #[serde(default)]
    response: Json,
    #[serde(default)]
    error: Json,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::List(gateways) => {
            let Listing { tasks } = gateways.connect()?.ask("GET", "/_tasks?detailed&group_by=none", "")?;
            tasks.iter().for_each(|task| println!("{task}"));
            if tasks.is_empty() {
                println!("no task is running");
            }
            Ok(())
        }
        Command::Wait { task, gateways } => succeed(&mut gateways.connect()?, &task).map(drop),
        Command::Cancel { task, gateways } => {
            let mut gateways = gateways.connect()?;
            gateways.ask::<Json>("POST", &format!("/_tasks/{}/_cancel", segment(&task)), "")?;
            wait(&mut gateways, &task).map(drop)
        }
    }
}

/// Waits for a task, and gives its answer unless it has failed.
pub fn succeed(gateways: &mut Gateways, task: &str) -> Result<Json> {
    let Lookup { response, error, .. } = wait(gateways, task)?;
    let cause = [&error, &response["failures"][0]["cause"]].into_iter().find_map(|it| it["reason"].as_str());
    match cause {
        Some(reason) => bail!("the task has failed: {reason}"),
        None if response.get("canceled").is_some() => bail!("the task was cancelled"),
        None => Ok(response),
    }
}

/// Progress goes to standard error, and only the last line to standard output.
fn wait(gateways: &mut Gateways, task: &str) -> Result<Lookup> {
    loop {
        let lookup: Lookup = gateways.ask("GET", &format!("/_tasks/{}", segment(task)), "")?;
        if lookup.completed {
            println!("{}", lookup.task);
            return Ok(lookup);
        }
        eprintln!("{}", lookup.task);
        std::thread::sleep(SHOW_EVERY);
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Task { node, id, description, running_time_in_nanos, status } = self;
        write!(f, "{node}:{id}  {description}  {} s", running_time_in_nanos / 1_000_000_000)?;
        if let Some(total) = status["total"].as_u64() {
            let counts = ["created", "updated", "deleted", "noops", "version_conflicts"];
            write!(f, "  {} of {total}", counts.iter().filter_map(|name| status[name].as_u64()).sum::<u64>())?;
        }
        status["phase"].as_str().map_or(Ok(()), |phase| write!(f, "  {phase}"))
    }
}
