# Programs write their own results

> **In short.** Every benchmark and fault test writes a file as it starts, and the tables of current figures are made from those files. The examples in the
> tutorial and the guides are run by CI.

**The problem.** Five of the 14 pages in `docs/` were logs of runs, typed in by hand, and the current figures were scattered among older ones. Whether
a failed run was written down depended on whoever had made it. Sentences went stale unnoticed too: the README still said that there were no languages but English, when there were thirteen.

## Where runs go

Only the last was built.

| Option | Why not |
| --- | --- |
| A wrapper script that keeps a program's output | It can be left out, and the figures would have to be parsed from text that is meant for people. |
| One file to which every run appends a line | Two branches that have each made a run always conflict. |
| Writing the file when the run ends | A run that looks bad gets a Ctrl-C, and would leave no trace. |
| **A file for each run, written at its start and after each measurement** | Chosen. One that is killed stays `unfinished`. |

All traffic goes through one function of the referee, so that function adds the measurement, and a new scenario cannot forget to. The price is a global, as
with a logger, and files that turn up in `git status` after a casual run.

A table shows every run of a *series*, which is named before the run is made. So choosing among runs afterwards takes deleting a file, which a reviewer sees.

**The old logs were moved, and not converted.** Most of their worth is in sentences, such as what else the machine was doing. Only the runs behind the
current tables were copied into files, which say so.

## Examples that are run

`tools/check-examples` runs a page's commands in one shell, against a real cluster, and compares what they print with the page. The outputs on those pages were written by it.

**A wrong guess** was that a command's exit status says whether it worked. The tutorial's first `_bulk` lacked its last newline, `curl` exited with 0, and the error was
written into the page as its expected output. An error's body now counts as a failure.
