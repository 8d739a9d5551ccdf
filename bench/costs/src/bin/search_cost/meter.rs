//! Runs one search's steps on the spot, encoded and decoded as on a network, and counts what the held groups' passes take.

use epochal_model::{Account, Epoch, Error, ErrorKind, GroupId, Hit, IndexId, Seq};
use epochal_search::{Answer, FilterCache, Groups, Peers, Step, answer};
use epochal_store::{Snapshot, rows_read};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// This thread's CPU time, which other work on the machine disturbs less than it does the clock.
pub fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// What some passes took, with the steps that they sent.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub passes: u64,
    pub cpu: Duration,
    pub postings_scanned: u64,
    pub candidates_moved: u64,
    pub rows_read: u64,
    pub bytes: u64,
    pub steps: u64,
    /// Those that the gateway read, for phrases and wide prefixes.
    pub documents: u64,
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, other: Work) {
        self.passes += other.passes;
        self.cpu += other.cpu;
        self.postings_scanned += other.postings_scanned;
        self.candidates_moved += other.candidates_moved;
        self.rows_read += other.rows_read;
        self.bytes += other.bytes;
        self.steps += other.steps;
        self.documents += other.documents;
    }
}

#[derive(Default)]
pub struct Tally {
    pub held: Work,
    pub stood_in: Work,
    /// What the held groups took for the steps that go to every group, such as walks through their dictionaries.
    pub everywhere: Duration,
    pub plans: String,
}

/// The stand-in's answers to passes, by a hash of the pass and its epoch. To find them takes most of a run.
pub type Recalled = Mutex<BTreeMap<u64, Answer>>;

pub struct Meter<'a> {
    held: &'a [GroupId],
    /// These two are for each held group, and then for the stand-in.
    snapshots: &'a [Snapshot],
    filters: &'a [FilterCache],
    account: Account,
    /// If set, the search fails once it has said where its first passes go.
    pub only_plans: bool,
    pub notes_plans: bool,
    /// If set, the stand-in's passes find nothing.
    pub skips_stand_in: bool,
    /// What the thread is named during the held groups' passes.
    pub thread_name: Option<&'static CStr>,
    pub tally: Mutex<Tally>,
    pub recalled: Option<&'a Recalled>,
    pub source: Option<&'a (dyn Fn(Seq) -> String + Sync)>,
}

impl<'a> Meter<'a> {
    pub fn new(held: &'a [GroupId], snapshots: &'a [Snapshot], filters: &'a [FilterCache]) -> Meter<'a> {
        let (account, tally) = (Account::unlimited(), Mutex::default());
        Meter {
            held,
            snapshots,
            filters,
            account,
            only_plans: false,
            notes_plans: false,
            skips_stand_in: false,
            thread_name: None,
            tally,
            recalled: None,
            source: None,
        }
    }

    fn place_of(&self, group: GroupId) -> usize {
        self.held.iter().position(|&held| held == group).unwrap_or(self.held.len())
    }

    fn count(&self, group: GroupId, work: Work) {
        let tally = &mut *self.tally.lock();
        *(if self.held.contains(&group) { &mut tally.held } else { &mut tally.stood_in }) += work;
    }
}

/// Runs a search to its end. Also gives how many messages it waited for in a row, since each takes one poll.
pub fn finish<T>(search: impl Future<Output = T>) -> (T, u64) {
    let mut search = pin!(search);
    let mut messages = 0;
    loop {
        match search.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => return (result, messages),
            Poll::Pending => messages += 1,
        }
    }
}

async fn travel() {
    let mut has_left = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_left, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// One step of the gateway's, with those that it sends in turn.
struct Call<'a> {
    meter: &'a Meter<'a>,
    filters: &'a FilterCache,
    bytes: AtomicU64,
    steps: AtomicU64,
}

impl Call<'_> {
    async fn cross<T: Serialize + DeserializeOwned>(&self, message: T) -> T {
        let bytes = epochal_compat::encode(&message);
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        travel().await;
        epochal_compat::decode(&bytes).expect("it was just encoded")
    }

    fn send(&self, group: GroupId, step: Step) -> BoxFuture<'_, Result<Answer, Error>> {
        Box::pin(async move {
            self.steps.fetch_add(1, Relaxed);
            let step = self.cross(step).await;
            let answer = answer(&self.meter.snapshots[self.meter.place_of(group)], group, &step, self).await?;
            Ok(self.cross(answer).await)
        })
    }
}

impl Peers for Call<'_> {
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send {
        self.send(group, step)
    }

    fn account(&self) -> &Account {
        &self.meter.account
    }

    fn index(&self) -> IndexId {
        IndexId(0)
    }

    fn filters(&self) -> &FilterCache {
        self.filters
    }

    async fn pause(&self) {}
}

impl Groups for Meter<'_> {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        let call = Call { meter: self, filters: &self.filters[self.place_of(group)], bytes: 0.into(), steps: 0.into() };
        if step.is_for_every_group() {
            let began = cpu_time();
            let (answer, tally) = (finish(call.send(group, step)).0, &mut *self.tally.lock());
            *(if self.held.contains(&group) { &mut tally.everywhere } else { &mut tally.stood_in.cpu }) +=
                cpu_time() - began;
            return answer;
        } else if !step.is_pass() {
            return call.send(group, step).await;
        }
        let mut work = Work { passes: 1, ..Work::default() };
        if self.only_plans {
            self.count(group, work);
            travel().await;
            return Err(ErrorKind::Unavailable.because("the search is only being planned"));
        }
        let mut pass = pin!(async {
            if self.skips_stand_in && !self.held.contains(&group) {
                return Ok(Answer::without_matches());
            }
            let Some(recalled) = self.recalled.filter(|_| !self.held.contains(&group)) else {
                return call.send(group, step).await;
            };
            let key = xxh3_64(&epochal_compat::encode(&(self.snapshots[0].epoch(), group, &step)));
            let known = recalled.lock().get(&key).cloned();
            let answer = if let Some(known) = known { known } else { call.send(group, step).await? };
            recalled.lock().insert(key, answer.clone());
            Ok(answer)
        });
        let name = self.thread_name.filter(|_| self.held.contains(&group));
        let timed = poll_fn(|context| {
            name.map(rustix::thread::set_name);
            let (rows, began) = (rows_read(), cpu_time());
            let polled = pass.as_mut().poll(context);
            work.cpu += cpu_time() - began;
            work.rows_read += rows_read() - rows;
            name.map(|_| rustix::thread::set_name(c"untimed"));
            polled
        });
        let answer = timed.await?;
        // A pass that was declined is a part of the planning.
        if !answer.is_declined() {
            let (postings_scanned, candidates_moved) = (answer.postings_scanned(), answer.candidates_moved());
            let (bytes, steps) = (call.bytes.load(Relaxed), call.steps.load(Relaxed));
            self.count(group, Work { postings_scanned, candidates_moved, bytes, steps, ..work });
        }
        Ok(answer)
    }

    fn account(&self) -> &Account {
        &self.account
    }

    async fn sources(&self, hits: &[Hit], _: &[String], _: usize) -> Result<Vec<(Epoch, bytes::Bytes)>, Error> {
        let (began, source) = (cpu_time(), self.source.expect("only the searches that are timed read documents"));
        let sources = hits.iter().map(|hit| (Epoch(0), source(hit.seq).into())).collect();
        let tally = &mut *self.tally.lock();
        tally.held.documents += hits.len() as u64;
        tally.stood_in.cpu += cpu_time() - began;
        Ok(sources)
    }

    fn note_plan(&self, plan: &dyn std::fmt::Display) {
        if self.notes_plans {
            self.tally.lock().plans += &format!("; {plan}");
        }
    }
}
