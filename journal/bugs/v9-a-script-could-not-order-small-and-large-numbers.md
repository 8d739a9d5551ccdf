# A search's script could not order small and large whole numbers

An independent reader of the latest fixes found three faults, as `script_cannot_order_small_and_large_unsigned_longs.py`. `bb576157` has the last two.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `compareTo` and `Collections.min` failed for doc values on both sides of 2^63 | One is a `long` here and the other a double, and Java orders no numbers of two types | The sign of the large one gives the order |
| 2^63 was equal to 2^63 - 1 | They were compared as doubles | The same |
| A parameter of 2^64 was a string | The tree of a request keeps such digits in a string, which every other reader takes for a number | Among a script's parameters that string is marked, and is written as a number again |

The test is `a_search_orders_whole_numbers_on_both_sides_of_the_greatest_long`.

**What it cost.** All three wait for cluster version 9. An alias whose filter has such a parameter shows the marked string. A double would have needed no mark, but would have lost digits in silence.
