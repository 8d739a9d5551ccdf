# The documents, against the product

> **In short.** The examples that CI runs were all right, and so were those of release 0.9. What had gone wrong was prose that no test reads, and one promise, which the product broke.

**The problem.** Much of the manual had been split and rewritten since `b6cd905b`, and nobody had looked at what was lost.

## What was done

All runs were of `1578a5ae`, on loopback or in a network namespace, and each was made once.

| Check | How | Result |
| --- | --- | --- |
| Do 0.9's programs work? | `tools/check-examples` on that release's five guides | 94 of 94 commands gave the output that they show |
| Are today's examples right? | The same, on today's guides and the pages of the API | 163 of 163 |
| Has a flag or a command gone? | A diff of every `--help` of the two programs | None has |
| Do the limits hold? | A request at each of some 40 limits, and one just past it | One was wrong: a search may have 16 vectors, and not 15. A long `timeout` and three settings are cut to their limits, and not refused. A query may have 30 levels around its innermost clause, and a fuzzy word's `max_expansions` counts as 1,024 at most. |
| Is every metric listed? | `/metrics` against the page | Yes |
| Do an operator's steps work? | Secrets, `found`, keys, a backup, an upgrade from 0.9 with a way back, growing, replacing, evacuating, shrinking and a salvage | All but [a planned restart during an election](../repair/vacating-a-seat.md#a-planned-stop), which is fixed |
| What has left the manual? | Each sentence of 0.9's pages that today's lack, about 500 | Below |

The limits on sizes in memory, and the times in `overload.md`, were only read against the code's constants, and not all of them. Kubernetes, systemd and HAProxy were not run.

## What had left the manual

Most of the sentences were reworded, or spoke of cluster versions 7 and 8, or of bugs that are fixed. One promise is weaker on purpose: a bulk of over 10 MB is no longer seen whole. The changelog had its step.
Two facts had been lost by accident: that a bare `#` gets a 400, and that Epochal is not made for logs. The changelog lacked five steps, for the readiness probe, pinned workers, the flags of a build, the version in file names, and the alerts.

## What was wrong

- **A change had not reached all of its pages.** Kubernetes' page still said that a pod is ready before it has caught up. The layout of a large cluster, the credits of hedging and the size of a chunk were those of 0.9.
- **A change had been taken back, and its line in the changelog had not.** That was the cure for a slow gateway.
- **`cargo install` builds a slower program than the page said.** It ignores `.cargo/config.toml`, and without `--cfg tokio_unstable` no worker is pinned and no task writes its own calls. The page named only the other flag.
- **HAProxy's configuration gave up after 30 minutes,** though a request may have a `timeout` of an hour.

The wrong guess was that running the examples would find most. They found nothing, since CI runs them. The outage was found by trying a sentence that has no example.

## Code that stands twice

A search for runs of six equal lines found 508 pairs, of which 444 are alike only in shape. In the crates' sources, the few exact ones are signatures, lists of variants, the first lines of two handlers and the set-up of tests, and none is a second copy of a rule.
The reproducers have real copies: nine scripts on copying an index each have their own stand-in for OpenSearch, of 20 to 30 lines. They were left, since each is the test of a fixed bug.
