//! The `inner_hits` of a `nested` query: which of a hit's objects matched.
//!
//! The gateway makes each hit's record again from its source, and searches that as a group would.

use super::asked_hits::InnerHits;
use super::extras::matches_among;
use super::fields::Fields;
use super::highlight::Highlighter;
use super::hits::Hits;
use super::plan::Plan;
use super::profile::Searcher;
use crate::request::meter_of;
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::query::nested::AskedHits;
use epochal_dsl::render::{Quoted, emit, escaped_len};
use epochal_gateway::{Visible, has_vectors, matches_object, rank_objects};
use epochal_model::cost::CostMeter;
use epochal_model::{Document, Field, Hit, Nested, NestedId, Query, Schema, Seq, SortBy, SourceFilter};
use epochal_platform::in_proportion_to;
use epochal_source::{Location, NestedObject, Objects, Projection, flat_objects, hide_source, locate_nested, vectors};
use futures::future::{BoxFuture, FutureExt};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// Side by side.
const MAX_LISTS: usize = 16;
/// The most that a record takes while it is made and searched, for each byte of its source and view of a value.
const RECORD_EXPANSION: usize = 64;
/// The rest of a source is only read, at worst into a float for each two bytes.
const OTHER_EXPANSION: usize = 2;
/// A shorter one is charged for as if all of it were recorded.
const SHORT_SOURCE_BYTES: usize = 64 << 10;
/// Making a record and searching it are each like scanning its source so many times.
const WORK_FOR_A_BYTE: usize = 64;
const WORK_IN_A_MILLISECOND: usize = 512 << 10;
/// What a list takes in the response, beside its name and its hits.
const LIST_BYTES: usize = 256;

/// Adds `,"inner_hits":{…}` to what each of some whole documents shows.
pub async fn write(
    searcher: &Searcher<'_>,
    asked: &[AskedHits],
    (hits, documents): (&[Hit], &[Document]),
    outs: &mut [Vec<u8>],
) -> Result<()> {
    let meter = meter_of(searcher.reader);
    let schema = &searcher.index.schema;
    let lists = InnerHits::parse_all(schema, asked)?;
    let mut lists = prepare(searcher, &lists).await?;
    // The deeper lists are of the objects that these show.
    for list in lists.iter_mut().filter(|list| has_vectors(&list.nested.query) && !documents.is_empty()) {
        if meter.cluster_version >= ClusterVersion::V11 {
            list.neighbours = Some(matches_among(searcher, &list.nested.query, documents).await?);
        }
    }
    let views = schema.max_views_of_a_value(&vec![true; schema.fields.len()]);
    for ((hit, document), out) in hits.iter().zip(documents).zip(outs) {
        let source = document.source.as_deref().unwrap_or_default();
        let scratch = meter.account.part();
        let recorded = if source.len() > SHORT_SOURCE_BYTES { bytes_in_record(schema, source)? } else { source.len() };
        meter.on(&scratch).spend(RECORD_EXPANSION * views * recorded + OTHER_EXPANSION * (source.len() - recorded))?;
        let work = WORK_FOR_A_BYTE * views * source.len();
        let (record, locations) = in_proportion_to(work, || locate_nested(schema, document.epoch, source))?;
        // N-grams make more words than were allowed for.
        scratch.charge(record.len())?;
        let listing = Listing { searcher, seq: hit.seq, document, source, locations };
        listing.write_lists(&lists, Objects(&record), out).await?;
        searcher.reader.give_way((work / WORK_IN_A_MILLISECOND).try_into().unwrap_or(u32::MAX)).await?;
    }
    Ok(())
}

/// How much of a source its record is made of. That has nothing outside the nested objects, and nothing of their vectors.
fn bytes_in_record(schema: &Schema, source: &[u8]) -> Result<usize> {
    let outermost = Vec::from_iter(schema.nested.iter().filter(|path| schema.nested_around(path).is_none()));
    let is_nested_vector = |field: &&Field| field.vector().is_some() && schema.nested_around(&field.path).is_some();
    let mut fields = Vec::from_iter(schema.fields.iter().filter(is_nested_vector));
    fields.sort_unstable_by_key(|field| &field.path);
    in_proportion_to((1 + outermost.len()) * source.len(), || {
        let of_objects: usize = outermost.iter().flat_map(|path| flat_objects(source, path)).map(str::len).sum();
        let of_vectors: usize = vectors::locate_each(source, &fields)?.into_iter().flatten().map(|it| it.len()).sum();
        Ok(of_objects.saturating_sub(of_vectors))
    })
}

/// A list with its queries rewritten, and its options checked against the mapping.
struct List<'a> {
    asked: &'a InnerHits,
    nested: Nested,
    /// Those of the hits that its `knn` has chosen.
    neighbours: Option<BTreeSet<Seq>>,
    plan: Plan,
    named: Vec<(&'a str, Query)>,
    projection: Projection<'a>,
    highlighter: Option<Highlighter<'a>>,
    fields: Option<Fields<'a>>,
    deeper: Vec<List<'a>>,
    /// About how many scans of a record it takes to search one.
    scans: usize,
}

fn prepare<'a>(searcher: &'a Searcher<'a>, lists: &'a [InnerHits]) -> BoxFuture<'a, Result<Vec<List<'a>>>> {
    let prepare_all = async move {
        let mut names = BTreeSet::new();
        if let Some(InnerHits { name, .. }) = lists.iter().find(|list| !names.insert(&list.name)) {
            return Err(Failure::illegal(format!("[inner_hits] already contains an entry for key [{name}]")));
        }
        if lists.len() > MAX_LISTS {
            return Err(Failure::illegal(format!("a hit is limited to {MAX_LISTS} lists of [inner_hits]")));
        }
        let mut prepared = Vec::new();
        for asked in lists {
            prepared.push(List::new(searcher, asked).await?);
        }
        Ok(prepared)
    };
    prepare_all.boxed()
}

impl<'a> List<'a> {
    async fn new(searcher: &'a Searcher<'a>, asked: &'a InnerHits) -> Result<List<'a>> {
        let meter = meter_of(searcher.reader);
        let schema = &searcher.index.schema;
        let body = &asked.body;
        let mut plan = Plan::new(body, schema, meter)?;
        for key in &mut plan.search.sort {
            let SortBy::Objects(sort) = &mut key.by else { continue };
            for level in &mut Arc::make_mut(sort).levels {
                level.filter = rewrite_filter(searcher, level.path, &level.filter).await?;
            }
        }
        let mut named = Vec::new();
        for (name, query) in &asked.named {
            // The one object that a `knn` shows is its match.
            let query = if has_vectors(query) { &Query::All } else { query };
            named.push((name.as_str(), rewrite_filter(searcher, asked.nested.path, query).await?));
        }
        let nested = asked.nested.clone();
        let nested = if has_vectors(&nested.query) { nested } else { rewrite(searcher, nested).await? };
        let highlighter = body.highlight.clone().map(|it| Highlighter::parse(schema, &asked.nested.query, it, meter));
        Ok(List {
            asked,
            scans: epochal_compat::measure(|| {
                serde_json::to_vec(&(&nested, Vec::from_iter(plan.search.sort.iter().map(|key| &key.by))))
            }),
            nested,
            neighbours: None,
            plan,
            named,
            projection: Projection::new(&body.source),
            highlighter: highlighter.transpose()?,
            fields: body.fields.resolve(searcher.index, body.within, meter)?,
            deeper: prepare(searcher, &asked.deeper).await?,
        })
    }
}

async fn rewrite(searcher: &Searcher<'_>, nested: Nested) -> Result<Nested> {
    let Query::Nested(rewritten) = searcher.rewrite(&Query::Nested(nested.into())).await? else {
        unreachable!("rewriting changes only the inside of a nested query");
    };
    Ok(Arc::unwrap_or_clone(rewritten))
}

async fn rewrite_filter(searcher: &Searcher<'_>, path: NestedId, filter: &Query) -> Result<Query> {
    Ok(rewrite(searcher, Nested { path, query: filter.clone(), score_mode: None }).await?.query)
}

/// One hit of the search, and where its objects are.
struct Listing<'a> {
    searcher: &'a Searcher<'a>,
    seq: Seq,
    document: &'a Document,
    source: &'a [u8],
    locations: Vec<Location>,
}

impl Listing<'_> {
    fn write_lists<'b>(
        &'b self,
        lists: &'b [List<'_>],
        objects: Objects<'b>,
        out: &'b mut Vec<u8>,
    ) -> BoxFuture<'b, Result<()>> {
        let write_all = async move {
            for (place, list) in lists.iter().enumerate() {
                let InnerHits { name, body, .. } = list.asked;
                meter_of(self.searcher.reader).spend(2 * (LIST_BYTES + escaped_len(name)))?;
                emit!(out, if place == 0 { r#","inner_hits":{"# } else { "," }, Quoted(name), ":{");
                self.answer(list, objects).await?.write(out, body);
                emit!(out, if place + 1 == lists.len() { "}}" } else { "}" });
            }
            Ok(())
        };
        write_all.boxed()
    }

    async fn answer(&self, list: &List<'_>, objects: Objects<'_>) -> Result<Hits> {
        let reader = self.searcher.reader;
        let meter = meter_of(reader);
        let work = objects.0.len().saturating_mul(list.scans);
        let rank = || {
            let nearest =
                self.nearest_object(list, &list.nested.query, objects).map(|query| Nested { query, ..list.nested });
            rank_objects(nearest.as_ref().unwrap_or(&list.nested), &list.plan.search, objects, meter.deadline.left())
        };
        let (found, page) = meter.in_turn(work, rank)??;

        // Filters, fields and highlights all go by whole paths, so each object is put under its own.
        let mut opening = Vec::new();
        emit!(&mut opening, "{", Quoted(self.searcher.index.schema.nested_path(list.nested.path)), ":");
        let mut documents = Vec::new();
        let mut visible = Vec::new();
        let mut extras = Vec::new();
        for &object in &page {
            let own = self.source[self.locations[object.number].span.clone()].trim_ascii();
            meter.spend(3 * (opening.len() + own.len()) + self.document.id.len())?;
            let source = Bytes::from([&opening, own, b"}"].concat());
            let document = Document { source: Some(source), ..self.document.clone() };
            let of_object = reader.visible(self.searcher.index, &document)?;
            extras.push(self.extras(list, object, &of_object, own.len()).await?);
            visible.push(of_object);
            documents.push(document);
        }
        let highlights = match &list.highlighter {
            Some(highlighter) => highlighter.apply_to_all(reader, &visible).await?,
            None => Vec::new(),
        };
        for document in &mut documents {
            let schema = &self.searcher.index.schema;
            in_proportion_to(document.bytes() * schema.options.0.source.scans(), || hide_source(schema, document));
            document.source = document.source.take().and_then(|source| list.shown(&source, &opening));
        }
        let hits = Hits {
            indexes: vec![self.searcher.index.clone()],
            origins: Vec::new(),
            order: list.plan.order.clone(),
            found,
            total_as_number: self.searcher.total_as_number,
            documents,
            highlights,
            extras,
            collapsed: None,
            orders: Vec::new(),
        };
        meter.spend(hits.room())?;
        Ok(hits)
    }

    /// For a `knn`, a query that finds just the one of a list's objects that has the nearest vector, among some and those inside them.
    fn nearest_object(&self, list: &List<'_>, query: &Query, objects: Objects<'_>) -> Option<Query> {
        let (target, least) = match query {
            Query::Boost(inner, factor) => {
                return Some(Query::Boost(self.nearest_object(list, inner, objects)?.into(), *factor));
            }
            Query::Nearest(_) if list.neighbours.as_ref().is_some_and(|chosen| !chosen.contains(&self.seq)) => {
                return Some(Query::Versions(Vec::new()));
            }
            Query::Nearest(nearest) => (&nearest.target, nearest.min_score.unwrap_or(0.0)),
            _ => return None,
        };
        let (schema, unlimited) = (&self.searcher.index.schema, CostMeter::unlimited());
        let field = schema.field(target.field);
        // The vector may lie deeper than the list's objects.
        let has_rules_of_11 = self.searcher.reader.cluster_version() >= ClusterVersion::V11;
        let path = if has_rules_of_11 { Some(list.nested.path) } else { schema.nested_around(&field.path) };
        let spans = Vec::from_iter(objects.iter().map(|object| &self.locations[object.number].span));
        let score = |span: Range<usize>| {
            spans.iter().find(|around| around.contains(&span.start))?;
            let holds_it = |it: &Location| Some(it.path) == path && it.span.contains(&span.start);
            let object = self.locations.iter().position(holds_it)? as u64;
            let vector = vectors::read(&self.source[span], field, &unlimited).ok()?;
            Some((object, target.space.score(target.space.closeness(&target.vector, &vector))))
        };
        let scores = vectors::locate(self.source, field).unwrap_or_default().into_iter().filter_map(score);
        let best = scores.filter(|&(_, score)| score >= least).min_by(|a, b| b.1.total_cmp(&a.1));
        Some(Query::Versions(best.into_iter().collect()))
    }

    /// The object has so many `bytes` in all.
    async fn extras(
        &self,
        list: &List<'_>,
        object: NestedObject<'_>,
        visible: &Visible,
        bytes: usize,
    ) -> Result<Vec<u8>> {
        let meter = meter_of(self.searcher.reader);
        let mut out = Vec::new();
        self.write_identity(object.number, &mut out);
        if let Some(fields) = list.fields.as_ref().map(|fields| fields.of(visible, meter)).transpose()?.flatten() {
            emit!(&mut out, r#","fields":"#, fields.as_str());
        }
        let mut matched = BTreeSet::new();
        for (name, query) in &list.named {
            let matches = || matches_object(query, object, meter.deadline.left());
            if meter.in_turn(bytes.saturating_mul(list.scans), matches)?? {
                meter.spend(2 * escaped_len(name))?;
                matched.insert(name);
            }
        }
        if !matched.is_empty() {
            emit!(&mut out, r#","matched_queries":"#, Quoted(matched));
        }
        self.write_lists(&list.deeper, object.children, &mut out).await?;
        meter.spend(2 * out.len())?;
        Ok(out)
    }

    /// Writes `,"_nested":{…}`, which leads from the document down to an object.
    fn write_identity(&self, number: usize, out: &mut Vec<u8>) {
        let schema = &self.searcher.index.schema;
        let way = Vec::from_iter(std::iter::successors(Some(number), |&number| self.locations[number].parent));
        let mut prefix = 0;
        for &Location { path, offset, .. } in way.iter().rev().map(|&number| &self.locations[number]) {
            let path = schema.nested_path(path);
            emit!(out, r#","_nested":{"field":"#, Quoted(&path[prefix..]), r#","offset":"#, offset);
            prefix = path.len() + 1;
        }
        out.extend(way.iter().map(|_| b'}'));
    }
}

impl List<'_> {
    /// What is shown of an object, given inside one more that has this opening.
    fn shown(&self, source: &[u8], opening: &[u8]) -> Option<Bytes> {
        let filter = &self.asked.body.source;
        if *filter == SourceFilter::Nothing {
            return None;
        }
        let mut projected = Vec::new();
        in_proportion_to(source.len() * filter.scans(), || self.projection.apply(source, &mut projected));
        let own = projected.strip_prefix(opening).and_then(|rest| rest.strip_suffix(b"}"));
        Some(Bytes::copy_from_slice(own.unwrap_or(b"{}")))
    }
}
