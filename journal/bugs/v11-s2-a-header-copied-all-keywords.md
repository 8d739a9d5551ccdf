# S2: A sweep's header copied all keywords, and outlived them

**How it showed.** In an independent test of storage, a sweep doubled a group whose listings had thirty links each. The file stayed when all were deleted.

**The cause.** A header had a dictionary for every column of up to 65,535 keywords, with no bound on their sum, and never counted as garbage.

**The fix.** Its dictionaries may take 4 MB together, or a hundredth of its segments' bytes. Columns that searches have read come first, and then the smallest. A header counts as dead in the proportion in which its rows are, so those that 0.10 wrote go too.

**The test.** `header_keeps_the_keywords_of_deleted_documents.py`.

**What it cost.** A column that finds no room has no codes in that run, and is read from the rows.
