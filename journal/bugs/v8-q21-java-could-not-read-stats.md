# Q21: Java's client could not read `_stats` or `_block`

An independent test of clients got a `MissingRequiredPropertyException` for each.

## The cause

The answers lacked members that the client requires.

## The fix

They have them. Those that count Java's heap are 0.

The test is `stats_and_blocks_have_the_members_that_javas_client_requires`.

## The cost

The answers are longer.
