# T: A backup through an old gateway passed an unfinished index for finished

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/backup_by_an_old_gateway_launders_an_index.py`. During an upgrade, a backup asked a gateway of `de33e19` while a copy was filling an index.
Once restored, that index took new fields with a 201 and never found them.

**The cause.** Only an upgraded gateway [says that an index is unfinished](t-a-resumed-copy-ignored-new-fields.md#attacked), and the command took any gateway's word.

**The fix.** An old gateway lists the alias that marks such an index, so the command looks for that itself.

**The test.** `a_backup_knows_an_unfinished_index_though_its_gateway_is_of_the_last_release` failed without the fix. The script holds with `PREVIOUS` naming that build.

**What it cost.** Nothing.
