# Positions in the rows of the groups

> **In short.** Each group's row holds the positions of its own words, in an ordinary column, and names each word by a few bits of its hash.
> A pass decides a phrase in one more round. Versions of up to 32 words get no positions, so the main job pays nothing.

**The problem.** Postings had no positions, so the gateway fetched, parsed and analyzed each candidate, at about 10 µs for a title. At a million products
"for the home" timed out, and "living room" with a facet was refused for its 100,000 candidates. On 100,000 products, [the benchmark of a shop](../../bench/storefront/README.md)
gave phrases in descriptions 32 to 55 times OpenSearch's CPU.

## The options

Only the one that was chosen has been built. The others' sizes are reckoned, for a description of 105 words, 70 of them different.

| Where positions are | Bytes | Why, or why not |
| --- | --: | --- |
| Beside each posting, as in Lucene | 110 | The least, and read in the order of the list. But feeds, memtables, flushes and merges each need a new stream, in the same hours in which all four were being rewritten. |
| The whole text in every group's row, as hashes | 160 for each group | The driver would decide alone, with no round. At 20 groups it makes the index 70% larger. |
| The group's own words, in the row's blob | 220 | The blob is compressed with the nested record, and would be decoded whole for either. |
| **The group's own words, in a column** | **330 to 440** | **No change to the store but one line.** Presence comes with the column, and nothing but a phrase reads the array. |

A row does not spell its words. It gives each a *tag*, and the partition tries up to 16 seeds for tags that tell all the words of that text apart. A tag alone could match a word that the text lacks, so
the group first looks the version up in the word's list. Together that is exact, with 12 or 13 bits a word.

## Short texts

The main job's listings have a title alone, and are never searched for phrases. With positions they would gain a number for each word, a code for each row, and about 25 bits in every record: some 10% of a group, reckoned.
Companions do not help, since a segment keeps only which commoner words a posting has, and not their order.

So a version gets positions if it has over 32 words in all, or if its mapping says `index_phrases`. That makes a mixed index the rule, and not only something that an upgrade passes through. A phrase is the union of two queries:
by positions, and by reading among the rows that lack a mark. The bounds of that mark's column tell whether either is needed. If under 500 candidates lack it, they are read at once, which spares the search its two phases.

A count of the versions with positions would have been simpler to ask for. But removing a version makes its postings again, and nothing tells a partition under which rules a reissued one was written.

**What is left undone:** an index of titles alone still reads documents by default. The better rule would turn `index_phrases` on by itself, as marks are given to filters, once phrases have lost as much as reissuing takes. That needs no new format.

## In the pass

A phrase is a list with no terms and no group, whose frequency stays open until the probes have told which candidates have all of its words. So bounds, nominees and the count needed no change.
Where the phrase only adds to a score, it is decided only for candidates that could reach the page.

## What it gained

CPU for a request in ms, on 100,000 products in 4 groups. The machine was crowded, and OpenSearch's own figures varied by a third.

| Kind | Before | Positions | And arrays read whole | And loaded ahead | OpenSearch |
| --- | --: | --: | --: | --: | --: |
| A phrase in a description | 227 | 28 | 11 | 9.8 | 3.7 |
| "for the home" or "easy to clean" | 415 | 95 | 49 | 42 | 9.1 |
| A common phrase with a facet | 241 | 22 | 9.8 | 9.5 | 5.0 |
| A phrase in a title | 2.1 | 1.3 | 0.8 | 0.6 | 0.9 |
| A phrase as a boost | 9.0 | 4.8 | 4.2 | 4.0 | 3.2 |

The first column has as few as two requests of a kind. The third also has a new inner loop of the pass, and phrases without gaps matched by Shift-And.

**My wrong guess** was 150 ns for a word in a candidate. It was over 400, since a row's record, the next one and the array are three or four misses, each with a checksum.
Lucene reads positions in the order of the list, and so common phrases remain several times dearer here. To close that, positions must move beside the postings after all. A hash of the next word in each occurrence would
halve the reads of a rare phrase, reckoned, but do little for a common one.
