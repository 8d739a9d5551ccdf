# D14: An `_analyze` with a pattern ignored its timeout

**How it showed.** A request of 19 KB computed for over a minute: `testing/reproducers/bad-input/analyze_pattern_ignores_timeout.py`.

**The cause.** To ignore case, the parser of regular expressions visits every character of every class, and cannot be interrupted. Nothing bounded that for analyzers.

**The fix.** The characters that it would visit are counted from the syntax tree first. All patterns of one definition may have 32 times all of Unicode.

**The test.** `patterns_whose_case_would_take_seconds_to_ignore_are_refused`, which was answered with tokens before.

**What it cost.** An index that is already over this limit goes on working, and can be restored, but its definition is refused if it is sent again or added to. Such a definition
took over a second to parse.

## Attacked

Nested classes, operations on sets, comments inside classes and counted repeats found no way around the limit. But it refused too much:

- Each `\S` or `\W` counted as twice all of Unicode, though it costs nothing to fold. Classes made only of such are now free.
- A backup from before the limit could not be restored. `Epochal-Restoring` now waives it, for indexes and templates.

The test of both is `the_limit_on_ignoring_case_spares_cheap_classes_and_backups`.
