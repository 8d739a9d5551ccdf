# A salvage of two damaged copies reset versions and lost edits

**How it showed.** A review of `salvage` suspected the first, and reading the code for it gave the second. With two copies that each lacked another segment, 55 documents had a wrong `_version` and were not listed. With a second damaged index, nine edits were set aside, though one copy had all that they needed.

**The cause.** Rows that the best copy lacked came from another, but only the best copy's estimates were listed. And between equal copies, the best for an index depended on which index had been read before it, so the documents that were borrowed for one were used with the other.

**The fix.** The other copies' estimates are listed for all that the best cannot read. Equal copies keep the order of their directories.

**The test.** `copies_that_lack_different_segments_of_two_indexes_lose_no_edit_and_list_each_version_that_they_reset` failed before, in both ways.

**The cost.** A few more documents are listed than are wrong.
