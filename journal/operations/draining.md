# A planned restart

**Decided:** SIGTERM fails the readiness probe, serves on while a load balancer takes note, finishes the requests that have begun, and hands over the lead. Nothing is saved.

**The problem.** SIGTERM ended a node at once. Each restart of a gateway cut its clients' requests off, and that of the leader held edits up for an election of 350 ms or more.
The chart's pods were ready after a fixed 30 s, so a rolling restart could take a second zone out while the first was catching up.

| Question | Choice | Why |
| --- | --- | --- |
| How long does it serve on? | Not at all if nobody has probed it for a minute. Otherwise 3 to 15 s, until its requests pause for a second. | A fixed wait slows every stop on a laptop, and is still too short for a balancer that probes every 5 s. A setting would be one more thing to get wrong. |
| How is the lead handed over? | The leader sends Raft's `TimeoutNow` to the follower with the most of the log, and steps down. | Its own vote then elects the successor, so no vote must be forced, and no proposal is dropped while a follower catches up. In the simulation it takes under 100 ms. |
| Do replicas drain? | No. | A call to a closed port fails at once and goes to a peer, and the other two carry the watermark. |
| How does a pod without a gateway say that it has caught up? | `epochal ready`, as a startup probe. | It needs no further port, and no API key. As a readiness probe it would take every gateway out of the Service while the members lack a leader, though searches go on then. |

## The check

Six nodes with 100,000 listings ran behind `deploy/haproxy.cfg`, without TLS, under 500 searches and 1,200 edits a second. `epochal cluster restart` went through all of them in 30 s. No request failed, the edits' p99 was 52 ms, and the referee's verdict was `ok`.
That is one run, at a low rate. `tools/release/check` now runs the chart's startup probe, but has not been run since.

On a machine whose syncs stalled for 3 s, a handover took that long too, and a write of `a_rolling_restart_fails_no_request_to_a_running_gateway` timed out once. The successor must sync its vote, as in any election.
