//! Keeps the index templates. It is gateways that apply them, as they propose an index.

use super::State;
use crate::Limits;
use crate::proposal::Outcome;
use epochal_compat::Since;
use epochal_model::{Error, ErrorKind, IndexTemplate, TemplateKind};
use std::sync::Arc;

impl State {
    pub(super) fn put_template(
        &mut self,
        template: Arc<IndexTemplate>,
        must_be_new: bool,
        limits: Limits,
    ) -> Result<Outcome, Error> {
        let mut templates = self.catalog.templates.clone();
        add_template(&mut templates, template.clone(), must_be_new)?;
        if limits == Limits::Enforced {
            self.catalog.check_room_for_template(&template)?;
        }
        *self.edit_templates() = templates;
        Ok(Outcome::Done)
    }

    pub(super) fn delete_templates(&mut self, kind: TemplateKind, names: &[String]) -> Outcome {
        self.edit_templates().retain(|template| template.kind != kind || !names.contains(&template.name));
        Outcome::Done
    }

    pub(super) fn edit_templates(&mut self) -> &mut Vec<Arc<IndexTemplate>> {
        let changed = Since(self.sealed);
        let catalog = self.edit_catalog();
        catalog.templates_changed = changed;
        &mut catalog.templates
    }
}

/// It takes the place of its namesake.
pub(super) fn add_template(
    templates: &mut Vec<Arc<IndexTemplate>>,
    template: Arc<IndexTemplate>,
    must_be_new: bool,
) -> Result<(), Error> {
    let refuse = |reason: String| Err(ErrorKind::IllegalArgument.because(reason));
    let name = &template.name;
    let count = templates.len();
    templates.retain(|other| other.kind != template.kind || other.name != *name);
    if must_be_new && templates.len() < count {
        return refuse(format!("index template [{name}] already exists"));
    }
    if templates.len() >= IndexTemplate::MAX_COUNT {
        return refuse(format!("a cluster holds at most {} index templates", IndexTemplate::MAX_COUNT));
    }
    if let Some(other) = templates.iter().find(|other| other.clashes_with(&template)) {
        return refuse(format!(
            "index template [{name}] has patterns that overlap those of [{}]; templates are never merged, so use \
                 [_index_template] and give each a different [priority]",
            other.name
        ));
    }
    templates.push(template);
    Ok(())
}
