# A member gave up its log for a replaced machine's

An independent test of the coordinator found it on real processes (`member_drops_its_log_for_a_replaced_machines.py`). Acknowledged documents answered 404 with `stale: false`, and writes went on.
The simulation had met it in 2 of 650 seeds, 6007710037 and 6007720128. [C2](v11-c2-a-restart-during-an-upgrade-elected-a-second-leader.md) and [C3](v11-c3-the-only-whole-log-was-kept-out.md) have the same cause.

## The cause

A member whose stamp no peer knows is *vetted*, so that a [copy's log](../cluster-changes/copies-of-a-cluster.md) is not taken for the best. It took the log of a peer that took part with the third seat vacant, since such a peer "has forgotten nothing".
But a machine that was replaced takes part in just that way, and lacks all that its successor has committed. So one older disk became two.

No model could see it. `vacating.rs` had vetting with one process for a seat, `succession.rs` had two machines and no logs, and neither had stamps.

## The fix

`testing/spec/src/vetting.rs` has all of those together. On the old rule it finds the loss in ten steps.

| The peers | What the member does |
| --- | --- |
| Both take part, with the same tenures, and each has a vote by the other's log | It takes the better of their logs, as before. `succession.rs` shows that neither of two such peers has missed anything. |
| One takes part without the other, and the member has all that this one has applied | It keeps its log, and recovers as usual. |
| The same, but that cannot be shown | It keeps its log, shows it to nobody, and waits. The status names both explanations, and says to delete nothing. |

So beside a vacant seat no log is given up any more, and a wrong verdict can only have a sound member wait, or show a copy's log as 0.9 did.

The two logs are compared entry by entry where they overlap, and otherwise by their eras. A leader that was cut off ends with entries that were never committed, so the peer is asked whether it has sealed the first epoch that differs.
That takes only calls which 0.9 has, so it holds at every cluster version, and needs no stamp.

A log that has been set aside now stays so for the whole process. Before, the next incarnation vetted it anew, and showed it if a peer happened to be recovering then.

## What was tried

| Idea | Verdict |
| --- | --- |
| Have a leader confirm a majority by a new commit | Not needed. The model holds with the two reports taken at different times. And peers that cannot reach each other could give no such proof, so a copy's log would be shown. |
| Hold the peer's tenure against the member's own list | A copy's list is later than the original's just as a survivor's is later than a replaced machine's. |
| Always wait beside a vacant seat | It is safe, but C3 stays, and at version 9 no survivor could restart. |
| Count all of the peer's log, and not only what it has applied | The model keeps a sound member out in four steps. |
| Give way only if both logs give both peers a vote | That was the first draft. The model showed a copy's log winning, when one peer had begun to suspend itself by the other's entry. Only the vote of the *other* peer counts. |
| Take the peer's last sealed epoch from its overview | That includes the watermark, which a gateway may have told a replaced machine. |

## The tests

- The model, and the stories of `testing/sim/tests/addresses/vetting.rs`: versions 9, 10 and 11, a missing or damaged stamp, a full disk, logs that do not overlap, and a copy's disk beside a vacant seat.
- Every run of the simulation now asserts that no member overwrites a committed entry (`testing/sim/src/check/committed.rs`).

The model holds in 8.2 million states, with one restart, two claims and four entries. Wider bounds were not run to their end.
Each story fails on the old rule. Seed 6007710037 failed just before the fix, but any change of timing makes another run of a seed, and 6007720128 had already ceased to fail.

## New seeds

| Seeds | The code | Failures |
| --- | --- | --- |
| 6008000000 to 6008001599 | This fix | 6008000520 |
| 6008001600 to 6008002499 | And that of [calls that stay with a replaced machine](v11-calls-stayed-with-a-replaced-machine.md) | 6008001758 |
| 6008002500 to 6008004999 | And that of the later entry below | None |
| 7008000000 to 7008001399 | This fix | 7008000331, and 7008000175, 402, 521, 612 and 875 |
| 7008001400 to 7008001999 | As in the second row | None |
| 7008002000 to 7008002199 | As in the third row | 7008002067 |

None of them lost a write or answered wrongly.

- 6008000520 failed before this fix too, and is cured.
- 7008000331 was a mistake of the new check, which took the reading of a stopped member's log for a commit. That is mended.
- The other six of that range are K34, in the copy. It was taken beside a vacant seat while another member's disk was lost, and has new addresses, so it waits for an operator. Four of the first five fail before this fix too.
- In 6008001758 the name led to the replaced machine for so long that it held the seat. When the name led to the successor again, one member stayed connected to the old machine, and the other's gateway found no majority. That is open, though the seed no longer shows it.

## What it costs

- At version 9, a copy's disk beside a vacant seat now stops the cluster until it is put right. It used to go on with the peer's log.
- At version 9, a member waits if it meets a machine that was replaced so long ago that their logs no longer overlap, until that is turned off.
- A member that is vetted starts up to a second later if one peer takes no part and the other is silent, and 1.5 s later if its peer's log ends with an epoch that was never sealed.

[A later entry](v11-a-copys-member-made-a-majority-with-a-returning-one.md) has what a test of this fix found.
