# Java's client got a 500 for a write by a query after a minute (open)

**Who found it.** An independent test of clients and connectors.

**How it showed.** The task went on, so an application that ran its job again applied the script twice.

**The cause.** The client adds `timeout=1m` unasked. In OpenSearch that is a batch's wait for its shards, and here it was how long the client waits.

**What we tried, and took out.** Exactly `1m` counted as not given in a write by a query. That cured the script. But a client that means a minute would then wait for ten, and the contract says that a gateway answers within the `timeout`.
To give every `timeout` OpenSearch's meaning breaks the same promise, on which keyed retries rest.

**The test.** `javas_update_by_query_fails_after_a_minute.py` is expected to fail.
