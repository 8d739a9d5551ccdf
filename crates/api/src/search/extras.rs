//! What a hit may show besides its source and highlights: its `fields`, the named queries that it matches, and its inner hits.

use super::body::SearchBody;
use super::profile::Searcher;
use super::{hits, inner_hits};
use crate::request::meter_of;
use epochal_dsl::failure::Result;
use epochal_dsl::query::Parts;
use epochal_dsl::render::{Quoted, emit, escaped_len};
use epochal_dsl::sort;
use epochal_model::{Bool, Document, Found, Hit, Query, Search, SourceFilter, Total};
use std::collections::BTreeSet;

/// What is around an id that is shown as a field.
const ID_FIELD_BYTES: usize = 24;

/// For each hit, members of its JSON, each with its leading comma.
pub async fn of_hits(
    searcher: &Searcher<'_>,
    body: &SearchBody,
    Parts { named, inner_hits, .. }: Parts,
    found: &Found,
    documents: &[Document],
) -> Result<Vec<Vec<u8>>> {
    let meter = meter_of(searcher.reader);
    let mut extras = vec![Vec::new(); documents.len()];
    let fields = body.fields.resolve(searcher.index, None, meter)?;
    let must_fetch = body.source != SourceFilter::All
        && (fields.is_some() || body.fields.scripts.is_some() || !inner_hits.is_empty());
    let fetched = if must_fetch { searcher.fetch(found, &SourceFilter::All).await? } else { Vec::new() };
    let whole_documents = if must_fetch { &fetched } else { documents };
    let visible = &searcher.reader.all_visible(searcher.index, whole_documents)?;
    let mut shown = vec![None; documents.len()];
    if let Some(fields) = fields {
        for (shown, visible) in shown.iter_mut().zip(visible) {
            *shown = fields.of(visible, meter)?;
            tokio::task::consume_budget().await;
        }
    }
    if let Some(scripts) = &body.fields.scripts {
        Box::pin(super::scripts::add_fields(scripts.clone(), searcher, (whole_documents, visible), &mut shown)).await?;
    }
    let shows_id = body.fields.include_id();
    for ((out, shown), Document { id, .. }) in extras.iter_mut().zip(shown).zip(documents) {
        if shows_id {
            meter.spend(2 * (ID_FIELD_BYTES + escaped_len(id)))?;
            emit!(out, r#","fields":{"_id":["#, Quoted(id), "]");
            match shown {
                Some(others) => emit!(out, ",", &others[1..]),
                None => emit!(out, "}"),
            }
        } else if let Some(fields) = shown {
            emit!(out, r#","fields":"#, fields.as_str());
        }
    }

    let mut matched = vec![BTreeSet::new(); documents.len()];
    for (name, query) in named.iter().filter(|_| !documents.is_empty()) {
        let seqs = matches_among(searcher, query, documents).await?;
        meter.spend(seqs.len() * 2 * (size_of::<String>() + escaped_len(name)))?;
        for (names, _) in matched.iter_mut().zip(&found.hits).filter(|(_, hit)| seqs.contains(&hit.seq)) {
            names.insert(name);
        }
    }
    for (out, names) in extras.iter_mut().zip(matched).filter(|(_, names)| !names.is_empty()) {
        emit!(out, r#","matched_queries":"#, Quoted(names));
    }
    if !inner_hits.is_empty() {
        inner_hits::write(searcher, &inner_hits, (&found.hits, whole_documents), &mut extras).await?;
    }
    Ok(extras)
}

/// For each suggested document, all that a hit would show of it, in the same form.
pub async fn of_completions(searcher: &Searcher<'_>, body: &SearchBody, hits: Vec<Hit>) -> Result<Vec<Vec<u8>>> {
    let found = Found { total: Total::Exactly(0), hits, max_score: None, aggregations: Vec::new() };
    let mut documents = searcher.fetch(&found, &body.source).await?;
    let extras = of_hits(searcher, body, Parts::default(), &found, &documents).await?;
    meter_of(searcher.reader).spend(crate::documents::room_for(&documents))?;
    documents.iter_mut().try_for_each(|it| searcher.reader.show_source(searcher.index, &body.source, it))?;
    let describe = |(document, extras): (Document, Vec<u8>)| {
        let mut out = Vec::new();
        hits::write_identity(&mut out, body, &document);
        hits::write_source(&mut out, &document);
        [out, extras].concat()
    };
    Ok(documents.into_iter().zip(extras).map(describe).collect())
}

/// The versions of those documents that a query matches.
pub async fn matches_among(searcher: &Searcher<'_>, query: &Query, documents: &[Document]) -> Result<BTreeSet<u64>> {
    let ids = Query::Ids(documents.iter().map(|document| document.id.clone()).collect());
    let search = Search {
        query: Query::Bool(Bool { filter: vec![ids, query.clone()], ..Bool::default() }),
        sort: vec![sort::NEWEST_FIRST],
        after: None,
        from: 0,
        size: documents.len(),
        count_up_to: 0,
        aggregations: Vec::new(),
    };
    Ok(searcher.search(&search).await?.hits.iter().map(|hit| hit.seq).collect())
}
