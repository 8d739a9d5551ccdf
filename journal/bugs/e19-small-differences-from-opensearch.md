# E19: Small differences from OpenSearch

**How it showed.** They were seen while the fixes for B11 to B14 were attacked. Each was put to OpenSearch 3.9 again, with its neighbours.

**The causes, and the fixes.** Each was a rule of OpenSearch's that had not been copied.

| What differed | Now |
| --- | --- |
| `top_hits` with a `sort` that has `_score` showed scores | They are null unless `track_scores` is set. In sorted nested hits they are always null, and only the `max_score` is tracked. |
| `terms` with `min_doc_count: 0` listed nothing for a field outside its `nested` | It lists every value with 0. So it does for a nested field at the top, and the buckets have the field's type. |
| `{"a.b": []}` mapped no `a` | An array brings the objects of its key, and a null does not. |
| A request could put a field where its template has an object, or the reverse | It is a 400 wherever OpenSearch's is. With an `_index_template`, so is a nested object for a plain one, or the reverse. |
| A sum whose parts overflowed both ways was `"NaN"` | It is the true sum, and infinite only if that overflows. |

That last cannot be OpenSearch's answer, because it has no one answer. For twice 1e308 and twice -1e308 it gave `"Infinity"`, `"-Infinity"` or 0, by the
order in which the documents were written. Here an answer depends only on the snapshot.

**The tests.** Three searches in `corners_of_queries_and_dates_are_opensearchs`; `sorted_inner_hits_show_a_score_only_among_their_sort_values`,
`a_field_of_other_objects_has_buckets_of_zero`, `an_empty_array_maps_the_objects_of_its_key`, `a_request_cannot_put_a_field_in_the_place_of_a_templates_object`
and `a_sum_overflows_only_if_the_whole_of_it_does`. `a_request_is_merged_with_each_kind_of_template_in_its_own_way` had a plain object for a nested one, which OpenSearch refuses of an `_index_template`. It keeps that case for a `_template`.

**What it cost.** Those refusals. No format changes.

**Not copied.** With `track_scores` and a sort by a field alone, OpenSearch gives nested hits a `max_score` of 0, and here they have the best score.

## Attacked

Eight aggregations, 13 documents with arrays under odd keys and eight clashes with templates were put to OpenSearch 3.9. One kind differs: a dotted name in a request, inside an object that a `_template` makes nested,
was taken here and refused there. [That is fixed](e33-three-small-differences.md).
