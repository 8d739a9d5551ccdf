# E26: A gateway of the last release let a restore replace a client's write

**How it showed.** A client wrote a document while its index was being restored through a gateway of `de33e19`. The backup's, which had the higher version, took its place.

**The cause.** A restore's `index` actions only create because of [a header](a1-a-restore-took-a-clients-index-for-its-own.md), which that gateway ignores.

**The fix.** The bulks also have a parameter, which that gateway refuses. `restore` and `import --from` first try it on each gateway, leave out the old ones, and stop before they change anything if they have no other.
A bulk that meets an old one all the same, as behind a load balancer, is sent again with its key.

**The tests.** `a_gateway_of_the_last_release_lets_no_restore_replace_a_clients_write` writes before each request in turn, behind a proxy that drops the header. `a_restore_or_a_copy_needs_an_upgraded_gateway_and_keeps_to_that` failed first.

**What it cost.** This build's two commands need one upgraded gateway. A cluster that has none is restored with its own release's command, which reads the same backups.

## Attacked

The first fix went on through old gateways. As those take no version for a `create`, it gave each id an empty document and deleted that with a version. On three real processes that was worse than the bug:

- A restore into `de33e19` that was killed left 7,597 empty documents which had never existed, and searches found them.
- In a mixed cluster, the one new gateway was restarted during a restore. The command fell back to the old ones under new keys, and reported 6,629 documents as refused which it had written itself.

So the empty documents are gone, and the command waits for an upgraded gateway. The test above used to have every request meet an old gateway; now each in turn does, and the second test has all of them do so.
As the request whose turn it is may be a bulk with any of the documents, the client now writes them all.
