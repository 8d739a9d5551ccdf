# A cut inside an emoji failed a script

**Who found it.** An independent test of the fix of P4, which compared 87 scripts with OpenSearch 3.9 and with `bb576157`. No release had the bug.

**How it showed.** `t.substring(0, 1).toUpperCase() + t.substring(1)` got a 400 for a title that began with an emoji. Both of the others stored the right title.

**The cause.** Since that fix, `substring` gives half of a surrogate pair as Java does, and such a string had only some of the methods.

**The fix.** It also has `toUpperCase`, `toLowerCase`, `trim`, `replace`, `splitOnToken`, `lastIndexOf` and `equalsIgnoreCase`. A `replace` still fails if an argument has a half, or if it replaces the empty string in a text with an emoji.

**The test.** `a_string_that_was_cut_inside_an_emoji_has_the_methods_of_any_other`.

**What it cost.** Nothing. Only cluster version 9 has such strings.
