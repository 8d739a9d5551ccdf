# Lead 43: a shuffled scroll through a gateway of `de33e19`

**The lead.** During an upgrade, a scroll by a `random_score` without a seed repeated and skipped hits where gateways of `de33e19` served some of its pages.

**The cause.** That build draws a new seed for every request, so each page that it serves comes from another order. Since `b2e1ba4` the seed follows from the epoch that is read.

**Why it is settled.** No later build could mend the old one's pages. But `de33e19` supports cluster versions 5 and 6, and this build supports 7 and 8, so the two refuse each other's connections and never serve one scroll.
`b2e1ba4` and this build make the seed from the epoch in the same way.

**The test.** `a_cluster_is_upgraded_node_by_node_without_a_failed_request` now takes the pages of one such scroll from old and new gateways, before and after the upgrade is finished, and demands each document once.
With `EPOCHAL_PREVIOUS` it does so beside the real last release, which guards the seed against a later change.
