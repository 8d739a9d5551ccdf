//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// Where one way of counting postings becomes quicker than another.
pub mod counting {
    /// With up to so many postings wanted, looking at each is quicker than testing a whole block.
    pub const FEW_POSTINGS: u32 = 12;
    /// If more of a run than this are wanted, to look them all up is quicker than to pick them out.
    pub const MAX_PICKED: u32 = 40;
    /// To decode a block and to wait for it takes as long as to ask the bitmap about so many postings.
    pub const POSTINGS_PER_BLOCK_DECODED: usize = 16;
    /// A superblock gets masks once asking about its postings has cost this share of asking about all of them.
    pub const SPENT_BEFORE_LEARNING: f32 = 0.5;
    /// A list with so many postings can have masks, if feeds name the terms of the dead.
    pub const MIN_MASKED_POSTINGS: usize = 1024;
    /// Its log has one death for so many postings. To look for more would take nearly as long as to make the masks anew.
    pub const POSTINGS_PER_LOGGED_DEATH: usize = 64;
    /// Any list can if it has one of so many rows. For a rarer one, too many others die between its searches.
    pub const MAX_ROWS_PER_POSTING: usize = 1024;
    /// To look for one delete in a list takes as long as to ask the bitmap about so many postings, if the list has no
    /// map.
    pub const POSTINGS_PER_DELETE: usize = 8;
    /// Or as to wait for so many lines of the bitmap, which is most of what a sparse list takes.
    pub const LINES_PER_DELETE: usize = 5;
}

/// What lists have beside their postings.
pub mod covering {
    /// A shorter list has its rows read in little more time than its planes would take to find.
    pub const MIN_LONG_POSTINGS: usize = 1024;
    /// A shorter covering list has its records read one by one, and would lose too many bytes to padding.
    pub const MIN_LONG_COVERING_POSTINGS: usize = 256;
    /// A keyword column is taken for a facet, whose short lists are covering too, if it has so many rows for each value.
    pub const MIN_ROWS_PER_FACET_VALUE: usize = 8;
    /// What a posting may spend on making its codes exact. The columns that do not fit are read from the rows.
    pub const MAX_REMAINDER_BITS: u32 = 96;
    /// A feature has a plane if one posting in so many has it. There a plane takes three times the bytes of keys, and a
    /// tenth of the time.
    pub const MAX_POSTINGS_PER_PLANE_BIT: usize = 16;
}
