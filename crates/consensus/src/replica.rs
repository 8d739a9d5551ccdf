//! Drives the Raft library for one incarnation.
//!
//! Nothing here waits for the disk. Changes go into the image in memory and onto the queue of writes, and only the
//! messages that vouch for the disk are held back until it has caught up. So heartbeats flow during a slow sync, a
//! leader replicates while it syncs, and an entry is applied as soon as any majority has it.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use epochal_events::emit;
use raft::eraftpb::{ConfState, Message, MessageType};
use raft::{RawNode, Ready, StateRole};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

use crate::applier::Applier;
use crate::context::{Context, Standing};
use crate::disk::{Disk, Record, Write, Writes};
use crate::image::{Ballot, COMMAND_MARK, Entry, Image, Position, SEATING_MARK, Snapshot, Storage, encode};
use crate::inbox::{Event, Inbox, Proposer};
use crate::links::Links;
use crate::machine::{ProposeError, StateMachine};
use crate::rivals::Rivals;
use crate::seating::{Contact, Seating};
use crate::tenure::Tenure;
use crate::tuning::{
    CANDIDATE_TIMEOUT, ELECTION_TICKS, HEARTBEAT_TICKS, KEPT_BYTES, KEPT_ENTRIES, LEASE_TICKS, STAGGER_TICKS,
    STALLED_DISK_TICKS, TICK,
};
use crate::wire::{Envelope, peer_of, raft_id};

const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_EVENTS_AT_ONCE: usize = 256;

pub struct Replica<'a, S: StateMachine> {
    context: &'a Context,
    node: RawNode<Storage>,
    links: Links<'a>,
    writes: Writes,
    applier: &'a mut Applier<S>,
    unsynced: VecDeque<Unsynced>,
    ticks: u64,
    /// The tick at which a peer last spoke, or at which this member was last not the leader.
    supported_at: u64,
    last_leader: usize,
    rivals: Rivals,
    /// As the log ends, and the index from which that holds.
    seating: (Seating, u64),
    /// An entry that the two others must commit by themselves before they suspend a seat. With a disk that hangs, they could not give it back.
    trial: Option<u64>,
    /// An operator has given up a peer whose consent the excluded seat would need in order to vote again.
    is_seating_overruled: bool,
    /// Where the log ended that it recovered, until as much of that as was committed has been applied.
    inherited: Option<Position>,
}

/// What is left to do for one of the library's `Ready` batches once write number `write` is durable.
struct Unsynced {
    write: u64,
    ready: u64,
    /// The tick at which it was queued.
    since: u64,
    messages: Vec<Message>,
}

impl<'a, S: StateMachine> Replica<'a, S> {
    /// `image` must be durable.
    pub fn new(
        context: &'a Context,
        tenure: Tenure,
        image: Image,
        writes: Writes,
        applier: &'a mut Applier<S>,
    ) -> io::Result<Self> {
        assert!(image.ballot.term > 0, "a replica takes part only once it has recovered");
        let replicas = context.config.peers.len();
        let config = raft::Config {
            id: raft_id(context.config.me),
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: LEASE_TICKS,
            max_election_tick: CANDIDATE_TIMEOUT * (ELECTION_TICKS + replicas * STAGGER_TICKS),
            max_size_per_msg: MAX_APPEND_BYTES,
            check_quorum: true,
            pre_vote: true,
            ..Default::default()
        };
        let seating = image.seating();
        let inherited = Some(image.last());
        let lost = context.absent().filter(|_| context.config.is_absent_for_good);
        let is_seating_overruled = lost.zip(seating.0.excluded()).is_some_and(|(it, seat)| it != seat);
        context.publish_seating(seating.0);
        let voters = ConfState::from(((0..replicas).map(raft_id), []));
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let mut node = RawNode::new(&config, Storage { image, voters }, &silent).map_err(io::Error::other)?;
        node.raft.raft_log.commit_to(applier.applied().index);
        if context.is_alone() {
            node.campaign().map_err(io::Error::other)?;
        }
        let links = Links::new(context, tenure);
        Ok(Self {
            context,
            node,
            links,
            writes,
            applier,
            unsynced: VecDeque::new(),
            ticks: 0,
            supported_at: 0,
            last_leader: 0,
            rivals: Rivals::default(),
            seating,
            trial: None,
            is_seating_overruled,
            inherited,
        })
    }

    /// Takes part until its tenure ends or something fails. Also returns all that the replica knew.
    pub async fn run(mut self, inbox: &mut Inbox<S>, disk: &Disk) -> (io::Result<()>, Image) {
        let outcome = self.serve(inbox, disk).await;
        self.applier.abandon_proposers();
        (outcome, std::mem::take(&mut self.node.mut_store().image))
    }

    async fn serve(&mut self, inbox: &mut Inbox<S>, disk: &Disk) -> io::Result<()> {
        // Ticks missed while this process was not running are dropped: they say nothing about the leader.
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        let mut scrub = disk.scrub();
        while self.context.holders().own == Some(self.links.tenure) {
            self.act()?;
            if self.reseat() {
                continue;
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => self.tick(),
                progress = self.writes.advance() => progress?,
                error = &mut scrub => {
                    tracing::error!(%error, "the coordinator's files will be written anew from memory");
                    emit(epochal_events::Event::CoordinatorMended);
                    self.context.host.count_damage();
                    self.writes.push(Write::Mend(self.node.store().image.clone()));
                    scrub = disk.scrub();
                }
                news = self.links.news() => if let Some((peer, status)) = news {
                    self.node.report_snapshot(raft_id(peer), status);
                },
                1.. = inbox.events.recv_many(&mut events, MAX_EVENTS_AT_ONCE) => {
                    events.drain(..).try_for_each(|event| self.handle(event))?;
                }
            }
        }
        Ok(())
    }

    /// Saves the peers' new tenures ahead of anything that is decided with them.
    fn follow_tenures(&mut self) {
        let (known, saved) = (self.context.holders().known, self.node.store().image.ballot.tenures.0);
        if known != saved {
            // A peer's fence may have gone to another machine.
            let context = self.context;
            context.others().filter(|&peer| known.0[peer] != saved.0[peer]).for_each(|peer| self.forget(peer));
            let ballot = &mut self.node.mut_store().image.ballot;
            ballot.tenures.0 = known;
            self.writes.push(Write::Append(Record::Ballot(*ballot)));
        }
    }

    fn handle(&mut self, event: Event<S>) -> io::Result<()> {
        match event {
            Event::Propose { term: Some(term), reply, .. } if term != self.node.raft.term => {
                let _ = reply.send(Err(ProposeError::NotLeader));
            }
            Event::Propose { command, reply, .. } => self.propose(command, reply),
            Event::Deliver(envelope) => self.deliver(&envelope),
            Event::Fence(fence, reply) => {
                self.forget(fence.from);
                let _ = reply.send(());
            }
            Event::Survey(survey, reply) => {
                // The image takes in what earlier events of this batch brought.
                self.act()?;
                let _ = reply.send(survey.answer(&self.node.store().image));
            }
        }
        Ok(())
    }

    fn propose(&mut self, command: Bytes, proposer: Proposer<S>) {
        // On a follower the library would forward the command, and we could no longer say that it is not in the log.
        if self.is_leader() && self.node.propose(COMMAND_MARK.into(), command.into()).is_ok() {
            let raft = &self.node.raft;
            self.applier.promise(Position { term: raft.term, index: raft.raft_log.last_index() }, proposer);
        } else {
            let _ = proposer.send(Err(ProposeError::NotLeader));
        }
    }

    fn deliver(&mut self, envelope: &Envelope) {
        if !self.links.admit(envelope) {
            return;
        }
        // Heartbeats keep coming over a link that is too slow for commits. If both followers stop listening, they elect
        // one of themselves. One alone must not, since the leader's disk may be too slow to take its place in the majority.
        let is_outdone = if envelope.from == self.last_leader { Links::is_outdone_for_both } else { Links::is_outdone };
        if !self.is_leader() && is_outdone(&self.links, envelope.from) {
            return;
        }
        for message in &envelope.messages {
            let raft = &self.node.raft;
            // The library panics on a heartbeat that commits entries which it does not have.
            let sound = |message: &Message| {
                message.msg_type != MessageType::MsgHeartbeat
                    || message.term < raft.term
                    || message.commit <= raft.raft_log.last_index()
            };
            let message = message.to_raft(envelope.from, self.context.config.me, &raft.store().voters).filter(sound);
            if !self.is_seating_overruled && message.as_ref().is_some_and(|message| !self.seating.0.heeds(message)) {
                continue;
            }
            self.supported_at = self.ticks;
            if message.as_ref().is_some_and(|message| !self.rivals.heeds(message)) {
                continue;
            }
            if message.is_none_or(|message| self.node.step(message).is_err()) {
                warn!(peer = envelope.from, "ignoring a Raft message that makes no sense");
            }
        }
    }

    /// Stops relying on anything that `peer` has said so far.
    fn forget(&mut self, peer: usize) {
        if !self.context.is_other(peer) {
            return;
        }
        self.links.fence(peer);
        let last = self.node.raft.raft_log.last_index();
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.become_probe();
            progress.matched = 0;
            progress.next_idx = last + 1;
        }
    }

    fn tick(&mut self) {
        self.links.tick();
        self.ticks += 1;
        let is_stalled = self.unsynced.front().is_some_and(|oldest| self.ticks > oldest.since + STALLED_DISK_TICKS);
        self.context.is_disk_stalled.store(is_stalled, Relaxed);

        let must_step_down = self.context.must_step_down.swap(false, Relaxed);
        // The library looks back only at the end of each lease, so it could take two to notice. With three members,
        // any one peer makes a majority.
        if !self.is_leader() || self.context.is_alone() {
            self.supported_at = self.ticks;
        } else if must_step_down || self.ticks > self.supported_at + LEASE_TICKS as u64 {
            if must_step_down {
                self.name_successor();
            }
            self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
        }

        // An election is not late while it waits for our own disk.
        let mut held = self.unsynced.iter().flat_map(|unsynced| &unsynced.messages);
        if !self.is_leader() && held.any(|message| message.msg_type != MessageType::MsgAppendResponse) {
            return;
        }
        // The library draws its timeout from the thread's generator, which no seed controls. It reads it only here.
        self.node.raft.set_randomized_election_timeout(self.election_ticks());
        self.node.tick();
    }

    /// Has the follower with the most of the log campaign at once. This replica's vote is enough to elect it.
    fn name_successor(&mut self) {
        let is_fit =
            |&peer: &usize| self.seating.0.excluded() != Some(peer) && self.links.contacts(peer)[0] == Contact::Heard;
        let matched = |&peer: &usize| self.node.raft.prs().get(raft_id(peer)).map(|progress| progress.matched);
        let successor = self.context.others().filter(is_fit).max_by_key(matched);
        if let Some(peer) = successor.filter(|_| self.context.has_version_10()) {
            self.node.raft.send_timeout_now(raft_id(peer));
        }
    }

    /// On the leader, takes the next step to vacate a seat or to give it back. Tells whether it has.
    fn reseat(&mut self) -> bool {
        let (seating, since) = self.seating;
        let contact = |peer| self.links.contacts(peer)[0];
        if self.context.absent().is_some_and(|peer| contact(peer) == Contact::Heard) {
            self.context.has_absent_returned.store(true, Relaxed);
            self.is_seating_overruled = false;
        }
        self.links.share_contacts(seating);

        let applied = self.applier.applied();
        if !self.is_leader() || applied.term != self.node.raft.term || applied.index < since {
            self.trial = self.trial.filter(|_| self.is_leader());
            return false;
        }
        let next = match self.is_seating_overruled {
            true => Some(Seating::Full),
            false => self.context.others().find_map(|peer| seating.after(peer, self.links.contacts(peer))),
        };
        let next = match next {
            Some(Seating::Suspended(_)) if seating == Seating::Full => match self.trial {
                Some(index) => next.filter(|_| applied.index >= index),
                None => {
                    let last = self.node.raft.raft_log.last_index();
                    self.trial = Some(last.max(applied.index + 1));
                    (last == applied.index).then_some(Seating::Full)
                }
            },
            _ => {
                self.trial = None;
                next
            }
        };
        // The entry reaches the image, and so takes effect, before any further message is handled.
        next.is_some_and(|next| self.node.propose(SEATING_MARK.into(), encode(&next).into()).is_ok())
    }

    fn read_seating(&mut self) {
        self.seating = self.node.store().image.seating();
        let (seating, _) = self.seating;
        self.is_seating_overruled &= seating != Seating::Full;
        self.context.publish_seating(seating);
    }

    fn election_ticks(&self) -> usize {
        let replicas = self.context.config.peers.len();
        let me = self.context.config.me;
        let place_in_line = (me + replicas - self.last_leader - 1) % replicas;
        let ticks = ELECTION_TICKS + place_in_line * STAGGER_TICKS + (self.context.host.random() % 2) as usize;
        if self.node.raft.state == StateRole::Candidate { ticks * CANDIDATE_TIMEOUT } else { ticks }
    }

    /// Carries out all that the library has decided.
    fn act(&mut self) -> io::Result<()> {
        self.follow_tenures();
        loop {
            if self.node.has_ready() {
                let ready = self.node.ready();
                self.dispatch(ready)?;
            } else if self.unsynced.front().is_some_and(|unsynced| unsynced.write <= self.writes.durable())
                && let Some(synced) = self.unsynced.pop_front()
            {
                self.node.on_persist_ready(synced.ready);
                self.links.send(&synced.messages);
            } else {
                break;
            }
        }
        self.apply()?;

        if self.is_leader() {
            self.context.led_in.store(self.node.raft.term, std::sync::atomic::Ordering::SeqCst);
        } else {
            self.applier.abandon_proposers();
        }
        let leader = peer_of(self.node.raft.leader_id);
        // One that has just stepped down may still be alone in knowing of its last commits.
        if leader.is_some() {
            self.applier.note_shared(self.shared_commit());
        }
        self.last_leader = leader.unwrap_or(self.last_leader);
        let reached = leader.filter(|&leader| self.links.reaches(leader));
        self.context.publish(match self.is_leader() {
            true if self.applier.applied().term == self.node.raft.term => Standing::Leading,
            true => Standing::Following(None),
            false if self.seating.0.excluded() == Some(self.context.config.me) => Standing::Returning(reached),
            false => Standing::Following(reached),
        });
        Ok(())
    }

    fn dispatch(&mut self, mut ready: Ready) -> io::Result<()> {
        let messages = ready.take_messages().into_iter().chain(ready.take_persisted_messages());
        let (held, free): (Vec<_>, Vec<_>) = messages.partition(vouches_for_disk);
        free.iter().for_each(|message| self.rivals.note(message));
        self.links.send(&free);

        // The ballot goes first, so that no entry is on disk before the term that it belongs to.
        let image = &mut self.node.mut_store().image;
        if let Some(state) = ready.hs()
            && let ballot = (Ballot { term: state.term, vote: state.vote, ..image.ballot })
            && ballot != image.ballot
        {
            image.ballot = ballot;
            self.writes.push(Write::Append(Record::Ballot(ballot)));
        }
        let mut may_reseat = !ready.snapshot().is_empty();
        let overwrites = may_reseat || ready.entries().first().is_some_and(|entry| entry.index <= image.last().index);
        let before = overwrites.then(|| image.ends_of_terms());
        if !ready.snapshot().is_empty() {
            image.install(Snapshot::from_raft(ready.snapshot()));
            self.writes.push(Write::Replace(image.clone()));
        }
        if let Some(first) = ready.entries().first().map(|entry| entry.index) {
            let entries: Vec<_> = ready.entries().iter().map(Entry::from_raft).collect();
            may_reseat |= first <= self.seating.1 || entries.iter().any(|entry| entry.seating.0.is_some());
            image.write(first, entries.iter().cloned())?;
            self.writes.push(Write::Append(Record::Entries { first, entries }));
        }
        if let Some(before) = &before {
            emit(epochal_events::Event::LogReplaced { before, after: &image.ends_of_terms() });
        }
        if may_reseat {
            self.read_seating();
        }

        self.unsynced.push_back(Unsynced {
            write: self.writes.queued(),
            ready: ready.number(),
            since: self.ticks,
            messages: held,
        });
        self.node.advance_append_async(ready);
        Ok(())
    }

    /// Applies up to the commit index. The library would hand over only entries that our own disk has as well.
    fn apply(&mut self) -> io::Result<()> {
        let log = &mut self.node.raft.raft_log;
        for index in self.applier.applied().index.max(log.store.image.snapshot().last.index) + 1..=log.committed {
            log.store.image.entry(index).inspect(|it| emit(epochal_events::Event::Committed { term: it.term, index }));
        }
        self.applier.catch_up(&log.store.image, log.committed)?;
        let applied = self.applier.applied();
        log.applied = applied.index;
        if self.inherited.take_if(|last| applied.index >= last.index || applied.term > last.term).is_some() {
            self.applier.note_tenure(self.links.tenure);
        }

        let image = &mut log.store.image;
        if let Some(snapshot) = self.applier.snapshot_if_due(&self.context.host, image) {
            let kept = image.entries_within(log.applied, KEPT_BYTES).take(self.context.host.limit(KEPT_ENTRIES)).count()
                as u64;
            // The library looks an entry up once more when it hears that it is durable.
            image.compact(snapshot, log.applied.saturating_sub(kept).min(log.persisted));
            self.writes.push(Write::Compact(image.clone()));
        }
        Ok(())
    }

    /// The last entry that some peer too knows to be committed. A follower has all that it knows from one.
    fn shared_commit(&self) -> u64 {
        let raft = &self.node.raft;
        let peers = raft.prs().iter().filter(|&(&id, _)| self.is_leader() && id != raft.id);
        peers.map(|(_, progress)| progress.committed_index).max().unwrap_or(raft.raft_log.committed)
    }

    fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }
}

/// Whether the message is a promise that must survive a crash, and so has to wait for the writes before it.
fn vouches_for_disk(message: &Message) -> bool {
    matches!(
        message.msg_type,
        MessageType::MsgAppendResponse | MessageType::MsgRequestVote | MessageType::MsgRequestVoteResponse
    )
}
