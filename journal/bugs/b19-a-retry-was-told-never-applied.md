# B19: The retry of an applied write was told that it never would be

**How it showed.** While the disks were short, it got the 429 that means "not applied": `testing/reproducers/writes/keyed_retry_is_told_never_applied.py`.

**The cause.** The gateway refused before anybody had looked at the key.

**The fix.** It first asks the coordinator about the key, in the way of [A7](a7-a-retry-acted-again.md), and answers with the kept results if that is
claimed. Nothing is staged for this. If it cannot find out, its refusal says that an earlier attempt may have been applied.

**The test.** `a_retry_gets_the_result_of_its_first_attempt_while_the_disks_are_full`, in the simulation. The reproducer gets the first result
through every gateway.

**What it cost.** While the disks are short, a write with a key takes an epoch to be refused. It needs cluster version 7.

## Attacked

Ten keyed requests were repeated through two other gateways, with the disks at their reserve and then so full that deletes are refused, before a restart and after it: a bulk with failed items, an update that shows its source,
writes whose index or alias had gone, a deletion, the three requests by a query, a new index and a mapping. Each got its first answer. Nothing was found.
