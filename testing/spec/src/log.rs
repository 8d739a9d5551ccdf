//! The coordinator's log, for the models in which seats are vacated.

/// Enough for a leader to open its term, vacate a seat and give it back.
const LOG_LENGTH: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Seating {
    #[default]
    Full,
    Suspended(u8),
    Vacant(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Entry {
    pub term: u8,
    /// What holds from here on.
    pub seating: Seating,
    /// A copy of the cluster made it.
    pub is_foreign: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Log {
    pub len: u8,
    pub entries: [Entry; LOG_LENGTH],
}

impl Log {
    pub fn entries(&self) -> &[Entry] {
        &self.entries[..usize::from(self.len)]
    }

    pub fn last(&self) -> Entry {
        self.entries().last().copied().unwrap_or_default()
    }

    /// The better of two logs has the greater one.
    pub fn position(&self) -> (u8, u8) {
        (self.last().term, self.len)
    }

    pub fn with(mut self, entry: Entry) -> Option<Log> {
        *self.entries.get_mut(usize::from(self.len))? = entry;
        Some(Log { len: self.len + 1, ..self })
    }

    pub fn prefix(mut self, len: u8) -> Option<Log> {
        self.entries[usize::from(len)..].fill(Entry::default());
        (len <= self.len).then_some(Log { len, ..self })
    }

    pub fn contains(&self, other: &Log) -> bool {
        self.entries().starts_with(other.entries())
    }

    pub fn lets_vote(&self, member: usize) -> bool {
        !matches!(self.last().seating, Seating::Suspended(seat) | Seating::Vacant(seat) if usize::from(seat) == member)
    }

    pub fn has_vacated(&self, member: usize) -> bool {
        self.last().seating == Seating::Vacant(member as u8)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Disk {
    pub term: u8,
    pub log: Log,
}

impl Disk {
    pub fn best_of(self, other: Disk) -> Disk {
        Disk { term: self.term.max(other.term), log: std::cmp::max_by_key(self.log, other.log, Log::position) }
    }
}
