//! Takes each term's postings from the sources of a segment, and writes their lists and their dictionary.
//!
//! Most lists have a posting or two, and would spend their time waiting for a row. So short lists queue, and their rows
//! are read together. A long one is encoded a superblock at a time.

use super::Style;
use super::block_rows::ListRows;
use super::dictionary::DictionaryWriter;
use super::features::FeatureWriter;
use super::file::Format;
use super::list_encoder::{ListEncoder, Stretch};
use super::payload::Contents;
use super::payload_writer::Outlook;
use super::row_finder::{Found, RowFinder};
use super::rows::Rows;
use crate::codec::Shape;
use crate::{BLOCK, RowId, SUPERBLOCK};
use epochal_model::{Head, Seq, Signature};
use epochal_platform::Dir;
use std::{io, ops::Range};

/// The queue is written once it has so many lists, or so many postings. Those then stay in the first levels of cache.
const MAX_QUEUED: usize = 256;
const MAX_QUEUED_POSTINGS: usize = 2048;
/// A simulation shrinks it to no fewer lists than these.
const MIN_MAX_QUEUED: usize = 32;

pub struct ListWriter<'a> {
    rows: &'a Rows,
    pub row_finder: RowFinder<'a>,
    dictionary: DictionaryWriter<'a>,
    encoder: ListEncoder<'a>,
    /// Those of the postings last [offered](Self::offer) that are kept.
    pub found: Found,
    /// If a source knows the other words of those, it must add each here before it offers more.
    pub features: FeatureWriter,
    min_featured_postings: usize,
    queue: Vec<Queued>,
    max_queued: usize,
    /// The attachments, the features and the long terms of those.
    queued_bytes: Vec<u8>,
    /// Their postings, and from `start` on those of the present list that have not been encoded.
    postings: Postings,
    start: usize,
    /// The attachments of those, and the bytes of each.
    attachments: Vec<u8>,
    attachment_bytes: u16,
    /// How many of its postings have been, and with what payload.
    encoded: usize,
    contents: Contents,
    head: Head,
    /// Its term, unless that is whole in its head.
    long_term: Vec<u8>,
}

/// A list of at most one block.
struct Queued {
    head: Head,
    net: i64,
    contents: Contents,
    len: u32,
    feature_bytes: u32,
    term_bytes: u32,
}

#[derive(Default)]
struct Postings {
    offsets: Vec<u32>,
    frequencies: Vec<u32>,
    rows: Vec<RowId>,
    /// Those past the end are full.
    signatures: Vec<u64>,
}

impl Postings {
    #[inline]
    fn stretch(&self, Range { start, end }: Range<usize>) -> Stretch<'_> {
        Stretch {
            offsets: &self.offsets[start..end],
            frequencies: &self.frequencies[start..end],
            rows: &self.rows[start..],
            signatures: self.signatures.get(start..end.min(self.signatures.len())).unwrap_or_default(),
            attachments: &[],
        }
    }

    fn remove_first(&mut self, len: usize) {
        self.signatures.drain(..len.min(self.signatures.len()));
        [&mut self.offsets, &mut self.frequencies, &mut self.rows].into_iter().for_each(|it| _ = it.drain(..len));
    }
}

impl<'a> ListWriter<'a> {
    pub(super) fn new(
        source: ListRows<'a>,
        dictionary: DictionaryWriter<'a>,
        style: Style,
        dir: &Dir,
    ) -> ListWriter<'a> {
        let rows = source.header();
        ListWriter {
            rows,
            row_finder: match source {
                ListRows::Own(_) => RowFinder::new(rows),
                ListRows::Members(members, _) => RowFinder::of_members(members),
            },
            dictionary,
            encoder: ListEncoder::new(source, style, dir),
            found: Found::NONE,
            features: FeatureWriter::default(),
            min_featured_postings: style.min_featured_postings(rows.len(), dir),
            queue: Vec::new(),
            max_queued: dir.limit(MAX_QUEUED).max(MIN_MAX_QUEUED),
            queued_bytes: Vec::new(),
            postings: Postings::default(),
            start: 0,
            attachments: Vec::new(),
            attachment_bytes: 0,
            encoded: 0,
            contents: Contents::default(),
            head: Head::default(),
            long_term: Vec::new(),
        }
    }

    /// Starts the list of the next term, which need be given only if it is not whole in its head.
    #[inline]
    pub fn begin(&mut self, head: Head, term: &[u8]) {
        (self.head, self.attachment_bytes) = (head, 0);
        if !head.is_whole() {
            term.clone_into(&mut self.long_term);
        }
    }

    /// Adds those of at most a block of postings whose rows are in the segment. They are given by their distances from a seq,
    /// and ascend. No frequencies stand for all ones.
    #[inline]
    pub fn offer(&mut self, base: Seq, offsets: &[u32], frequencies: &[u32]) -> io::Result<()> {
        let first = self.settle_features();
        if first - self.encoded >= (SUPERBLOCK + 1) * BLOCK {
            self.encode_superblock()?;
        }
        let (found, postings) = (&mut self.found, &mut self.postings);
        self.row_finder.find(base, offsets, found);
        extend(&mut postings.offsets, &found.offsets, found.len);
        extend(&mut postings.rows, &found.rows, found.len);
        if frequencies.is_empty() {
            extend(&mut postings.frequencies, &[1; BLOCK], found.len);
        } else {
            let start = postings.frequencies.len();
            postings.frequencies.extend(found.origins().map(|origin| frequencies[origin]));
            self.features.note_repeats(first, &postings.frequencies[start..]);
        }
        Ok(())
    }

    /// Gives a signature to one of the postings that were [found](Self::found), which comes after any that has one.
    #[inline]
    pub fn sign(&mut self, place: usize, signature: u64) {
        let Postings { offsets, signatures, .. } = &mut self.postings;
        signatures.resize(offsets.len() - self.found.len + place, Signature::FULL.0);
        signatures.push(signature);
    }

    /// Gives their attachments to the next of the postings that were [found](Self::found), one after another and of so many
    /// bytes each. Either all of a list's postings get one, or none does.
    #[inline]
    pub fn attach(&mut self, attachments: &[u8], each_bytes: u16) {
        self.attachments.extend_from_slice(attachments);
        self.attachment_bytes = each_bytes;
    }

    /// Ends the list.
    #[inline]
    pub fn end(&mut self, net: i64) -> io::Result<()> {
        let len = self.settle_features();
        assert!(self.rows.format >= Format::V4 || !self.features.has_any(), "no earlier format has features");
        if len > BLOCK {
            return self.end_long(len, net);
        }
        if len < self.min_featured_postings {
            self.features.forget();
        }
        let contents = if len > 0 { self.choose() } else { Contents::default() };
        let bytes = &mut self.queued_bytes;
        assert_eq!(self.attachments.len(), len * usize::from(contents.attachment_bytes), "all or none have one");
        if contents.attachment_bytes > 0 {
            bytes.append(&mut self.attachments);
        }
        let before = bytes.len();
        self.features.finish(bytes);
        let feature_bytes = (bytes.len() - before) as u32;
        let term_bytes = if self.head.is_whole() { 0 } else { self.long_term.len() as u32 };
        if term_bytes > 0 {
            bytes.extend_from_slice(&self.long_term);
        }
        self.queue.push(Queued { head: self.head, net, contents, len: len as u32, feature_bytes, term_bytes });
        self.start += len;
        if self.queue.len() < self.max_queued && self.start < MAX_QUEUED_POSTINGS { Ok(()) } else { self.write_queue() }
    }

    /// About how many it has written.
    #[inline]
    pub(super) fn bytes(&self) -> usize {
        self.dictionary.out.position() + self.queued_bytes.len()
    }

    /// Completes the file and syncs it.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_queue()?;
        self.row_finder.verify();
        self.dictionary.finish()
    }

    /// Takes the postings whose other words have not been told for unknown. Gives the length of the list so far.
    #[inline]
    fn settle_features(&mut self) -> usize {
        let len = self.encoded + self.postings.offsets.len() - self.start;
        self.features.fill_to(len);
        len
    }

    /// The payload of the present list, none of which has been encoded.
    #[inline]
    fn choose(&self) -> Contents {
        let postings = (self.postings.offsets.len() - self.start).min(SUPERBLOCK * BLOCK);
        let short = self.head.to_bytes();
        self.encoder.payload.choose(Outlook {
            term: if self.head.is_whole() { &short[..self.head.len()] } else { &self.long_term },
            is_mostly_known: self.features.is_mostly_known(),
            postings,
            signatures: self.postings.stretch(self.start..self.start + postings).signatures,
            attachment_bytes: self.attachment_bytes,
        })
    }

    fn write_queue(&mut self) -> io::Result<()> {
        let (mut rest, mut wanted) = (&self.postings.rows[..], Vec::with_capacity(self.start));
        for &Queued { contents, len, .. } in &self.queue {
            let rows = rest.split_off(..len as usize).expect("each posting has a row");
            if self.encoder.payload.has_short_records(contents) {
                rows.iter().for_each(|&row| wanted.push((row, wanted.len() as u32)));
            }
        }
        self.encoder.read_ahead(wanted);

        let (mut start, mut bytes) = (0, &self.queued_bytes[..]);
        for Queued { head, net, contents, len, feature_bytes, term_bytes } in self.queue.drain(..) {
            let attachments;
            (attachments, bytes) = bytes.split_at(len as usize * usize::from(contents.attachment_bytes));
            let list = Stretch { attachments, ..self.postings.stretch(start..start + len as usize) };
            start += len as usize;
            let (features, long_term) = bytes[..(feature_bytes + term_bytes) as usize].split_at(feature_bytes as usize);
            bytes = &bytes[features.len() + long_term.len()..];
            let shape = match (list.offsets, list.frequencies) {
                (&[offset], &[frequency]) if contents == Contents::default() && features.is_empty() => {
                    Shape::new(1, (offset, frequency), net)
                }
                _ => Shape::List { len, net },
            };
            if let Shape::List { len: 1.., .. } = shape {
                self.encoder.put_short(contents, list, &mut self.dictionary.out.buffer);
                self.dictionary.out.buffer.extend_from_slice(features);
            }
            self.dictionary.add(head, long_term, shape, contents, features.len())?;
        }
        self.queued_bytes.clear();
        self.postings.remove_first(std::mem::take(&mut self.start));
        Ok(())
    }

    fn encode_superblock(&mut self) -> io::Result<()> {
        if self.encoded == 0 {
            self.write_queue()?;
            self.contents = self.choose();
        }
        let len = self.postings.offsets.len().min(SUPERBLOCK * BLOCK);
        let attachments = self.attachments.drain(..len * usize::from(self.contents.attachment_bytes));
        let stretch = Stretch { attachments: attachments.as_slice(), ..self.postings.stretch(0..len) };
        self.encoder.add_superblock(self.contents, stretch, &mut self.dictionary.out.buffer);
        drop(attachments);
        self.postings.remove_first(len);
        self.encoded += len;
        self.dictionary.out.drain()
    }

    fn end_long(&mut self, len: usize, net: i64) -> io::Result<()> {
        while self.encoded < len {
            self.encode_superblock()?;
        }
        self.encoded = 0;
        let out = &mut self.dictionary.out.buffer;
        self.encoder.put_long(self.contents, len, self.features.has_any(), out);
        let before = out.len();
        self.features.finish(out);
        let feature_bytes = out.len() - before;
        let shape = Shape::List { len: len as u32, net };
        self.dictionary.add(self.head, &self.long_term, shape, self.contents, feature_bytes)
    }
}

/// Appends the first so many items. To copy a few more and drop them takes no call, and no branch on their number.
#[inline(always)]
fn extend(out: &mut Vec<u32>, items: &[u32; BLOCK], len: usize) {
    const FEW: usize = 16;
    let end = out.len() + len;
    if len <= FEW {
        out.extend_from_slice(&items[..FEW])
    } else {
        out.extend_from_slice(&items[..len])
    }
    out.truncate(end);
}
