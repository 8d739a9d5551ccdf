//! Values that were fitted by measurement, and that another load might want otherwise.
//!
//! A bad one leaves the shards uneven, and never makes an answer wrong.

/// When a term's writes are worth moving.
pub mod writes {
    use std::ops::RangeInclusive;

    /// A shard with more load than this is relieved. All loads are in units of a mean shard's writes.
    pub const OVERLOADED: f64 = 1.25;
    /// In a large index, a shard may have so many more writes. Else chance would now and then start to
    /// reissue a tenth of the documents, for next to no gain.
    pub const TOLERATED_IF_LARGE: f64 = 0.1;
    /// A piece is cut so that it brings an idle shard to this load, which leaves room for chance.
    pub const FILLED: f64 = 1.18;
    pub const PIECE: RangeInclusive<f64> = 0.15..=0.6;
    /// A term with less load is not worth moving, and one with half of that goes home.
    pub const MIN_MOVED: f64 = 0.08;
    /// The most of a mean group's writes that one term should bring to it.
    pub const SHARE_OF_A_GROUP: f64 = 0.03;
}

/// When a group's searches are worth moving.
pub mod searches {
    /// Of a mean group's searches. Applying is even and takes a good part of a machine, so its CPU is then 1.25 times
    /// the mean or less.
    pub const MAX_GROUP_LOAD: f64 = 1.35;
    /// The writes of a term that is too rare to be named in a sample.
    pub const FEW_WRITES: f64 = 0.005;
    /// More groups than this are taken to be small ones that share machines. Several times the searching of such a
    /// group is still little for a core, and one that does have to wait is relieved in any case.
    pub const MAX_GROUPS_TO_WEIGH: u16 = 16;
}

/// How the commonest words are dealt out before anybody has searched.
pub mod forecast {
    /// A word's work goes with this power of the share of documents that have it: 1 for the length of its list, and the
    /// rest for how often it drives. It is below 2, since a search is driven by the rarest of its words.
    pub const EXPONENT: f64 = 1.5;
    /// The share of documents that a word is taken to be in, if it is too rare for a sample to name it.
    pub const RARE: f64 = 0.0005;
    /// A group with more than this is relieved. All work here is in units of a mean group's.
    pub const MAX_GROUP_WORK: f64 = 1.08;
    /// A larger piece would leave a group little room for error.
    pub const MAX_PIECE_WORK: f64 = 0.4;
    /// A word with less work is not worth moving, and one with half of that may go home.
    pub const MIN_MOVED: f64 = 0.06;
}

/// How the bytes of the groups are evened out. All sizes are in units of a mean group's lists.
pub mod sizes {
    use std::ops::RangeInclusive;

    /// Fewer groups have so many shards each that they are about even. More are taken to be small ones that share machines.
    pub const GROUPS_EVENED: RangeInclusive<u16> = 6..=32;
    /// The bytes of a posting that is only a seq, over those of one in a covering list.
    pub const OF_A_PLAIN_POSTING: f64 = 0.06;
    /// Once a group is larger than the first, all are brought down to the second.
    pub const TOLERATED: f64 = 1.01;
    pub const EVENED: f64 = 1.005;
    /// A smaller list is not worth moving.
    pub const MIN_MOVED: f64 = 0.004;
}

/// Which keywords get a mark.
pub mod filters {
    /// Before any search, so many of the commonest keywords are taken to be filters. Their lists would be the dearest
    /// to copy.
    pub const MAX_GUESSED: usize = 6;
    /// The share of the documents that those must be in.
    pub const MIN_GUESSED_SHARE: f64 = 0.1;
    /// In units of a mean shard's searches.
    pub const MIN_FILTER_LOAD: f64 = 2.0;
    /// So many searches that test a copy of a list, and not a mark, lose as much CPU as it takes to reissue every document.
    /// Both grow with the index. A keyword earns its mark when its searches have lost its share of that.
    pub const USES_TO_REPAY_ALL: f64 = 20e6;
    /// A keyword in fewer of the documents is rather a driver than a filter.
    pub const MIN_EARNED_SHARE: f64 = 0.02;
}
