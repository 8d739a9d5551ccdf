//! The endpoints of this crate.

use crate::by_query::{ByQuery, COPY, DELETE, UPDATE};
use crate::live::LiveReindex;
use crate::{Job, Jobs, changes, tasks};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::route::{MoreEndpoints, Route};
use epochal_dsl::failure::Result;
use futures::future::{BoxFuture, FutureExt};

impl MoreEndpoints for Jobs {
    fn route<'a>(&'a self, route: Route<'a>, request: Request<'a>) -> Option<BoxFuture<'a, Result<Reply>>> {
        Some(match route {
            ("POST", Some(_), ["_delete_by_query"]) => self.run::<ByQuery<DELETE>>(&(), request, true).boxed(),
            ("POST", Some(_), ["_update_by_query"]) => self.run::<ByQuery<UPDATE>>(&(), request, true).boxed(),
            ("GET", Some(index), ["_changes"]) => changes::read(request, index).boxed(),
            ("POST", None, ["_reindex", "_switch"]) => self.run::<LiveReindex>(&(), request, true).boxed(),
            ("POST", None, ["_reindex"]) => self.run::<ByQuery<COPY>>(&(), request, true).boxed(),
            ("POST", None, ["_delete_by_query", task, "_rethrottle"]) => {
                tasks::rethrottle(request, task, ByQuery::<DELETE>::KIND).boxed()
            }
            ("POST", None, ["_update_by_query", task, "_rethrottle"]) => {
                tasks::rethrottle(request, task, ByQuery::<UPDATE>::KIND).boxed()
            }
            ("POST", None, ["_reindex", task, "_rethrottle"]) => {
                tasks::rethrottle(request, task, ByQuery::<COPY>::KIND).boxed()
            }
            ("GET", None, ["_tasks"]) => tasks::list(request).boxed(),
            ("GET", None, ["_tasks", task]) => tasks::describe(request, task).boxed(),
            ("POST", None, ["_tasks", "_cancel"]) => tasks::cancel(request, None).boxed(),
            ("POST", None, ["_tasks", task, "_cancel"]) => tasks::cancel(request, Some(task)).boxed(),
            _ => return None,
        })
    }
}
