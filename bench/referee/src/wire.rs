//! The JSON of docs/api.md. Requests are written by hand, as they are on the hot path.

use crate::history::{Failure, Outcome, Snapshot, Write};
use crate::http::{Request, Response};
use crate::market::{Details, EditKind, Listing, Market, Search, Sort, Word};
use crate::sale;
use crate::target::Target;
use serde::Deserialize;
use serde::de::IgnoredAny;

pub const FACET_SIZE: usize = 10;

pub const MAPPINGS: &str = r#"{"properties": {
    "title": {"type": "text"}, "tags": {"type": "keyword", "doc_values": false},
    "category": {"type": "keyword"}, "seller": {"type": "keyword", "doc_values": false},
    "price": {"type": "integer"}, "rank": {"type": "integer"}, "listed_at": {"type": "long"},
    "rev": {"type": "integer", "index": false, "doc_values": false}}}"#;

/// Those of a workload. With details, sellers are counted and collapsed by.
pub fn mappings(market: &Market) -> String {
    let details = r#""seller": {"type": "keyword"}, "brand": {"type": "text"}, "description": {"type": "text"},
    "maker": {"type": "keyword"}, "colour": {"type": "keyword"}, "material": {"type": "keyword"},
    "style": {"type": "keyword"}, "size": {"type": "keyword"}"#;
    match market.workload.corpus.details {
        true => MAPPINGS.replace(r#""seller": {"type": "keyword", "doc_values": false}"#, details),
        false => MAPPINGS.into(),
    }
}

pub fn text(market: &Market, words: &[Word]) -> String {
    spell(words, " ", |word, out| market.spell_word(word, out))
}

fn tags(market: &Market, tags: &[Word]) -> String {
    format!("\"{}\"", spell(tags, "\",\"", |tag, out| market.spell_tag(tag, out)))
}

fn spell(words: &[Word], separator: &str, spell_one: impl Fn(Word, &mut String)) -> String {
    let mut out = String::with_capacity(words.len() * 12);
    for (place, &word) in words.iter().enumerate() {
        out.push_str(if place > 0 { separator } else { "" });
        spell_one(word, &mut out);
    }
    out
}

/// The whole document, or `None` if the revision deletes it.
pub fn document(market: &Market, id: u64, rev: u32) -> Option<String> {
    fields(market, id, rev, EditKind::Relist)
}

/// The fields that an edit of this kind changes.
fn fields(market: &Market, id: u64, rev: u32, kind: EditKind) -> Option<String> {
    Some(fields_of(market, market.listing_for(id, rev, kind)?, rev, kind))
}

/// The same, of a listing that is at hand.
pub fn fields_of(market: &Market, listing: Listing, rev: u32, kind: EditKind) -> String {
    let title = || match &listing.details {
        None => format!(r#""title":"{}""#, text(market, &listing.title)),
        Some(it) => {
            format!(r#""title":"{}","description":"{}""#, text(market, &listing.title), text(market, &it.description))
        }
    };
    let details = || {
        let Details { brand, colour, material, style, size, .. } = listing.details.as_ref()?;
        Some(format!(
            ",\"brand\":\"{}\",\"maker\":\"b{brand}\",\"colour\":\"k{colour}\",\"material\":\"m{material}\",\
             \"style\":\"y{style}\",\"size\":\"z{size}\"",
            text(market, &[*brand])
        ))
    };
    let tags = || format!(r#""tags":[{}]"#, tags(market, &listing.tags));
    let Listing { category, seller, price, rank, listed_at, .. } = listing;
    match kind {
        EditKind::Price => format!(r#"{{"price":{price},"rev":{rev}}}"#),
        EditKind::Rank => format!(r#"{{"rank":{rank},"rev":{rev}}}"#),
        EditKind::Title => format!(r#"{{{},"rev":{rev}}}"#, title()),
        EditKind::Tags => format!(r#"{{{},"rev":{rev}}}"#, tags()),
        EditKind::Relist | EditKind::Delete => format!(
            "{{{},{},\"category\":\"c{category}\",\"seller\":\"s{seller}\",\"price\":{price},\"rank\":{rank},\
             \"listed_at\":{listed_at},\"rev\":{rev}{}}}",
            title(),
            tags(),
            details().unwrap_or_default()
        ),
    }
}

/// The fields that a write sends, and whether they are a partial update. `None` if it deletes.
pub fn edit(market: &Market, &Write { id, rev, before, .. }: &Write) -> Option<(String, bool)> {
    if before.is_some_and(|before| sale::joins(before, rev)) {
        return Some((fields(market, id, rev, EditKind::Tags)?, true));
    }
    let kind = market.edit_kind(id, rev);
    let partial = kind != EditKind::Relist && before.map(|before| before + 1) == Some(rev);
    Some((fields(market, id, rev, if partial { kind } else { EditKind::Relist })?, partial))
}

/// One `_bulk` request, or a single-document request for a single write.
pub fn write_request(target: &Target, writes: &[Write]) -> Request {
    let market = &target.market;
    let mut lines = String::new();
    for write @ Write { id, .. } in writes {
        let (action, method, endpoint, body) = match edit(market, write) {
            None => ("delete", "DELETE", "_doc", String::new()),
            Some((changed, true)) => ("update", "POST", "_update", format!("{{\"doc\":{changed}}}\n")),
            Some((whole, false)) => ("index", "PUT", "_doc", whole + "\n"),
        };
        if writes.len() == 1 {
            return target.request(method, &format!("/{endpoint}/{id}"), body);
        }
        lines += &format!("{{\"{action}\":{{\"_id\":\"{id}\"}}}}\n{body}");
    }
    target.request("POST", "/_bulk", lines)
}

#[derive(Deserialize)]
pub struct BulkAnswer {
    pub items: Vec<Item>,
}

#[derive(Deserialize)]
pub struct Item {
    #[serde(alias = "index", alias = "update", alias = "delete")]
    pub result: WriteResult,
}

#[derive(Deserialize)]
pub struct WriteResult {
    #[serde(default)]
    pub status: u16,
    pub error: Option<serde_json::Value>,
    #[serde(rename = "_epoch")]
    epoch: Option<u64>,
}

/// The outcome of each of the `count` writes of a `write_request`. The peer's epochs are all 0.
pub fn outcomes(response: Result<Response, Failure>, count: usize, peer: bool) -> Vec<Outcome> {
    let outcome = |status, epoch: Option<u64>| match status {
        200 | 201 => epoch.or(peer.then_some(0)).map_or(Outcome::Unknown(Failure::Malformed), Outcome::Acknowledged),
        400..=499 => Outcome::Refused(Failure::Status(status)),
        503 if !peer => Outcome::Refused(Failure::Status(status)),
        _ => Outcome::Unknown(Failure::Status(status)),
    };
    let shared = match response {
        Err(Failure::Connect) => Outcome::Refused(Failure::Connect),
        Err(failure) => Outcome::Unknown(failure),
        // Any other 500 is a bug, and must not pass for the status that the contract gives an unknown outcome.
        Ok(Response { status: 500, body, .. }) if !peer && !says_outcome_unknown(&body) => {
            Outcome::Unknown(Failure::Malformed)
        }
        Ok(Response { status, body, .. }) if count == 1 || status != 200 => {
            outcome(status, serde_json::from_slice::<WriteResult>(&body).ok().and_then(|result| result.epoch))
        }
        Ok(Response { body, .. }) => match serde_json::from_slice(&body) {
            Ok(BulkAnswer { items }) if items.len() == count => {
                return items.iter().map(|item| outcome(item.result.status, item.result.epoch)).collect();
            }
            _ => Outcome::Unknown(Failure::Malformed),
        },
    };
    vec![shared; count]
}

fn says_outcome_unknown(body: &[u8]) -> bool {
    let answer: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
    answer["error"]["type"] == "outcome_unknown_exception"
}

/// The clauses of a `bool` for all that a search asks besides its words.
pub fn filter_clauses(market: &Market, search: &Search) -> Vec<String> {
    let tag = |&tag: &Word| format!(r#"{{"term":{{"tags":{}}}}}"#, tags(market, &[tag]));
    let mut filters: Vec<String> = search.tags.iter().map(tag).collect();
    filters.extend(search.category.map(|category| format!(r#"{{"term":{{"category":"c{category}"}}}}"#)));
    filters.extend(search.price.map(|(low, high)| format!(r#"{{"range":{{"price":{{"gte":{low},"lte":{high}}}}}}}"#)));
    let mut clauses = Vec::new();
    if !filters.is_empty() {
        clauses.push(format!(r#""filter":[{}]"#, filters.join(",")));
    }
    clauses.extend(search.without_tag.map(|without| format!(r#""must_not":[{}]"#, tag(&without))));
    clauses
}

pub fn search_body(market: &Market, search: &Search) -> String {
    let mut clauses = filter_clauses(market, search);
    if !search.words.is_empty() {
        let words = text(market, &search.words);
        let operator = if search.any_word { "or" } else { "and" };
        clauses.insert(0, format!(r#""must":[{{"match":{{"title":{{"query":"{words}","operator":"{operator}"}}}}}}]"#));
    }
    let sort = match search.sort {
        Sort::Score => "",
        Sort::Rank => r#","sort":[{"rank":"desc"}]"#,
        Sort::PriceAsc => r#","sort":[{"price":"asc"}]"#,
        Sort::PriceDesc => r#","sort":[{"price":"desc"}]"#,
        Sort::Newest => r#","sort":[{"listed_at":"desc"}]"#,
    };
    let facet = search
        .facet
        .then(|| format!(r#","aggs":{{"categories":{{"terms":{{"field":"category","size":{FACET_SIZE}}}}}}}"#));
    let page = market.workload.searches.page;
    let limit = market.workload.searches.count_up_to;
    let head = format!(r#""size":{page},"from":{},"track_total_hits":{limit}"#, search.from);
    let clauses = clauses.join(",");
    let facet = facet.unwrap_or_default();
    format!(r#"{{{head},"_source":["title","price","rev"],"query":{{"bool":{{{clauses}}}}}{sort}{facet}}}"#)
}

/// Reads no more of a search's answer than its snapshot, and hands the answer back.
pub fn snapshot(response: Result<Response, Failure>, peer: bool) -> Result<(Snapshot, Vec<u8>), Failure> {
    #[derive(Deserialize)]
    struct Envelope {
        epoch: Option<u64>,
        stale: Option<bool>,
        timed_out: bool,
        _shards: Shards,
        #[serde(rename = "hits")]
        _hits: IgnoredAny,
    }
    #[derive(Deserialize)]
    struct Shards {
        failed: u64,
    }
    let Response { status, body, .. } = response?;
    if status != 200 {
        return Err(Failure::Status(status));
    }
    let envelope: Envelope = serde_json::from_slice(&body).map_err(|_| Failure::Malformed)?;
    if envelope.timed_out || envelope._shards.failed > 0 {
        return Err(Failure::Partial);
    }
    let epoch = envelope.epoch.or(peer.then_some(0)).ok_or(Failure::Malformed)?;
    Ok((Snapshot { epoch, stale: envelope.stale.unwrap_or(false) }, body))
}
