# A switch kept rules that it was told to replace

**Who found it.** An independent test of regressions and other routes.

**How it showed.** After a switch, an old dynamic template still cut 9.5 to 9, a new `_source` was merged with the old one, and an analyzer that was given a null was still used.

**The cause.** The source's definition is filled in as a template's is, and the fix of J8 took only fields and typed parts of `analysis` out of it first.

**The fix.** Every parameter of the mapping that the destination names is taken out too. Nulls reset settings by the function that `PUT _settings` uses. A copy without `default_search` also loses the mentions of it that its fields were given, which would have made that reset a 400.

**The test.** `a_switch_keeps_nothing_that_its_destination_replaces_or_resets`, and `switch_keeps_rules_that_dest_replaces.py`.

**What it cost.** A switch that adds a dynamic template must now repeat the others.
