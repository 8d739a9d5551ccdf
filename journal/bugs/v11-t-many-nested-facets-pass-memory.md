# Many nested facets pass a node's memory (open)

**Who found it.** `amplify --memory 768 --seed 8003`, in case 25.

**How it showed.** Twenty searches at once, each with 64 facets of tags, of tags inside those and of days inside those, took a node to 1.1 GB within half a second. All were refused.

**The cause.** It is not known. It stays without the sort, the `include` and the time zone, and the node had only 12 threads meanwhile. It did not show with 1,400 listings, nor with 76 that had no costly titles, though two levels of facets took those to 455 MB. The suspect is `Merged::found`, which spells out the trees of all facets before anything is charged for them.

**The fix.** There is none yet. To charge by the tallies beforehand would be next to try.

**The test.** `many_nested_facets_pass_memory.py` is expected to fail.

**What it cost.** Nothing.
