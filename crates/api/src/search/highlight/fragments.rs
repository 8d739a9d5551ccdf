//! Cuts marked texts into fragments, after the manner of OpenSearch's `unified` highlighter: whole sentences as far as
//! they fit, and otherwise the words around a highlight.

use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use std::collections::BTreeMap;
use std::ops::Range;
use unicode_segmentation::UnicodeSegmentation;

/// A tag is repeated for every highlight.
const MAX_TAG_BYTES: usize = 256;
/// The length, in bytes, of the fragment that Lucene takes for typical when it ranks them.
const PIVOT: f32 = 87.0;

/// One value of a field.
pub struct Text {
    pub text: String,
    /// In order.
    pub highlights: Vec<Highlight>,
}

pub struct Highlight {
    /// As it is indexed.
    pub word: String,
    pub span: Range<usize>,
}

#[derive(Clone)]
pub struct Style {
    /// Whether only what the query asks of this very field is marked.
    pub needs_own_field: bool,
    /// About how many characters to show of a field that has no highlight.
    pub no_match_size: usize,
    tags: [String; 2],
    escapes_html: bool,
    /// 0 for sentences of any length.
    size: usize,
    /// 0 for whole values, as many as have a highlight.
    most: usize,
    best_first: bool,
}

impl Default for Style {
    fn default() -> Style {
        let tags = ["<em>".into(), "</em>".into()];
        Style {
            needs_own_field: true,
            no_match_size: 0,
            tags,
            escapes_html: false,
            size: 100,
            most: 5,
            best_first: false,
        }
    }
}

struct Fragment<'a> {
    text: &'a str,
    span: Range<usize>,
    highlights: &'a [Highlight],
    /// How far into the field it starts, counting the earlier values.
    offset: usize,
}

impl Style {
    /// This style, but for the options that are given.
    pub fn with(mut self, mut options: Object) -> Result<Style> {
        if let Some(tag) = options.choice("tags_schema", &[("default", "<em>"), ("styled", r#"<em class="hlt1">"#)])? {
            self.tags = [tag.into(), "</em>".into()];
        }
        for (name, tag) in ["pre_tags", "post_tags"].into_iter().zip(&mut self.tags) {
            // The unified highlighter uses only the first.
            match options.read(name, json::strings)?.and_then(|tags| tags.into_iter().next()) {
                Some(given) if given.len() > MAX_TAG_BYTES => {
                    return Err(Failure::illegal(format!("[{name}] is limited to {MAX_TAG_BYTES} bytes")));
                }
                Some(given) => *tag = given,
                None => {}
            }
        }
        options.choice("type", &[("unified", ())])?;
        let style = Style {
            needs_own_field: options.read("require_field_match", json::flag)?.unwrap_or(self.needs_own_field),
            escapes_html: options
                .choice("encoder", &[("default", false), ("html", true)])?
                .unwrap_or(self.escapes_html),
            size: options.read("fragment_size", json::count)?.map_or(self.size, |size| size.min(1 << 30) as usize),
            most: options.read("number_of_fragments", json::count)?.map_or(self.most, |most| most as usize),
            best_first: options.choice("order", &[("none", false), ("score", true)])?.unwrap_or(self.best_first),
            no_match_size: options.read("no_match_size", json::count)?.map_or(self.no_match_size, |size| size as usize),
            tags: self.tags,
        };
        options.finish().map(|()| style)
    }

    pub fn fragments(&self, values: &[Text], is_keyword: bool, meter: Meter) -> Result<Vec<String>> {
        let mut fragments = Vec::new();
        let mut length = 0;
        for Text { text, highlights } in values {
            let spans = match highlights[..] {
                [] => Vec::new(),
                _ if self.most == 0 || is_keyword => std::iter::once(0..text.len()).collect(),
                _ => self.cut(text, highlights),
            };
            for span in spans {
                let [first, end] =
                    [span.start, span.end].map(|at| highlights.partition_point(|highlight| highlight.span.start < at));
                fragments.push(Fragment {
                    text,
                    offset: length + span.start,
                    span,
                    highlights: &highlights[first..end],
                });
            }
            length += text.len() + 1;
        }
        let first = values.iter().find(|value| !value.text.is_empty());
        if let Some(Text { text, .. }) = first.filter(|_| fragments.is_empty() && self.no_match_size > 0) {
            let least = text.char_indices().nth(self.no_match_size).map_or(text.len(), |(at, _)| at);
            let end = text.split_word_bound_indices().map(|(at, _)| at).find(|&at| at > least).unwrap_or(text.len());
            fragments.push(Fragment { text, offset: 0, span: 0..end, highlights: &[] });
        }

        let all = frequencies(values.iter().flat_map(|value| &value.highlights));
        let mut ranked: Vec<_> = fragments.iter().map(|fragment| (fragment.merit(&all, length), fragment)).collect();
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        ranked.truncate(if self.most == 0 { usize::MAX } else { self.most });
        if !self.best_first {
            ranked.sort_by_key(|(_, fragment)| fragment.offset);
        }
        meter.spend(ranked.iter().map(|(_, fragment)| self.room_for(fragment)).sum())?;
        Ok(ranked.into_iter().map(|(_, fragment)| self.render(fragment)).collect())
    }

    /// What a fragment takes as it is rendered and kept, and again in the response.
    fn room_for(&self, Fragment { text, span, highlights, .. }: &Fragment) -> usize {
        const MAX_ENTITY_LENGTH: usize = 6;
        let text = if self.escapes_html { MAX_ENTITY_LENGTH * span.len() } else { escaped_len(&text[span.clone()]) };
        let tags = highlights.len() * self.tags.iter().map(|tag| escaped_len(tag)).sum::<usize>();
        size_of::<serde_json::Value>() + 3 * (text + tags)
    }

    /// Stretches that hold all the highlights, in order and apart.
    fn cut(&self, text: &str, highlights: &[Highlight]) -> Vec<Range<usize>> {
        // For Java no sentence begins with a number.
        let begins = |&(at, sentence): &(usize, &str)| at == 0 || !sentence.starts_with(|it: char| it.is_ascii_digit());
        let sentences = text.split_sentence_bound_indices().filter(begins);
        let sentences = Breaks(sentences.map(|(at, _)| at).chain([text.len()]).collect());
        let words = Breaks(text.split_word_bound_indices().map(|(at, _)| at).chain([text.len()]).collect());
        // The sentences that the latest stretch came from.
        let mut spans = Vec::<Range<usize>>::new();
        let mut window = 0..0;
        for Highlight { span: highlight, .. } in highlights {
            let taken = spans.last().map_or(0, |span| span.end);
            if highlight.start < taken {
                continue;
            }
            let inside = highlight.start + 1;
            if inside >= window.end {
                window = sentences.before(inside)..sentences.after(inside - 1);
                while window.end < text.len() && sentences.after(window.end) - window.start <= self.size {
                    window.end = sentences.after(window.end);
                }
            }
            let mut span = window.start.max(taken)..window.end;
            if self.size > 0 && span.len() > self.size {
                span.start = span.start.max(words.before(inside.saturating_sub(self.size)));
                let room = self.size.saturating_sub(inside.saturating_sub(span.start));
                span.end = span.end.min(words.after(inside + room));
            }
            spans.push(span.start.min(highlight.start)..span.end.max(highlight.end));
        }
        spans
    }

    fn render(&self, Fragment { text, span, highlights, .. }: &Fragment) -> String {
        let mut out = String::new();
        let mut at = span.start;
        for highlight in *highlights {
            for (end, tag) in [highlight.span.start, highlight.span.end].into_iter().zip(&self.tags) {
                self.write(&mut out, &text[at..end]);
                out.push_str(tag);
                at = end;
            }
        }
        self.write(&mut out, &text[at..span.end.max(at)]);
        out.trim_matches(|character| character <= ' ').to_owned()
    }

    fn write(&self, out: &mut String, text: &str) {
        for character in text.chars() {
            match character {
                _ if !self.escapes_html => out.push(character),
                '&' => out.push_str("&amp;"),
                '<' => out.push_str("&lt;"),
                '>' => out.push_str("&gt;"),
                '"' => out.push_str("&quot;"),
                '\'' => out.push_str("&#x27;"),
                '/' => out.push_str("&#x2F;"),
                _ => out.push(character),
            }
        }
    }
}

impl Fragment<'_> {
    /// BM25, as if the field were a collection of fragments. Early ones are favoured.
    fn merit(&self, all: &BTreeMap<&str, f32>, field_length: usize) -> f32 {
        let damping = 1.2 * (0.25 + 0.75 * self.span.len() as f32 / PIVOT);
        let rarity = |word| (1.0 + (1.5 + field_length as f32 / PIVOT) / (all[word] + 0.5)).ln();
        let shares =
            frequencies(self.highlights).into_iter().map(|(word, times)| rarity(word) * times / (times + damping));
        shares.sum::<f32>() * (1.0 + 1.0 / (PIVOT + self.offset as f32).ln())
    }
}

fn frequencies<'a>(highlights: impl IntoIterator<Item = &'a Highlight>) -> BTreeMap<&'a str, f32> {
    let mut frequencies = BTreeMap::new();
    highlights.into_iter().for_each(|highlight| *frequencies.entry(highlight.word.as_str()).or_default() += 1.0);
    frequencies
}

/// Ascending offsets, from a text's start to its end.
struct Breaks(Vec<usize>);

impl Breaks {
    fn before(&self, offset: usize) -> usize {
        self.0[self.0.partition_point(|&at| at < offset).saturating_sub(1)]
    }

    fn after(&self, offset: usize) -> usize {
        self.0[self.0.partition_point(|&at| at <= offset).min(self.0.len() - 1)]
    }
}
