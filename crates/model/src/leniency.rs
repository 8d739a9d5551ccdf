//! The settings `mapping.ignore_malformed` and `mapping.coerce`. A field has as its options what they come to for it.

use crate::{Error, ErrorKind, Field, FieldKind, FieldOption, Schema, Variety};

impl Field {
    /// Whether each of its values is one number.
    pub fn is_plain_number(&self) -> bool {
        use FieldKind::{Double, Float, Integer, Long, UnsignedLong};
        matches!(self.kind, Integer | Long | UnsignedLong | Float | Double)
            && !self.variety().is_some_and(Variety::is_structured)
    }

    /// Whether it takes `ignore_malformed`.
    pub fn may_be_malformed(&self) -> bool {
        self.is_plain_number()
            || matches!(self.kind, FieldKind::Date | FieldKind::GeoPoint)
            || self.variety() == Some(Variety::Ip)
    }
}

impl Schema {
    /// The two options, each with whether the settings ask for it.
    pub fn leniency(&self) -> [(FieldOption, bool); 2] {
        let is_set = |setting, value| self.settings.get(setting).is_some_and(|given| given == value);
        [
            (FieldOption::IgnoreMalformed, is_set("mapping.ignore_malformed", "true")),
            (FieldOption::NoCoercion, is_set("mapping.coerce", "false")),
        ]
    }

    /// Those of them that a field can have.
    pub fn switches_for(&self, field: &Field) -> impl Iterator<Item = (FieldOption, bool)> + use<> {
        let applies = [field.may_be_malformed(), field.is_plain_number()];
        self.leniency().into_iter().zip(applies).filter_map(|(switch, applies)| applies.then_some(switch))
    }

    /// Has the fields that went by the `old` settings go by the present ones. Every stored document must still fit, and
    /// come to the same values, or it could be neither edited nor restored.
    pub(crate) fn follow_leniency(&mut self, old: &Schema) -> Result<(), Error> {
        for (place, field) in old.fields.iter().enumerate() {
            for ((option, was_on), (_, is_on)) in old.switches_for(field).zip(self.switches_for(field)) {
                let options = &mut self.fields[place].options;
                match option {
                    _ if was_on == is_on || field.has(&option) == is_on => {}
                    FieldOption::IgnoreMalformed if is_on => {
                        options.push(option);
                        options.sort_unstable();
                    }
                    FieldOption::NoCoercion if !is_on && !field.has(&FieldOption::IgnoreMalformed) => {
                        options.retain(|other| *other != option);
                    }
                    _ => {
                        let setting = if option == FieldOption::NoCoercion { "coerce" } else { "ignore_malformed" };
                        return Err(ErrorKind::IllegalArgument.because(format!(
                            "[index.mapping.{setting}] cannot be changed so, since stored values of [{}] may depend on it; \
                             give it to a reindex with a switch",
                            field.name
                        )));
                    }
                }
            }
        }
        Ok(())
    }
}
