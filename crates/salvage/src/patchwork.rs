//! Pieces an index together in a [salvage](crate::survivor), where the best copy cannot read all of it.
//!
//! Rows are matched by their ids. Their seqs would not do, since a replay that passes over one write gives other seqs to
//! the rest of that epoch. Of all the rows of an id that can be read, tombstones too, the one is taken that is known to
//! have been current for longest.

use crate::uncertain::Findings;
use epochal_edits::documents::{self, TOMBSTONE_TTL};
use epochal_model::{Epoch, IndexId, LogTime, Seq};
use epochal_store::{Damage, Row, Snapshot};
use hashbrown::HashMap;
use std::{cmp::Reverse, collections::BTreeSet, iter::successors, ops::Range};

/// One copy of the index.
pub(crate) struct Piece<'a> {
    pub snapshot: Snapshot,
    pub checkpoint: (Epoch, LogTime),
    /// It has been given all records through this epoch.
    pub whole_through: Epoch,
    /// The seqs of the segments that it lacks.
    pub gaps: Vec<Range<Seq>>,
    pub is_outvoted: bool,
    pub findings: &'a Findings,
}

/// Where each document is taken from. A piece is named by its place.
pub(crate) struct Patchwork {
    pub rows: Vec<(Seq, usize)>,
    /// Whether they are certain to lack nothing.
    pub is_whole: bool,
}

/// A row's claim to be its document's last version. The greatest wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    current_through: Epoch,
    is_trusted: bool,
    is_beyond_doubt: bool,
    written: Epoch,
    has_true_number: bool,
    place: Reverse<usize>,
    seq: Seq,
    is_deleted: bool,
}

/// A piece that has been read through.
struct Surveyed<'a> {
    piece: &'a Piece<'a>,
    /// The seqs of its gaps and of its damaged rows, in order.
    unread: Vec<Range<Seq>>,
    /// Where the seqs of its checkpoint end.
    stored_end: Seq,
}

impl Patchwork {
    /// `None` if the first piece, which is the best, needs no other. `note` is told each id that comes from another.
    pub fn of(index: IndexId, pieces: &[Piece], mut note: impl FnMut(String, usize)) -> Option<Patchwork> {
        if pieces[0].gaps.is_empty() && read_rows(&pieces[0].snapshot, |_, _| ()).is_empty() {
            return None;
        }
        let mut claims = HashMap::<String, Claim>::new();
        let mut surveyed = Vec::<Surveyed>::new();
        let mut order = Vec::from_iter(pieces.iter().enumerate());
        order[1..].sort_by_key(|(_, piece)| piece.is_outvoted);
        let informed = Vec::from_iter(pieces.iter().map(|piece| (piece.whole_through, piece.judged(index))));
        for (place, piece) in order {
            let survey = piece.survey(index, place, |id, mut claim| {
                // A replay that had the old version is the better judge of whether a write was refused.
                if !claim.is_beyond_doubt
                    && piece.has_missed(index, &id)
                    && !informed[place].1.contains(&id)
                    && informed.iter().any(|(through, ids)| *through >= piece.whole_through && ids.contains(&id))
                {
                    return;
                }
                // It may be of another history, so it is heard only where all others are silent.
                if place > 0 && piece.is_outvoted {
                    if surveyed[0].reads(claim.seq) || surveyed.iter().any(|it| it.knows(claim.seq, &pieces[0])) {
                        return;
                    }
                    claim.current_through = claim.written.min(pieces[0].whole_through);
                }
                claims.entry(id).and_modify(|best| *best = claim.max(*best)).or_insert(claim);
            });
            surveyed.push(survey);
        }
        let (best, mut rows, mut made_up_for) = (&surveyed[0], Vec::new(), BTreeSet::new());
        for (id, claim @ Claim { place: Reverse(place), .. }) in claims {
            if surveyed.iter().any(|later| later.refutes(&id, &claim, &pieces[place])) {
                continue;
            }
            rows.extend((!claim.is_deleted).then_some((claim.seq, place)));
            if place == 0 {
                continue;
            }
            if best.piece.gaps.is_empty() && claim.is_trusted && claim.current_through >= best.piece.whole_through {
                let own = Damage::catch(|| best.piece.snapshot.find(id.as_bytes()).map(|row| row.seq()));
                made_up_for.extend(own.ok().flatten());
            }
            note(id, place);
        }
        rows.sort_unstable();

        let is_exact = |it: &&Surveyed| !it.piece.is_outvoted && it.piece.whole_through >= best.piece.whole_through;
        let known_until = |&seq: &Seq| {
            let ends = surveyed.iter().filter(is_exact).map(|it| it.known_until(seq, best.piece));
            ends.chain(made_up_for.get(&seq).map(|_| seq + 1)).max().filter(|&end| end > seq)
        };
        let are_known = |seqs: &Range<Seq>| successors(Some(seqs.start), known_until).any(|seq| seq >= seqs.end);
        let is_whole = best.piece.gaps.is_empty() && best.unread.iter().all(are_known);
        Some(Patchwork { rows, is_whole })
    }
}

impl Piece<'_> {
    fn survey(&self, index: IndexId, place: usize, mut hear: impl FnMut(String, Claim)) -> Surveyed<'_> {
        let mut set_aside = HashMap::<&str, Vec<Epoch>>::new();
        for write in self.findings.set_aside.iter().filter(|write| write.index == index) {
            set_aside.entry(&write.id).or_default().push(write.epoch);
        }
        let mut unread = read_rows(&self.snapshot, |id, row| {
            let written = documents::epoch(&row);
            let is_doubtful = self.findings.doubtful.get(&index).is_some_and(|ids| ids.contains_key(&id));
            let missed = set_aside.get(&*id).into_iter().flatten().find(|&&epoch| epoch >= written);
            let followed_through = if is_doubtful { written } else { written.max(self.whole_through) };
            let document = (index, id);
            let claim = Claim {
                current_through: missed.map_or(followed_through, |epoch| Epoch(epoch.0 - 1).min(followed_through)),
                is_trusted: !self.is_outvoted,
                is_beyond_doubt: !is_doubtful,
                written,
                has_true_number: !self.findings.estimated.contains(&document),
                place: Reverse(place),
                seq: row.seq(),
                is_deleted: documents::is_tombstone(&row),
            };
            hear(document.1, claim);
        });
        unread.retain(|seqs| !self.gaps.iter().any(|gap| gap.contains(&seqs.start)));
        unread.extend(self.gaps.iter().cloned());
        unread.sort_by_key(|seqs| seqs.end);
        Surveyed { piece: self, unread, stored_end: self.stored_end() }
    }

    /// Whether a write of its replay has found no living version of a document.
    fn has_missed(&self, index: IndexId, id: &str) -> bool {
        self.findings.sought.get(&index).is_some_and(|ids| ids.contains(id))
    }

    /// Documents whose old versions its replay had, though it may not vouch for their last ones.
    fn judged(&self, index: IndexId) -> BTreeSet<&String> {
        let own = self.findings.mentioned(index).filter(|id| !self.has_missed(index, id));
        own.chain(self.findings.rescued.get(&index).into_iter().flatten()).filter(|_| !self.is_outvoted).collect()
    }

    fn stored_end(&self) -> Seq {
        self.snapshot.parts().filter(|part| !part.is_memtable()).map(|part| part.seqs().end).max().unwrap_or(0)
    }

    /// Whether its replay has given the versions of an epoch the seqs that they had.
    fn has_true_seqs_at(&self, epoch: Epoch) -> bool {
        self.gaps.is_empty() && epoch <= self.whole_through
    }
}

impl Surveyed<'_> {
    fn reads(&self, seq: Seq) -> bool {
        seq < self.read_until(seq)
    }

    /// It has read the seqs from this one up to the one that it gives.
    fn read_until(&self, seq: Seq) -> Seq {
        self.unread.get(self.unread.partition_point(|seqs| seqs.end <= seq)).map_or(Seq::MAX, |seqs| seqs.start)
    }

    /// Whether it can tell what the best piece has at a seq.
    fn knows(&self, seq: Seq, best: &Piece) -> bool {
        seq < self.known_until(seq, best)
    }

    /// It [knows](Self::knows) the seqs from this one up to the one that it gives.
    fn known_until(&self, seq: Seq, best: &Piece) -> Seq {
        let Surveyed { piece, stored_end, .. } = *self;
        let has_had_all = piece.checkpoint.0 >= best.checkpoint.0 || piece.has_true_seqs_at(best.checkpoint.0);
        self.read_until(seq).min(if has_had_all { Seq::MAX } else { stored_end })
    }

    /// Whether its checkpoint is later than all that is known of a document, and shows that it has been deleted.
    fn refutes(&self, id: &str, claim: &Claim, claimant: &Piece) -> bool {
        let Piece { snapshot, checkpoint: (epoch, time), gaps, is_outvoted, .. } = self.piece;
        if *is_outvoted || *epoch <= claim.current_through {
            return false;
        }
        let is_stored = claim.seq < claimant.stored_end();
        if claim.seq >= self.stored_end && !is_stored {
            return false;
        }
        match Damage::catch(|| snapshot.find(id.as_bytes()).map(|row| documents::is_tombstone(&row))) {
            Ok(Some(is_deleted)) => is_deleted,
            Ok(None) if gaps.iter().all(|gap| gap.end <= claim.seq) => true,
            // Its successor may be lost. But a copy that is far behind must not bring back all whose tombstones have expired.
            _ => {
                claimant.checkpoint.1 + TOMBSTONE_TTL <= *time
                    && (is_stored || claimant.has_true_seqs_at(claim.written))
                    && self.reads(claim.seq)
            }
        }
    }
}

/// Visits each living row that can be read, and whose vectors can, with its id, and gives the seqs that cannot, row by row.
pub(crate) fn read_rows(snapshot: &Snapshot, mut visit: impl FnMut(String, Row)) -> Vec<Range<Seq>> {
    let (mut unread, mut blob, mut from) = (Vec::new(), Vec::new(), 0);
    let mut read = |row: Row| {
        documents::Stored::of(row).verify_vectors(snapshot);
        visit(documents::id(&row, &mut blob), row);
    };
    let mut steps = snapshot.steps_over_rows();
    loop {
        let scan = Damage::catch(|| {
            for row in snapshot.rows_in(from..Seq::MAX) {
                from = row.seq() + 1;
                unread.extend(Damage::catch(|| read(row)).err().map(|_| row.seq()..from));
            }
        });
        // The seqs themselves are damaged, and billions may lie between two rows. To find one by its seq takes fewer of them.
        let Some(step) = scan.err().and_then(|_| steps.find(|step| step.end > from)) else { return unread };
        if step.end - step.start > 1 || Damage::catch(|| snapshot.row(step.start).map(&mut read)).is_err() {
            unread.push(step.start.max(from)..step.end);
        }
        from = step.end;
    }
}
