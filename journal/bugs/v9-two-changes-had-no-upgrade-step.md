# Two changes had no upgrade step

**Who found it.** An independent test of regressions and other routes.

**How it showed.** A program that wrote by an alias with a `routing`, and deleted by the index's name, deleted nothing. A script that was stored after a point in time was opened got a 404 under it. Both worked on `bb576157`, and the changelog gave no step.

**The cause.** The fixes of M9 and M12 changed documented behaviour on purpose, and were listed only as fixes.

**The fix.** The changelog has both steps. Each case was checked first. With 16 shards, OpenSearch 3.9 also gives a 404 for the get and the delete, and a 400 where a routing is required. It keeps two documents where we give a 409, and with one shard it finds the document. Both follow from the documented rule that an id is unique and is reached only by its routing.
A point in time has the stored scripts of its epoch, or its answers could change.

**The test.** `routing_is_obeyed_without_an_upgrade_step.py` and `point_in_time_misses_a_later_stored_script.py`. As found, they demanded the old behaviour. They now assert the new one, look for the step, and follow it.

**What it cost.** Such programs must change.
