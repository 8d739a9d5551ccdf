# M11: `_reindex` still cut fractions off

Independent tests of imports and of scripts copied the prices 10 and 2.5 from two sources, from a source that did not map them, and to an index that a script named. Each copy summed them to 12.

## The cause

[The earlier fix](e42-reindex-cut-fractions-off.md) asked only the mapping of the index that a batch's first document came from, and a script that set `ctx._index` lost even that.

## The fix

The job tells its writes which new fields hold fractions (`jobs/fractions.rs`). If a page would map a whole number that the source's mapping cannot vouch for, the job first goes through the rest of its matches,
with its script, and notes the fractions in its cursor. Such a field becomes a `double`, since a `float` would round its large whole numbers.

To fail the copy at the first fraction would have left it half done, and to map every doubtful field as a `double` would have spoilt ids beyond 2^53.

The test is `a_copy_keeps_the_fractions_that_no_mapping_tells_of`.

## What it cost

Such a copy reads its matches twice, and runs its script twice. Every copy looks up its destination's mapping once for each page.
