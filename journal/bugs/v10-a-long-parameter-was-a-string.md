# A long parameter of a search was a string

**How it showed.** `params.v + 1.0` joined two texts if `v` was 10^20: `long_parameter_of_a_search_is_a_string.py`. Reading the code for its kind found a second way: a parameter named `ids`, `index` or `routing` made a string of `1.10`.

**The cause.** The tree of a request has 64 bits for a number, and keeps one that would lose digits in a string. Every other reader takes that for a number. A script does not.

| Option | |
| --- | --- |
| `arbitrary_precision` in `serde_json` | It changes every tree of every crate, and makes each number an allocation. Not tried. |
| A double | It loses digits in silence, and `toString` differs from Painless. |
| A marked string, stored as it is | [Tried for version 9](v9-a-script-could-not-order-small-and-large-numbers.md). The mark reached an alias's filter, where two builds read it differently. |
| **A marked string that never leaves the tree** | Chosen. |

**The fix.** `dsl/numerals.rs` writes a tree with the numbers as they were. The parameters of a script, templates, and the stored filters of aliases and keys all become text through it, and so do their descriptions.
So the catalog holds plain JSON, which 0.9 reads as it always did. A script gets the string at an epoch before version 10, and the number after.

Only a backup keeps the mark, since its readers have trees of their own. A restore sends it back, and the filter is stored as plain JSON again.
A document that is looked up, and an aggregation's `meta`, can have a member `script.params` too. Their marks are taken off.

**The tests.** `crates/epochal/tests/api/parameters.rs`.

**What it cost.** A filter that 0.9 stored has the number in quotes, and nothing says that it was one. It must be put again.
