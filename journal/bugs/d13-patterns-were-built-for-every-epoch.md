# D13: Patterns were built anew for every epoch

**How it showed.** With 960 different patterns in sixty indexes, a bulk of sixty one-letter documents held all writes up for many seconds, each time
(`testing/reproducers/bad-input/tiny_bulk_rebuilds_every_pattern.py`).

**The cause.** A process kept 128 automata, forgot them all when it needed one more, and built them without a meter. `_analyze` could push them out too, with patterns of its own.

**The fix.** Automata are kept up to 64 MB, and the one that has been unused for longest goes first. Those that an `_analyze` spells out last only as long as that request.
A gateway refuses an index or a template that would take the automata of all indexes and templates beyond 32 MB. The coordinator cannot check that, as it would have to build them while it seals.
So each gateway lets one such definition through at a time, and the other 32 MB are for several gateways that do so at once.

**The tests.** `the_automata_of_all_patterns_are_bounded_together` and `the_automata_of_many_indexes_are_built_once_whatever_requests_spell_out`, which both failed without the fix.

**What it cost.** A new limit. Indexes with patterns are created one at a time through each gateway. A replica still builds each automaton once, unmetered, at the first write that needs it after a start.
A cluster that had over 64 MB of automata before the limit, or has restored that, still builds some again.

## Attacked

Sixty sets of costly patterns were sent through three gateways at once: with new indexes, by `PUT _settings`, and in templates. Nine were accepted. A bulk to all of the indexes held no write for over 0.1 s, also just after two nodes had restarted.
