//! A case's index, and the words that its documents and searches have in common.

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
        let fields = list(copies, |copy| format!(r#""c{copy}":{{"type":"text","analyzer":"english"}}"#));
        let templates = list(if self.is_dynamic { dice.size("templates", 100) } else { 0 }, |number| {
            format!(r#"{{"t{number}":{{"match":"{}z{number}","mapping":{{"type":"keyword"}}}}}}"#, "*k".repeat(20))
        });
        let dynamic = self.is_dynamic;
        format!(
            r#"{{"settings":{{"number_of_shards":{shards},"analysis":{analysis}}},
                "mappings":{{"dynamic":{dynamic},"dynamic_templates":[{templates}],"properties":{{
                    "title":{{"type":"text","analyzer":"standard","search_analyzer":"asked","fields":{{{fields}}}}},
                    "tags":{{"type":"keyword"}},"price":{{"type":"long"}},"revision":{{"type":"long"}},
                    "attributes":{{"type":"flat_object"}},
                    "picture":{{"type":"keyword","index":false,"doc_values":false,"ignore_above":1}}}}}}}}"#
        )
    }

    /// Synonyms multiply a search's words, and those of several words make phrases.
    fn analysis(&self, dice: &mut Dice) -> String {
        let (synonyms, words) =
            if dice.one_in(4) { (dice.size("synonyms", 60), dice.size("synonym_words", 8)) } else { (1, 1) };
        let rule = list(synonyms, |number| self.text(number + 1, words));
        format!(
            r#"{{"filter":{{"same":{{"type":"synonym_graph","synonyms":["{},{rule}"]}}}},
                "analyzer":{{"asked":{{"tokenizer":"standard","filter":["lowercase","same"]}}}}}}"#,
            self.word(0)
        )
    }
}
