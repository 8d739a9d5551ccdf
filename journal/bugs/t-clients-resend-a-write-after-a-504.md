# T: OpenSearch's clients send a write again after a 504, and so can store it twice (open)

**How it showed.** Found by a tester of OpenSearch's clients, with `testing/reproducers/clients_resend_writes.py`, which is expected to fail. Two of six nodes were paused for 7 s.
`helpers.bulk` of opensearch-py reported 4,150 documents without ids as written, and the index had 4,200. OpenSearch, paused alike, had the right number.

**The cause.** A write that is sealed and not yet visible at its `timeout` gets a 504. By default, the Python and JavaScript clients send any request again after that, without a key and without telling the application.
OpenSearch has the same trouble after a lost connection, but it waits out a stall and gives no 504.

**Why the server cannot cure it.** Each answer is true, and each way out breaks the contract. None was built.

| The gateway could | But |
| --- | --- |
| Wait for longer than the clients do | It must answer within the `timeout`, which is 5 s unless given. |
| Give a status that they do not send again, such as 500, perhaps only to those clients | An unknown outcome must be a 504. |
| Take the write back, and give a 503 | It is sealed, and replicas that are out of reach may have applied it. |
| Take the same bytes after a 504 for a retry | An application's next write can have the same bytes. If the first has become visible and been deleted since, the second would be acknowledged and never found. And behind a load balancer another gateway gets it. |

The second would be the least change to the contract, and would cure it for all gateways.

**Meanwhile,** [the guide to switching](../../docs/switching.md#what-will-be-different) says how to keep a client from doing this.
