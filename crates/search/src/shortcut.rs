//! Every way in which a search spares work, each with the condition that makes it right.
//!
//! The code says where it takes one, and the tests fail unless their random searches reach each beside each feature. A length,
//! an estimate or a guess may choose among shortcuts, but is never part of a condition.

macro_rules! shortcuts {
    ($($(#[$condition:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Shortcut {
            $($(#[$condition])* $name,)*
        }

        #[cfg(test)]
        pub const ALL: &[Shortcut] = &[$(Shortcut::$name),*];
    };
}

shortcuts! {
    /// Passes take a document to be in no earlier list. The query must pass `may_overlook_words`, and have no aggregations.
    MergedPasses,
    /// Such passes also take it to have no word in the other drivers' fields. See `FieldsApart::of`. No driver may have a namesake.
    FieldsApart,
    /// The same in passes that leave out what matches by an earlier field. They must not be scored.
    FieldsCountedApart,
    /// A keyword's list stands for the commoner words of a union, in such passes. Every match must have the keyword.
    SharedUnionMerged,
    /// The same in passes that exclude each other. The words must also pass `are_interchangeable`.
    SharedUnionExcluded,
    /// The rarer words of another union drive too. More drivers lose no match.
    RarerAlternatives,
    /// The alternatives of some given versions drive before the list of all documents. More drivers lose no match.
    ListsBesideVersions,
    /// A driver tells of other lists of the same word. They must be ones whose absence makes no match.
    Namesakes,
    /// Rare words are scored whole, and dealt out. The query must pass `may_overlook_words`, and have no aggregations.
    RareWordsDrive,
    /// The same, but another list drives. The rare words may be of several fields, so no signature speaks for them.
    RareWordsProbed,
    /// A sweep's postings tell of its later words. The query must pass `may_overlook_words`.
    SweptByFeatures,
    /// What they do not cover is probed for, before any of them is judged.
    SweepProbes,
    /// All words of a sweep are listed and joined. Each document is then judged once, with all of them.
    SweptByLists,
    /// Some words are listed only for the documents of others, or of a filter. Every match must have one of those.
    ListedAmong,
    /// The page and the counts are found by a search each. Both read one epoch, so this is always right.
    PageApart,
    /// Facets of all documents are counted in the lists of their filters. Each must have a filter that needs one of those keywords.
    FacetsInTheirFilters,
    /// A list is taken to be empty. It must have been measured at the search's epoch.
    EmptyList,
    /// The total is above its limit. A list that was measured at the search's epoch must be longer, and all of it must match.
    TotalFromStatistics,
    /// Each piece of a list counts only its share. If they fall short together, they count again.
    SharesOfTheCount,
    /// A pass is dropped, or only counts. The best scores must come first, and its bound must be below a true hit's.
    Outscored,
    /// Passes go by recalled lengths, and the gateway scores their hits anew. Facts must be all that the score depends on, the
    /// newest must win ties, and in a pass that fills its page no weight may be off by more than the slack.
    PresumedWeights,
    /// Such passes are thrown away, and the search is planned anew with the true weights.
    Misweighed,
    /// A group declines a driver, and the search is planned anew. Nothing of the first plan is kept.
    Declined,
    /// Only the best candidates of a phrase or a prefix are read. Its bound may cost no document its match or its place.
    TwoPhases,
    /// The candidates that have been read are hits as they are. The one check must be a range, and every match must pass it.
    UnscoredReads,
    /// The gateway ranks the newest postings of some ranges. The search must pass `ranges_alone::applies`.
    RangesAlone,
    /// The documents of one such range are looked up in the others. Every group must have answered for all of them.
    SiftedRanges,
    /// A segment is left out of a lone range's page. The bounds of its `_seq_no`s must show that none reaches the page.
    ReissuesSkipped,
    /// Each group gives its newest versions with a word in a lone range. The same must hold.
    NewestOfARange,
    /// The passes are told the versions that a range stands for. Every group must have given all of its own.
    GatheredRanges,
    /// A group lists the terms of a pattern for itself. The field must be indexed, and not be of nested objects.
    Surveyed,
    /// A pass probes all groups for a pattern as one list. None of its shares may be the driver, or an earlier one.
    PatternAsOneList,
    /// A pass takes its count from the dictionary. See `count_from_statistics`.
    CountFromDictionary,
    /// A pass is cut into ranges of seqs. They do not overlap, and those that fall short together count again.
    Ranges,
    /// A list is counted by an earlier tally. Nothing but a posting itself may decide what it counts for: see `tallies::key`.
    Tally,
    /// Likewise one stretch of a longer list. All of it must be within the pass's seqs.
    TallyOfAStretch,
    /// Facets are counted by the codes beside the postings. An aggregation must offer a facet for that.
    FacetsByCodes,
    /// Likewise by a memtable's cached columns. No row may have several keywords.
    FacetsOfAMemtable,
    /// Beside those, others are given the matches as candidates. The list then gets no tally.
    SomeFacetsByRows,
    /// Postings are skipped by a bound of their scores. The best must come first, and the weights must be known.
    PrunedByScore,
    /// Likewise all of a superblock but some of its champions. The driver must be the only word whose frequencies the bound goes by.
    Impacts,
    /// Likewise those that a page's worth of newer matches outdo under any weights. The bound must go by all of the facts.
    Outdone,
    /// Postings are skipped by their numbers. That field must be the first key of the order.
    PrunedByField,
    /// A filter bounds the field that is sorted by. No row of the part may have several values.
    BoundedByFilter,
    /// Only the best candidates are probed for. The pass goes on until the page beats the bound of all others.
    Nominees,
    /// Postings are held against a guess at the threshold. They are ranked again unless the true one reaches it.
    Guess,
    /// Such a guess is made from the codes of the counted matches, which are ranked afterwards.
    GuessByCodes,
    /// Or from the bounds of blocks.
    GuessByBounds,
    /// A guess was too high, so each list that was held against it is ranked again, whole.
    RankedAgain,
    /// A window waits for its probes as masks. See `can_defer`.
    Deferred,
    /// Its filters wait too. All of its postings must then be marked as unfiltered.
    FilteredAfterProbes,
    /// A list is fetched in place of probes. It speaks only for the seqs that were fetched.
    Fetched,
    /// Likewise, by an estimate and before any probe. It must have come whole, and not be scored.
    FetchedAtOnce,
    /// A window is joined with a list of its own group, in place of probing that. The list must not be scored.
    JoinedHere,
    /// A copy of a filter's list stands for probes. It speaks only for the seqs and the epochs that it covers.
    CopiedList,
    /// What the same copy has said of a posting before is read from a plane. It too speaks only for what the copy covers.
    Plane,
    /// A part of the driver is left out. The copy of a list that every match is in must cover the part's seqs, and have none of them.
    PartRuledOut,
    /// Likewise, all of a window but the few postings that such a copy has.
    CopyLeads,
    /// A mark in the rows stands for a list. The index must say that every version has been marked.
    Mark,
}

#[cfg(test)]
thread_local! {
    /// A simulated cluster runs on one thread.
    pub static TAKEN: std::cell::RefCell<std::collections::BTreeSet<Shortcut>> = Default::default();
}

impl Shortcut {
    /// Tells the tests that it is taken. Otherwise it does nothing.
    #[inline(always)]
    pub fn note(self) {
        #[cfg(test)]
        TAKEN.with_borrow_mut(|taken| taken.insert(self));
    }

    /// The same, if something is so. Only the tests ask.
    #[inline(always)]
    pub fn note_if(self, is_taken: impl FnOnce() -> bool) {
        if cfg!(test) && is_taken() {
            self.note();
        }
    }
}
