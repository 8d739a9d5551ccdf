# T: A copy from OpenSearch left out the writes since its last refresh

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/copy_misses_unrefreshed_writes.py` and with OpenSearch 3.9. `import --from` exited with 0, and lacked writes and deletes that had been
acknowledged before it began. A replay from a position that was noted before the copy, as the guide has it, lost them for good.

**The cause.** A scroll sees only what has been refreshed.

**The fix.** The command refreshes the source first, and copies nothing if that is refused or a shard fails. Whoever lacks the right can have it refreshed, and add `--no-refresh`.
To wait for the `refresh_interval` would prove nothing: it may be -1, and a busy shard is late.

**The test.** `a_source_is_refreshed_before_it_is_copied_or_else_is_not_copied` failed without the fix. The script holds.

**What it cost.** One more right at the source, or one more flag.

## Attacked

Only read, since the copies were made from a stand-in that needs no refresh. No way round the refresh was seen.
