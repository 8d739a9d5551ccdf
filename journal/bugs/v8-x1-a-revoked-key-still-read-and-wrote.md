# X1: A revoked key still read and wrote

**Who found it.** An independent test of API keys.

**How it showed.** Its holder sent the heads of requests before the revocation, and made up their bodies afterwards:
`testing/reproducers/security/revoked_key_still_writes_and_reads.py`. A read that waited for changes got later ones too.

**The cause.** A key was looked at once, before the body.

**The fix.** Anything but a read asks the coordinator again once its body is whole. A read is checked once it has its answer, against a catalog
that is no older than the epoch that it read. A check after the body alone would have missed `_changes?wait` and a future `min_epoch`.

**The test.** `a_request_that_was_begun_before_its_key_was_revoked_can_neither_write_nor_read_what_came_later`.

**What it cost.** One more round trip to the coordinator for a write with an added key, and none for a read.
