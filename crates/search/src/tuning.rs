//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// What the planner takes each way of searching to cost, in units of another.
pub mod plan {
    /// How many times as long a list with signatures may be, and still be the cheaper driver.
    pub const UNSIGNED_HANDICAP: u64 = 4;
    pub const SCORED_UNSIGNED_HANDICAP: u64 = 16;
    /// Those grow by so much for each further clause, which the one would decide by itself, and the other by rows or probes.
    pub const HANDICAP_PER_CLAUSE: u64 = 3;
    /// A covering list is ranked so many times as fast as one with signatures.
    pub const COVERED_PER_SIGNATURE: usize = 4;
    /// By its champions, or by the bounds of a number, it is ranked at least so many times as fast again.
    pub const SIFTED_PER_COVERED: usize = 4;
    /// To probe for all of so many short lists takes longer than the passes of some rarer words that would spare it.
    pub const SHORT_LISTS_FOR_ALTERNATIVES: u64 = 16;
    /// A list that has a tally is only ranked, which is at least so many times as fast as to count it.
    pub const TALLIED_PER_COUNTED: usize = 16;
    /// A search that a tag drives reads a row or probes for each posting, in which time a word's list has so many tested.
    pub const COVERED_PER_ROW: u64 = 64;
    /// However many very common words it asks about, it takes no longer for a posting than they do to join so many with it.
    pub const COMMON_PER_ROW: u64 = 48;
    /// Unless it is scored or counts all, it needs no more of those than the postings of so many ranges are worth.
    pub const RANGES_FOR_A_SORTED_TAG: u64 = 6;
    /// In the time that it takes to count a match, so many signatures are tested, or postings skipped by their blocks'
    /// scores.
    pub const SIGNATURES_PER_MATCH: u32 = 3;
    pub const SKIPPED_PER_MATCH: u32 = 8;
    /// So many matches are counted in the time that one candidate is probed for.
    pub const MATCHES_PER_CANDIDATE: u32 = 6;
}

/// Which words of a scored search are driven first.
pub mod stages {
    /// If more lists than this are essential, it halves the work to let the [`RAREST`] find a threshold for the others.
    pub const FEW_ESSENTIAL: usize = 3;
    pub const RAREST: usize = 2;
    /// The last hit of a page is taken to have this share of the highest score of each word that it is expected to
    /// have,
    pub const SHARE_OF_EXPECTED: f32 = 0.55;
    /// and this share of each other word's, since words go together. One search in ten then finds that it needs another
    /// list.
    pub const SHARE_OF_OTHERS: f32 = 0.15;
}

/// How passes go by weights that are only nearly right.
pub mod presumed {
    /// The share by which any two weights may be off, against each other. A word may then be some 3% commoner than was recalled.
    pub const SLACK: f64 = 0.005;
    /// A rare word's length changes by about its square root, so the slack is at least this over the root of the shortest, up to a limit.
    pub const SLACK_AT_ONE: f64 = 0.4;
    pub const MAX_SLACK: f64 = 0.04;
    /// A deeper page takes longer than a round trip.
    pub const MAX_DEPTH: usize = 1000;
    /// So many ties are dropped one by one in the time that a short list takes for a posting, and a pass gives up after that list's worth.
    pub const TIES_PER_SHORT_POSTING: usize = 4;
}

/// Which words of a scored search are scored whole, in place of a pass each.
pub mod rare {
    /// Such a word has no more than this fraction of a short list's postings,
    pub const RARE_LISTS_PER_SHORT_LIST: u64 = 8;
    /// and all together no more than so many short lists.
    pub const SHORT_LISTS_IN_ALL: u64 = 4;
    /// The further steps cost as much as one pass for each so many postings that a short list may have.
    pub const SHORT_POSTINGS_PER_PASS: u64 = 1024;
}

/// How a search with typos finds its words, and when it sweeps them.
pub mod typos {
    /// Each group is asked for so many standard deviations more than its share of the nearest words.
    pub const STANDARD_DEVIATIONS: f64 = 3.0;
    /// A word is listed if at most one in so many documents has it, since such words are often not covered by others' postings.
    pub const DOCUMENTS_PER_LISTED: u64 = 2048;
    /// So is any that has this fraction of a short list's postings.
    pub const MIN_LISTED_PER_SHORT_LIST: u64 = 32;
    /// If a field's texts have more words than this on average, too many of them are too long for their postings to know.
    pub const MAX_SHORT_TEXT: u64 = 24;
    /// Fewer words are left to passes.
    pub const MIN_WORDS: usize = 2;
    /// So is a search with a filter that has so many times fewer postings than its words.
    pub const POSTINGS_PER_FILTERED: u64 = 256;
    /// Words are fetched only for the documents of others if they have so many times as many postings.
    pub const MIN_FOLLOWING_PER_LEADING: u64 = 2;
    /// So many of their postings then cost as much as one that is fetched.
    pub const FOLLOWING_PER_LEADING: u64 = 8;
    /// One step sweeps the postings of up to so many of a pass's ranges.
    pub const RANGES_PER_SWEEP: u64 = 4;
    /// A sweep is declined if it would have to probe for more words than this for each of its postings, beyond a round's worth.
    pub const UNTOLD_PER_POSTING: usize = 2;
}

/// How many candidates a pass takes into each round of probes.
pub mod rounds {
    /// The share of its candidates that a first round expects to be live matches.
    pub const FIRST_MATCH_RATE: f64 = 0.55;
    /// The second expects the share that were, less so many standard errors, since to fall short costs another round.
    pub const STANDARD_ERRORS: f64 = 2.0;
    /// If that was not enough, the matches are not spread evenly. So each later round expects less by this factor.
    pub const CAUTION: f64 = 0.4;
    /// A ranking scan nominates so many candidates for each of the top k, unless a sample has shown what share of them
    /// match.
    pub const NOMINEES_PER_HIT: usize = 4;
    /// If one has, it nominates enough to expect so many matches for each.
    pub const MATCHES_PER_HIT: f64 = 2.0;
    /// How many times as many the second scan does.
    pub const NOMINEE_GROWTH: usize = 32;
    /// The next takes all that are competitive, unless each goes to every group. They then go on growing by this factor.
    pub const DEAR_NOMINEE_GROWTH: usize = 8;
    /// With more than so many short lists' postings to rank, a round costs less than a scan that may have to be
    /// repeated.
    pub const SHORT_LISTS_PER_ROUND: usize = 8;
    /// While the weights are unknown nothing can be pruned. So the round that fetches them probes for about so many
    /// matches, which gives the next a threshold to start from.
    pub const FIRST_MATCHES: u64 = 256;
    /// So many postings of another list are fetched in the time that one candidate is probed for.
    pub const FETCHED_PER_CANDIDATE: f64 = 4.0;
    /// A list of the pass's own group is probed, and not joined, for up to this part of a short list's postings.
    pub const SHORT_LIST_PER_JOIN: usize = 16;
    /// A posting is probed for in so many lists in about the time that its row is read.
    pub const PROBES_PER_ROW: usize = 2;
    /// A nominee takes as long as so many candidates that are only counted.
    pub const CANDIDATES_PER_NOMINEE: f64 = 8.0;
}

/// How boldly a pass guesses its final threshold.
pub mod guesses {
    /// It allows for so many standard deviations more of the best among what it has seen, and for so many hits more.
    pub const STANDARD_DEVIATIONS: f64 = 2.0;
    pub const SPARE_HITS: f64 = 1.5;
    /// A wrong guess among nominees costs a round, so it is made from at least so many.
    pub const MIN_NOMINEES: usize = 32;
    /// So many counted matches wait for the first guess. More give a good one by themselves.
    pub const MAX_POSTPONED: usize = 4 << 10;
    /// Beside a guess by bounds, their codes are read only if one posting in so many has been counted.
    pub const MAX_POSTINGS_PER_SAMPLED: usize = 8;
    /// If blocks or superblocks have more than so many of the best postings each, their bounds tell little of the threshold.
    pub const MAX_BEST_PER_BOUND: f64 = 1.5;
    /// The bounds of blocks are sampled in at least so many superblocks, and in enough to find so many with some of the best.
    pub const SAMPLED_SUPERBLOCKS: usize = 12;
    pub const SAMPLED_BEST_BLOCKS: f64 = 48.0;
    /// After bounds have given too high a guess, the page is taken to be among so many times as many postings.
    pub const GROWTH_AFTER_FAILURE: f64 = 5.0;
    /// The share of the postings that is taken to match if none has been counted.
    pub const UNKNOWN_MATCH_RATE: f64 = 0.25;
}

/// What a scan takes its work to cost, and so how often it pauses.
pub mod scan {
    /// About a quarter of a millisecond, in rows read.
    pub const WORK_BETWEEN_PAUSES: u64 = 8 << 10;
    /// How many postings are judged by their codes in the time that it takes to read a row.
    pub const CODES_PER_ROW: u64 = 32;
    /// Likewise, how many are counted by their codes.
    pub const COUNTED_PER_ROW: u64 = 12;
    /// A window holds up to this part of the postings that make a range: a chunk of features, by the usual limits.
    pub const WINDOWS_PER_RANGE: usize = 16;
    /// The counting scan makes its window wider by this share than it expects to need.
    pub const SPARE_SHARE: f64 = 0.2;
    /// About so many postings become candidates between two pauses.
    pub const MAX_CANDIDATES: usize = 4 << 10;
    /// Each share of the postings that are ranked is so many times the last, whose threshold it is held against.
    pub const GROWTH: usize = 4;
    /// The share of postings that the counting scan expects to be alive.
    pub const LIVE_SHARE: f64 = 0.8;
}
