# A1: A restore took a client's index for its own, and replaced a client's writes

**How it showed.** A client wrote to `shop` after `epochal restore` had found that name free. The restore went on in the client's index, and said that it had restored it.
And a document that a client wrote while its index was being filled was replaced by the backup's older one, if that had the higher version.

**The cause.** "It exists already" was taken for the trace of an earlier attempt, by the name alone. `import --from` did the same. And documents are restored with external
versions, which replace any lower one, while a new index counts from 1.

**The fix.** The index is made with an `Idempotency-Key`, so a retry is told of its own success, and "exists" ends the command. A gateway takes the `index` actions of a restore as
creations, so a client's document stays, and the restore names the one that it left out.

**The tests.** `a_restore_takes_an_index_for_its_own_only_if_it_has_made_it` and `a_restore_replaces_nothing_that_a_client_writes_meanwhile`. Both failed before.

**What it cost.** No format changed.

## Attacked

A proxy wrote a document, replaced the index or lost an answer in the middle of a restore, and wrote a document in the middle of a copy: at version 7, and through both builds of a mixed cluster.

- **`import --from` replaced a client's write.** Its bulks are now sent as a restore's are: `a_copy_replaces_nothing_that_a_client_writes_meanwhile`.
- **Both went on in another index,** if theirs was deleted and a client took its name. Their bulks now carry the index's `uuid`, which the gateway holds them to, and they look at it before each
  change of the mapping and before the aliases: `a_restore_or_a_copy_stops_when_another_index_has_taken_the_name_of_its_own`. That left the moment between two requests, and [an alias has since taken the place of the `uuid`](e24-a-restore-acted-by-name.md).

Both tests failed before. It costs a few requests for each index. A gateway of `de33e19` knows no such header, and [needed a fix of its own](e26-an-old-gateway-let-a-restore-replace-a-write.md).
