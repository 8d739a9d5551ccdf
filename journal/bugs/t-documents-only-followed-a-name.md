# T: A copy of documents alone overwrote an index that took its name

**How it showed.** Found by a tester of the review's causes, with `testing/reproducers/reindex/documents_only_follows_a_name.py`. While `import --from --documents-only` ran, its index's name was switched to another index.
It replaced that one's documents, and exited with 0.

**The cause.** It wrote by the name, and compared only epochs.

**The fix.** It gives the index that takes the name's writes [an alias of its own](t-a-long-copy-undid-deletes.md), and writes and looks up only by that. It stops if that index is deleted.

**The test.** `documents_alone_go_to_no_index_that_takes_the_name_meanwhile` failed without the fix. The script holds.

**What it cost.** The command needs an `admin` key.
