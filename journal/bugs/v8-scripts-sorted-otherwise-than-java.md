# A script sorted a list otherwise than Painless does

The comparison of generated updates with OpenSearch (`testing/differential/updates.py`) found this. `prices.sort((a, b) -> (int) (a - b))` stored another order, in 334 of the 40,000 updates of seed 2.

## The cause

That lambda is common, and contradicts itself: 0.2 equals 0.9, and 0.9 equals 1.6, but 0.2 is less than 1.6. So does `a - b` once it overflows. The result then depends on which pairs are compared.
Epochal merged from single elements up. Java finds runs, lengthens them by insertion, and merges them with searches ahead.

## The fix

From cluster version 9, `script/sort.rs` makes Java's comparisons in Java's order, and fails where Java finds the contradiction. The generator has a lambda that records each comparison, for lists of up to 300 elements, so the order itself is compared.

To fail for every such lambda was the other choice. Only a comparison of all pairs can tell one, and scripts that work in OpenSearch would have stopped.

A lambda that wrote to the list which it sorted lost that write here, where Java sorts in place. It fails now. One that reads the list still sees it as it was before, which the manual says.

The test is `a_script_stores_what_opensearch_does_or_fails`. The fix costs 170 lines, beside the old sort, which version 8 keeps. Its time was not measured.
