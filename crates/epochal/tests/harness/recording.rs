//! What a release stored and answered, as `tools/release/record` left it in `tests/formats/releases`.

use super::{Client, Cluster, Ports, Server, assert_all_can_be_removed, copy_files, read_nodes, stdout};
use epochal_compat::{ClusterVersion, Supported};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

/// An unpacked archive.
pub struct Recording {
    dir: TempDir,
    exchanges: Vec<Exchange>,
    other_index: Option<&'static str>,
    /// That of its directory, once this build can take it over.
    version: ClusterVersion,
}

#[derive(Deserialize)]
struct Exchange {
    method: String,
    path: String,
    body: String,
    key: Option<String>,
    /// It depends on what only the directory holds: a pin, a key, a deleted document's version, or its release's analysis.
    in_place: bool,
    status: u16,
    answer: Value,
}

/// How the recorded documents have come to be in a cluster.
#[derive(Clone, Copy, PartialEq)]
pub enum Brought {
    InPlace,
    Restored,
}

const RELEASE_10: &str = "1578a5ae";
/// The keys of an answer that belong to the request and not to the data.
const OF_THE_REQUEST: &[&str] = &["took", "epoch", "_scroll_id"];
/// Those that a backup does not hold.
const NOT_IN_A_BACKUP: &[&str] = &["_seq_no", "_epoch", "creation_date", "uuid", "number_of_replicas"];
const NEW_WITH_EACH_WRITE: &[&str] = &["_seq_no", "_epoch", "_version"];
/// bb576157 stored the filter of a template's alias, but neither showed it nor saved it in a backup.
const MENDED: &str = r#"/template/aliases/errors/filter: null is now {"term":{"level":"error"}}"#;

impl Recording {
    pub fn of_node(commit: &str) -> Recording {
        Recording::unpack(&format!("{commit}-node"))
    }

    pub fn of_cluster(commit: &str) -> Recording {
        Recording::unpack(&format!("{commit}-cluster"))
    }

    /// A cluster that had been a follower, and was promoted by force.
    pub fn of_successor(commit: &str) -> Recording {
        Recording::unpack(&format!("{commit}-successor"))
    }

    fn unpack(name: &str) -> Recording {
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/releases/{name}.tar.xz"));
        let dir = TempDir::new().unwrap();
        stdout(Command::new("tar").arg("-xJof").arg(archive).arg("-C").arg(dir.path()).output().unwrap());
        let lines = fs::read_to_string(dir.path().join("answers.ndjson")).unwrap();
        let exchanges = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        let version = if name.starts_with(RELEASE_10) { ClusterVersion::V10 } else { Supported::BUILD.oldest };
        Recording { dir, exchanges, other_index: None, version }
    }

    /// Lets the lists of mappings, settings and aliases have an index that was not recorded.
    pub fn beside(self, index: &'static str) -> Recording {
        Recording { other_index: Some(index), ..self }
    }

    pub fn data(&self) -> PathBuf {
        self.dir.path().join("data")
    }

    pub fn backup(&self) -> PathBuf {
        self.dir.path().join("backup")
    }

    /// A stopped copy of the recorded cluster, on ports of its own.
    pub fn cluster(&self) -> Cluster {
        self.cluster_on(Ports::claim())
    }

    /// The same on the recorded ports, for a release before version 7. Its coordinators may never meet if all have moved.
    pub fn unmoved_cluster(&self) -> Cluster {
        self.cluster_on(Ports::wait_for(self.first_port()))
    }

    fn first_port(&self) -> u16 {
        read_nodes(&self.data())[0].url.as_ref().unwrap().rsplit(':').next().unwrap().parse().unwrap()
    }

    fn cluster_on(&self, ports: Ports) -> Cluster {
        let cluster = Cluster { ports, dir: TempDir::new().unwrap() };
        let dir = cluster.dir.path();
        copy_files(&self.data(), dir);
        let nodes = cluster.nodes();
        let first = self.first_port();
        let move_port = |text: String, offset| {
            text.replace(&format!(":{}", first + offset), &format!(":{}", cluster.ports.first + offset))
        };
        let folders = format!("folders = [{:?}]\n", cluster.snapshots());
        let move_folder = |line: &str| if line.starts_with("folders = ") { folders.clone() } else { line.into() };
        for file in nodes.iter().map(|node| format!("config/{}.toml", node.name)).chain(["cluster.json".into()]) {
            let text = fs::read_to_string(dir.join(&file)).unwrap();
            let text = (0..2 * nodes.len() as u16).fold(text, move_port);
            fs::write(dir.join(file), String::from_iter(text.split_inclusive('\n').map(move_folder))).unwrap();
        }
        cluster
    }

    /// The last epoch that the release showed.
    pub fn epoch(&self) -> u64 {
        self.exchanges.iter().filter_map(|exchange| exchange.answer["epoch"].as_u64()).max().unwrap()
    }

    /// Every living document, as `_mget` gave it.
    pub fn documents(&self) -> impl Iterator<Item = &Value> {
        let all = self.exchanges.iter().filter_map(|exchange| exchange.answer["docs"].as_array()).flatten();
        all.filter(|document| document["found"] == true)
    }

    /// Sends every recorded request again, and expects the release's answers.
    #[track_caller]
    pub fn compare(&self, client: &Client, brought: Brought) {
        self.compare_but_for(client, brought, &[], |_| false);
    }

    /// Likewise, after every document has been written again with its recorded source.
    #[track_caller]
    pub fn compare_rewritten(&self, client: &Client, brought: Brought) {
        // That gives the note which is older than its field that field too.
        self.compare_but_for(client, brought, NEW_WITH_EACH_WRITE, |exchange| exchange.path == "/notes/_search");
        assert_eq!(client.get("/notes/_count?q=text:oak").ok()["count"], 2);
    }

    #[track_caller]
    fn compare_but_for(&self, client: &Client, brought: Brought, keys: &[&str], skips: fn(&Exchange) -> bool) {
        let is_in_place = brought == Brought::InPlace;
        let not_brought = if is_in_place { &[] } else { NOT_IN_A_BACKUP };
        let ignored = [OF_THE_REQUEST, keys, not_brought, self.other_index.as_slice()].concat();
        let mut report = String::new();
        for exchange in self.exchanges.iter().filter(|it| (is_in_place || !it.in_place) && !skips(it)) {
            let Exchange { method, path, body, key, status, answer, .. } = exchange;
            let client = key.as_ref().map_or(client.clone(), |key| client.with_header("Idempotency-Key", key));
            let reply = client.send(method, path, body);
            // A refusal is decided anew, in an epoch of its own.
            let (expected, actual) = match answer.get("error") {
                Some(error) => (json!([status, error["type"]]), json!([reply.status, reply.json["error"]["type"]])),
                None => (json!([status, answer]), json!([reply.status, reply.json])),
            };
            let mut differences = differences("", &expected, &actual, &ignored);
            differences.retain(|difference| !difference.ends_with(MENDED));
            if !differences.is_empty() {
                report += &format!("{method} {path} {:.200}\n", body.trim_end());
                differences.iter().take(5).for_each(|difference| report += &format!("    {difference:.400}\n"));
            }
        }
        assert!(report.is_empty(), "these answers differ from the release's:\n{report}");
    }

    /// A restore brings no pin, and no other epoch may answer in its place.
    pub fn assert_pins_are_closed(&self, client: &Client) {
        let pinned = Vec::from_iter(self.exchanges.iter().filter(|exchange| exchange.body.contains(r#""pit""#)));
        assert!(!pinned.is_empty());
        for Exchange { method, path, body, .. } in pinned {
            let refusal = client.send(method, path, body).expect(404);
            assert_eq!(refusal["error"]["type"], "search_context_missing_exception");
        }
    }

    /// Does one kind of action to every document, with the body that a function makes of the recorded document.
    pub fn write_all(&self, client: &Client, action: &str, body: impl Fn(&Value) -> Option<Value>) {
        for documents in Vec::from_iter(self.documents()).chunks(100) {
            let lines = documents.iter().flat_map(|document| {
                let mut target = json!({"_index": document["_index"], "_id": document["_id"]});
                if let Some(routing) = document.get("_routing") {
                    target["routing"] = routing.clone();
                }
                [json!({action: target})].into_iter().chain(body(document))
            });
            let answer = client.post_lines("/_bulk?timeout=25s", lines).ok();
            for item in answer["items"].as_array().unwrap() {
                assert!(item[action]["status"] == 200 && item[action]["result"] != "noop", "{item}");
            }
        }
    }
}

/// Where two answers differ. Scores need to agree only as closely as the contract says, and all else exactly.
pub fn differences(path: &str, expected: &Value, actual: &Value, ignored: &[&str]) -> Vec<String> {
    let is_close = |(a, b): (f64, f64)| (a - b).abs() <= 1e-4 * a.abs();
    match (expected, actual) {
        _ if expected == actual => Vec::new(),
        (Value::Object(ours), Value::Object(theirs)) => {
            let keys =
                BTreeSet::from_iter(ours.keys().chain(theirs.keys()).filter(|key| !ignored.contains(&key.as_str())));
            let of = |key: &String| differences(&format!("{path}/{key}"), &expected[key], &actual[key], ignored);
            keys.into_iter().flat_map(of).collect()
        }
        (Value::Array(ours), Value::Array(theirs)) if ours.len() == theirs.len() => {
            let of = |place: usize| differences(&format!("{path}/{place}"), &ours[place], &theirs[place], ignored);
            (0..ours.len()).flat_map(of).collect()
        }
        _ if path.ends_with("_score") && expected.as_f64().zip(actual.as_f64()).is_some_and(is_close) => Vec::new(),
        _ => vec![format!("{path}: {:.150} is now {actual}", expected.to_string())],
    }
}

fn version(client: &Client) -> ClusterVersion {
    serde_json::from_value(client.get("/_epochal/status").ok()["cluster_version"].take()).unwrap()
}

impl Recording {
    /// Leaves out the requests under the release's points in time and scrolls, for when those have been closed.
    pub fn without_pins(mut self) -> Recording {
        self.exchanges.retain(|it| !it.body.contains(r#""pit""#) && it.path != "/_search/scroll");
        self
    }

    /// Checks this build's server on the recorded directory, before and after the upgrade is finished. It removes everything.
    pub fn assert_node_is_whole(&self, mut server: Server) {
        let client = server.client();
        assert_eq!(version(&client), self.version);
        self.compare(&client, Brought::InPlace);

        server.upgrade();
        self.compare(&client, Brought::InPlace);
        server.restart();
        assert_eq!(version(&client), ClusterVersion::NEWEST);
        self.compare(&client, Brought::InPlace);
        assert_all_can_be_removed(self, Brought::InPlace, &client, &[server.data()], || server.kill());
    }

    /// Likewise for the recorded cluster, which this build runs.
    pub fn assert_cluster_is_whole(&self, cluster: &Cluster) {
        let compare = || (0..3).for_each(|node| self.compare(&cluster.client(node), Brought::InPlace));
        let client = cluster.client(0);
        assert_eq!(version(&client), self.version);
        let split_terms = client.get("/_epochal/status").ok()["split_terms"].take();
        assert!(split_terms.as_array().unwrap().iter().any(|it| it["term"] == "sale" && it["pieces"][1].is_number()));
        compare();

        stdout(cluster.run(&["nodes", "finish-upgrade"]));
        compare();
        cluster.down();
        cluster.up();
        assert_eq!(version(&client), ClusterVersion::NEWEST);
        compare();
        assert_all_can_be_removed(self, Brought::InPlace, &client, &cluster.data(), || cluster.down());
        cluster.assert_no_errors_are_logged();
    }
}
