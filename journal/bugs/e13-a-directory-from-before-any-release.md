# E13: A directory that `61a03ac` wrote no longer opens

**How it showed.** The directories of versions 5 and 6 that were test fixtures at `61a03ac` were recorded again in `a38502f`, `b14f611` and `7861d9a`. The old ones were taken from the history, and served:

| Directory | `de33e19` | `a14b2f4` |
| --- | --- | --- |
| Version 5, of `61a03ac` | 503, and logs `entry 3 is not a command of this version` | Exits, says that it is too new for version 5, and changes no file |
| Version 6, of `61a03ac` | The same | 503, with that log line |
| Version 5, of `de33e19` | Counts all 318 documents | Exits, and says to upgrade to version 6 first |

**The cause.** Formats changed between those commits, beginning with a new field in each index, while the versions kept their numbers.

**No promise is broken.** A build must read what the last *release* wrote. There was none before `de33e19`: no commit is tagged, its changelog says so, and neither commit has a
`schema/released.txt`. Until then a format could change under its number, as those of version 7 can now. In no case above was a wrong answer given, or a file of a partition or a group changed.
The documents of such a directory come over by a backup, made with the build that wrote it. That was not run.

**What keeps it from happening to a release.** Since `c8fd926`, `tools/formats record` writes no directory. `a_directory_of_each_version_is_searched_written_to_and_upgraded` opens that of `de33e19`,
and `a_directory_that_has_been_upgraded_before_is_too` the one that it upgraded from version 5.

**What it cost.** Nothing was changed.
