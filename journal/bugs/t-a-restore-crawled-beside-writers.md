# T: A restore all but stopped while clients rewrote its documents

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/backups/restore_crawls_beside_writers.py`. 200,000 documents took 14 s to restore beside writes of other ids, and had not arrived after 133 s beside as many writes of their own.

**The cause.** A document of a backup that is refused gets a last try alone, in case it is too costly for a bulk, and those tries go one at a time. One whose id a client had written first got that try too, though it could only conflict again.

**The fix.** A conflict is final.

**The test.** `a_restore_does_not_try_again_what_a_client_has_written_first` failed without the fix. The script holds.

**What it cost.** Nothing.
