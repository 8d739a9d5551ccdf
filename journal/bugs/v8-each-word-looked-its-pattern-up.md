# Each word looked its pattern up under one lock

`amplify --seed 52101 --first 6 --cases 1` found this. A document of 52,662 words, under 16 filters, held the watermark for 1.7 s, and a bulk of its updates for over 2 s.

## The cause

For each word, a filter copied its pattern and searched for the automaton in a table that all threads share. A profile gave that 37% of the time, and nobody paid for it.

## The fix

Each thread remembers its latest 32 automata. To charge for the look-up would have refused documents that are taken today.

The test is `a_pattern_that_is_in_use_is_found_without_the_lock_that_all_threads_share`. The fix costs each thread those patterns' texts.
