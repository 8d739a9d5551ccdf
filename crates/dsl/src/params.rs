//! The parameters of a URL.

use crate::failure::{Failure, Result};
use percent_encoding::percent_decode_str;
use std::{borrow::Cow, time::Duration};

/// No endpoint knows nearly so many.
const MAX_PARAMS: usize = 64;

/// The names and values in the query part of a URL. As in OpenSearch, a `;` parts them just as an `&` does.
pub fn pairs(query: &str) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    query.split(';').flat_map(|part| form_urlencoded::parse(part.as_bytes()))
}

/// The parameters that have not been taken yet.
#[derive(Default)]
pub struct Params<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Params<'a> {
    /// Parses the query part of a URL.
    pub fn parse(query: &'a str) -> Result<Params<'a>> {
        // The parser would put one character for any bad bytes, and so make one routing or word of several.
        if percent_decode_str(query).decode_utf8().is_err() {
            return Err(Failure::illegal("a parameter of the URL is not UTF-8"));
        }
        let mut params = Params(Vec::new());
        for (name, value) in pairs(query) {
            if params.0.len() == MAX_PARAMS {
                return Err(Failure::illegal(format!("the URL has more than {MAX_PARAMS} parameters")));
            }
            if params.take(&name).is_some_and(|earlier| earlier != value) {
                return Err(Failure::illegal(format!("the parameter [{name}] is given twice, with different values")));
            }
            params.0.push((name, value));
        }
        Ok(params)
    }

    /// Removes a parameter and returns its value.
    pub fn take(&mut self, name: &str) -> Option<Cow<'a, str>> {
        let place = self.0.iter().position(|(given, _)| given == name)?;
        Some(self.0.remove(place).1)
    }

    /// Only for parameters that cannot change an answer.
    pub fn ignore(&mut self, names: &[&str]) {
        self.0.retain(|(name, _)| !names.contains(&name.as_ref()));
    }

    /// Puts the parameters in order, so that two requests can be compared.
    pub fn sort(&mut self) {
        self.0.sort();
    }

    /// Accepts a parameter if it has one of these values, which all mean what happens anyway.
    pub fn allow(&mut self, name: &str, values: &[&str]) -> Result<()> {
        self.parsed(name, &format_args!("one of {values:?}"), |value| values.contains(&value).then_some(())).map(drop)
    }

    /// Takes and checks `preference`.
    pub fn take_preference(&mut self) -> Result<()> {
        self.take("preference").map_or(Ok(()), |preference| check_preference(&preference))
    }

    /// Takes a boolean.
    pub fn flag(&mut self, name: &str) -> Result<Option<bool>> {
        self.parsed(name, &"true or false", |value| if value.is_empty() { Some(true) } else { value.parse().ok() })
    }

    /// Takes a whole number that is not negative.
    pub fn number(&mut self, name: &str) -> Result<Option<u64>> {
        self.parsed(name, &"a whole number that is not negative", |value| value.parse().ok())
    }

    /// Takes a duration, such as `5s`.
    pub fn duration(&mut self, name: &str) -> Result<Option<Duration>> {
        self.take(name).map(|value| parse_duration(name, &value)).transpose()
    }

    /// Takes a parameter and converts it.
    pub fn parsed<T>(
        &mut self,
        name: &str,
        expected: &dyn std::fmt::Display,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        let Some(value) = self.take(name) else { return Ok(None) };
        let wrong = || Failure::illegal(format!("the parameter [{name}] must be {expected}, not [{value}]"));
        parse(&value).map(Some).ok_or_else(wrong)
    }

    /// Those that are left, as [`Params::parse`] reads them.
    pub fn to_query(&self) -> String {
        form_urlencoded::Serializer::new(String::new()).extend_pairs(&self.0).finish()
    }

    /// Refuses whatever is left.
    pub fn finish(&self) -> Result<()> {
        match self.0.first() {
            None => Ok(()),
            Some((name, _)) => Err(Failure::illegal(format!("request contains unrecognized parameter: [{name}]"))),
        }
    }
}

/// A time such as `30s` or `5m`.
pub fn parse_duration(name: &str, text: &str) -> Result<Duration> {
    let wrong = || Failure::illegal(format!("[{name}] must be a time such as 500ms, 30s, 5m or 1h, not [{text}]"));
    epochal_model::read_duration(text).ok_or_else(wrong)
}

/// Every replica gives the same answer. But `_shards` asks for a part of the documents, and shards here hold terms.
pub fn check_preference(preference: &str) -> Result<()> {
    if preference.starts_with("_shards") {
        return Err(Failure::illegal("[preference] does not support [_shards]"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_not_taken_is_refused_by_name() {
        let mut params = Params::parse("pretty&min_epoch=7&rout%69ng=a").unwrap();
        assert_eq!(params.flag("pretty").unwrap(), Some(true));
        assert_eq!(params.number("min_epoch").unwrap(), Some(7));
        assert!(params.finish().unwrap_err().reason.contains("[routing]"));
    }

    #[test]
    fn a_parameter_cannot_have_two_values() {
        assert!(Params::parse("refresh=true&refresh=true").is_ok());
        assert!(Params::parse("min_epoch=9&min_epoch=1").is_err());
    }

    #[test]
    fn times_need_a_unit() {
        assert_eq!(parse_duration("timeout", "250ms").unwrap(), Duration::from_millis(250));
        assert_eq!(parse_duration("timeout", "2m").unwrap(), Duration::from_secs(120));
        for wrong in ["5", "s", "-1", "1.5s", "1w", "", "99999999999999999999d"] {
            assert!(parse_duration("timeout", wrong).is_err(), "{wrong}");
        }
    }
}
