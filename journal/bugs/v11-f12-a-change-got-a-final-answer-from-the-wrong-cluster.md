# A change of a definition got a final answer from the wrong cluster

**Who found it.** An independent test of followers.

**How it showed.** A follower or a fenced source gave a 404 for what only the other cluster had, and kept it under the key. A follower gave a keyed retry a 409.

**The cause.** The gateway looked the name up first, and proposed a refusal or nothing. The coordinator let an inherited key through as a retry.

**The fix.** The router asks whether the cluster takes changes before it runs such an endpoint. Only a fenced source lets a key pass that it knows. A write that names a stored script, and a task that fails as it begins, are checked too.

**The tests.** `fenced_source_says_that_what_is_to_change_does_not_exist.py`, `follower_ends_a_keyed_retry_of_a_definition.py`, and the tour in `some_endpoint_forgets_that_its_cluster_is_superseded.py`.

**What it costs.** One more round to the members for each change of a definition.
