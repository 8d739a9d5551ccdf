//! Reads what a list keeps for each of some of its blocks, such as their bounds, codes or bits of a plane.

use super::lines::{Buffer, CONTENT_BYTES, Lines, MAX_BUFFERED};
use crate::mask::Entry;
use crate::{Mask, SUPERBLOCK};

/// About so many lines are on their way from memory at a time.
const LINES_AHEAD: usize = 48;

/// Shows each block's item, of so many bytes, which others follow. Within a superblock, items must lie side by side.
#[inline(always)]
pub fn each_item(
    file: &Lines,
    blocks: &[Entry],
    bytes: usize,
    position: impl Fn(usize) -> usize,
    mut each: impl FnMut(usize, Mask, &[u8]),
) {
    let (ahead, most, gap) = (LINES_AHEAD / (bytes / CONTENT_BYTES + 1), MAX_BUFFERED / bytes, CONTENT_BYTES / bytes);
    // Neighbours are read together, so that no line is verified twice.
    let run_at = |start: usize| {
        let first = blocks[start].0 as usize;
        let limit = (first + most).min((first / SUPERBLOCK + 1) * SUPERBLOCK);
        let is_near = |pair: &&[Entry]| (pair[1].0 as usize) < limit && (pair[1].0 - pair[0].0) as usize <= gap + 1;
        let end = start + 1 + blocks[start..].windows(2).take_while(is_near).count();
        let at = position(first);
        (end, at..at + (blocks[end - 1].0 as usize + 1 - first) * bytes)
    };
    let mut buffer = Buffer::EMPTY;
    let (mut done, mut loaded) = (0, 0);
    while done < blocks.len() {
        let (end, range) = run_at(done);
        while loaded < blocks.len().min(end + ahead) {
            let (end, range) = run_at(loaded);
            file.prefetch_range(range);
            loaded = end;
        }
        let (items, first) = (file.read_with(range, &mut buffer), blocks[done].0);
        for &(block, mask) in &blocks[done..end] {
            each(block as usize, mask, &items[(block - first) as usize * bytes..]);
        }
        done = end;
    }
}

/// The bits that an item of a plane has.
#[inline(always)]
pub fn mask_in(item: &[u8]) -> Mask {
    Mask::from_le_bytes(*item.first_chunk().expect("a plane has a mask for each block"))
}
