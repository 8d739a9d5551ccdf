//! Brings the postings of some ranges of words to the gateway, with one step to each group for all of them.
//!
//! A prefix has words in every group. Where its lists drive, each of their passes probes all the other groups, so the steps
//! go by the square of their number. Once the gateway has the postings, no pass needs to ask anybody.

use super::expand::TermRange;
use super::patterns::STEPS_BESIDE_ANOTHER_WAY;
use super::{Groups, Searcher};
use crate::packing::PackedSeqs;
use crate::step::{Expansion, Gathering, Reply, Request, unexpected};
use epochal_model::{Account, Error, GroupId, Query, Seq, Term};
use futures::future::try_join_all;

/// A posting is in a reply, in a buffer that grows by doubling, and in that of the sort.
const BYTES_FOR_A_POSTING: usize = 4 * size_of::<Seq>();

/// What has been gathered of one range.
pub struct Holders<'q> {
    pub range: &'q Query,
    /// The live versions that have a word in it, ascending.
    pub seqs: Vec<Seq>,
    /// From here on those are all.
    pub start: Seq,
    /// About how many postings the last steps have met, or would have. `None` if it is too wide to tell.
    pub postings: Option<u64>,
    /// About how many postings the next step is to take from each group. It takes none if that is zero.
    pub wanted: u32,
}

impl<'q> Holders<'q> {
    pub fn unknown(range: &'q Query, wanted: u32) -> Holders<'q> {
        Holders { range, seqs: Vec::new(), start: Seq::MAX, postings: Some(0), wanted }
    }

    pub fn is_whole(&self) -> bool {
        self.start == 0
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// What a group is to make of a range.
    pub(super) fn pattern_of(&self, range: &Query) -> Expansion {
        let looks = self.groups.limits().expanded_terms.saturating_mul(STEPS_BESIDE_ANOTHER_WAY);
        let range = TermRange::of(range).expect("it is a range").or_former();
        range.expansion(0, looks / u32::from(self.index.groups.count))
    }

    /// Goes on with those that are not whole, for the postings that are wanted of each. A group that has more gives
    /// its newest if it `takes_newest`, and otherwise none.
    pub(super) async fn gather_holders(
        &self,
        all: &mut [Holders<'_>],
        takes_newest: bool,
        account: &Account,
    ) -> Result<(), Error> {
        let mut unfinished = Vec::from_iter(all.iter_mut().filter(|it| !it.is_whole() && it.wanted > 0));
        if unfinished.is_empty() {
            return Ok(());
        }
        let wanted = |it: &&mut Holders| Gathering {
            pattern: self.pattern_of(it.range),
            below: it.start,
            max: it.wanted,
            takes_newest,
        };
        let wanted = Vec::from_iter(unfinished.iter().map(wanted));
        let ask = async |group| {
            let reply = self.ask(group, Request::Gather(wanted.clone())).await?;
            account.charge(reply.bytes().saturating_mul(BYTES_FOR_A_POSTING / size_of::<Seq>()))?;
            match reply {
                Reply::Gathered(shares) if shares.len() == wanted.len() => Ok(shares),
                _ => Err(unexpected(group)),
            }
        };
        let replies = try_join_all(Vec::from_iter(self.searched_groups().map(ask))).await?;
        for (place, holders) in unfinished.iter_mut().enumerate() {
            let shares = Option::<Vec<_>>::from_iter(replies.iter().map(|shares| shares[place].as_ref()));
            holders.postings =
                shares.as_ref().map(|shares| shares.iter().map(|it| it.postings).fold(0, u64::saturating_add));
            let Some(shares) = shares else { continue };
            let start = shares.iter().map(|share| share.start).fold(0, Seq::max).min(holders.start);
            let mut older = Vec::new();
            for share in shares.iter().filter(|_| start < holders.start) {
                older.extend(share.seqs.unpack()?.into_iter().filter(|&seq| seq >= start));
            }
            // The stable sort merges the groups' shares.
            older.sort();
            older.dedup();
            older.append(&mut holders.seqs);
            (holders.seqs, holders.start) = (older, start);
            self.groups.give_way().await?;
        }
        Ok(())
    }

    /// For each of some ranges, those of some ascending versions that have a word in it, in any order. `None` if one is too wide.
    pub(super) async fn sift(
        &self,
        questions: &[(&Query, Vec<Seq>)],
        account: &Account,
    ) -> Result<Option<Vec<Vec<Seq>>>, Error> {
        let wanted =
            Vec::from_iter(questions.iter().map(|(range, seqs)| (self.pattern_of(range), PackedSeqs::new(seqs))));
        let ask = async |group| {
            let reply = self.ask(group, Request::Sift(wanted.clone())).await?;
            account.charge(reply.bytes().saturating_mul(BYTES_FOR_A_POSTING / size_of::<Seq>()))?;
            match reply {
                Reply::Sifted(shares) if shares.len() == wanted.len() => Ok(shares),
                _ => Err(unexpected(group)),
            }
        };
        let mut holders = vec![Vec::new(); questions.len()];
        for shares in try_join_all(Vec::from_iter(self.searched_groups().map(ask))).await? {
            for (holders, share) in holders.iter_mut().zip(shares) {
                let Some(share) = share else { return Ok(None) };
                holders.extend(share.unpack()?);
            }
        }
        Ok(Some(holders))
    }

    /// About how many postings a range had when a search last told.
    pub(super) fn recalled_postings(&self, range: &Query) -> Option<u64> {
        self.estimates.get(self.index.id, GroupId(0), &name_of(range))
    }

    pub(super) fn remember_postings(&self, range: &Query, postings: u64) {
        self.estimates.set(self.index.id, GroupId(0), &name_of(range), postings);
    }
}

/// No word has the byte 0xff.
fn name_of(range: &Query) -> Term {
    let Query::TermRange(field, from, to) = range else { unreachable!("it is a range") };
    Term::new(*field, &[&[0xff], &epochal_compat::encode(&(from, to))[..]].concat())
}
