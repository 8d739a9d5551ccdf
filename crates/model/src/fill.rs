//! Fills: what the catalog knows of a restore or a copy that is loading an index.
//!
//! The command reaches its index only by the fill's token, which requests give in place of a name. The coordinator looks
//! that up in the very epoch of each change. So the command cannot touch an index that has since taken the name, and a
//! new token fences off every request that was sent with the old one, however long it is held up on its way.

use crate::{Alias, IndexId};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// A restore's or a copy's hold on one index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    /// `None` once the command has failed or its lease has run out. The index then stays unfinished.
    pub token: Option<FillToken>,
    /// What clients may do meanwhile.
    pub phase: FillPhase,
    /// The index gets these when it is complete. Until then, no index can be made under their names.
    pub aliases: Vec<Alias>,
    /// The names of those that it never gets, since its saved index had only reserved them. They outlast an unfinished end.
    pub withheld: Since<10, Vec<String>>,
}

impl Fill {
    /// A command that has not renewed its fills for so long is taken for dead.
    pub const LEASE: Duration = Duration::from_secs(30 * 60);
    /// A deletion that is made during a fill is kept for so long, so that the fill cannot bring its document back.
    pub const DELETIONS_KEPT: Duration = Duration::from_secs(7 * 24 * 60 * 60);
}

/// The names of the aliases that fills reserve, by index.
pub type Reservations = BTreeMap<IndexId, Vec<String>>;

/// What clients may do to an index that is being filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillPhase {
    /// Its fields are not yet as they will be, so it takes no client's document.
    Closed,
    /// It ignores unknown fields for the sake of the fill's documents, so a client's document must have none.
    RulesSuspended,
    /// It has its own rules for unknown fields, and takes everything.
    Open,
    /// It was complete before, and takes everything. The fill replaces the documents that it had.
    Replacing,
    /// Clients can neither read it nor write to it, and no pattern finds it. So it appears whole when the fill ends.
    Hidden,
}

impl FillPhase {
    const ALL: [FillPhase; 5] = [Self::Closed, Self::RulesSuspended, Self::Open, Self::Replacing, Self::Hidden];

    /// Whether the index lacks its own rules for unknown fields.
    pub fn suspends_rules(self) -> bool {
        matches!(self, FillPhase::Closed | FillPhase::RulesSuspended | FillPhase::Hidden)
    }

    /// Its name in the HTTP API.
    pub fn name(self) -> &'static str {
        match self {
            FillPhase::Closed => "closed",
            FillPhase::RulesSuspended => "rules_suspended",
            FillPhase::Open => "open",
            FillPhase::Replacing => "replacing",
            FillPhase::Hidden => "hidden",
        }
    }

    /// The phase of that name.
    pub fn parse(name: &str) -> Option<FillPhase> {
        FillPhase::ALL.into_iter().find(|phase| phase.name() == name)
    }
}

/// Names a fill. As text it has a colon, which no index or alias has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FillToken {
    /// Drawn at random by each command. All of a command's fills share one lease.
    pub job: u64,
    /// Counts that command's tokens.
    pub number: u32,
}

impl FillToken {
    /// The token that is written so.
    pub fn parse(text: &str) -> Option<FillToken> {
        let (job, number) = text.strip_prefix("fill:")?.split_once('-')?;
        Some(FillToken { job: job.parse().ok()?, number: number.parse().ok()? })
    }
}

impl fmt::Display for FillToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "fill:{}-{}", self.job, self.number)
    }
}

/// A step in the life of fills.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FillChange {
    /// Begins to replace the documents of the index that takes the writes to a name.
    BeginReplacing(String, FillToken),
    /// Gives the fill that has the first token the second, and a phase. It does nothing if that has been done.
    Advance(FillToken, FillToken, FillPhase),
    /// Extends a job's lease.
    Renew(u64),
    /// Ends all of these fills, or none.
    Finish {
        /// Their present tokens.
        tokens: Vec<FillToken>,
        /// Whether their indexes get the aliases.
        gives_aliases: bool,
        /// Those among them that are abandoned instead, since their indexes were unfinished in the backup.
        unfinished: Vec<FillToken>,
    },
    /// Takes a job's tokens away, as the end of its lease would.
    Abandon(u64),
    /// An operator ends the fills of the index of this name, which gets no aliases.
    Cancel(String),
}

/// In earlier releases, a fill was an alias with a name of a reserved form. Old backups have such aliases.
impl Alias {
    /// How such a name begins. Forty digits follow.
    pub const OF_A_RESTORE: &str = "~~~";
    const DIGITS: [char; 4] = ['~', '=', '@', '$'];

    /// Whether a name has that form.
    pub fn is_of_a_restore(name: &str) -> bool {
        let digits = name.strip_prefix(Alias::OF_A_RESTORE);
        digits.is_some_and(|digits| digits.len() == 40 && digits.chars().all(|it| Alias::DIGITS.contains(&it)))
    }

    /// The phase of the fill that it stands for, if it stands for one.
    pub fn fill_phase(&self) -> Option<FillPhase> {
        Alias::is_of_a_restore(&self.name).then(|| {
            match (self.takes_writes, self.name.ends_with(&Alias::DIGITS[2..])) {
                (Some(true), true) => FillPhase::Closed,
                (Some(true), false) => FillPhase::RulesSuspended,
                (None, true) => FillPhase::Replacing,
                _ => FillPhase::Open,
            }
        })
    }
}
