# What a mapping leaves out of `_source`

**Decided:** from cluster version 10, an answer takes a document's contents only from a `Visible` (`gateway/read/visible.rs`), which has its `_source` as the mapping
shows it, and beside that the JSON for doc values and stored fields.

## The problem

OpenSearch throws an excluded field away as it indexes, and keeps only its postings, doc values and stored values. A partition keeps the whole document, so that an update or a copy
loses nothing. Each answer hid the field in `_source` as its last step, and only a limited key had it hidden from what was made of the document before that.
[The script](../../testing/reproducers/security/field_that_source_excludes_comes_back.py) tries 21 searches, and 0.9 showed the field in all 21.

## What OpenSearch 3.9 gives

These are from 22 searches on each of two indexes, one with `excludes` and one with `_source` disabled.

| Route | An excluded field |
| --- | --- |
| `fields`, also of a multi-field, a `copy_to` target or a `flat_object` | Nothing. With `_source` disabled, a 400. |
| `params._source`, in a script field or a sort | Nothing |
| A highlight, and `more_like_this` of an id | Nothing, unless that very field is stored |
| A lookup of terms | Nothing, unless it says `store` and the field is stored |
| `docvalue_fields`, `doc['name']`, sorts, aggregations, the text of a completion | Its values |
| `stored_fields` | Its values, if it is stored |
| `fields` and `docvalue_fields` of the same name | The doc values, since `fields` replaces them only if it finds something |

Top hits, inner hits and suggested documents follow the same rules. Gets, an update's answer and the scripts of queries and aggregations were right already.
The last two cannot read a source at all.

## The options

| Option | Verdict |
| --- | --- |
| Drop the field as the document is written | An update or a copy would lose it, as in OpenSearch. |
| Give every reader a limited key's view | It is one line. But it also hides doc values and stored fields, which OpenSearch shows, and which are why people exclude a field. |
| Have `Reader::fetch` and `get` hide by default, and add calls for whole documents | A backup or a copy that used the wrong call would lose data in silence, which is worse than a leak. |
| **Give highlights, `fields`, scripts and lookups a type that has both views** | Chosen. None of them takes a `Document` for its contents, so a new route has to say which view it means. |

A limited key keeps its stricter view, in which both are the same. The rule goes by the epoch's version, so that gateways of two releases give one answer at one epoch.

## What still differs

- A lookup with `store` of a field that is not stored reads the source. OpenSearch fails with a 500.
- A filter of `_source` in a search of an index without one gives no source. OpenSearch refuses it.
- With `term_vector`, which is not kept here, OpenSearch's `more_like_this` has an excluded field's words. This was not tried. Store such a field.
