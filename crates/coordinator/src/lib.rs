//! The coordinator: the cluster's only consensus group. It handles ids and numbers, never documents.
//!
//! It does two separate things.
//!
//! **It decides the order.** Gateways send [`Proposal`]s. The leader gathers them into one log entry, and applying
//! that entry *seals* the next epoch. All else in the cluster is derived from the [`Sealed`] epochs.
//!
//! **It keeps the watermark**, the newest epoch that a majority of every replica set has on disk. That is a fact
//! which only grows, so it needs no leader: replicas [`Report`] to all three members, and each works it out alone.
//!
//! [`Coordinator`] is one member. [`Client`] is how a node talks to the three.

mod catalog;
mod client;
mod growth;
mod job;
mod leftovers;
mod lifetime;
mod messages;
mod packed;
mod proposal;
mod replication;
mod revision;
mod roster;
mod salvage;
mod server;
mod state;
mod tuning;
mod twins;

pub use catalog::{
    Catalog, ChangeLog, Grounds, Limits, MAX_ALIASES, MappingRoom, Omitted, Pin, PinInfo, Target, UnknownPath,
};
pub use client::{Client, Unanswered};
pub use epochal_consensus::{Config as Seat, Tenures, VACATE_AFTER};
pub use growth::{DocumentHash, Footprint, Growth, Impact, MAX_LISTED_DOCUMENTS, ReadSet};
pub use job::{
    Followed, GlobalState, JOB_LEASE, JobAnswer, JobChange, JobEffect, JobId, JobInfo, JobRequest, JobState, JobStep,
    NewJob, RunId, Switch,
};
pub use leftovers::{Leftover, leftovers_in};
pub use lifetime::Allowed;
pub use messages::{Headroom, History, MAX_NOTICE, Overview, ReadWatermark, Receipt, Report, Watermark};
pub use proposal::{
    Allotment, Batch, Bookmark, Decision, Fingerprint, Fingerprints, Founding, Incarnation, Intent, Joined, KeyUse,
    Outcome, PROPOSAL_TTL, Proposal, ProposalId, RESULTS, Repeat, Sealed, SealedBatch, Sender, Share, Stride, Transfer,
    Verdict,
};
pub use replication::{
    Adoption, Blueprint, FollowerOrder, Following, IndexBlueprint, KeyPage, Promotion, Replication, ReplicationChange,
    ReplicationEffect, SyncPoint,
};
pub use revision::{FormerIndex, RecentHistory, Revision};
pub use roster::{Move, Room, Roster, SpaceReport};
pub use salvage::Remains;
pub use server::{Coordinator, MAX_EPOCHS_UNDER_WAY};
pub use state::replication::no_sync_point;
pub use state::stamps::{Provenance, Stamp};
pub use state::{KEY_SLACK, KEY_TTL, LONGEST_KEY_TTL, PIN_GRACE, PIN_REFUSAL, RETRY_TIME, UNCLAIMED_PIN_LIFE};

/// How many of `replicas` make a majority.
pub fn majority(replicas: usize) -> usize {
    replicas / 2 + 1
}
