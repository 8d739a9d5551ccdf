//! Carries Raft messages between replicas, and never from one incarnation into another.
//!
//! A replica issues each peer a random *ticket*, and accepts only envelopes that show it. It issues new ones when it
//! starts, which shuts out what was addressed to its earlier incarnations, and when the peer sends a fence, which shuts
//! out what the peer's earlier incarnations sent. A ticket is told to anyone who shows a wrong one: an incarnation that
//! has ended cannot hear it, and so a fence that arrives late costs the living no more than a few lost messages.
//!
//! But a machine that was replaced under its own address may only be cut off, and hear the new ticket later. So an envelope
//! must also have the latest [tenures](crate::tenure).

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use epochal_compat::Since;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use raft::SnapshotStatus;
use raft::eraftpb::{self, MessageType};

use crate::context::Context;
use crate::lag::Lag;
use crate::seating::{Contact, Seating};
use crate::stall::Stall;
use crate::tenure::{Holders, Tenure};
use crate::tuning::{FROZEN_PATIENCE, GREETING_TICKS, SLOW_LINK_RATIO, SLOW_LINK_TICKS, TICK, UNREACHABLE_TICKS};
use crate::wire::{Envelope, Message, raft_id};

pub struct Links<'a> {
    context: &'a Context,
    pub tenure: Tenure,
    tickets: Vec<Tickets>,
    lags: Vec<Lag>,
    stalls: Vec<Stall>,
    /// When each peer last showed that it takes part.
    heard_at: Vec<Option<u64>>,
    /// What we tell the other peer of each, and what it has last told us.
    told: Vec<Contact>,
    hearsay: Vec<Contact>,
    /// Whether we have told the other peer that each is outdone, and whether it has told us so.
    told_outdone: Vec<bool>,
    said_outdone: Vec<bool>,
    /// The seat that has no vote.
    excluded: Option<usize>,
    ticks: u64,
    transfers: FuturesUnordered<BoxFuture<'static, (usize, SnapshotStatus)>>,
}

#[derive(Default)]
struct Tickets {
    issued: u64,
    held: u64,
}

impl<'a> Links<'a> {
    pub fn new(context: &'a Context, tenure: Tenure) -> Self {
        let tickets = context
            .config
            .peers
            .iter()
            .map(|_| Tickets { issued: context.host.random(), ..Tickets::default() })
            .collect();
        let lags = context.config.peers.iter().map(|_| Lag::default()).collect();
        let heard_at = vec![None; context.config.peers.len()];
        let told = vec![Contact::Unsure; context.config.peers.len()];
        Self {
            context,
            tenure,
            tickets,
            lags,
            stalls: context.config.peers.iter().map(|_| Stall::default()).collect(),
            heard_at,
            hearsay: told.clone(),
            told,
            told_outdone: vec![false; context.config.peers.len()],
            said_outdone: vec![false; context.config.peers.len()],
            excluded: None,
            ticks: 0,
            transfers: FuturesUnordered::new(),
        }
    }

    /// Refuses from now on whatever `peer` has sent so far.
    pub fn fence(&mut self, peer: usize) {
        self.tickets[peer].issued = self.context.host.random();
    }

    /// Whether the envelope's messages may be acted on.
    pub fn admit(&mut self, envelope: &Envelope) -> bool {
        let &Envelope { from, tenures: Since(told), .. } = envelope;
        if !self.context.is_other(from) {
            return false;
        }
        let tickets = &mut self.tickets[from];
        // It may be from anybody, even from another cluster, so nothing of it is kept.
        if envelope.held != tickets.issued {
            self.post_showing(envelope.issued, from, Vec::new());
            return false;
        }
        let is_new = std::mem::replace(&mut tickets.held, envelope.issued) != envelope.issued;
        self.context.learn(told);
        if is_new {
            self.post(from, Vec::new());
        }
        let agrees = self.context.holders() == Holders { known: told, own: Some(self.tenure) };
        if agrees {
            self.heard_at[from] = Some(self.ticks);
            let third = self.context.third(from);
            // Followers seldom call each other, so this one may have yet to find out.
            if std::mem::replace(&mut self.hearsay[third], envelope.third.0) != Contact::Silent
                && envelope.third.0 == Contact::Silent
            {
                self.post(third, Vec::new());
            }
            self.said_outdone[third] = envelope.is_third_outdone.0;
            if envelope.awaits_courier.0 {
                self.context.courier.note_request();
            }
        }
        agrees
    }

    /// Now and then exchanges tickets, so that two followers have each other's by the time that they need an election.
    pub fn tick(&mut self) {
        for peer in self.context.others() {
            let third = self.context.third(peer);
            let is_outdone = self.context.has_version_10() && self.is_outdone(third);
            let is_news = std::mem::replace(&mut self.told_outdone[third], is_outdone) != is_outdone;
            if is_news || self.ticks.is_multiple_of(GREETING_TICKS) {
                self.post(peer, Vec::new());
            }
            let patience = self.context.config.vacate_after;
            let may_lose_seat = self.excluded.is_none() && (self.stalls[peer].is_frozen || !self.lags[peer].is_gone);
            if may_lose_seat && (patience / 2..patience * FROZEN_PATIENCE).contains(&self.silence(peer)) {
                self.stalls[peer].look(self.context, peer);
            } else {
                self.stalls[peer] = Stall::default();
            }
        }
        self.ticks += 1;
    }

    /// What this replica can say of a peer, and what the other peer has said of it.
    pub fn contacts(&self, peer: usize) -> [Contact; 2] {
        [self.contact(peer), self.hearsay[peer]]
    }

    /// Has envelopes say whatever would change the seating.
    pub fn share_contacts(&mut self, seating: Seating) {
        self.excluded = seating.excluded();
        for peer in self.context.others() {
            let news = if seating.excluded() == Some(peer) { Contact::Heard } else { Contact::Silent };
            let told = if self.contact(peer) == news { news } else { Contact::Unsure };
            if std::mem::replace(&mut self.told[peer], told) != told && told == Contact::Silent {
                self.post(self.context.third(peer), Vec::new());
            }
        }
    }

    fn silence(&self, peer: usize) -> Duration {
        TICK.mul_f64((self.ticks - self.heard_at[peer].unwrap_or(0)) as f64)
    }

    /// Whether a silent peer keeps its seat for now. It does not if this replica or the other is about to stop, and must come back.
    fn is_waited_for(&self, peer: usize) -> bool {
        self.stalls[peer].is_frozen && self.hearsay[peer] != Contact::Silent && !self.context.is_stopping.load(Relaxed)
    }

    fn contact(&self, peer: usize) -> Contact {
        let is_recent = |tick: Option<u64>| tick.is_some_and(|tick| self.ticks - tick <= 2 * GREETING_TICKS);
        if self.lags[peer].is_gone && !self.only_collects(peer) && !self.is_waited_for(peer) {
            Contact::Silent
        } else if is_recent(self.heard_at[peer]) {
            // An envelope may have been held up for long. To give a seat back on that alone would keep the other two from restarting.
            let is_reached = is_recent(self.lags[peer].answered_at) || self.context.courier.is_collecting(peer);
            if is_reached || self.excluded != Some(peer) { Contact::Heard } else { Contact::Unsure }
        } else if self.silence(peer) >= self.context.config.vacate_after && !self.is_waited_for(peer) {
            Contact::Silent
        } else {
            Contact::Unsure
        }
    }

    /// Whether this peer answers at all.
    pub fn reaches(&self, peer: usize) -> bool {
        self.lags[peer].ticks(self.ticks) < UNREACHABLE_TICKS
    }

    /// Whether the link to this peer is bad, while the other peer votes and has a good one.
    pub fn is_outdone(&self, peer: usize) -> bool {
        let lag = |peer: usize| self.lags[peer].ticks(self.ticks);
        let votes = |other| self.contact(other) == Contact::Heard && self.excluded != Some(other);
        let is_better = |other| votes(other) && lag(other) * SLOW_LINK_RATIO <= lag(peer);
        lag(peer) > SLOW_LINK_TICKS && self.context.others().any(is_better)
    }

    /// Whether the other peer finds the same, as far as it can tell us.
    pub fn is_outdone_for_both(&self, peer: usize) -> bool {
        self.is_outdone(peer) && (self.said_outdone[peer] || !self.context.has_version_10())
    }

    /// Whether a peer cannot be connected to, but calls for its envelopes.
    fn only_collects(&self, peer: usize) -> bool {
        self.lags[peer].is_gone && self.context.courier.is_collecting(peer)
    }

    /// Sends each peer its messages in one envelope. Snapshots go apart, so that they hold up nothing else.
    pub fn send(&mut self, messages: &[eraftpb::Message]) {
        for peer in self.context.others() {
            let mut batch = Vec::new();
            for message in messages.iter().filter(|message| message.to == raft_id(peer)) {
                match message.msg_type {
                    MessageType::MsgSnapshot => self.transfer(peer, message),
                    _ => batch.extend(Message::from_raft(message)),
                }
            }
            if !batch.is_empty() {
                self.post(peer, batch);
            }
        }
    }

    /// Waits for the transfer of a snapshot to end, or for a peer to fail, which gives `None`.
    pub async fn news(&mut self) -> Option<(usize, SnapshotStatus)> {
        poll_fn(|context| {
            for peer in self.context.others() {
                self.stalls[peer].poll(context);
                if self.lags[peer].poll_failure(self.ticks, context).is_ready() {
                    match self.lags[peer].is_gone {
                        true if self.stalls[peer].is_frozen => {}
                        true => self.heard_at[peer] = None,
                        // A connection has broken. The next call shows whether another can be made.
                        false => self.post(peer, Vec::new()),
                    }
                    return Poll::Ready(None);
                }
            }
            match self.transfers.poll_next_unpin(context) {
                Poll::Ready(Some(ended)) => Poll::Ready(Some(ended)),
                _ => Poll::Pending,
            }
        })
        .await
    }

    fn post(&mut self, peer: usize, messages: Vec<Message>) {
        self.post_showing(self.tickets[peer].held, peer, messages);
    }

    fn post_showing(&mut self, held: u64, peer: usize, messages: Vec<Message>) {
        let Some(envelope) = self.envelope(peer, messages) else { return };
        let (envelope, Context { rpc, config, courier, .. }) = (Envelope { held, ..envelope }, self.context);
        // Raft repeats whatever matters, so the reply is only timed.
        self.lags[peer].time(rpc.call(&config.peers[peer], &envelope), self.ticks);
        if let Some(collector) = [peer].into_iter().chain(self.excluded).find(|&it| courier.is_collecting(it)) {
            courier.leave_for(collector, peer, envelope);
        }
    }

    fn transfer(&mut self, peer: usize, snapshot: &eraftpb::Message) {
        let Some(envelope) = self.envelope(peer, Vec::from_iter(Message::from_raft(snapshot))) else { return };
        let call = self.context.rpc.call_bulk(&self.context.config.peers[peer], &envelope);
        self.transfers.push(Box::pin(async move {
            match call.await {
                Ok(()) => (peer, SnapshotStatus::Finish),
                Err(_) => (peer, SnapshotStatus::Failure),
            }
        }));
    }

    /// `None` if our tenure has just ended, since the list would pass us off as our successor.
    fn envelope(&self, peer: usize, messages: Vec<Message>) -> Option<Envelope> {
        let Tickets { issued, held } = self.tickets[peer];
        let Holders { known, own } = self.context.holders();
        (own == Some(self.tenure)).then(|| Envelope {
            from: self.context.config.me,
            held,
            issued,
            messages,
            third: Since(self.told[self.context.third(peer)]),
            tenures: Since(known),
            is_third_outdone: Since(self.told_outdone[self.context.third(peer)]),
            awaits_courier: Since(
                self.context.has_version_10() && (self.excluded == Some(peer) || self.only_collects(peer)),
            ),
        })
    }
}
