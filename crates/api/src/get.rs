//! Documents by id: `_doc`, `_source` and `_mget`.

use crate::documents::{PRIMARY_TERM, WRAPPING_BYTES, room_for, stored_values};
use crate::names;
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use crate::write::VersionType;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::source_filter;
use epochal_gateway::{Read, Reader, Visible};
use epochal_model::{Document, Error, ErrorKind, Index, SourceFilter};
use epochal_platform::in_proportion_to;
use serde_json::Value as Json;
use std::sync::Arc;

const MAX_DOCUMENTS: usize = 65_536;
/// How Java's high-level client says that it asks for none.
const ANY_VERSION: i64 = -3;

/// Neighbours in a request that can be looked up together.
#[derive(Debug, PartialEq)]
struct Lookup {
    index: String,
    wishes: Wishes,
    ids: Vec<String>,
}

/// What is said about a document besides its index and id. What the URL says is shared by all.
#[derive(Clone, Debug, Default, PartialEq)]
struct Wishes {
    source: Option<Arc<SourceFilter>>,
    stored_fields: Option<Arc<Vec<String>>>,
    routing: Option<Arc<String>>,
    version: Option<u64>,
}

/// What a [`Lookup`] found.
struct Found {
    index: Arc<Index>,
    /// One for each id.
    documents: Vec<Option<Document>>,
    /// Likewise, as JSON, or none if no stored fields were asked for or there are none.
    fields: Vec<Vec<u8>>,
}

impl Lookup {
    async fn run(&self, reader: &Reader) -> Result<Found> {
        let Wishes { source, stored_fields, routing, version } = &self.wishes;
        let meter = meter_of(reader);
        meter.check_time()?;
        let index = names::find(reader, &self.index)?;
        let routing = reader.routing(&self.index, &index, routing.as_deref().map(String::as_str))?;
        let hides_source = stored_fields.as_ref().is_some_and(|names| !names.iter().any(|name| name == "_source"));
        let filter =
            source.as_deref().unwrap_or(if hides_source { &SourceFilter::Nothing } else { &SourceFilter::All });
        let mut documents = reader.get(&index, &self.ids, filter).await?;
        for document in &mut documents {
            document.take_if(|document| !document.is_reached_by(routing));
        }
        if let Some(wanted) = *version
            && let Some(Document { id, version, .. }) = documents.iter().flatten().find(|it| it.version != wanted)
        {
            let reason = format!("[{id}]: version conflict, current version [{version}] is different than [{wanted}]");
            return Err(ErrorKind::VersionConflict.because(reason).into());
        }
        let mut fields = Vec::new();
        if let Some(names) = stored_fields.as_ref().filter(|_| index.schema.iter().any(|(_, field)| field.stored)) {
            for whole in reader.get(&index, &self.ids, &SourceFilter::All).await? {
                let visible = whole.map(|whole| reader.visible(&index, &whole)).transpose()?;
                fields.push(stored_values(&index, visible.as_ref().map_or(&[], Visible::indexed), names, meter)?);
            }
        }
        documents.iter_mut().flatten().try_for_each(|document| reader.show_source(&index, filter, document))?;
        meter.spend(room_for(documents.iter().flatten()))?;
        Ok(Found { index, documents, fields })
    }

    /// What it takes of the response, whether or not it finds anything. An error is repeated for each id.
    fn room_for(&self, result: &Result<Found>) -> usize {
        let error = result.as_ref().map_or_else(|failure| 4 * failure.reason.len(), |_| 0);
        self.ids.iter().map(|id| WRAPPING_BYTES + error + escaped_len(&self.index) + escaped_len(id)).sum()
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
    Ok(request.read(options, |reader| async move { own_fault(lookup.run(&reader).await) }).await?)
}

pub async fn multi_get(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let wishes = take_params(&mut request)?;
    let lookups = &parse_lookups(request.object("mget")?, index, &wishes, request.meter())?;
    let options = request.read_options(None)?;
    request.params.finish()?;
    let get_all = |reader: Reader| async move {
        let mut results = Vec::with_capacity(lookups.len());
        for lookup in lookups {
            let result = own_fault(lookup.run(&reader).await)?;
            reader.account().charge(lookup.room_for(&result))?;
            results.push(result);
        }
        Ok::<_, Error>(Ok(results))
    };
    Ok(Reply::of_read(request.read(options, get_all).await?, |results, snapshot| {
        let bytes = room_for(results.iter().flatten().flat_map(|found| &found.documents).flatten());
        let mut out = Vec::with_capacity(bytes);
        emit!(&mut out, r#"{"docs":["#);
        in_proportion_to(bytes, || separated(&mut out, lookups.iter().zip(&results), write_lookup));
        emit!(&mut out, "]", snapshot, "}");
        Reply::new(200, out)
    }))
}

fn take_params(request: &mut Request<'_>) -> Result<Wishes> {
    // Every read is fresh, whatever these say.
    request.params.flag("realtime")?;
    request.params.flag("refresh")?;
    Ok(Wishes {
        source: source_filter::from_params(&mut request.params)?.map(Arc::new),
        stored_fields: request
            .params
            .take("stored_fields")
            .map(|names| Arc::new(names.split(',').map(String::from).collect())),
        routing: request.params.take("routing").map(|routing| Arc::new(routing.into())),
        version: None,
    })
}

fn parse_lookups(mut body: Object, index: Option<&str>, defaults: &Wishes, meter: Meter) -> Result<Vec<Lookup>> {
    let are_ids_first = body.begins_with("ids");
    let docs = body.read("docs", json::array)?.unwrap_or_default();
    let mut ids = body.read("ids", json::array)?.unwrap_or_default();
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
        meter.spend(size_of::<Lookup>() + index.len())?;
        match lookups.last_mut() {
            Some(last) if last.index == index && last.wishes == *wishes => last.ids.push(id),
            _ => lookups.push(Lookup { index: index.into(), wishes: wishes.clone(), ids: vec![id] }),
        }
        Ok::<_, Failure>(())
    };
    if are_ids_first {
        ids.drain(..).try_for_each(|id| add(None, id, defaults))?;
    }
    for doc in docs {
        let mut doc = Object::new("docs", doc)?;
        ["_source", "stored_fields", "routing"].into_iter().for_each(|key| doc.drop_default(key, Json::Null));
        doc.drop_default("version", ANY_VERSION.into());
        doc.drop_default("version_type", "internal".into());
        let wishes = Wishes {
            source: doc.read("_source", source_filter::from_json)?.map(Arc::new).or_else(|| defaults.source.clone()),
            stored_fields: doc
                .read("stored_fields", json::strings)?
                .map(Arc::new)
                .or_else(|| defaults.stored_fields.clone()),
            routing: doc.read("routing", json::string)?.map(Arc::new).or_else(|| defaults.routing.clone()),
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
    emit!(out, r#","_primary_term":"#, PRIMARY_TERM, r#","_epoch":"#, document.shown_epoch().0, r#","found":true"#);
    if let Some(routing) = &document.routing {
        emit!(out, r#","_routing":"#, Quoted(routing));
    }
    if let Some(fields) = found.fields.get(place).filter(|fields| !fields.is_empty()) {
        emit!(out, r#","fields":"#, &fields[..]);
    }
    if let Some(source) = &document.source {
        emit!(out, r#","_source":"#, &source[..]);
    }
}

#[test]
fn neighbours_that_ask_alike_are_looked_up_together() {
    let docs = serde_json::json!({"docs": [{"_id": 1}, {"_id": "2", "_index": "a"}, {"_id": "3", "_source": false}]});
    let lookups =
        parse_lookups(Object::new("mget", docs).unwrap(), Some("a"), &Wishes::default(), Meter::unlimited()).unwrap();
    let bare = Wishes { source: Some(Arc::new(SourceFilter::Nothing)), ..Wishes::default() };
    let expected = [
        Lookup { index: "a".into(), wishes: Wishes::default(), ids: vec!["1".into(), "2".into()] },
        Lookup { index: "a".into(), wishes: bare, ids: vec!["3".into()] },
    ];
    assert_eq!(lookups, expected);
}
