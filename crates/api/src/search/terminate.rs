//! `terminate_after`: a search takes only so many of its matches. Here those are the first in its own order.

use super::answer::Answer;
use super::body::SearchBody;
use crate::names::Resolved;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Reader;
use epochal_model::Total;
use futures::future::BoxFuture;

/// Boxed, lest every search's future be twice as large.
pub fn run<'a>(
    reader: &'a Reader,
    body: &'a SearchBody,
    index: Option<[Resolved; 1]>,
) -> BoxFuture<'a, Result<Answer>> {
    Box::pin(async move {
        let [index] = index.ok_or_else(|| Failure::illegal("[terminate_after] needs exactly one index"))?;
        let mut answer = super::one::run_on(reader, &body.cut_short()?, index).await?;
        let (count, _) = answer.hits.total();
        answer.terminated_early = Some(answer.hits.found.total == Total::MoreThan(count));
        answer.hits.found.total =
            body.count_up_to.filter(|&limit| limit < count).map_or(Total::Exactly(count), Total::MoreThan);
        Ok(answer)
    })
}
