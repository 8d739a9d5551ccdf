# A restore by time trusted one gateway's clock

**Who found it.** A reading of the code, [when the clocks were audited](../operations/backups-and-wall-clocks.md#the-logs-of-09).

**How it showed.** It had only been suspected. On real processes, a clock of 0.9 was 20 s ahead, and was corrected while the cluster was idle: three of nine times then gave an earlier price, with a 200. Before an upgrade was finished, a gateway with a fast clock took over, and all nine did.

**The cause.** Only the times inside a gap were doubted, unless a standstill followed within 4,000 segments. An idle log keeps no trace of a step back. And a gap between two segments of a later build was never doubted.

**The fix.** All segments that were dated by one clock are read. A gap and a standstill are taken to undo each other, and all times between them are refused. So are all after a gap that is left over, and all before such a standstill. If there are over 8,000 of those segments, or one cannot be read, all of their times are refused. Each refusal names the epoch at which the clock showed that time.

**The test.** `old_log_hides_a_clock_that_was_set_back_while_idle.py` and `fast_clock_takes_over_a_backup_before_the_upgrade_is_finished.py`. No test has over 8,000 segments.

**What it cost.** After an idle outage of over 7 s, and in any log of 0.9 with over about two hours of edits, a restore needs a second request with the epoch. That ends one retention after the upgrade.

**What cannot be fixed.** A clock that was wrong from the log's first segment leaves no trace if it stays wrong, or is set back while idle. The log is then the same, byte for byte, as that of a sound clock on another day. One that is set forward to the truth looks like an outage.
Nor does a trace say how far the clock was set, so two may not undo each other exactly. Only to refuse every time before version 10 would cover those, which would take away what 0.9 offered.

**What was not done.** To read a week's 600,000 segments would take twelve minutes. The store's times of files change when a repository is copied, and a local folder has the same clock.
