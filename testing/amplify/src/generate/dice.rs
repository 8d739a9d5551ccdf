//! Draws the sizes of a request, and remembers the large ones, which are what explains a finding.

use referee::random::Random;

/// A size from here up is worth mentioning.
const NOTABLE: usize = 10;

pub struct Dice {
    random: Random,
    notes: Vec<(&'static str, usize)>,
}

impl Dice {
    pub fn new(key: &[u64]) -> Dice {
        Dice { random: Random::keyed(key), notes: Vec::new() }
    }

    /// From 1 to `max`. Trouble takes two or three sizes at their limits at once, so a third are at theirs. Another
    /// third are tiny, which leaves the room in the body to the rest.
    pub fn size(&mut self, name: &'static str, max: usize) -> usize {
        let max = max.max(1);
        let size = match self.below(3) {
            0 => max,
            1 => (max as f64).powf(self.random.unit()).round() as usize,
            _ => 1 + self.below(max.min(3)),
        };
        match self.notes.iter_mut().find(|(noted, _)| *noted == name) {
            Some((_, largest)) => *largest = size.max(*largest),
            None => self.notes.push((name, size)),
        }
        size
    }

    /// Of some sizes, each with its name, its usual value and its limit.
    pub fn one_at_its_limit<const N: usize>(&mut self, sizes: [(&'static str, usize, usize); N]) -> [usize; N] {
        let chosen = self.below(N);
        self.notes.push((sizes[chosen].0, sizes[chosen].2));
        std::array::from_fn(|place| if place == chosen { sizes[place].2 } else { sizes[place].1 })
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.random.below(count as u64) as usize
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// The large sizes that were drawn since the last call.
    pub fn take_notes(&mut self) -> String {
        let notable = self.notes.drain(..).filter(|&(_, size)| size >= NOTABLE);
        notable.map(|(name, size)| format!("{name}={size}")).collect::<Vec<_>>().join(" ")
    }
}

/// So many items, with commas between them.
pub fn list(count: usize, item: impl FnMut(usize) -> String) -> String {
    joined(count, ",", item)
}

pub fn joined(count: usize, separator: &str, mut item: impl FnMut(usize) -> String) -> String {
    let mut text = String::new();
    for place in 0..count {
        if place > 0 {
            text.push_str(separator);
        }
        text.push_str(&item(place));
    }
    text
}
