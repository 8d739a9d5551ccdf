//! Leaves a node's name to the process that its address leads to.
//!
//! A machine that was replaced under its own DNS name may boot again, with any disk. Nothing that it can say tells it from its
//! successor. So before it ends another's incarnation, it has the members call its address and say who has answered. Safety does
//! not rest on this, since the log disregards all but the last incarnation. It takes cluster version 9.

use super::{Client, PAUSE_FOR_SUCCESSOR};
use crate::messages::{CallBack, Identify, Process};
use crate::tuning::client::CALM_RETRY;
use epochal_model::Member;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A member's connection to a machine that has lost power lasts for less than this.
const LONG_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Answers the members' calls as the process with this random number.
    pub fn answer_as(self: &Arc<Self>, id: u64) {
        self.process.lock().id = id;
        self.rpc.serve_with(self, |this, Identify| async move { *this.process.lock() });
        self.rpc.serve_before_joining::<Identify>();
    }

    /// After another process has registered at this one's address, waits until that leads here again.
    ///
    /// Meanwhile it keeps hanging up, or callers would stay with this process, and never find the one that counts.
    pub async fn until_called_again(&self, member: &Member) {
        self.process.lock().is_registered = false;
        loop {
            self.rpc.hang_up();
            sleep(PAUSE_FOR_SUCCESSOR).await;
            let may_ask = self.roster().has(member).is_some();
            if may_ask && self.why_not_at_address(member, true).await.is_none() {
                return;
            }
        }
    }

    /// Says so if a directory without a stamp has last registered at an address that its node has never had in this cluster.
    /// One that passes is still judged by its records.
    pub(super) async fn why_not_from(&self, Member { name, .. }: &Member, address: &str) -> Option<String> {
        // The log that would judge it is in that very directory.
        if self.is_the_only_member() {
            return None;
        }
        let has_had_it = || {
            let roster = self.roster();
            roster.find(name).is_some_and(|node| roster.may_have_been_at(node, &address.into()))
        };
        if !has_had_it() {
            self.overviews(CALM_RETRY).await;
        }
        if !has_had_it() {
            self.overviews(LONG_TIMEOUT).await;
        }
        (!has_had_it()).then(|| crate::state::stamps::of_another_history(name))
    }

    /// Says so if the address is another process's, or if this one `must_answer` there and does not.
    pub(super) async fn why_not_at_address(&self, member: &Member, must_answer: bool) -> Option<String> {
        let others = Vec::from_iter(self.members.iter().filter(|it| !self.rpc.is_me(&self.rpc.resolve(it))));
        if others.is_empty() {
            return None;
        }
        let Member { name, address, .. } = member;
        let (request, id) = (CallBack { name: name.clone(), address: address.clone() }, self.process.lock().id);
        for max_wait in [CALM_RETRY, CALM_RETRY, LONG_TIMEOUT] {
            let calls = Vec::from_iter(others.iter().map(|it| timeout(max_wait, self.rpc.call(it, &request))));
            let found = Vec::<Process>::from_iter(join_all(calls).await.into_iter().filter_map(|it| it.ok()?.ok()?));
            if found.iter().any(|process| process.id != id && process.is_registered) {
                return Some(format!(
                    "another process runs as {name} at {address}; to replace it, stop that one first"
                ));
            }
            if !must_answer || found.iter().any(|process| process.id == id) {
                return None;
            }
            sleep(CALM_RETRY).await;
        }
        Some(format!(
            "this process would replace {name}, but no member of the coordinator reaches it at {address}. If that address \
             is another machine's by now, turn this one off"
        ))
    }
}
