# Mappings that grow, and aliases

> **In short.** A gateway glances at each document's keys, and adds any new fields in an epoch before the write's. The coordinator turns away a write
> that was aimed by an outdated alias or mapping.

A write may bring a new field, or name an index that does not exist. Three things stood against that. Gateways did not
look inside documents, and the main job should not start paying for it; yet its mapping says nothing of `dynamic`,
which in OpenSearch means *true*. Partitions apply an epoch each alone, so none of them may choose a field's type. And
all items of a bulk share one epoch.

## Who finds the new fields

| Option | Cost to an edit with no new field | Verdict |
| --- | --- | --- |
| Partitions refuse the item when they apply it; the gateway maps the field and sends it again | Nothing | The bulk is torn over two epochs, and its key is spent on the first half. |
| Partitions look while staging, and tell the gateway | Three glances, one for each replica | They do not know the mapping before the epoch is sealed. |
| The gateway parses each document into a tree | 2.27 µs | Simple, and five times the price of the next. |
| The gateway analyzes each document, as a partition does | 1.72 µs | Finds words that nobody needs. |
| **The gateway glances at the keys, and skips the values** | **0.47 µs; 0.07 µs for a change of price** | Chosen. |

The first two were ruled out on paper. The times are from `cargo bench -p epochal-source`, for a listing of 443 bytes,
and are the best of 100 passes on a busy machine. An edit costs [each of three zones 38 µs](cost-of-an-edit.md), so a
glance adds at most 0.4% to the work of a write. That is arithmetic: a whole cluster cannot measure so little. An
index that is `strict` or `false` is not even glanced at.

If the glance meets an unknown key, the gateway chooses types, checks the document against the mapping that would
result, and proposes the new fields *before* it stages the request. They take an epoch of their own. The coordinator
merges by name, so gateways that add different fields do not disturb each other, and one that loses the race for a type
looks again. A bad document adds no fields. The price is that a request which then gets a 503 may have left its index
or its fields behind.

## Going by an old catalog

A gateway writes with whatever catalog it last saw, since a fresh one costs a round trip. That was safe while a name
could only die. Now it can move, and `dynamic` can change. So a batch lists its *targets*: each name, the index that it
was taken for, and the count of that index's changes of rules. The coordinator turns the batch away if one differs, and
the gateway aims and stages again. Added fields do not count, so they hold up no one.

One counter for the whole catalog would have been simpler. But then a script that makes and deletes indexes would send
the batches of every other index round again, without end.

**A wrong guess.** The first draft turned a batch away with the verdict that a deleted index used to get, which the
coordinator did not remember. It had no need to: an index never comes back. An alias does. A delayed copy of the old
proposal would then be sealed, beside the one that replaced it, and apply its writes twice. This was caught on reading
the code, before it landed. The refusal is now a decision like any other
(`a_batch_that_was_aimed_through_an_old_alias_is_never_sealed_even_if_the_alias_returns`).

## Removing an old version

A partition finds the postings to remove by analyzing the old source again. Under `"dynamic": false` that source may
hold a field that has been mapped since, even with a value that does not fit. Reading it with today's mapping would
lower counts that were never raised, or fail for ever.

Storing each version's terms would have solved it, for about as much space again as the sources take. Storing the number
of fields with each version costs a column on every write. But fields are only ever appended, so every earlier mapping
is a prefix of the latest, and each version has its epoch already. The schema lists the epochs in which it grew, which
are at most 1,000, and that gives both the prefix to remove a version with and the mapping for a search of an older
epoch. For this to hold, all the writes of an epoch are applied with the mapping that it *ends* with.

## Simulation

`testing/sim/src/migration.rs` moves an alias to an index whose mapping grows, in every random run. 120 seeds finished
684 such migrations. Each of three planted bugs (`testing/sim/planted/old-*.patch`) failed within the 48 seeds tried.

Seeds 233 and 288 then failed the check for leftovers, which allows a store the files of three indexes. The fault was
the new workload's: migrations that faults had cut short left 30 and 35 indexes behind. The limit and the seeds stayed.
The end of a run now deletes those indexes, as it closes pins, so their files have to be collected too.
