# A steady upload used up its default timeout

**Who found it.** An independent test of clients and connectors.

**How it showed.** Over 20 Mbit/s, JavaScript's `helpers.bulk` stored none of 25,000 documents on an idle cluster.

**The cause.** The default `timeout` ran during the upload, with only a second more for each 4 MB.

**The fix.** The default stands still while a body arrives at 10 KB a second or more, which is also what a reader of an answer must keep to. No time is saved up, so a body that stalls has only its usual timeout from then on. A pause of the gateway itself is not excused, and a `timeout` that the client gives still covers the upload.

**The test.** `bulk_helper_loads_nothing_over_an_office_uplink.py`, and `stalled_upload_outlasts_its_default_timeout.py` for the bounds.

**What it cost.** A slow client holds its share of the memory for bodies for longer, up to the hour that it could always ask for.
