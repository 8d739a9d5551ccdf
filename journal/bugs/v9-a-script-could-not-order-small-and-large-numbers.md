# A search's script could not order small and large whole numbers

An independent reader of the latest fixes found three faults, as `script_cannot_order_small_and_large_unsigned_longs.py`. `bb576157` has the last two.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `compareTo` and `Collections.min` failed for doc values on both sides of 2^63 | One is a `long` here and the other a double, and Java orders no numbers of two types | The sign of the large one gives the order |
| 2^63 was equal to 2^63 - 1 | They were compared as doubles | The same |
| A parameter of 2^64 was a string | The tree of a request keeps such digits in a string, which every other reader takes for a number | [It came with version 10](v10-a-long-parameter-was-a-string.md) |

The test is `a_search_orders_whole_numbers_on_both_sides_of_the_greatest_long`.

**What it cost.** Both fixes wait for cluster version 9.

**An attempt that was undone.** The tree marked such a string among a script's parameters, so that it could be written as a number again. An independent test found the mark stored in an alias's filter, where gateways of two builds read it differently.
A double would need no mark, but would lose digits in silence.
