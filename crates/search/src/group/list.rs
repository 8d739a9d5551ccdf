//! Probing a list for candidates.

use crate::batch::{Batch, Values};
use crate::condition::Condition;
use crate::step::List;
use epochal_model::{Seq, Term};
use epochal_store::{Part, Postings, Snapshot};
use smallvec::SmallVec;
use std::cell::Cell;
use std::ops::Range;

/// A list's postings in a snapshot.
pub struct ListReader<'a> {
    pub list: &'a List,
    /// Whether matches must be in the list, or must not be, if the condition says so outright.
    demand: Option<bool>,
    /// How many postings have been read from it or looked for in it.
    pub work: Cell<u64>,
    parts: &'a [Part<'a>],
    postings: Vec<SmallVec<[Postings<'a>; 1]>>,
}

impl<'a> ListReader<'a> {
    /// `parts` are the snapshot's parts that have rows.
    pub fn new(list: &'a List, condition: &Condition, snapshot: &'a Snapshot, parts: &'a [Part<'a>]) -> ListReader<'a> {
        let member = Condition::In(list.id);
        let demand = condition.clauses().iter().find_map(|clause| match clause {
            Condition::Not(inner) => (**inner == member).then_some(false),
            _ => (*clause == member).then_some(true),
        });
        let terms = list.narrowed_to.as_ref().map_or(&list.terms[..], std::slice::from_ref);
        ListReader::of_terms(list, demand, terms, snapshot, parts)
    }

    /// Whether it is of one word, with every frequency that the word has.
    pub fn has_repeaters(&self) -> bool {
        self.list.scored && self.list.terms.len() == 1 && self.list.narrowed_to.is_none()
    }

    /// The part of such a list whose documents have its word more than once.
    pub fn repeaters(&self, snapshot: &'a Snapshot) -> ListReader<'a> {
        let term = Term::repeated(self.list.terms[0].as_bytes());
        ListReader::of_terms(self.list, self.demand, &[term], snapshot, self.parts)
    }

    fn of_terms(
        list: &'a List,
        demand: Option<bool>,
        terms: &[Term],
        snapshot: &'a Snapshot,
        parts: &'a [Part<'a>],
    ) -> ListReader<'a> {
        let mut postings = vec![SmallVec::new(); parts.len()];
        for term in terms {
            let found = snapshot.postings(term.as_bytes()).filter(|(part, _)| !part.seqs().is_empty());
            postings.iter_mut().zip(found).for_each(|(postings, (_, found))| postings.extend(found));
        }
        ListReader { list, demand, work: Cell::new(0), parts, postings }
    }

    /// The postings in the `part`th part, for each of the terms that has any there.
    pub fn postings(&self, part: usize) -> &[Postings<'a>] {
        &self.postings[part]
    }

    /// Starts loading the postings of all the parts that some seqs reach, so that their cache misses overlap.
    pub fn open(&self, seqs: Range<Seq>) {
        let reached = |part: &Part| part.seqs().start < seqs.end && seqs.start < part.seqs().end;
        let lists = self.parts.iter().zip(&self.postings).filter(|(part, _)| reached(part));
        lists.filter_map(|(_, terms)| terms.first()).for_each(Postings::prefetch);
    }

    /// Adds this list to the batch's evidence, and drops the candidates that it rules out by itself.
    pub fn probe(&self, batch: &mut Batch) {
        if let (Some(&first), Some(&last)) = (batch.seqs.first(), batch.seqs.last()) {
            self.open(first..last);
        }
        self.work.update(|work| work + batch.len() as u64);
        let mut frequencies = vec![0; if self.list.scored { batch.len() } else { 0 }];
        let mut present = vec![false; batch.len()];
        for (number, part) in self.parts.iter().enumerate() {
            let places = batch.places(part.seqs());
            if places.is_empty() {
                continue;
            }
            let seqs = &batch.seqs[places.clone()];
            for postings in self.postings(number) {
                if self.list.scored {
                    postings.probe(seqs, &mut frequencies[places.clone()]);
                } else {
                    postings.contains(seqs, &mut present[places.clone()]);
                }
            }
        }
        present.iter_mut().zip(&frequencies).for_each(|(present, &frequency)| *present = frequency > 0);

        let evidence = match self.demand {
            _ if self.list.scored => Values::Each(frequencies),
            Some(demand) => Values::Same(demand.into()),
            None => Values::Each(present.iter().map(|&present| present.into()).collect()),
        };
        batch.evidence.push((self.list.id, evidence));
        if let Some(demand) = self.demand {
            present.iter_mut().for_each(|present| *present = *present == demand);
            batch.retain(&present);
        }
    }
}
