# D9: Tiny patches of a large document stopped other clients' writes

## How it showed

Patches of 25 bytes shut a partition to everybody for 4 s at a time: `testing/reproducers/overload/tiny_patches_stop_other_writes.py`.

## The cause

The throttle told large writes from small ones by the size of their slice, and not by what they made. So it could bound the memory only by keeping all small slices out.

## The fix

What a request spends beyond what its size suggests is its *excess* (`replica/partition/costly.rs`). The bytes and the time that come of it go to a third account of the throttle, which has at least half of the rate
and half of the partition's time. While that is in debt, each slice is examined before it is staged: by what its documents' old versions cost, and in an index where costly requests have lately been, by a rehearsal of its writes.
Ordinary slices pass. Costly ones come in one at a time, as the debt allows. Without a debt, small slices get only a glance at their old versions, so that a burst of the costliest takes turns too.

A gateway whose batch is put off sends each request of it by itself, so only the costly ones wait. One whose turn would come too late gets a 429, and so does the 257th that waits at a gateway.

The examination goes by the documents as they are, and so can be fooled. What a slice makes after it has passed for ordinary is charged as before, to all small slices, so memory stays bounded.

Giving requests no reserve during a debt would have been simpler, and could not be fooled. But an honest load into an index with n-grams would then have had items fail that used to succeed.

## The test

In `testing/sim/tests/fairness.rs`: `tiny_patches_of_a_large_document_keep_only_their_own_kind_waiting` and `a_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting`.
The bystander uses the same gateway and index. Before, its bulk took 2.2 s in the first, and got a 503 after 10 s in the second.

The reproducer holds: none of the bystander's 60 writes took over 2.5 s. The patches got 29 times 200, and 61 times 429.

## What it cost

Costly requests are sure of only half of the rate that memory allows, and may get a 429. Each write in a small slice has its id looked up once more.
No format has changed. A `Stage` may now be answered with `Busy`, which a gateway of the previous build takes as any refusal: it asks again, and its whole batch waits.

## Attacked

On real processes with `--memory 1G`: four threads of bulks, also into an index with n-grams, 32 writers of single documents there, 48 of one small document, three imports at once, `_reindex` and both
by-query requests. None got a 429. `restore` was not tried.

**Writers of one large document could starve.** Of eight that patched one of 60 KB, one waited 4.4 s and got a 429, while the others went on. A slice that was put off asked less often as it waited, so turns went to newcomers.
Now a small one asks every 25 ms, and the replica remembers that it is costly, so as not to examine it each time. The longest wait was then 2.6 s. In `a_few_writers_of_one_large_document_all_get_their_turns`
it fell from 9.4 s to 2.4 s.

Turns still went by chance, and of 48 writers at one gateway many got a 429. That was [E32](e32-writers-of-one-document-were-refused.md).

Two stories in `upgrades.rs` were changed to send a refused patch again, without end. Since E32 each patch has its one try again.

**Each part of the fix was taken out again,** to see which tests notice. Without the third account, `tiny_patches_of_a_large_document_keep_only_their_own_kind_waiting` fails.
`a_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting` no longer does, nor without the rehearsal, most likely since its requests share slices that are paced as large.
So `a_tiny_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting` was added, which fails without either. `a_few_writers_of_one_large_document_all_get_their_turns` passed with its
slices asking less often, and E32's story is the stricter one.

## What is still open

A tester of the fix found that during an upgrade, costly writes through upgraded gateways can stop *all* writes through a gateway of `de33e19`. They keep the debt standing, and that gateway never splits a batch
that is put off, so its ordinary writes get a 503 with the costly ones. It took 36 patchers of one document of 60 KB; with nine, nothing failed.

To let such a batch take a turn when it asks again, below cluster version 7, was tried. Ordinary writes still waited for seconds, and one of seven got a 503, so that was undone. To let it pass for ordinary may do better,
and has not been measured. Until then, keep costly writes away from gateways that are not upgraded, or upgrade those first.

`testing/reproducers/old_gateway_stalls_beside_costly_writes.py` shows it if `PREVIOUS` names that build. CI has none, so there it runs only its control.
