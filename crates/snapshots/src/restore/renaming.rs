//! The new names of a restore's indexes and aliases. As in OpenSearch, they come from Java's `replaceAll`.

use crate::format::Definition;
use crate::mappings::saved_aliases;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object as Body};
use epochal_source::Substitution;
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;

pub struct Renaming(Option<Substitution>);

impl Renaming {
    pub fn take(body: &mut Body, pattern: &str, replacement: &str) -> Result<Renaming> {
        match (body.read(pattern, json::string)?, body.read(replacement, json::string)?) {
            (None, None) => Ok(Renaming(None)),
            (Some(from), Some(to)) => Substitution::new(replacement, &from, &to).map(Some).map(Renaming).map_err(|it| {
                Failure::illegal(format!(
                    "[{from}] cannot be renamed to [{to}]: {}; as in Java, $1 and ${{name}} are groups of the [{pattern}], \
                     and \\$ is a dollar",
                    it.reason
                ))
            }),
            _ => Err(Failure::illegal(format!("[{pattern}] and [{replacement}] go together"))),
        }
    }

    pub fn apply(&self, name: &str) -> Result<String> {
        Ok(self.0.as_ref().map_or(Ok(name.into()), |it| it.apply(name))?)
    }

    /// Those of an index's definition.
    pub fn aliases(&self, definition: &Json) -> Result<Map<String, Json>> {
        saved_aliases(definition).into_iter().map(|(name, alias)| Ok((self.apply(&name)?, alias))).collect()
    }

    /// Two may become one only if they mean the same, since a filter would be lost, or a search would find another's documents.
    pub fn check_aliases(&self, indexes: &[(String, Definition)]) -> Result<()> {
        let (mut meanings, mut renamed) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (index, definition) in indexes {
            for (name, alias) in saved_aliases(&definition.json()?) {
                meanings.entry(name).or_default().push((index, alias));
            }
        }
        for (name, meaning) in &meanings {
            let new = self.apply(name)?;
            if renamed.insert(new.clone(), meaning).is_some_and(|other| other != meaning) {
                return Err(Failure::illegal(format!("several different aliases would be renamed to [{new}]")));
            }
        }
        Ok(())
    }
}

#[test]
fn a_replacement_is_read_as_in_java() {
    let rename = |pattern: &str, replacement: &str| {
        let mut body = Body::new("restore", serde_json::json!({"from": pattern, "to": replacement})).unwrap();
        Renaming::take(&mut body, "from", "to").map(|it| it.apply("shop-7").unwrap()).map_err(|it| it.status)
    };
    assert_eq!(rename("(.+)-(.+)", "$2_of_$1x").unwrap(), "7_of_shopx");
    assert_eq!(rename("(?<all>.+)", r"\$${all}$10").unwrap(), "$shop-7shop-70");
    assert_eq!(["r-$2", "r-$", "r-${all}", "r-\\"].map(|it| rename("(.+)", it)), [const { Err(400) }; 4]);
}
