# J2: A switch moved an alias whose filter did not fit

**How it showed.** In an independent test of tasks, every search of an alias got a 400 after a switch had changed a field from `nested` to `object`.

**The cause.** Only `_aliases` and the creation of an index checked a filter against the mapping.

**The fix.** A switch checks the source's aliases before it makes or takes the destination, and again just before it asks for the switch. An alias that is added in the few milliseconds after that look is not checked, since the coordinator compiles no filters.

**The test.** `switch_moves_an_alias_whose_filter_does_not_fit.py`.

**What it cost.** One more read of the catalog while writes are held.
