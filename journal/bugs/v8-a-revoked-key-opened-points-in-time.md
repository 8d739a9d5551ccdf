# A revoked key opened points in time

**Who found it.** An independent test of [the fix of X1](v8-x1-a-revoked-key-still-read-and-wrote.md).

**How it showed.** Requests that waited for a later `min_epoch` opened their pins after the revocation, each for a day: `testing/reproducers/security/revoked_key_opens_points_in_time.py`.

**The cause.** A read was checked only once it had its answer, when a scroll had its pin already. Opening a point in time did not count as a read.

**The fix.** Whatever needs only the right to read is also checked each time that it wakes. It is then dropped, as if its client had hung up, which leaves no pin.

**The test.** `a_request_that_was_begun_before_its_key_was_revoked_can_neither_write_nor_read_what_came_later`.

**What it cost.** One look into the gateway's own catalog at each step of a read with an added key.
