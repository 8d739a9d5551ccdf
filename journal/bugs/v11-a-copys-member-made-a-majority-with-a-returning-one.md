# A copy's member made a majority with one that returned

An independent test of [the fix of C1](v11-c1-a-member-gave-up-its-log-for-a-replaced-machines.md) found three ways for a copy's log to win beside a vacant seat. In each, the member of that seat returns with a log from before the copying, and so cannot tell.

| Script | Cause | Fix |
| --- | --- | --- |
| `copys_member_and_a_returning_one_serve_the_copys_history.py`. Acknowledged documents answered 404. 0.10 has it too. | The voting peer had restarted, so it had applied nothing to dispute with. It missed its stamp in the copy's log, but the other two had recovered by its answers. | A member whose stamp nobody knows lets no peer recover until it has seen both other logs, and the better ones have that stamp. To that end, a member that is being vetted shows its log to another that is. |
| `vacancy_in_a_copys_log_ends_its_vetting.py`. The cluster stopped for good. | The member believed the vacancy in the very log that was in doubt. | Unless the peer's log bears it out, the other peer is heard first, and its dispute counts. |
| `short_cut_makes_a_member_forget_a_dispute.py`. Likewise, and it came with that fix. | A peer's silence took the place of its dispute. | A dispute stands until that peer says otherwise. |

The test is `nor_does_a_copys_disk_make_a_majority_with_the_member_that_returns_to_the_vacant_seat`.
`vetting.rs` could not find these, since it then assumed that the voting peers ran on, and that a copy had no other vacancy. None of the three rules gives up a log.

## What it costs

If all members restart and one has a copy's disk with the worse log, they now wait until that is taken out. They used to go on without it, but could not tell that from the first case.

## What is left

K35, and a copy whose log has the voting peer's seat vacant. [A later entry](v11-a-copys-vacancy-was-believed.md) has both.
