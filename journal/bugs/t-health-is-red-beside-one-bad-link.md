# T: Health was red beside one bad link

**How it showed.** Found by a tester of the promises, with `testing/reproducers/operations/health_is_red_beside_one_bad_link.py`. While only the link between a gateway and the leader was cut, that gateway said `red` and `"available": false`,
and acknowledged every write. The other gateways told the truth, and the alert that is shipped takes the best of them.

**The cause.** Followers pass a gateway's proposals on, but its status knew of a leader only from the leader itself.

**The fix.** To believe a follower, or a young watermark, could hide a real outage, which is worse than a false alarm. We had thought that a proof needed a new request, but an empty proposal is one: only a true leader
can commit it. The status sends one if a majority of the members has answered, none of them leads, and one is silent.
A first form proved only the leader, and passed the simulation but not the script, whose gateway is a member too and so saw only one member serving. The proposal must now be confirmed, which proves every majority.

**What it cost.** Such a status takes up to 300 ms longer, and may seal an epoch.

**The test.** `a_gateway_that_reaches_the_leader_only_through_followers_says_that_the_cluster_is_available`, which was expected to fail, passes.
