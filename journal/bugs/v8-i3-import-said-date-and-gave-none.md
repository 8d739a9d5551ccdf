# I3: `import` printed `date`, and gave none

An independent test of clients imported dates, and then found none of them by a range.

| The cause | Now |
| --- | --- |
| A date was mapped by showing the index a specimen, which is a text under `date_detection: false` or other `dynamic_date_formats` | There it is mapped outright. And the mapping is read back before any document is sent, whatever the type |
| Any JSON that began as `2024/01/31` was left for the cluster to detect | Only the two spellings that it does detect are |
| Digits were passed on, and taken for milliseconds | `20240131` is that day. Other numbers that are hardly milliseconds are bad documents, or refuse a file of JSON under `--type` |

The tests are `a_field_that_is_listed_as_a_date_is_one_however_the_index_detects_dates` and `digits_that_are_no_milliseconds_make_no_date_in_1970`. In such an index, a new date now takes an admin's key.
