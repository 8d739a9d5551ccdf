# A slow gateway kept refusing its writes

A run at 400 million listings found this: two gateways whose hosts withheld their cores refused 70% of their edits for good. [The first cure](../overload/refusing-only-where-it-helps.md) held in only six seeds of ten of its story.

## The cause

A gateway lets in what finishes in 500 ms, so writes that take longer for a reason of its own lower the limit without end. The cure tried whether more room helped, and took one bad look for proof that it did not, for 20 s at a time.

## The fix

The trial is gone. A gateway [works out how long epochs take](../overload/one-rule-of-admission.md), which its own slowness does not change. While they are prompt, writes may take 1.5 s.

## The test

`overload::a_slow_gateway_does_not_go_on_refusing_writes_that_the_cluster_has_room_for` now runs twenty seeds. The last refusal comes after 3 s in each, where it was 13 s or never.

## What it costs

An overload that leaves epochs prompt, as when a gateway's own cores or the partitions' memory set the limit, has writes of up to 1.5 s. Writes that take longer than that however few they are still get refused.
