# One script stopped all writes for good

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** A valid update moved the entries of one object into another, and then looped over the keys of the second. All three replicas of the partition panicked with "index out of bounds". The epoch was sealed, so no index took a write again, even after restarts.

**The cause.** There were two. A removed entry lost its key, so a map came to count more entries than it could list. And nothing between the interpreter and the replica's keeper caught a panic, so any bug that a client's input could reach made a poison epoch.

**The fix.** This is the cure for the second cause. A panic is caught around each part of an item that changes nothing: compiling and running its script, the conditions and the merge, and the analysis of the new and the old source. It becomes the item's error.

- The error has fixed words, since replicas compare their results and a panic's words differ between builds.
- The catch lies inside the places that charge for the work. One catch around the whole item would have been shorter, but a script's steps and an analysis are charged only when they end, so a bulk of items that panic would have worked for free.
- Reads that meet damage also unwind. They are let through, since damage is one replica's fault and not the item's.
- A panic after the postings have begun to change still makes a poison epoch, since half an item cannot be taken back.

It applies at every cluster version. No build has ever got past such an epoch, so no acknowledged outcome changes, and a cluster that stands before one goes on once it runs this build.

**The test.** `a_script_that_panics_fails_its_item_and_changes_nothing`, which panicked before, and `one_script_stops_all_writes_for_good.py`.

**What it cost.** No format changes. A catch takes no instructions unless there is a panic; its effect on inlining was not measured.
