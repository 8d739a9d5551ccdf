//! Keeps a limited API key from learning by its updates what a mapping leaves out of `_source`. They work on the whole
//! document, in a partition that knows no keys.

use epochal_coordinator::Catalog;
use epochal_model::{Action, Error, ErrorKind, Index, SourceFilter, Update, Write, WriteOutcome};
use epochal_platform::in_proportion_to;
use epochal_source::{Projection, unfit_field};

/// Refuses a limited key's script if it could read what the mapping leaves out of `_source`, and so throw it or copy it.
pub(super) fn check_script(write: &Write, index: &Index) -> Result<(), Error> {
    let filter = &index.schema.options.0.source;
    if let Action::Script(update) = &write.action
        && *filter != SourceFilter::All
        && let shown = Projection::of_mapping(&index.schema)
        && !epochal_script::reaches_only(&update.script, |name| shown.keeps_whole(name))
    {
        return Err(ErrorKind::Forbidden.because(format!(
            "[{}] leaves fields out of [_source], so this API key's script must name each field that it uses, as in \
             [ctx._source.stock], and may use none of which anything is left out",
            index.name
        )));
    }
    Ok(())
}

/// Whether a `noop` would confirm that a patch has guessed a hidden value.
pub(super) fn may_be_a_guess(write: &Write, index: &Index) -> bool {
    let Action::Update(Update { patch, detect_noop: true, .. }) = &write.action else { return false };
    let filter = &index.schema.options.0.source;
    *filter != SourceFilter::All
        && !in_proportion_to(patch.len() * filter.scans(), || {
            Projection::of_mapping(&index.schema).shows_all_patched_by(patch)
        })
}

/// Has a patch make a new version even if it changes nothing.
pub(super) fn forbid_noop(action: &mut Action) {
    if let Action::Update(update) = action {
        update.detect_noop = false;
    }
}

/// The updates of a limited key's request: their positions, and the names that they were sent to.
pub(super) struct Updates(Vec<(usize, String)>);

impl Updates {
    pub fn among(writes: &[Write]) -> Updates {
        let updates = writes.iter().enumerate().filter(|(_, write)| write.action.is_update());
        Updates(updates.map(|(position, write)| (position, write.index.clone())).collect())
    }

    /// One may have failed for an old value, which a field that was mapped later does not take. And before cluster version 11,
    /// what a partition shows of one that has succeeded goes by the spelling of its keys.
    pub fn censor(&self, outcomes: &mut [WriteOutcome], catalog: Option<&Catalog>) {
        for (position, name) in &self.0 {
            let Some(WriteOutcome { result, aliased, shown, .. }) = outcomes.get_mut(*position) else { continue };
            let found = catalog.and_then(|catalog| catalog.target(aliased.as_ref().unwrap_or(name)).ok());
            let schema = found.map(|(_, index)| &index.schema);
            if let Some((shown, schema)) = shown.as_mut().zip(schema)
                && let filter @ SourceFilter::Paths { .. } = &schema.options.0.source
            {
                let mut left = Vec::new();
                in_proportion_to(shown.len() * filter.scans(), || {
                    Projection::of_mapping(schema).apply(shown, &mut left)
                });
                *shown = left.into();
            }
            let Err(error) = result else { continue };
            let may_be_of_the_source = match error.kind {
                ErrorKind::BadDocument | ErrorKind::UnmappedField => true,
                kind => kind == ErrorKind::IllegalArgument && schema.is_some(),
            };
            // Whatever an error quotes is in brackets.
            if may_be_of_the_source
                && error.reason.contains('[')
                && schema.is_none_or(|it| it.options.0.source != SourceFilter::All)
            {
                let is_mapped = |field: &&str| schema.is_some_and(|it| it.find(field).is_some());
                let place =
                    unfit_field(error).filter(is_mapped).map_or("the index".into(), |it| format!("field [{it}]"));
                *error = error.kind.because(format!(
                    "the update does not fit {place}; this API key is told no more, since fields are left out of [_source]"
                ));
            }
        }
    }
}
