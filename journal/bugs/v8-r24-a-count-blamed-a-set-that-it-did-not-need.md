# R24: A costly count blamed a set that it did not need

An independent test of recovery killed all document nodes, and gave a costly count too little time. It got a 503 in place of a 429, so clients would send it again and shun the gateway.

An overdue read blamed any set that was out of reach. Now it notes whether it has asked partitions, and whether groups, and blames only a set of such a kind. It cannot be more exact about groups, since one probes others without the gateway's knowing.

The test is `a_read_does_not_blame_sets_that_it_has_not_needed`. It costs one small allocation for each read.
