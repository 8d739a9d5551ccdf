//! No source knows of a cluster version that is no longer served, but for the rules for stored data.

use epochal_compat::Supported;
use regex::Regex;
use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// The files and folders in the table of `docs/changing-formats.md`.
fn listed() -> Vec<PathBuf> {
    let page = fs::read_to_string(root().join("docs/changing-formats.md")).unwrap();
    let section = page.split("### The rules for stored data").nth(1).unwrap().split("\n## ").next().unwrap();
    section.split('`').filter(|it| it.starts_with("crates/")).map(|path| root().join(path)).collect()
}

fn sources_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.file_stem().is_some_and(|stem| stem != "tests"));
    let all = paths.flat_map(|path| if path.is_dir() { sources_in(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

/// Finds constants, comparisons with numbers, names of flags, and comments. The oldest version that is served counts in
/// code, where to ask for it is always true. Comments may speak of it, since the last release is at it.
fn mention() -> Regex {
    let any_below = |end: u16| Vec::from_iter((1..end).map(|it| it.to_string())).join("|");
    let (retired, past) = (any_below(Supported::BUILD.oldest.0), any_below(Supported::BUILD.oldest.0 + 1));
    let patterns = [
        format!(r"ClusterVersion(::V|\()({past})\b"),
        format!(r"cluster_version(\.0)+ *[<>=!]=? *({past})\b"),
        format!(r"(?i)(version|_at|_of|before|since)_?v?({past})(\b|_)"),
        format!(r"(?i)\b(cluster|from|before|since|at) version ({retired})\b"),
        r"[<>=!]=? *(\w+::)*ClusterVersion::FIRST|AnalysisRules::V7|[<>]=? *AnalysisRules::V8".into(),
    ];
    Regex::new(&patterns.join("|")).unwrap()
}

#[test]
fn only_the_rules_for_stored_data_know_of_earlier_versions() {
    let (listed, mention) = (listed(), mention());
    let crates = fs::read_dir(root().join("crates")).unwrap().map(|entry| entry.unwrap().path().join("src"));
    let mut found = Vec::new();
    for path in crates.flat_map(|dir| sources_in(&dir)).filter(|path| !listed.iter().any(|it| path.starts_with(it))) {
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.lines().zip(1..).filter(|(line, _)| mention.is_match(line));
        found.extend(lines.map(|(line, number)| format!("{}:{number}: {}", path.display(), line.trim())));
    }
    assert!(found.is_empty(), "See docs/changing-formats.md#retiring-a-version.\n{}", found.join("\n"));
}

#[test]
fn all_that_is_listed_exists() {
    let listed = listed();
    assert!(!listed.is_empty() && listed.iter().all(|path| path.exists()), "{listed:?}");
}

#[test]
fn checks_and_flags_are_found_and_fields_are_not() {
    let mention = mention();
    let checks = ["it >= ClusterVersion::V9", "ClusterVersion(7)", "head.cluster_version.0.0 < 8", "heap.is_version_8"];
    for line in checks.into_iter().chain(["let is_at_9", "/// From cluster version 8 on."]) {
        assert!(mention.is_match(line), "{line}");
    }
    assert!(!mention.is_match("opened: Since<7, bool>, is_new: it >= ClusterVersion::NEWEST"));
}
