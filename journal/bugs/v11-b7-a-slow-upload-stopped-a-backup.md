# A slow upload stopped a backup for good

**Who found it.** An independent test of backups.

**How it showed.** At 1 Mbit/s, one bulk of 7 MB was never saved.

**The cause.** The HTTP client's timeout for silence also ran while a request was being sent.

**The fix.** An upload has 30 s, and 8 s for each megabyte. That share doubles after a timeout, up to 128 s, and follows the uploads that succeed.
To watch the body being taken from us is no measure of progress: the system's buffers hold 4 MB, which is over 30 s of such a link.
An independent test of that fix stopped a follower in the other direction, since a download had two minutes in all. One from a bucket now has the time of the largest page on the slowest link, and still ends after 30 s of silence.

**The test.** `slow_upload_stops_a_backup_for_good.py`, `slow_download_stops_a_follower.py`, and `a_page_gets_through_a_slow_link_after_a_few_tries_and_the_next_at_once`.

**What it cost.** A store that swallows a page of 8 MB is noticed after 94 s, and not 30. One that trickles a download is noticed after 18 minutes, and not 2.
