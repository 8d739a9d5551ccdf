# A12: other cases in a salvage's replay, and in the formats

The replay of logs in `salvage`, and the formats of segments and memtables, were searched for [the five causes](a1-other-cases-of-the-five-causes.md) of lost data.

## How it showed, the cause and the fix

Each was read from the code, and then shown by its test.

| What happened | The cause | The fix |
| --- | --- | --- |
| A new partition lacked a record from while it was filled. Its old documents were lost, though the old partitions had them, and `salvage` said that all through that epoch was left. | A gap was taken to cost only later writes. | Such slots come from the old partitions too, and each document from where it is newer. If those are gone, nothing is said to be whole. |
| Two copies lacked different segments. Documents that the log edited were lost, though one copy had them. | The edit failed in the best copy, and gave them new seqs in the other, which was asked only for the old. | They are taken from the other by their ids. So are those that were reissued. |
| A segment's documents were lost with its `.terms` file, which has none of them. | A segment was opened whole or not at all. | Its rows are listed without it. |
| A lost segment cost its documents, though the log went back to the beginning. | A replay began at a checkpoint. | It may begin with nothing. |
| A wrong record of one replica was believed against both others, even if it had been outvoted. | The first directory won. | The record that most have wins, and one that is outvoted has no vote. |
| Another cluster's directory was mixed in, if it had lost both of its identities. | Only identities were compared. | Its logs must name the same cluster. A partition's of version 6 names none, and must agree in the last epoch that both have. |

By reasoning, a lost record of a transfer could also leave two rows of one document, of which only the newer is now saved. And a new partition with only scraps of a log was passed over, with its later writes.

## The formats held

Three nodes were given the extremes of longs, unsigned longs and versions; empty keywords, ones with NULs and ones of 32,766 bytes; ids of 500 bytes; and a word 70,000 times. They were read back from memtables, after flushes and
a merge, after a restart, and from a replica that had been copied. Every get, count and facet was right, no score changed, and a salvage had every source byte for byte.

What cannot be kept: a segment does not say which index it is of, nor which of its rows are dead, so one whose manifest is lost is of no use. Nor is one whose `.rows` has lost its footer.
A directory of version 6 without an identity that shares no epoch with the others is believed.

## The tests

In the order of the table: `each_document_is_backed_up_and_salvaged_once_while_there_are_old_partitions_and_new`, `documents_that_are_edited_in_the_log_are_kept_though_each_copy_lacks_another_segment`, two steps of
`a_salvage_changes_nothing_and_keeps_what_any_directory_has_whole`, `a_salvage_takes_the_record_that_most_replicas_have_logged_and_last_that_of_one_that_is_outvoted` and
`a_directory_without_its_identity_is_salvaged_only_with_its_own_cluster`. Each test failed without the fixes. Of the two steps, that was seen only of the log's, which comes first.

The tests of damaged segments now spoil the log's first writes as well. Otherwise the log alone would pass them.

## What it cost

Nothing for a running cluster. A salvage that takes slots from both old and new partitions holds their logs in memory at once.
