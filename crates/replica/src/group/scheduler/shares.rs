//! Tells who makes the work, so that they are the ones who pay for a long line.
//!
//! Work is added up for each client, and for each shape of a client's searches. Going up from those with the least,
//! all are *light* until they have a part of the whole together. So a flood is never light but for that part, however
//! it is divided, and whoever asks less than its makers always is.
//!
//! A flood of ever new shapes has little work in each, so that a modest shape may have more than any of them. What gives
//! it away is its passes. A shape is *cheap* if its own have taken a small part of what most of the work's do.

use super::Class;
use crate::tuning::scheduler::{
    BAR_LASTS, CHEAP_PASSES_IN_A_USUAL_ONE, HALF_LIFE, HALF_LIVES_OF_A_PROOF, LIGHT_PARTS, NEGLIGIBLE_WORK,
};
use epochal_routes::messages::Origin;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Shares {
    /// Each has a bar of its own, so a client cannot lower that of the others by varying its searches.
    clients: Loads,
    shapes: Loads,
    halved: Option<Instant>,
    /// The shortest pass that is not cheap, and when that was found.
    cheap: Option<(Duration, Instant)>,
}

#[derive(Default)]
struct Loads {
    by_digest: BTreeMap<u32, Load>,
    /// The least load that is not light, and when it was found.
    bar: Option<(Duration, Instant)>,
}

#[derive(Default)]
struct Load {
    /// By steps that have ended. It halves in each [`HALF_LIFE`].
    done: Duration,
    /// Of those in hand.
    expected: Duration,
    /// Of the last few steps.
    mean: Option<Duration>,
    mean_pass: Option<Duration>,
    /// How often it has been halved since a step last ran.
    idle: u32,
}

impl Shares {
    /// What a step is expected to take: as much as others of its shape, if there have been any.
    pub fn expect(&self, origin: Origin, guess: Duration) -> Duration {
        let mean = self.shapes.by_digest.get(&origin.shape).and_then(|load| load.mean);
        // Never nothing, so that a load is kept while it has a step in hand.
        mean.unwrap_or(guess).max(Duration::from_micros(1))
    }

    /// The load of a step's client or else of its shape, if that is light even with the step, and the line for such.
    pub fn light_load(&mut self, origin: Origin, expected: Duration, now: Instant) -> Option<(Class, Duration)> {
        self.fade(now);
        let of_client = self.clients.light_load(origin.client, expected, now).map(|load| (Class::LightClient, load));
        of_client
            .or_else(|| self.is_cheap(origin, now).then_some((Class::CheapShape, expected)))
            .or_else(|| Some((Class::LightShape, self.shapes.light_load(origin.shape, expected, now)?)))
    }

    fn is_cheap(&mut self, origin: Origin, now: Instant) -> bool {
        let loads = &self.shapes.by_digest;
        self.cheap.take_if(|(_, found)| now > *found + BAR_LASTS);
        let (bar, _) = *self.cheap.get_or_insert_with(|| {
            let known = || loads.values().filter_map(|load| Some((load.mean_pass?, load.sum())));
            let all = known().map(|(_, load)| load).sum::<Duration>().max(NEGLIGIBLE_WORK);
            let usual: Duration = known().map(|(pass, load)| pass.mul_f64(load.div_duration_f64(all))).sum();
            // They too may have only their part, or a flood of them would never be refused.
            let below = |bar| known().filter(|&(pass, _)| pass < bar).map(|(_, load)| load).sum::<Duration>();
            let mut bar = usual / CHEAP_PASSES_IN_A_USUAL_ONE;
            while below(bar) >= all / LIGHT_PARTS {
                bar /= 2;
            }
            (bar, now)
        });
        loads.get(&origin.shape).and_then(|load| load.mean_pass).is_some_and(|pass| pass < bar)
    }

    pub fn open(&mut self, origin: Origin, expected: Duration, now: Instant) {
        self.fade(now);
        self.loads(origin).into_iter().for_each(|load| load.expected += expected);
    }

    pub fn close(&mut self, origin: Origin, class: Class, expected: Duration, ran: Duration) {
        for load in self.loads(origin) {
            load.expected -= expected;
            load.done += ran;
            // One that was given up in line says nothing of the next.
            if !ran.is_zero() {
                let moved = |mean: Option<Duration>| Some(mean.map_or(ran, |mean| (3 * mean + ran) / 4));
                (load.mean, load.idle) = (moved(load.mean), 0);
                load.mean_pass = if class == Class::Pass { moved(load.mean_pass) } else { load.mean_pass };
            }
        }
    }

    fn loads(&mut self, Origin { client, shape }: Origin) -> [&mut Load; 2] {
        [self.clients.by_digest.entry(client).or_default(), self.shapes.by_digest.entry(shape).or_default()]
    }

    fn fade(&mut self, now: Instant) {
        let halved = self.halved.get_or_insert(now);
        let halvings = (now - *halved).div_duration_f64(HALF_LIFE) as u32;
        if halvings > 0 {
            *halved = now;
            for loads in [&mut self.clients, &mut self.shapes] {
                loads.bar = None;
                loads.by_digest.retain(|_, load| {
                    load.done /= 2_u32.saturating_pow(halvings);
                    load.idle = load.idle.saturating_add(halvings);
                    let is_proven = load.mean_pass.is_some() && load.idle < HALF_LIVES_OF_A_PROOF;
                    is_proven || load.done > NEGLIGIBLE_WORK || !load.expected.is_zero()
                });
            }
        }
    }
}

impl Loads {
    fn light_load(&mut self, digest: u32, more: Duration, now: Instant) -> Option<Duration> {
        self.bar.take_if(|(_, found)| now > *found + BAR_LASTS);
        let (bar, _) =
            *self.bar.get_or_insert_with(|| (find_bar(self.by_digest.values().map(Load::sum).collect()), now));
        let load = self.by_digest.get(&digest).map_or(Duration::ZERO, Load::sum) + more;
        (load < bar).then_some(load)
    }
}

impl Load {
    fn sum(&self) -> Duration {
        self.done + self.expected
    }
}

fn find_bar(mut loads: Vec<Duration>) -> Duration {
    loads.sort_unstable();
    let part = loads.iter().sum::<Duration>() / LIGHT_PARTS;
    let mut sum = Duration::ZERO;
    let first_beyond = loads.into_iter().find(|&load| {
        sum += load;
        sum > part
    });
    first_beyond.unwrap_or_default().min(part)
}
