# Six small differences from Painless

The comparison of generated updates with OpenSearch found these. Each is mended from cluster version 9, and has a case in `a_script_stores_what_opensearch_does_or_fails`.

| It showed as | The cause | Now |
| --- | --- | --- |
| `['', 'a'].join('-')` gave `-a`. | Painless puts no separator before its first character. `String.join` does. | It gives `a`. |
| `3333333.25f` was printed as `3333333.3`, and the least double as `5.0E-324`. | Java takes the nearest spelling of at least two digits, and the even one in a tie. Rust takes the shortest, and rounds a tie up. | The number is printed again with that many digits. |
| `map.empty` gave the member of that name. | In Painless the getter comes first. | It fails, since either answer would surprise somebody. |
| Two different numbers beyond a `long` were unequal here, and equal there. | Painless compares only their last 32 bits. | It fails where just those agree. |
| `ChronoUnit.WEEKS.between` took two instants. | Java refuses that. | It fails. |
| `removeIf` passed on a `singletonList`. | Java refuses that, even if nothing is removed. | It fails. |

To print a fraction now costs twice as many units, 800 and more.

## What was left

The generator's first lines list what OpenSearch does not compile, though Java does and it runs here. To refuse that would stop working scripts, and gain nothing.
`==` between a number and a boolean stays `false`. OpenSearch has no one answer: a script failed for `1 == true` at first, and gave `false` for the same once it had met other types.
