# Options that are accepted and dropped

**Decided:** each is obeyed or refused if it changes an answer of OpenSearch 3.9 with one shard. The others stay accepted.

## The problem

`search_type` and `If-None-Match` were dropped although they change what a request means. Unknown parameters and keys are refused, so any other such case had to be a place that names an option and
throws its value away. A search of the code for `ignore`, `allow`, `drop_default`, and reads or choices whose result is unused, gave those places. Headers are different, since every unknown one is dropped.

## Changed

"Tried" means that both systems were sent the request.

| Option | In OpenSearch | In 0.9 | Now |
| --- | --- | --- | --- |
| `search_type=dfs_query_then_fetch` | Tried: other scores | Dropped | [Obeyed](../search/statistics-of-several-indexes.md) |
| Any other `search_type` than those two | Tried: a 400 | Dropped | Refused |
| `fuzzy_rewrite` of `top_terms_blended_freqs_50` beside `max_expansions` of 2 | Tried: 8 hits | 2 hits | Obeyed |
| A completion's `shard_size` of 1, with a `size` of 4 | Tried: 1 suggestion | 4 | Obeyed |
| `store` in a lookup of terms | Tried: reads the stored field, even if `_source` lacks it | Read the source | Obeyed |
| A keyword's `"norms": true` | Tried: a fuzzy query scores a document of three values 0.115, not 0.188 | A warning | Refused |
| A keyword's `"index_options": "freqs"` | Tried: it scores a repeated value 0.253, not 0.188 | Dropped | Refused |
| `If-None-Match`, `If-Unmodified-Since`, `If-Modified-Since`, `If-Range` and `If` on a write | Not known to it. RFC 9110 has the first two forbid the write. | Dropped | Refused |
| `If-Match` on anything but a document or a bulk, such as `DELETE /{index}` | Likewise | Dropped | Refused |
| `Content-Range` on a write | Likewise. The part would replace the whole document. | Dropped | Refused |
| `X-HTTP-Method-Override` on a write | Not known to it. A `POST` that was meant as a read would write. | Dropped | Refused |
| `opendistro_security_impersonate_as` | Its security plugin answers with that user's rights | Dropped | Refused |

The first guess was that the two options of a keyword change nothing, since `term` and `match` score a keyword 1 in 3.9. Only `fuzzy` and `more_like_this` showed them. They are refused only in what a client sends.
A stored template or a backup that has them is still taken, or an upgrade would stop the creation of indexes.

`If-None-Match: *` could have meant `op_type=create`. That would serve one endpoint, need a 412 that no client of OpenSearch expects, and leave the others to be refused anyway.

## Still accepted

| Option | Why it changes no answer |
| --- | --- |
| `routing` in a search, a count or `_explain`; an alias's `search_routing` | Tried: an index of one shard finds every document. |
| `preference`, `request_cache`, `batched_reduce_size`, `pre_filter_shard_size`, `max_concurrent_*`, `ccs_minimize_roundtrips`, `allow_partial_*`, `stats` | They choose who works. `preference=_shards` was refused already. |
| `realtime`, `refresh`, `local`, `retry_on_conflict`, `wait_for_events`, and the timeouts of the cluster manager | Every read is fresh, and updates never race. |
| `version_type` in a get | Tried: a get wants the very version that it names. |
| `shard_size` and `shard_min_doc_count` of `terms` | Tried: OpenSearch raises the one to `size`, and lowers the other to `min_doc_count`. |
| `execution_hint`, `collect_mode`, `precision_threshold`, and the options of `tdigest` and `hdr` | They trade accuracy, and these answers are exact. |
| `distance_type` of `geo_distance`, `type` of `geo_bounding_box`, `mode` of a script's sort, `missing` of a sort by `_id`, `ignore_unmapped` of `inner_hits` | OpenSearch pays no heed to them, or there is one value to choose from. |
| `slices` and `scroll` in a write by a query, `_source` in a deletion by a query | The same documents are written. |
| `ignore_unavailable` and `expand_wildcards` in `PUT _mapping` or a point in time | Tried for the first: the one index must exist. |
| `partial`, `verify`, `compress` and `chunk_size` of snapshots; the options of `_flush` and `_forcemerge`; `consume_all_tokens`, `buffer_size`, `updateable` and `side` in analyzers | They change neither what is stored nor what is found. |
| `max_determinized_states`, settings such as `max_terms_count` and `mapping.depth.limit`, a text's `"index_options": "freqs"`, and `wait_for_active_shards` above a majority | They only make OpenSearch refuse what is answered here. The settings and the last get a warning. |
| Settings of merges, caches, the translog, allocation and slow logs; `eager_global_ordinals`, `term_vector` and a field's `meta` | They tune Lucene, or are notes. Each gets a warning. |
| `If-None-Match` with tags, `If-Modified-Since` and `If-Range` on a read | No answer has a tag or a date, so RFC 9110 asks for the whole answer. |

## Accepted, though the answer has less

| Option | What is missing |
| --- | --- |
| `human` | Tried: `size` beside `size_in_bytes`, and the like |
| `error_trace` | A stack trace |
| `fields`, `groups` and the like in `_stats` | Counters that are not kept |
| `expand_wildcards` in `_cluster/health` | It does not narrow the counts of shards. |
| `Accept` of YAML or CBOR | The answer is JSON, and says so. |

No value in those answers is wrong, and tools send the first two with every request, so a refusal would only stop them.

## A mistake: the new refusals did not wait for the upgrade

They held at once, as did the deletion by a list. So beside a gateway of 0.9, a keyed request could be applied by one build, and its retry get a 400 from the other, which promises that it was not applied
([script](../../testing/reproducers/upgrades/keyed_retry_at_the_other_build_is_told_not_applied.py)). Now a keyed request passes those checks until version 10, and a deletion by a list is refused until then.
