//! `GET /{index}/_changes`: the feed of an index's changes.
//!
//! A cursor is a position in the change log, and nobody keeps track of it. So any gateway goes on from one, a request
//! whose answer was lost can be sent again, and a reader that has stopped costs nothing.

use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_gateway::{ChangePage, Read, ReadOptions, Reader, WantedChanges};
use epochal_model::{Change, ChangePosition, ChangeSlice, DocumentChange, Epoch, ErrorKind, Index, IndexId};
use epochal_platform::Backoff;
use epochal_platform::in_proportion_to;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const DEFAULT_SIZE: u64 = 1000;
const MAX_SIZE: u64 = 100_000;
/// For how much of the log a page's size asks. Whatever is read beyond a page is read again for the next.
const BYTES_FOR_A_CHANGE: usize = 512;
const MAX_PAGE_BYTES: usize = 8 << 20;
const MAX_WAIT: Duration = Duration::from_secs(5 * 60);
/// What a request that waits has beyond that, unless it gives a `timeout`.
const TIME_TO_READ: Duration = Duration::from_secs(5);
/// A request that waits looks again after this long at first, and then ever less often.
const BACKOFF: Backoff = Backoff(Duration::from_millis(20), Duration::from_millis(200));

/// What `after` says.
#[derive(Clone, Copy)]
enum Start {
    Oldest,
    Now,
    Epoch(Epoch),
    Cursor(Cursor),
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Cursor {
    cluster: u64,
    index: IndexId,
    position: ChangePosition,
}

pub async fn read(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let mut start = request.params.take("after").map_or(Ok(Start::Oldest), |text| Start::parse(&text))?;
    let slice = request.params.take("slice").map_or(Ok(ChangeSlice::WHOLE), |text| parse_slice(&text))?;
    let size = request.params.number("size")?.unwrap_or(DEFAULT_SIZE);
    let wait = request.params.duration("wait")?.unwrap_or_default();
    if !(1..=MAX_SIZE).contains(&size) || wait > MAX_WAIT {
        return Err(Failure::illegal(format!("[size] must be 1 to {MAX_SIZE}, and [wait] at most 5m")));
    }
    request.deadline.set(wait + TIME_TO_READ);
    let min_epoch = request.read_options(None)?.min_epoch;
    request.finish_without_body()?;
    let not_joined = || ErrorKind::Unavailable.because("this gateway has yet to join its cluster");
    let cluster = request.gateway.cluster().ok_or_else(not_joined)?;

    let left = request.deadline.left();
    let until = Instant::now() + wait.min(left - TIME_TO_READ.min(left / 2));
    let mut backoff = BACKOFF;
    loop {
        let options = ReadOptions { min_epoch, pin: None, timeout: request.deadline.left() };
        let next_page = |reader| async move { own_fault(page(&reader, name, cluster, start, slice, size).await) };
        let read = request.read(options, next_page).await?;
        if read.stale && request.gateway.known_replication().follower().is_some() {
            return Err(Failure::illegal("a follower has no feed until it is promoted; read its source's"));
        }
        // A cursor may be ahead of a stale epoch, and a floor behind. But a fenced cluster's feed can be read to its end.
        if read.stale && (read.expiry.is_some() || request.gateway.known_replication().fenced.is_none()) {
            return Err(ErrorKind::Unavailable
                .because("this gateway is cut off from the majority; try another")
                .into());
        }
        let may_wait = Instant::now() < until && !request.deadline.is_brought_forward();
        match &read.value {
            Ok((index, page)) if page.changes.is_empty() && !page.has_more && may_wait => {
                start = Start::Cursor(Cursor { cluster, index: index.id, position: page.next });
                sleep(backoff.pause().min(until - Instant::now())).await;
            }
            _ => return render(&request, cluster, read),
        }
    }
}

async fn page(
    reader: &Reader,
    name: &str,
    cluster: u64,
    start: Start,
    slice: ChangeSlice,
    size: u64,
) -> Result<(Arc<Index>, ChangePage)> {
    let index = epochal_api::names::whole_index(reader, name)?;
    let gone = |reason: String| Failure::from(ErrorKind::ChangesGone.because(reason)).about(name);
    let floor = reader.floor_of_feed(&index)?;
    let from = match (start, floor) {
        (Start::Cursor(cursor), _) if (cursor.cluster, cursor.index) != (cluster, index.id) => {
            return Err(gone(format!("the cursor is of another index than [{name}] now stands for; scan this one")));
        }
        // There is no epoch 0, so whoever names that has nothing of any index yet.
        (Start::Epoch(epoch @ Epoch(1..)), _) if !reader.has_meant(name, index.id, epoch.min(reader.epoch())) => {
            return Err(gone(format!("[{name}] has come to stand for this index after epoch {epoch}; scan it anew")));
        }
        (_, None) => {
            let reason = format!("[{}] records no changes; set [index.changes] to [after] or [both]", index.name);
            return Err(Failure::illegal(reason));
        }
        (Start::Cursor(cursor), _) => cursor.position,
        (Start::Epoch(epoch), _) => ChangePosition::after(epoch),
        (Start::Oldest, Some(floor)) => ChangePosition::after(floor),
        (Start::Now, Some(floor)) => ChangePosition::after(floor.max(reader.epoch())),
    };
    if from.epoch > reader.epoch() && Some(from.epoch) > floor {
        return Err(Failure::illegal(format!("[after] names epoch {}, which is yet to come", from.epoch)));
    }
    let max_count = size as usize;
    let max_bytes = MAX_PAGE_BYTES.min(max_count * BYTES_FOR_A_CHANGE * usize::from(slice.count));
    match reader.feed(WantedChanges { index: index.id, from, slice, max_count, max_bytes }).await {
        Err(error) if error.kind == ErrorKind::ChangesGone => {
            Err(gone(format!("{error}; scan a point in time, and go on after its epoch")))
        }
        Err(error) => Err(error.into()),
        Ok(mut page) => {
            page.changes.retain(|change| change.change != Change::NotFound);
            Ok((index, page))
        }
    }
}

fn render(request: &Request<'_>, cluster: u64, read: Read<Result<(Arc<Index>, ChangePage)>>) -> Result<Reply> {
    let bytes = read.value.iter().flat_map(|(_, page)| &page.changes).map(DocumentChange::bytes).sum();
    request.account.charge(bytes)?;
    Ok(Reply::of_read(read, |(index, ChangePage { changes, next, has_more }), snapshot| {
        let out = &mut Vec::with_capacity(bytes);
        let cursor = Cursor { cluster, index: index.id, position: next }.to_text();
        emit!(out, r#"{"_index":"#, Quoted(&index.name), r#","cursor":"#, Quoted(cursor));
        emit!(out, r#","complete_epoch":"#, next.epoch.0, r#","has_more":"#, Quoted(has_more), r#","changes":["#);
        in_proportion_to(bytes, || separated(out, &changes, write_change));
        emit!(out, "]", snapshot, "}");
        Reply::new(200, std::mem::take(out))
    }))
}

fn write_change(out: &mut Vec<u8>, change: &DocumentChange) {
    let DocumentChange { id, epoch, seq, version, change, routing, source, old_source, original_seq, .. } = change;
    let result = match change {
        Change::Created => "created",
        Change::Deleted => "deleted",
        _ => "updated",
    };
    emit!(out, r#"{"_id":"#, Quoted(id), r#","result":""#, result, r#"","_epoch":"#, epoch.0);
    emit!(out, r#","_seq_no":"#, original_seq.0.unwrap_or(*seq), r#","_version":"#, *version);
    if let Some(routing) = routing {
        emit!(out, r#","_routing":"#, Quoted(routing));
    }
    for (name, json) in [(r#","_source":"#, source), (r#","_old_source":"#, old_source)] {
        if let Some(json) = json {
            emit!(out, name, &json[..]);
        }
    }
    emit!(out, "}");
}

fn parse_slice(text: &str) -> Result<ChangeSlice> {
    let parts = text.split_once('/').and_then(|(id, count)| id.parse().ok().zip(count.parse().ok()));
    let slice = parts.map(|(id, count)| ChangeSlice { id, count }).filter(|it| it.id < it.count && it.count <= 256);
    slice.ok_or_else(|| Failure::illegal(format!("[slice] is like [0/4] to [3/4], of at most 256, and not [{text}]")))
}

impl Start {
    fn parse(text: &str) -> Result<Start> {
        let epoch = || text.parse().ok().map(|epoch| Start::Epoch(Epoch(epoch)));
        let start = (text == "now").then_some(Start::Now).or_else(epoch).or(Cursor::parse(text).map(Start::Cursor));
        start.ok_or_else(|| Failure::illegal(format!("[after] must be a cursor, an epoch or [now], and not [{text}]")))
    }
}

impl Cursor {
    fn to_text(self) -> String {
        let Cursor { cluster, index, position: ChangePosition { epoch, seq } } = self;
        format!("{cluster:x}-{:x}-{:x}-{seq:x}", index.0, epoch.0)
    }

    fn parse(text: &str) -> Option<Cursor> {
        let numbers = text.splitn(4, '-').map(|part| u64::from_str_radix(part, 16).ok()).collect::<Option<Vec<_>>>()?;
        let [cluster, index, epoch, seq] = numbers[..] else { return None };
        let position = ChangePosition { epoch: Epoch(epoch), seq };
        Some(Cursor { cluster, index: IndexId(index.try_into().ok()?), position })
    }
}
