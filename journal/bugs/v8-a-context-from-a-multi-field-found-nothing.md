# A context from a multi-field found nothing

**Who found it.** An independent test of regressions and other routes.

**How it showed.** A completion whose context had the `path` `brand.keyword`, or one that `copy_to` fills, gave no options.

**The cause.** The suggester fetched only that very path of each source, where such a field has no value.

**The fix.** It fetches every path that leads into the field. A value beyond `ignore_above` is no context, as in OpenSearch, so the terms of such a keyword can choose the candidates too. Indexing is unchanged, so existing indexes are mended.

**The test.** `a_context_may_come_from_a_multi_field_or_a_copy`, and `context_from_a_multi_field_finds_nothing.py`.

**What it cost.** It waits for cluster version 9, so that gateways of both builds agree.
