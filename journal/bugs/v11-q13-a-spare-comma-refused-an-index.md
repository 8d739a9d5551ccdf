# A synonym with a spare comma had its index refused

**Who found it.** An independent test of searches and analysis.

**How it showed.** "sofa, couch," got a 400 that spoke of a stop word.

**The cause.** An empty part was taken for one that the analyzer had eliminated.

**The fix.** Empty parts are passed over, unless a side has no other.

**The test.** `synonym_with_a_spare_comma_is_refused.py`.

**What it cost.** Nothing. It waits for version 11, since 0.10 could not restore such an index.
