# D3: A `dis_max` inside `nested` doubled its work at each level

**How it showed.** A search of 25 KB held a worker for many minutes, whatever its timeout, and a few stopped all writes:
`testing/reproducers/bad-input/nested_dis_max_hangs_nodes.py`.

**The cause.** The bound of a nested query's score walked the options of a `dis_max` twice, for their maximum and for their sum. So 28 levels visited each clause 2^28 times.

**The fix.** One walk gives both.

**The test.** `the_depth_of_a_dis_max_does_not_multiply_its_work`, which got no answer before.

**What it cost.** Nothing.

## Attacked

Eleven kinds of compound query were put up to 27 deep, alone and in pairs, inside `nested` and around it, with `explain`, `highlight`, `inner_hits` and a `filter` aggregation. Each was answered or refused within a second.
