# S16: A deleted snapshot came back hollow

An independent test of backups deleted a snapshot while a slow store was taking its manifest. It was then listed as a `SUCCESS`, without its data.

## The cause

After writing its manifest, a snapshot looked only whether its definitions were still there. They were, until the sweep reached them.

## The fix

From cluster version 9, a manifest counts only while its [anchor](v8-s8-a-paused-deletion-took-a-newer-snapshot.md) exists, and a deletion takes that first.

The test is `a_snapshot_that_is_deleted_as_it_ends_does_not_come_back`. A snapshot has two more small files.
