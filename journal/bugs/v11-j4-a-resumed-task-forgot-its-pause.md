# J4: A resumed task forgot its pause

**How it showed.** In an independent test of tasks, one that was limited to a document a second wrote a thousand more as soon as its gateway had restarted.

**The cause.** The rest was reckoned from the last step's beginning and size, which only the gateway knew.

**The fix.** From cluster version 11, the task's record keeps both with its progress.

**The test.** `resumed_task_forgets_its_pause.py`.

**What it cost.** About 50 bytes in each bookmark.
