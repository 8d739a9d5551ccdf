# T: OpenSearch's clients sent a write again after a 504, and so stored it twice

**How it showed.** Found by a tester of OpenSearch's clients, with `testing/reproducers/clients/clients_resend_writes.py`. Two of six nodes were paused for 7 s.
`helpers.bulk` of opensearch-py reported 4,150 documents without ids as written, and the index had 4,200. OpenSearch, paused alike, had the right number.

**The cause.** A write that is sealed and not yet visible at its `timeout` gets a 504. By default, the Python and JavaScript clients send any request again after that, without a key and without telling the application.
OpenSearch has the same trouble after a lost connection, but it waits out a stall and gives no 504.

**The options.** Each answer was true, and each way out broke the contract as it stood.

| The gateway could | But |
| --- | --- |
| Wait for longer than the clients do | It must answer within the `timeout`, which is 5 s unless given. |
| Give a status that they do not send again, such as 500, perhaps only to those clients | An unknown outcome must be a 504. |
| Take the write back, and give a 503 | It is sealed, and replicas that are out of reach may have applied it. |
| Take the same bytes after a 504 for a retry | An application's next write can have the same bytes. If the first has become visible and been deleted since, the second would be acknowledged and never found. And behind a load balancer another gateway gets it. |

**The fix** is the second, which changes the contract least and holds at every gateway. An unknown outcome is a 500, and `Failure::for_request` makes it a 504 only for a request
with an `Idempotency-Key`. That is done once, where the server turns a failure into a reply, so no endpoint can forget it, and a path that missed it would give the safe status.
A write by a query, which builds a reply with its counts, asks for the same.

The commands took every 500 as final. They now repeat one whose type is `outcome_unknown_exception`, as they repeated the 504.

**The tests.** `an_unknown_outcome_is_a_504_only_with_a_key_and_a_set_out_of_reach_is_a_503` sends eight kinds of change to a stalled cluster, with a key and without. The witness, the fault table,
`promises`, `amplify` and the reproducers' rig each fail on the wrong one of the two statuses.

**What is left.** A client that resends after a lost connection, without a key. No server can tell that copy from a new write.
