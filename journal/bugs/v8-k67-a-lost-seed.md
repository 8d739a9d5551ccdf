# K67: A random test failed once, and its seed was lost

`searches_of_lists_with_many_blocks_are_exact` failed once in CI. [The hunt for it](t-dis-max-capped-huge-scores.md) found one bug, and Q1 was in that code too. Nothing can tell any more which it was.

## The cause of the loss

The seed was printed after an assertion of many kilobytes and a backtrace. CI's summary took four lines after each panic, and the rest of the log was cut.

## The fix

The summary now ends with every line that names a seed, of a simulation or of `proptest`. The random tests of searches also have fixed seeds in CI, so a failure there repeats by itself. `SEEDS` gives them others.
