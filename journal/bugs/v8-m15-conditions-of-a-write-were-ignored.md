# M15: `If-Match` and `wait_for_active_shards` were ignored

An independent test of shippers' requests replaced version 1 with `If-Match: 7`, and had `wait_for_active_shards=all` acknowledged by two of three copies without a word.

## The cause

Nothing read the header, and five endpoints each ignored the parameter.

## The fix

The header gets a 400 on writes and gets. One function reads the parameter for all endpoints. It refuses what is no number, and warns above a majority. Refusing that would break the clients that always send `all`.

The test is `no_condition_of_a_write_is_dropped_in_silence`. The fix costs nothing.
