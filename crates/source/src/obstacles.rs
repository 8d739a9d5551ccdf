//! Collects all that is wrong with a definition, so that nobody has to find it out one refusal at a time.
use epochal_model::Error;

/// A definition that has more is not read any further.
const MAX_OBSTACLES: usize = 32;

/// The errors so far.
#[derive(Default)]
pub struct Obstacles {
    distinct: Vec<Error>,
    count: usize,
}

impl Obstacles {
    /// Gives the outcome, if it is no error. It fails only once there are too many to go on.
    pub fn note<T>(&mut self, outcome: Result<T, Error>) -> Result<Option<T>, Error> {
        let Err(error) = outcome else { return Ok(outcome.ok()) };
        self.count += 1;
        if !self.distinct.contains(&error) {
            self.distinct.push(error);
        }
        if self.count < MAX_OBSTACLES { Ok(None) } else { std::mem::take(self).finish().map(|()| None) }
    }

    /// Fails with all of their reasons, if there are any.
    pub fn finish(self) -> Result<(), Error> {
        let reasons = Vec::from_iter(self.distinct.iter().map(|error| error.reason.as_str()));
        self.distinct.first().map_or(Ok(()), |first| Err(first.kind.because(reasons.join(". Also, "))))
    }
}
