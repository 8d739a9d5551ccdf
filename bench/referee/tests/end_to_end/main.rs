//! Runs the binary against a stand-in server: first a correct one, then one with each bug.

mod naive;
mod shop;
mod stand_in;

use stand_in::{Quirk, Server};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

const RUN: &str = "run --rate 100 --seconds 2";

struct Bench {
    server: Arc<Server>,
    urls: [String; 2],
    folder: PathBuf,
}

impl Bench {
    /// A small, loaded index with few categories, so that most searches have matches.
    fn new(quirk: Quirk, per_request: i64) -> Self {
        Bench::of(include_str!("../../workloads/peak.toml"), 1000, quirk, per_request)
    }

    fn of(workload: &str, listings: u64, quirk: Quirk, per_request: i64) -> Self {
        let (server, urls) = Server::start();
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(urls[0].rsplit(':').next().unwrap());
        let mut workload: toml::Value = toml::from_str(workload).unwrap();
        workload["corpus"]["categories"] = 15.into();
        workload["edits"]["per_request"] = per_request.into();
        workload["edits"]["kinds"]["delete"] = 15.into();
        workload["searches"]["count_up_to"] = 50.into();
        workload["searches"]["facet_share"] = 0.3.into();
        workload["searches"]["any_word_share"] = 0.3.into();
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("workload.toml"), toml::to_string(&workload).unwrap()).unwrap();
        let bench = Bench { server, urls, folder };
        bench.expect(&format!("load --listings {listings} --batch 100"), 0, &format!("loaded {listings} listings"));
        bench.server.set(quirk);
        bench
    }

    #[track_caller]
    fn expect(&self, arguments: &str, code: i32, text: &str) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_referee"));
        // These runs are of a stand-in with planted bugs, and say nothing about Epochal.
        command.env(results::FOLDER_VARIABLE, concat!(env!("CARGO_TARGET_TMPDIR"), "/results"));
        command.current_dir(&self.folder).args(arguments.replace("SECOND", &self.urls[1]).split(' '));
        command.args([
            "--workload",
            "workload.toml",
            "--patience",
            "4",
            "--timeout",
            "3",
            "--urls",
            &self.urls.join(","),
        ]);
        let output = command.output().unwrap();
        let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(output.status.code() == Some(code) && printed.contains(text), "{}\n{printed}", output.status);
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir_all(&self.folder);
    }
}

#[test]
fn correct_server_passes_runs_beside_the_probe_and_an_audit() {
    let bench = Bench::new(Quirk::None, 5);
    bench.expect(&format!("{RUN} --pin-seconds 1.5"), 0, "ok     point in time: 160 examined");
    std::thread::scope(|scope| {
        scope.spawn(|| bench.expect("anomalies --seconds 2", 0, r#""missed_edit":[0,"#));
        bench.expect(&format!("{RUN} --check 100"), 0, "ok     exact answer: 100 examined");
    });
    bench.expect("audit --searches 300", 0, "ok     exact answer: 300 examined");
    bench.expect("audit --seed 99", 2, "other listings, seed or workload");
}

#[test]
fn a_shops_searches_are_checked_by_every_command() {
    let bench = Bench::of(include_str!("../../workloads/natural.toml"), 200, Quirk::None, 5);
    bench.expect("run --rate 20 --seconds 2 --check 20", 0, "ok     exact answer: 20 examined");
    bench.expect("audit --searches 30", 0, "ok     exact answer: 30 examined");
    let kinds = format!("kinds --kinds typo --searches 40 --edit-rate 100 --pids {}", std::process::id());
    bench.expect(&kinds, 0, "ok     exact answer: 80 examined");
    bench.server.set(Quirk::CountsSwapsTwice);
    bench.expect("kinds --kinds typo --searches 100", 1, "BROKEN exact answer");
}

#[test]
fn refusals_and_unknown_outcomes_are_no_violations() {
    for per_request in [1, 5] {
        let bench = Bench::new(Quirk::Flaky, per_request);
        bench.expect(RUN, 0, "ok     nothing resurrected");
        bench.expect(RUN, 0, "ok     exact answer");
        bench.expect("audit --searches 200", 0, "ok     nothing lost");
    }
}

/// So many listings are written that reading them back takes several requests.
#[test]
fn bulks_that_take_effect_during_the_read_back_are_not_taken_for_torn() {
    let run = "run --rate 10 --edit-rate 1000 --seconds 2";
    Bench::new(Quirk::Backlog, 5).expect(run, 0, "ok     one epoch for a bulk");
}

#[test]
fn writes_that_a_stall_hides_at_the_end_of_a_run_are_not_blamed_later() {
    let bench = Bench::new(Quirk::Stall, 5);
    bench.expect("run --rate 10 --edit-rate 300 --seconds 2 --warmup 0", 0, "ok     nothing lost");
    bench.server.set(Quirk::None);
    bench.expect(RUN, 0, "ok     exact answer");
}

#[test]
fn minority_side() {
    let run = "run --rate 30 --seconds 7 --isolated SECOND@0..7";
    let cases = [
        (Quirk::Partition, 0, "ok     at most 5 s stale"),
        (Quirk::StaleForever, 1, "BROKEN at most 5 s stale"),
        (Quirk::MinorityWrites, 1, "BROKEN minority refuses writes"),
    ];
    std::thread::scope(|scope| {
        for (quirk, code, text) in cases {
            scope.spawn(move || Bench::new(quirk, 5).expect(run, code, text));
        }
    });
}

#[test]
fn each_bug_is_caught() {
    for (quirk, check) in [
        (Quirk::LosesWrites, "nothing lost"),
        (Quirk::AppliesRefused, "nothing resurrected"),
        (Quirk::ReadsBehind, "fresh"),
        (Quirk::ReturnsNewestSource, "exact answer"),
        (Quirk::ScoresWithDeadVersions, "exact answer"),
        (Quirk::SplitsBulks, "one epoch for a bulk"),
        (Quirk::TearsBulks, "one epoch for a bulk"),
        (Quirk::IgnoresPin, "point in time"),
    ] {
        Bench::new(quirk, 5).expect(&format!("{RUN} --pin-seconds 1.5"), 1, &format!("BROKEN {check}"));
    }
}

#[test]
fn probe_sees_reads_that_lag() {
    Bench::new(Quirk::ReadsBehind, 5).expect("anomalies --seconds 2", 1, "missed_edit");
}

#[test]
fn capacity_gives_up_on_impossible_limits() {
    let arguments = "capacity --rate 10 --trial-seconds 0.5 --rest 0 --search-p99-ms 0";
    Bench::new(Quirk::None, 5).expect(arguments, 2, "miss the limits");
}
