//! Visiting every row.

use super::{Part, Row, Snapshot, part::Kind};
use epochal_model::Seq;
use epochal_segment::rank::next_offset;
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
