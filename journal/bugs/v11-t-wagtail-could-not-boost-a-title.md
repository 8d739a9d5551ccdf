# Wagtail could not index a page that boosts its title

**How it showed.** In an independent test of clients, `update_index` failed if one type of page gave its title another boost.

**The cause.** All types of page share an index, and Wagtail puts the mapping of each in turn, before any document. A boost is a `copy_to`, which was fixed once a field was mapped.

**The fix.** From cluster version 11, a `copy_to` can change for as long as the index has been allotted no seq. The coordinator decides that, and writes that are under way begin again.

To allow it at any time, as OpenSearch does, was looked into and left. Postings are removed by making them again, so each version would have to be read by the `copy_to` of its own epoch.
An `Extent` could carry that to the partitions. But eight other places go by a field's present targets, and among them is the one that hides from a limited key what `_source` leaves out. Restores and followers would have to replay each change too.

**The tests.** `a_copy_to_can_change_until_its_index_is_written_to`, `wagtail_cannot_index_a_page_that_boosts_its_title.py`, and such a type of page in `testing/clients/wagtail`.

**What it cost.** One more rule of the coordinator, and no new message. A write that failed counts too, since it had a seq.
