# A restart during an upgrade elected a second leader

An independent test of the coordinator found it (`restart_during_an_upgrade_spoils_the_majoritys_log.py`). A member restarted beside only a replaced machine, long after the vacant seat had been given back.
Both sides then acknowledged writes, and the old log ousted the majority's.

There are no stamps at cluster version 9, so every start is vetted. The member took the replaced machine's log for its own, and with it the old vacancy. A missing or damaged stamp did the same at version 10.

The cause, the fix and its cost are those of [C1](v11-c1-a-member-gave-up-its-log-for-a-replaced-machines.md). The member keeps its log, by which all seats vote, and so waits for both peers.
The test is `a_member_that_restarts_beside_the_replaced_machine_alone_does_not_go_back_to_its_vacancy`.
