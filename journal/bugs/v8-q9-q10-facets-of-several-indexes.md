# Q9 and Q10: Facets of several indexes had wrong keys and sums

An independent test of clients saw Java read the key 9.5 as 9. A `missing` value got two buckets, large unsigned numbers shared one, and `sum_other_doc_count` counted values below the `min_doc_count`.
An order by a descending `min` also chose other buckets than one index does.

## The cause

The sum took the type of the last index, an index without the field took it for a keyword, and keys beyond a `long` were compared as doubles. A metric without values always came last.

## The fix

An index that lacks a field reads and shows it as the first that has it. The sum has the widest type, compares keys exactly, and ranks and cuts buckets as one index does.

The tests compare with one index that has all the documents: `facets_have_one_kind_of_key_whatever_types_the_indexes_give_the_field`, `the_others_of_a_facet_leave_out_rare_values`
and `buckets_go_by_any_metric_as_in_one_index_also_where_it_has_no_value`.

## The cost

A `terms` or a `cardinality` that finds keywords in one index and numbers in another gets a 400. It counted "7" and 7 apart.
