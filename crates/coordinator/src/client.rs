//! A node's way to the coordinator.

use crate::messages::*;
use crate::proposal::{Admission, Registration};
use crate::{Founding, Joined, Pin, Proposal, Roster, Sealed, Verdict};
use epochal_model::{Epoch, Member};
use epochal_platform::rpc::{self, Address, Rpc};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long a petition may go unanswered before another member is asked as well.
const HEDGE: Duration = Duration::from_millis(80);
const RETRY: Duration = Duration::from_millis(20);
/// Attempts after which an election would be over, so that asking often no longer helps.
const EAGER_ATTEMPTS: usize = 40;
const CALM_RETRY: Duration = Duration::from_millis(250);

/// Talks to the coordinator's members, and remembers the newest things that they have said.
pub struct Client {
    rpc: Rpc,
    members: Vec<Address>,
    leader: AtomicUsize,
    roster: watch::Sender<Arc<Roster>>,
    sealed: watch::Sender<Epoch>,
}

/// A proposal got no verdict in time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unanswered {
    /// It is certain that no attempt will be sealed.
    NeverSealed,
    /// An attempt may have been sealed, or may yet be.
    Unknown,
}

impl Client {
    /// A client of the members at these addresses.
    pub fn new(rpc: &Rpc, members: Vec<Address>) -> Arc<Client> {
        let (leader, roster, sealed) = Default::default();
        Arc::new(Client { rpc: rpc.clone(), members, leader, roster, sealed })
    }

    /// The members' addresses.
    pub fn members(&self) -> &[Address] {
        &self.members
    }

    /// The newest roster seen.
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    /// Takes note of a roster that came with some answer.
    pub fn learn_roster(&self, roster: Option<Arc<Roster>>) {
        let Some(roster) = roster else { return };
        self.roster.send_if_modified(|known| {
            let newer = roster.version > known.version;
            if newer {
                *known = roster;
            }
            newer
        });
    }

    /// The newest epoch known to be sealed. It tells a replica that hears nothing whether it is missing something.
    pub fn sealed(&self) -> watch::Receiver<Epoch> {
        self.sealed.subscribe()
    }

    /// Takes note that an epoch is sealed.
    pub fn learn_sealed(&self, epoch: Epoch) {
        self.sealed.send_if_modified(|known| std::mem::replace(known, epoch.max(*known)) < epoch);
    }

    /// Begins a new life of this node, however long that takes, or gives the reason why it is not allowed one.
    pub async fn register(&self, member: &Member, founding: Option<Founding>) -> Result<Joined, String> {
        let mut replaces = 0;
        loop {
            let matter = Matter::Registration(Registration { member: member.clone(), replaces, founding });
            match self.petition(matter, Instant::now() + Duration::from_secs(10)).await {
                Ok((Answer::Admission(Admission::Joined(joined)), _)) => {
                    self.learn_sealed(joined.sealed);
                    return Ok(joined);
                }
                Ok((Answer::Admission(Admission::Replace(life)), _)) => replaces = life,
                Ok((Answer::Admission(Admission::Refused(reason)), _)) => return Err(reason),
                Ok(_) => sleep(CALM_RETRY).await,
                Err(_) => tracing::warn!("still waiting for a majority of the coordinator at {:?}", self.members),
            }
        }
    }

    /// Waits until the cluster has been laid out.
    pub async fn laid_out(&self) -> Arc<Roster> {
        loop {
            let roster = self.roster();
            if roster.layout.is_some() {
                return roster;
            }
            self.overviews(CALM_RETRY).await;
            if self.roster().layout.is_none() {
                sleep(CALM_RETRY).await;
            }
        }
    }

    /// What each member knows, if it answers in time.
    pub async fn overviews(&self, patience: Duration) -> Vec<Option<Overview>> {
        let request = ReadOverview(self.roster().version);
        let calls = self.members.iter().map(|member| timeout(patience, self.rpc.call(member, &request)));
        let overviews: Vec<_> = join_all(calls).await.into_iter().map(|reply| reply.ok()?.ok()).collect();
        overviews.iter().flatten().for_each(|overview| self.learn_roster(overview.roster.clone()));
        overviews
    }

    /// Has a proposal judged, asking as often as it takes.
    pub async fn propose(&self, proposal: Proposal, deadline: Instant) -> Result<Verdict, Unanswered> {
        match self.petition(Matter::Proposal(proposal), deadline).await? {
            (Answer::Verdict(Verdict::Expired), Unanswered::Unknown) => Err(Unanswered::Unknown),
            (Answer::Verdict(verdict), _) => Ok(verdict),
            _ => Err(Unanswered::Unknown),
        }
    }

    /// Keeps a pin open for at least this long from now, and tells whether it was still open.
    pub async fn renew(&self, pin: Pin, keep_alive: Duration, deadline: Instant) -> Result<bool, Unanswered> {
        match self.petition(Matter::Renewal(pin, keep_alive), deadline).await? {
            (Answer::Renewed(open), _) => Ok(open),
            _ => Err(Unanswered::Unknown),
        }
    }

    /// The first real answer, and what is known about the other attempts.
    async fn petition(&self, matter: Matter, deadline: Instant) -> Result<(Answer, Unanswered), Unanswered> {
        let petition = Petition { matter, forwarded: None };
        let mut calls = FuturesUnordered::new();
        let mut lost = false;
        let fate = |open: usize, lost| if lost || open > 0 { Unanswered::Unknown } else { Unanswered::NeverSealed };
        let mut member = self.responsive_from(self.leader.load(Relaxed));
        for attempt in 0.. {
            let (hedge, retry) = if attempt < EAGER_ATTEMPTS { (HEDGE, RETRY) } else { (CALM_RETRY, CALM_RETRY) };
            calls.push(self.rpc.call(&self.members[member], &petition));
            let mut next_attempt = deadline.min(Instant::now() + hedge);
            while let Ok(Some(reply)) = timeout_at(next_attempt, calls.next()).await {
                if let Ok(Ruling { leader: Some(leader), .. }) = reply {
                    self.leader.store(leader, Relaxed);
                }
                match reply.map(|ruling| ruling.answer) {
                    Ok(Answer::Unknown) | Err(rpc::Error::Lost(_)) => lost = true,
                    Ok(Answer::NotTaken) | Err(_) => {}
                    Ok(answer) => return Ok((answer, fate(calls.len(), lost))),
                }
                next_attempt = next_attempt.min(Instant::now() + retry);
            }
            if calls.is_empty() {
                tokio::time::sleep_until(next_attempt).await;
            } else {
                self.rpc.suspect(&self.members[member]);
            }
            if Instant::now() >= deadline {
                break;
            }
            member = self.responsive_from(member + 1);
        }
        Err(fate(calls.len(), lost))
    }

    fn responsive_from(&self, first: usize) -> usize {
        let mut members = (0..self.members.len()).map(|step| (first + step) % self.members.len());
        members.find(|&member| self.rpc.is_responsive(&self.members[member])).unwrap_or(first % self.members.len())
    }

    /// Waits for the sealed epochs from `first` on, from whichever member has them first.
    /// `None` means that `first` is below the horizon, and the members have forgotten it.
    pub async fn follow(&self, first: Epoch) -> Option<Vec<Arc<Sealed>>> {
        let ask = |member| async move {
            loop {
                match self.rpc.call(member, &Follow(first)).await {
                    Ok(Followed::Epochs(epochs)) if epochs.is_empty() => {}
                    Ok(Followed::Epochs(epochs)) => return Some(epochs),
                    Ok(Followed::BelowHorizon) => return None,
                    Err(_) => sleep(HEDGE).await,
                }
            }
        };
        let epochs = self.members.iter().map(ask).collect::<FuturesUnordered<_>>().next().await??;
        self.learn_sealed(epochs.last()?.head.epoch);
        Some(epochs)
    }

    /// Sends a report to one member, and tells whether the life that it is from has been superseded.
    pub async fn report(&self, member: &Address, report: &Report) -> Result<bool, rpc::Error> {
        let receipt = self.rpc.call(member, report).await?;
        self.learn_sealed(receipt.sealed);
        self.learn_roster(receipt.roster);
        Ok(receipt.superseded)
    }
}
