# W9: A member that was behind held up downloads of mappings

**How it showed.** In an independent test of writes, each new field held up all writes for up to 2 s beside a member with a full disk.

**The cause.** A node downloads a large mapping from a member that it draws at random. That member waited for an epoch which it would never get, and the node asked the next only after 700 ms.

**The fix.** A member declines a download of mappings or of the catalog if it would have to wait for over 30 ms. Asking the member that sent the epoch would have put all downloads on the leader's link.

**The test.** `full_disk_of_a_member_stalls_writes_at_each_new_field.py`.

**What it cost.** A download that draws such a member takes 50 ms longer.
