//! How much memory a query takes. That has little to do with its JSON, since a lookup or a common filter may have made it.

use crate::{Bool, Query, WeightedFunction};

/// A part has its place in a list or a box, and may have a box of its own.
const BYTES_FOR_A_PART: usize = 2 * size_of::<Query>();
/// For each byte that a phrase or a pattern is encoded in.
const BYTES_FOR_AN_ENCODED: usize = 8;

impl Query {
    /// Visits it, and every query inside it.
    pub fn for_each_part<'a>(&'a self, each: &mut impl FnMut(&'a Query)) {
        each(self);
        let within = |part: &'a Query| part.for_each_part(each);
        match self {
            Query::Constant(inner) | Query::Boost(inner, _) => [&**inner].into_iter().for_each(within),
            Query::Nearest(nearest) => [&nearest.filter].into_iter().for_each(within),
            Query::Nested(nested) => [&nested.query].into_iter().for_each(within),
            Query::Delegated(both) => [&both.asked, &both.run].into_iter().for_each(within),
            Query::Best(options, _) => options.iter().for_each(within),
            Query::Bool(Bool { must, filter, should, must_not, .. }) => {
                [must, filter, should, must_not].into_iter().flatten().for_each(within)
            }
            Query::FunctionScore(scored) => {
                [&scored.query].into_iter().chain(scored.functions.iter().map(|it| &it.filter)).for_each(within)
            }
            _ => {}
        }
    }

    /// About how much memory its lists of terms and ids take. All of its copies share those.
    pub fn bytes_of_lists(&self) -> usize {
        let mut bytes = 0;
        self.for_each_part(&mut |part| {
            if let Query::Terms(_, list) | Query::Ids(list) = part {
                bytes += size_of_val(&list[..]) + list.iter().map(String::len).sum::<usize>();
            }
        });
        bytes
    }

    /// About how much memory each of its copies takes.
    pub fn bytes_of_a_copy(&self) -> usize {
        let mut bytes = 0;
        self.for_each_part(&mut |part| {
            bytes += BYTES_FOR_A_PART;
            bytes += match part {
                Query::Terms(..) | Query::Ids(_) | Query::Script(_) | Query::Nearest(_) | Query::Nested(_) => 0,
                Query::Constant(_) | Query::Boost(..) | Query::Delegated(_) | Query::Best(..) | Query::Bool(_) => 0,
                Query::FunctionScore(scored) => size_of::<WeightedFunction>() * scored.functions.len(),
                Query::Term(_, word) => word.len(),
                Query::Numbers(_, numbers) => size_of_val(&numbers[..]),
                Query::Versions(versions) => size_of_val(&versions[..]),
                other => BYTES_FOR_AN_ENCODED * epochal_compat::encoded_size(other),
            };
        });
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FieldId;

    #[test]
    fn copies_share_their_lists_and_not_their_words() {
        let list = Query::Terms(FieldId(0), vec!["x".repeat(1000); 100].into());
        let filter = vec![list.clone(), Query::Constant(list.into()), Query::Term(FieldId(0), "x".repeat(5000))];
        let query = Query::Bool(Bool { filter, ..Bool::default() });
        assert!((200_000..210_000).contains(&query.bytes_of_lists()));
        assert!((5000..7000).contains(&query.bytes_of_a_copy()));
    }
}
