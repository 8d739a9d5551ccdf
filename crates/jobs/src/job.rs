//! What a kind of job has to provide.

use crate::Step;
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{JobInfo, Pin, Work};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value as Json;
use std::time::Duration;

/// A kind of job.
///
/// A step may be cut short at any point, and be taken again from the same cursor by any gateway. Writes of documents are
/// still applied once if they have [the step's keys](Step::key_of_batch). Whatever else it does must bear repeating.
pub trait Job: Sized + Send + Sync + 'static {
    /// Its `action` in `_tasks`. No two kinds have the same.
    const KIND: &'static str;
    /// Whether a step that is taken again makes the very same batches, and so is given their results. If not, the runner
    /// first sees to it that no batch of an earlier try can still be applied.
    const REPLAYS: bool = false;
    /// Whether it may run without a record, for as long as it is quick.
    const MAY_BE_UNRECORDED: bool = false;
    /// Its steps wait while its gateway turns such requests away.
    const GIVES_WAY_TO: Option<Work> = Some(Work::Write);
    /// If so, a follower and a fenced source refuse it at once.
    const CHANGES_INDEXES: bool = true;

    /// What the kind needs of its node, such as settings.
    type Context: Send + Sync + 'static;
    /// How far it has come. It is kept as JSON after every step, so it should be small. Later builds must read it.
    type Cursor: Clone + Serialize + DeserializeOwned + Send + Sync;

    /// Reads the request, when that arrives and again whenever the job is resumed. The runner has taken
    /// `wait_for_completion` and `requests_per_second`.
    fn parse(context: &Self::Context, request: &mut Request<'_>) -> Result<Self>;

    /// Whether this gateway should take over a job that has no lease.
    fn is_fit(&mut self, _task: &JobInfo) -> impl Future<Output = bool> + Send {
        async { true }
    }

    /// For operators.
    fn description(&self) -> String;

    /// Checks what the request asks for, and makes the first cursor. The client waits for this, and is told of a failure.
    fn begin(&mut self, step: &mut Step) -> impl Future<Output = Result<Stage<Self::Cursor>>> + Send;

    /// Takes one step. It gives `None` to go on from the cursor as it leaves that.
    ///
    /// After a failure with a status of 429 or more, it is called again with the cursor that it was first given.
    fn advance(
        &mut self,
        step: &mut Step,
        cursor: &mut Self::Cursor,
    ) -> impl Future<Output = Result<Option<Stage<Self::Cursor>>>> + Send;

    /// What becomes of it when it is cancelled, or `None` if it is too late for that. This must have no effect. To tidy
    /// up, give a cursor from which the next steps do so.
    fn cancel(&self, step: &Step, cursor: &Self::Cursor) -> Option<Stage<Self::Cursor>>;

    /// Likewise, when a step has failed for good.
    fn fail(&self, step: &Step, _cursor: &Self::Cursor, failure: Failure) -> Stage<Self::Cursor> {
        Stage::ended(step.truthful(failure).into())
    }

    /// An object for `task.status`.
    fn progress(&self, cursor: &Self::Cursor) -> Json;

    /// After so long it takes a step even if that is not [within its rate](Step::is_within_rate), for work that cannot wait.
    fn longest_pause(_cursor: &Self::Cursor) -> Option<Duration> {
        None
    }

    /// The pin that it reads. That stays open until a cursor names another or none, and is then closed.
    fn pin(_cursor: &Self::Cursor) -> Option<Pin> {
        None
    }

    /// Whether it has had no effect yet, so that a retry of a request that may have been refused is to begin again.
    fn may_start_over(_cursor: &Self::Cursor) -> bool {
        false
    }

    /// The [`Step::took_ms`] at which a cursor was made. A job that [replays](Self::REPLAYS) ends if no gateway has been
    /// able to repeat its step for too long after that.
    fn made_at_ms(_cursor: &Self::Cursor) -> u64 {
        0
    }
}

/// Where a job stands. Gateways of the last release read and write this too.
#[derive(Serialize, Deserialize)]
pub enum Stage<Cursor> {
    /// It has yet to [begin](Job::begin).
    New,
    /// It goes on from here.
    Running(Cursor),
    /// It has ended with this answer.
    Ended {
        /// The HTTP status.
        status: u16,
        /// The JSON.
        body: String,
    },
}

impl<Cursor> Stage<Cursor> {
    /// The end, with the reply to the request. The coordinator keeps it, so it should be small.
    pub fn ended(reply: Reply) -> Stage<Cursor> {
        let (status, body) = reply.into_parts();
        Stage::Ended { status, body: String::from_utf8(body).expect("JSON is UTF-8") }
    }
}

#[test]
fn stages_are_spelt_as_the_last_release_spells_them() {
    let stages = [Stage::New, Stage::Running(7), Stage::Ended { status: 200, body: "{}".into() }];
    let expected = r#"["New",{"Running":7},{"Ended":{"status":200,"body":"{}"}}]"#;
    assert_eq!(serde_json::to_string(&stages).unwrap(), expected);
}
