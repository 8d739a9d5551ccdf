# Leads about aliases, several indexes and phrases

Testers of the release left these without a script.

| Lead | Outcome |
| --- | --- |
| Through a filtered alias, `min_doc_count: 0` has no empty buckets | It has one for each value of the alias's own documents. OpenSearch also lists the values of documents that the filter hides: the comparison met that with seed 9004. Our manual says that a search by an alias sees only what matches, so this stays. To copy OpenSearch would show one tenant's values to another. The comparison no longer leaves such searches out, but has OpenSearch include only the alias's own values. |
| `s*,-alias` leaves out the whole index | This stays too. To pass over the exclusion, as OpenSearch does, would let a delete by a query take what it was told to spare. |
| An alias takes a filter that does not fit | [Fixed](v8-an-alias-took-an-unfit-filter.md). |
| An order by a descending `min` differs over several indexes | [Fixed](v8-q9-q10-facets-of-several-indexes.md). |
| Phrases score otherwise with `index_phrases` | The hits are the same. OpenSearch weighs pairs of words there, and we give the score that it gives without the option. The option holds for later writes here, so any other score would depend on when a document was written. |
| Fuzzy completions ignore `unicode_aware` | [Fixed](v8-q13-completions-differed.md). |
| Four faults of `import` | [Fixed](v8-import-dropped-members-and-passed-rules.md). |
