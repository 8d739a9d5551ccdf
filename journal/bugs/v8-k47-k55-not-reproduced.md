# K47 and K55: memory outside the shares, and late answers (not reproduced)

The manual admits both. Each got a script, which was run once on a release build and quiet cores, and held. Nothing was changed, so neither is known to be gone.

| Entry | Script in `testing/reproducers` | Result |
| --- | --- | --- |
| K47: some memory is outside every share of `--memory` | `unshared_memory_passes_the_budget.py`. A node of 768M catches up on a minute of bulks, beside more of those and a flood of searches. | The largest node took 511 MB. |
| K55: a gateway that takes a huge bulk answers late | `huge_bulk_is_answered_late.py`. Three nodes share two cores, and get ten bulks of 99 MB with timeouts from 0.3 to 4 s. | One bulk was answered 31 ms late, and one read 15 ms. The script allows 100 ms, and the entry tells of 500. |

The first does not fill the table of idempotency keys, which takes 12,000 keyed requests a second for ten minutes. By the manual's own figures that would take a member of 768M past its budget.
The second does not count the time that the client needs to send its body, nor does it overload the gateway.

`amplify` later found [another way past the budget](../testing/amplify-learns-version-8.md#on-the-new-build), which is open.
The second script later failed, which led to [a fix](v9-a-bulk-used-up-the-time-kept-for-its-answer.md).
