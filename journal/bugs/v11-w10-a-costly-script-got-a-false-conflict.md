# W10: A costly script in a bulk got a false conflict

**How it showed.** In an independent test of writes on nodes of 1G, an item whose script worked hard and added a field got a 409 every time.

**The cause.** The rehearsal passed over a script that its request lacked the memory to run, so the partition met an unmapped field.

**The fix.** Such an item is put off for want of room, if its script may add a field. It then gets a second try, which is rehearsed in full.

**The test.** `costly_script_in_a_bulk_gets_a_false_conflict.py`.

**What it cost.** Those items take an epoch each.
