# Every user could read a backup

**How it showed.** A look at the modes of a backup's files. A script then found the same for salvages, folder repositories, data directories and the launcher's logs. Only `epochal secrets` chose a mode.

**The cause.** Everything else took the umask of whoever had started the program.

**The fix.** The program adds 077 to its umask before it does anything else. A mode at each of some twenty places would have missed the next one, and `object_store` makes a repository's files without taking a mode.
It also reaches the old program that `migrate` runs. A default ACL overrides a umask, so an operator can still share a folder, and no option is needed.

What earlier releases have left open is closed when it is used, but only Epochal's own folders inside a data directory or a repository. To close the top one was the first idea, and would have shut everybody out of `/tmp` if root named that.

**The test.** `backups_can_be_read_by_every_user.py`, under a umask of 0.

**The cost.** Gateways that share a folder as different users need an ACL. A backup directory that exists is not touched.
