# Stalls left a margin that refused slow bulks for good

An independent test of the core found this. After some stalls of 4 s, a gateway on a slow link gave every bulk of 2 MB a 503, in a green and idle cluster.

## The cause

[The margin](v11-l1-an-overload-after-a-stall-was-never-refused.md) that a write keeps for what follows its sealing went by the gateway's last ten sealed epochs, however old. The bulks that it refused were not sealed, and so never corrected it.

## The fix

A time counts for 8 s (`gateway/write/margin.rs`). In an overload the margin also goes by how long epochs take, which a gateway learns without any write of its own.

## The tests

`a_wide_margin_narrows_though_nothing_is_sealed`, and `stalls_refuse_a_slow_links_bulks_for_good.py`.

## What it costs

A gateway that has had fewer than four epochs in 8 s keeps only the least margin. Such bulks can still be refused for 8 s after the stalls.
