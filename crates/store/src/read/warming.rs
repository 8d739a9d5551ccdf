//! Loads what a scan will begin with in each of several lists, a step at a time for all, so that their cache misses overlap.

use super::{Companion, Part, Postings};
use epochal_model::{ColumnId, Mark};
use epochal_segment::codec::prefetch_all;
use epochal_segment::{CHUNK, Encoding, Feature, Features, SUPERBLOCK};

/// What a scan is going to test.
#[allow(missing_docs)]
pub struct Wanted<'w> {
    pub columns: &'w [ColumnId],
    pub marks: &'w [Mark],
    pub words: &'w [&'w Companion],
    /// Whether it will ask who has a word twice.
    pub repeats: bool,
}

impl Wanted<'_> {
    /// It changes nothing but the processor's caches.
    pub fn warm<'a: 'l, 'l>(&self, lists: impl Iterator<Item = (&'l Part<'a>, &'l Postings<'a>)> + Clone) {
        let lists = lists.filter(|(part, _)| !part.is_memtable());
        let features =
            || lists.clone().filter(|_| self.repeats || !self.words.is_empty()).filter_map(|it| it.1.features());
        lists.clone().filter_map(|(part, _)| part.run).for_each(|run| run.header.rows.prefetch_layouts());
        features().for_each(|features| features.file.prefetch(features.start, 2));
        lists.clone().for_each(|(part, postings)| self.load_payload(part, postings));
        features().filter(|it| it.postings > CHUNK).for_each(|features| features.prefetch(last_chunk(&features)));
        let chunks = || features().filter_map(|features| features.chunk(last_chunk(&features)));
        chunks().for_each(|chunk| chunk.prefetch_directory());
        for chunk in chunks() {
            let numbers = self.words.iter().filter_map(|word| word.coverage.word);
            let features = numbers.filter_map(|number| Feature::word(number, 1));
            features.chain(self.repeats.then(|| Feature::own(2))).for_each(|feature| chunk.prefetch_feature(feature));
            if self.repeats && !self.words.is_empty() {
                chunk.prefetch_repeats();
            }
        }
    }

    fn load_payload(&self, part: &Part, postings: &Postings) {
        let Some(payload) = postings.payload() else { return };
        let newest = postings.blocks().saturating_sub(SUPERBLOCK)..postings.blocks();
        postings.whole_list().inspect(|list| list.prefetch_skips(newest.end - 1));
        for plane in self.marks.iter().filter_map(|mark| payload.mark_plane(mark.place())) {
            payload.file.prefetch_line(plane.of_block(newest.start));
        }
        for &column in self.columns.iter().filter(|_| payload.contents.is_long) {
            let Some(numbers) = part.numbers(column).or_else(|| Some(part.keywords(column)?.ordinals())) else {
                continue;
            };
            if let Some(Encoding::Quantiles(lowest)) = numbers.encoding() {
                prefetch_all(lowest);
            }
            postings.block_bounds(numbers).inspect(|bounds| bounds.prefetch(newest.clone()));
            payload.code_stride(numbers.key()).inspect(|it| payload.file.prefetch_line(it.of_block(newest.start)));
        }
    }
}

fn last_chunk(features: &Features) -> usize {
    (features.postings - 1) / CHUNK
}
