//! The run's own choices, drawn from the world's generator.

use epochal_platform::sim::World;
use std::ops::Range;
use std::time::Duration;

pub(crate) struct Dice(pub World);

impl Dice {
    pub fn within(&self, range: Range<usize>) -> usize {
        range.start + self.0.below(range.len() as u64) as usize
    }

    pub fn one_in(&self, odds: usize) -> bool {
        self.within(0..odds) == 0
    }

    pub fn pick<'a, T>(&self, choices: &'a [T]) -> &'a T {
        &choices[self.within(0..choices.len())]
    }

    pub fn millis(&self, range: Range<usize>) -> Duration {
        Duration::from_millis(self.within(range) as u64)
    }

    pub async fn pause(&self, millis: Range<usize>) {
        tokio::time::sleep(self.millis(millis)).await;
    }
}
