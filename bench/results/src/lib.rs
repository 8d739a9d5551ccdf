//! Writes every run of a benchmark or a fault test to `results/runs`, so that nobody chooses which ones count.
//!
//! A program hands its work to [`record`]. The run's file is written before the work begins and after every addition,
//! so a run that is killed still leaves one, with the verdict `unfinished`. `results/README.md` describes the files.
//!
//! A process makes one run. So the functions that add to it are free, as a logger's are, and do nothing outside
//! [`record`].

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use anyhow::Result;
use serde::Serialize;
use serde_json::{Map, Value, json};

/// Names another folder for the runs.
pub const FOLDER_VARIABLE: &str = "EPOCHAL_RESULTS";
/// Gives runs a name in common, by which a table can select them.
const SERIES_VARIABLE: &str = "EPOCHAL_SERIES";
const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

static CURRENT: Mutex<Option<Run>> = Mutex::new(None);

/// One span of traffic at one rate. Rates are those that were offered.
#[derive(Default, Serialize)]
#[expect(missing_docs, reason = "the names say it, and are the keys of the file")]
pub struct Measurement {
    pub searches_per_second: f64,
    pub edits_per_second: f64,
    pub seconds: f64,
    pub search_p50_ms: f64,
    pub search_p99_ms: f64,
    pub search_p999_ms: f64,
    pub edit_p50_ms: f64,
    pub edit_p99_ms: f64,
    /// Of searches or of edits, whichever is worse.
    pub failed_percent: f64,
    /// How often a promise was broken.
    pub violations: u64,
}

/// Does a program's work, which tells whether all was well, and records it.
///
/// The exit code is 0 if it was, 1 if it was not, and 2 if the work could not be done.
pub fn record(program: &str, work: impl FnOnce() -> Result<bool>) -> ExitCode {
    *CURRENT.lock().unwrap_or_else(PoisonError::into_inner) = Some(Run::begin(program, &folder()));
    let (verdict, exit_code) = match work() {
        Ok(true) => ("passed", 0),
        Ok(false) => ("failed", 1),
        Err(error) => {
            eprintln!("{program}: {error:#}");
            note(format!("{error:#}"));
            ("error", 2)
        }
    };
    set("verdict", verdict);
    ExitCode::from(exit_code)
}

/// States a fact about the whole run, such as the number of listings or the capacity that was found.
pub fn set(key: &str, value: impl Into<Value>) {
    update(|run| drop(run.facts.insert(key.into(), value.into())));
}

/// Adds what a person should be able to read later, above all what went wrong.
pub fn note(text: impl Display) {
    update(|run| run.notes.extend(text.to_string().lines().map(without_folders)));
}

/// Says what the following measurements are for, such as `warm-up`.
pub fn begin_phase(phase: &str) {
    update(|run| run.phase = Some(phase.into()));
}

/// Adds a measurement.
pub fn measured(measurement: &Measurement) {
    update(|run| run.add(measurement));
}

fn update(change: impl FnOnce(&mut Run)) {
    if let Some(run) = CURRENT.lock().unwrap_or_else(PoisonError::into_inner).as_mut() {
        change(run);
        run.save();
    }
}

struct Run {
    path: PathBuf,
    began: Instant,
    facts: Map<String, Value>,
    notes: Vec<String>,
    phase: Option<String>,
    measurements: Vec<Value>,
}

impl Run {
    fn begin(program: &str, folder: &Path) -> Run {
        let started = jiff::Timestamp::now();
        let arguments: Vec<String> = std::env::args_os().skip(1).map(|word| word.to_string_lossy().into()).collect();
        let facts = [
            ("program", program.into()),
            ("command", without_folders(&format!("{program} {}", arguments.join(" ")))),
            ("series", std::env::var(SERIES_VARIABLE).unwrap_or_default()),
            ("commit", commit().unwrap_or_else(|| "unknown".into())),
            ("build", if cfg!(debug_assertions) { "debug" } else { "optimised" }.into()),
            ("machine", machine().unwrap_or_else(|| "unknown".into())),
            ("started", started.strftime("%FT%TZ").to_string()),
            ("verdict", "unfinished".into()),
        ];
        let run = Run {
            path: folder.join(format!("{}-{program}-{}.json", started.strftime("%F-%H%M%S"), std::process::id())),
            began: Instant::now(),
            facts: facts.into_iter().map(|(key, value)| (key.into(), value.into())).collect(),
            notes: Vec::new(),
            phase: None,
            measurements: Vec::new(),
        };
        run.save();
        run
    }

    fn add(&mut self, measurement: &Measurement) {
        let mut measurement = json!(measurement);
        if let Some(phase) = &self.phase {
            measurement["phase"] = phase.as_str().into();
        }
        self.measurements.push(measurement);
    }

    /// A folder that cannot be written is no reason to lose a long run, which prints its results too.
    fn save(&self) {
        let mut file = Value::Object(self.facts.clone());
        file["took_seconds"] = self.began.elapsed().as_secs().into();
        file["notes"] = json!(self.notes);
        file["measurements"] = json!(self.measurements);
        let folder = self.path.parent().expect("the path was made by joining");
        if let Err(error) = fs::create_dir_all(folder).and_then(|()| fs::write(&self.path, format!("{file:#}\n"))) {
            eprintln!("this run is not recorded in {}: {error}", self.path.display());
        }
    }
}

/// In the checkout that this was built from, or under the working directory on a machine that has none.
fn folder() -> PathBuf {
    let checkout = if Path::new(CHECKOUT).exists() { CHECKOUT } else { "." };
    std::env::var_os(FOLDER_VARIABLE).map_or_else(|| Path::new(checkout).join("results/runs"), PathBuf::from)
}

/// The checkout's, with a `+` if any code in it has changed since.
fn commit() -> Option<String> {
    let git = |arguments: &[&str]| {
        let output = Command::new("git").arg("-C").arg(CHECKOUT).args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    let head = git(&["rev-parse", "--short=7", "HEAD"])?;
    let changes =
        git(&["--no-optional-locks", "status", "--porcelain", "--", "crates", "testing", "bench", "Cargo.*"])?;
    Some(if changes.is_empty() { head } else { head + "+" })
}

fn machine() -> Option<String> {
    let field = |file: &str, name: &str| {
        let text = fs::read_to_string(file).ok()?;
        let (_, value) = text.lines().find(|line| line.starts_with(name))?.split_once(':')?;
        Some(value.trim().to_owned())
    };
    let cores = std::thread::available_parallelism().ok()?;
    let processor = field("/proc/cpuinfo", "model name").unwrap_or_else(|| std::env::consts::ARCH.into());
    let memory_kib: u64 = field("/proc/meminfo", "MemTotal")?.trim_end_matches(" kB").parse().ok()?;
    Some(format!("{cores} cores of {processor}, {} GiB", memory_kib >> 20))
}

/// Runs are committed, and where somebody keeps their files is of no use to a reader.
fn without_folders(line: &str) -> String {
    let shorten = |word: &str| match word.rsplit_once('/') {
        Some((_, name)) if word.starts_with('/') && Path::new(word).parent().is_some_and(is_folder) => name.to_owned(),
        _ => word.to_owned(),
    };
    line.split(' ').map(shorten).collect::<Vec<_>>().join(" ")
}

/// Tells a file's path from a URL's, such as `/listings/_search`.
fn is_folder(path: &Path) -> bool {
    path.ancestors().any(|ancestor| ancestor != Path::new("/") && ancestor.is_dir())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(run: &Run) -> Value {
        serde_json::from_slice(&fs::read(&run.path).unwrap()).unwrap()
    }

    #[test]
    fn a_run_is_on_disk_before_it_ends() {
        let folder = tempfile::tempdir().unwrap();
        let mut run = Run::begin("bench", folder.path());
        assert_eq!(read(&run)["verdict"], "unfinished");

        run.phase = Some("trial".into());
        run.add(&Measurement { search_p99_ms: 61.5, ..Measurement::default() });
        run.save();
        assert_eq!(read(&run)["measurements"][0]["search_p99_ms"], 61.5);
        assert_eq!(read(&run)["measurements"][0]["phase"], "trial");
    }

    #[test]
    fn folders_are_left_out_but_urls_are_not() {
        let line = "--state /tmp/somebody/state --urls http://a1:9200/ GET /listings/_search 3 / 4";
        assert_eq!(without_folders(line), "--state state --urls http://a1:9200/ GET /listings/_search 3 / 4");
    }
}
