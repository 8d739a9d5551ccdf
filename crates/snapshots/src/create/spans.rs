//! Saves the documents of a partition, and shares what it can with the snapshot's parent.
//!
//! An edit gives a document a higher seq, so what a range of seqs holds only ever gets less. Each of the parent's spans is
//! therefore scanned again, and compared with its objects line by line. An object that still holds enough is named again,
//! with its gaps. Nothing is taken on trust: a line counts only if the scan has found the very same, and a damaged object is
//! written anew. A document that has left its span without being edited is [looked up](crate::moved).
//!
//! The same scan finds the deletes whose versions are still remembered. Those soon lapse, so each snapshot saves them anew.

use super::{Moved, Progress, at};
use crate::alarm;
use crate::format::*;
use crate::moved::{self, Balance};
use crate::store::{Store, is_damage};
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Reader;
use epochal_jobs::Step;
use epochal_model::{Document, IndexId, PartitionId, Seq};
use epochal_platform::in_proportion_to;
use futures::stream::{FuturesOrdered, StreamExt};
use std::collections::{HashMap, VecDeque};

/// Half of the most that a partition gives, so that a span's survivors fit in one page when they are scanned again.
const PAGE_BYTES: usize = 512 << 10;
const SPANS_FOR_A_STEP: usize = 128;
/// A step takes no further page once its list has about so many bytes of deletes.
const DELETED_BYTES_FOR_A_STEP: usize = 1 << 20;
/// So many pages are compared, packed and uploaded at once.
const PAGES_AT_ONCE: usize = 8;
/// The smallest pieces of a span that has more are written anew as one.
const MAX_PIECES: usize = 6;

/// Saves the next spans of one partition of one index.
pub async fn save_some(step: &mut Step, store: &Store, begun: &Begun, progress: &mut Progress) -> Result<()> {
    let width = progress.partitions.len();
    let ((id, count), partition) =
        (progress.indexes[progress.done / width], progress.partitions[progress.done % width]);
    // Nothing can be looked up in a hidden index.
    if (progress.done % width, progress.from) == (0, 0) && progress.unbalanced != Some(id) && count.is_some() {
        let parent = begun.parent.as_ref().filter(|it| it.indexes.contains_key(&id));
        let (balance, before) = (Balance::default(), (progress.last_list.clone(), progress.documents));
        progress.moved = parent.map(|it| Moved { parents_epoch: it.head.epoch, balance, before });
    }
    let (mut old, has_more) =
        spans_of_parent(store, begun, id, partition, progress.from.max(progress.compared)).await?;
    let (spans, mappings, deletes) = Default::default();
    let mut list = List { previous: progress.last_list.clone(), index: id, partition, spans, mappings, deletes };
    let (folder, pin, shared) = (objects_folder(&progress.uuid), progress.pin, &*step);
    let Head { has_originals, has_deletes, .. } = begun.head;
    let (mut deleted_bytes, most_deleted_bytes) = (0, shared.gateway().host().limit(DELETED_BYTES_FOR_A_STEP));

    let (mut from, mut pages, mut saving) = (progress.from, 0, FuturesOrdered::new());
    let (mut compared, mut added, mut balance) = (progress.compared, 0, Balance::default());
    let parents_epoch = progress.moved.as_ref().map(|it| it.parents_epoch);
    loop {
        old.retain(|span| span.below > from.max(compared));
        let has_room = pages < SPANS_FOR_A_STEP && deleted_bytes < most_deleted_bytes;
        let goes_on = from < Seq::MAX && has_room && !(has_more && old.is_empty());
        if goes_on && saving.len() < PAGES_AT_ONCE {
            // Spans that have shrunk are joined.
            let mut bytes = 0;
            let fits = |span: &&Span| (bytes += span.text_bytes, bytes <= PAGE_BYTES / 2).1;
            let mut pieces = Vec::new();
            if from >= compared {
                let joined = Vec::from_iter(old.iter().take(old.iter().take_while(fits).count().max(1)));
                compared = joined.last().map_or(Seq::MAX, |span| span.below);
                pieces.extend(joined.into_iter().flat_map(|span| span.pieces.clone()));
            }
            let below = compared;
            let (bound, max_bytes) = if below < Seq::MAX { (Some(below), 2 * PAGE_BYTES) } else { (None, PAGE_BYTES) };
            let scan = |reader: Reader| async move {
                let index =
                    reader.indexes().into_iter().find(|index| index.id == id).expect("it is at the pinned epoch");
                if reader.partitions()?.place_of(partition).is_none() {
                    return Ok((Vec::new(), None, index));
                }
                let page = reader.scan_between(&index, partition, (from, bound), Some(max_bytes), has_deletes).await?;
                Ok((page.documents, page.next, index))
            };
            let account = shared.request().account.part();
            let (mut documents, next, index) =
                shared.gateway().read_for(&account, at(pin, shared.time_left()), scan).await?.value;
            account.overdraw(3 * documents.iter().map(Document::bytes).sum::<usize>());
            for Document { id, version, .. } in documents.extract_if(.., |it| it.source.is_none()) {
                deleted_bytes += size_of::<(String, u64)>() + id.len();
                list.deletes.push((id, version));
            }
            from = next.unwrap_or(below);
            pages += 1;
            let (store, folder) = (store.clone(), folder.clone());
            let (gateway, options) = (shared.gateway().clone(), at(pin, shared.time_left()));
            let save = async move {
                let old = download(&store, pieces).await?;
                account.overdraw(old.iter().map(|(_, text)| text.len()).sum());
                let balance = match parents_epoch {
                    Some(epoch) => {
                        moved::put_back((&gateway, &account, options), &index, epoch, &old, &mut documents).await?
                    }
                    None => Balance::default(),
                };
                let (text, mappings) = render(&index, &documents)?;
                let text = if has_originals { with_originals(&text, &documents) } else { text };
                let (span, added) = save_page(&store, &folder, (text, documents.len()), from, old).await?;
                Result::Ok(((span, mappings, added), balance))
            };
            let (tell, told) = tokio::sync::oneshot::channel();
            let task = shared.gateway().host().spawn(async move { drop(tell.send(save.await)) });
            saving.push_back(async move { (told.await, task).0 });
        } else if let Some(saved) = saving.next().await {
            let ((span, mappings, bytes), of_page) = saved.map_err(|_| Failure::panic())??;
            list.spans.extend((!span.pieces.is_empty()).then_some(span));
            list.mappings.extend(mappings);
            added += bytes;
            balance += of_page;
        } else {
            break;
        }
    }

    let documents = documents_in(&list);
    if documents > 0 || !list.deletes.is_empty() {
        progress.last_list = Some(store.put_json(&folder, &list).await?);
    }
    step.count(documents as usize);
    progress.documents += documents;
    progress.added_bytes += added;
    progress.moved.iter_mut().for_each(|moved| moved.balance += balance);
    (progress.done, progress.from, progress.compared) =
        if from < Seq::MAX { (progress.done, from, compared) } else { (progress.done + 1, 0, 0) };
    if (progress.done % width, from) == (0, Seq::MAX)
        && let Some(moved) = progress.moved.take().filter(|moved| moved.balance != Balance::default())
    {
        (progress.last_list, progress.documents) = moved.before;
        (progress.done, progress.unbalanced) = (progress.done - width, Some(id));
    }
    Ok(())
}

/// The next ones, and whether there are more.
async fn spans_of_parent(
    store: &Store,
    begun: &Begun,
    index: IndexId,
    partition: PartitionId,
    from: Seq,
) -> Result<(VecDeque<Span>, bool)> {
    let lists = begun.parent.iter().filter_map(|parent| parent.indexes.get(&index)).flat_map(|it| &it.lists);
    let lists = Vec::from_iter(lists.filter(|list| list.partition == partition && list.below > from));
    let mut spans = VecDeque::new();
    for summary in lists {
        if spans.len() >= SPANS_FOR_A_STEP {
            return Ok((spans, true));
        }
        let list = unless_damaged(store.json::<List>(&summary.object).await)?;
        spans.extend(list.into_iter().flat_map(|list| list.spans).filter(|span| span.below > from));
    }
    Ok((spans, false))
}

fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(failure) if is_damage(&failure) => {
            alarm::raise(format_args!("{}; earlier snapshots need it, and the new one will not", failure.reason));
            Ok(None)
        }
        read => read.map(Some),
    }
}

async fn download(store: &Store, pieces: Vec<Piece>) -> Result<Vec<(Piece, Bytes)>> {
    let mut sound = Vec::new();
    for piece in pieces {
        sound.extend(unless_damaged(store.text(&piece.object).await)?.map(|text| (piece, text)));
    }
    Ok(sound)
}

/// Also gives how many bytes it has uploaded.
async fn save_page(
    store: &Store,
    folder: &str,
    (text, count): (Vec<u8>, usize),
    below: Seq,
    candidates: Vec<(Piece, Bytes)>,
) -> Result<(Span, u64)> {
    let (mut pieces, rest) = in_proportion_to(text.len(), || share(&text, candidates));
    let mut added = 0;
    if !rest.is_empty() {
        let documents = count as u64 - pieces.iter().map(|piece| piece.documents).sum::<u64>();
        let (object, bytes) = store.put_text(folder, rest).await?;
        pieces.push(Piece { object, bytes, documents, gaps: Vec::new() });
        added = bytes;
    }
    Ok((Span { below, text_bytes: text.len(), pieces }, added))
}

/// The old objects of which at least half is still in a text, and the lines that those lack.
fn share(text: &[u8], mut old: Vec<(Piece, Bytes)>) -> (Vec<Piece>, Vec<u8>) {
    if old.is_empty() {
        return (Vec::new(), text.to_vec());
    }
    let mut is_lacking: HashMap<&[u8], bool> = lines(text).map(|line| (line, true)).collect();
    old.sort_by_key(|(piece, _)| std::cmp::Reverse(piece.bytes));
    let mut pieces = Vec::new();
    for (piece, old_text) in &old {
        let counts = Vec::from_iter(lines(old_text).map(|line| (line, is_lacking.get(line) == Some(&true))));
        let live = || counts.iter().filter(|it| it.1).map(|it| it.0);
        // If it has all the rest, a new object would only take its place.
        let is_last = live().count() as u64 + pieces.iter().map(|it: &Piece| it.documents).sum::<u64>()
            == is_lacking.len() as u64;
        if pieces.len() < MAX_PIECES + usize::from(is_last)
            && 2 * live().map(<[u8]>::len).sum::<usize>() >= old_text.len()
        {
            let mut gaps = Vec::from_iter(counts.split(|it| !it.1).map(|run| run.len() as u32));
            gaps.pop();
            pieces.push(Piece { documents: live().count() as u64, gaps, ..piece.clone() });
            live().for_each(|line| is_lacking.get_mut(line).into_iter().for_each(|it| *it = false));
        }
    }
    (pieces, Vec::from_iter(lines(text).filter(|line| is_lacking[line])).concat())
}

pub fn documents_in(list: &List) -> u64 {
    list.pieces().map(|piece| piece.documents).sum()
}

#[test]
fn the_shared_pieces_and_the_rest_are_exactly_the_text() {
    let piece = |text: &'static str| {
        (Piece { object: text.into(), bytes: text.len() as u64, documents: 0, gaps: vec![] }, Bytes::from(text))
    };
    let old = vec![piece("a\nb\nc\nd\ne\nf\n"), piece("g\nh\ni\n"), piece("b\nj\n")];
    let (pieces, rest) = share(b"b\nc\ne\ng\nj\nk\n", old);
    let kept = pieces.iter().map(|piece| Vec::from_iter(piece.lines(piece.object.as_bytes())).concat());
    assert_eq!(Vec::from_iter(kept), [&b"b\nc\ne\n"[..], b"j\n"]);
    assert_eq!(rest, b"g\nk\n");
}
