# E10: Bodies took memory before they arrived

**How it showed.** 2,300 uploads that each declared 40 MB and sent one byte took a node of 2G from 18 MB to 1,168 MB: `testing/reproducers/bad-input/promised_bodies_take_memory.py`.
It stopped there only because a node gives up huge pages at half of its budget.

**The cause.** A body was charged for as it came, but allocated whole at once. Its first byte took a huge page.

**The fix.** A body has room for at most twice what has arrived. The same uploads now take the node to 156 MB, which is what their connections are allowed.

**The test.** `a_body_has_room_for_at_most_twice_what_has_arrived`, which fails if the declared length is reserved.

**What it cost.** A large body is copied about once more, off the workers. That was not timed.

## The rest of E10

- **`terms` buckets** are inside the budget: each step has an account on its replica. `buckets_and_sort_values_are_charged_for_where_they_are_collected` tests that, and in
  `testing/amplify/by_hand/run` no input about buckets took a node of 1G past 552 MB.
- **Catching up, and the queues of consensus,** have no share, and were not seen to need one: `testing/reproducers/regrouping/catching_up_keeps_to_memory.py`. Nodes of 768M took bulks and changes of the catalog as fast as they would,
  while one was frozen for 30 s and then down for 30 s. It caught up in 396 MB, and the others stayed under 240. With bulks alone and 60 s away it took 372 MB, so that does not grow with the time. The script now waits 20 s.

## Attacked

Thirty slow uploads of 10 MB went at once to a node of 1G. None waits for room, so they cannot block each other: 3 were applied, 27 got a 429, the node stayed near 300 MB, and the next upload was taken. Nothing was found.
