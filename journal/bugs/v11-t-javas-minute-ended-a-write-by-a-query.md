# Java's client got a 500 for a write by a query after a minute

**Who found it.** An independent test of clients and connectors.

**How it showed.** The task went on, so an application that ran its job again applied the script twice.

**The cause.** The client adds `timeout=1m` unasked. In OpenSearch that is a batch's wait for its shards, and here it was how long the client waits.

**The fix.** Exactly `1m` counts as not given in `_update_by_query`, `_delete_by_query` and `_reindex`, as one shard does in a new index.

**The test.** `javas_update_by_query_fails_after_a_minute.py`, and a test in `crates/api/src/request.rs`.

**What it cost.** Whoever means a minute must write `60s`. Such a job still gets a 500 after the default of ten minutes.

**What was not done.** To give every `timeout` OpenSearch's meaning would break the promise that a gateway answers within it, on which keyed retries rest.
