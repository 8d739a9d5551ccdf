//! Lets a job's status say what a step is waiting for. A step that does not end keeps no cursor, and so could tell nobody.

use parking_lot::Mutex;
use std::sync::Arc;

tokio::task_local! {
    static OF_THIS_JOB: Delays;
}

/// What holds a job up. Its runner passes that on with each heartbeat. Clones share it.
#[derive(Clone, Default)]
pub struct Delays(Arc<Mutex<Vec<Arc<str>>>>);

/// A delay lasts until this is dropped.
pub struct Delay(Delays, Arc<str>);

impl Delays {
    /// Those of the job that calls this. Outside of one, nobody hears of them.
    pub fn of_this_job() -> Delays {
        OF_THIS_JOB.try_with(Delays::clone).unwrap_or_default()
    }

    /// Takes note of one.
    pub fn begin(&self, reason: &str) -> Delay {
        let reason = Arc::<str>::from(reason);
        self.0.lock().push(reason.clone());
        Delay(self.clone(), reason)
    }

    pub(crate) fn oldest(&self) -> Option<String> {
        self.0.lock().first().map(|it| it.to_string())
    }

    /// For a whole run of a job. It shares those of a job that starts it, which waits for it to begin.
    pub(crate) fn around<F: Future>(run: F) -> impl Future<Output = F::Output> {
        OF_THIS_JOB.scope(Delays::of_this_job(), run)
    }
}

impl Drop for Delay {
    fn drop(&mut self) {
        self.0.0.lock().retain(|it| !Arc::ptr_eq(it, &self.1));
    }
}
