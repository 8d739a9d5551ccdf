# E4: `amplify` took its own bystander for work after a timeout

**The changes to the check that this describes have all been [undone](#as-it-was-before).**

**How it showed.** On `438c8c9` with 20 cores, `amplify --short` reported "work went on for 50s after the timeout" in cases 0 and 1. It had passed on `0b97833` with 12.

**The cause.** The check asked that each node use under half a core, while its bystander went on making 50 epochs a second. On that machine such traffic alone, with no hostile request
before it, takes 48% of a core of each node in a release build of `de33e19`, 52% in one of `b50e643`, and 58% in debug builds of both `0b97833` and `438c8c9`. A profile of a node
that was judged busy showed calls and epochs, and no search.

**The fix.** The check was wrong. It now measures what the bystander alone takes, before any case. Half a core passes only if it is within a tenth of a core of that, and falls below a
tenth while the bystander is held back for 350 ms. Where the bystander takes under 40%, this is exactly the old check. The cases, the seed and the limits on time are the same, and the
pause counts against the cluster as a standstill.

A first version had only the pause. A second reader found it weaker, as it hid leftover work that is driven by epochs, and asked for the baseline. A third had the margin
halved, and a baseline of over 75% made an error. What is left: where the bystander takes 40 to 50%, up to a tenth of a core of such work can pass that the old check might have caught.

**The test.** `amplify --short`, in CI.

**What it cost.** Nothing in the server.

## Read again

That check could fail on a healthy cluster in two ways: a baseline of over 75% was an error, and one baseline from the start was trusted for minutes. It also excused more than it had to. Now:

- Where the bystander takes under 45%, nothing is excused, as before `a403079`.
- No baseline is too high. The margin and the pause work at any.
- Before a finding, if the nodes were idle without the bystander, its work is measured again on a new cluster, which has been sent nothing else. Only what was seen within the time limit is compared with that.
- Whether documents are being reissued is asked before the time limit as well as after it, since that may end just then.

With a bystander that never pauses, and takes 57% or more, a case of `--short` passed. It also did with its first baseline understated, by way of the new cluster.

**It is not the old check to the letter, and cannot be.** Where the bystander takes 49%, that one reports 1% of other work, which is less than the noise. Between 45 and 50% this one lets up to a tenth of a core pass, if it
stops with the bystander. And a read that timed out during reissuing is judged by a second copy, so work that only its first copy leaves, and that ends before the reissuing does, is missed.

## Attacked

A second reader changed two things.

- **Outside `--short`, nothing is excused below a baseline of half a core.** So it is the old check wherever that could pass a healthy cluster.
- **A stall at the start could still fail a healthy cluster.** The pause, and so the new cluster, were tried only below twice the first baseline. They are now tried below one core in any case.

All of `--short` then passed in a debug build with a bystander that took 27%, and with one that was hurried to take 57%. Four of its reads time out, and the nodes were judged at rest within 6 s of the 50 allowed.

It is weaker than before `a403079` in just these places:

1. In `--short`, at a baseline of 45 to 50%, up to a tenth of a core passes if it stops with the bystander. The old check passed up to 5% there, and failed by noise.
2. From 50%, where the old check always failed, the same passes. The baseline is the busiest node's, so on another node more can.
3. During reissuing, which the old check took for a finding, work is missed if only a read's first copy leaves it and it ends before the reissuing does. A node's CPU time cannot tell the two apart.

## As it was before

No excuse could be made as strict as having none. So `comes_to_rest`, its caller and the bystander are again those of the commit before `a403079`, to the letter. The two reasons for the excuses were dealt with outside the check.

- **Reissuing kept the nodes busy for minutes on end.** It now rests for a second after every three (`gateway/src/heat/sweep.rs`). Work that a read has left goes on through such a rest, and is a finding.
  The test is `a_long_sweep_rests_every_few_seconds`. It costs a quarter of the speed at which a hot term is moved.
- **The bystander alone took half a core where there were twenty,** and 27% on four. CI now runs `amplify --short` on four. A machine on which it takes half fails the check, as it always did.

[The other findings of E4](e4-bursts-of-steps-held-the-workers.md) have an entry of their own.

## Attacked again

- **`comes_to_rest` and its caller are as before `a403079`,** by a comparison of the files. But the undoing had also given `--short` the extremes, which it never had, and which its README denies. It leaves them out again.
- **The margin on four cores is small.** In a debug build, the bystander alone took 17 to 33% of a core of the busiest node, where 50% fails. So a machine half as fast might fail a healthy cluster.
  `--short` now looks at the new cluster before the first case. Only if that is not at rest for most of 2 s does it double the bystander's pause, up to three times. Nothing is excused afterwards, and elsewhere nothing changes.
  With a bystander that was hurried to take 57%, it doubled the pause once, and passed. Three runs with the usual one passed too, and the watermark stood for up to 2.3 s of the 10 allowed.
- **The rests of reissuing save no work.** They only let the check tell reissuing from what a read has left. Spells still follow one another, and a rest undoes nothing, so a move that ended before still does, up to a third later.
  `a_long_sweep_rests_every_few_seconds` failed without them.
- **The sweep of a deleted index held up all others,** for half a second for each of its terms. It now leaves that index at once. `the_terms_of_a_deleted_index_hold_up_no_other_sweep` failed before.
