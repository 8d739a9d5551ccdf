# A gateway that lost large packets kept the backup

**Who found it.** An independent test of the operator's tools.

**How it showed.** Nothing was saved for three minutes, though two other gateways could have.

**The cause.** Its probe of the store had one byte, and so passed.

**The fix.** The probe has 16 KB.

**The test.** `gateway_that_loses_large_packets_keeps_the_backup.py`.

**What it cost.** Nothing.
