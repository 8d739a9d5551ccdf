//! Documents by id: `_doc`, `_source` and `_mget`.

use crate::failure::{Failure, Result, own_fault};
use crate::json::{self, Object};
use crate::reply::{Quoted, Reply, emit, separated};
use crate::request::Request;
use crate::{PRIMARY_TERM, in_proportion_to, indexes, source_filter};
use epochal_gateway::{Read, Reader};
use epochal_model::{Document, Error, SourceFilter};
use serde_json::Value as Json;

const MAX_DOCUMENTS: usize = 65_536;

/// Neighbours in a request that can be looked up together.
#[derive(Debug, PartialEq)]
struct Lookup {
    index: String,
    filter: SourceFilter,
    ids: Vec<String>,
}

impl Lookup {
    async fn run(&self, reader: &Reader) -> Result<Vec<Option<Document>>> {
        let index = indexes::find(reader, &self.index)?;
        Ok(reader.get(&index, &self.ids, &self.filter).await?)
    }
}

pub async fn document(request: Request<'_>, index: &str, id: &str) -> Result<Reply> {
    Ok(Reply::of_read(read_one(request, index, id).await?, |document, snapshot| {
        let mut out = vec![b'{'];
        write_members(&mut out, index, id, document.as_ref());
        emit!(&mut out, snapshot, "}");
        Reply::new(if document.is_some() { 200 } else { 404 }, out)
    }))
}

pub async fn source(request: Request<'_>, index: &str, id: &str) -> Result<Reply> {
    Ok(Reply::of_read(read_one(request, index, id).await?, |document, _| match document {
        Some(Document { source: Some(source), .. }) => Reply::new(200, source.into()),
        Some(_) => Failure::invalid("fetching source can not be disabled").into(),
        None => {
            Failure::new(404, "resource_not_found_exception", format!("Document not found [{index}]/[{id}]")).into()
        }
    }))
}

async fn read_one(mut request: Request<'_>, index: &str, id: &str) -> Result<Read<Result<Option<Document>>>> {
    let lookup = &Lookup { index: index.to_owned(), filter: take_params(&mut request)?, ids: vec![id.to_owned()] };
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let get = |reader| async move { own_fault(lookup.run(&reader).await.map(|mut found| found.pop().flatten())) };
    Ok(request.gateway.read(options, get).await?)
}

pub async fn multi_get(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let filter = take_params(&mut request)?;
    let lookups = &parse_lookups(request.object("mget")?, index, &filter)?;
    let options = request.read_options(None)?;
    request.params.finish()?;
    let get_all = |reader| async move {
        let mut results = Vec::with_capacity(lookups.len());
        for lookup in lookups {
            results.push(own_fault(lookup.run(&reader).await)?);
        }
        Ok::<_, Error>(Ok(results))
    };
    Ok(Reply::of_read(request.gateway.read(options, get_all).await?, |results, snapshot| {
        let bytes = room_for(results.iter().flatten().flatten().flatten());
        let mut out = Vec::with_capacity(bytes);
        emit!(&mut out, r#"{"docs":["#);
        in_proportion_to(bytes, || separated(&mut out, lookups.iter().zip(&results), write_lookup));
        emit!(&mut out, "]", snapshot, "}");
        Reply::new(200, out)
    }))
}

/// About how many bytes these take in a response.
pub fn room_for<'a>(documents: impl IntoIterator<Item = &'a Document>) -> usize {
    const WRAPPING_BYTES: usize = 128;
    let source_bytes = |document: &Document| document.source.as_ref().map_or(0, |source| source.len());
    documents.into_iter().map(|document| WRAPPING_BYTES + source_bytes(document)).sum()
}

fn take_params(request: &mut Request<'_>) -> Result<SourceFilter> {
    // Every read is fresh, whatever these say.
    request.params.flag("realtime")?;
    request.params.flag("refresh")?;
    Ok(source_filter::from_params(&mut request.params)?.unwrap_or_default())
}

fn parse_lookups(mut body: Object, index: Option<&str>, filter: &SourceFilter) -> Result<Vec<Lookup>> {
    let docs = body.read("docs", json::array)?.unwrap_or_default();
    let ids = body.read("ids", json::array)?.unwrap_or_default();
    body.finish()?;
    match docs.len() + ids.len() {
        0 => return Err(Failure::invalid("no documents to get")),
        1..=MAX_DOCUMENTS => {}
        _ => return Err(Failure::illegal(format!("[mget] is limited to {MAX_DOCUMENTS} documents"))),
    }

    let mut lookups: Vec<Lookup> = Vec::new();
    let mut add = |own_index: Option<String>, id: Json, own_filter: Option<SourceFilter>| {
        let index = own_index.as_deref().or(index).ok_or_else(|| Failure::invalid("index is missing for a doc"))?;
        let (id, filter) = (json::string("_id", id)?, own_filter.as_ref().unwrap_or(filter));
        match lookups.last_mut() {
            Some(last) if last.index == index && last.filter == *filter => last.ids.push(id),
            _ => lookups.push(Lookup { index: indexes::single(index)?.into(), filter: filter.clone(), ids: vec![id] }),
        }
        Ok::<_, Failure>(())
    };
    for doc in docs {
        let mut doc = Object::new("docs", doc)?;
        add(doc.read("_index", json::string)?, doc.require("_id")?, doc.read("_source", source_filter::from_json)?)?;
        doc.finish()?;
    }
    ids.into_iter().try_for_each(|id| add(None, id, None))?;
    Ok(lookups)
}

fn write_lookup(out: &mut Vec<u8>, (lookup, result): (&Lookup, &Result<Vec<Option<Document>>>)) {
    separated(out, lookup.ids.iter().enumerate(), |out, (place, id)| {
        out.push(b'{');
        match result {
            Ok(documents) => write_members(out, &lookup.index, id, documents[place].as_ref()),
            Err(failure) => {
                emit!(out, r#""_index":"#, Quoted(&lookup.index), r#","_id":"#, Quoted(id), ",");
                failure.write_error(out);
            }
        }
        out.push(b'}');
    });
}

fn write_members(out: &mut Vec<u8>, index: &str, id: &str, document: Option<&Document>) {
    emit!(out, r#""_index":"#, Quoted(index), r#","_id":"#, Quoted(id));
    let Some(document) = document else { return emit!(out, r#","found":false"#) };
    emit!(out, r#","_version":"#, document.version, r#","_seq_no":"#, document.seq);
    emit!(out, r#","_primary_term":"#, PRIMARY_TERM, r#","_epoch":"#, document.epoch.0, r#","found":true"#);
    if let Some(source) = &document.source {
        emit!(out, r#","_source":"#, &source[..]);
    }
}

#[test]
fn neighbours_that_ask_alike_are_looked_up_together() {
    let docs = serde_json::json!({"docs": [{"_id": 1}, {"_id": "2", "_index": "a"}, {"_id": "3", "_source": false}]});
    let lookups = parse_lookups(Object::new("mget", docs).unwrap(), Some("a"), &SourceFilter::All).unwrap();
    let expected = [
        Lookup { index: "a".into(), filter: SourceFilter::All, ids: vec!["1".into(), "2".into()] },
        Lookup { index: "a".into(), filter: SourceFilter::Nothing, ids: vec!["3".into()] },
    ];
    assert_eq!(lookups, expected);
}
