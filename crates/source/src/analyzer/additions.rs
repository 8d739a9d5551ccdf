//! The filters that put further words at a word's position.
use super::filters::Run;
use super::pattern::Regex;
use super::tokenizers::ADDED_WORD_COST;
use super::{Sink, Source, Token, TokenType};
use epochal_model::{AnalysisRules, Decompounding, Error};
use std::collections::{BTreeMap, VecDeque};

/// Looking for a few words or letters in a tree of them.
const LOOKUP_COST: usize = 60;

impl Run<'_> {
    /// The groups come by where they begin, but those of one pattern in its own order.
    pub(super) fn capture(
        &self,
        patterns: &[(String, u8)],
        keeps_word: bool,
        source: Source,
        sink: Sink,
    ) -> Result<u32, Error> {
        let regexes =
            Vec::from_iter(patterns.iter().map(|(pattern, groups)| (Regex::of(self.rules, pattern), *groups)));
        source(&mut |token| {
            let mut queues = Vec::new();
            for (regex, groups) in &regexes {
                let mut parts = VecDeque::new();
                for found in regex.matches(token.word, self.meter) {
                    let found = found?;
                    for group in 1..=*groups {
                        self.meter.charge(ADDED_WORD_COST)?;
                        let part = regex.group(token.word, found.clone(), group, self.meter)?;
                        parts.extend(part.filter(|it| !(it.is_empty() || keeps_word && it.len() == token.word.len())));
                    }
                }
                queues.extend((!parts.is_empty()).then_some(parts));
            }
            if keeps_word || queues.is_empty() {
                sink(token.clone())?;
            }
            while let Some(queue) = queues.iter_mut().filter(|it| !it.is_empty()).min_by_key(|it| it[0].start) {
                sink(token.with_word(&token.word[queue.pop_front().expect("it is not empty")]))?;
            }
            Ok(())
        })
    }

    pub(super) fn decompound(&self, how: &Decompounding, source: Source, sink: Sink) -> Result<u32, Error> {
        source(&mut |token| {
            sink(token.clone())?;
            if token.word.chars().count() < how.min_word {
                return Ok(());
            }
            for (start, _) in token.word.char_indices() {
                let rest = &token.word[start..];
                let mut longest = None;
                let ends = rest.char_indices().map(|(at, letter)| at + letter.len_utf8());
                for part in ends.take(how.max_part).skip(how.min_part - 1).map(|end| &rest[..end]) {
                    self.meter.charge(LOOKUP_COST + part.len())?;
                    match how.words.contains(part) {
                        true if how.takes_longest => longest = Some(part),
                        true => sink(token.with_word(part))?,
                        false => {}
                    }
                }
                longest.map_or(Ok(()), |part| sink(token.with_word(part)))?;
            }
            Ok(())
        })
    }

    /// A replacement that is longer than what it replaces shares the positions of the words that follow.
    pub(super) fn flat_synonyms(
        &self,
        rules: &BTreeMap<Vec<String>, Vec<Vec<String>>>,
        source: Source,
        sink: Sink,
    ) -> Result<u32, Error> {
        let mut all: Vec<(String, Token)> = Vec::new();
        let mut positions = source(&mut |token| {
            all.push((token.word.to_owned(), token.with_word("")));
            Ok(())
        })?;
        let mut added: VecDeque<Vec<Token>> = VecDeque::new();
        let (mut matched_until, mut keeps_own) = (0, true);
        // In Lucene the gap before a word goes with it if it is replaced, and the one at the end follows all that is added.
        let is_lucenes = self.rules >= AnalysisRules::V10;
        let (mut next, mut closed) = (0, 0);
        for (place, (word, token)) in all.iter().enumerate() {
            if place >= matched_until {
                keeps_own = true;
                let mut steps = 0;
                let words = all[place..].iter().map(|(word, _)| word).inspect(|_| steps += 1);
                let rule = super::synonyms::longest_rule(rules, words);
                self.meter.charge(LOOKUP_COST * steps * steps)?;
                if let Some((from, to)) = rule {
                    (matched_until, keeps_own) = (place + from.len(), to.contains(from));
                    let own = to.iter().position(|words| words == from);
                    for (_, words) in to.iter().enumerate().filter(|&(number, _)| Some(number) != own) {
                        added.resize_with(added.len().max(words.len()), Vec::new);
                        for (offset, new) in words.iter().enumerate() {
                            self.meter.charge(LOOKUP_COST + ADDED_WORD_COST + new.len())?;
                            let mut span = all[(place + offset).min(all.len() - 1)].1.span.clone();
                            let mut positions = 1;
                            if words.len() == 1 {
                                span.end = span.end.max(all[matched_until - 1].1.span.end);
                                // In Lucene it covers them all unless its rule has a `=>`. Such a rule seldom leads back.
                                let leads_back = || rules.get(words).is_some_and(|back| back.contains(from));
                                if self.has_wide_synonyms && from.len() > 1 && keeps_own && leads_back() {
                                    positions = from.len() as u32;
                                }
                            }
                            added[offset].push(Token { positions, ..Token::new(new, 0, span, TokenType::Synonym) });
                        }
                    }
                }
            }
            let others = added.pop_front().unwrap_or_default();
            let advance = (token.position + 1).saturating_sub(std::mem::replace(&mut next, token.position + 1));
            if is_lucenes && !keeps_own {
                closed += advance.saturating_sub(u32::from(!others.is_empty()));
            }
            let position = token.position.saturating_sub(closed);
            if keeps_own {
                sink(Token { position, ..token.with_word(word) })?;
            }
            others.into_iter().try_for_each(|new| sink(Token { position, ..new }))?;
        }
        if is_lucenes {
            positions = positions.saturating_sub(closed) + added.len() as u32;
        }
        for (position, words) in (next.saturating_sub(closed)..).zip(added) {
            words.into_iter().try_for_each(|new| sink(Token { position, ..new }))?;
            positions = positions.max(position + 1);
        }
        Ok(positions)
    }
}
