//! Visiting every row.

use super::{Part, Row, Snapshot, part::Kind};
use epochal_model::Seq;
use epochal_segment::rank::next_offset;
use epochal_segment::{Damage, Rows};
use std::ops::Range;

impl Snapshot {
    /// The living rows from a seq on, ascending. Seqs that no row has here cost next to nothing, however many.
    pub fn rows_from(&self, first: Seq) -> impl Iterator<Item = Row<'_>> {
        self.rows_in(first..Seq::MAX)
    }

    /// Those among some seqs. It looks at no dead rows beyond them.
    pub fn rows_in(&self, Range { start, end }: Range<Seq>) -> impl Iterator<Item = Row<'_>> {
        self.row_parts().flat_map(move |part| {
            let seqs = std::iter::successors(part.next_seq(start), move |seq| part.next_seq(seq + 1));
            seqs.take_while(move |&seq| seq < end).filter_map(move |seq| Row::find(part, seq))
        })
    }

    /// Ascending ranges of seqs that between them have all rows. One is longer than a seq only where the seqs of its rows cannot
    /// be read. They are not many more than the rows, however far apart those lie, so a reader can step over damage by them.
    pub fn steps_over_rows(&self) -> impl Iterator<Item = Range<Seq>> {
        self.row_parts().flat_map(|part| {
            let sparse = match part.kind {
                Kind::Segment(segment, _) if segment.rows.rank_words().is_none() => Some(&*segment.rows),
                _ => None,
            };
            let all = part.seqs().take_while(move |_| sparse.is_none()).map(|seq| seq..seq + 1);
            all.chain(sparse.into_iter().flat_map(steps_over))
        })
    }
}

fn steps_over(rows: &Rows) -> impl Iterator<Item = Range<Seq>> {
    let readable = (0..rows.len()).filter_map(|row| Damage::catch(|| (row, rows.seq(row))).ok());
    let (Range { start, end }, mut next_row) = (rows.seqs(), 0);
    let mut next_seq = start;
    let steps = readable.chain([(rows.len(), end)]).flat_map(move |(row, seq)| {
        let unreadable = (row > next_row).then_some(next_seq..seq);
        (next_row, next_seq) = (row + 1, seq + 1);
        unreadable.into_iter().chain(Some(seq..seq + 1))
    });
    steps.filter(move |step| step.start < end)
}

impl Part<'_> {
    /// The first seq from this one on that has a row here, dead or alive.
    fn next_seq(&self, from: Seq) -> Option<Seq> {
        let seqs = self.seqs();
        let from = Some(from.max(seqs.start)).filter(|from| seqs.contains(from))?;
        let offset = from - seqs.start;
        let next = match self.kind {
            Kind::Segment(segment, _) => segment.rows.next_offset(offset),
            Kind::Segments(_) => unreachable!("its segments are scanned one by one"),
            Kind::Memtable(memtable, _) => {
                let ranks = &memtable.read().ranks;
                next_offset(ranks.words.len(), |place| ranks.word(place), offset as u32).map(Seq::from)
            }
        };
        Some(seqs.start + next?).filter(|next| seqs.contains(next))
    }
}
