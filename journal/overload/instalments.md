# Huge bulks in instalments, and a lower limit for a new document

> **In short.** A bulk of over 10 MB is cut into requests of about 1,000 items, which [the budget](one-budget.md) paces. On four cores, a write beside one of 39 MB waited for 0.2 s, where it had for 2 to 6.
> A new document may cost 100 million beside its bytes. **One bulk of up to 10 MB that only just fits its grant still holds writes up for seconds.**
>
> This replaces what [E6](../bugs/e6-a-bulk-holds-up-other-writes.md) says of a cure.

## The problem

All items of a bulk shared an epoch, and epochs are applied in order. Beside a bulk of 90 MB, edits waited for 4.4 s, and 940 were refused.

| Option | Outcome |
| --- | --- |
| Derive a bulk's rows before it is sealed | [Not built.](a-large-epochs-timeline.md#one-huge-bulk) The groups would still take half a second. |
| Apply it to hidden tables, and reveal those at once | Not built. It was reckoned at 2,500 lines, and would still stall for the old versions' deaths. |
| **Cut it at the gateway** | Chosen. No replica and no member knows of it. The price is that such a bulk is seen in parts. |

## Keys

The rules are at the top of `gateway/write/instalments.rs`. The first five come from a small exhaustive model, which did not let keys expire. These were found afterwards:

- **Later keys outlive the first.** A key that was used again after it had expired would have applied the first instalment anew, and found the others' old results. So their keys are made from the first one's epoch too.
- **A retry may take longer than a key's slack.** So it looks all keys up at once. Those that are unused are safe for ten minutes more, and the others' results are read without staging anything.
- **An upgrade may be finished between two copies.** The first instalment has the client's key with another hash of the body. So either form takes the other's key for reused, and then looks under the other hash.
- **A retry brought a deleted index back,** with the rest of the bulk in it. A second reader found that. An instalment no longer creates an index that an earlier one has written to.

To know whether an instalment brings a field takes a look at its documents. A separate look would read them twice, so the next is begun as soon as the last has been resolved.

`testing/sim/tests/instalments.rs` has the stories, and `testing/reproducers/writes/bulk_in_instalments_is_applied_twice.py` kills real gateways. In its run, 24 attempts had no result, and each item was applied once.

**The grants for 100 MB were not deleted.** Version 9 needs them, and so does an instalment that is large because all of its items have one id.

## Time

- **A bulk gives way, so it needs longer.** Beside 50 small writes a second on four busy cores, one of 99 MB ran out of its default 28 s, twice. In one epoch it had taken 6 s, and held the writes up for 3 to 4. Its default now has a second for each MB.
- **An instalment's time goes by its place in the queue.** One quick instalment once let eight more go just before the deadline, which made a 500 of what could have been a 429 for each item.
- **Only a large bulk's answer has an `epoch`.** Java's high-level client fails on a member that it does not know.

## A new document

`costliest_document_holds_up_writes.py` finds nearly the largest document of each shape that is accepted, and patches it beside another writer. These are the longest waits, on four cores of a busy machine, once each.
The first is an optimised build, and the second a debug build.

| Shape | At 320 million | At 100 million beside its bytes |
| --- | --- | --- |
| N-grams | 475,000 words: **1.15 s** | 150,000: 0.40 s |
| Prose | 1,500,000 words: 0.39 s | 844,000: 0.46 s, and once 0.91 |
| Different words | 633,000: 0.26 s | 267,000: 0.09 s to delete |
| Keywords | 150,000: 0.12 s | 47,500: 0.08 s |
| Bytes that are not indexed | 16 MB: 0.05 s | The same |

The plan was to lower the limit tenfold. But only n-grams passed a second, and a tenth would have refused any source of over 4 MB, which takes no time at all. So a source's bytes do not count, and the rest has a third.
A listing costs 12,000.

| For a stored document that costs more | Outcome |
| --- | --- |
| Allow each edit a sixteenth more than the last version | Not built. Some twenty edits would take any new document to the old limit. |
| **Hold it to the old limit alone** | Chosen. A restore and a copy already say where their documents come from. One that more groups or fields have taken past the limit is found by pricing its old version again. |

A `_reindex` with a script makes new documents, so it needs `index.mapping.document_cost.limit` for such ones.

## Bulks that cannot fit

A partition applies chunks side by side only if none has an item refused. So a bulk that is too costly for its grant was the worst case: one thread at each partition spent all that was meant for every thread.

| Option | Verdict |
| --- | --- |
| Each chunk may spend only about its share | Not built. It changes a rule of every epoch, refuses uneven bulks that fit today, and on paper gains a factor of two or three. |
| Apply such a bulk in instalments | The contract gives a bulk of up to 10 MB one epoch. |
| **Grant it 280 million, if its dry run shows that it cannot fit** | Chosen. Most of its items were to get a 429 in any case. The price is that its client sends the rest about four times as often, on two threads. |

These are the longest waits of a small write in `costliest_bulks_fail_other_writes.py`, in seconds. Three nodes shared four cores of a busy machine, with optimised builds, twice each. The later builds have other changes too.

| 10 MB of | Before | After | Items applied, before and after |
| --- | --- | --- | --- |
| Titles in 200 fields | 4.9, 4.9, and writes failed | 1.2, 1.3 | 5,756; 1,439 |
| Dates with 16 formats | 4.9, and writes failed; 4.6 | 1.5, 1.2 | 692; 172 |
| N-grams | 2.9, 2.3 | 0.8, 0.8 | 20,548; 5,137 |
| Letters in 200 fields | 2.3, 2.6 | 0.8, 0.7 | 18,268; 4,564 |
| Stems | 2.5, 1.9 | 0.5, 1.1 | 1,132; 280 |
| A `search_as_you_type` | 2.2, 2.2 | 0.6, 0.6 | 4,020; 1,004 |
| Titles in 8 fields, which nearly fit | 4.3, 3.5 | **3.4, 3.7** | 137,400 both times |

## What is left

The dry run does not see old versions or scripts, and cannot be sure of a bulk that nearly fits. Those still get 320 million for each thread. Beside them writes waited for 1 to 3.8 s in the one whole run, which was of the earlier build.
A third of that grant would keep the second, but would refuse items of ordinary bulks with n-grams. Sharing the allowance among the chunks is what to try next. [Instalments later got a small grant.](../bugs/v11-k54-instalments-held-up-all-writes.md)
