# T: Health is red beside one bad link (open)

**How it showed.** Found by a tester of the promises, with `testing/reproducers/health_is_red_beside_one_bad_link.py`. While only the link between a gateway and the leader was cut, that gateway said `red` and `"available": false`,
and acknowledged every write. The other gateways told the truth, and the alert that is shipped takes the best of them.

**The cause.** Followers pass a gateway's proposals on, but its status knows of a leader only from the leader itself.

**Why it is open.** Two cures were weighed, and neither was built. To believe a follower, or a young watermark, could hide a real outage, which is worse than a false alarm.
To prove a leader through a follower needs a new request to it.

**The test.** `a_gateway_that_reaches_the_leader_only_through_followers_says_that_the_cluster_is_available` is expected to fail.
