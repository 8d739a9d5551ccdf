//! Any number of listings, each of which is worked out from its number.
//!
//! The first are the *titles*, which a model has embedded or which are made up. Each later one is a title plus 0.7 of another of its
//! category. A made-up title is a bag of words, and its vector the sum of theirs and its category's.

use anyhow::Result;
use fastrand::Rng;
use rayon::prelude::*;
use std::{fs, path::Path, path::PathBuf};

pub const DIMENSION: usize = 384;
pub type Vector = [f32; DIMENSION];
/// Prices are below this, and evenly spread.
pub const PRICES: u32 = 100_000;
const SHARE_OF_ANOTHER: f32 = 0.7;
/// A title's values are kept as whole numbers, times this.
const STEPS: f32 = 16_384.0;

const MADE_UP_TITLES: usize = 1_280_000;
const MADE_UP_QUERIES: usize = 480;
const CATEGORIES: usize = 860;
const WORDS: usize = 30_000;
const WORDS_OF_A_CATEGORY: usize = 200;

pub struct Corpus {
    pub listings: usize,
    pub data: Option<PathBuf>,
    titles: Vec<Title>,
    /// The titles of each category.
    categories: Vec<Vec<u32>>,
    pub queries: Vec<Query>,
    /// The order in which the listings are loaded, unless it is that of their numbers.
    order: Option<Vec<u32>>,
}

struct Title {
    text: String,
    category: u16,
    values: [i16; DIMENSION],
}

pub struct Query {
    pub text: String,
    pub vector: Vector,
    /// That of a near title.
    pub category: u16,
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn product(a: &Vector, b: &Vector) -> f32 {
    let mut lanes = [0.0; 32];
    for (a, b) in a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0) {
        (0..32).for_each(|lane| lanes[lane] += a[lane] * b[lane]);
    }
    for half in [16, 8, 4, 2, 1] {
        (0..half).for_each(|lane| lanes[lane] += lanes[lane + half]);
    }
    lanes[0]
}

fn normalized(vector: Vector) -> Vector {
    let inverse = 1.0 / product(&vector, &vector).sqrt();
    vector.map(|value| value * inverse)
}

/// Small numbers are far likelier, as Zipf's law has it.
pub fn skewed(rng: &mut Rng, end: usize, flat_head: f64) -> usize {
    let drawn = flat_head * ((1.0 + end as f64 / flat_head).powf(rng.f64()) - 1.0);
    (drawn as usize).min(end - 1)
}

fn dice(number: usize, purpose: u64) -> Rng {
    Rng::with_seed(Rng::with_seed((number as u64) << 8 | purpose).u64(..))
}

impl Title {
    fn new(text: String, category: u16, vector: &Vector) -> Title {
        Title { text, category, values: vector.map(|value| (value * STEPS).round() as i16) }
    }

    fn vector(&self) -> Vector {
        self.values.map(|value| f32::from(value) / STEPS)
    }
}

impl Corpus {
    pub fn new(data: Option<&Path>, listings: usize, is_by_category: bool) -> Result<Corpus> {
        let (titles, queries) = data.map_or_else(|| Ok(make_up(listings)), |dir| read(dir, listings))?;
        let mut categories = vec![Vec::new(); titles.iter().map(|it| usize::from(it.category) + 1).max().unwrap_or(0)];
        titles.iter().zip(0..).for_each(|(title, number)| categories[usize::from(title.category)].push(number));
        let firsts = Vec::from_iter(titles.iter().take(20_000).map(|title| (title.vector(), title.category)));
        let query = |(text, vector): (String, Vector)| {
            let near = firsts.iter().map(|it| (product(&it.0, &vector), it.1)).max_by(|a, b| a.0.total_cmp(&b.0));
            Query { text, vector, category: near.map_or(0, |it| it.1) }
        };
        let queries = queries.into_par_iter().map(query).collect();
        let mut corpus = Corpus { listings, data: data.map(Path::to_owned), titles, categories, queries, order: None };
        if is_by_category {
            let mut order = Vec::from_iter(0..listings as u32);
            order.par_sort_by_key(|&listing| dice(corpus.category(listing as usize).into(), 0).u64(..));
            corpus.order = Some(order);
        }
        Ok(corpus)
    }

    /// The listing that is loaded at a place.
    pub fn loaded_at(&self, place: usize) -> usize {
        self.order.as_ref().map_or(place, |order| order[place] as usize)
    }

    pub fn title(&self, listing: usize) -> &str {
        &self.titles[listing % self.titles.len()].text
    }

    pub fn category(&self, listing: usize) -> u16 {
        self.titles[listing % self.titles.len()].category
    }

    pub fn price(&self, listing: usize) -> u32 {
        dice(listing, 1).u32(..PRICES)
    }

    /// There is one for any number, even beyond the listings.
    pub fn vector(&self, listing: usize) -> Vector {
        let title = &self.titles[listing % self.titles.len()];
        let mut vector = title.vector();
        if listing >= self.titles.len() {
            let alike = &self.categories[usize::from(title.category)];
            let other = self.titles[alike[dice(listing, 2).usize(..alike.len())] as usize].vector();
            vector.iter_mut().zip(other).for_each(|(own, other)| *own += SHARE_OF_ANOTHER * other);
        }
        normalized(vector)
    }

    /// A number beyond the listings, in the same category as one of them if that is given.
    pub fn fresh(&self, rng: &mut Rng, like: Option<usize>) -> usize {
        let alike = like.map(|listing| &self.categories[usize::from(self.category(listing))]);
        let title = match alike {
            Some(alike) => alike[rng.usize(..alike.len())] as usize,
            None => rng.usize(..self.titles.len()),
        };
        title + self.titles.len() * rng.usize(1000..1 << 30)
    }
}

type Read = (Vec<Title>, Vec<(String, Vector)>);

fn read(dir: &Path, listings: usize) -> Result<Read> {
    let read_vectors = |name: &str, most: usize| -> Result<Vec<[i16; DIMENSION]>> {
        let (mut file, mut bytes) = (std::io::BufReader::new(fs::File::open(dir.join(name))?), [0; 2 * DIMENSION]);
        let next = || {
            std::io::Read::read_exact(&mut file, &mut bytes).ok()?;
            Some(std::array::from_fn(|at| i16::from_le_bytes([bytes[2 * at], bytes[2 * at + 1]])))
        };
        Ok(std::iter::from_fn(next).take(most).collect())
    };
    let (texts, queries) = (fs::read_to_string(dir.join("titles.tsv"))?, fs::read_to_string(dir.join("queries.txt"))?);
    let title = |(line, values): (&str, _)| {
        let (category, text) = line.split_once('\t').unwrap_or_default();
        Ok(Title { text: text.into(), category: category.parse()?, values })
    };
    let titles = texts.lines().zip(read_vectors("titles.i16", listings)?).map(title).collect::<Result<_>>()?;
    let query = |(text, values): (&str, [i16; DIMENSION])| (text.into(), normalized(values.map(f32::from)));
    Ok((titles, queries.lines().zip(read_vectors("queries.i16", usize::MAX)?).map(query).collect()))
}

fn make_up(listings: usize) -> Read {
    // As with a model's embeddings, a few dozen directions have most of the variance.
    let draw = |number: usize| -> Vector {
        let mut rng = dice(number, 3);
        normalized(std::array::from_fn(|at| (rng.f32() + rng.f32() + rng.f32() - 1.5) / (8.0 + at as f32).powf(0.6)))
    };
    let words = Vec::from_par_iter((0..WORDS + CATEGORIES + 1).into_par_iter().map(draw));
    let phrase = |rng: &mut Rng, own: usize, others: usize| {
        let category = skewed(rng, CATEGORIES, 8.0);
        let mut chosen = Vec::from_iter((0..others).map(|_| (skewed(rng, WORDS, 10.0), 0.6)));
        let of_category =
            |rng: &mut Rng| dice(category << 16 | skewed(rng, WORDS_OF_A_CATEGORY, 1.0), 4).usize(..WORDS);
        chosen.extend((0..own).map(|_| (of_category(rng), 0.6)));
        let text = Vec::from_iter(chosen.iter().map(|(word, _)| format!("w{word}"))).join(" ");
        let mut sum = [0.0; DIMENSION];
        for (word, weight) in chosen.into_iter().chain([(WORDS + category, 1.0), (WORDS + CATEGORIES, 0.8)]) {
            sum.iter_mut().zip(&words[word]).for_each(|(sum, value)| *sum += weight * value);
        }
        (text, category as u16, normalized(sum))
    };
    let title = |number: usize| {
        let rng = &mut dice(number, 5);
        let (own, others) = (rng.usize(2..6), rng.usize(1..4));
        let (text, category, vector) = phrase(rng, own, others);
        Title::new(text, category, &vector)
    };
    let query = |number: usize| {
        let (text, _, vector) = phrase(&mut dice(number, 6), 1 + number % 2, 1);
        (text, vector)
    };
    ((0..MADE_UP_TITLES.min(listings)).into_par_iter().map(title).collect(), (0..MADE_UP_QUERIES).map(query).collect())
}
