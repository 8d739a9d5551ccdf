# The member with the only whole log refused itself

An independent test of the coordinator found it (`member_with_the_only_whole_log_stays_out.py`). Nothing was served, and the member's message invited emptying its disk, which would have lost the writes.

It had put a replaced machine's log in the place of its own, and then missed its stamp in that. The cause, the fix and its cost are those of [C1](v11-c1-a-member-gave-up-its-log-for-a-replaced-machines.md).
It now keeps its log, and the replaced machine recovers from it. The message for a missing stamp says to move a directory aside, and to delete none.

The test is `a_member_with_the_only_whole_log_keeps_it_and_serves_beside_the_replaced_machine`.
