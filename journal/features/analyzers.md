# Analyzers that multiply

> **In short.** Each word is pushed through all stages of an analyzer and charged as it goes, so that n-grams and patterns cannot run away with an
> epoch.

## The problem

Of eleven real integrations, none worked completely, and many stopped at their first request: the definition of an index with n-grams, shingles,
a character filter or a normalizer. Epochal had one tokenizer, and filters that made at most one word of one.

Analysis runs while an epoch is applied, on every replica, and [an epoch cannot be refused](../overload/bounding-an-epoch.md). Before this, its work was
proportional to the text, so it was paid for by the byte. That is no longer so. Sixteen `keyword_repeat` filters make 65,536 words of one, sixteen
character filters that each turn `a` into ten make 10^16 bytes, and finding all matches of `.*!|a` is quadratic in any engine.

## Bounding it

Only the last was built. The others fail by argument.

| Option | Why not |
| --- | --- |
| Limit each stage, as `max_ngram_diff` does | Stages compose. And real software raises that limit to 49 for prefixes, which are harmless. |
| Price a text by the worst that its analyzer could do | For two n-gram stages the worst is millions of times the usual. |
| Run each stage over the whole text, and count between stages | One stage's output is already too large to hold. |
| **Push each word through all stages, and charge as it goes** | Chosen. A stage holds a word or a window of them, and the first charge that fails unwinds all. |

- **Regular expressions are stepped by hand** through the library's DFA, since no engine says how much it has read. So a pattern has no look-around,
  and its automaton is at most 1 MB. Building it is not charged, since whether a node has it at hand differs between replicas. A node keeps 128.
- **The standard analyzer keeps its own path,** and a keyword without a normalizer pays one more branch.
- **Several words may now share a position.** Lucene leaves those out of a document's length but counts them in the field's mean, and
  scores match only if that is copied. Phrases and highlights had assumed one word to a position, and highlights that no two overlap.

## Stemmers

Three crates hold the output of Snowball's compiler. Each was run on up to 40,000 words for each of 23 languages, from Snowball's test vocabularies and
Debian's translations, beside OpenSearch 3.9. None panicked on 100,000 mangled words a language. The table counts words whose stems differ.

| Crate | Snowball | Languages missing | German, of 32,242 | Swedish, of 37,298 | Romanian, of 33,660 | All others that it has |
| --- | --- | --: | --: | --: | --: | --: |
| `rust-stemmers` 1.2.0 | Older than Lucene's | 7 | 140 | 6 | 3,534 | 276 |
| `waken_snowball` 0.1.0 | 3.0 | 0 | 740 | 331 | 0 | 70 |
| **`snowball_stemmers_rs` 1.1.0** | 3.2 | 0 | 740 | 331 | 0 | 168 |

Lucene's version lies between them, so none is exact. The last is the only one that follows Snowball's releases. It is pinned, because an edit
finds the postings to remove by analyzing the old version again.

**A wrong guess was that Snowball would do for the language analyzers.** OpenSearch's `french`, `german`, `italian`, `portuguese` and `spanish`
use Savoy's light stemmers instead. They are short lists of endings, so they are written here, and agree on all 141,146 words of those vocabularies.
The stop words of the `stop-words` crate are NLTK's edition of Snowball's, and differ from Lucene's in 9 of 12 languages, by up to 29 words. A table corrects them.

## Against OpenSearch

`testing/differential/analyzers.py` gave 81 analyzers 200 random texts and 200 searches each. Of the 16,200 texts 7 had other tokens, and so 9 searches other scores:
all under `danish` and `norwegian`, whose stemmers in Snowball 3.2 treat an apostrophe otherwise. One more search differed in a score: a phrase that `word_delimiter_graph`
gave several readings. The script reports these, and does not allow for them.

## Copies, scales and formats

- **An edit passes over members that it leaves as they were,** and keeps their postings. A field that is copied to has its terms from several members, so neither end
  of a `copy_to` is ever passed over. Other fields of the same index still are.
- **A phrase in such a field reads its sources by the mapping that the document was written under.** At first it went by today's, and so could be found in a
  source that was mapped only later, if the document had all its words from elsewhere.
- **A `scaled_float` is kept as a double.** Whole numbers would be smaller, but every sort, range and sum would have to know the factor. The peer has no such type, so it was not compared.
- **Date patterns are interpreted here,** since the `jiff` crate's are those of `strftime`, which have no optional sections. No rules of time zones are used, because replicas could have different ones.

## What the main job pays

Cachegrind counted this crate's part of a new price for a listing of `benches/listing.rs`: the glance, the merge, and the analysis of both versions, at `opt-level=2`.
It took 39,990 instructions at `c1a8f7c`, 41,070 with all these features, and 40,470 once the rare paths were moved out of line. A whole edit takes about 190,000,
so it is a quarter of a percent dearer.
