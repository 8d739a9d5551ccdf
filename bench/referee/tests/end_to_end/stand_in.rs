//! A naive server for docs/api.md: one lock, every version kept, searches by brute force.
//! It shares no code with the referee. Each request that writes is an epoch.

use crate::naive::search;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quirk {
    None,
    /// Within the contract: refuses some requests, and leaves some outcomes unknown.
    Flaky,
    /// Within the contract: the second gateway is cut off.
    Partition,
    /// Within the contract: some writes get a 504, and take effect only once the first listings have been read back.
    Backlog,
    /// Within the contract: after some epochs, bulks get a 500, and become visible only with a later write of a single item.
    Stall,
    StaleForever,
    MinorityWrites,
    LosesWrites,
    AppliesRefused,
    ReadsBehind,
    ReturnsNewestSource,
    ScoresWithDeadVersions,
    SplitsBulks,
    /// Applies only the first item of some bulks, and gives a 504.
    TearsBulks,
    IgnoresPin,
    /// A typo does not stand for the words that its epoch has brought.
    MissesNewWords,
    /// Words that its epoch has taken away still count towards `max_expansions`.
    KeepsDeadWords,
    /// It stands for the words of the newest epoch, as if a word list had been rebuilt under a pin.
    SpellsByNewestWords,
    /// Of equally near words, the last in the alphabet are kept.
    CutsExpansionsWrongly,
    WeighsSpellingsApart,
    CountsSwapsTwice,
    /// A prefix does not find the word that it is all of.
    NeedsAnotherLetter,
    TakesPhrasesInAnyOrder,
    KeepsExactLengths,
    AddsUpFields,
    IgnoresFunctionFilters,
    FiltersFacetsByPostFilter,
    CountsBeforePostFilter,
    /// A band of prices has those below it too.
    IgnoresLowerEnds,
    /// Only neighbouring hits are collapsed.
    CollapsesRuns,
}

/// By id: (epoch, source or null), oldest first.
pub type Versions = BTreeMap<String, Vec<(u64, Value)>>;

pub struct Server {
    store: RwLock<(u64, Versions)>,
    /// The quirk, with the time and the epoch at which it began.
    quirk: Mutex<(Quirk, Instant, u64)>,
    requests: AtomicU64,
    /// The bodies of bulks that are yet to be applied.
    backlog: Mutex<Vec<Vec<Value>>>,
}

impl Server {
    /// Returns the URLs of its two gateways.
    pub fn start() -> (Arc<Server>, [String; 2]) {
        let quirk = Mutex::new((Quirk::None, Instant::now(), 0));
        let server = Arc::new(Server {
            store: RwLock::default(),
            quirk,
            requests: AtomicU64::new(0),
            backlog: Mutex::default(),
        });
        let urls = [false, true].map(|second| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let server = server.clone();
            let url = format!("http://{}", listener.local_addr().unwrap());
            std::thread::spawn(move || {
                for stream in listener.incoming().flatten() {
                    let server = server.clone();
                    std::thread::spawn(move || server.serve(stream, second));
                }
            });
            url
        });
        (server, urls)
    }

    pub fn set(&self, quirk: Quirk) {
        *self.quirk.lock().unwrap() = (quirk, Instant::now(), self.store.read().unwrap().0);
    }

    fn serve(&self, mut stream: TcpStream, second: bool) -> Option<()> {
        let mut reader = BufReader::new(stream.try_clone().ok()?);
        loop {
            let head: Vec<String> = (&mut reader).lines().map_while(Result::ok).take_while(|l| !l.is_empty()).collect();
            let mut body = vec![0; head.iter().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok())?];
            reader.read_exact(&mut body).ok()?;
            let body: Vec<Value> = serde_json::Deserializer::from_slice(&body).into_iter().flatten().collect();
            let line: Vec<&str> = head[0].split(' ').collect();
            let (status, answer) = self.answer(line[0], line[1], &body, second)?;
            let answer = answer.to_string();
            let head = format!("HTTP/1.1 {status} X\r\n");
            let message = match second {
                false => format!("{head}Content-Length: {}\r\n\r\n{answer}", answer.len()),
                true => format!("{head}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{answer}\r\n0\r\n\r\n", answer.len()),
            };
            stream.write_all(message.as_bytes()).ok()?;
        }
    }

    /// `None` drops the connection.
    fn answer(&self, method: &str, url: &str, body: &[Value], second: bool) -> Option<(u16, Value)> {
        let (quirk, _, first_epoch) = *self.quirk.lock().unwrap();
        let (path, query) = url.split_once('?').unwrap_or((url, ""));
        let path: Vec<&str> = path.split('/').filter(|part| !["", "listings"].contains(part)).collect();
        let cut_off = second && [Quirk::Partition, Quirk::StaleForever, Quirk::MinorityWrites].contains(&quirk);
        let dice = self.requests.fetch_add(1, SeqCst).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 59;
        let first = body.first().unwrap_or(&Value::Null);

        let writes = match (method, &path[..]) {
            (_, ["_bulk"]) => bulk(body),
            ("PUT", ["_doc", id]) => vec![("index", *id, first)],
            ("DELETE", ["_doc", id]) => vec![("delete", *id, first)],
            (_, ["_update", id]) => vec![("update", *id, first)],
            ("PUT" | "DELETE", _) => return Some((200, json!({}))),
            _ => Vec::new(),
        };
        if !writes.is_empty() {
            let (apply, status) = match (quirk, dice) {
                _ if cut_off && quirk != Quirk::MinorityWrites => (false, 503),
                (Quirk::Flaky, 0..=5) => {
                    [(false, 429), (false, 503), (false, 500), (true, 500), (false, 0), (true, 0)][dice as usize]
                }
                (Quirk::Backlog, 0..=3) => {
                    self.backlog.lock().unwrap().push(body.to_vec());
                    (false, 504)
                }
                (Quirk::Stall, _) if writes.len() > 1 && self.store.read().unwrap().0 > first_epoch + 20 => {
                    self.backlog.lock().unwrap().push(body.to_vec());
                    (false, 500)
                }
                (Quirk::Stall | Quirk::None, _) => {
                    self.backlog.lock().unwrap().drain(..).for_each(|body| drop(self.write(&bulk(&body), true, false)));
                    (true, 200)
                }
                (Quirk::LosesWrites, 0..=2) => (false, 200),
                (Quirk::TearsBulks, 0..=7) => {
                    self.write(&writes[..1], true, false);
                    (false, 504)
                }
                (Quirk::AppliesRefused, 0..=2) => (true, 429),
                _ => (true, 200),
            };
            let items = self.write(&writes, apply, quirk == Quirk::SplitsBulks);
            return match status {
                0 => None,
                200 if path == ["_bulk"] => Some((200, json!({ "items": items }))),
                200 => Some((200, items[0][writes[0].0].clone())),
                500 => Some((500, json!({"error": {"type": "outcome_unknown_exception"}}))),
                _ => Some((status, json!({}))),
            };
        }

        // One at a time, so that every later one sees the backlog applied.
        let mut backlog = (quirk == Quirk::Backlog && path == ["_mget"] && list(&first["ids"]).len() > 1)
            .then(|| self.backlog.lock().unwrap());
        let answer = self.read(&path, query, first, cut_off, dice);
        for body in backlog.iter_mut().flat_map(|backlog| backlog.drain(..)) {
            self.write(&bulk(&body), true, false);
        }
        answer
    }

    fn read(&self, path: &[&str], query: &str, first: &Value, cut_off: bool, dice: u64) -> Option<(u16, Value)> {
        let (quirk, since, cut_epoch) = *self.quirk.lock().unwrap();
        let (newest, versions) = &*self.store.read().unwrap();
        let min_epoch: Option<u64> = query.strip_prefix("min_epoch=").and_then(|epoch| epoch.parse().ok());
        let recent = since.elapsed() < Duration::from_secs(5) || quirk == Quirk::StaleForever;
        let epoch = match first["pit"]["id"].as_str() {
            _ if quirk == Quirk::Flaky && dice == 0 => return Some((503, json!({}))),
            _ if cut_off && recent && min_epoch.is_some_and(|epoch| epoch <= cut_epoch) => cut_epoch,
            _ if cut_off => return Some((503, json!({}))),
            Some(pit) if quirk != Quirk::IgnoresPin => pit.parse().unwrap(),
            _ if quirk == Quirk::ReadsBehind => newest - dice % 4,
            _ => *newest,
        };
        let mut answer = match path[..] {
            ["_count"] => json!({"count": versions.keys().filter_map(|id| at(versions, id, epoch)).count()}),
            ["_search"] => search(versions, epoch, first, quirk),
            ["_search", "point_in_time"] => json!({"pit_id": epoch.to_string()}),
            ["_mget"] => {
                let doc = |id: &Value| match at(versions, id.as_str().unwrap(), epoch) {
                    Some((epoch, source)) => json!({"found": true, "_epoch": epoch, "_source": source}),
                    None => json!({"found": false}),
                };
                json!({"docs": list(&first["ids"]).iter().map(doc).collect::<Vec<_>>()})
            }
            _ => return Some((400, json!({}))),
        };
        answer["epoch"] = json!(epoch);
        answer["stale"] = json!(cut_off);
        Some((200, answer))
    }

    fn write(&self, writes: &[(&str, &str, &Value)], apply: bool, split: bool) -> Vec<Value> {
        let mut items = Vec::new();
        for part in writes.chunks(if split { 1 } else { writes.len() }) {
            let (epoch, versions) = &mut *self.store.write().unwrap();
            *epoch += 1;
            for &(action, id, body) in part {
                let old = at(versions, id, *epoch).map(|version| version.1.clone());
                let status = if action == "index" || old.is_some() { 200 } else { 404 };
                let mut source = if action == "update" { old.unwrap_or_default() } else { body.clone() };
                for (field, value) in body["doc"].as_object().into_iter().flatten() {
                    source[field] = value.clone();
                }
                if apply && status == 200 {
                    versions.entry(id.into()).or_default().push((*epoch, source));
                }
                items.push(json!({ action: {"status": status, "_epoch": *epoch} }));
            }
            std::thread::yield_now();
        }
        items
    }
}

fn bulk(lines: &[Value]) -> Vec<(&str, &str, &Value)> {
    let mut lines = lines.iter();
    let mut writes = Vec::new();
    while let Some((action, target)) = lines.next().and_then(|line| line.as_object()?.iter().next()) {
        let body = if action == "delete" { &Value::Null } else { lines.next().unwrap() };
        writes.push((action.as_str(), target["_id"].as_str().unwrap(), body));
    }
    writes
}

pub fn at<'a>(versions: &'a Versions, id: &str, epoch: u64) -> Option<&'a (u64, Value)> {
    versions.get(id)?.iter().rfind(|version| version.0 <= epoch).filter(|version| !version.1.is_null())
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], |items| items)
}
