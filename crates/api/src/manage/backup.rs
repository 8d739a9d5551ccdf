//! What `epochal backup` reads: one pinned epoch of every index, in pages that any gateway can give.
//!
//! Opening a pin takes an epoch. While the watermark stands before a poison epoch, a backup reads that instead.

use super::indexes::{self, Part};
use crate::reply::Reply;
use crate::request::Request;
use crate::{pins, search};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::render::{Quoted, emit};
use epochal_gateway::{PinUse, Reader};
use epochal_model::{
    Alias, AnalysisRules, Document, Epoch, Error, ErrorKind, Field, FieldOption, Index, IndexId, IndexTemplate,
    Reservations, Schema, Seq, TemplateKind, UnknownFields,
};
use epochal_platform::in_proportion_to;
use serde_json::{Map, Value as Json, json};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Each page renews the pin. This outlasts a client's retries, and frees the space soon after a client has died.
const KEEP_ALIVE: Duration = Duration::from_secs(5 * 60);
const STANDSTILL_PREFIX: &str = "at-";
/// They describe the cluster that was backed up, and a request that makes an index may not name them all.
pub const SETTINGS_LEFT_BEHIND: [&str; 6] =
    ["blocks", "creation_date", "number_of_replicas", "provided_name", "uuid", "version"];

/// In a saved definition, these list the names that its fill reserves, and the fields whose `index_options` or `index_prefixes`
/// were changed after they were made. Few have any, and earlier releases pass over them.
pub const RESERVED_ALIASES: &str = "reserved_aliases";
pub const LATE_INDEX_OPTIONS: &str = "late_index_options";
pub const LATE_INDEX_PREFIXES: &str = "late_index_prefixes";

/// What a backup's id stands for.
#[derive(Clone, Copy)]
enum Source {
    Pinned(PinUse),
    /// The watermark, for as long as it stays here.
    Standstill(Epoch),
}

impl Source {
    fn parse(id: &str) -> Result<Source> {
        match id.strip_prefix(STANDSTILL_PREFIX).and_then(|epoch| epoch.parse().ok()) {
            Some(epoch) => Ok(Source::Standstill(Epoch(epoch))),
            None => Ok(Source::Pinned(PinUse { pin: pins::decode(id)?, keep_alive: None })),
        }
    }

    fn pin(self) -> Option<PinUse> {
        if let Source::Pinned(pin) = self { Some(pin) } else { None }
    }

    fn check(self, reader: &Reader) -> std::result::Result<(), Error> {
        match self {
            Source::Standstill(epoch) if reader.epoch() != epoch => Err(ErrorKind::PinMissing
                .because(format!("the watermark no longer stands at epoch {epoch}; begin the backup again"))),
            _ => Ok(()),
        }
    }
}

pub async fn open(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    if let Some(epoch) = request.gateway.standstill().await {
        return Ok(Reply::ok(&json!({"id": format!("{STANDSTILL_PREFIX}{epoch}"), "epoch": epoch})));
    }
    let pin = request.gateway.pin_everything(KEEP_ALIVE, request.deadline.left()).await?;
    Ok(Reply::ok(&json!({"id": pins::encode(pin), "epoch": pin.epoch})))
}

pub async fn close(request: Request<'_>, id: &str) -> Result<Reply> {
    request.finish_without_body()?;
    if let Source::Pinned(PinUse { pin, .. }) = Source::parse(id)? {
        request.gateway.unpin_everything(pin, request.deadline.left()).await?;
    }
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

/// The indexes as they were. Their counts come from the groups, and so are a check on the partitions' pages.
pub async fn describe(mut request: Request<'_>, id: &str) -> Result<Reply> {
    let source = Source::parse(id)?;
    let options = request.read_options(source.pin())?;
    request.finish_without_body()?;
    let copies = request.gateway.copies();
    let describe_all = async |reader: &Reader| {
        source.check(reader)?;
        let mut all = Map::new();
        let (unfinished, reserved) = (reader.unfinished(), reader.reservations());
        for index in reader.indexes().into_iter().filter(|index| !reader.is_hidden(index)) {
            let definition = definition(&index, reader.aliases(), &reserved, copies);
            let documents = search::count_documents(reader, index.clone()).await?;
            let mut saved = json!({"definition": definition, "documents": documents});
            if unfinished.contains(&index.id) {
                saved["unfinished"] = true.into();
            }
            if index.schema.write_block().is_some() {
                saved["write_blocks"] = index.schema.write_blocks().into();
            }
            all.insert(index.name.clone(), saved);
        }
        Ok(json!({"partitions": reader.partitions()?.count, "indexes": all, "templates": templates(reader.templates()),
                "scripts": super::scripts::for_backup(reader.stored_scripts())}))
    };
    let read = request.gateway.read(options, |reader| async move { own_fault(describe_all(&reader).await) }).await?;
    Ok(Reply::of_read(read, |body, _| Reply::ok(&body)))
}

/// Some documents of one partition, which is named by its place among those of the epoch.
pub async fn page(mut request: Request<'_>, id: &str, index: &str, partition: &str) -> Result<Reply> {
    let from = request.params.number("from")?.unwrap_or(0);
    let source = Source::parse(id)?;
    let options = request.read_options(source.pin())?;
    request.finish_without_body()?;
    let scan = |reader: Reader| async move {
        source.check(&reader)?;
        let partitions = reader.partitions()?;
        let Some(id) = partition.parse().ok().and_then(|place| partitions.ids().nth(place)) else {
            return Ok(Err(Failure::illegal(format!("there is no partition [{partition}], of {}", partitions.count))));
        };
        let index = reader.index(index)?;
        Ok::<_, Error>(Ok((reader.scan(&index, id, from).await?, index)))
    };
    Ok(Reply::of_read(request.gateway.read(options, scan).await?, |(page, index), _| {
        Reply::typed("application/x-ndjson", render_page(&index, &page.documents, page.next))
    }))
}

/// An index as a backup's manifest describes it, given the aliases of all indexes.
pub fn definition<'a>(
    index: &Index,
    aliases: impl Iterator<Item = (&'a Alias, IndexId)>,
    reserved: &Reservations,
    copies: usize,
) -> Json {
    let mut definition = request_for(index, aliases, copies);
    if let Some(names) = reserved.get(&index.id) {
        definition[RESERVED_ALIASES] = json!(names);
    }
    let mut list = |key: &str, is_late: &dyn Fn(&Field) -> bool| {
        let late = Vec::from_iter(index.schema.fields.iter().filter(|it| is_late(it)).map(|field| &field.name));
        if !late.is_empty() {
            definition[key] = json!(late);
        }
    };
    list(LATE_INDEX_OPTIONS, &|it| it.has(&FieldOption::NoFrequencies) != it.has(&FieldOption::CountsDistinctWords));
    list(LATE_INDEX_PREFIXES, &|it| epochal_source::has_late_prefixes(&index.schema, it));
    definition
}

/// The body of a request that makes such an index.
pub(super) fn request_for<'a>(
    index: &Index,
    aliases: impl Iterator<Item = (&'a Alias, IndexId)>,
    copies: usize,
) -> Json {
    let own = aliases.filter(|&(_, id)| id == index.id);
    let own = Vec::from_iter(own.map(|(alias, _)| alias));
    let mut definition = indexes::description(&own, index, copies, Part::All);
    definition["settings"] = super::settings::as_they_are(index, copies);
    if let Some(settings) = definition["settings"]["index"].as_object_mut() {
        settings.retain(|setting, _| !SETTINGS_LEFT_BEHIND.contains(&setting.as_str()));
        let rules = index.schema.analyzers.rules().and_then(super::settings::saved_rules);
        settings.extend(rules.map(|rules| (super::settings::ANALYSIS_RULES.into(), rules)));
    }
    definition
}

/// Index templates as a backup's manifest lists them.
pub fn templates(templates: &[Arc<IndexTemplate>]) -> Json {
    let describe = |template: &Arc<IndexTemplate>| {
        let api = if template.kind == TemplateKind::Legacy { "_template" } else { "_index_template" };
        let definition = epochal_dsl::numerals::read(&template.definition).expect("a gateway wrote it as JSON");
        let definition = super::templates::with_whole_aliases(template, definition);
        let rules = match template.schema.analyzers.rules() {
            Some(AnalysisRules::V7) => 7,
            Some(AnalysisRules::V11) => 11,
            None | Some(AnalysisRules::V8 | AnalysisRules::V10) => 8,
        };
        let has_routing =
            ["/mappings/_routing", "/template/mappings/_routing"].iter().any(|it| definition.pointer(it).is_some());
        let mut saved = json!({"api": api, "name": template.name, "definition": definition, "analysis_rules": rules});
        if has_routing && !template.schema.options.0.requires_routing.0 {
            saved["ignores_routing"] = true.into();
        }
        saved
    };
    templates.iter().map(describe).collect()
}

/// A line for each document, and a last one that says where to go on from, and has the earlier mappings that they name.
pub fn render_page(index: &Index, documents: &[Document], next: Option<Seq>) -> Vec<u8> {
    let bytes = documents.iter().flat_map(|document| &document.source).map(|source| source.len() + 64).sum();
    let mut out = Vec::with_capacity(bytes);
    let mut earlier = EarlierMappings::new(&index.schema);
    in_proportion_to(bytes, || {
        documents.iter().for_each(|document| write_line(&mut out, document, earlier.needed_by(document)));
    });
    emit!(&mut out, r#"{"next":"#, Quoted(next), r#","mappings":"#, Quoted(earlier.needed), "}\n");
    out
}

/// A field that was ignored when a document was written is not searchable in it, and may not even suit the type that
/// it was given since. So such a document has to be restored under the mapping of its own time.
struct EarlierMappings {
    schema: Schema,
    /// By their places in the schema's growth.
    needed: BTreeMap<usize, Json>,
}

impl EarlierMappings {
    fn new(schema: &Schema) -> EarlierMappings {
        let schema =
            Schema { unknown_fields: UnknownFields::Ignore, unknown_fields_in: BTreeMap::new(), ..schema.clone() };
        EarlierMappings { schema, needed: BTreeMap::new() }
    }

    fn needed_by(&mut self, document: &Document) -> Option<usize> {
        let place = self.schema.growth.partition_point(|&(grown, _)| grown <= document.epoch);
        let &(_, extent) = self.schema.growth.get(place)?;
        if epochal_source::lies_within(&self.schema, extent, document.source.as_deref()?) {
            return None;
        }
        self.needed.entry(place).or_insert_with(|| {
            let mut schema = self.schema.clone();
            schema.truncate(extent);
            epochal_source::render_mapping(&schema)
        });
        Some(place)
    }
}

fn write_line(out: &mut Vec<u8>, Document { id, version, routing, source, .. }: &Document, mapping: Option<usize>) {
    emit!(out, r#"{"_id":"#, Quoted(id), r#","_version":"#, *version);
    if let Some(routing) = routing {
        emit!(out, r#","_routing":"#, Quoted(routing));
    }
    if let Some(mapping) = mapping {
        emit!(out, r#","_mapping":"#, Quoted(mapping));
    }
    emit!(out, r#","_source":"#);
    let start = out.len();
    out.extend_from_slice(source.as_deref().unwrap_or_default());
    // JSON has line breaks only between its tokens, where a space does as well.
    out[start..].iter_mut().for_each(|byte| *byte = if matches!(byte, b'\n' | b'\r') { b' ' } else { *byte });
    emit!(out, "}\n");
}
