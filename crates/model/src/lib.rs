//! Epochal's vocabulary: the plain data that its other crates exchange. There is no I/O and no JSON here.
//!
//! Time is counted in [`Epoch`]s. Every write makes a new *version* of a document, named by a [`Seq`]. A version is
//! cut into [`Term`]s, and the [`Layout`] says which nodes hold each term and each document.

mod account;
mod aggregation;
mod analyzer;
mod automaton;
mod change_log;
mod codebook;
mod common_words;
mod conversion;
pub mod cost;
mod duration;
mod epoch;
mod error;
mod fill;
mod functions;
mod geo;
mod grouping;
mod growth;
mod head;
mod keys;
mod layout;
pub mod length;
mod leniency;
mod memory;
mod names;
mod nested;
mod orders;
mod panics;
mod partitioning;
mod pattern;
mod positions;
mod precision;
mod query;
mod query_size;
mod recursion;
mod schema;
mod script;
mod signature;
mod similarity;
mod split;
mod status;
mod template;
mod term;
mod variety;
mod vector;
mod weight;
mod wildcard;
mod write;

pub use account::{Account, Holder, MAX_HELD_FOR_EACH_FREE, Pool, Unread};
pub use aggregation::{Aggregated, Aggregation, Arithmetic, Branch, Fork, ScriptedValues, Stats, Subtree};
pub use analyzer::{
    AnalysisRules, Analyzers, CharFilter, CharacterClass, Characters, Decompounding, Delimiting, Grams, Namesakes,
    PartClass, Pipeline, Reading, Replacement, Shingles, Spelling, Stemmer, Stretch, Tokenizer, WordEdit, WordFilter,
    WordSet,
};
pub use automaton::Automaton;
pub use change_log::{ChangePosition, ChangeSlice, DocumentChange, Recording};
pub use codebook::{Filing, Filings, NewRevision, Revision, Standing, VectorExtras, codebook_id};
pub use common_words::{CommonWords, MAX_COMMON_WORDS, WordHash, WordWeight, WordWeights};
pub use conversion::Conversion;
pub use duration::read_duration;
pub use epoch::{Epoch, EpochHead, Era, Filling, LogTime, Seq, WallTime};
pub use epochal_vectors::{Cell, Space};
pub use error::{Error, ErrorKind};
pub use fill::{Fill, FillChange, FillPhase, FillToken, Reservations};
pub use functions::{
    BoostMode, Curve, Decay, DistanceMode, Feature, Function, FunctionScore, Modifier, Origin, Rise, ScoreMode,
    ValueFactor, WeightedFunction,
};
pub use geo::{Area, DistanceSort, GeoPoint};
pub use grouping::{Grouping, Regrouping};
pub use growth::{Extent, MappingChange, SettingsChange};
pub use head::{Head, Headed};
pub use keys::ApiKey;
pub use layout::{
    GroupId, GroupingLayout, Layout, Member, NodeId, PartitionId, PartitioningLayout, ReplicaSet, Roles, Slot,
};
pub use memory::Quota;
pub use names::{Alias, AliasChange, check_alias_name, check_index_name, refuse_date_math};
pub use nested::{Nested, NestedId, NestedLevel, ObjectSort, Reduction};
pub use orders::{Order, Policy, Size};
pub use panics::unless_it_panics;
pub use partitioning::Partitioning;
pub use pattern::Pattern;
pub use positions::{Position, PositionCode, TaggedWord};
pub use precision::{Precision, histogram_bucket};
pub use query::{
    Bool, Bucket, BucketOrder, Completed, Delegated, Found, Fuzzy, Hit, LoosePhrase, PhraseBound, PhrasePrefix, Query,
    Search, SortBy, SortKey, SortMode, SourceFilter, Surveyed, TermsAggregation, TermsResult, Total, Value,
    WeighedPhrase, Weight,
};
pub use recursion::recursive;
pub use schema::{
    ColumnId, Field, FieldId, FieldKind, FieldOption, Index, IndexId, Schema, Sharding, UnknownFields, number,
};
pub use script::{OnFailure, ScriptField, ScriptResult, ScriptUse, ScriptedUpdate, SearchScript, StoredScripts};
pub use signature::{Signature, SignedWord};
pub use similarity::{Formula, Similarity};
pub use split::{Mark, Placement, Split};
pub use status::{
    CatchUp, DiskSpace, MoveStatus, NodeState, NodeStatus, Progress, SetProgress, ShardStatus, SplitStatus, Status,
    TableUsage, Usage,
};
pub use template::{IndexTemplate, TemplateKind};
pub use term::Term;
pub use variety::{MappingOptions, Variety, feature};
pub use vector::{Nearest, Nearness, Target, VectorOptions};
pub use wildcard::{Symbol, Wildcard};
pub use write::{
    Action, Application, Change, Document, Expect, ExternalVersion, Extras, Fractions, IdempotencyKey, KeyLife, KeyTag,
    Original, Prepaid, Provenance, Unmappable, Update, Write, WriteOutcome, Written,
};
