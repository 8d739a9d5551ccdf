//! Restores the templates and the stored scripts of a backup, all or none, in the epoch that reveals its indexes.

use super::State;
use super::scripts::check_size;
use super::templates::add_template;
use crate::{Catalog, GlobalState};
use epochal_model::{Error, FillChange, IndexTemplate};

impl Catalog {
    /// What it would have once some have replaced their namesakes.
    pub fn global_state_with(&self, saved: &GlobalState) -> Result<GlobalState, Error> {
        let (mut templates, mut scripts) = (self.templates.clone(), (*self.scripts.0).clone());
        let is_replaced =
            |old: &IndexTemplate| saved.templates.iter().any(|new| (new.kind, &new.name) == (old.kind, &old.name));
        templates.retain(|old| !is_replaced(old));
        saved.templates.iter().try_for_each(|template| add_template(&mut templates, template.clone(), false))?;
        scripts.extend(saved.scripts.clone());
        check_size(&scripts).map(|()| GlobalState { templates, scripts })
    }
}

impl State {
    pub(super) fn reveal(&mut self, finish: FillChange, saved: &GlobalState) -> Result<(), Error> {
        let GlobalState { templates, scripts } = self.catalog.global_state_with(saved)?;
        self.change_fills(finish)?;
        *self.edit_templates() = templates;
        self.set_scripts(scripts);
        Ok(())
    }
}
