# R22: a stale `_cat/count` had no mark

An independent test of epochs asked a gateway in the minority for `_cat/count/shop?min_epoch=0`. The answer had no `Epochal-Stale`.

## The cause

The functions that count gave only the number, and dropped the snapshot. `_stats` and `_cluster/stats` did the same.

## The fix

They keep the `Read`, and all three endpoints mark their answers.

The test is `every_stale_answer_says_so_in_a_header`, which now asks for the count too. The fix costs nothing.
