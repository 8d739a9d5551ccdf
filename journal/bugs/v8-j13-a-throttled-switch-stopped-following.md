# J13: A throttled switch stopped following

An independent test of tasks gave a switch a very low rate. It copied no edit, and failed once those had expired.

## The cause

One step both scanned and followed, and the whole step waited for the rate.

## The fix

While the rate holds the scan back, the job takes a step twice a second that only follows.

The test is `a_throttled_switch_goes_on_following`. Each such step keeps a bookmark.
