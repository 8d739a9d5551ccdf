# Shingles and readings were cut short in silence

**Who found it.** A reading of our own documents, which admitted it.

**How it showed.** A document whose synonyms made over 20,000 shingles kept only some. A phrase whose readings passed 1,024 clauses was looked for without them. Both missed hits with a 200.

**The cause.** Both had bounds of their own, and went on without the rest.

**The fix.** In a new index a document gets every shingle, and only the limit of its cost bounds them. A phrase whose readings are too many is looked for in the field of the single words, and is refused if that is too large as well.

**The test.** `a_document_has_every_shingle_of_its_synonyms` and `a_phrase_of_shingles_finds_its_text_or_is_refused_however_many_its_readings`.

**What it cost.** A text of 3,000 words with 20 synonyms each has 24 million shingles. It was taken with a few of them, and now gets a 400. The test of that now asks an older index to take it, and a new one to refuse it.
