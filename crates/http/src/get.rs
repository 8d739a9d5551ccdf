//! Documents by id: `_doc`, `_source` and `_mget`.

use crate::failure::{Failure, Result, own_fault};
use crate::json::{self, Object};
use crate::reply::{Quoted, Reply, emit, separated};
use crate::request::Request;
use crate::write::VersionType;
use crate::{PRIMARY_TERM, in_proportion_to, manage::indexes, source_filter};
use epochal_gateway::{Read, Reader};
use epochal_model::{Document, Error, ErrorKind, Index, SourceFilter};
use serde_json::Value as Json;
use std::sync::Arc;

const MAX_DOCUMENTS: usize = 65_536;

/// Neighbours in a request that can be looked up together.
#[derive(Debug, PartialEq)]
struct Lookup {
    index: String,
    wishes: Wishes,
    ids: Vec<String>,
}

/// What is said about a document besides its index and id.
#[derive(Clone, Debug, Default, PartialEq)]
struct Wishes {
    source: Option<SourceFilter>,
    stored_fields: Option<Vec<String>>,
    routing: Option<String>,
    version: Option<u64>,
}

/// What a [`Lookup`] found.
struct Found {
    index: Arc<Index>,
    /// One for each id.
    documents: Vec<Option<Document>>,
    /// Likewise, or none if no stored fields were asked for.
    fields: Vec<Json>,
}

impl Lookup {
    async fn run(&self, reader: &Reader) -> Result<Found> {
        let Wishes { source, stored_fields, routing, version } = &self.wishes;
        let index = indexes::find(reader, &self.index)?;
        let hides_source = stored_fields.as_ref().is_some_and(|names| !names.iter().any(|name| name == "_source"));
        let filter = source.as_ref().unwrap_or(if hides_source { &SourceFilter::Nothing } else { &SourceFilter::All });
        let mut documents = reader.get(&index, &self.ids, filter).await?;
        for document in &mut documents {
            document.take_if(|document| document.routing.is_some() && document.routing != *routing);
        }
        if let Some(wanted) = *version
            && let Some(Document { id, version, .. }) = documents.iter().flatten().find(|it| it.version != wanted)
        {
            let reason = format!("[{id}]: version conflict, current version [{version}] is different than [{wanted}]");
            return Err(ErrorKind::VersionConflict.because(reason).into());
        }
        let mut fields = Vec::new();
        if let Some(names) = stored_fields {
            let values = |whole: Document| Some(epochal_source::stored_values(&index.schema, &whole.source?, names));
            let wholes = reader.get(&index, &self.ids, &SourceFilter::All).await?;
            fields.extend(wholes.into_iter().map(|whole| whole.and_then(values).unwrap_or_default()));
        }
        Ok(Found { index, documents, fields })
    }
}

pub async fn document(request: Request<'_>, index: &str, id: &str) -> Result<Reply> {
    Ok(Reply::of_read(read_one(request, index, id).await?, |found, snapshot| {
        let mut out = vec![b'{'];
        write_members(&mut out, &found, 0, id);
        emit!(&mut out, snapshot, "}");
        Reply::new(if found.documents[0].is_some() { 200 } else { 404 }, out)
    }))
}

pub async fn source(request: Request<'_>, index: &str, id: &str) -> Result<Reply> {
    Ok(Reply::of_read(read_one(request, index, id).await?, |mut found, _| match found.documents.remove(0) {
        Some(Document { source: Some(source), .. }) => Reply::new(200, source.into()),
        Some(_) => Failure::invalid("fetching source can not be disabled").into(),
        None => {
            Failure::new(404, "resource_not_found_exception", format!("Document not found [{index}]/[{id}]")).into()
        }
    }))
}

async fn read_one(mut request: Request<'_>, index: &str, id: &str) -> Result<Read<Result<Found>>> {
    // A read wants the very version that it names, however that was numbered.
    VersionType::take(&mut request.params)?;
    let wishes = Wishes { version: request.params.number("version")?, ..take_params(&mut request)? };
    let lookup = &Lookup { index: index.to_owned(), wishes, ids: vec![id.to_owned()] };
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    Ok(request.gateway.read(options, |reader| async move { own_fault(lookup.run(&reader).await) }).await?)
}

pub async fn multi_get(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let wishes = take_params(&mut request)?;
    let lookups = &parse_lookups(request.object("mget")?, index, &wishes)?;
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
        let bytes = room_for(results.iter().flatten().flat_map(|found| &found.documents).flatten());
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

fn take_params(request: &mut Request<'_>) -> Result<Wishes> {
    // Every read is fresh, whatever these say.
    request.params.flag("realtime")?;
    request.params.flag("refresh")?;
    Ok(Wishes {
        source: source_filter::from_params(&mut request.params)?,
        stored_fields: request.params.take("stored_fields").map(|names| names.split(',').map(String::from).collect()),
        routing: request.params.take("routing").map(String::from),
        version: None,
    })
}

fn parse_lookups(mut body: Object, index: Option<&str>, defaults: &Wishes) -> Result<Vec<Lookup>> {
    let docs = body.read("docs", json::array)?.unwrap_or_default();
    let ids = body.read("ids", json::array)?.unwrap_or_default();
    body.finish()?;
    match docs.len() + ids.len() {
        0 => return Err(Failure::invalid("no documents to get")),
        1..=MAX_DOCUMENTS => {}
        _ => return Err(Failure::illegal(format!("[mget] is limited to {MAX_DOCUMENTS} documents"))),
    }

    let mut lookups: Vec<Lookup> = Vec::new();
    let mut add = |own_index: Option<String>, id: Json, wishes: &Wishes| {
        let index = own_index.as_deref().or(index).ok_or_else(|| Failure::invalid("index is missing for a doc"))?;
        let id = json::string("_id", id)?;
        match lookups.last_mut() {
            Some(last) if last.index == index && last.wishes == *wishes => last.ids.push(id),
            _ => lookups.push(Lookup { index: indexes::single(index)?.into(), wishes: wishes.clone(), ids: vec![id] }),
        }
        Ok::<_, Failure>(())
    };
    for doc in docs {
        let mut doc = Object::new("docs", doc)?;
        let wishes = Wishes {
            source: doc.read("_source", source_filter::from_json)?.or_else(|| defaults.source.clone()),
            stored_fields: doc.read("stored_fields", json::strings)?.or_else(|| defaults.stored_fields.clone()),
            routing: doc.read("routing", json::string)?.or_else(|| defaults.routing.clone()),
            version: None,
        };
        let id = doc.take("_id").ok_or_else(|| Failure::invalid("id is missing for a doc"))?;
        add(doc.read("_index", json::string)?, id, &wishes)?;
        doc.finish()?;
    }
    ids.into_iter().try_for_each(|id| add(None, id, defaults))?;
    Ok(lookups)
}

fn write_lookup(out: &mut Vec<u8>, (lookup, result): (&Lookup, &Result<Found>)) {
    separated(out, lookup.ids.iter().enumerate(), |out, (place, id)| {
        out.push(b'{');
        match result {
            Ok(found) => write_members(out, found, place, id),
            Err(failure) => {
                emit!(out, r#""_index":"#, Quoted(&lookup.index), r#","_id":"#, Quoted(id), ",");
                failure.write_error(out);
            }
        }
        out.push(b'}');
    });
}

fn write_members(out: &mut Vec<u8>, found: &Found, place: usize, id: &str) {
    emit!(out, r#""_index":"#, Quoted(&found.index.name), r#","_id":"#, Quoted(id));
    let Some(document) = &found.documents[place] else { return emit!(out, r#","found":false"#) };
    emit!(out, r#","_version":"#, document.version, r#","_seq_no":"#, document.seq);
    emit!(out, r#","_primary_term":"#, PRIMARY_TERM, r#","_epoch":"#, document.epoch.0, r#","found":true"#);
    if let Some(routing) = &document.routing {
        emit!(out, r#","_routing":"#, Quoted(routing));
    }
    if let Some(fields) = found.fields.get(place).and_then(Json::as_object).filter(|fields| !fields.is_empty()) {
        emit!(out, r#","fields":"#, Quoted(fields));
    }
    if let Some(source) = &document.source {
        emit!(out, r#","_source":"#, &source[..]);
    }
}

#[test]
fn neighbours_that_ask_alike_are_looked_up_together() {
    let docs = serde_json::json!({"docs": [{"_id": 1}, {"_id": "2", "_index": "a"}, {"_id": "3", "_source": false}]});
    let lookups = parse_lookups(Object::new("mget", docs).unwrap(), Some("a"), &Wishes::default()).unwrap();
    let bare = Wishes { source: Some(SourceFilter::Nothing), ..Wishes::default() };
    let expected = [
        Lookup { index: "a".into(), wishes: Wishes::default(), ids: vec!["1".into(), "2".into()] },
        Lookup { index: "a".into(), wishes: bare, ids: vec!["3".into()] },
    ];
    assert_eq!(lookups, expected);
}
