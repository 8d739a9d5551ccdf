//! Makes a codebook from a sample. OnPair (Gargiulo and Venturini, 2025) finds the tokens, by joining pairs that recur.

use super::codebook::{CLASSES, Codebook, MAX_PLACE_BITS, Token};
use super::tokenizer::Tokenizer;
use onpair::{Config, MaxDictBits, Parser, Threshold};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The fewest bits that OnPair numbers its tokens with.
const MIN_TOKEN_BITS: u32 = 9;
/// With less of the sample for each, tokens would be chosen by chance.
const SAMPLE_BYTES_PER_TOKEN: usize = 128;
/// More than this takes longer, and gains under 1%.
const MAX_SAMPLE_BYTES: usize = 2 << 20;

pub fn train(sample: &[&[u8]]) -> Codebook {
    let bytes_of = |blobs: &[&[u8]]| blobs.iter().map(|blob| blob.len()).sum::<usize>();
    let sample: Vec<&[u8]> = sample.iter().copied().step_by(bytes_of(sample) / MAX_SAMPLE_BYTES + 1).collect();
    let bits = (bytes_of(&sample) / SAMPLE_BYTES_PER_TOKEN + 1).ilog2().clamp(MIN_TOKEN_BITS, MAX_PLACE_BITS);
    let config = Config {
        max_dict_bits: MaxDictBits::new(bits as u8).expect("OnPair takes 9 to 16"),
        threshold: Threshold::new(1.0).expect("it is a share of the sample"),
        seed: Some(0),
    };
    let found = Parser::train_rows(&sample[..], config).dict;
    let strings = found.offsets().windows(2).map(|ends| &found.bytes()[ends[0] as usize..ends[1] as usize]);
    let tokens = Vec::from_iter(strings.map(Token::new).collect::<BTreeSet<_>>());

    let mut counted: Vec<(u64, Token)> = count(&tokens, &sample).into_iter().zip(tokens).collect();
    counted.retain(|(count, token)| *count > 0 || token.bytes().len() == 1);
    counted.sort_by_key(|&(count, _)| Reverse(count));
    let (counts, tokens): (Vec<u64>, Vec<Token>) = counted.into_iter().unzip();
    Codebook::new(tokens, choose_widths(&counts))
}

/// How often each token is used for some blobs.
fn count(tokens: &[Token], blobs: &[&[u8]]) -> Vec<u64> {
    let ends = blobs.iter().scan(0, |end, blob| {
        *end += blob.len();
        Some(*end)
    });
    let mut counts = vec![0; tokens.len()];
    Tokenizer::new(tokens).cut(&blobs.concat(), &ends.collect::<Vec<_>>(), |used| {
        used.iter().for_each(|&token| counts[usize::from(token)] += 1);
    });
    counts
}

/// The widths of the classes that give tokens of these descending counts the fewest bits, by dynamic programming.
fn choose_widths(counts: &[u64]) -> [u32; CLASSES] {
    /// See [`Codebook::new`].
    const MIN_LAST_WIDTH: u32 = 4;
    let len = counts.len();
    let mut uses_before = vec![0];
    // Even a byte that the sample lacks will come some time.
    counts.iter().for_each(|count| uses_before.push(uses_before[uses_before.len() - 1] + count + 1));

    // For the classes from some one on, and the tokens from each place on: the fewest bits, and that class's width.
    let mut best: Vec<Vec<(u64, u32)>> = vec![Vec::new(); CLASSES];
    best.push((0..=len).map(|first| (if first == len { 0 } else { u64::MAX }, 0)).collect());
    for class in (0..CLASSES).rev() {
        let narrowest = if class == CLASSES - 1 { MIN_LAST_WIDTH } else { 0 };
        let with_width = |first: usize, width: u32| {
            let end = len.min(first + (1 << width));
            let bits = (uses_before[end] - uses_before[first]) * u64::from(width);
            (bits.saturating_add(best[class + 1][end].0), width)
        };
        let best_from = |first| (narrowest..=MAX_PLACE_BITS).map(|width| with_width(first, width)).min();
        best[class] = (0..=len).filter_map(best_from).collect();
    }

    let mut first = 0;
    std::array::from_fn(|class| {
        let (_, width) = best[class][first];
        first = len.min(first + (1 << width));
        width
    })
}
