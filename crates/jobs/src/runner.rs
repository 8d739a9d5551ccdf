//! Starts the jobs that clients ask for, and resumes those that no gateway is running.

use crate::live::LiveReindex;
use crate::run::{LOOK_FOR_REPLICAS, Run};
use crate::step::{Sent, TIMEOUT};
use crate::{Delays, Job, Step, by_query, tasks};
use epochal_api::reply::Reply;
use epochal_api::request::{Deadline, Request};
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{Gateway, JOB_LEASE, JobAnswer, JobChange, JobInfo, JobRequest, NewJob, RunId};
use epochal_model::ErrorKind;
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::sleep;

const LOOK_FOR_ORPHANS: Duration = Duration::from_secs(1);
const MAX_DESCRIPTION_CHARACTERS: usize = 1000;

type Resume = dyn Fn(Gateway, JobInfo) -> BoxFuture<'static, Result<()>> + Send + Sync;

/// One gateway's runner of jobs. Clones share it.
#[derive(Clone)]
pub struct Jobs {
    gateway: Gateway,
    kinds: Arc<Mutex<BTreeMap<&'static str, Arc<Resume>>>>,
}

impl Jobs {
    /// Starts a runner, which runs for as long as its process does. It knows the kinds of this crate.
    pub fn start(gateway: &Gateway) -> Jobs {
        let jobs = Jobs { gateway: gateway.clone(), kinds: Arc::default() };
        by_query::add_kinds(&jobs);
        jobs.add_kind::<LiveReindex>(Arc::default());
        gateway.host().spawn(jobs.clone().resume_orphans()).detach();
        jobs
    }

    /// The one that it runs on.
    pub fn gateway(&self) -> &Gateway {
        &self.gateway
    }

    /// Has this gateway resume jobs of a kind.
    pub fn add_kind<J: Job>(&self, context: Arc<J::Context>) {
        let resume = move |gateway, job| resume::<J>(context.clone(), gateway, job).boxed();
        self.kinds.lock().insert(J::KIND, Arc::new(resume));
    }

    /// The endpoint of a kind of job. It answers with the job's answer, or with its task if the client does not wait.
    /// Unless the request says, it `waits` or not. The job goes on if this is dropped.
    pub async fn run<J: Job>(&self, context: &J::Context, mut request: Request<'_>, waits: bool) -> Result<Reply> {
        // It does the work of many requests, so it has longer than the others unless the client says.
        request.deadline.set(TIMEOUT);
        let waits = request.params.flag("wait_for_completion")?.unwrap_or(waits);
        let rate = tasks::take_rate(&mut request.params)?.flatten();
        let (method, path) = (request.line.0.to_string(), request.line.1.path().into());
        let (parameters, body) = (request.params.to_query(), request.body.clone());
        let sent = Arc::new(JobRequest { method, path, parameters, body });
        let job = J::parse(context, &mut request)?;
        if J::CHANGES_INDEXES {
            request.gateway.known_replication().check_takes_writes()?;
        }
        let key = request.key_of_whole()?;
        let must_be_recorded = !(waits && J::MAY_BE_UNRECORDED);

        let Request { gateway, deadline, account, .. } = request;
        let description = job.description().chars().take(MAX_DESCRIPTION_CHARACTERS).collect();
        let (kind, started) = (J::KIND.into(), deadline.now);
        let new = NewJob { kind, description, started, rate, request: sent.clone(), must_be_recorded };
        let own_account = account.part();
        own_account.absorb(account);
        let sent =
            Sent::new(gateway.clone(), sent, (request.owner, request.application), own_account, deadline.clone())?;
        let (step, id) = (Step::new(sent, key, rate), RunId(gateway.host().random()));
        let mut news = step.news.subscribe();
        let run = Run { job, step, id, new: Some(new), is_awaited: waits, heartbeat: None };
        let (tell, mut told) = oneshot::channel();
        gateway.host().spawn(Delays::around(run.begin()).map(|answer| drop(tell.send(answer)))).detach();

        // Until it retries, the run itself ends by the deadline, and can say whether it has had an effect.
        let detached = async {
            if waits {
                deadline.passed().await;
            }
            news.wait_for(|news| news.job.is_some() || waits && news.is_retrying).await.is_ok()
        };
        let answer = tokio::select! {
            biased;
            answer = &mut told => Some(answer),
            is_detached = detached => if is_detached { None } else { Some(told.await) },
        };
        let task = news.borrow().job.as_ref().map(|job| tasks::name_of(job.id));
        match (answer, task) {
            (_, Some(task)) if !waits => Ok(Reply::ok(&json!({"task": task}))),
            (Some(answer), _) => {
                let JobAnswer { status, body } = answer.map_err(|_| Failure::panic())??;
                Ok(Reply::new(status, body.into_bytes()))
            }
            (None, task) => {
                let outlasted =
                    if deadline.is_brought_forward() { "this gateway, which is stopping" } else { "its [timeout]" };
                let task = task.map(|task| format!(", as the task [{task}]")).unwrap_or_default();
                Err(ErrorKind::OutcomeUnknown
                    .because(format!("it has outlasted {outlasted}, and goes on{task}"))
                    .into())
            }
        }
    }

    async fn resume_orphans(self) {
        let gateway = &self.gateway;
        loop {
            // So that as a rule only one gateway asks for each.
            sleep(LOOK_FOR_ORPHANS / 2 + LOOK_FOR_ORPHANS * (gateway.host().random() % 100) as u32 / 100).await;
            if !gateway.has_running_jobs().await {
                continue;
            }
            let running = gateway.jobs(None, JOB_LEASE).await.unwrap_or_default();
            for job in running.into_iter().filter(|job| job.run.is_none()) {
                let Some(resume) = self.kinds.lock().get(job.kind.as_str()).cloned() else { continue };
                let name = tasks::name_of(job.id);
                let note = move |outcome: Result<()>| {
                    if let Err(failure) = outcome {
                        tracing::info!("the task [{name}] is left to other gateways: {}", failure.reason);
                    }
                };
                gateway.host().spawn(resume(gateway.clone(), job).map(note)).detach();
            }
        }
    }
}

async fn resume<J: Job>(context: Arc<J::Context>, gateway: Gateway, info: JobInfo) -> Result<()> {
    let Some((request, key)) = gateway.request_of_job(info.id, JOB_LEASE).await? else { return Ok(()) };
    let (account, deadline) = (gateway.pool().open(), Deadline::at(info.started));
    deadline.set(TIMEOUT);
    account.charge(request.body.len())?;
    let sender = (key.owner.0.unwrap_or_default(), key.application.0);
    let sent = Sent::new(gateway.clone(), request, sender, account, deadline)?;
    let mut job = J::parse(&context, &mut sent.whole()?)?;
    if !(gateway.reaches_replicas(LOOK_FOR_REPLICAS).await && job.is_fit(&info).await) {
        return Ok(());
    }
    let id = RunId(gateway.host().random());
    let state = gateway.change_job(info.id, JobChange::Hold(id), JOB_LEASE).await?;
    if state.job.as_ref().is_some_and(|job| job.run == Some(id)) {
        tracing::info!("resuming the task [{}]: {}", tasks::name_of(info.id), info.description);
        let step = Step::new(sent, Some(key), info.rate);
        Delays::around(Run { job, step, id, new: None, is_awaited: false, heartbeat: None }.resume(state)).await?;
    }
    Ok(())
}
