//! A request whose body has arrived, as the endpoints see it.

use crate::path::segments;
use crate::warnings::Warnings;
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::params::Params;
use epochal_gateway::{Bookmark, Gateway, Limits, PinUse, Read, ReadOptions, Reader, Terms};
use epochal_model::{Account, AnalysisRules, Application, Epoch, Error, ErrorKind, IdempotencyKey, WallTime};
use epochal_platform::in_proportion_to;
use hyper::{HeaderMap, Method, Uri};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// A write has a second more by default for each so many bytes.
const BYTES_FOR_A_SECOND: usize = 4 << 20;
/// An application's receipts share some megabytes, so a longer list of names is not kept for retries.
const MAX_BYTES_OF_KEPT_NAMES: usize = 1 << 10;
const MAX_TIMEOUT: Duration = Duration::from_secs(60 * 60);
/// The most of a timeout that is kept back for writing the answer.
const TIME_TO_REPLY: Duration = Duration::from_millis(10);
/// More is kept back for each byte of a body, since a node that holds a huge one is slow to come to its timers.
const TIME_FOR_A_BYTE: Duration = Duration::from_nanos(2);
/// A wait sees within this time that its deadline has been brought forward.
const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const MAY_DIFFER_IN_A_RETRY: &[&str] = &[
    "cluster_manager_timeout",
    "error_trace",
    "filter_path",
    "human",
    "master_timeout",
    "pretty",
    "refresh",
    "timeout",
    "wait_for_active_shards",
];

/// The meter for work inside a read, whose charges are refunded if it has to start again.
pub fn meter_of(reader: &Reader) -> Meter<'_> {
    Meter {
        account: reader.account(),
        deadline: reader.deadline(),
        now: Some(reader.now()),
        stored_scripts: Some(reader.stored_scripts()),
        epoch: reader.epoch(),
        cluster_version: reader.cluster_version(),
        lookups: None,
        hides_documents: reader.has_key_with_filter(),
        hides_fields: reader.has_limited_key(),
    }
}

/// For a check that is new in cluster version 10. Until then it lets a keyed request pass, since an older gateway may have
/// applied a copy of that, and a 400 would say that it was not applied.
pub async fn check_from_version_10(
    check: Result<()>,
    gateway: &Gateway,
    headers: &HeaderMap,
    deadline: &Deadline,
) -> Result<()> {
    let may_be_retry = check.is_err() && headers.contains_key("idempotency-key");
    if may_be_retry && !Box::pin(gateway.is_at(ClusterVersion::V10, deadline.left())).await? { Ok(()) } else { check }
}

/// What an endpoint is given.
pub struct Request<'a> {
    /// The gateway that carries it through the cluster.
    pub gateway: &'a Gateway,
    /// Its headers.
    pub headers: &'a HeaderMap,
    /// Its method and its URL, as they were sent.
    pub line: (&'a Method, &'a Uri),
    /// Stands for its API key.
    pub owner: u64,
    /// The one that its API key names.
    pub application: Application,
    /// Whether its sender has every right.
    pub is_admin: bool,
    /// The URL's parameters that have not been taken yet.
    pub params: Params<'a>,
    /// Its body, decompressed.
    pub body: Bytes,
    /// The account that its memory is charged to.
    pub account: &'a Account,
    /// When it must be answered.
    pub deadline: &'a Deadline,
    /// Collects the `Warning` headers of its answer.
    pub warnings: &'a Warnings,
}

impl<'a> Request<'a> {
    /// It goes by the timeout that is known so far.
    pub fn meter(&self) -> Meter<'a> {
        self.deadline.meter(self.account)
    }

    /// The rules for an index or a template that is defined now.
    pub async fn analysis_rules(&self) -> Result<AnalysisRules> {
        Ok(self.gateway.analysis_rules(self.deadline.left()).await?)
    }

    /// See [`check_from_version_10`].
    pub async fn check_from_version_10(&self, check: Result<()>) -> Result<()> {
        check_from_version_10(check, self.gateway, self.headers, self.deadline).await
    }

    /// Whether `epochal restore` sent it.
    pub fn is_restoring(&self) -> bool {
        self.headers.get("epochal-restoring").is_some_and(|it| it == "true")
    }

    /// For a change to the catalog. `epochal restore` asks not to be held to the limits on all indexes together.
    pub fn terms(&self) -> Result<Terms> {
        Ok(Terms {
            limits: if self.is_restoring() { Limits::Waived } else { Limits::Enforced },
            key: self.key_of_whole()?,
        })
    }

    /// A read that is charged to this request.
    pub fn read<T, F: Future<Output = std::result::Result<T, Error>> + Send>(
        &self,
        options: ReadOptions,
        body: impl Fn(Reader) -> F + Send + Sync,
    ) -> impl Future<Output = std::result::Result<Read<T>, Error>> {
        let now = self.deadline.now;
        self.gateway.read_for(self.account, options, move |reader| body(reader.asked_at(now)))
    }

    /// See [`Gateway::check_takes_changes`].
    pub async fn check_takes_changes(&self) -> Result<()> {
        Ok(Box::pin(self.gateway.check_takes_changes(self.key_of_whole()?, self.deadline.left())).await?)
    }

    /// The body as a JSON object, which is empty if there is no body.
    pub fn object(&self, name: &'static str) -> Result<Object> {
        if self.body.trim_ascii().is_empty() {
            return Ok(Object::empty(name));
        }
        Object::new(name, json::parse(&self.body, self.meter())?)
    }

    /// The same for a body that has a query.
    pub fn search_object(&self, name: &'static str) -> Result<Object> {
        if self.body.trim_ascii().is_empty() {
            return Ok(Object::empty(name));
        }
        Object::new(name, json::parse_search(&self.body, self.meter())?)
    }

    /// The body, which must not be blank.
    pub fn required_body(&self) -> Result<Bytes> {
        match self.body.trim_ascii() {
            [] => Err(Failure::bad_request("parse_exception", "request body is required")),
            body => Ok(self.body.slice_ref(body)),
        }
    }

    /// Refuses a body, and any parameter that was not taken.
    pub fn finish_without_body(&self) -> Result<()> {
        if !self.body.trim_ascii().is_empty() {
            return Err(Failure::illegal("this request does not support having a body"));
        }
        self.params.finish()
    }

    /// Takes `min_epoch`. The result holds the time that is left now, so call this just before reading.
    pub fn read_options(&mut self, pin: Option<PinUse>) -> Result<ReadOptions> {
        self.params.take_preference()?;
        // There is no cache of answers.
        self.params.ignore(&["request_cache"]);
        Ok(ReadOptions { min_epoch: self.params.number("min_epoch")?.map(Epoch), pin, timeout: self.deadline.left() })
    }

    /// Takes `wait_for_active_shards`. Every change waits for a majority of the copies, and for no more.
    pub fn take_active_shards(&mut self) -> Result<()> {
        let copies = self.gateway.copies();
        let parse = |text: &str| if text == "all" { Some(copies) } else { text.parse().ok() };
        let wanted = self.params.parsed("wait_for_active_shards", &"all or a whole number", parse)?;
        if wanted > Some(copies / 2 + 1) {
            self.warnings.add("[wait_for_active_shards] has no effect beyond a majority of the copies");
        }
        Ok(())
    }

    /// The `Idempotency-Key`, bound to the parts that say what the request means.
    pub fn idempotency_key(&self, meaning: &[&[u8]]) -> Result<Option<IdempotencyKey>> {
        let mut keys = self.headers.get_all("idempotency-key").iter();
        match (keys.next(), keys.next()) {
            (None, _) => Ok(None),
            (Some(key), None) if !key.is_empty() => {
                Ok(Some(IdempotencyKey::new(key.as_bytes(), meaning).of(self.owner).of_application(self.application)))
            }
            _ => Err(Failure::illegal("the header [Idempotency-Key] must have one value that is not empty")),
        }
    }

    /// The `Idempotency-Key`, bound to all of the request but what says only how to answer it.
    pub fn key_of_whole(&self) -> Result<Option<IdempotencyKey>> {
        if !self.headers.contains_key("idempotency-key") {
            return Ok(None);
        }
        let (method, uri) = self.line;
        let mut params = Params::parse(uri.query().unwrap_or_default())?;
        params.ignore(MAY_DIFFER_IN_A_RETRY);
        params.sort();
        let line = serde_json::json!([method == Method::DELETE, segments(uri.path())?, params.to_query()]);
        in_proportion_to(self.body.len(), || self.idempotency_key(&[line.to_string().as_bytes(), &self.body]))
    }

    /// What the first copy of this request has chosen to act on, given this one's choice. Without a key, it is the first.
    pub async fn first_choice<T: Serialize + DeserializeOwned>(&self, own: T) -> Result<T> {
        let Some(key) = self.key_of_whole()? else { return Ok(own) };
        let state = serde_json::to_vec(&own).expect("a choice serializes");
        let first = self.gateway.bookmark(Bookmark { state, ..Bookmark::default() }, key, self.deadline.left()).await?;
        serde_json::from_slice(&first.state).map_err(|_| Failure::panic())
    }

    /// A key for one of the changes that follow a [choice](Self::first_choice), which has taken the request's own.
    pub fn key_of_part(&self, name: &str) -> Result<Option<IdempotencyKey>> {
        Ok(self.key_of_whole()?.map(|whole| self.derive_key(whole, name)))
    }

    fn derive_key(&self, whole: IdempotencyKey, name: &str) -> IdempotencyKey {
        let key = IdempotencyKey::new(format!("{} {name}", whole.key).as_bytes(), &[]);
        key.of(self.owner).of_application(self.application)
    }

    /// Before cluster version 11, the indexes that the answer is to name, given those that this copy is about to change under a key. Unlike a
    /// [choice](Self::first_choice), an earlier copy's count only if its change has been decided.
    pub async fn names_to_report(&self, key: Option<IdempotencyKey>, own: Vec<String>) -> Result<Vec<String>> {
        let Some(whole) = key else { return Ok(own) };
        let Request { gateway, deadline, .. } = self;
        let (key, state) = (self.derive_key(whole, "names"), serde_json::to_vec(&own).expect("names serialize"));
        let state = if state.len() > MAX_BYTES_OF_KEPT_NAMES { Vec::new() } else { state };
        let mut kept =
            gateway.bookmark(Bookmark { state: state.clone(), ..Bookmark::default() }, key, deadline.left()).await?;
        while kept.state != state && !gateway.is_decided(whole, deadline.left()).await? {
            let next = Bookmark { step: kept.step + 1, state: state.clone(), ..kept };
            kept = gateway.bookmark(next, key, deadline.left()).await?;
        }
        if kept.state.is_empty() { Ok(own) } else { serde_json::from_slice(&kept.state).map_err(|_| Failure::panic()) }
    }
}

/// When a request must be answered, counted from the arrival of its head at this machine.
pub struct Deadline {
    arrived: Instant,
    /// When it arrived, by the wall clock. A fresh read's `now` is no earlier.
    pub now: WallTime,
    timeout: OnceLock<Duration>,
    /// How large a write is known to be.
    bytes: AtomicUsize,
    /// For how many milliseconds its body was arriving at a fair pace.
    excused_ms: AtomicU64,
    /// Set once its gateway is about to stop.
    latest: Option<Arc<OnceLock<Instant>>>,
}

impl Clone for Deadline {
    fn clone(&self) -> Deadline {
        let (bytes, excused_ms) = (self.bytes.load(Relaxed).into(), self.excused_ms.load(Relaxed).into());
        Deadline { timeout: self.timeout.clone(), bytes, excused_ms, latest: self.latest.clone(), ..*self }
    }
}

/// The failure of a survey of the nodes that timed out.
pub fn nodes_unheard() -> Failure {
    ErrorKind::Unavailable.because("not every node was heard within the [timeout]").into()
}

impl Deadline {
    /// For a request that lay unread for so long.
    pub fn start(unread: Duration) -> Deadline {
        let began = Instant::now();
        let now = WallTime(jiff::Timestamp::now().as_millisecond());
        Deadline { arrived: began.checked_sub(unread).unwrap_or(began), ..Deadline::at(now) }
    }

    /// For work that begins at this moment, on behalf of a request that arrived at some time of day.
    pub fn at(now: WallTime) -> Deadline {
        Deadline {
            arrived: Instant::now(),
            now,
            timeout: OnceLock::new(),
            bytes: 0.into(),
            excused_ms: 0.into(),
            latest: None,
        }
    }

    /// The same, but it is brought forward to an instant that may be set at any time, some seconds ahead.
    pub fn no_later_than(self, latest: Arc<OnceLock<Instant>>) -> Deadline {
        Deadline { latest: Some(latest), ..self }
    }

    fn latest(&self) -> Option<Instant> {
        self.latest.as_ref()?.get().copied()
    }

    /// Whether the request has less than its own time, since its gateway stops.
    pub fn is_brought_forward(&self) -> bool {
        self.latest().is_some_and(|latest| latest < self.arrived + self.time_for_work())
    }

    /// Returns once no time is [left](Self::left).
    pub async fn passed(&self) {
        while !self.left().is_zero() {
            tokio::time::sleep(self.left().min(PAUSE_BETWEEN_LOOKS)).await;
        }
    }

    /// The first call wins, so that the URL overrides the body.
    pub fn set(&self, timeout: Duration) {
        self.timeout.get_or_init(|| timeout.min(MAX_TIMEOUT));
    }

    /// Lengthens the default timeout of a write that has at least so many bytes.
    pub fn allow_for(&self, bytes: usize) {
        self.bytes.fetch_max(bytes, Relaxed);
    }

    /// Leaves so much of the time of its upload out of the default timeout.
    pub fn excuse(&self, time: Duration) {
        self.excused_ms.store(time.as_millis() as u64, Relaxed);
    }

    /// How much longer the work may take.
    pub fn left(&self) -> Duration {
        let own = self.own_time_left();
        self.latest().map_or(own, |latest| own.min(latest.saturating_duration_since(Instant::now())))
    }

    /// The same, were it not [brought forward](Self::is_brought_forward).
    pub fn own_time_left(&self) -> Duration {
        self.time_for_work().saturating_sub(self.arrived.elapsed())
    }

    fn time_for_work(&self) -> Duration {
        let more = Duration::from_secs((self.bytes.load(Relaxed) / BYTES_FOR_A_SECOND) as u64);
        let excused = Duration::from_millis(self.excused_ms.load(Relaxed));
        let timeout = self.timeout.get().copied().unwrap_or((DEFAULT_TIMEOUT + more + excused).min(MAX_TIMEOUT));
        timeout - TIME_TO_REPLY.min(timeout / 10)
    }

    /// The same for a request whose body has so many bytes.
    pub fn left_beside(&self, bytes: usize) -> Duration {
        let kept_back = (TIME_FOR_A_BYTE * bytes.try_into().unwrap_or(u32::MAX)).min(self.time_for_work() / 4);
        self.left().saturating_sub(kept_back)
    }

    /// For what asks every node, and waits for a silent one. To wait for less would have a slow node pass for dead.
    pub async fn hear_nodes<T>(&self, survey: impl Future<Output = T>) -> Result<T> {
        tokio::time::timeout(self.left(), survey).await.map_err(|_| nodes_unheard())
    }

    /// A meter that allows the time that is left.
    pub fn meter<'a>(&self, account: &'a Account) -> Meter<'a> {
        Meter::new(account, epochal_platform::Deadline::after(self.left()))
    }

    /// The `took` of an answer.
    pub fn took_ms(&self) -> u64 {
        self.arrived.elapsed().as_millis() as u64
    }
}

#[test]
fn a_large_write_has_more_time_unless_it_names_its_own_and_keeps_some_back() {
    let left = |timeout: Option<u64>, bytes| {
        // No time passes before its arrival.
        let arrived = Instant::now() + MAX_TIMEOUT;
        let deadline = Deadline { arrived, ..Deadline::at(WallTime(0)) };
        timeout.into_iter().for_each(|millis| deadline.set(Duration::from_millis(millis)));
        deadline.allow_for(bytes);
        deadline.left_beside(bytes).as_millis()
    };
    assert_eq!([left(None, 0), left(None, 100_000_000)], [4990, 27_790]);
    assert_eq!([left(Some(1500), 100_000_000), left(Some(410), 100_000_000)], [1290, 300]);
}

#[test]
fn only_a_default_timeout_leaves_out_an_upload() {
    let left = |given: Option<u64>| {
        let deadline = Deadline { arrived: Instant::now() + MAX_TIMEOUT, ..Deadline::at(WallTime(0)) };
        given.into_iter().for_each(|seconds| deadline.set(Duration::from_secs(seconds)));
        deadline.excuse(Duration::from_secs(20));
        deadline.left().as_millis()
    };
    assert_eq!([left(None), left(Some(60))], [24_990, 59_990]);
}

#[test]
fn what_a_large_write_keeps_back_does_not_shrink_as_its_time_runs_out() {
    epochal_platform::sim::World::run(0, |_| async {
        let deadline = Deadline::at(WallTime(0));
        deadline.set(Duration::from_secs(1));
        tokio::time::sleep(deadline.left_beside(100_000_000)).await;
        assert_eq!(deadline.left_beside(100_000_000), Duration::ZERO);
        assert!(deadline.left() > Duration::from_millis(190));
    });
}

#[test]
fn the_shipped_balancer_outlasts_the_longest_timeout() {
    let settings = include_str!("../../../deploy/haproxy.cfg");
    let minutes = settings.lines().find_map(|line| line.trim().strip_prefix("timeout server ")?.strip_suffix('m'));
    assert!(Duration::from_secs(60 * minutes.unwrap().parse::<u64>().unwrap()) > MAX_TIMEOUT);
}
