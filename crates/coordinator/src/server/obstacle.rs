//! Tells operators why a member takes no part or finds no leader, and what cures that.

use super::Coordinator;
use super::ledger::Reached;
use epochal_consensus::{Obstacle, Standing};

impl Coordinator {
    /// In words that stand alone, for the log of any node and for the status.
    pub(super) fn obstacle(&self) -> Option<String> {
        if let Some(loss) = self.lost_history() {
            return Some(loss);
        }
        // No status lists the nodes of a cluster that has yet to get a leader.
        if let (Standing::Failed(reason), None) = (&*self.standing.borrow(), self.incarnation.get()) {
            return Some(reason.clone());
        }
        let address = |seat: usize| self.rpc.resolve(&self.members[seat]).to_string();
        let me = address(self.me);
        let waiting = |peers: &[usize], awaited: String, has_state: bool| {
            let waiting = format!(
                "the coordinator's member at {me} takes no part until it has heard from both of its peers, \
                 as its own disk could be an older copy. It waits for {awaited}"
            );
            match *peers {
                [seat] if has_state => format!(
                    "{waiting}. Start that one with its disk. Any other way loses acknowledged writes if the disk of \
                     either running member is an older copy. If that is certainly not so, start that one with an empty \
                     disk, or start {me} once with `--without-seed {}`. If its own seat is vacant, that is not enough: \
                     the status then says what is",
                    self.seeds[seat]
                ),
                [_] => format!("{waiting}. Start that one with its disk, since the disk at {me} is empty"),
                _ => format!("{waiting}. Start them, with their disks"),
            }
        };
        let Some(obstacle) = self.consensus.obstacle() else { return self.lack_of_votes(address) };
        Some(match obstacle {
            Obstacle::Silent { peers, has_state } => {
                let silent = Vec::from_iter(peers.iter().copied().map(address)).join(" and ");
                let mismatches = peers.iter().filter_map(|&seat| self.rpc.mismatch(&self.members[seat]));
                waiting(&peers, mismatches.fold(silent, |silent, mismatch| format!("{silent} ({mismatch})")), has_state)
            }
            Obstacle::Replaced { peer, successor, has_state } => {
                let awaited = format!(
                    "{successor} (what answers at {} has been replaced by it, unless it has that one's disk, and must be started once with --take-back)",
                    address(peer)
                );
                waiting(&[peer], awaited, has_state)
            }
            Obstacle::Disputed(peer) => format!(
                "the coordinator's member at {me} takes no part, since its log may lack what the one at {peer} has applied. \
                 Either its directory has been in a copy of this cluster: then put its own back, or stop it and move that one \
                 aside. Or what answers at {peer} is a machine that was replaced long ago: then turn that off, and start its \
                 successor. Delete nothing, since either may hold the only whole log",
                peer = address(peer)
            ),
            Obstacle::Stranger => format!(
                "the coordinator's member at {me} takes no part, since its log has gone on with other processes than its peers' \
                 disks know of. Either its directory has been in a copy of this cluster: then put its own back, or stop it and \
                 move that one aside. Or both of theirs are older copies: then put one of their latest back. Delete nothing, \
                 since any of them may hold the only whole log"
            ),
            Obstacle::DoubtfulVacancy(peer) => {
                let silent = (0..self.members.len()).find(|seat| ![self.me, peer].contains(seat))?;
                format!(
                    "the coordinator's member at {me} waits for {third}. Only the better of its log and that at {peer} has this \
                     seat vacant, so either that directory has been in a copy of this cluster, or the other is an older copy. \
                     Start {third} with its disk, or put the right directory back. Any other way loses acknowledged writes \
                     if either directory has been in a copy. If that is certainly not so, stop the node with the older one, move \
                     that aside, and start it with an empty one. Delete nothing",
                    third = address(silent),
                    peer = address(peer)
                )
            }
            Obstacle::Objection(reason) => {
                format!("the coordinator's member at {me} lets no peer recover, since {reason}")
            }
            Obstacle::SeatTaken(peer) => format!(
                "a second process has been started as the coordinator's member at {me}, and takes no part while {} finds \
                 the first there. Turn off the one that is not wanted",
                address(peer)
            ),
            Obstacle::NotTheHolder(peer) => format!(
                "the coordinator's member at {me} has an empty disk, and waits until what answers at {} has got its seat. \
                 If that is a machine which has been replaced, turn it off",
                address(peer)
            ),
            Obstacle::NewBesideVacancy(seat) => format!(
                "the coordinator's member at {me} is a replacement at a new address, which the others cannot record while the \
                 seat of {} is vacant. Start the one that it replaces, with its disk. Any other way loses acknowledged writes \
                 if the third member's disk is an older copy. If that is certainly not so, start the replacement at the old \
                 address. Or else make sure that the old disk never runs again, and start another member once with the new \
                 seeds and `--without-seed {} --lost-for-good`",
                address(seat),
                self.seeds[self.me]
            ),
            Obstacle::NotFounded => {
                "no member of the coordinator has any state. A new cluster takes `epochal found` or --found; \
                                     otherwise put the disks back, or restore a backup into a new cluster"
                    .into()
            }
            Obstacle::SoleSurvivor(seat) => {
                let survivor = address(seat);
                format!(
                    "two members of the coordinator have lost their disks, or found them damaged. The one at \
                     {survivor} may have been behind, so \
                     writes that were acknowledged without it may be lost, and nothing goes on. Put either disk \
                     back, or accept the loss with `epochal salvage`"
                )
            }
        })
    }

    /// Beside a seat without a vote, a member that takes part can still do nothing without the third.
    fn lack_of_votes(&self, address: impl Fn(usize) -> String) -> Option<String> {
        let excluded = self.consensus.seating().excluded().filter(|&seat| seat != self.me)?;
        let partner = (0..self.members.len()).find(|seat| ![self.me, excluded].contains(seat))?;
        let is_stuck = matches!(*self.standing.borrow(), Standing::Following(None) | Standing::Returning(None))
            && self.watchdog.misses_leader(self.host.now())
            && !self.rpc.is_responsive(&self.members[partner]);
        let ([me, excluded, awaited], seed) = ([self.me, excluded, partner].map(address), &self.seeds[partner]);
        is_stuck.then(|| {
            format!(
                "the coordinator's member at {me} waits for {awaited}, since the seat of {excluded} is vacant and has no \
                 vote. Start {awaited} with its disk. Any other way loses acknowledged writes if the disk at {me} is an \
                 older copy. If that is certainly not so, start {awaited} with an empty disk. Or else make sure that it \
                 never runs again with its own, and start another member once with `--without-seed {seed} --lost-for-good`"
            )
        })
    }

    /// Only the leader can tell a log that is short from being behind.
    pub(super) fn lost_history(&self) -> Option<String> {
        let Reached { sealed, seen_elsewhere, forked_by, .. } = *self.ledger.progress.borrow();
        let evidence = match forked_by {
            Some(epoch) => format!("the coordinator's log has another epoch {epoch} than other nodes have seen"),
            None if self.watchdog.has_long_led_from_behind() => {
                format!(
                    "the coordinator's log ends at epoch {sealed}, but other nodes have seen epoch {seen_elsewhere}"
                )
            }
            None => return None,
        };
        Some(format!(
            "{evidence}. Its members have lost more than one disk, or run from older copies, so acknowledged writes may \
             be lost, and nothing goes on. Save what the nodes hold with `epochal salvage`"
        ))
    }

    /// The obstacle, if it is the loss of two disks.
    pub(super) fn loss(&self) -> Option<String> {
        let is_sole_survivor = matches!(self.consensus.obstacle(), Some(Obstacle::SoleSurvivor(_)));
        self.lost_history().or_else(|| self.obstacle().filter(|_| is_sole_survivor))
    }
}
