# In S3, one lost object failed every listing

**Who found it.** An independent test of backups.

**How it showed.** Each snapshot that shared it cost 20 s.

**The cause.** The 404 of a `HEAD` has no body, so it was taken for a failure of the store, and tried again.

**The fix.** It is passed on. Its one caller then reads the file, whose 404 does say what is missing.

**The test.** `lost_object_in_s3_fails_every_listing.py`.

**What it cost.** Nothing.
