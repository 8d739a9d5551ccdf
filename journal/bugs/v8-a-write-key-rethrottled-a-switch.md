# A `write` key could rethrottle an admin's switch

An independent test of keys read this in the code. It also suspected that a resumed task runs without its key's limits. That is no bug, since a limited key can start no task.

## The cause

Tasks are matched by the beginning of their kind, and a switch's begins with that of a plain reindex.

## The fix

The route stays, but only an admin may use it for a switch.

The test of both is `only_an_admin_rethrottles_a_switch_and_a_limited_key_starts_no_task`. The fix costs nothing.
