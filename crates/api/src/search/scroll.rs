//! Scrolls: every hit of a search, page by page, at one pinned epoch.
//!
//! A scroll's id holds the search and the place of its last hit, so any gateway can give the next page, and a request
//! whose answer was lost can be sent again. A search that would make the id too long for a URL is attached to the pin.

use super::answer::Answer;
use super::body::{SearchBody, Target};
use super::one::run_on;
use super::options::take_common_params;
use super::plan::not_a_scroll_id;
use super::several;
use crate::names::{Resolved, Selection};
use crate::pins;
use crate::reply::{Reply, sends_scroll_ids_in_urls};
use crate::request::{Request, meter_of};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json;
use epochal_dsl::params::Params;
use epochal_dsl::render::{Quoted, emit};
use epochal_gateway::{Pin, PinUse, Read, ReadOptions, Reader};
use epochal_model::{Account, Epoch, Error, ErrorKind, Index, IndexId, Total, Value, WallTime};
use epochal_platform::in_proportion_to;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// An id begins with that of its point in time.
const PIN_CHARACTERS: usize = 32;
/// The search may have to be sent back and forth with every page, and so to fit in a body.
const MAX_SEARCH_BYTES: usize = 2 << 20;
/// Some clients put the id in the URL, of which proxies allow 4 or 8 KB.
const MAX_SEARCH_BYTES_IN_ID: usize = 2 << 10;
/// With this, an id leaves 4 KB of the longest URL that a gateway takes.
const MAX_SEARCH_BYTES_IN_URL: usize = 45 << 10;
/// An id's text, its bytes, and what they are parsed into.
const ID_EXPANSION: usize = 16;

/// How far a scroll has come.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Cursor {
    /// The indexes that it has not finished, by number. The last is the one that it is in.
    indexes: Vec<u32>,
    /// The engine's sort values of the last hit there.
    after: Option<Vec<Option<Value>>>,
    /// Of all matches. The first page counts them.
    total: Option<u64>,
    /// The names that it began with, if an alias among them has a filter, which every page must keep to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    names: Option<String>,
    /// All of its indexes, by number, if they score by the statistics of all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pooled: Vec<u32>,
    /// If its hits are merged from all of `indexes`, the place in each, from the last to the first. None is then ever finished.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    places: Vec<Place>,
}

/// The engine's sort values of the last hit that a scroll has taken from an index.
pub(super) type Place = Option<Vec<Option<Value>>>;

/// What an id holds besides its pin. Clients can forge one, so it is trusted no more than a request.
#[derive(Serialize, Deserialize)]
struct Id {
    /// Both are empty if the search is attached.
    parameters: String,
    body: String,
    /// The length of the attachment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    attached: Option<usize>,
    /// When it began.
    now: WallTime,
    cursor: Cursor,
}

impl Id {
    /// For a scroll that has had its first page.
    async fn new(request: &Request<'_>, scroll: &Scroll, keep_alive: Duration, parameters: String) -> Result<Id> {
        let mut search = (parameters, String::from_utf8_lossy(&request.body).into_owned());
        let text = serde_json::to_string(&search).expect("plain values serialize");
        let bytes = text.len();
        request.account.charge(bytes * 4)?;
        let mut attached = None;
        if bytes > MAX_SEARCH_BYTES_IN_ID {
            // Large searches queue at the coordinator. A long id is better than to lose a page that is ready.
            let is_attached = tokio::select! {
                biased;
                outcome = request.gateway.attach(scroll.pin(), text.into(), request.deadline.left() / 2) => outcome,
                never = request.gateway.keep_open(scroll.pin(), keep_alive) => match never {},
            };
            if is_attached.unwrap_or(false) {
                (search, attached) = (Default::default(), Some(bytes));
            } else if bytes > MAX_SEARCH_BYTES_IN_URL && sends_scroll_ids_in_urls(request.headers) {
                let reason =
                    "the searches of other scrolls leave no room for this one now, and its id would not fit in a URL";
                return Err(ErrorKind::Overloaded.because(reason).into());
            }
        }
        Ok(Id { parameters: search.0, body: search.1, attached, now: scroll.now, cursor: scroll.cursor.clone() })
    }

    /// The parameters and the body, as they were sent.
    async fn search(&self, request: &Request<'_>, pin: Pin) -> Result<(String, String)> {
        let Some(bytes) = self.attached else { return Ok((self.parameters.clone(), self.body.clone())) };
        // Escapes make no search so much longer.
        if bytes > 8 * MAX_SEARCH_BYTES {
            return Err(not_a_scroll_id());
        }
        request.account.charge(bytes * 4)?;
        let text = request.gateway.attachment(pin, bytes, request.deadline.left()).await?;
        let text = text.ok_or_else(|| ErrorKind::PinMissing.because("the scroll has expired or was closed"))?;
        in_proportion_to(bytes * 10, || serde_json::from_str(&text)).map_err(|_| not_a_scroll_id())
    }
}

/// An open scroll.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scroll {
    #[serde(with = "PinUseAsJson")]
    pit: PinUse,
    now: WallTime,
    cursor: Cursor,
}

/// A scroll that has had its first page.
pub struct Begun {
    pub scroll: Scroll,
    pub page: Read<Answer>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "PinUse")]
struct PinUseAsJson {
    pin: Pin,
    keep_alive: Option<Duration>,
}

impl Scroll {
    /// `None` if the search is of no index, and so has nothing to pin.
    ///
    /// If an alias is switched or an index deleted before the first page is read, it begins again, under a pin that
    /// depends on no index.
    pub async fn begin(
        request: &Request<'_>,
        account: &Account,
        body: &SearchBody,
        (keep_alive, min_epoch): (Duration, Option<Epoch>),
    ) -> Result<Option<Begun>> {
        let now = request.deadline.now;
        let at = |pin| Scroll { pit: PinUse { pin, keep_alive: None }, now, cursor: Cursor::default() };
        let mut is_again = false;
        loop {
            // A pin's epoch is at least that of any read before it.
            let options = ReadOptions { min_epoch, pin: None, timeout: request.deadline.left() };
            let choose = |reader| async move { own_fault(what_to_pin(&reader, body)) };
            let Some(ToPin { name, others, unmarked }) =
                crate::reply::transposed(request.read(options, choose).await?)?.value
            else {
                return Ok(None);
            };
            Box::pin(request.gateway.mark_as_sliced(unmarked, request.deadline.left())).await?;
            let indexes = (!std::mem::replace(&mut is_again, true)).then_some((name.as_str(), others));
            let purpose = pins::purpose_of(request, body.chooses_writes);
            let opened = request.gateway.open_pin_for(purpose, indexes, now, keep_alive, request.deadline.left()).await;
            let mut scroll = match opened {
                // It stands for no index by now, or for several.
                Err(Error { kind: ErrorKind::IndexNotFound | ErrorKind::IllegalArgument, .. }) => continue,
                opened => at(opened?),
            };
            let (pin, first) = (scroll.pin(), Box::pin(scroll.next(request, account, body, None)));
            match request.gateway.before_handing_out(pin, first).await {
                Ok(page) => return Ok(Some(Begun { scroll, page })),
                Err(failure) => {
                    scroll.close(request).await;
                    if !failure.is_pin_missing() {
                        return Err(failure);
                    }
                }
            }
        }
    }

    /// The next page, which is empty at the end.
    pub async fn next(
        &mut self,
        request: &Request<'_>,
        account: &Account,
        body: &SearchBody,
        min_epoch: Option<Epoch>,
    ) -> Result<Read<Answer>> {
        let options = ReadOptions { min_epoch, pin: Some(self.pit), timeout: request.deadline.left() };
        let Scroll { now, ref cursor, pit } = *self;
        let read = |reader: Reader| async move {
            if !reader.is_pin_of_scroll(pit.pin) {
                let pinned = reader.pinned_index().ok_or_else(ended)?;
                // A pin ends with its index, so that must be one of the scroll's own.
                let is_foreign = |own: Vec<Arc<Index>>| !own.is_empty() && own.iter().all(|it| it.id != pinned.id);
                if cursor.total.is_none() && body.indexes(&reader).is_ok_and(is_foreign) {
                    return Err(ended());
                }
            }
            own_fault(page(&reader.asked_at(now), body, cursor.clone()).await)
        };
        let read = request.gateway.read_for(account, options, read).await?;
        self.turn(read)
    }

    /// Moves on past a page.
    fn turn(&mut self, read: Read<Result<(Answer, Cursor)>>) -> Result<Read<Answer>> {
        let Read { epoch, stale, expiry, value } = read;
        let (answer, cursor) = value?;
        self.cursor = cursor;
        Ok(Read { epoch, stale, expiry, value: answer })
    }

    /// Those that its search is of.
    pub async fn indexes(&self, request: &Request<'_>, body: &SearchBody) -> Result<Vec<Arc<Index>>> {
        let options = ReadOptions { min_epoch: None, pin: Some(self.pit), timeout: request.deadline.left() };
        request.read(options, |reader| async move { own_fault(body.indexes(&reader)) }).await?.value
    }

    /// That of its epoch.
    pub async fn cluster_version(&self, request: &Request<'_>) -> Result<epochal_compat::ClusterVersion> {
        let options = ReadOptions { min_epoch: None, pin: Some(self.pit), timeout: request.deadline.left() };
        Ok(request.read(options, |reader| async move { Ok(reader.cluster_version()) }).await?.value)
    }

    /// Goes back to the first hit of the index that it is in. It keeps the indexes that the first page chose.
    pub fn rewind(&mut self) {
        self.cursor.after = None;
    }

    /// Whether it is known to have no further hit.
    pub fn is_finished(&self) -> bool {
        self.cursor.total.is_some() && self.cursor.indexes.is_empty()
    }

    /// Of all matches, once it has had its first page.
    pub fn total(&self) -> u64 {
        self.cursor.total.unwrap_or(0)
    }

    /// When it began.
    pub fn now(&self) -> WallTime {
        self.now
    }

    pub fn pin(&self) -> Pin {
        self.pit.pin
    }

    /// If this fails, the pin expires.
    pub async fn close(&self, request: &Request<'_>) {
        request.gateway.abandon_pin(self.pit.pin, request.deadline.left()).await;
    }
}

struct ToPin {
    name: String,
    others: Vec<IndexId>,
    /// See [`Reader::not_marked_as_sliced`].
    unmarked: Vec<IndexId>,
}

/// An alias of one index is pinned by its own name, which the coordinator looks up in the very epoch that it pins.
fn what_to_pin(reader: &Reader, body: &SearchBody) -> Result<Option<ToPin>> {
    let indexes = body.indexes(reader)?;
    let Some((index, others)) = indexes.split_first() else { return Ok(None) };
    let name = match &body.target {
        Target::Index(name) if reader.index(name).is_ok() => name,
        _ => &index.name,
    };
    let unmarked = body.slice_number().map(|_| reader.not_marked_as_sliced(&indexes)).unwrap_or_default();
    Ok(Some(ToPin { name: name.clone(), others: others.iter().map(|other| other.id).collect(), unmarked }))
}

fn ended() -> Error {
    ErrorKind::PinMissing.because("the scroll has ended")
}

async fn page(reader: &Reader, body: &SearchBody, mut cursor: Cursor) -> Result<(Answer, Cursor)> {
    let is_first = cursor.total.is_none();
    let indexes = if is_first { body.resolve_all(reader)? } else { Vec::new() };
    if is_first {
        cursor.indexes = indexes.iter().rev().map(|it| it.index.id.0).collect();
        if let Target::Index(names) = &body.target
            && indexes.iter().any(Resolved::is_filtered)
        {
            cursor.names = Some(body.selection.parts_that_count(names).into());
        }
        if indexes.len() > 1 && body.must_merge_scroll(reader.cluster_version())? {
            cursor.places = vec![None; indexes.len()];
        } else if indexes.len() > 1 && body.pools_statistics {
            cursor.pooled = cursor.indexes.clone();
        }
    }
    if !cursor.places.is_empty() {
        return Box::pin(merged_page(reader, body, cursor)).await;
    }

    let all = reader.indexes();
    let pooled = Vec::from_iter(all.iter().filter(|index| cursor.pooled.contains(&index.id.0)).cloned());
    let reader = &*several::scoring_reader(reader, &body.for_count(), &pooled).await?;
    if indexes.len() > 1 {
        cursor.total = Some(count(reader, body, &indexes).await?);
    }
    let mut page: Option<Answer> = None;
    while let Some(&number) = cursor.indexes.last() {
        let taken = page.as_ref().map_or(0, |page| page.hits.found.hits.len());
        // Clients may take a short page for the last. But a batch of writes is for one index.
        if taken == body.size() || (taken > 0 && body.chooses_writes) {
            break;
        }
        let index = all.iter().find(|index| index.id.0 == number).ok_or_else(ended)?;
        reader.check_open(index)?;
        meter_of(reader).check_time()?;
        let room = body.size() - taken;
        let of_part = body.for_scroll(cursor.after.take(), room, cursor.total.is_none());
        let part = run_on(reader, &of_part, body.resolve(reader, index.clone())?).await?;
        cursor.total.get_or_insert(part.hits.total().0);
        cursor.after = part.hits.found.hits.last().map(|hit| hit.sort.to_vec());
        if part.hits.found.hits.len() < room {
            cursor.indexes.pop();
            cursor.after = None;
        }
        match &mut page {
            Some(page) if taken > 0 => page.hits.append(part.hits),
            _ => page = Some(part),
        }
    }
    let mut answer = match page {
        Some(page) => page,
        None => several::run(reader, body, Vec::new()).await?,
    };
    answer.hits.found.total = Total::Exactly(*cursor.total.get_or_insert(0));
    Ok((answer, cursor))
}

/// A page of a scroll of several indexes whose hits have an order. Each index goes on from its own place.
async fn merged_page(reader: &Reader, body: &SearchBody, mut cursor: Cursor) -> Result<(Answer, Cursor)> {
    if cursor.places.len() != cursor.indexes.len() {
        return Err(not_a_scroll_id());
    }
    let (all, mut indexes) = (reader.indexes(), Vec::new());
    for &number in cursor.indexes.iter().rev() {
        let index = all.iter().find(|index| index.id.0 == number).ok_or_else(ended)?;
        reader.check_open(index)?;
        meter_of(reader).check_time()?;
        indexes.push(body.resolve(reader, index.clone())?);
    }
    let of_page = body.for_scroll(None, body.size(), cursor.total.is_none());
    let mut answer = several::run_from(reader, &of_page, indexes, &cursor.places).await?;
    for (hit, &origin) in answer.hits.found.hits.iter().zip(&answer.hits.origins) {
        cursor.places[origin] = Some(hit.sort.to_vec());
    }
    answer.hits.found.total = Total::Exactly(*cursor.total.get_or_insert(answer.hits.total().0));
    Ok((answer, cursor))
}

async fn count(reader: &Reader, body: &SearchBody, indexes: &[Resolved]) -> Result<u64> {
    let mut total = 0;
    for index in indexes {
        total += run_on(reader, &body.for_count(), index.clone()).await?.hits.total().0;
    }
    Ok(total)
}

/// `_search?scroll=`.
pub async fn begin(mut request: Request<'_>, index: Option<&str>, keep_alive: &str) -> Result<Reply> {
    let keep_alive = pins::parse_keep_alive("scroll", keep_alive)?;
    let min_epoch = request.read_options(None)?.min_epoch;
    let selection = Selection::from_params(&mut request.params)?;
    let parameters = request.params.to_query();
    if parameters.len() + request.body.len() > MAX_SEARCH_BYTES {
        return Err(Failure::illegal(format!("the search of a scroll is limited to {} MB", MAX_SEARCH_BYTES >> 20)));
    }
    let (mut body, typed_keys) = parse_search(&mut request, index)?;
    body.selection = selection;
    let Some(Begun { scroll, page, .. }) =
        Scroll::begin(&request, request.account, &body, (keep_alive, min_epoch)).await?
    else {
        let options = ReadOptions { min_epoch, pin: None, timeout: request.deadline.left() };
        let body = &body;
        let nothing = |reader| async move { own_fault(several::run(&reader, body, Vec::new()).await) };
        return Ok(render(&request, request.read(options, nothing).await?, body, None, typed_keys));
    };
    let id = Box::pin(Id::new(&request, &scroll, keep_alive, parameters));
    let id = request.gateway.before_handing_out(scroll.pin(), id).await;
    let outcome = id
        .and_then(|id| reply(&request, scroll.pin(), &id, page, &body, typed_keys)?.unless_backed_up(request.account));
    if outcome.is_err() {
        scroll.close(&request).await;
    }
    outcome.map(|reply| reply.telling_of(request.gateway.untold(scroll.pin())))
}

/// `_search/scroll`.
pub async fn resume(mut request: Request<'_>, in_path: Option<&str>) -> Result<Reply> {
    let mut given = request.object("scroll")?;
    let in_url = request.params.take("scroll_id").map(String::from).or(in_path.map(String::from));
    let id =
        given.read("scroll_id", json::string)?.or(in_url).ok_or_else(|| Failure::invalid("scrollId is missing"))?;
    let in_url = request.params.take("scroll").map(String::from);
    let keep_alive = given.read("scroll", json::string)?.or(in_url);
    let keep_alive = keep_alive.map(|time| pins::parse_keep_alive("scroll", &time)).transpose()?;
    given.finish()?;
    let total_as_number = request.params.flag("rest_total_hits_as_int")?.unwrap_or(false);
    let min_epoch = request.read_options(None)?.min_epoch;
    request.params.finish()?;

    let pit = PinUse { pin: pin_of(&id)?, keep_alive };
    request.account.charge(id.len() * ID_EXPANSION)?;
    let id = in_proportion_to(id.len() * 10, || decode(&id)).ok_or_else(not_a_scroll_id)?;
    let (parameters, body) = id.search(&request, pit.pin).await?;
    let mut original = Request { params: Params::parse(&parameters)?, body: body.into(), ..request };
    let (mut body, typed_keys) = parse_search(&mut original, id.cursor.names.as_deref())?;
    body.total_as_number = total_as_number;
    let mut scroll = Scroll { pit, now: id.now, cursor: id.cursor };
    let page = scroll.next(&original, original.account, &body, min_epoch).await?;
    reply(&original, pit.pin, &Id { cursor: scroll.cursor, ..id }, page, &body, typed_keys)
}

/// `DELETE _search/scroll`.
pub async fn clear(mut request: Request<'_>, in_path: Option<&str>) -> Result<Reply> {
    let mut given = request.object("clear scroll")?;
    let in_url = request.params.take("scroll_id");
    let in_url = in_url.as_deref().or(in_path).into_iter().flat_map(|ids| ids.split(',')).map(String::from);
    let ids = given.read("scroll_id", json::strings)?.unwrap_or_else(|| in_url.collect());
    given.finish()?;
    request.params.finish()?;
    if ids.is_empty() || ids.iter().any(|id| id == "_all") {
        return Err(Failure::invalid("name the scrolls, or end them all with [DELETE /_search/point_in_time/_all]"));
    }
    // Some clients send the id of every page.
    let pins = ids.iter().map(|id| pin_of(id)).collect::<Result<BTreeSet<_>>>()?;
    pins::check_count("scroll_id", pins.len())?;
    let were_open = request.gateway.close_pins(Vec::from_iter(pins), request.deadline.left()).await?;
    let freed = were_open.into_iter().filter(|&was_open| was_open).count();
    let body = json!({"succeeded": true, "num_freed": freed});
    Ok(Reply::new(if freed == 0 { 404 } else { 200 }, body.to_string().into_bytes()))
}

/// Also returns `typed_keys`.
fn parse_search(request: &mut Request<'_>, index: Option<&str>) -> Result<(SearchBody, bool)> {
    let before = request.account.charged();
    let mut body = SearchBody::parse(request.search_object("search")?, index, &mut request.params)?;
    body.bytes = request.account.charged() - before;
    let typed_keys = take_common_params(request, std::slice::from_mut(&mut body))?;
    request.params.finish()?;
    if let Some(timeout) = body.timeout {
        request.deadline.set(timeout);
    }
    body.check_scroll().map(|()| (body, typed_keys))
}

fn reply(
    request: &Request<'_>,
    pin: Pin,
    id: &Id,
    page: Read<Answer>,
    body: &SearchBody,
    typed_keys: bool,
) -> Result<Reply> {
    let id = serde_json::to_vec(id).expect("plain values serialize");
    request.account.charge(id.len() * 4)?;
    let id = pins::encode(pin) + &BASE64_URL_SAFE_NO_PAD.encode(id);
    Ok(render(request, page.map(Ok), body, Some(id), typed_keys))
}

fn render(
    request: &Request<'_>,
    page: Read<Result<Answer>>,
    body: &SearchBody,
    id: Option<String>,
    typed_keys: bool,
) -> Reply {
    Reply::of_read(page, |answer, snapshot| {
        let mut out = vec![b'{'];
        if let Some(id) = id {
            emit!(&mut out, r#""_scroll_id":"#, Quoted(id), ",");
        }
        let took_ms = request.deadline.took_ms();
        in_proportion_to(request.account.total(), || answer.write_members(&mut out, body, took_ms, typed_keys));
        emit!(&mut out, snapshot, "}");
        Reply::new(200, out)
    })
}

fn pin_of(id: &str) -> Result<Pin> {
    id.get(..PIN_CHARACTERS)
        .and_then(|pin| pins::decode(pin).ok())
        .filter(|pin| !pin.chooses_writes())
        .ok_or_else(not_a_scroll_id)
}

fn decode(id: &str) -> Option<Id> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(id.get(PIN_CHARACTERS..)?).ok()?;
    serde_json::from_slice(&bytes).ok().filter(|id: &Id| id.cursor.total.is_some())
}
