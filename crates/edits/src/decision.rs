//! What one write does to a document, given its old version: the conditions, the merge or the script, and the new number.

use crate::documents::{Stamp, Version};
use epochal_model::cost::{CostMeter, MAX_SOURCE_BYTES};
use epochal_model::{Action, Change, Epoch, Error, ErrorKind, ExternalVersion, ScriptedUpdate, Update, Written};
use epochal_routes::messages::ItemRef;
use epochal_script::{Context, Edit as ScriptEdit};
use epochal_source::{check_doc_count, merge_metered};
use std::borrow::Cow;

pub(crate) enum Effect<'a> {
    Store(Cow<'a, [u8]>),
    Delete,
    Leave(Written),
}

type RunScript<'a> = &'a dyn Fn(&ScriptedUpdate<&[u8]>, Context) -> Result<ScriptEdit, Error>;

/// What a decision goes by, beside the write and its document.
#[derive(Clone, Copy)]
pub(crate) struct Rules<'a> {
    /// A copy may be about to replace the documents from before this epoch.
    pub copy_began: Option<Epoch>,
    /// Whether a restore or a copy may be loading the index.
    pub may_be_filled: bool,
    pub run: RunScript<'a>,
}

pub(crate) fn decide<'a>(
    item: &ItemRef<'a>,
    old: Option<&Version>,
    deletion: Option<Stamp>,
    rules: Rules,
    meter: &CostMeter,
) -> Result<Effect<'a>, Error> {
    let effect = effect_of(item, old, deletion, rules, meter)?;
    // Whatever a cluster holds, a restore takes. It gives each document its version.
    let is_restored = rules.may_be_filled && item.extras.as_ref().is_some_and(|extras| extras.version.is_some());
    if let Effect::Store(source) = &effect
        && !(is_restored || mirrors(item))
    {
        check_doc_count(source, old.and_then(|old| old.source.as_deref()))?;
    }
    Ok(effect)
}

fn effect_of<'a>(
    item: &ItemRef<'a>,
    old: Option<&Version>,
    deletion: Option<Stamp>,
    Rules { copy_began, run, .. }: Rules,
    meter: &CostMeter,
) -> Result<Effect<'a>, Error> {
    let id = item.id;
    let conflict =
        |reason: String| Err(ErrorKind::VersionConflict.because(format!("[{id}]: version conflict, {reason}")));
    let missing = || ErrorKind::DocumentMissing.because(format!("[{id}]: document missing"));
    let is_elsewhere =
        |old: &Version| old.routing.is_some() && old.routing.as_deref() != routing(item) && !mirrors(item);
    let live = old.and_then(|old| Some((old, old.source.as_deref()?)));
    // Only a restore or a copy gives a version to a create, or together with a seqNo. It passes no deletion but one that it names.
    let has_version = item.extras.as_ref().is_some_and(|extras| extras.version.is_some());
    if let Some(stamp) = deletion.filter(|_| has_version) {
        match item.action {
            Action::Create(_) => {
                return conflict(format!(
                    "the document was deleted (epoch [{}], seqNo [{}])",
                    stamp.epoch.0, stamp.seq
                ));
            }
            Action::Index(source) if item.if_seq == Some(stamp.seq) => return Ok(Effect::Store(source.into())),
            _ => {}
        }
    }
    match (item.action.clone(), item.if_seq, live) {
        (Action::Refuse(error), ..) => Err(error),
        (Action::Reissue, _, live) => Ok(Effect::Store(live.ok_or_else(missing)?.1.to_vec().into())),
        (Action::Delete, None, Some((old, _))) if is_elsewhere(old) => {
            Ok(Effect::Leave(old.stamp.written(Change::NotFound)))
        }
        (Action::Update(Update { upsert: None, .. }), _, Some((old, _))) if is_elsewhere(old) => Err(missing()),
        (Action::Script(update), ..) if update.upsert.is_none() && live.is_none_or(|(old, _)| is_elsewhere(old)) => {
            Err(missing())
        }
        // OpenSearch would make a second document with this id. Replacing the first would lose it.
        (.., Some((old, _))) if is_elsewhere(old) => conflict("the document exists with another routing".into()),
        (Action::Update(Update { upsert: None, .. }), _, None) => Err(missing()),
        (_, Some(wanted), None) => conflict(format!("required seqNo [{wanted}], but no document was found")),
        (_, Some(wanted), Some((old, _))) if old.stamp.seq != wanted => {
            conflict(format!("required seqNo [{wanted}], but the current document has seqNo [{}]", old.stamp.seq))
        }
        (Action::Create(_), _, Some((old, _))) => {
            conflict(format!("document already exists (current version [{}])", old.stamp.number))
        }
        (Action::Index(source) | Action::Create(source), ..)
        | (Action::Update(Update { upsert: Some(source), .. }), _, None) => Ok(Effect::Store(source.into())),
        (Action::Update(update), _, Some((old, source))) => {
            check_size(update.patch)?;
            Ok(match merge_metered(source, update.patch, meter)? {
                Some(merged) => Effect::Store(merged.into()),
                None if !detects_noop(&update, old, copy_began) => Effect::Store(source.to_vec().into()),
                None => Effect::Leave(old.stamp.written(Change::Noop)),
            })
        }
        (Action::Script(update), ..) => {
            let context = Context {
                source: live.map_or(&[], |(_, source)| source),
                id,
                routing: item.extras.as_ref().and_then(|extras| extras.routing.as_deref()),
                version: live.map(|(old, _)| old.stamp.number),
                ..Context::default()
            };
            Ok(match (run(&update, context)?, live) {
                (ScriptEdit::Store(source), _) => Effect::Store(source.into()),
                (ScriptEdit::Delete, _) => Effect::Delete,
                (ScriptEdit::Leave, Some((old, _))) => Effect::Leave(old.stamp.written(Change::Noop)),
                (ScriptEdit::Leave, None) => Effect::Leave(Written { change: Change::Noop, version: 0, seq: 0 }),
            })
        }
        (Action::Delete, ..) => Ok(Effect::Delete),
    }
}

/// Only a new version tells a copy that a client wants the document as it is.
pub(crate) fn detects_noop(update: &Update<&[u8]>, old: &Version, copy_began: Option<Epoch>) -> bool {
    update.detect_noop && copy_began.is_none_or(|began| old.stamp.epoch >= began)
}

pub(crate) fn next_number(id: &str, old: Option<&Version>, given: Option<ExternalVersion>) -> Result<u64, Error> {
    match (old.map(|old| old.stamp.number), given) {
        (Some(old), Some(ExternalVersion { number, may_repeat })) if old > number || (old == number && !may_repeat) => {
            Err(ErrorKind::VersionConflict.because(format!(
                "[{id}]: version conflict, current version [{old}] is higher or equal to the one provided [{number}]"
            )))
        }
        (_, Some(given)) => Ok(given.number),
        (old, None) => Ok(old.map_or(1, |old| ExternalVersion::MAX.min(old + 1))),
    }
}

pub(crate) fn routing<'a>(item: &'a ItemRef) -> Option<&'a [u8]> {
    Some(item.extras.as_ref()?.routing.as_ref()?.as_bytes())
}

pub(crate) fn mirrors(item: &ItemRef) -> bool {
    item.extras.as_ref().is_some_and(|extras| extras.mirrors.0)
}

pub(crate) fn check_size(source: &[u8]) -> Result<(), Error> {
    check_bytes(source.len())
}

pub(crate) fn check_bytes(bytes: usize) -> Result<(), Error> {
    if bytes <= MAX_SOURCE_BYTES {
        return Ok(());
    }
    let reason = format!("the document is too large: {bytes} bytes, and the limit is {MAX_SOURCE_BYTES}");
    Err(ErrorKind::IllegalArgument.because(reason))
}
