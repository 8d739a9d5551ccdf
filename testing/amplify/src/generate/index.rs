//! A case's index, and the words that its documents and searches have in common.

use super::analysis::Chain;
use super::dice::{Dice, joined, list};

pub struct Index {
    pub name: String,
    /// How many documents it is stocked with. Their ids count from 0.
    pub documents: usize,
    /// Whether unknown fields are added to the mapping.
    pub is_dynamic: bool,
    vocabulary: usize,
    padding: String,
}

impl Index {
    pub fn draw(dice: &mut Dice, name: String) -> Index {
        Index {
            name,
            // With a few thousand, each can still be large enough to matter.
            documents: if dice.one_in(4) { dice.size("documents", 200_000) } else { dice.size("documents", 5000) },
            is_dynamic: dice.one_in(3),
            vocabulary: dice.size("vocabulary", 1_000_000),
            padding: "x".repeat(if dice.one_in(5) { dice.size("word_bytes", 240) } else { 0 }),
        }
    }

    /// Any number gives one of the vocabulary.
    pub fn word(&self, number: usize) -> String {
        format!("w{}{}", number % self.vocabulary, self.padding)
    }

    /// The most that a word takes, with its quotes and a comma.
    pub fn word_bytes(&self) -> usize {
        self.word(self.vocabulary - 1).len() + 3
    }

    pub fn text(&self, first: usize, words: usize) -> String {
        joined(words, " ", |place| self.word(first + place))
    }

    /// The body that creates it.
    pub fn definition(&self, dice: &mut Dice) -> String {
        let shards = dice.size("shards", 1024);
        let analysis = self.analysis(dice);
        // Each of these analyzes the title once more.
        let copies = if dice.one_in(4) { dice.size("title_copies", 500) } else { 1 };
        let mut fields = list(copies, |copy| format!(r#""c{copy}":{{"type":"text","analyzer":"english"}}"#));
        // Most of these analyzers are too costly for most documents, which would leave every index empty.
        fields += match dice.below(4) {
            0 => r#","cut":{"type":"text","analyzer":"cut"}"#,
            _ => r#","cut":{"type":"text","analyzer":"standard","search_analyzer":"cut"}"#,
        };
        let targets = if dice.one_in(6) { dice.size("copy_targets", 16) } else { 0 };
        let copy_to = list(targets, |target| format!(r#""all{target}""#));
        let target_fields = joined(targets, "", |target| format!(r#""all{target}":{{"type":"text"}},"#));
        let templates = list(if self.is_dynamic { dice.size("templates", 100) } else { 0 }, |number| {
            format!(r#"{{"t{number}":{{"match":"{}z{number}","mapping":{{"type":"keyword"}}}}}}"#, "*k".repeat(20))
        });
        let dynamic = self.is_dynamic;
        format!(
            r#"{{"settings":{{"number_of_shards":{shards},"analysis":{analysis}}},
                "mappings":{{"dynamic":{dynamic},"dynamic_templates":[{templates}],"properties":{{
                    "title":{{"type":"text","analyzer":"standard","search_analyzer":"asked","fields":{{{fields}}}}},
                    "tags":{{"type":"keyword","copy_to":[{copy_to}]}},{target_fields}
                    "group":{{"type":"keyword"}},"listed":{{"type":"date"}},"price":{{"type":"long"}},"revision":{{"type":"long"}},
                    "variants":{{"type":"nested","properties":{{
                        "title":{{"type":"text"}},"tags":{{"type":"keyword"}},"price":{{"type":"long"}},
                        "offers":{{"type":"nested","properties":{{"price":{{"type":"long"}}}}}}}}}},
                    "attributes":{{"type":"flat_object"}},"place":{{"type":"geo_point"}},
            "typed":{{"type":"completion","analyzer":"standard"}},"features":{{"type":"rank_features"}},
                    "picture":{{"type":"keyword","index":false,"doc_values":false,"ignore_above":1}}}}}}}}"#
        )
    }

    /// Synonyms multiply a search's words, and those of several words make phrases.
    fn analysis(&self, dice: &mut Dice) -> String {
        let (synonyms, words) =
            if dice.one_in(4) { (dice.size("synonyms", 60), dice.size("synonym_words", 8)) } else { (1, 1) };
        let rule = list(synonyms, |number| self.text(number + 1, words));
        let filter = format!(r#""same":{{"type":"synonym_graph","synonyms":["{},{rule}"]}}"#, self.word(0));
        Chain::draw(dice).analysis(&filter, r#""asked":{"tokenizer":"standard","filter":["lowercase","same"]}"#)
    }
}
